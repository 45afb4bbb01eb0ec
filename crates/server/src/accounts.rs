//! Accounts: their registration, their vaults and their closing.

use guildhall_machine::{Command, Outcome, Place, ServerOrder, token_digest};
use guildhall_protocol::{
    Claim, Deposit, Frame, GroupId, Problem, PublicKey, Recall, Registration, Signed,
    Unregistration,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::Server;

impl Server {
    /// Gives a user an account, if the operator lets them have one. A token that is given must be
    /// live even where none is needed, since it has spared them their address's quota.
    pub(crate) async fn register(
        &self,
        registration: Signed<Registration>,
        token: Option<String>,
    ) -> Answer<Frame> {
        let claims = registration.claims();
        let Registration { user, home, handle, place, .. } = registration.value;
        if handle.is_empty()
            || handle.chars().any(|letter| letter.is_whitespace() || letter.is_control())
        {
            return Err(bad_request(
                "a handle is 1 to 64 bytes, with no spaces or control characters",
            ));
        }
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.check_signed(home, claims).await?;
        let (log, token) = (&self.replica.shards[0], token.as_deref().map(token_digest));
        if token.is_some() || log.view().check_user(user).is_err() {
            log.confirmed_view().await?.check_user(user)?;
        }
        let book = async {
            match token {
                Some(token) if log.view().is_live_token(token, log.log.latest_time()) => {}
                // Nobody can say whether it has expired, so it is neither admitted nor refused.
                Some(token) if log.view().is_live_token(token, log.log.now()) => {
                    return Err(Problem::Unavailable);
                }
                Some(_) => return Err(Problem::BadToken),
                None if self.replica.policy().registrations.admits(&user) => {}
                None => return Err(Problem::NotAllowed),
            }
            self.replica.memory.check_account()?;
            self.replica.space.book(Floor::Additions, COMMAND_BYTES).await
        };
        let _booking = match book.await {
            Ok(booking) => booking,
            // A repeat adds nothing, so it needs neither the operator's leave nor room. If there is
            // room it takes its place all the same, which shuts out an earlier closing.
            Err(problem) => {
                let holder = log.confirmed_view().await?.accounts.handles().get(&handle).copied();
                holder.filter(|holder| *holder == user).ok_or(problem)?;
                let booking = self.replica.space.book(Floor::Additions, COMMAND_BYTES).await;
                let Ok(booking) = booking else { return Ok(Frame::Done) };
                booking
            }
        };
        match self.order(place, ServerOrder::Register { user, handle, token }).await? {
            Outcome::Done => Ok(Frame::Done),
            Outcome::NotNow => Err(Problem::BadToken.into()),
            _ => Err(Problem::HandleTaken.into()),
        }
    }

    /// Adds to a user's vault.
    pub(crate) async fn deposit(&self, deposit: Signed<Deposit>) -> Answer<Frame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.check_signed(deposit.value.home, deposit.claims()).await?;
        let (log, mut added) = (&self.replica.shards[0], deposit.value.vault);
        if added.markers.is_some() {
            return self.exchange_markers(added).await;
        }
        let view = log.confirmed_view().await?;
        if view.after_deposit(&added)?.is_none() {
            return Ok(Frame::Done);
        }
        // With no room, or for a blocked user, a vault still takes a later certificate.
        let room = view.check_user(added.user).and_then(|()| self.replica.memory.check_vault());
        if let Err(problem) = &room {
            (added.notes, added.groups) = (Vec::new(), Vec::new());
            let held = view.vaults.rows().get(&added.user);
            held.and(view.after_deposit(&added)?).ok_or(problem.clone())?;
        }
        drop(view);
        let command = Command::Deposit(added);
        let bytes = COMMAND_BYTES + command.encode().len();
        let _booking = self.replica.space.book(Floor::Additions, bytes).await?;
        match log.propose(&command).await? {
            Outcome::Done => Ok(room.map(|()| Frame::Done)?),
            // Another request came between. The next try is told what of it.
            _ => Err(Problem::Unavailable.into()),
        }
    }

    /// The vault that is kept for a recovery key.
    pub(crate) async fn recall(&self, recall: Signed<Recall>) -> Answer<Frame> {
        let Recall { home, recovery } = recall.value;
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.check_signed(home, vec![recall.claim(recovery)]).await?;
        let view = self.replica.shards[0].confirmed_view().await?;
        let vault = view.vaults.by_recovery(&recovery).ok_or(Problem::NotRegistered)?;
        Ok(Frame::Vault(Box::new((**vault).clone())))
    }

    /// Closes an account. It only frees room, so a full server does it too.
    pub(crate) async fn unregister(&self, signed: Signed<Unregistration>) -> Answer<Frame> {
        let (log, Unregistration { user, home, handle, place }) =
            (&self.replica.shards[0], signed.value.clone());
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = log.confirmed_view().await?;
        let key = view.closing_key(user);
        self.check_signed(home, vec![signed.claim(key)]).await.or(Err(Problem::NotAllowed))?;
        if !view.accounts.has(&user) {
            return Ok(Frame::Done);
        } else if view.accounts.handles().get(&handle) != Some(&user) {
            return Err(Problem::HandleTaken.into());
        }
        drop(view);
        match self.order(place, ServerOrder::Unregister { user, handle, key }).await? {
            Outcome::Done => Ok(Frame::Done),
            _ => Err(Problem::NotAllowed.into()),
        }
    }

    /// Commits a user's order, which they gave `after` so many others.
    async fn order(&self, after: u64, order: ServerOrder) -> Answer<Outcome> {
        let place = Place { after, id: None };
        match self.replica.shards[0].propose(&Command::Placed { place, order }).await? {
            Outcome::Overtaken { count } => Err(Problem::Overtaken { place: count }.into()),
            outcome => Ok(outcome),
        }
    }

    async fn check_signed(&self, home: PublicKey, claims: Vec<Claim>) -> Answer<()> {
        let is_signed = home == self.replica.config.key.public()
            && self.replica.signatures.all_hold(GroupId::ZERO, claims).await;
        is_signed
            .then_some(())
            .ok_or_else(|| bad_request("the request is not signed for this server"))
    }
}
