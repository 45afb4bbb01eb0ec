//! Consecutive commits under one signed head, sorted by who is sent them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use guildhall_protocol::{
    Entry, Hash, Head, Positions, PublicKey, Signed, Slot, Slots, Statement, Tip, decode,
};
use guildhall_trunk::Skipped;

use crate::outline::Outline;
use crate::run::{Kind, Run};

/// Batches are cut, and joined, up to this size.
pub const BATCH_BYTES_MAX: usize = 256 << 10;

/// Where it can, a batch ends at any commit that removes someone, so that their tail can end there.
pub struct Batch {
    /// The position of its first commit.
    pub start: u64,
    /// The position after its last.
    pub end: u64,
    /// The tip at `start`.
    pub(crate) tip: Tip,
    pub(crate) runs: Vec<Run>,
    /// Enough for every purge in it. Each reader is sent only those of the slots that they get.
    pub(crate) warrants: Vec<Entry>,
    /// Whom it removes, and where.
    pub(crate) removals: Vec<(PublicKey, u64)>,
    statement: Signed<Statement>,
    /// An authority makes the outline of these, and only for a reader who skips.
    ids: Vec<Hash>,
    outline: OnceLock<Arc<Outline>>,
}

/// Sorts commits into runs.
#[derive(Default)]
struct Sorter {
    end: u64,
    runs: Vec<Run>,
    removals: Vec<(PublicKey, u64)>,
    /// The purges that stripped changes of settings name.
    owed: BTreeSet<u64>,
}

impl Sorter {
    fn add_slots(&mut self, slots: &Slots) {
        let kind_and_size = |(position, slot): (u64, &[u8])| {
            let mut kind = Kind::from(Slot::lightest_mode(slot));
            if let Some(user) = Batch::removed_by(slot) {
                self.removals.push((user, position));
                kind = kind.max(Kind::Removal);
            }
            if kind == Kind::Settings || self.owed.remove(&position) {
                self.owed.extend(Slot::purge_of(slot));
                kind = Kind::Settings;
            }
            (kind, 2 + slot.len())
        };
        let all = Vec::from_iter((self.end..).zip(slots.encoded()).map(kind_and_size));
        let mut rest = slots.0.clone();
        for run in all.chunk_by(|left, right| left.0 == right.0 && left.0 != Kind::Removal) {
            let slots = Slots(rest.split_to(run.iter().map(|(_, size)| size).sum()));
            self.add(run.len() as u64, run[0].0, Some(slots));
        }
    }

    fn add(&mut self, count: u64, kind: Kind, slots: Option<Slots>) {
        self.runs.push(Run { positions: self.end..self.end + count, kind, slots });
        self.end += count;
    }

    fn finish(self, tip: Tip, warrants: Vec<Entry>, statement: Signed<Statement>) -> Batch {
        let (Self { end, runs, removals, .. }, outline) = (self, OnceLock::new());
        Batch {
            start: tip.size(),
            end,
            tip,
            runs,
            warrants,
            removals,
            statement,
            ids: Vec::new(),
            outline,
        }
    }
}

impl Batch {
    /// `slots` and their `ids`, which lead from `tip` to the head that `statement` names.
    pub fn new(
        tip: Tip,
        (slots, ids, warrants): (Slots, Vec<Hash>, Vec<Entry>),
        statement: Signed<Statement>,
    ) -> Arc<Self> {
        let mut sorter = Sorter { end: tip.size(), ..Sorter::default() };
        sorter.add_slots(&slots);
        Arc::new(Self { ids, ..sorter.finish(tip, warrants, statement) })
    }

    /// Whom an encoded slot removes from its stream, or whose key it replaces.
    pub fn removed_by(slot: &[u8]) -> Option<PublicKey> {
        let slot = Slot::plain_time(slot).is_none().then(|| decode::<Slot>(slot).ok())??;
        slot.entry()?.ends_reads()
    }

