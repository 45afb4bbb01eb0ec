//! The user's keys across their groups and their home: keeping the list, coming back to it from the
//! phrase, and replacing a key.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::{NOTE_BYTES_MAX, VAULT_NOTES_MAX};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Deposit, Frame, GroupId, KeyError, Keyring, Note, Phrase, Problem, Recall, Refusal, Request,
    Unregistration, Vault, encode,
};
use tokio::time::timeout;

use crate::{Client, Environment, Error, Group, Options};

/// Groups that are asked at once.
const GROUPS_AT_ONCE: usize = 64;
/// How far an authority is believed that the user's key has moved on. A liar could use the numbers up.
const NUMBERS_BELIEVED: u32 = 1024;

/// A client with the groups that its user is in, or has been in.
pub struct Recovered {
    /// Store its [keyring](Client::keyring).
    pub client: Client,
    /// Nothing has been sent to them.
    pub groups: Vec<Group>,
    /// The user's at their home.
    pub handle: Option<String>,
}

/// What [`Client::announce_keys`] could not do. It can be repeated.
#[derive(Debug, Default, PartialEq)]
pub struct Untold {
    /// Why the home lacks the certificate. If it has it, it keeps trying the groups that it knows.
    pub home: Option<Error>,
    /// In these an earlier key may still work.
    pub groups: Vec<(GroupId, Error)>,
}

impl Client {
    /// The user with `phrase`, and their groups, from the home in `options`. With no home it is
    /// the first key, and no group.
    pub async fn recover(
        phrase: &Phrase,
        environment: Environment,
        options: Options,
    ) -> Result<Recovered, Error> {
        let caller = Self::new(phrase.recovery(), environment, options);
        let vault = caller.recall(phrase).await?;
        let keyring = Keyring::restore(phrase, vault.as_ref())?;
        let notes = vault.map(|vault| keyring.open(&vault)).unwrap_or_default();
        Ok(caller.with_keys(keyring).with_groups(&[], notes))
    }

    /// Has the home keep the user's certificate, their `handle` and the way to `groups`, for [`Self::recover`].
    /// Call it after registering, joining and founding. It only adds. Without a home or a recovery key
    /// it does nothing.
    pub async fn deposit(&self, handle: &str, groups: &[Group]) -> Result<(), Error> {
        self.deposit_for(Some(handle), groups, Vec::new()).await
    }

    /// A client with the next signing key, with `groups` and any others that the home lists. It takes
    /// the [phrase](Keyring::unlocked). Nothing changes until that client makes a request: store its
    /// keyring, and then [announce](Self::announce_keys) it. Its groups take over the stores and outboxes.
    pub async fn replacement(&self, groups: &[Group]) -> Result<Recovered, Error> {
        let (keyring, limit) = (self.keyring(), self.options().outage_limit);
        let phrase = keyring.phrase().ok_or(KeyError::NeedsPhrase)?;
        // A key must be replaced even while the home is down.
        let vault = self.recall(phrase).await.ok().flatten();
        let at_home = Keyring::restore(phrase, vault.as_ref()).map_or(0, |it| it.keys().number);
        let notes = vault.map(|vault| keyring.open(&vault)).unwrap_or_default();
        let Recovered { groups: all, .. } = self.clone().with_groups(groups, notes.clone());
        // The stolen device may have a key of which neither this one nor the home has heard.
        let number = async |group: &Group| match timeout(limit, group.present_key()).await {
            Ok(Err(Error::Refused(Refusal::WrongKey(number)))) => number,
            _ => 0,
        };
        let known = at_home.max(keyring.keys().number);
        let told = each(&all, number).await.into_iter();
        let highest =
            told.filter(|it| it.saturating_sub(known) <= NUMBERS_BELIEVED).fold(known, u32::max);
        let next = self.with_keys(keyring.replacement(highest)?).with_groups(&all, notes);
        groups.iter().zip(&next.groups).for_each(|(old, new)| old.hand_on(new));
        Ok(next)
    }

    /// Has the home and each of `groups` [take](Group::announce_keys) a recovery key that was added, or
    /// a signing key that replaces the earlier ones.
    pub async fn announce_keys(&self, groups: &[Group]) -> Untold {
        let ids = Vec::from_iter(groups.iter().map(Group::id));
        let (home, told) = futures::join!(
            self.deposit_for(None, groups, ids.clone()),
            each(groups, Group::announce_keys)
        );
        let untold = ids.into_iter().zip(told).filter_map(|(id, told)| Some((id, told.err()?)));
        Untold { home: home.err(), groups: untold.collect() }
    }

