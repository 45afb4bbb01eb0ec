//! As a witness: the trees under its vouches. One is built again only once a chain in it has changed,
//! and its asker is then sent only the difference.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use guildhall_machine::{Directory, View, diff};
use guildhall_protocol::limits::VOUCHED_GROUPS_MAX;
use guildhall_protocol::{GroupId, Hash, PublicKey, VouchTree};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Replica, Shard};

/// In one answer.
pub const PAGE_LEAVES: usize = 15_000;
/// A smaller tree is built for each request, and its leaves go with the vouch.
pub const SMALL_LEAVES: usize = 256;
/// Of one set of servers: the present tree, and those that its askers may still have.
const KEPT_TREES: usize = 3;
/// In the present trees of all sets. Anyone may ask about any.
const LEAVES_MAX: usize = 2 * VOUCHED_GROUPS_MAX;

type Servers = BTreeSet<PublicKey>;

#[derive(Default)]
struct Kept {
    /// The latest first.
    trees: VecDeque<Arc<VouchTree>>,
    is_current: bool,
    used: u64,
}

#[derive(Default)]
pub struct VouchTrees {
    kept: BTreeMap<Servers, Kept>,
    /// What the trees that are current were built from.
    seen: Vec<Directory>,
    unfiled: Vec<GroupId>,
    uses: u64,
}

impl VouchTrees {
    fn move_to(&mut self, replica: &Replica, views: &[Arc<View>], unfiled: Vec<GroupId>) {
        self.seen.resize(views.len(), Directory::default());
        let mut changed = Servers::new();
        for (old, view) in self.seen.iter_mut().zip(views) {
            if !self.kept.is_empty() {
                let chains = diff(old, &view.directory).flat_map(|it| it.1.into_iter().chain(it.2));
                changed.extend(chains.map(|it| it.chain.current().server));
            }
            *old = view.directory.clone();
        }
        let waiting = self.unfiled.iter().chain(&unfiled).filter_map(|it| replica.filed(*it));
        changed.extend(waiting.map(|it| it.chain.current().server));
        self.unfiled = unfiled;
        if !changed.is_empty() {
            self.kept
                .iter_mut()
                .for_each(|(servers, it)| it.is_current &= servers.is_disjoint(&changed));
        }
    }

    fn keep(&mut self, servers: Servers, tree: Arc<VouchTree>) {
        let kept = self.kept.entry(servers).or_default();
        kept.trees.retain(|it| it.root() != tree.root());
        kept.trees.push_front(tree);
        kept.trees.truncate(KEPT_TREES);
        (kept.is_current, kept.used) = (true, self.uses);
        while self.kept.values().map(|it| it.trees[0].leaves().len()).sum::<usize>() > LEAVES_MAX {
            let oldest = self.kept.values().map(|it| it.used).min();
            self.kept.retain(|_, it| Some(it.used) != oldest);
        }
    }
}

/// The leaves that `one` has, and `other` lacks.
fn beyond(one: &VouchTree, other: &VouchTree) -> Vec<Hash> {
    one.leaves().iter().filter(|it| other.leaves().binary_search(it).is_err()).copied().collect()
}

impl VouchTrees {
    /// The tree over the last record that this server knows of each group which `servers` govern. Blocks.
    pub fn tree(&mut self, replica: &Replica, servers: &[PublicKey]) -> Arc<VouchTree> {
        let servers = Servers::from_iter(servers.iter().copied());
        // A chain that is filed between these two is in one of them.
        let (unfiled, views) =
            (replica.unfiled_groups(), Vec::from_iter(replica.shards.iter().map(Shard::view)));
        self.move_to(replica, &views, unfiled);
        self.uses += 1;
        if let Some(kept) = self.kept.get_mut(&servers).filter(|it| it.is_current) {
            kept.used = self.uses;
            return kept.trees[0].clone();
        }
        let filed = views.iter().flat_map(|it| servers.iter().flat_map(|at| it.directory.at(*at)));
        // A later record may be waiting for room in the log.
        let known = filed.filter_map(|filed| replica.known(filed.chain.group()));
        // The server of a disputed one may not have heard, and asks why it has no vouch.
        let leaves = known
            .filter(|known| !known.is_disputed())
            .map(|known| VouchTree::leaf(known.chain.last()));
        let tree = Arc::new(VouchTree::new(leaves.take(VOUCHED_GROUPS_MAX).collect()));
        if tree.leaves().len() > SMALL_LEAVES {
            self.keep(servers, tree.clone());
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
        let change = find(held).map(|held| (beyond(tree, held), beyond(held, tree)));
        Some(match change.filter(|it| it.0.len() + it.1.len() <= PAGE_LEAVES) {
            Some((added, removed)) => PeerFrame::Leaves { added, removed: Some(removed) },
            None => {
                let added =
                    tree.leaves().iter().skip(from as usize).take(PAGE_LEAVES).copied().collect();
                PeerFrame::Leaves { added, removed: None }
            }
        })
    }
}
