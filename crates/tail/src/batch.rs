//! Consecutive commits under one signed head, encoded once for all their readers.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{
    Due, Entry, Frame, Hash, Head, Header, PublicKey, RootChange, Roots, Signed, Slot, Slots,
    Statement, Step, TailFrame, TailMode, Tip, Warrants, decode, tree,
};

/// Batches are cut, and joined, up to this size.
pub const BATCH_BYTES_MAX: usize = 256 << 10;

/// Where it can, a batch ends at any commit that removes someone, so that their tail can end there.
pub struct Batch {
    /// The position of its first slot.
    pub start: u64,
    /// The position after its last.
    pub end: u64,
    slots: Slots,
    /// Enough for every purge in it. Each reader is sent only those of the slots that they get.
    warrants: Vec<Entry>,
    statement: Signed<Statement>,
    /// A tip, and the slots that lead from it to `start`. Few readers need those hashed.
    before: (Arc<Tip>, Slots),
    /// Each commit that removes someone, and whom.
    removals: Vec<(u64, PublicKey)>,
    /// For each tail mode.
    for_clients: [OnceLock<Bytes>; 3],
}

impl Batch {
    /// `slots`, which lead from `tip` to the head that `statement` names.
    pub fn new(
        tip: Tip,
        (slots, warrants): (Slots, Vec<Entry>),
        statement: Signed<Statement>,
    ) -> Arc<Self> {
        let start = tip.size();
        let removal = |(position, slot)| Some((position, Self::removed_by(slot)?));
        let removals = (start..).zip(slots.encoded()).filter_map(removal).collect();
        Self::of(start, (slots, warrants), statement, (Arc::new(tip), Slots::default()), removals)
    }

    fn of(
        start: u64,
        (slots, warrants): (Slots, Vec<Entry>),
        statement: Signed<Statement>,
        before: (Arc<Tip>, Slots),
        removals: Vec<(u64, PublicKey)>,
    ) -> Arc<Self> {
        let (end, for_clients) = (start + slots.count(), Default::default());
        Arc::new(Self { start, end, slots, warrants, statement, before, removals, for_clients })
    }

    /// Whom an encoded slot removes from its stream, or whose key it replaces.
    pub fn removed_by(slot: &[u8]) -> Option<PublicKey> {
        let slot = Slot::plain_time(slot).is_none().then(|| decode::<Slot>(slot).ok())??;
        slot.entry()?.ends_reads()
    }

    /// Links what `tenure` sent on a trunk to `tip`, and moves that past it. `None` if it does not
    /// link. Readers check the signature.
    pub fn linked(tip: &mut Tip, tenure: u32, sent: guildhall_trunk::Batch) -> Option<Arc<Self>> {
        let before = tip.clone();
        tip.append_all(&sent.slots)?;
        let position = tip.size().checked_sub(1).filter(|last| *last >= before.size())?;
        let head = Head { stream: tip.stream(), position, id: tip.previous() };
        let value = Statement::of_tail(tip.group(), tenure, tip.time(), head);
        Some(Self::new(
            before,
            (sent.slots, sent.warrants),
            Signed { value, signature: sent.signature },
        ))
    }