    /// Closes the user's account at their home, which frees `handle` and drops their vault. Their
    /// groups still name that home until they are told another. With a vault it takes the phrase.
    pub async fn unregister(&self, handle: &str) -> Result<(), Error> {
        let (user, keyring) = (self.user(), self.keyring());
        let word = |home, place| Unregistration { user, home, handle: handle.into(), place };
        for key in keyring.phrase().map(Phrase::recovery).iter().chain([keyring.first()]) {
            match self
                .change_account(|home, at| Request::Unregister(key.sign(word(home, at))))
                .await
            {
                Err(Error::Declined { problem: Problem::NotAllowed, .. }) => {}
                answer => return answer,
            }
        }
        Err(keyring.phrase().map_or(KeyError::NeedsPhrase, |_| KeyError::Outdated).into())
    }

    async fn recall(&self, phrase: &Phrase) -> Result<Option<Vault>, Error> {
        let Some(link) = self.account() else { return Ok(None) };
        let (key, home) = (phrase.recovery(), link.server());
        let request = Request::Recall(key.sign(Recall { home, recovery: key.public() }));
        match self.call(link, &request).await {
            Ok(Frame::Vault(vault)) => Ok(Some(*vault)),
            Ok(_) => Err(Error::Lied { server: home, lie: Lie::Shape }),
            Err(Error::NotRegistered { .. }) => Err(KeyError::NoAccount.into()),
            Err(error) => Err(error),
        }
    }

    /// The home is to submit the certificate to the groups that are `named`.
    async fn deposit_for(
        &self,
        handle: Option<&str>,
        groups: &[Group],
        mut named: Vec<GroupId>,
    ) -> Result<(), Error> {
        let handle = handle.map(|it| Note::Handle(it.into()));
        let notes = handle.into_iter().chain(groups.iter().map(Group::note));
        let Some((link, mut vault)) = self.account().zip(self.keyring().vault(notes)) else {
            return Ok(());
        };
        // A list that a thief has filled must not keep the certificate from the home.
        if !named.is_empty() {
            vault.notes.truncate(VAULT_NOTES_MAX);
            named.truncate(VAULT_NOTES_MAX);
        }
        let deposit =
            Deposit { home: link.server(), vault: Vault { groups: named, ..vault }.into() };
        match self.call(link, &Request::Deposit(self.key().sign(deposit))).await {
            Err(Error::Declined { problem: Problem::NotAllowed, .. }) => Err(KeyError::Outdated)?,
            answer => answer.map(drop),
        }
    }

    /// This client's own of `groups`, and then those that only `notes` name.
    fn with_groups(self, groups: &[Group], notes: Vec<Note>) -> Recovered {
        let mut groups = Vec::from_iter(groups.iter().map(|group| self.restore(group.state())));
        let mut places = BTreeMap::from_iter(groups.iter().map(Group::id).zip(0..));
        let handle = notes.iter().find_map(|note| match note {
            Note::Handle(handle) => Some(handle.clone()),
            _ => None,
        });
        for note in notes {
            let Note::Group { id, hints } = note else { continue };
            let place = *places.entry(id).or_insert_with(|| {
                groups.push(self.group(id, &[]));
                groups.len() - 1
            });
            hints.into_iter().for_each(|hint| groups[place].add_hint(hint));
        }
        Recovered { client: self, groups, handle }
    }
}

impl Group {
    /// The home finds a group that has it in its roster. Its authority is named for any other.
    fn note(&self) -> Note {
        let hint = self.card().map(|card| card.hint);
        let hint = hint.filter(|hint| encode(hint).len() <= NOTE_BYTES_MAX / 2);
        Note::Group { id: self.id(), hints: Vec::from_iter(hint) }
    }
}

async fn each<'a, F: Future>(groups: &'a [Group], call: impl Fn(&'a Group) -> F) -> Vec<F::Output> {
    let numbered = |(place, call): (usize, F)| async move { (place, call.await) };
    let calls = Vec::from_iter(groups.iter().map(call).enumerate().map(numbered));
    let ended: BTreeMap<_, _> =
        stream::iter(calls).buffer_unordered(GROUPS_AT_ONCE).collect().await;
    ended.into_values().collect()
}
