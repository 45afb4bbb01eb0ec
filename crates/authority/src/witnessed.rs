//! Which of this server's groups each other server is a witness of, kept by what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::{Group, Phase, View, diff};
use guildhall_protocol::{Chain, GroupId, Hash, Hint};
use guildhall_replica::Shard;

use crate::Authority;
use crate::witnesses::{possible_rivals, predecessor_of, witnesses_of};

/// Groups that each look takes in turn though they have not changed, since invites end with time.
const REFRESHED_AT_ONCE: usize = 256;

pub type Chains = Arc<[Arc<Chain>]>;

/// A group's witnesses, each with a chain to vouch for, and the last record of each branch that is known.
#[derive(Default)]
struct Entry {
    chains: Vec<(Hint, Arc<Chain>)>,
    branches: Vec<Hash>,
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|it| it.chains.iter().map(|(hint, chain)| (hint, chain.last())));
        own.eq(others) && self.branches == other.branches
    }
}

#[derive(Default)]
pub struct Witnessed {
    seen: Vec<Arc<View>>,
    groups: BTreeMap<GroupId, Entry>,
    of: BTreeMap<Hint, BTreeSet<GroupId>>,
    /// The last that was taken in turn.
    refreshed: Option<GroupId>,
}

impl Witnessed {
    /// The chains of each witness whose groups have changed since the last call. They are empty if it is one no more.
    pub fn look(&mut self, authority: &Authority) -> Vec<(Hint, Chains)> {
        let views = Vec::from_iter(authority.replica.shards.iter().map(Shard::view));
        self.seen.resize(views.len(), Arc::default());
        let (after, before) = (self.refreshed.unwrap_or(GroupId::ZERO), self.groups.keys());
        let turn = self.groups.range(after..).map(|it| it.0).chain(before).take(REFRESHED_AT_ONCE);
        let turn = Vec::from_iter(turn.copied());
        self.refreshed = turn.last().copied();
        let mut groups = BTreeSet::from_iter(turn);
        for (old, new) in self.seen.iter().zip(&views) {
            groups.extend(diff(&old.groups, &new.groups).map(|it| it.0.group));
            groups.extend(diff(&old.directory, &new.directory).map(|it| *it.0));
            groups.extend(diff(&old.stored_losses, &new.stored_losses).map(|it| *it.0));
        }
        let mut changed = BTreeSet::new();
        for group in groups {
            let view = &views[authority.replica.config.log_of(group)];
            let (old, new) =
                (self.groups.remove(&group).unwrap_or_default(), entry(authority, view, group));
            if old != new {
                old.chains
                    .iter()
                    .for_each(|(hint, _)| _ = self.of.get_mut(hint).map(|it| it.remove(&group)));
                new.chains.iter().for_each(|(hint, _)| {
                    _ = self.of.entry(hint.clone()).or_default().insert(group)
                });
                changed.extend(old.chains.iter().chain(&new.chains).map(|it| it.0.clone()));
            }
            self.groups.extend(view.held(group).next().map(|_| (group, new)));
        }
        self.seen = views;
        self.of.retain(|_, groups| !groups.is_empty());
        let chains_of = |hint: &Hint| {
            let entries =
                self.of.get(hint).into_iter().flatten().flat_map(|it| &self.groups[it].chains);
            entries.filter(|it| it.0 == *hint).map(|it| it.1.clone()).collect()
        };
        changed.into_iter().map(|hint| (hint.clone(), chains_of(&hint))).collect()
    }
}

fn entry(authority: &Authority, view: &View, group: GroupId) -> Entry {
    let chains = Vec::from_iter(view.held(group).flat_map(|it| chains_of(authority, it)));
    let known = authority.replica.known(group).filter(|_| !chains.is_empty());
    Entry {
        chains,
        branches: known.iter().flat_map(|it| it.branches()).map(|it| it.chain.last()).collect(),
    }
}

fn chains_of(authority: &Authority, group: &Group) -> Vec<(Hint, Arc<Chain>)> {
    let (replica, tenure, mut chains) = (&authority.replica, &group.tenure, Vec::new());
    let (own, now) = (replica.config.key.public(), replica.shards[0].log.now());
    let mut add = |hints: BTreeSet<&Hint>, chain: &Arc<Chain>| {
        chains.extend(
            hints.into_iter().filter(|it| it.server != own).map(|it| (it.clone(), chain.clone())),
        );
    };
    // A standby whose disks went back takes its source's word on erased circles, once that shows it.
    add(
        tenure.source().filter(|_| tenure.last_cut().is_some()).into_iter().collect(),
        &tenure.chain,
    );
    if let Some(stored) = authority.stored_loss(tenure.id.group).filter(|it| it.may_be_filed) {
        add(witnesses_of(group, now).chain(tenure.counterpart()).collect(), &stored.chain);
    }
    // Until the promise the homes have had no notice, and could time a copy by these calls.
    let is_promised = tenure.incoming().is_some_and(|copy| copy.ready.is_some());
    // The members of a stopped group can be sent on, once a witness shows where it is served.
    if tenure.governs() || is_promised || matches!(tenure.phase, Phase::Halted(_)) {
        let former = predecessor_of(group, |server| authority.vouches.hint(server));
        let known = replica.known(group.id().group);
        let rivals = possible_rivals(group, known.as_deref());
        add(witnesses_of(group, now).chain(&former).chain(rivals).collect(), &tenure.chain);
    }
    chains
}
