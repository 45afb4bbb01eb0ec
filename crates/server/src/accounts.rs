//! Registration.

use guildhall_machine::{Command, Outcome};
use guildhall_protocol::{Frame, GroupId, Problem, Registration, Signed};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::Server;

impl Server {
    /// Gives a user an account, if the operator lets them have one.
    pub(crate) async fn register(&self, registration: Signed<Registration>) -> Answer<Frame> {
        let claims = registration.claims();
        let Registration { user, home, handle, .. } = registration.value;
        if handle.is_empty()
            || handle.chars().any(|letter| letter.is_whitespace() || letter.is_control())
        {
            return Err(bad_request(
                "a handle is 1 to 64 bytes, with no spaces or control characters",
            ));
        }
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        if home != self.replica.config.key.public()
            || !self.replica.signatures.all_hold(GroupId::ZERO, claims).await
        {
            return Err(bad_request("the registration is not signed for this server"));
        }
        let book = async {
            self.replica
                .config
                .registrations
                .admits(&user)
                .then_some(())
                .ok_or(Problem::NotAllowed)?;
            self.replica.memory.check_account()?;
            self.replica.space.book(Floor::Additions, COMMAND_BYTES).await
        };
        let booking = book.await;
        if let Err(problem) = booking {
            // A repeat adds nothing, so it needs neither the operator's leave nor room.
            let view = self.replica.shards[0].confirmed_view().await?;
            let is_repeat = view.accounts.handles().get(&handle) == Some(&user);
            return Ok(is_repeat.then_some(Frame::Done).ok_or(problem)?);
        }
        match self.replica.shards[0].propose(&Command::Register { user, handle }).await? {
            Outcome::Done => Ok(Frame::Done),
            _ => Err(Problem::HandleTaken.into()),
        }
    }
}
