//! Replacing a key. It is one write at the user's home, from which their authorities pull it. The groups
//! that the device or the vault lists are also told, since they may be cut off from the home.

use std::collections::BTreeSet;

use futures::future::join_all;
use guildhall_protocol::{Gap, GroupId, Hint, KeyError, Note, Phrase};

use super::poll::each;
use super::vaults::{Addition, Held, Survey, condensed};
use crate::client::Replacing;
use crate::{Client, Error, Group, Options, Recovered};

/// What [`Client::announce_keys`] could not do. A key is replaced everywhere only if it is empty.
#[derive(Debug, Default, PartialEq)]
pub struct Untold {
    /// Why a home lacks the certificate, why the user may have groups that follow no home, or why a group may
    /// have had this very key before. A replacement must then be made again.
    pub home: Option<Error>,
    /// In these an earlier key may still work until they reach the home. The announcement can be repeated.
    pub groups: Vec<(GroupId, Error)>,
}

impl Client {
    /// A client with the next signing key, with `groups` and any others that the user's home lists. It takes
    /// the [phrase](guildhall_protocol::Keyring::unlocked). Store its keyring and its home, which another
    /// device may have changed, and then have it [announce](Self::announce_keys) that. Its groups take over
    /// the stores and outboxes.
    /// It fails unless a home or a group takes the key, since another device would later choose the same one.
    /// After an error that [may pass](Error::is_passing), one may have taken it unheard: repeat the call.
    pub async fn replacement(&self, groups: &[Group]) -> Result<Recovered, Error> {
        self.next_client(groups, false).await
    }

    /// The same on the user's word that those are all their groups, after [`KeyError::PartialList`] or
    /// when a former home is gone for good. Later replacements go by the list that this one leaves.
    pub async fn replacement_of_all(&self, groups: &[Group]) -> Result<Recovered, Error> {
        self.next_client(groups, true).await
    }

    async fn next_client(&self, groups: &[Group], is_all_listed: bool) -> Result<Recovered, Error> {
        let phrase = self.keyring().phrase().ok_or(KeyError::NeedsPhrase)?;
        // A key must be replaced even while the home is down.
        let survey = self.survey_with_own_vault(phrase).await;
        let moved = self.options().home.as_ref().and_then(|own| survey.move_from(own));
        let is_cleared = moved.is_some_and(|it| it.home.is_none());
        let client = match moved.and_then(|it| it.home.clone()) {
            Some(home) => self.with_options(Options { home: Some(home), ..self.options().clone() }),
            None => self.clone(),
        };
        let all = client.clone().with_groups(groups, survey.notes()).groups;
        let known =
            survey.latest().map_or(0, |it| it.keys().number).max(self.keyring().keys().number);
        let poll = client.poll(&all, known).await;
        // A home that has lost a part of the list may have lost a key, which only an unlisted group has.
        let floor = survey.gaps().next().map_or(0, |_| self.number_by_clock());
        let mut keyring = self.keyring().replacement(poll.highest.max(floor))?;
        if let Some(home) = &client.options().home {
            keyring = keyring.at_home(Some(home))?;
        }
        let next = client.with_keys(keyring);
        let unreached = next.lodge_key(&survey, &poll.answering).await.map_err(|refusal| {
            let by_home = survey.homes.iter().find_map(|home| home.held.as_ref().err());
            let silence = by_home.or(poll.silent.first().map(|(_, error)| error)).cloned();
            refusal.or(silence).unwrap_or(KeyError::NobodyToTell.into())
        })?;
        // Another device has done without a home, and its groups follow none.
        let unfollowed = (is_cleared && !is_all_listed).then(|| KeyError::PartialList.into());
        let doubt = next.doubt(&survey, is_all_listed).or(unreached).or(unfollowed);
        next.replacing().get_or_init(|| Replacing { is_all_listed, doubt, silent: poll.silent });
        let next = next.with_groups(&all, survey.notes());
        groups.iter().zip(&next.groups).for_each(|(old, new)| old.hand_on(new));
        Ok(next)
    }

    /// Begins the vault if the account has none yet.
    async fn survey_with_own_vault(&self, phrase: &Phrase) -> Survey {
        let survey = self.survey(phrase).await;
        let own = self.options().home.as_ref().zip(survey.homes.first());
        match own.filter(|(_, it)| matches!(it.held, Err(Error::Keys(KeyError::NoAccount)))) {
            Some((home, _)) if self.deposit_at(home, Addition::default()).await.is_ok() => {
                self.survey(phrase).await
            }
            _ => survey,
        }
    }

