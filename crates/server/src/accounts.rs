//! Accounts: their registration, their vaults and their closing.

use std::collections::BTreeSet;

use guildhall_machine::{Command, Due, KeyRow, KeyStep, Outcome, Place, ServerOrder, token_digest};
use guildhall_protocol::limits::{VAULT_HOMES_MAX, VAULT_NOTES_MAX};
use guildhall_protocol::{
    Claim, Deposit, Frame, Gap, GroupId, Hint, Problem, PublicKey, Recall, Registration, Relisting,
    Signed, Unregistration, Vault,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::Server;

const IDLE_ORDERS_MAX: i64 = 16;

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
            match token.map(|it| log.view().token_due(it, &log.time())) {
                Some(Due::No) => {}
                // Nobody can say whether it has expired, so it is neither admitted nor refused.
                Some(Due::Perhaps) => return Err(Problem::Unavailable),
                Some(Due::Yes) => return Err(Problem::BadToken),
                None if self.replica.policy().registrations.admits(&user) => {}
                None => return Err(Problem::NotAllowed),
            }
            self.replica.memory.check_account()?;
            self.replica.space.book(Floor::Additions, COMMAND_BYTES).await
        };
        let _booking = match book.await {
            Ok(booking) => Some(booking),
            // A repeat adds nothing, so it needs neither the operator's leave nor room. It takes
            // its place all the same, which shuts out an earlier closing.
            Err(problem) => {
                let holder = log.confirmed_view().await?.accounts.handles().get(&handle).copied();
                holder.filter(|holder| *holder == user).ok_or(problem)?;
                self.admit_idle_order(user)?;
                None
            }
        };
        match self.order(place, ServerOrder::Register { user, handle, token }).await? {
            Outcome::Done => Ok(Frame::Done),
            Outcome::NotNow => Err(Problem::BadToken.into()),
            _ => Err(Problem::HandleTaken.into()),
        }
    }

    /// Adds to a user's vault. If that moves their key log on, it returns once their authorities have it.
    pub(crate) async fn deposit(&self, deposit: Signed<Deposit>) -> Answer<Frame> {
        let ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let (mut claims, Deposit { home, vault: added, untold }) =
            (deposit.claims(), deposit.value);
        let (user, recovery) = (added.user, added.certificate.recovery);
        claims.extend(added.residence.iter().map(|it| it.claim(user, recovery)));
        self.check_signed(home, claims).await?;
        if added.markers.is_some() {
            return self.exchange_markers(added).await;
        }
        let head = || self.replica.shards[0].view().vaults.rows().get(&user)?.change_at(home);
        let (before, is_resident) = (head(), added.residence.is_some());
        let room = self.add_to_vault(home, added).await?;
        if is_resident {
            self.note_untold(user, untold).await?;
        }
        drop(ticket);
        // A repeat waits too, since the first try may have been cut off.
        if is_resident || head() != before {
            self.authority.spread_keys().await;
        }
        Ok(room.map(|()| Frame::Done)?)
    }

    /// Has this home tell those former homes of the user's move.
    async fn note_untold(&self, user: PublicKey, mut homes: Vec<Hint>) -> Answer<()> {
        let view = self.replica.shards[0].view();
        let held = Vec::from_iter(view.untold_homes(user).take_while(|it| it.0 == user));
        homes.retain(|hint| hint.within_limits() && held.iter().all(|it| it.1 != hint));
        if homes.is_empty() {
            return Ok(());
        }
        if held.len() + homes.len() > VAULT_HOMES_MAX {
            return Err(bad_request("over 16 former homes have not been told of a move"));
        }
        let steps = homes.into_iter().map(|hint| KeyStep::Add(KeyRow::Untold(user, hint), None));
        self.authority.commit_keys(Command::KeyRows(steps.collect())).await
    }

    /// With no room, or for a blocked user, a vault still takes a later head. The inner result says so.
    async fn add_to_vault(
        &self,
        home: PublicKey,
        mut added: Box<Vault>,
    ) -> Answer<Result<(), Problem>> {
        let view = self.replica.shards[0].confirmed_view().await?;
        let held = view.vaults.rows().get(&added.user).cloned();
        // A device that has not heard of a move must not list its groups where nobody looks.
        if added.residence.is_none() && held.as_ref().is_some_and(|it| it.has_left(home)) {
            view.accounts.has(&added.user).then_some(()).ok_or(Problem::NotRegistered)?;
            return Err(Problem::NotAllowed.into());
        }
        if added.residence.is_none() || added.gap == Some(Gap::Unknown) {
            added.gap = view.opening_gap(added.user, added.gap);
        }
        let room = match view.after_deposit(&added) {
            Ok(None) => return Ok(Ok(())),
            Ok(Some(merged)) => {
                if held.as_ref().is_some_and(|held| drops_notes(held, &merged)) {
                    added.gap = added.gap.max(Some(Gap::Unlisted));
                }
                self.check_room(added.user)
            }
            Err(Problem::Full) => Err(Problem::Full),
            Err(problem) => return Err(problem.into()),
        };
        if let Err(problem) = &room {
            let held = held.ok_or(problem.clone())?;
            added.gap = added.gap.max(drops_notes(&added, &held).then_some(Gap::Unlisted));
            added.notes = Vec::new();
            if view.after_deposit(&added)?.is_none() {
                return Ok(room);
            }
        }
        drop(view);
        let (user, deposit) = (added.user, Command::Deposit(added));
        match room {
            Ok(()) => self.authority.commit_keys(deposit).await?,
            Err(_) => self.authority.commit_head(user, deposit).await?,
        }
        Ok(room)
    }

    /// Replaces the lists in a user's vault.
    pub(crate) async fn relist(&self, signed: Signed<Relisting>) -> Answer<Frame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let claim = signed.claim(signed.value.vault.certificate.recovery);
        let Relisting { home, over, vault } = signed.value;
        self.check_signed(home, vec![claim]).await?;
        let view = self.replica.shards[0].confirmed_view().await?;
        if view.vaults.would_grow_by(&view.after_relisting(&vault, over)?) {
            self.check_room(vault.user)?;
        }
        let place = Place { after: view.orders.count, id: None };
        drop(view);
        let listed = vault.joined.iter().map(|it| KeyStep::Remove(KeyRow::Joined(vault.user, *it)));
        let (listed, user) = (Vec::from_iter(listed), vault.user);
        let order = ServerOrder::Relist { vault, over };
        self.authority.commit_head(user, Command::Placed { place, order }).await?;
        if !listed.is_empty() {
            self.authority.commit_head(user, Command::KeyRows(listed)).await?;
        }
        Ok(Frame::Done)
    }

    fn check_room(&self, user: PublicKey) -> Result<(), Problem> {
        self.replica.shards[0].view().check_user(user)?;
        self.replica.space.has_room(Floor::Additions).then_some(()).ok_or(Problem::Full)?;
        self.replica.memory.check_vault()
    }

    /// The vault that is kept for a recovery key.
    pub(crate) async fn recall(&self, recall: Signed<Recall>) -> Answer<Frame> {
        let Recall { home, recovery } = recall.value;
        self.authority.await_moves().await?;
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.check_signed(home, vec![recall.claim(recovery)]).await?;
        let view = self.replica.shards[0].confirmed_view().await?;
        let vault = view.vaults.by_recovery(&recovery).ok_or(Problem::NotRegistered)?;
        let joined = view.joined_by(vault.user).take(VAULT_NOTES_MAX).collect();
        Ok(Frame::Vault(Box::new(Vault { joined, ..Vault::clone(vault) })))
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
            // It shuts out an earlier registration that is still on its way, if one could be taken.
            if !self.replica.policy().registrations.admits(&user)
                && !view.has_live_token(log.log.now())
            {
                return Ok(Frame::Done);
            }
            // Anyone can make a key, so all strangers share one allowance.
            self.admit_idle_order(home)?;
        } else if view.accounts.handles().get(&handle) != Some(&user) {
            return Err(Problem::HandleTaken.into());
        }
        drop(view);
        match self.order(place, ServerOrder::Unregister { user, handle, key }).await? {
            Outcome::Done => Ok(Frame::Done),
            _ => Err(Problem::NotAllowed.into()),
        }
    }

    /// An order that changes nothing may use a full disk's reserve, a few times.
    fn admit_idle_order(&self, payer: PublicKey) -> Result<(), Problem> {
        let space = &self.replica.space;
        space.admit((GroupId::ZERO, payer), COMMAND_BYTES, IDLE_ORDERS_MAX * COMMAND_BYTES as i64)
    }

    /// Commits a user's order, which they gave `after` so many others.
    async fn order(&self, after: u64, order: ServerOrder) -> Answer<Outcome> {
        let place = Place { after, id: None };
        match self.replica.shards[0].propose(&Command::Placed { place, order }).await? {
            Outcome::Overtaken { count } => Err(Problem::Overtaken { place: count }.into()),
            outcome => Ok(outcome),
        }
    }

    pub(crate) async fn check_signed(&self, home: PublicKey, claims: Vec<Claim>) -> Answer<()> {
        let is_signed = home == self.replica.config.key.public()
            && self.replica.signatures.all_hold(GroupId::ZERO, claims).await;
        is_signed
            .then_some(())
            .ok_or_else(|| bad_request("the request is not signed for this server"))
    }
}

/// Whether `from` has a note that `kept` lacks.
fn drops_notes(from: &Vault, kept: &Vault) -> bool {
    !BTreeSet::from_iter(&from.notes).is_subset(&BTreeSet::from_iter(&kept.notes))
}
