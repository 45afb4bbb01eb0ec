//! Answers [`Operation::Withdraw`].

use guildhall_machine::{Command, Outcome, Withdrawal};
use guildhall_protocol::{Ask, Operation, PublicKey, Refusal, Signed};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::LocalTenure;

impl LocalTenure {
    pub(crate) async fn withdraw(self, ask: Signed<Ask>, relay: Option<PublicKey>) -> Answer {
        let Operation::Withdraw(entries) = &ask.value.operation else {
            return Err(bad_request("not a withdrawal"));
        };
        let _ticket = self.replica().admission.admit(vec![Load::Replica])?;
        let (cut, claims) = (self.current().await?, ask.claims());
        let digest = claims[0].digest;
        let authentic = self.replica().signatures.all_hold(self.id.group, claims).await;
        self.check_ask(&cut, &ask, digest, authentic).await?;
        cut.check_asker(&ask.value, relay).map_err(|refusal| cut.refuse(digest, refusal))?;
        let withdrawal = Withdrawal::new(self.id.group, ask.value.user, entries);
        let count = match withdrawal.lacking(&cut.group, cut.time).map(|rows| rows.len()) {
            None => return Err(cut.refuse(digest, Refusal::Unsettled)),
            Some(0) => return Err(cut.refuse(digest, Refusal::Withdrawn)),
            Some(count) => count,
        };
        drop(cut);
        let command = Command::Withdraw { tenure: self.id, withdrawal };
        let bytes = COMMAND_BYTES + command.encode().len();
        let _memory = self.replica().memory.book_refusals(self.id, count).await?;
        let _booking = self.replica().space.book(Floor::Additions, bytes).await?;
        let refusal = loop {
            self.writable().await?;
            match self.shard().propose(&command).await? {
                Outcome::Done => break Refusal::Withdrawn,
                Outcome::Rejected => break Refusal::Unsettled,
                _ => {}
            }
        };
        Err(self.current().await?.refuse(digest, refusal))
    }
}
