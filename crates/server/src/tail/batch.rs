//! Consecutive commits under one signed head, encoded once for all their readers.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{
    Content, Entry, Frame, Hash, Header, PublicKey, RootChange, Roots, Signed, Slot, Slots,
    Statement, Step, TailFrame, TailMode, Tip, decode, tree,
};

use crate::history::subtree;
use crate::peer::PeerFrame;

pub const BATCH_BYTES_MAX: usize = 256 << 10;

/// A batch ends at any commit that removes someone, so that their tail can end there too.
/// With no slots it is a heartbeat.
pub struct Batch {
    pub start: u64,
    pub end: u64,
    slots: Slots,
    pub statement: Signed<Statement>,
    pub removed: Option<PublicKey>,
    /// The tip at `start`. Without it, light tails get every commit.
    tip: Option<Tip>,
    /// For each tail mode.
    for_clients: [OnceLock<Bytes>; 3],
    for_homes: OnceLock<Bytes>,
    /// Each member who names a home in it, and that home.
    homes_named: OnceLock<Vec<(PublicKey, Option<PublicKey>)>>,
}

impl Batch {
    pub fn new(
        start: u64,
        slots: Slots,
        statement: Signed<Statement>,
        removed: Option<PublicKey>,
        tip: Option<Tip>,
    ) -> Arc<Self> {
        let (end, for_clients, for_homes) =
            (start + slots.count(), <_>::default(), OnceLock::new());
        let homes_named = OnceLock::new();
        Arc::new(Self {
            start,
            end,
            slots,
            statement,
            removed,
            tip,
            for_clients,
            for_homes,
            homes_named,
        })
    }

    /// As many of consecutive `batches` as make one under the last one's head, and their number.
    pub fn join(batches: &[Arc<Self>]) -> Option<(Arc<Self>, usize)> {
        let first = batches.first()?;
        let mut bytes = first.size_bytes();
        let joins = |pair: &&[Arc<Self>]| {
            let (last, next) = (&pair[0], &pair[1]);
            bytes += next.size_bytes();
            last.removed.is_none()
                && last.statement.value.tenure == next.statement.value.tenure
                && next.end - first.start <= PAGE_SLOTS_MAX.into()
                && bytes <= BATCH_BYTES_MAX
        };
        let count = 1 + batches.windows(2).take_while(joins).count();
        if count == 1 {
            return Some((first.clone(), 1));
        }
        let packed: Vec<&[u8]> = batches[..count].iter().map(|batch| &batch.slots.0[..]).collect();
        let (slots, last) = (Slots(packed.concat().into()), &batches[count - 1]);
        Some((
            Self::new(first.start, slots, last.statement.clone(), last.removed, first.tip.clone()),
            count,
        ))
    }

    pub fn size_bytes(&self) -> usize {
        self.slots.0.len()
    }

    /// The batch without what comes before `position`, which may lie below a reader's floor.
    pub fn since(self: Arc<Self>, position: u64) -> Arc<Self> {
        if position == self.start {
            return self;
        }
        let slots = self.slots.slice(position - self.start, u64::MAX);
        Self::new(position, slots, self.statement.clone(), self.removed, None)
    }

    /// Whether `user` names another home than `home` in it, or none.
    pub fn moves(&self, user: PublicKey, home: PublicKey) -> bool {
        let named = |slot: Slot| match slot.entry()? {
            Entry { author, content: Content::SetProfile(profile), .. } => {
                Some((*author, profile.home))
            }
            _ => None,
        };
        let may_name = |slot: &&[u8]| Slot::plain_time(slot).is_none();
        let others = self.slots.encoded().filter(may_name);
        let find = || others.map_while(|slot| decode(slot).ok()).filter_map(named).collect();
        self.homes_named
            .get_or_init(find)
            .iter()
            .any(|&(who, named)| who == user && named != Some(home))
    }

    pub fn for_home(&self) -> Bytes {
        let Self { start, removed, .. } = *self;
        let frame = || PeerFrame::Batch {
            start,
            slots: self.slots.clone(),
            statement: self.statement.clone(),
            removed,
        };
        self.for_homes.get_or_init(|| frame().to_bytes()).clone()
    }

    pub fn for_client(&self, mode: TailMode) -> Bytes {
        let encode = || {
            let whole = || Some(Step::Slots(self.slots.clone())).filter(|_| self.end > self.start);
            let steps = self.light_steps(mode).unwrap_or_else(|| whole().into_iter().collect());
            Frame::Tail(TailFrame { statement: self.statement.clone(), steps }).to_bytes()
        };
        self.for_clients[mode as usize].get_or_init(encode).clone()
    }

    /// Changes of settings are always delivered, so that a relay need not know the settings.
    fn light_steps(&self, mode: TailMode) -> Option<Vec<Step>> {
        let mut tip = self.tip.clone().filter(|_| mode != TailMode::Full)?;
        let mut commits: Vec<(bool, Header, Hash, Roots)> = Vec::new();
        for slot in self.slots.iter() {
            let slot = slot.ok()?;
            let (header, _) = tip.append(&slot).ok()?;
            let settings = matches!(&slot, Slot::Full { changes, .. } if matches!(changes.first(), Some(RootChange::Settings(_))));
            let delivered = settings || mode == TailMode::Messages && header.class.is_counted();
            commits.push((delivered, header, tip.previous().into(), *tip.roots()));
        }
        let step = |run: &[(bool, Header, Hash, Roots)]| {
            let (first, (delivered, header, _, roots)) = (run[0].1.position, run[run.len() - 1]);
            if delivered {
                return Step::Slots(self.slots.slice(first - self.start, run.len() as u64));
            }
            let ids: Vec<Hash> = run.iter().map(|(_, _, id, _)| *id).collect();
            let under = |node: tree::Node| {
                subtree(&ids[(node.start - first) as usize..(node.end() - first) as usize])
            };
            let subtrees = tree::cover(first, header.position).map(under).collect();
            Step::Skip { subtrees, header: Box::new(header), roots, settings: None }
        };
        Some(commits.chunk_by(|left, right| left.0 == right.0).map(step).collect())
    }
}
