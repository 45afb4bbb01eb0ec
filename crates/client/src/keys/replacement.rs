//! Replacing a key in all the user's groups, and knowing whether those were all.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use guildhall_protocol::{GroupId, Hint, KeyError, Note, Phrase, PublicKey};

use super::poll::each;
use super::vaults::{Held, Survey, UNREAD_ROSTER};
use crate::client::Replacing;
use crate::{Client, Error, Group, Recovered};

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
    /// the [phrase](guildhall_protocol::Keyring::unlocked). Store its keyring, and then have it
    /// [announce](Self::announce_keys) that. Its groups take over the stores and outboxes.
    /// It fails unless a home or a group takes the key, since another device would later choose the same one.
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
        let known = survey.latest().map_or(0, |it| it.keys().number).max(keyring.keys().number);
        let poll = self.poll(&all, known).await;
        let (own, mut former_homes) = (self.profile().home, self.options().former_homes.clone());
        // The new key takes these out of the rosters, so from now on the vaults must name them.
        let mut unread = BTreeSet::from_iter(poll.homes.values().flatten().copied());
        unread
            .retain(|it| !is_all_listed && survey.homes.iter().all(|home| home.hint.server != *it));
        // An earlier key may have taken one out already. A roster that still names a home has lost none.
        let may_be_cleared =
            !is_all_listed && survey.has_unread_roster && poll.homes.values().any(Option::is_none);
        let may_clear = !is_all_listed
            && !poll.silent.is_empty()
            && (own.is_some() || survey.has_unread_roster);
        let may_have_moved =
            may_be_cleared || !unread.is_empty() || self.has_missed_a_move(&survey, is_all_listed);
        former_homes.retain(|it| *it != UNREAD_ROSTER);
        former_homes.extend((may_be_cleared || may_clear).then_some(UNREAD_ROSTER));
        former_homes
            .retain(|it| !is_all_listed || survey.held().any(|(held, _)| held.server == it.server));
        former_homes
            .extend(unread.into_iter().map(|server| Hint { server, addresses: Vec::new() }));
        let next =
            self.with_keys(keyring.replacement(poll.highest)?).with_former_homes(former_homes);

        let answering =
            Vec::from_iter(all.iter().filter(|it| poll.homes.contains_key(&it.id())).cloned());
        if let Err(refusal) = next.lodge_key(&survey, &answering).await {
            let by_home = survey.homes.iter().find_map(|home| home.held.as_ref().err());
            let silence = by_home.or(poll.silent.first().map(|(_, error)| error)).cloned();
            return Err(refusal.or(silence).unwrap_or(KeyError::NobodyToTell.into()));
        }
        let is_read = |id: &GroupId| poll.silent.iter().all(|(silent, _)| silent != id);
        let named =
            poll.homes.iter().filter(|(id, home)| **home == own || !may_have_moved && is_read(id));
        let named_in = (may_have_moved || may_clear).then(|| named.map(|(id, _)| *id).collect());
        let (doubt, silent) = (self.doubt(&survey, is_all_listed), poll.silent);
        let doubt = doubt.or(may_be_cleared.then(|| KeyError::PartialList.into()));
        next.replacing().get_or_init(|| Replacing { is_all_listed, doubt, silent, named_in });
        let next = next.with_groups(&all, survey.notes());
        groups.iter().zip(&next.groups).for_each(|(old, new)| old.hand_on(new));
        Ok(next)
    }

    /// Has the homes take the client's certificate, and `groups` too unless its own home does. A key
    /// follows from its number, so no device may hold one that a later replacement would not hear of.
    async fn lodge_key(&self, survey: &Survey, groups: &[Group]) -> Result<(), Option<Error>> {
        let mut answers = join_all(survey.held().map(|(hint, _)| self.close_vault(hint))).await;
        let is_own = survey.held().next().map(|(hint, _)| hint.server) == self.profile().home;
        if !(is_own && answers.first().is_some_and(Result::is_ok)) {
            let groups = self.clone().with_groups(groups, Vec::new()).groups;
            answers
                .extend(each(&groups, Group::present_key).await.into_iter().map(|it| it.map(drop)));
        }
        match answers.iter().any(Result::is_ok) {
            true => Ok(()),
            false => Err(answers.into_iter().find_map(Result::err)),
        }
    }

    /// Whether the user has a home of which this device did not know when it got its own.
    fn has_missed_a_move(&self, survey: &Survey, is_all_listed: bool) -> bool {
        let known = self.options().home.iter().chain(self.former_homes());
        let known = Vec::from_iter(known.filter(|it| it.within_limits()).map(|it| it.server));
        let mut kept = survey.homes.iter().filter(|it| !is_all_listed || it.held.is_ok());
        kept.any(|it| !known.contains(&it.hint.server))
    }

    /// Whether the client of a [replacement](Self::replacement) names its home in `group`. If another device,
    /// the user's or a thief's, may have changed their home, it only keeps it where it was named.
    pub fn names_home_in(&self, group: GroupId) -> bool {
        let named_in = self.replacing().get().map(|it| it.named_in.as_ref());
        named_in.is_some_and(|only| only.is_none_or(|it| it.contains(&group)))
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
    /// user's homes list, and [names](Self::names_home_in) its own home. No other client changes a group's home.
    pub async fn announce_keys(&self, groups: &[Group]) -> Untold {
        let Some((replacing, phrase)) = self.replacing().get().zip(self.keyring().phrase()) else {
            let ids = groups.iter().map(Group::id).collect();
            let (home, groups) =
                futures::join!(self.deposit_at_home(None, groups, ids), self.tell(groups));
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
                self.tell(&others)
            );
            (self.doubt(&survey, replacing.is_all_listed).or(relisted.err()), untold)
        };
        let ((home, others), mut untold) = futures::join!(at_homes, self.tell(groups));
        untold.extend(others);
        // A group admits a key that it has long had just as it does a new one.
        let is_told = |id: &GroupId| untold.iter().all(|(other, _)| other != id);
        let late = replacing.silent.iter().find(|(id, _)| is_told(id)).map(|(_, it)| it.clone());
        Untold { home: home.or(replacing.doubt.clone()).or(late), groups: untold }
    }

    /// Those of `groups` that have not taken the keys.
    async fn tell(&self, groups: &[Group]) -> Vec<(GroupId, Error)> {
        let told = each(groups, |group| group.announce(self.names_home_in(group.id()))).await;
        groups
            .iter()
            .zip(told)
            .filter_map(|(group, told)| Some((group.id(), told.err()?)))
            .collect()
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
            all.retain(|note| !matches!(note, Note::Home(it) if *it == UNREAD_ROSTER));
            all.extend(
                self.former_homes().find(|it| **it == UNREAD_ROSTER).cloned().map(Note::Home),
            );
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
