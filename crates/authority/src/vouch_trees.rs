//! As a witness: the trees under its vouches. A large one is kept, and follows the chains that change.
//! Its asker is then sent only the difference.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use guildhall_machine::{Directory, Known, diff};
use guildhall_protocol::limits::VOUCHED_GROUPS_MAX;
use guildhall_protocol::{GroupId, Hash, PublicKey, VouchTree};
use guildhall_replica::Replica;
use guildhall_replica::peer::{Leaves, PeerFrame};

/// In one answer.
pub const PAGE_LEAVES: usize = 15_000;
/// A smaller tree is built for each request, and its leaves go with the vouch.
pub const SMALL_LEAVES: usize = 256;
/// Of one set of servers: the present tree, and those that its askers may still have.
const KEPT_TREES: usize = 3;
/// In the present trees of all sets, or this many for each chain that is filed. Anyone may ask about any.
const LEAVES_MAX: usize = 500_000;
const LEAVES_PER_CHAIN: usize = 3;

type Servers = BTreeSet<PublicKey>;

#[derive(Default)]
struct Kept {
    /// The latest first.
    trees: VecDeque<Arc<VouchTree>>,
    /// The leaves that have come or gone since that, and whether each is in now.
    changes: BTreeMap<Hash, bool>,
    used: u64,
}

/// The chains that a server knew at one moment.
#[derive(Default)]
struct Knowledge {
    /// By log.
    filed: Vec<Directory>,
    /// A later record may be waiting for room in the log.
    unfiled: BTreeMap<GroupId, Arc<Known>>,
}

impl Knowledge {
    fn of(replica: &Replica) -> Self {
        // A chain that is filed between these two is in one of them.
        let unfiled = replica.unfiled_groups().into_iter();
        let unfiled = unfiled.filter_map(|it| Some((it, replica.known(it)?))).collect();
        Self {
            unfiled,
            filed: replica.shards.iter().map(|it| it.view().directory.clone()).collect(),
        }
    }

    /// The server of a disputed one may not have heard, and asks why it has no vouch.
    fn leaf(&self, filed: &Arc<Known>) -> Option<Hash> {
        let known = self.unfiled.get(&filed.chain.group()).unwrap_or(filed);
        (!known.is_disputed()).then(|| VouchTree::leaf(known.chain.last()))
    }

    /// The server that `group` is filed under, and its leaf.
    fn entry(&self, log: usize, group: &GroupId) -> Option<(PublicKey, Hash)> {
        let filed = self.filed.get(log)?.get(group)?;
        Some((filed.chain.current().server, self.leaf(filed)?))
    }
}

#[derive(Default)]
pub struct VouchTrees {
    kept: BTreeMap<Servers, Kept>,
    /// What the kept trees are of, with their changes.
    seen: Knowledge,
    uses: u64,
}

impl VouchTrees {
    fn move_to(&mut self, replica: &Replica) {
        let old = std::mem::replace(&mut self.seen, Knowledge::of(replica));
        if self.kept.is_empty() {
            return;
        }
        let (new, logs) = (&self.seen, old.filed.iter().zip(&self.seen.filed));
        let filed = logs.flat_map(|(old, new)| diff(old, new).map(|it| it.0));
        for group in filed.chain(old.unfiled.keys()).chain(new.unfiled.keys()) {
            let [was, is] = [&old, new].map(|it| it.entry(replica.config.log_of(*group), group));
            let changes = was.map(|it| (it, false)).into_iter().chain(is.map(|it| (it, true)));
            for ((server, leaf), is_in) in changes.filter(|_| was != is) {
                for (_, kept) in self.kept.iter_mut().filter(|it| it.0.contains(&server)) {
                    kept.changes.insert(leaf, is_in);
                }
            }
        }
        // Nobody asks for these any more.
        self.kept.retain(|_, it| it.changes.len() <= PAGE_LEAVES.max(it.trees[0].len()));
    }

    fn keep(&mut self, servers: Servers, tree: Arc<VouchTree>) {
        let kept = self.kept.entry(servers).or_default();
        kept.trees.retain(|it| it.root() != tree.root());
        kept.trees.push_front(tree);
        kept.trees.truncate(KEPT_TREES);
        kept.used = self.uses;
        let chains: usize = self.seen.filed.iter().map(|it| it.len()).sum();
        let most = LEAVES_MAX.max(LEAVES_PER_CHAIN * chains);
        while self.kept.values().map(|it| it.trees[0].len() + it.changes.len()).sum::<usize>()
            > most
        {
            let oldest = self.kept.values().map(|it| it.used).min();
            self.kept.retain(|_, it| Some(it.used) != oldest);
        }
    }

    /// The tree over the last record that this server knows of each group which `servers` govern. Blocks.
    pub fn tree(&mut self, replica: &Replica, servers: &[PublicKey]) -> Arc<VouchTree> {
        let servers = Servers::from_iter(servers.iter().copied());
        self.move_to(replica);
        self.uses += 1;
        let tree = match self.kept.get_mut(&servers) {
            Some(kept) if kept.changes.is_empty() => {
                kept.used = self.uses;
                return kept.trees[0].clone();
            }
            Some(kept) => {
                let (changes, last) = (std::mem::take(&mut kept.changes), &kept.trees[0]);
                let with =
                    |wanted| changes.iter().filter(move |it| *it.1 == wanted).map(|it| *it.0);
                let removed = Vec::from_iter(with(false));
                let room = VOUCHED_GROUPS_MAX.saturating_sub(last.len());
                last.changed(&Vec::from_iter(with(true).take(room)), &removed)
            }
            None => {
                let logs = self.seen.filed.iter();
                let filed = logs.flat_map(|it| servers.iter().flat_map(|at| it.at(*at)));
                let leaves = filed.filter_map(|it| self.seen.leaf(it));
                VouchTree::new(leaves.take(VOUCHED_GROUPS_MAX).collect())
            }
        };
        let tree = Arc::new(tree);
        match tree.len() > SMALL_LEAVES {
            true => self.keep(servers, tree.clone()),
            false => drop(self.kept.remove(&servers)),
        }
        tree
    }

    /// How the tree `root` differs from the `held` one, or else its leaves after the first `from`.
    pub fn leaves(
        &self,
        servers: &[PublicKey],
        (root, held): (Hash, Hash),
        from: u32,
    ) -> Option<PeerFrame> {
        let kept = &self.kept.get(&Servers::from_iter(servers.iter().copied()))?.trees;
        let find = |root| kept.iter().find(|it| it.root() == root);
        let tree = find(root)?;
        let some = |one: &VouchTree, other| Vec::from_iter(one.beyond(other).take(PAGE_LEAVES + 1));
        let change = find(held).map(|held| (some(tree, held), some(held, tree)));
        Some(PeerFrame::Leaves(match change.filter(|it| it.0.len() + it.1.len() <= PAGE_LEAVES) {
            Some((added, removed)) => Leaves { added, removed: Some(removed) },
            None => {
                let added = tree.leaves().skip(from as usize).take(PAGE_LEAVES).collect();
                Leaves { added, removed: None }
            }
        }))
    }
}
