//! The user's account at their home: keeping the list of their groups, and coming back to it from the phrase.

use std::collections::BTreeMap;

use futures::future::join_all;
use guildhall_protocol::{
    Gap, Hint, KeyError, Keyring, Note, Phrase, Problem, PublicKey, Request, Unregistration,
};

use super::vaults::{Addition, Survey, condensed};
use crate::{Client, Environment, Error, Group, Options};

/// A client with the groups that its user is in, or has been in.
pub struct Recovered {
    /// Store its [keyring](Client::keyring), and its home, which is the one that the user has now.
    pub client: Client,
    /// Nothing has been sent to them.
    pub groups: Vec<Group>,
    /// The user's at their home.
    pub handle: Option<String>,
    /// After [`Client::recover`]: why the user may have further groups.
    pub gap: Option<Error>,
}

impl Client {
    /// The user with `phrase`, and their groups, from the home in `options` or the one that they have
    /// moved to. With no home it is the first key, which needs the phrase to enter a group, and no group.
    pub async fn recover(
        phrase: &Phrase,
        environment: Environment,
        options: Options,
    ) -> Result<Recovered, Error> {
        let caller = Self::new(phrase.recovery(), environment.clone(), options.clone());
        let (mut survey, mut options) = (caller.survey(phrase).await, options);
        let moved = options.home.as_ref().and_then(|own| survey.move_from(own)).cloned();
        options.home = moved.as_ref().map_or(options.home, |it| it.home.clone());
        survey
            .homes
            .sort_by_key(|it| Some(it.hint.server) != options.home.as_ref().map(|it| it.server));
        if let Some(own) = survey.homes.first().filter(|_| options.home.is_some()) {
            own.held.as_ref().map_err(Error::clone)?;
        }
        if moved.is_some() && options.home.is_none() && survey.notes().is_empty() {
            // The account is closed.
            return Err(KeyError::NoAccount.into());
        }
        let mut keyring =
            survey.latest().cloned().map_or_else(|| Keyring::restore(phrase, None), Ok)?;
        if options.home.is_some() || moved.is_some() {
            keyring = keyring.at_home(options.home.as_ref())?;
        }
        options.may_lack_groups |= options.home.is_none();
        let others = survey.homes.iter().skip(options.home.iter().len());
        let is_untold = |it: &&super::vaults::Home| {
            options.home.is_none()
                || !it.held.as_ref().is_ok_and(|held| held.vault.has_left(it.hint.server))
        };
        options.former_homes = others.filter(is_untold).map(|it| it.hint.clone()).collect();
        let is_partial =
            options.home.is_none() || survey.has_more || survey.gaps().next().is_some();
        let unread = survey.homes.iter().find_map(|it| it.held.as_ref().err().cloned());
        let gap = unread.or(is_partial.then(|| KeyError::PartialList.into()));
        let client = Self::new(keyring, environment, options);
        Ok(Recovered { gap, ..client.with_groups(&[], survey.notes()) })
    }

    /// The latest of the user's keys that this client or one of `groups` has. It takes the phrase, and
    /// fails if none of them answers.
    pub async fn latest_keys(&self, groups: &[Group]) -> Result<Keyring, Error> {
        let (keyring, own) = (self.keyring(), self.keyring().keys().number);
        let poll = self.poll(groups, own).await;
        match poll.silent.into_iter().next() {
            Some((_, error)) if poll.answering.is_empty() => Err(error),
            _ if poll.highest > own => Ok(keyring.replacement(poll.highest - 1)?),
            _ => Ok(keyring.clone()),
        }
    }

    /// Has the home keep the user's certificate, their `handle`, their [former homes](Options::former_homes)
    /// and the way to `groups`, for [`Self::recover`]. Call it after registering, joining and founding.
    /// It only adds. Without a home or a recovery key, it does nothing.
    pub async fn deposit(&self, handle: &str, groups: &[Group]) -> Result<(), Error> {
        self.list(Some(handle), groups).await
    }

    /// The same, for a caller who does not know the handle.
    pub async fn deposit_groups(&self, groups: &[Group]) -> Result<(), Error> {
        self.list(None, groups).await
    }