    /// Has the homes take the client's certificate, and `groups` too unless its own home does. A key
    /// follows from its number, so no device may hold one that a later replacement would not hear of.
    /// It returns why a home did not take it, and fails if nobody did.
    async fn lodge_key(
        &self,
        survey: &Survey,
        groups: &[Group],
    ) -> Result<Option<Error>, Option<Error>> {
        let own = self.options().home.as_ref();
        let residence = self.residence(survey, own)?;
        let append = async |home| match self.append_at(home, residence.clone().into()).await {
            // A home holds its answer for silent authorities, and any answer can be lost.
            Err(error) if error.is_passing() && self.has_key_at(home).await => Ok(()),
            answer => answer,
        };
        let (first, others): (Vec<_>, Vec<_>) =
            survey.held().map(|it| it.0).partition(|it| Some(it.server) == self.profile().home);
        // An authority goes by a former home's word only once the present one has it.
        let mut answers = join_all(first.into_iter().map(&append)).await;
        let is_at_own = answers.first().is_some_and(Result::is_ok);
        answers.extend(join_all(others.into_iter().map(&append)).await);
        let unreached = answers.iter().find_map(|it| it.clone().err());
        if !is_at_own {
            let groups = self.clone().with_groups(groups, Vec::new()).groups;
            answers
                .extend(each(&groups, Group::present_key).await.into_iter().map(|it| it.map(drop)));
        }
        match answers.iter().any(Result::is_ok) {
            true => Ok(unreached),
            false => Err(answers.into_iter().find_map(Result::err)),
        }
    }

    async fn has_key_at(&self, home: &Hint) -> bool {
        let Some(phrase) = self.keyring().phrase() else { return false };
        self.recall(phrase, home).await.is_ok_and(|it| it.keyring.keys() == self.keyring().keys())
    }

    /// Why the user may have a group that is not listed, and follows none of the homes that were read.
    fn doubt(&self, survey: &Survey, is_all_listed: bool) -> Option<Error> {
        let own = self.profile().home;
        let mut needed =
            survey.homes.iter().filter(|it| !is_all_listed || Some(it.hint.server) == own);
        // Only a bound id's rosters are sure to name the home.
        let matters = |gap| gap == Gap::Unfollowed || !self.user().is_bound();
        let is_partial = survey.has_more
            || survey.gaps().any(matters)
            || own.is_none() && self.options().may_lack_groups;
        let partial = (is_partial && !is_all_listed).then(|| KeyError::PartialList.into());
        needed.find_map(|home| home.held.as_ref().err().cloned()).or(partial)
    }

    /// Has the home and each of `groups` take a recovery key that was added, or a signing key that replaces
    /// the earlier ones. The client of a [replacement](Self::replacement) also tells every other group that the
    /// user's home lists, and names that home in each. No other client changes a group's home.
    pub async fn announce_keys(&self, groups: &[Group]) -> Untold {
        let Some((replacing, phrase)) = self.replacing().get().zip(self.keyring().phrase()) else {
            let (home, groups) = futures::join!(self.list(None, groups), self.tell(groups));
            return Untold { home: home.err(), groups };
        };
        let at_home = async {
            let survey = self.survey(phrase).await;
            let given = BTreeSet::from_iter(groups.iter().map(Group::id));
            let mut notes = survey.notes();
            notes.retain(|note| matches!(note, Note::Group { id, .. } if !given.contains(id)));
            let others = self.clone().with_groups(&[], notes).groups;
            let relisting = self.relist_own(phrase, &survey, groups, replacing.is_all_listed);
            futures::join!(relisting, self.tell(&others))
        };
        let ((relisted, others), mut untold) = futures::join!(at_home, self.tell(groups));
        untold.extend(others);
        // A group admits a key that it has long had just as it does a new one.
        let is_told = |id: &GroupId| untold.iter().all(|(other, _)| other != id);
        let late = replacing.silent.iter().find(|(id, _)| is_told(id)).map(|(_, it)| it.clone());
        Untold { home: replacing.doubt.clone().or(relisted.err()).or(late), groups: untold }
    }

    /// Those of `groups` that have not taken the keys.
    async fn tell(&self, groups: &[Group]) -> Vec<(GroupId, Error)> {
        let told = each(groups, |group| group.announce(self.replacing().get().is_some())).await;
        groups
            .iter()
            .zip(told)
            .filter_map(|(group, told)| Some((group.id(), told.err()?)))
            .collect()
    }

    /// Leaves one note of each group in the home's vault, under the new key, and of each former home that
    /// may lack that key.
    async fn relist_own(
        &self,
        phrase: &Phrase,
        survey: &Survey,
        groups: &[Group],
        is_all_listed: bool,
    ) -> Result<(), Error> {
        let Some(own) = survey.homes.first().filter(|_| self.account().is_some()) else {
            return Ok(());
        };
        let vault = &own.held.as_ref().map_err(Error::clone)?.vault;
        let has_key = |held: &Held| held.keyring.keys() == self.keyring().keys();
        let untold = survey.homes[1..].iter().filter(|it| !it.held.as_ref().is_ok_and(has_key));
        let untold = untold.filter(|_| !is_all_listed).map(|it| Note::Home(Hint::clone(&it.hint)));
        let notes = condensed(survey.notes().into_iter().chain(groups.iter().map(Group::note)));
        let gap = survey.gaps().max().filter(|_| !is_all_listed);
        self.relist(phrase, (&own.hint, vault), untold.chain(notes).collect(), gap).await
    }
}