    /// Links what `tenure` sent on a trunk to `tip`, and moves that past it. `None` if it does not
    /// link. Readers check the signature.
    pub fn linked(tip: &mut Tip, tenure: u32, sent: guildhall_trunk::Batch) -> Option<Arc<Self>> {
        let (mut sorter, mut rest) = (Sorter { end: tip.size(), ..Sorter::default() }, sent.slots);
        for positions in sent.skipped.iter().map(Skipped::positions) {
            let Positions { start, end } = positions?;
            let before = rest.slice(0, start.checked_sub(sorter.end)?).0.len();
            sorter.add_slots(&Slots(rest.0.split_to(before)));
            (sorter.end == start).then(|| sorter.add(end - start, Kind::Other, None))?;
        }
        sorter.add_slots(&rest);
        let before = tip.clone();
        let outline = Outline::link(tip, &sorter.runs, &sent.skipped, &[])?;
        let position = sorter.runs.last()?.positions.end - 1;
        let head = Head { stream: tip.stream(), position, id: tip.previous() };
        let value = Statement::of_tail(tip.group(), sent.tenure.min(tenure), tip.time(), head);
        let batch =
            sorter.finish(before, sent.warrants, Signed { value, signature: sent.signature });
        Some(Arc::new(Self { outline: Arc::new(outline).into(), ..batch }))
    }

    /// The same, without the slots of what light readers skip.
    pub(crate) fn thinned(&self) -> Self {
        let thin = |run: &Run| {
            let kept = run.slots.as_ref().filter(|_| run.kind > Kind::Other);
            // A copy, so that nothing that is dropped is kept alive.
            Run { slots: kept.map(|slots| Slots(slots.0.to_vec().into())), ..run.clone() }
        };
        Self {
            tip: self.tip.clone(),
            runs: self.runs.iter().map(thin).collect(),
            warrants: self.warrants.clone(),
            removals: self.removals.clone(),
            statement: self.statement.clone(),
            ids: Vec::new(),
            outline: self.outline().clone().into(),
            ..*self
        }
    }

    pub(crate) fn outline(&self) -> &Arc<Outline> {
        let link = || Outline::link(&mut self.tip.clone(), &self.runs, &[], &self.ids);
        self.outline.get_or_init(|| Arc::new(link().expect("a batch's slots link")))
    }

    /// About what that takes.
    pub(crate) fn outline_bytes(&self) -> usize {
        Outline::size_bytes(&self.runs, self.outline.get().map(|it| &**it))
    }

    /// Whether a reader can start at `position`, which is not past its end. That takes the id before it.
    pub(crate) fn can_start_at(&self, position: u64) -> bool {
        position <= self.start
            || self.is_whole()
            || self.outline().smallest(position).is_some_and(|node| node.level == 0)
    }

    /// Its signed head.
    pub fn statement(&self) -> &Signed<Statement> {
        &self.statement
    }

    /// The slots that it holds, which are at least those that a tail of messages gets. Each run
    /// comes with its positions.
    pub fn runs(&self) -> impl Iterator<Item = (Positions, &Slots)> {
        self.runs.iter().filter_map(|run| Some((run.positions.clone(), run.slots.as_ref()?)))
    }

    /// Its first commit from `from` on that cites the group-wide one at `index`, or else its end.
    pub fn first_citing(&self, from: u64, index: u64) -> u64 {
        let mut roots = *self.tip.roots();
        let mut slots = self.runs().flat_map(|(positions, slots)| positions.zip(slots.iter()));
        let cites = |(_, slot): &(u64, Result<Slot, _>)| {
            roots = roots.with(slot.as_ref().map_or(&[], Slot::changes));
            roots.citation > index
        };
        slots.find(cites).map_or(self.end, |(position, _)| position).max(from)
    }

    /// Whether it holds the slot of every commit.
    pub fn is_whole(&self) -> bool {
        self.runs.iter().all(|run| run.slots.is_some())
    }

    pub(crate) fn tenure(&self) -> u32 {
        self.statement.value.tenure
    }
}