    pub(super) async fn list(&self, handle: Option<&str>, groups: &[Group]) -> Result<(), Error> {
        let Some(home) = &self.options().home else { return Ok(()) };
        let handle = handle.map(|it| Note::Handle(it.into()));
        let homes = self.former_homes().cloned().map(Note::Home);
        let notes = handle.into_iter().chain(homes).chain(groups.iter().map(Group::note)).collect();
        let addition = Addition { notes, ..Addition::default() };
        let listed = self.deposit_at(home, addition.clone()).await;
        let (Err(Error::Keys(KeyError::Outdated)), Some(phrase)) =
            (&listed, self.keyring().phrase())
        else {
            return listed;
        };
        // The user comes back after a time with no home.
        let survey = self.survey(phrase).await;
        if survey.move_from(home).is_none_or(|it| it.home.is_some()) {
            return listed;
        }
        let residence = Some(self.residence(&survey, Some(home))?);
        self.deposit_at(home, Addition { residence, ..addition }).await
    }

    /// Makes the client's home, or its having none, the user's. It takes the phrase. The
    /// [former homes](Options::former_homes) hand their lists on, and keep the way here, so each group
    /// that names one of them changes to this by itself. It returns those that were not told. The
    /// client's home goes on calling them.
    pub async fn tell_former_homes(&self) -> Vec<(PublicKey, Error)> {
        if self.keyring().recovery().is_none() || self.former_homes().next().is_none() {
            return Vec::new();
        }
        self.move_in().await.unwrap_or_else(|error| {
            self.former_homes().map(|it| (it.server, error.clone())).collect()
        })
    }

    async fn move_in(&self) -> Result<Vec<(PublicKey, Error)>, Error> {
        let phrase = self.keyring().phrase().ok_or(KeyError::NeedsPhrase)?;
        let (own, survey) = (self.options().home.as_ref(), self.survey(phrase).await);
        if survey.latest().is_some_and(|it| it.keys().number > self.keyring().keys().number) {
            return Err(KeyError::Outdated.into());
        }
        let residence = self.residence(&survey, own)?;
        let hand_on = async |survey: &Survey, untold: Vec<Hint>| {
            let Some(own) = own else { return Ok(()) };
            let groups = survey.notes().into_iter().filter(|it| matches!(it, Note::Group { .. }));
            let gap = survey.gaps().max();
            let gap = gap.max(self.options().may_lack_groups.then_some(Gap::Unfollowed));
            let addition =
                Addition { notes: condensed(groups), gap, untold, ..residence.clone().into() };
            self.append_at(own, addition).await
        };
        hand_on(&survey, Vec::new()).await?;
        let tell = async |former: &super::vaults::Home| {
            let told = match &former.held {
                Ok(_) | Err(Error::Keys(KeyError::NoAccount)) => {
                    self.append_at(&former.hint, residence.clone().into()).await
                }
                Err(error) => Err(error.clone()),
            };
            // One that has no account has nothing that an authority could go by.
            Some((
                former.hint.clone(),
                told.err().filter(|it| !matches!(it, Error::NotRegistered { .. }))?,
            ))
        };
        let formers = survey.homes.iter().skip(own.iter().len());
        let untold = Vec::from_iter(join_all(formers.map(tell)).await.into_iter().flatten());
        // Another device may have listed a group meanwhile.
        let survey = if untold.is_empty() { self.survey(phrase).await } else { survey };
        hand_on(&survey, untold.iter().map(|it| it.0.clone()).collect()).await?;
        Ok(untold.into_iter().map(|(hint, error)| (hint.server, error)).collect())
    }

    /// Closes the user's account at their home, which frees `handle` and drops their list of groups. With
    /// a vault it takes the phrase, and the home keeps their public key, and later the way to their next home.
    pub async fn unregister(&self, handle: &str) -> Result<(), Error> {
        let (user, keyring) = (self.user(), self.keyring());
        if let Some((home, phrase)) = self.options().home.as_ref().zip(keyring.phrase()) {
            let survey = self.survey(phrase).await;
            if survey.at(home.server).is_some_and(|it| !it.vault.has_left(home.server)) {
                self.append_at(home, self.residence(&survey, None)?.into()).await?;
            }
        }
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
        Recovered { client: self, groups, handle, gap: None }
    }
}
