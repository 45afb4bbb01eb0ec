//! What one reader is sent at once: batches from its position on, under the last one's head.
//! Readers at the same position share it, and its encoding.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::tree::{self, Node};
use guildhall_protocol::{
    Due, Entry, Frame, Hash, Header, Last, Opening, Positions, PublicKey, RootChange, Skip, Slots,
    Step, TailFrame, TailMode, Warrants,
};
use guildhall_trunk::Skipped;

use crate::cuts::Cuts;
use crate::outline::{Outline, with_unknown_maps};
use crate::run::{Kind, Run};
use crate::{BATCH_BYTES_MAX, Batch};

#[cfg(test)]
mod tests;

/// About what a skip takes, beside any ids.
const SKIP_BYTES: usize = 400;

/// Whom a stretch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Audience {
    Tail(TailMode),
    Trunk { is_light: bool },
}

impl Audience {
    pub fn is_light(self) -> bool {
        !self.gets(Kind::Other)
    }

    fn gets(self, kind: Kind) -> bool {
        match self {
            Self::Tail(mode) => kind >= mode.into(),
            Self::Trunk { is_light } => kind >= Kind::Removal || !is_light,
        }
    }

    /// From `position` on. A trunk passes on what there is, and full tails behind it fetch the rest.
    pub fn can_use(self, batch: &Batch, position: u64) -> bool {
        (self != Self::Tail(TailMode::Full) || batch.is_whole()) && batch.can_start_at(position)
    }

    /// How many slots of `run` it is sent, and about how many bytes for the whole of it.
    fn weigh(self, run: &Run) -> (u64, usize) {
        let skip_bytes = usize::from(self.is_light()) * SKIP_BYTES;
        match (run.slots.as_ref().filter(|_| self.gets(run.kind)), self) {
            (Some(slots), _) => (run.count(), slots.0.len() + skip_bytes),
            (None, Self::Trunk { .. }) => (0, run.count() as usize * 32 + SKIP_BYTES - skip_bytes),
            (None, Self::Tail(_)) => (0, 0),
        }
    }
}

/// See the module.
pub(crate) struct Stretch {
    pub start: u64,
    pub end: u64,
    pub audience: Audience,
    pub removals: BTreeSet<(PublicKey, u64)>,
    /// Each ends after the one before it, and may start within that.
    batches: Vec<Arc<Batch>>,
    for_tails: OnceLock<Bytes>,
    /// With no [cut](Cuts), and with all.
    for_trunks: [OnceLock<guildhall_trunk::Batch>; 2],
}

/// What the stretch has of a run, and that run's batch and index.
type Piece<'a> = (Run, &'a Batch, usize);

fn concat<'a>(runs: impl IntoIterator<Item = &'a Piece<'a>>) -> Slots {
    let slots = runs.into_iter().flat_map(|(run, ..)| &run.slots);
    Slots(Vec::from_iter(slots.map(|slots| &slots.0[..])).concat().into())
}

/// Where `pieces` start, their last header, and what they change of the roots.
fn summary(pieces: &[Piece]) -> (u64, Header, Vec<RootChange>) {
    let (_, batch, index) = &pieces[pieces.len() - 1];
    let (header, roots) = batch.outline().lasts[*index];
    let (Run { positions: Positions { start, .. }, .. }, batch, index) = pieces[0];
    let before = match index.checked_sub(1) {
        _ if start > batch.runs[index].positions.start => with_unknown_maps(roots),
        Some(earlier) => batch.outline().lasts[earlier].1,
        None => *batch.tip.roots(),
    };
    (start, header, roots.changes_from(&before))
}

impl Batch {
    /// The answer to a home's backfill.
    pub fn for_trunk(self: &Arc<Self>, is_light: bool) -> guildhall_trunk::Batch {
        Stretch::new(self.start, self, [], Audience::Trunk { is_light }).for_trunk(true, &Cuts::All)
    }
}