    /// How many of consecutive `batches` can be [joined](Self::join).
    pub(crate) fn joinable<'a>(mut batches: impl Iterator<Item = &'a Arc<Self>>) -> usize {
        let Some(first) = batches.next() else { return 0 };
        let (mut last, mut bytes) = (first, first.size_bytes());
        let joins = |next: &&'a Arc<Self>| {
            bytes += next.size_bytes();
            std::mem::replace(&mut last, next).removals.is_empty()
                && next.tenure() == first.tenure()
                && next.end - first.start <= PAGE_SLOTS_MAX.into()
                && bytes <= BATCH_BYTES_MAX
        };
        1 + batches.take_while(joins).count()
    }

    /// One batch under the last one's head.
    pub(crate) fn join(batches: &[&Arc<Self>]) -> Arc<Self> {
        let (first, last) = (batches[0], batches[batches.len() - 1]);
        let packed = Vec::from_iter(batches.iter().map(|batch| &batch.slots.0[..]));
        let (slots, statement) = (Slots(packed.concat().into()), last.statement.clone());
        let warrants = batches.iter().flat_map(|batch| &batch.warrants).cloned().collect();
        Self::of(
            first.start,
            (slots, warrants),
            statement,
            first.before.clone(),
            last.removals.clone(),
        )
    }

    /// The batch without what comes before `position`, which may lie below a reader's floor.
    pub(crate) fn since(self: Arc<Self>, position: u64) -> Arc<Self> {
        let Some(skip @ 1..) = position.checked_sub(self.start) else { return self };
        let (tip, mut passed) = (self.before.0.clone(), self.slots.slice(0, skip));
        let slots = Slots(self.slots.0.slice(passed.0.len()..));
        if !self.before.1.0.is_empty() {
            passed.0 = [&self.before.1.0[..], &passed.0].concat().into();
        }
        let removals = self.removals().filter(|(at, _)| *at >= position).collect();
        Self::of(
            position,
            (slots, self.warrants.clone()),
            self.statement.clone(),
            (tip, passed),
            removals,
        )
    }

    fn warrants_of<'a>(&self, slots: impl IntoIterator<Item = &'a Slots>) -> Vec<Entry> {
        if self.warrants.is_empty() {
            return Vec::new();
        }
        let due = Due::in_tail(self.before.0.group(), self.before.0.stream());
        Warrants::among(&self.warrants).select(due, &due.rights_in(slots), u64::MAX).0
    }

    fn tip(&self) -> Tip {
        let mut tip = (*self.before.0).clone();
        tip.append_all(&self.before.1).expect("a batch's slots link");
        tip
    }

    /// Its signed head.
    pub fn statement(&self) -> &Signed<Statement> {
        &self.statement
    }

    /// Its slots.
    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    pub(crate) fn tenure(&self) -> u32 {
        self.statement.value.tenure
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.slots.0.len() + size_of_val(&self.warrants[..])
    }

    pub(crate) fn removals(&self) -> impl Iterator<Item = (u64, PublicKey)> {
        self.removals.iter().copied()
    }

    /// The batch as a trunk carries it.
    pub fn for_trunk(&self, with_opening: bool) -> guildhall_trunk::Batch {
        guildhall_trunk::Batch {
            stream: self.before.0.stream(),
            start: self.start,
            opening: with_opening.then(|| Box::new(self.tip().opening())),
            slots: self.slots.clone(),
            warrants: self.warrants_of([&self.slots]),
            signature: self.statement.signature,
        }
    }

    pub(crate) fn for_client(&self, mode: TailMode) -> Bytes {
        let encode = || {
            let steps = self.light_steps(mode);
            let steps = steps.unwrap_or_else(|| vec![Step::Slots(self.slots.clone())]);
            let delivered = steps.iter().filter_map(|step| match step {
                Step::Slots(slots) => Some(slots),
                Step::Skip { .. } => None,
            });
            let warrants = self.warrants_of(delivered);
            Frame::Tail(TailFrame { statement: self.statement.clone(), steps, warrants }).to_bytes()
        };
        self.for_clients[mode as usize].get_or_init(encode).clone()
    }

    /// Changes of settings are always delivered, so that a relay need not know the settings.
    fn light_steps(&self, mode: TailMode) -> Option<Vec<Step>> {
        let mut tip = (mode != TailMode::Full).then(|| self.tip())?;
        let mut commits: Vec<(bool, Header, Hash, Roots)> = Vec::new();
        let mut owed = BTreeSet::new();
        for slot in self.slots.iter() {
            let slot = slot.ok()?;
            let (header, _) = tip.append(&slot).ok()?;
            let settings = matches!(slot.changes().first(), Some(RootChange::Settings(_)));
            let delivered = settings
                || owed.remove(&header.position)
                || mode == TailMode::Messages && header.class.is_counted();
            owed.extend(slot.purge().filter(|_| delivered));
            commits.push((delivered, header, tip.previous().into(), *tip.roots()));
        }
        let step = |run: &[(bool, Header, Hash, Roots)]| {
            let (first, (delivered, header, _, roots)) = (run[0].1.position, run[run.len() - 1]);
            if delivered {
                return Step::Slots(self.slots.slice(first - self.start, run.len() as u64));
            }
            let ids: Vec<Hash> = run.iter().map(|(_, _, id, _)| *id).collect();
            let under = |node: tree::Node| {
                tree::subtree(&ids[(node.start - first) as usize..(node.end() - first) as usize])
            };
            let subtrees = tree::cover(first, header.position).map(under).collect();
            Step::Skip { subtrees, header: Box::new(header), roots, settings: None }
        };
        Some(commits.chunk_by(|left, right| left.0 == right.0).map(step).collect())
    }
}
