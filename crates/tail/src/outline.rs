//! What a skip over any part of a batch is made of, so that making one hashes nothing.

use guildhall_protocol::tree::{self, Node};
use guildhall_protocol::{CommitId, Hash, Header, Opening, Positions, Roots, Tip};
use guildhall_trunk::Skipped;

use crate::run::Run;

/// See the module.
pub(crate) struct Outline {
    /// The known subtrees that end in the batch, by their [ranks](rank). A relay lacks what lies inside
    /// those that it was sent.
    nodes: Vec<(u64, Hash)>,
    /// For each run, its last header and the roots after that.
    pub lasts: Vec<(Header, Roots)>,
}

/// How many subtrees end within the first `size` positions.
fn nodes_in(size: u64) -> u64 {
    2 * size - u64::from(size.count_ones())
}

/// Where the subtree of `level` that ends at `end` comes, in the order in which commits complete them.
fn rank(end: u64, level: u32) -> u64 {
    nodes_in(end - 1) + u64::from(level)
}

/// Stands for the roots within a skipped run that ends with `roots`. No map has such a root.
pub(crate) fn with_unknown_maps(roots: Roots) -> Roots {
    let [roster, bans, invites] = [Hash([0xff; 32]); 3];
    // Neither of these ever becomes empty again.
    let [channels, timeouts] =
        [roots.channels, roots.timeouts].map(|it| if it == Hash::ZERO { it } else { roster });
    Roots { roster, members: 0, bans, invites, channels, timeouts, citation: 0, ..roots }
}

impl Outline {
    /// About what it keeps for `runs`, of which it is `made` already if any lacks its slots.
    pub fn size_bytes(runs: &[Run], made: Option<&Self>) -> usize {
        let all = || runs.iter().map(|run| 2 * run.count() as usize).sum();
        made.map_or_else(all, |it| it.nodes.len()) * size_of::<(u64, Hash)>()
            + runs.len() * size_of::<(Header, Roots)>()
    }

    /// Moves `tip` past `runs`, of which those without slots are `skipped`. `None` if they do not link.
    /// Given their `ids`, it hashes only the last slot of each.
    pub fn link(tip: &mut Tip, runs: &[Run], skipped: &[Skipped], ids: &[Hash]) -> Option<Self> {
        let (start, end) = (tip.size(), runs.last()?.positions.end);
        let mut outline = Self {
            nodes: Vec::with_capacity(2 * ids.len()),
            lasts: Vec::with_capacity(runs.len()),
        };
        let (mut peaks, mut skipped) = (tip.tree().peaks(), skipped.iter());
        for run in runs {
            let mut last = None;
            if let Some(slots) = &run.slots {
                let (mut slots, offset) = (slots.encoded(), (tip.size() - start) as usize);
                if let Some(ids @ [_, _, ..]) = ids.get(offset..offset + run.count() as usize - 1) {
                    let mut opening = tip.opening();
                    for (id, slot) in ids.iter().zip(&mut slots) {
                        outline.push_id(&mut peaks, opening.position, *id);
                        opening.pass(slot, *id).ok()?;
                    }
                    opening.peaks.clone_from(&peaks);
                    *tip = Tip::open(tip.group(), tip.stream(), &opening).ok()?;
                }
                for slot in slots {
                    let position = last.insert(tip.append_encoded(slot)?).position;
                    outline.push_id(&mut peaks, position, tip.previous().into());
                }
            } else {
                let skipped = skipped.next()?;
                let mut start = tip.size();
                for (level, hash) in skipped.subtrees() {
                    outline.push(&mut peaks, Node { level, start }, hash);
                    start += 1 << level;
                }
                let subtrees = outline.cover(tip.size()..skipped.position);
                let tree = tip.tree().clone().filled(skipped.position, &subtrees)?;
                let (header, roots) = skipped.last(tip, tree.root());
                // Its readers would take a skip over anything that they are due for this relay's lie.
                (roots.settings == tip.roots().settings).then_some(())?;
                *tip = Tip::after(tip.group(), &header, tree, roots).ok()?;
                outline.push_id(&mut peaks, header.position, tip.previous().into());
                last = Some(header);
            }
            outline.lasts.push((last?, *tip.roots()));
        }
        (end < tree::SIZE_MAX).then_some(outline)
    }

    fn push_id(&mut self, peaks: &mut Vec<Hash>, start: u64, id: Hash) {
        self.push(peaks, Node { level: 0, start }, id);
    }

    fn push(&mut self, peaks: &mut Vec<Hash>, node: Node, mut hash: Hash) {
        let (first, merges) =
            (rank(node.end(), node.level), (node.start >> node.level).trailing_ones());
        self.nodes.push((first, hash));
        for (rank, left) in (first + 1..).zip(peaks.drain(peaks.len() - merges as usize..).rev()) {
            hash = tree::parent(&left, &hash);
            self.nodes.push((rank, hash));
        }
        peaks.push(hash);
    }

    /// The smallest that is known of those that end at `end`, unless that lies inside one.
    pub fn smallest(&self, end: u64) -> Option<Node> {
        let (least, next) = (rank(end, 0), rank(end + 1, 0));
        let (found, _) = self.nodes.get(self.nodes.partition_point(|it| it.0 < least))?;
        let level = (*found < next).then(|| (found - least) as u32)?;
        Some(Node { level, start: end - (1 << level) })
    }

    /// A subtree that ends in the batch, and lies between two places where a reader can start.
    pub fn node(&self, node: Node) -> Hash {
        let found = self.nodes.binary_search_by_key(&rank(node.end(), node.level), |it| it.0);
        self.nodes[found.expect("no such subtree lies inside another that was sent")].1
    }

    fn cover(&self, Positions { start, end }: Positions) -> Vec<Hash> {
        tree::cover(start, end).map(|node| self.node(node)).collect()
    }

    /// Takes `tip`, at the start of that `run`, to `position` by ids alone. Short of the run's end
    /// the roots of its maps are unknown. The skip that must follow brings them.
    pub fn jump(&self, tip: &Tip, run: usize, position: u64) -> Option<Tip> {
        let (Header { position: last, messages, tenure, time, .. }, mut roots) = self.lasts[run];
        if position <= last {
            roots = with_unknown_maps(roots);
        }
        let peaks = tip.tree().clone().filled(position, &self.cover(tip.size()..position))?.peaks();
        let previous = CommitId(self.node(Node { level: 0, start: position - 1 }).0);
        let opening = Opening { position, previous, peaks, roots, messages, tenure, time };
        Tip::open(tip.group(), tip.stream(), &opening).ok()
    }
}