impl Stretch {
    /// `first` from `start` on, and as many of the `later` batches as one frame holds. Only what
    /// is sent counts, so a light tail's frame passes any number of joins.
    pub fn new<'a>(
        start: u64,
        first: &'a Arc<Batch>,
        later: impl IntoIterator<Item = &'a Arc<Batch>>,
        audience: Audience,
    ) -> Self {
        let (mut batches, mut slots, mut bytes, mut end) = (Vec::new(), 0, 0, start);
        for batch in [first].into_iter().chain(later) {
            for weight in batch.runs.iter().map(|run| audience.weigh(run)) {
                (slots, bytes) = (slots + weight.0, bytes + weight.1);
            }
            bytes += size_of_val(&batch.warrants[..]);
            let fits = slots <= PAGE_SLOTS_MAX.into() && bytes <= BATCH_BYTES_MAX;
            let joins = fits && batch.tenure() == first.tenure() && audience.can_use(batch, end);
            if !joins && !batches.is_empty() {
                break;
            }
            batches.push(batch.clone());
            end = batch.end;
            // The home may have no other reader.
            if matches!(audience, Audience::Trunk { .. }) && !batch.removals.is_empty() {
                break;
            }
        }
        let removals = batches.iter().flat_map(|batch| &batch.removals);
        let removals = removals.copied().filter(|(_, position)| *position >= start).collect();
        let (for_tails, for_trunks) = Default::default();
        Self { start, end, audience, removals, batches, for_tails, for_trunks }
    }

    pub fn tenure(&self) -> u32 {
        self.last().tenure()
    }

    /// The first of its commits that removes `user`.
    pub fn removal_of(&self, user: PublicKey) -> Option<u64> {
        self.removals.range((user, 0)..=(user, u64::MAX)).next().map(|(_, position)| *position)
    }

    /// See [`Batch::first_citing`]. It looks only at the first.
    pub fn first_citing(&self, index: u64) -> u64 {
        self.batches[0].first_citing(self.start, index)
    }

    fn last(&self) -> &Batch {
        &self.batches[self.batches.len() - 1]
    }

    fn pieces(&self) -> Vec<Piece<'_>> {
        let (mut pieces, mut start) = (Vec::new(), self.start);
        for batch in &self.batches {
            let new = std::mem::replace(&mut start, batch.end)..batch.end;
            let piece = |(index, run): (usize, &Run)| Some((run.within(&new)?, &**batch, index));
            pieces.extend(batch.runs.iter().enumerate().filter_map(piece));
        }
        pieces
    }

    /// That of the batch in which subtrees end at `end`.
    fn outline(&self, end: u64) -> &Outline {
        self.batches[self.batches.partition_point(|it| it.end < end)].outline()
    }

    fn node(&self, node: Node) -> Hash {
        self.outline(node.end()).node(node)
    }

    /// Subtrees that make up `start..end`, with an id for the last and at each of `cuts`.
    fn subtrees(&self, Positions { mut start, end }: Positions, cuts: &Cuts) -> Vec<Node> {
        let mut nodes = Vec::new();
        let Cuts::At(heads) = cuts else {
            let before = |end| (start < end).then(|| self.outline(end).smallest(end))?;
            nodes.extend(std::iter::successors(before(end), |node| before(node.start)));
            nodes.reverse();
            return nodes;
        };
        for head in heads.iter().copied().chain(end.checked_sub(1)) {
            if (start..end).contains(&head) {
                nodes.extend(tree::cover(start, head).chain([Node { level: 0, start: head }]));
                start = head + 1;
            }
        }
        nodes
    }

    fn warrants_of<'a>(&self, slots: impl IntoIterator<Item = &'a Slots>) -> Vec<Entry> {
        if self.batches.iter().all(|batch| batch.warrants.is_empty()) {
            return Vec::new();
        }
        let due = Due::in_tail(self.last().tip.group(), self.last().tip.stream());
        let parts = || self.batches.iter().map(|batch| due.parts(&batch.warrants));
        let wide = Warrants::among(parts().flat_map(|(wide, _)| wide));
        let own = Warrants::among(parts().flat_map(|(_, own)| own));
        let Ok(entries) = due.select((&own, &wide), &due.rights_in(slots), u64::MAX);
        entries
    }

    pub fn for_tail(&self) -> Bytes {
        self.for_tails.get_or_init(|| self.frame(|run| self.audience.gets(run.kind))).clone()
    }

    /// For the one whom its last commit removes, who gets that in any mode.
    pub fn for_removed(&self) -> Bytes {
        self.frame(|run| self.audience.gets(run.kind) || run.positions.end == self.end)
    }

    fn frame(&self, is_sent: impl Fn(&Run) -> bool) -> Bytes {
        let (pieces, mut steps) = (self.pieces(), Vec::new());
        let mut all =
            pieces.chunk_by(|left, right| is_sent(&left.0) == is_sent(&right.0)).peekable();
        while let Some(alike) = all.next() {
            steps.push(match is_sent(&alike[0].0) {
                true => Step::Slots(concat(alike)),
                false => Step::Skip(self.skip(alike, all.peek().map(|next| next[0].0.kind))),
            });
        }
        let warrants = self.warrants_of(steps.iter().filter_map(|step| match step {
            Step::Slots(slots) => Some(slots),
            Step::Skip(_) => None,
        }));
        let statement = self.last().statement().clone();
        Frame::Tail(TailFrame { statement, steps, warrants }).to_bytes()
    }

    /// Passes over `pieces`. `next` is the kind of the slot that follows them in the frame.
    fn skip(&self, pieces: &[Piece], next: Option<Kind>) -> Skip {
        let (start, header, changes) = summary(pieces);
        let is_proven_by_next = next.is_some_and(|kind| kind < Kind::Settings)
            && self.audience == Audience::Tail(TailMode::Messages);
        Skip {
            positions: start..header.position + 1,
            subtrees: tree::cover(start, header.position).map(|node| self.node(node)).collect(),
            last: if is_proven_by_next {
                Last::Id(header.id())
            } else {
                Last::Header(header.into())
            },
            changes,
        }
    }

    /// Only the stream's authority can choose where the `cuts` are.
    pub fn for_trunk(&self, with_opening: bool, cuts: &Cuts) -> guildhall_trunk::Batch {
        let opening = with_opening.then(|| Box::new(self.opening().expect("a batch links")));
        let shared =
            |index: usize| self.for_trunks[index].get_or_init(|| self.relayed(cuts)).clone();
        let batch = match cuts {
            Cuts::At(heads) if heads.is_empty() => shared(0),
            Cuts::At(_) => self.relayed(cuts),
            Cuts::All => shared(1),
        };
        guildhall_trunk::Batch { opening, ..batch }
    }

    fn relayed(&self, cuts: &Cuts) -> guildhall_trunk::Batch {
        let is_sent = |(run, ..): &Piece| self.audience.gets(run.kind) && run.slots.is_some();
        let (pieces, mut sent, mut skipped) = (self.pieces(), Vec::new(), Vec::new());
        for alike in pieces.chunk_by(|left, right| is_sent(left) == is_sent(right)) {
            if is_sent(&alike[0]) {
                sent.extend(alike);
                continue;
            }
            let (start, header, changes) = summary(alike);
            let before = self.subtrees(start..header.position, cuts).into_iter();
            skipped.push(Skipped::new(before.map(|it| (it, self.node(it))), &header, changes));
        }
        let slots = concat(sent);
        guildhall_trunk::Batch {
            stream: self.last().tip.stream(),
            tenure: self.tenure(),
            start: self.start,
            opening: None,
            warrants: self.warrants_of([&slots]),
            slots,
            skipped,
            signature: self.last().statement().signature,
        }
    }

    fn opening(&self) -> Option<Opening> {
        let first = &self.batches[0];
        let mut tip = first.tip.clone();
        for (index, run) in
            first.runs.iter().map_while(|it| it.within(&(0..self.start))).enumerate()
        {
            match &run.slots {
                Some(slots) => tip.append_all(slots)?,
                None => tip = first.outline().jump(&tip, index, run.positions.end)?,
            }
        }
        Some(tip.opening())
    }
}
