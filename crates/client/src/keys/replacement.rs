//! Replacing a key in all the user's groups, and knowing whether those were all.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_protocol::{Blocked, GroupId, Hint, KeyError, Note, Phrase, PublicKey, Refusal};

use super::vaults::{Held, Survey};
use crate::client::Replacing;
use crate::{Client, Error, Group, Recovered};

/// Groups that are asked at once.
const GROUPS_AT_ONCE: usize = 64;
/// How far an authority is believed that the user's key has moved on. A liar could use the numbers up.
const NUMBERS_BELIEVED: u32 = 1024;

/// What [`Client::announce_keys`] could not do. A key is replaced everywhere only if it is empty.
#[derive(Debug, Default, PartialEq)]
pub struct Untold {
    /// Why a home lacks the certificate, why the user may have further groups, or why a group may have had this
    /// very key before. A replacement must then be made again. A home that has the certificate keeps trying the groups that it knows.
    pub home: Option<Error>,
    /// In these an earlier key may still work. The announcement can be repeated.
    pub groups: Vec<(GroupId, Error)>,
}

impl Client {
    /// A client with the next signing key, with `groups` and any others that the user's homes list. It takes
    /// the [phrase](guildhall_protocol::Keyring::unlocked). Nothing changes until that client makes a request: store its
    /// keyring, and then have it [announce](Self::announce_keys) that. Its groups take over the stores and outboxes.
    /// It fails if no home and no group answers: another device would later choose the same key.
    pub async fn replacement(&self, groups: &[Group]) -> Result<Recovered, Error> {
        self.next_client(groups, false).await
    }

    /// The same on the user's word that those are all their groups, after [`KeyError::PartialList`] or
    /// when a former home is gone for good. Later replacements go by the list that this one leaves.
    pub async fn replacement_of_all(&self, groups: &[Group]) -> Result<Recovered, Error> {
        self.next_client(groups, true).await
    }

    async fn next_client(&self, groups: &[Group], is_all_listed: bool) -> Result<Recovered, Error> {
        let keyring = self.keyring();
        let phrase = keyring.phrase().ok_or(KeyError::NeedsPhrase)?;
        // A key must be replaced even while the home is down.
        let survey = self.survey(phrase, false).await;
        let Recovered { groups: all, .. } = self.clone().with_groups(groups, survey.notes());
        // The stolen device may have a key of which neither this one nor a home has heard.
        let known = survey.latest().map_or(0, |it| it.keys().number).max(keyring.keys().number);
        let (mut told, mut silent) = (Vec::new(), Vec::new());
        for (group, number) in all.iter().zip(each(&all, later_number).await) {
            match number {
                Ok(number) => told.extend(number),
                Err(error) => silent.push((group.id(), error)),
            }
        }
        let is_blind = told.is_empty() && survey.latest().is_none();
        let by_home = survey.homes.iter().find_map(|home| home.held.as_ref().err());
        if is_blind && let Some(error) = by_home.or(silent.first().map(|(_, error)| error)) {
            return Err(error.clone());
        }
        let doubt = self.doubt(&survey, is_all_listed && !is_blind);
        let believed = told.into_iter().filter(|it| it.saturating_sub(known) <= NUMBERS_BELIEVED);
        let next = self.with_keys(keyring.replacement(believed.fold(known, u32::max))?);
        next.replacing().get_or_init(|| Replacing { is_all_listed, doubt, silent });
        let next = next.with_groups(&all, survey.notes());
        groups.iter().zip(&next.groups).for_each(|(old, new)| old.hand_on(new));
        Ok(next)
    }

    /// Why the vaults may not show all the user's groups, or their latest key.
    fn doubt(&self, survey: &Survey, is_all_listed: bool) -> Option<Error> {
        let own = self.profile().home;
        let mut needed =
            survey.homes.iter().filter(|it| !is_all_listed || Some(it.hint.server) == own);
        let is_partial = survey.has_more
            || survey.held().any(|(_, held)| held.vault.gap.is_some())
            || own.is_none() && self.options().may_lack_groups;
        let partial = (is_partial && !is_all_listed).then(|| KeyError::PartialList.into());
        needed.find_map(|home| home.held.as_ref().err().cloned()).or(partial)
    }

