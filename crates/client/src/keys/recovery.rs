//! The user's account at their home: keeping the list of their groups, and coming back to it from the phrase.

use std::collections::BTreeMap;

use futures::future::join_all;
use guildhall_protocol::{
    Hint, KeyError, Keyring, Note, Phrase, Problem, PublicKey, Request, Unregistration,
};

use crate::{Client, Environment, Error, Group, Options};

/// A client with the groups that its user is in, or has been in.
pub struct Recovered {
    /// Store its [keyring](Client::keyring).
    pub client: Client,
    /// Nothing has been sent to them.
    pub groups: Vec<Group>,
    /// The user's at their home.
    pub handle: Option<String>,
}

impl Client {
    /// The user with `phrase`, and their groups, from the home in `options` and any others that they
    /// have had. With no home it is the first key, and no group.
    pub async fn recover(
        phrase: &Phrase,
        environment: Environment,
        mut options: Options,
    ) -> Result<Recovered, Error> {
        options.may_lack_groups |= options.home.is_none();
        let caller = Self::new(phrase.recovery(), environment, options);
        let survey = caller.survey(phrase, false).await;
        if let Some(own) = survey.homes.first().filter(|_| caller.account().is_some()) {
            own.held.as_ref().map_err(Error::clone)?;
        }
        let keyring =
            survey.latest().cloned().map_or_else(|| Keyring::restore(phrase, None), Ok)?;
        let homes = survey.homes.iter().skip(caller.options().home.iter().len());
        let client = caller.with_former_homes(homes.map(|it| it.hint.clone()).collect());
        Ok(client.with_keys(keyring).with_groups(&[], survey.notes()))
    }

    /// The latest of the user's keys that this client or one of `groups` has. It takes the phrase, and
    /// fails if none of them answers.
    pub async fn latest_keys(&self, groups: &[Group]) -> Result<Keyring, Error> {
        let (keyring, own) = (self.keyring(), self.keyring().keys().number);
        let poll = self.poll(groups, own).await;
        match poll.silent.into_iter().next() {
            Some((_, error)) if poll.homes.is_empty() => Err(error),
            _ if poll.highest > own => Ok(keyring.replacement(poll.highest - 1)?),
            _ => Ok(keyring.clone()),
        }
    }

    /// Has the home keep the user's certificate, their `handle`, their [former homes](Options::former_homes)
    /// and the way to `groups`, for [`Self::recover`]. Call it after registering, joining and founding.
    /// It only adds. Without a home, the last former one keeps `groups`, since a replacement on another
    /// device goes by its list. Without either, or a recovery key, it does nothing.
    pub async fn deposit(&self, handle: &str, groups: &[Group]) -> Result<(), Error> {
        if self.options().home.is_none() {
            return self.deposit_at_last_home(groups).await;
        }
        // A loss may take a later key from any of them, and this home may not have had the replacement.
        let named = groups.iter().map(Group::id).filter(|_| self.keyring().keys().number > 0);
        self.deposit_at_home(Some(handle), groups, named.collect()).await
    }

    async fn deposit_at_last_home(&self, groups: &[Group]) -> Result<(), Error> {
        let last = self.former_homes().filter(|it| !it.addresses.is_empty()).last();
        let Some(last) = last.filter(|_| !groups.is_empty()) else { return Ok(()) };
        // None is named, so it does not learn which they are.
        match self.deposit_at(last, groups.iter().map(Group::note).collect(), Vec::new()).await {
            // A home that has no account leaves a replacement in doubt by itself.
            Err(Error::NotRegistered { .. }) => Ok(()),
            listed => listed,
        }
    }

    /// After a change of home: has the [former ones](Options::former_homes) keep the way to this one,
    /// so that a replacement on a device which is still there finds the groups that are listed here.
    /// It returns those that were not told.
    pub async fn tell_former_homes(&self) -> Vec<(PublicKey, Error)> {
        let Some(home) = &self.options().home else { return Vec::new() };
        let tell = async |former: &Hint| {
            let told = self.deposit_at(former, vec![Note::Home(home.clone())], Vec::new()).await;
            // A home that has no account leaves such a replacement in doubt by itself.
            Some((
                former.server,
                told.err().filter(|it| !matches!(it, Error::NotRegistered { .. }))?,
            ))
        };
        join_all(self.former_homes().filter(|it| !it.addresses.is_empty()).map(tell))
            .await
            .into_iter()
            .flatten()
            .collect()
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

    /// This client's own of `groups`, and then those that only `notes` name.
    pub(super) fn with_groups(self, groups: &[Group], notes: Vec<Note>) -> Recovered {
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
