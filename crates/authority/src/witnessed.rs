//! Which of this server's groups each other server is a witness of, kept by what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use guildhall_machine::{Group, Known, Phase, View, diff};
use guildhall_protocol::{Chain, GroupId, Hash, Hint, PublicKey, Tag, VouchTree, hash};
use guildhall_replica::Shard;
use imbl::OrdMap;

use crate::Authority;
use crate::leases::addresses_now;
use crate::witnesses::{possible_rivals, predecessor_of, witnesses_of};

/// Groups that each look takes in turn though they have not changed, since invites end with time.
const REFRESHED_AT_ONCE: usize = 256;
const LAST: Hash = Hash([0xff; 32]);

/// The chains that one witness is to vouch for, by their servers and their leaves.
pub type Chains = OrdMap<Name, Wanted>;
type Name = (PublicKey, Hash);

#[derive(Clone)]
pub struct Wanted {
    chain: Arc<Chain>,
    /// No other branch of it is known, and no loss is stored.
    is_plain: bool,
}

/// Of two with one name.
impl PartialEq for Wanted {
    fn eq(&self, other: &Self) -> bool {
        self.is_plain == other.is_plain
    }
}

fn name(chain: &Chain) -> Name {
    (chain.current().server, VouchTree::leaf(chain.last()))
}

/// A group's witnesses, each with a chain to vouch for, and a digest of the branches that are known.
#[derive(Default)]
struct Entry {
    chains: Box<[(Arc<Hint>, Wanted)]>,
    branches: Option<Hash>,
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        let [own, others] = [self, other]
            .map(|it| it.chains.iter().map(|(hint, it)| (hint, it.chain.last(), it.is_plain)));
        own.eq(others) && self.branches == other.branches
    }
}

#[derive(Default)]
pub struct Witnessed {
    seen: Vec<Arc<View>>,
    /// Only those that have any witness.
    groups: BTreeMap<GroupId, Entry>,
    of: BTreeMap<Arc<Hint>, Chains>,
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
        let mut groups = Vec::from_iter(turn.copied());
        self.refreshed = groups.last().copied();
        for (old, new) in self.seen.iter().zip(&views) {
            groups.extend(diff(&old.groups, &new.groups).map(|it| it.0.group));
            groups.extend(diff(&old.directory, &new.directory).map(|it| *it.0));
            groups.extend(diff(&old.stored_losses, &new.stored_losses).map(|it| *it.0));
        }
        groups.sort_unstable();
        groups.dedup();
        let mut changed = BTreeSet::new();
        for group in groups {
            let view = &views[authority.replica.config.log_of(group)];
            let new = self.entry(authority, view, group);
            let old = self.groups.remove(&group).unwrap_or_default();
            if old != new {
                for (hint, Wanted { chain, .. }) in &old.chains {
                    self.of.get_mut(hint).map(|it| it.remove(&name(chain)));
                }
                for (hint, wanted) in &new.chains {
                    let chains = self.of.entry(hint.clone()).or_default();
                    chains.insert(name(&wanted.chain), wanted.clone());
                }
                changed.extend(old.chains.iter().chain(&new.chains).map(|it| it.0.clone()));
            }
            self.groups.extend((!new.chains.is_empty()).then_some((group, new)));
        }
        self.seen = views;
        self.of.retain(|_, chains| !chains.is_empty());
        let chains_of = |hint| self.of.get(hint).cloned().unwrap_or_default();
        changed.iter().map(|hint| (Hint::clone(hint), chains_of(hint))).collect()
    }

    fn entry(&self, authority: &Authority, view: &View, group: GroupId) -> Entry {
        let chains = Vec::from_iter(view.held(group).flat_map(|it| chains_of(authority, it)));
        let known = authority.replica.known(group).filter(|_| !chains.is_empty());
        let wanted = |(hint, chain): (Hint, Arc<Chain>)| {
            let is_only = |it: &Arc<Known>| it.chain.last() == chain.last() && it.rivals.is_empty();
            let is_plain =
                known.as_ref().is_none_or(is_only) && authority.stored_loss(group).is_none();
            let shared = self.of.get_key_value(&hint).map(|(hint, _)| hint.clone());
            (shared.unwrap_or_else(|| Arc::new(hint)), Wanted { chain, is_plain })
        };
        let lasts = |known: &Known| Vec::from_iter(known.branches().map(|it| it.chain.last()));
        let branches = known.as_ref().map(|it| hash(Tag::Server, &lasts(it)));
        Entry { chains: chains.into_iter().map(wanted).collect(), branches }
    }
}

/// Those of a witness's chains that its polls must look at.
#[derive(Default)]
pub struct Open {
    seen: (Chains, Arc<VouchTree>),
    unsettled: BTreeSet<Name>,
}

impl Open {
    /// All but the plain ones that `tree` has. Of those, one stands for each server.
    pub fn among(&mut self, chains: &Chains, tree: &Arc<VouchTree>) -> Vec<Arc<Chain>> {
        let (old, old_tree) = std::mem::replace(&mut self.seen, (chains.clone(), tree.clone()));
        let next = |(server, _): &Name| chains.range((Excluded((*server, LAST)), Unbounded)).next();
        let firsts = successors(chains.iter().next(), |(name, _)| next(name));
        let firsts = Vec::from_iter(firsts.map(|(name, _)| *name));
        self.unsettled.extend(diff(&old, chains).map(|it| *it.0));
        if old_tree.root() != tree.root() {
            for leaf in old_tree.beyond(tree) {
                self.unsettled.extend(firsts.iter().map(|(server, _)| (*server, leaf)));
            }
        }
        let is_open = |it: &Wanted| !it.is_plain || !tree.has(it.chain.last());
        self.unsettled.retain(|name| chains.get(name).is_some_and(is_open));
        let firsts = firsts.iter().filter(|it| !self.unsettled.contains(it));
        self.unsettled.iter().chain(firsts).map(|it| chains[it].chain.clone()).collect()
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
    let view = replica.shard(tenure.id.group).view();
    let source = tenure.source().filter(|_| tenure.last_cut().is_some());
    add(
        source.map(|it| addresses_now(&view, tenure.id.group, it)).into_iter().collect(),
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
