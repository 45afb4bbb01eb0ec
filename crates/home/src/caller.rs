//! Who is calling. A home reads, follows, caches and files for a user only on behalf of a [`Caller`].
//!
//! The authority's check of a signature is no substitute: it may be a former one that lies, and it
//! has seen every ask that the user sent through this home.

use guildhall_protocol::{
    Addressed, Ask, ByUser, Entry, GroupId, Lookup, Problem, PublicKey, Secret, Signed,
};
use guildhall_serving::{Answer, Load, bad_request};

use crate::Home;

/// A user of this home, who is known to have made the present call.
#[derive(Clone, Copy)]
pub struct Caller(PublicKey);

impl Caller {
    pub fn user(self) -> PublicKey {
        self.0
    }
}

/// An ask that names this home, and came with the secret that only its signer could give.
#[derive(Clone)]
pub struct OwnAsk(Signed<Ask>);

impl OwnAsk {
    pub fn new(ask: Signed<Ask>, secret: &Secret, home: PublicKey) -> Answer<Self> {
        if ask.value.via != Some(home) {
            return Err(bad_request("the request names another home"));
        }
        #[cfg(feature = "planted")]
        if guildhall_machine::planted::has(guildhall_machine::planted::Fault::HomeSkipsSecret) {
            return Ok(Self(ask));
        }
        if ask.value.nonce != Ask::nonce_of(secret) {
            return Err(bad_request("the request's nonce is not the hash of its secret"));
        }
        Ok(Self(ask))
    }

    /// All of it that may leave the home.
    pub fn as_ask(&self) -> &Signed<Ask> {
        &self.0
    }

    pub fn into_ask(self) -> Signed<Ask> {
        self.0
    }
}

impl Home {
    pub(crate) async fn caller_of_ask(&self, OwnAsk(ask): &OwnAsk) -> Answer<Caller> {
        #[cfg(feature = "planted")]
        if guildhall_machine::planted::has(guildhall_machine::planted::Fault::HomeSkipsSignature) {
            return Ok(Caller(ask.value.user));
        }
        self.caller(ask.value.group, ask).await
    }

    /// A lookup needs no secret, because no other server ever sees it.
    pub(crate) async fn caller_of_lookup(&self, lookup: &Signed<Lookup>) -> Answer<Caller> {
        if lookup.value.home != self.base.server() {
            return Err(bad_request("the lookup names another home"));
        }
        self.caller(lookup.value.group, lookup).await
    }

    /// Ends the request unless all of `users` are registered here.
    pub(crate) async fn check_registered(
        &self,
        users: impl Iterator<Item = PublicKey> + Clone,
    ) -> Answer<()> {
        let directory = &self.base.directory;
        let all_in = || users.clone().all(|user| directory.has_account(&user));
        if !all_in() {
            directory.confirm_accounts(users.clone().collect()).await?;
            all_in().then_some(()).ok_or(Problem::NotRegistered)?;
        }
        Ok(())
    }

    /// Refuses an entry by which a key that has been replaced, or a user who has left, would enter a group
    /// with this home. An authority that does not follow this home yet then need not ask it first.
    pub(crate) fn check_entering(
        &self,
        group: GroupId,
        entries: &[Addressed],
    ) -> Result<(), Problem> {
        let wide = entries.iter().filter(|it| it.stream == group.stream()).map(|it| &it.entry);
        let is_own = |it: &&Entry| it.content.named_home() == Some(self.base.server());
        for entry in wide.filter(|it| it.admits().is_some()).filter(is_own) {
            match self.base.directory.key_change(&entry.author) {
                Some(change) if change.number > entry.keys().number => {
                    return Err(Problem::replaced_key());
                }
                Some(change) if change.has_left => return Err(Problem::NotRegistered),
                _ => {}
            }
        }
        Ok(())
    }

    async fn caller(&self, group: GroupId, request: &Signed<impl ByUser>) -> Answer<Caller> {
        let user = request.value.signer().0;
        self.check_registered([user].into_iter()).await?;
        self.check_signature(group, request).await.map(|()| Caller(user))
    }

    pub(crate) async fn check_signature(
        &self,
        group: GroupId,
        request: &Signed<impl ByUser>,
    ) -> Answer<()> {
        let _ticket = self.base.serving.admission.admit(vec![Load::Replica])?;
        let holds = self.base.serving.signatures.all_hold(group, request.claims()).await;
        holds.then_some(()).ok_or_else(|| bad_request("the request is not signed by its user"))
    }
}
