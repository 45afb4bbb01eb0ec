//! The user's keys in one group.

mod poll;
pub mod recovery;
pub mod replacement;
mod vaults;

use std::sync::Arc;

use guildhall_protocol::verify::{VerifiedSnapshot, Verifier};
use guildhall_protocol::{
    Ask, Blocked, Chain, Frame, KeyError, Operation, Provision, PublicKey, Refusal, Request, Role,
    SecretKey,
};
use tokio::time::timeout;

use crate::ask::Asker;
use crate::govern::with_room;
use crate::question::{Question, Routing, Setback};
use crate::{Client, Error, Fault, Group};

impl Client {
    /// The user's recovery key, if their first still signs in `chain`.
    fn due_recovery_key(&self, chain: &Chain) -> Option<PublicKey> {
        self.keyring().recovery().filter(|_| chain.provisions().owner_key == self.user())
    }

    /// What signs for the user in `chain`: their recovery key if it says so, and else their first.
    pub(crate) fn owner_key(&self, chain: &Chain) -> Result<SecretKey, Error> {
        let keyring = self.keyring();
        match chain.owner() == self.user() && chain.provisions().owner_key != self.user() {
            true => Ok(keyring.phrase().ok_or(KeyError::NeedsPhrase)?.recovery()),
            false => Ok(keyring.first().clone()),
        }
    }
}

/// An ask that is made for the certificate that it shows.
struct Presentation(Asker);

impl Question for Presentation {
    type Sent = Ask;
    /// Whether the way that it came is one that the user may read by.
    type Answer = bool;

    fn routing(&self) -> Routing {
        Routing::Live
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Ask), Error> {
        Ok(self.0.sign(group, tenure, via, Operation::Heads))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<bool, Setback> {
        match frame {
            Frame::Verdicts(signed) if signed.value.known_verdicts().is_empty() => {
                Ok(verifier.heads(&ask, &signed).map(|_| true)?)
            }
            frame => match self.0.other(group, verifier, &ask, frame) {
                // The key is checked first, and a new one has cleared the home.
                Setback::Fault(Fault::WrongHome) => Ok(false),
                setback => Err(setback),
            },
        }
    }
}

impl Group {
    /// Returns once the authority has signed that it admits the client's certificate, which it
    /// commits first if that is news. False if it has refused the client's home.
    pub(crate) async fn present_key(&self) -> Result<bool, Error> {
        self.exchange(&mut Presentation(Asker::presenting())).await
    }

    /// Has the group take the client's keys, whether the user is in it or has left. It also names the
    /// client's home, in place of any that a thief has, and [protects](Self::protect_ownership) an owner.
    pub async fn announce_keys(&self) -> Result<(), Error> {
        self.announce(true).await
    }

    async fn announce(&self, names_home: bool) -> Result<(), Error> {
        match self.present_key().await {
            // One that is only blocked still takes a key.
            Err(Error::Blocked { block, .. }) if block.what == Blocked::DeletedGroup => Ok(()),
            // The group names another home, which is the user's later word.
            Ok(false) if !names_home => self.protect_ownership().await,
            presented => self.resume_membership(presented?, names_home).await,
        }
    }

    async fn resume_membership(&self, may_read: bool, names_home: bool) -> Result<(), Error> {
        // A new key leaves a bound id's home, which is a thief's if the keys were stolen while it had none.
        let (home, is_bound) = (self.client().profile().home, self.client().user().is_bound());
        let names_home =
            names_home && self.client().keyring().keys().number > 0 && (home.is_some() || is_bound);
        let as_member = async {
            if names_home && !may_read {
                self.set_home().await?;
            }
            let snapshot = self.snapshot().await?;
            let named = snapshot.streams().first().map(|wide| wide.member().profile.home);
            if names_home && named.is_some_and(|named| named != home) {
                self.set_home().await?;
            }
            Ok(())
        };
        let named = as_member.await;
        let cause = named.as_ref().err().map(|error| match error {
            Error::OutcomeUnknown { cause, .. } => cause,
            error => error,
        });
        match cause {
            // The key is taken, although its thief may have used up the quota that the home needs.
            Some(Error::OverQuota { .. }) if !is_bound => self.protect_ownership().await,
            None => self.protect_ownership().await,
            Some(Error::NotMember | Error::Blocked { .. }) => Ok(()),
            Some(_) => named,
        }
    }

    /// If the user owns the group, makes their recovery key the one that signs in its chain. From
    /// then on a handoff, a reopening and a change of owner or provisions take the phrase.
    pub async fn protect_ownership(&self) -> Result<(), Error> {
        let client = self.client();
        let is_due = || self.chain().is_some_and(|it| client.due_recovery_key(&it).is_some());
        if !client.options().protects_ownership || !is_due() {
            return Ok(());
        }
        self.name_recovery_key(&*self.locate().await?).await?;
        if is_due() { Err(Refusal::StaleChain.into()) } else { Ok(()) }
    }

    /// What the owner's next record follows: `chain`, and the record that names their recovery key if
    /// that is due. The authority takes no other from their first key.
    pub(crate) async fn chain_to_extend(&self, chain: Arc<Chain>) -> Result<Arc<Chain>, Error> {
        if self.client().due_recovery_key(&chain).is_none() {
            return Ok(chain);
        }
        self.client().keyring().phrase().ok_or(KeyError::NeedsPhrase)?;
        self.name_recovery_key(&chain).await?;
        Ok(self.chain().filter(|now| now.current() == chain.current()).unwrap_or(chain))
    }

    async fn name_recovery_key(&self, chain: &Chain) -> Result<(), Error> {
        let due = self.client().due_recovery_key(chain).zip(self.location());
        let Some((recovery, (_, link))) = due else { return Ok(()) };
        let amendment = with_room(chain)?.amendment(Provision::OwnerKey(recovery));
        self.amend_at(&link, &Request::Amend(self.client().keyring().first().sign(amendment))).await
    }

    /// Supplies what `snapshot` shows to be missing, as after a loss or a change of owner. What fails
    /// here holds nothing else up, and is tried again with the next.
    pub(crate) async fn keep_keys(&self, snapshot: &VerifiedSnapshot) {
        let wide =
            snapshot.streams().first().filter(|_| self.client().keyring().recovery().is_some());
        let Some(row) = wide.map(|stream| stream.member()) else { return };
        let supply = async {
            if row.keys.recovery.is_none() {
                self.present_key().await?;
            }
            if row.role == Role::Owner
                && self.chain().is_some_and(|it| it.owner() != self.client().user())
            {
                self.locate().await?;
            }
            self.protect_ownership().await
        };
        let _ = Box::pin(timeout(self.client().options().outage_limit, supply)).await;
    }
}
