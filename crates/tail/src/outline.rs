//! What a skip over any part of a batch is made of, so that making one hashes nothing.

use guildhall_protocol::tree::{self, Node};
use guildhall_protocol::{CommitId, Hash, Header, Opening, Positions, Roots, Tip};
use guildhall_trunk::Skipped;

use crate::run::Run;

/// See the module.
pub(crate) struct Outline {
    start: u64,
    /// Every subtree that ends in the batch, in the order in which its commits complete them.
    nodes: Vec<Hash>,
    /// For each run, its last header and the roots after that.
    pub lasts: Vec<(Header, Roots)>,
}

/// How many subtrees end within the first `size` positions.
fn nodes_in(size: u64) -> u64 {
    2 * size - u64::from(size.count_ones())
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
    /// About what it keeps for `runs`.
    pub fn size_bytes(runs: &[Run]) -> usize {
        let size = |run: &Run| size_of::<(Header, Roots)>() + run.count() as usize * 64;
        runs.iter().map(size).sum()
    }

    /// Moves `tip` past `runs`, of which those without slots are `skipped`. `None` if they do not link.
    /// Given their `ids`, it hashes only the last slot of each.
    pub fn link(tip: &mut Tip, runs: &[Run], skipped: &[Skipped], ids: &[Hash]) -> Option<Self> {
        let (start, end) = (tip.size(), runs.last()?.positions.end);
        let nodes = Vec::with_capacity((nodes_in(end) - nodes_in(start)) as usize);
        let mut outline = Self { start, nodes, lasts: Vec::with_capacity(runs.len()) };
        let (mut peaks, mut skipped) = (tip.tree().peaks(), skipped.iter());
        for run in runs {
            let mut last = None;
            if let Some(slots) = &run.slots {
                let (mut slots, offset) = (slots.encoded(), (tip.size() - start) as usize);
                if let Some(ids @ [_, _, ..]) = ids.get(offset..offset + run.count() as usize - 1) {
                    let mut opening = tip.opening();
                    for (id, slot) in ids.iter().zip(&mut slots) {
                        outline.push(&mut peaks, opening.position, *id);
                        opening.pass(slot, *id).ok()?;
                    }
                    opening.peaks.clone_from(&peaks);
                    *tip = Tip::open(tip.group(), tip.stream(), &opening).ok()?;
                }
                for slot in slots {
                    let position = last.insert(tip.append_encoded(slot)?).position;
                    outline.push(&mut peaks, position, tip.previous().into());
                }
            } else {
                let skipped = skipped.next()?;
                for (position, id) in (tip.size()..).zip(skipped.ids()) {
                    outline.push(&mut peaks, position, id);
                }
                let subtrees = outline.cover(tip.size()..skipped.position);
                let tree = tip.tree().clone().filled(skipped.position, &subtrees)?;
                let (header, roots) = skipped.last(tip, tree.root());
                // Its readers would take a skip over anything that they are due for this relay's lie.
                (roots.settings == tip.roots().settings).then_some(())?;
                *tip = Tip::after(tip.group(), &header, tree, roots).ok()?;
                outline.push(&mut peaks, header.position, tip.previous().into());
                last = Some(header);
            }
            outline.lasts.push((last?, *tip.roots()));
        }
        (end < tree::SIZE_MAX).then_some(outline)
    }

    fn push(&mut self, peaks: &mut Vec<Hash>, position: u64, mut hash: Hash) {
        self.nodes.push(hash);
        for left in peaks.drain(peaks.len() - position.trailing_ones() as usize..).rev() {
            hash = tree::parent(&left, &hash);
            self.nodes.push(hash);
        }
        peaks.push(hash);
    }

    /// A subtree that ends in the batch.
    pub fn node(&self, node: Node) -> Hash {
        self.nodes[(nodes_in(node.end() - 1) - nodes_in(self.start)) as usize + node.level as usize]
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
