//! Holds a request to its user's key log.

use guildhall_machine::{Caused, Command, HomeStep, Outcome};
use guildhall_protocol::{Addressed, Content, KeyHead, Problem, PublicKey};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, bad_request};

use super::heads::Subject;
use crate::{Cut, LocalTenure};

impl LocalTenure {
    /// Commits what the home of `user` has of them, if they are a member and that is news. The `relay`
    /// has passed their request on.
    pub(crate) async fn pull_keys(
        &self,
        cut: &Cut,
        user: PublicKey,
        relay: Option<PublicKey>,
    ) -> Answer<()> {
        let Some(subject) = Subject::member(&cut.group, user) else { return Ok(()) };
        subject.hints.iter().for_each(|hint| self.authority.follow_keys(hint));
        match self.authority.news_of(&subject, relay == Some(subject.home)).await {
            Some(head) => Box::pin(self.take_head(user, head)).await,
            None => Ok(()),
        }
    }

    pub(super) async fn take_head(&self, user: PublicKey, head: KeyHead) -> Answer<()> {
        let KeyHead { certificate, residence } = head;
        self.certify(user, &certificate, residence.as_ref().and_then(|it| it.server())).await?;
        let Some(residence) = residence.map(Box::new) else { return Ok(()) };
        let (cut, recovery) = (self.writable().await?, certificate.recovery);
        if !cut.group.takes_residence(user, recovery, &residence) {
            return Ok(());
        }
        let (replica, caused) = (self.replica(), Caused::contact(self.id.group, user));
        let _allowed = replica.book_caused((&cut.group, cut.time), caused, None)?;
        let _booking = replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
        drop(cut);
        let next = residence.home.iter().filter(|it| it.within_limits());
        next.for_each(|hint| self.authority.follow_keys(hint));
        let step = HomeStep::Rehome { user, recovery, residence, salt: self.shard().state.salt() };
        match self.shard().propose(&Command::Homes { tenure: self.id, step }).await? {
            Outcome::Done => Ok(()),
            _ => Err(Problem::Unavailable.into()),
        }
    }

    /// Refuses an entry that names a home, or none, if a bound id's proof does not, or if that home shows
    /// the key to be replaced. That is no verdict, since another replica may not hear the home.
    pub(crate) async fn check_named_home(&self, cut: &Cut, addressed: &Addressed) -> Answer<()> {
        let Addressed { stream, entry } = addressed;
        if *stream != self.id.group.stream() || !entry.content.sets_home() {
            return Ok(());
        }
        let (group, user, home) = (self.id.group, entry.author, entry.content.named_home());
        let kept = cut.group.group_wide().map(|it| it.state().keys(&user)).unwrap_or_default();
        let mut keys = entry.keys();
        // The group has its own answer for a key that it knows to be replaced, and for a member's join.
        if !kept.admit(keys) || entry.admits().is_some() && cut.group.member(&user).is_some() {
            return Ok(());
        }
        if entry.admits().is_none() && cut.group.member(&user).is_none() && user.is_bound() {
            // It may be from one whose join this replica has not applied yet.
            let current = self.current().await?;
            if current.group.member(&user).is_none() {
                return Ok(());
            }
            return Box::pin(self.check_named_home(&current, addressed)).await;
        }
        // An entry that admits must show the recovery key itself, or the row would lack it.
        keys.recovery = keys.recovery.or(kept.recovery.filter(|_| entry.admits().is_none()));
        let claim = self.proof.as_ref().and_then(|it| it.claim((user, keys), home, group));
        let is_proven = match claim {
            Some(claim) => self.replica().signatures.holds(group, claim).await,
            None => false,
        };
        if !is_proven && user.is_bound() {
            return Err(bad_request(
                "this user's home must come with its proof: use their whole keyring, not one key",
            ));
        }
        let Some(home) = home.filter(|_| keys.recovery.is_some()) else { return Ok(()) };
        // Nobody who has no way in makes the server call an address.
        let has_way_in =
            |cut: &Cut| !matches!(entry.content, Content::Join { .. }) || cut.is_invited(addressed);
        let is_founder = user == cut.group.tenure.chain.owner();
        if matches!(entry.content, Content::Create { .. }) && !is_founder
            || entry.admits().is_none()
            || !has_way_in(cut) && !has_way_in(&*self.current().await?)
        {
            return Ok(());
        }
        let proven = self.proof.iter().filter(|_| is_proven).flat_map(|it| &it.home);
        let brought = self.contact.iter().map(|it| it.hint());
        let known = proven.chain(brought).chain(cut.group.homes.hints_of(home));
        let mut hints =
            Vec::from_iter(known.filter(|it| it.server == home && it.within_limits()).cloned());
        hints.sort_unstable();
        hints.dedup();
        hints.iter().for_each(|hint| self.authority.follow_keys(hint));
        let subject = Subject { group, user, keys, home, hints };
        match self.authority.news_of(&subject, self.relay == Some(home)).await {
            Some(head) if head.certificate.number > keys.number => {
                Err(Problem::replaced_key().into())
            }
            _ => Ok(()),
        }
    }
}