    /// Has the home and each of `groups` take a recovery key that was added, or a signing key that replaces
    /// the earlier ones. The client of a [replacement](Self::replacement) also tells every other group that the
    /// user's homes list, and names its own home in them all. No other client changes a group's home.
    pub async fn announce_keys(&self, groups: &[Group]) -> Untold {
        let Some((replacing, phrase)) = self.replacing().get().zip(self.keyring().phrase()) else {
            let ids = groups.iter().map(Group::id).collect();
            let (home, groups) =
                futures::join!(self.deposit_at_home(None, groups, ids), tell(groups, false));
            return Untold { home: home.err(), groups };
        };
        let at_homes = async {
            let survey = self.survey(phrase, true).await;
            let given = BTreeSet::from_iter(groups.iter().map(Group::id));
            let mut notes = survey.notes();
            notes.retain(|note| matches!(note, Note::Group { id, .. } if !given.contains(id)));
            let others = self.clone().with_groups(&[], notes).groups;
            let (relisted, untold) = futures::join!(
                self.relist_all(phrase, &survey, groups, replacing.is_all_listed),
                tell(&others, true)
            );
            (self.doubt(&survey, replacing.is_all_listed).or(relisted.err()), untold)
        };
        let ((home, others), mut untold) = futures::join!(at_homes, tell(groups, true));
        untold.extend(others);
        // A group admits a key that it has long had just as it does a new one.
        let is_told = |id: &GroupId| untold.iter().all(|(other, _)| other != id);
        let late = replacing.silent.iter().find(|(id, _)| is_told(id)).map(|(_, it)| it.clone());
        Untold { home: home.or(replacing.doubt.clone()).or(late), groups: untold }
    }

    /// Leaves one note of each thing in each vault, under the new key. Another home than the client's
    /// may be a thief's, and so hears of no group that it did not list.
    async fn relist_all(
        &self,
        phrase: &Phrase,
        survey: &Survey,
        groups: &[Group],
        is_all_listed: bool,
    ) -> Result<(), Error> {
        let relist = async |(hint, held): (&Hint, &Held)| {
            let mut all = held.notes.clone();
            let is_own = self.profile().home == Some(hint.server);
            if is_own {
                all.extend(survey.notes().into_iter().chain(groups.iter().map(Group::note)));
            }
            all.retain(|note| !is_all_listed || !matches!(note, Note::Home(_)));
            let homes = survey.homes.iter().filter(|it| !is_all_listed || it.held.is_ok());
            all.extend(homes.map(|it| Note::Home(it.hint.clone())));
            let gap = held.vault.gap.filter(|_| !is_all_listed);
            match self.relist(phrase, (hint, &held.vault), condensed(all, hint.server), gap).await {
                // It has taken the certificate and shown its list, and no device can add to that.
                Err(Error::Blocked { .. }) if !is_own => Ok(()),
                relisted => relisted,
            }
        };
        join_all(survey.held().map(relist)).await.into_iter().collect()
    }
}

/// The first handle and the last word on each group and on each home but `own`, and the groups' ids.
fn condensed(notes: Vec<Note>, own: PublicKey) -> (Vec<Note>, Vec<GroupId>) {
    let (mut handle, mut homes, mut ids) = (None, BTreeMap::new(), Vec::new());
    let mut ways = BTreeMap::<_, Vec<Hint>>::new();
    for note in notes {
        match note {
            Note::Handle(_) => _ = handle.get_or_insert(note),
            Note::Home(hint) if hint.server != own => _ = homes.insert(hint.server, hint),
            Note::Group { id, hints } => {
                ids.extend(Some(id).filter(|id| !ways.contains_key(id)));
                let way = ways.entry(id).or_default();
                if !hints.is_empty() {
                    *way = hints;
                }
            }
            Note::Home(_) | Note::First(_) => {}
        }
    }
    let groups = ids.iter().map(|id| Note::Group { id: *id, hints: ways[id].clone() });
    (handle.into_iter().chain(homes.into_values().map(Note::Home)).chain(groups).collect(), ids)
}

/// The number of the user's key in `group` if that is later than the client's, and else 0. A deleted group has none.
async fn later_number(group: &Group) -> Result<Option<u32>, Error> {
    match group.present_key().await {
        Err(Error::Refused(Refusal::WrongKey(number))) => Ok(Some(number)),
        // Only a key that is news counts against a quota.
        Ok(_) | Err(Error::OverQuota { .. }) => Ok(Some(0)),
        Err(Error::Blocked { block, .. }) if block.what == Blocked::DeletedGroup => Ok(None),
        Err(error) => Err(error),
    }
}

/// Those of `groups` that have not taken their client's keys.
async fn tell(groups: &[Group], names_home: bool) -> Vec<(GroupId, Error)> {
    let told = groups.iter().zip(each(groups, |group| group.announce(names_home)).await);
    told.filter_map(|(group, told)| Some((group.id(), told.err()?))).collect()
}

async fn each<'a, F: Future>(groups: &'a [Group], call: impl Fn(&'a Group) -> F) -> Vec<F::Output> {
    let numbered = |(place, call): (usize, F)| async move { (place, call.await) };
    let calls = Vec::from_iter(groups.iter().map(call).enumerate().map(numbered));
    let ended: BTreeMap<_, _> =
        stream::iter(calls).buffer_unordered(GROUPS_AT_ONCE).collect().await;
    ended.into_values().collect()
}
