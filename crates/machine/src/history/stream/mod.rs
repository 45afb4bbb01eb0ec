//! One stream as a replica holds it. A clone is a frozen view of it.

mod import;
#[cfg(test)]
mod import_tests;
mod makers;
mod warrants;

use std::sync::{Arc, OnceLock};

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{
    Chain, Class, Content, Entry, EntryHashes, Facts, GroupId, Hash, Header, Jumps, Ledger,
    LinkFault, Numbering, Owed, Page, Positions, Refusal, Role, Settings, Slot, Slots, State,
    StreamId, Time, Tip, Warrants, Window,
};
use guildhall_store::{Key, Space};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::block::{BLOCK_SLOTS, Block, stored_slot};
use super::open_block::OpenBlock;
use super::retries::Retries;
use super::{Archive, Purges, Reach, ReadError, Reader};

#[derive(Clone, Debug)]
pub struct Stream {
    /// Where the store keeps its blocks.
    pub space: Space,
    ledger: Ledger,
    /// `None` only before the first commit, when no view shows the stream.
    head: Option<Header>,
    /// Purges are applied to it at once.
    pub(super) open: OpenBlock,
    /// Full blocks that the store may not have yet, by index.
    pub(super) unsaved: OrdMap<u64, Arc<Block>>,
    /// Readers apply those that full blocks may not reflect yet.
    pub(super) purges: Purges,
    /// The last purge that the store does reflect.
    pub(super) scrubbed: u64,
    /// Retention has purged everything before this.
    expired: u64,
    /// Purges that imported slots name, and that have not come yet.
    pub owed: Owed,
    pub(crate) retries: Retries,
    pub(crate) warrants: Warrants,
    /// The blocks that were damaged when [`Self::warrants`] was built from an earlier release's data.
    pub(crate) unread: OrdMap<u64, ()>,
    /// See [`Self::settings_bytes`], and the hash of the settings that it was counted for.
    settings_bytes: (usize, Hash),
    pub(super) memo: Memo,
}

/// What readers of one version of a stream share.
#[derive(Debug, Default)]
pub(super) struct Memo {
    pub open_block: OnceLock<Arc<Block>>,
    pub head_peaks: OnceLock<Vec<Hash>>,
    /// The first screen of slots, and of messages, that was asked for. In a rush it is everyone's.
    pub screens: [OnceLock<Box<Screen>>; 2],
}

/// What was asked for, and its page.
type Screen = ((Positions, Window), Page);

impl Clone for Memo {
    fn clone(&self) -> Self {
        Self::default()
    }
}

/// A stream in a checkpoint, whose full blocks are all stored and purged. `open` lacks the first
/// slots of its block if those are stored too.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedStream {
    pub state: State,
    pub open: Block,
    pub head: Header,
    pub expired: u64,
    pub owed: Owed,
    pub retries_from: u64,
    /// The ends of purged ranges, which a checkpoint stores as rows.
    #[serde(skip)]
    pub purged: OrdMap<u64, u64>,
    /// The stream's fields of these names, which are rows too.
    #[serde(skip)]
    pub warrants: Warrants,
    #[serde(skip)]
    pub unread: OrdMap<u64, ()>,
}

/// Why a checkpoint's stream cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    BlockLink(#[from] LinkFault),
}

impl Stream {
    pub fn new(space: Space, group: GroupId, id: StreamId, tenure: u32) -> Self {
        Self::at(space, Ledger::start(group, id, tenure))
    }

    fn at(space: Space, ledger: Ledger) -> Self {
        Self {
            space,
            head: None,
            open: OpenBlock::new(ledger.tip().opening()),
            settings_bytes: settings_bytes(&ledger),
            ledger,
            unsaved: OrdMap::new(),
            purges: Purges::default(),
            scrubbed: 0,
            expired: 0,
            owed: Owed::default(),
            retries: Retries::default(),
            warrants: Warrants::default(),
            unread: OrdMap::new(),
            memo: Memo::default(),
        }
    }

    pub fn tip(&self) -> &Tip {
        self.ledger.tip()
    }

    pub fn names(&self) -> (GroupId, StreamId) {
        (self.tip().group(), self.tip().stream())
    }

    pub fn state(&self) -> &State {
        self.ledger.state()
    }

    pub fn jumps(&self) -> &Jumps {
        self.state().jumps()
    }

    /// See [`Ledger::next_position`].
    pub fn next_position(&self, chain: &Chain) -> Option<u64> {
        self.ledger.next_position(chain)
    }

    /// Its positions, if `chain` has the tenure that it has come to.
    pub fn numbering(&self, chain: &Chain) -> Option<Numbering> {
        Some(Numbering::new(&self.state().settings, chain.tenure(self.tip().tenure())?))
    }

    /// See [`Ledger::preview`].
    pub fn preview(
        &self,
        visitor: (guildhall_protocol::PublicKey, guildhall_protocol::Admission),
        time: Time,
    ) -> Result<guildhall_protocol::Preview, Refusal> {
        self.ledger.preview(*self.head(), visitor, time)
    }

    pub fn size(&self) -> u64 {
        self.tip().size()
    }

    pub fn head(&self) -> &Header {
        self.head.as_ref().expect("a stream in a view has a commit")
    }

    /// The size of the name, the topic and the application's keys and values.
    pub fn settings_bytes(&self) -> usize {
        self.settings_bytes.0
    }

    /// See [`Ledger::allows`].
    pub(crate) fn allows(
        &self,
        (chain, group): (&Chain, Option<&Self>),
        entry: &Entry,
        time: Time,
        cited: Option<Facts>,
    ) -> bool {
        self.ledger.allows((chain, group.map(|it| &it.ledger)), entry, time, cited)
    }

    /// See [`Ledger::meter_return`].
    pub(crate) fn meter_return(
        &mut self,
        chain: &Chain,
        entry: &Entry,
        time: Time,
    ) -> Result<(), Refusal> {
        self.ledger.meter_return(chain, entry, time)
    }

    /// See [`Ledger::set_meters`].
    pub fn set_meters(&mut self, meters: guildhall_protocol::Meters) {
        self.ledger.set_meters(meters);
    }

    /// See [`Ledger::forget_past`].
    pub(crate) fn forget_past(&mut self) {
        self.ledger.forget_past();
    }

    /// See [`Ledger::set_awaited_names`].
    pub fn set_awaited_names(&mut self, awaited: OrdMap<(u64, u64), ()>) {
        self.ledger.set_awaited_names(awaited);
    }

    pub fn expired(&self) -> u64 {
        self.expired
    }

    /// Whether every withheld slot that was imported has met its purge.
    pub fn is_settled(&self) -> bool {
        self.owed.settled().is_ok()
    }

    /// Where `entry`, which has these `hashes`, was committed. Replicas agree on the answer
    /// until the log's time passes the deadline.
    pub fn position_of(&self, entry: &Entry, hashes: &EntryHashes) -> Option<u64> {
        self.retries.find(entry, hashes).filter(|_| entry.deadline >= self.tip().time())
    }

    /// Whether it may have committed the entry with this deadline, class and hashes.
    pub fn may_have(&self, terms: (Time, Class), hashes: &EntryHashes) -> bool {
        terms.0 < self.tip().time() || self.retries.find_by(terms, hashes).is_some()
    }

    /// Whether the author of `join` has left this stream, and may have signed it before that.
    pub fn outdates(&self, join: &Entry, now: Time) -> bool {
        self.retries.leaves.outdate(join, now)
    }

    pub fn commit(
        &mut self,
        chain: &Chain,
        entry: Entry,
        hashes: &EntryHashes,
        time: Time,
        cited: Option<Facts>,
    ) -> Result<Header, Refusal> {
        self.commit_under((chain, None), entry, hashes, time, cited)
    }

    /// See [`Ledger::commit_under`].
    pub fn commit_under(
        &mut self,
        (chain, group): (&Chain, Option<&Self>),
        entry: Entry,
        hashes: &EntryHashes,
        time: Time,
        cited: Option<Facts>,
    ) -> Result<Header, Refusal> {
        let role = || self.state().roster.get(&entry.author).map(|member| member.role);
        // Anyone else gets the fold's answer, which does not show that the circle exists.
        if self.warrants.overflow(self.shared_warrants(), &entry) && role() == Some(Role::Owner) {
            return Err(Refusal::TooLarge);
        }
        let basis = (chain, group.map(|it| &it.ledger));
        let (slot, header) = self.ledger.commit_under(basis, entry, hashes, time, cited)?;
        let mut packed = Vec::with_capacity(512);
        Slots::pack(&mut packed, &slot);
        self.push(&slot, &packed, header, header.time);
        Ok(header)
    }

    fn push(&mut self, slot: &Slot, packed: &[u8], header: Header, now: Time) {
        self.move_head(header);
        self.open.push(slot, packed, self.ledger.tip());
        // A restore checks the same of what was stored.
        let held = self.open.ids.len() as u64;
        assert_eq!(held, header.position % BLOCK_SLOTS + 1, "the open block ends at the head");
        self.retries.note(slot, header.position, now, || header.entry);
        slot.entry().inspect(|entry| self.warrants.note(entry, header.position));
        note_purge(
            slot,
            (header.position, self.ledger.state().jumps()),
            &mut self.purges,
            &mut self.expired,
        );
        self.purges.strip(self.ledger.take_stripped());
        if self.purges.latest() == header.position {
            self.purge_open_block();
        }
        if self.open.ids.len() as u64 == BLOCK_SLOTS {
            self.close_block(self.open.block());
        }
    }

    fn purge_open_block(&mut self) {
        let Header { stream, position, .. } = *self.head();
        let (group, open) = (self.tip().group(), self.size() - self.open.ids.len() as u64);
        if open <= position
            && self.purges.meet(open..self.size())
            && let Some(block) = self.open.block().purged(group, stream, &self.purges)
        {
            self.open = OpenBlock::of((&block, self.open.left_out_bytes), group, stream);
        }
    }

    /// What `slot`, a later commit whose signatures hold, purges here. Nothing, unless its author may
    /// do that as the stream stands, or would after those of the signed `grounds` that it could take.
    /// A channel goes by the group-`wide` stream.
    pub fn purged_by(
        &self,
        (chain, wide): (&Chain, Option<&Self>),
        (grounds, slot): (&[Slot], &Slot),
        archive: &Archive,
        reach: Reach,
    ) -> Result<Vec<Positions>, ReadError> {
        let part = slot.entry().and_then(|entry| self.ledger.held_part(chain, entry));
        let Some(part) = part else { return Ok(Vec::new()) };
        let cites = Vec::from_iter(part.content.cites(self.jumps()).filter(|at| *at < self.size()));
        let cited = Reader::new(self, archive, reach).facts_at(&cites)?.into_values().next();
        let (mut ledger, (group, id)) = (self.ledger.clone(), self.names());
        let basis = (chain, wide.map(|it| &it.ledger));
        for ground in grounds {
            if let Slot::Full { time, entry, .. } = ground {
                let _ = ledger.commit_under(
                    basis,
                    entry.clone(),
                    &entry.hashes(group, id),
                    *time,
                    None,
                );
            }
        }
        let is_allowed = ledger.allows(basis, &part, slot.time(), cited);
        Ok(if is_allowed { part.content.purged(self.jumps()).into_owned() } else { Vec::new() })
    }

    /// Withholds what it has of `positions`, for a purge that is still to be imported.
    pub fn withhold_ahead(&mut self, positions: &Positions, purge: u64) {
        let held = positions.start..positions.end.min(self.size());
        if purge >= self.size() && !held.is_empty() {
            self.purges.add_ahead(&held, purge, self.size() - 1);
            self.owed.expect(held, purge);
            self.purge_open_block();
            self.memo = Memo::default();
        }
    }

    /// The same for the name or topic at `slot`, which already awaits a purge at the stream's end.
    pub(crate) fn strip_ahead(&mut self, slot: u64) {
        let purge = self.size();
        self.ledger.strip_ahead(slot, purge);
        self.purges.strip_ahead(slot, purge);
        self.purge_open_block();
        self.memo = Memo::default();
    }

    /// The purges that it awaits are lost.
    pub fn cease_to_owe(&mut self) {
        let (owed, size) = (std::mem::take(&mut self.owed), self.size());
        self.purges.take_back(owed.beyond(0), size);
        self.set_awaited_names(OrdMap::new());
    }

    /// Follows the ledger, which now ends with `head`.
    fn move_head(&mut self, head: Header) {
        (self.head, self.memo) = (Some(head), Memo::default());
        if self.settings_bytes.1 != self.tip().roots().settings {
            self.settings_bytes = settings_bytes(&self.ledger);
        }
    }

    fn close_block(&mut self, block: Block) {
        self.unsaved.insert(block.start() / BLOCK_SLOTS, Arc::new(block));
        self.open = OpenBlock::new(self.tip().opening());
    }

    pub fn has_purges(&self) -> bool {
        self.pending_ranges() > 0
    }

    /// How many purged ranges the next checkpoint has to store.
    pub fn pending_ranges(&self) -> usize {
        self.purges.pending_ranges()
    }

    /// The ends of purged ranges, by their starts. Short ones may be missing.
    pub fn covered(&self) -> &OrdMap<u64, u64> {
        self.purges.covered()
    }

    /// Whether a checkpoint has blocks to write for this stream.
    pub fn has_unsaved(&self) -> bool {
        self.has_purges() || !self.unsaved.is_empty() || self.open.is_large()
    }

    /// Lets go of the blocks and purges that `saved`, an earlier version, has put in the store.
    pub fn forget(&mut self, saved: &Self) {
        self.unsaved = self
            .unsaved
            .range(saved.size() / BLOCK_SLOTS..)
            .map(|(&index, block)| (index, block.clone()))
            .collect();
        self.open.forget(&saved.open);
        self.memo = Memo::default();
        if saved.has_purges() {
            self.scrubbed = saved.purges.latest();
            self.purges.forget(&saved.purges);
        }
    }

    /// Notes the purges among `slots`, which begin at `start`, beyond its end. It is then good only
    /// for [`Archive::shrink`]. `jumps` are those before `start`, and take any more.
    pub fn foresee_purges(&mut self, start: u64, slots: &Slots, jumps: &mut Jumps) {
        for (position, slot) in (start..).zip(slots.encoded().map(stored_slot)) {
            slot.entry().inspect(|entry| jumps.note(&entry.content, position));
            note_purge(&slot, (position, jumps), &mut self.purges, &mut self.expired);
        }
    }

    /// As [`Self::foresee_purges`], for a stream that is going to be erased.
    pub fn foresee_erasure(&mut self) {
        let size = self.size();
        self.purges.add(&(0..size), size);
    }

    /// Whether a purge may have come after `position`.
    pub fn purged_since(&self, position: u64) -> bool {
        self.purges.latest() > position
    }

    /// How many of its first blocks it needs the store for.
    pub fn stored_blocks(&self) -> u64 {
        let open = (self.size() / BLOCK_SLOTS, self.open.left_out);
        let (first, left_out) = self.unsaved.get_min().map_or(open, |(at, it)| (*at, it.left_out));
        first + u64::from(left_out > 0)
    }

    pub fn unsaved_blocks(&self) -> usize {
        self.unsaved.len()
    }

    /// The size of the slots that are held in memory.
    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved.values().map(|block| block.slots.0.len()).sum::<usize>() + self.open.bytes()
    }

    /// The size of the slots that [`Self::save`] gives.
    pub(crate) fn header_slot_bytes(&self) -> usize {
        if self.open.is_large() { 0 } else { self.open.bytes() }
    }

    /// The size of the slots in the block that is not full, stored or not.
    pub(crate) fn unfinished_bytes(&self) -> usize {
        self.open.left_out_bytes + self.open.bytes()
    }

    /// What the block that is not full takes. A checkpoint leaves up to 32 KiB of its slots.
    pub(crate) fn open_bytes(&self) -> usize {
        self.open.footprint()
    }

    /// How many entries the retry index holds, and under how many deadlines.
    pub(crate) fn retry_counts(&self) -> (usize, usize) {
        self.retries.counts()
    }

    pub fn save(&self) -> SavedStream {
        let (expired, retries_from) = (self.expired, self.retries.oldest().unwrap_or(self.size()));
        let (state, head, owed) = (self.state().clone(), *self.head(), self.owed.clone());
        let purged = self.covered().clone();
        let mut open = self.open.clone();
        open.forget(&self.open);
        let (open, warrants, unread) = (open.block(), self.warrants.clone(), self.unread.clone());
        SavedStream { state, open, head, expired, owed, retries_from, purged, warrants, unread }
    }

    /// The stream of a checkpoint. It knows no retries until [`Self::recall_retries`].
    pub fn restore(
        (archive, space): (&Archive, Space),
        group: GroupId,
        saved: SavedStream,
    ) -> Result<Self, RestoreError> {
        let SavedStream { state, mut open, head, expired, owed, purged, warrants, unread, .. } =
            saved;
        open.left_out = head.position + 1 - open.start() - open.slots.count();
        let stored =
            || archive.remains(Key { space, index: open.start() / BLOCK_SLOTS }).map(Arc::new);
        let whole = Archive::complete(Arc::new(open.clone()), stored)?;
        let mut tip = Tip::open(group, head.stream, &open.opening)?;
        let mut ids = Vec::new();
        for slot in whole.slots.encoded() {
            ids.push(tip.append(&stored_slot(slot))?.0.id().into());
        }
        if ids.len() as u64 != head.position + 1 - open.start() {
            return Err(ReadError::Unreadable.into());
        }
        let open =
            Block::new(open.opening, Slots::default(), ids).with_slots(open.left_out, open.slots);
        Ok(Self {
            head: Some(head),
            open: OpenBlock::of(
                (&open, whole.slots.0.len() - open.slots.0.len()),
                group,
                head.stream,
            ),
            purges: Purges::restore(purged, head.position),
            // In a refill the caches may hold blocks from before its purges.
            scrubbed: head.position,
            expired,
            owed,
            warrants,
            unread,
            ..Self::at(space, Ledger::restore(tip, state)?)
        })
    }

    /// Whether it has retries that have expired, or a last block that a checkpoint would store.
    pub(crate) fn holds_more_than_needed(&self, now: Time) -> bool {
        self.retries.has_expired(now) || self.open.is_large()
    }

    /// Forgets the retries that have expired by `now`. A stream that is written does so by itself.
    pub fn forget_retries(&mut self, now: Time) {
        self.retries.forget(now);
    }

    /// Rebuilds the retry index of a restored stream, from the position that was saved for it.
    /// Where that may be too late, it `searches` back from there by the blocks' times.
    pub fn recall_retries(
        &mut self,
        archive: &Archive,
        (mut from, searches): (u64, bool),
        now: Time,
    ) -> Result<(), ReadError> {
        if self.tip().time().saturating_add(DEADLINE_S_MAX) < now {
            return Ok(());
        }
        let now = now.max(self.tip().time());
        while searches && from > 0 {
            let block = Reader::new(self, archive, Reach::Bulk).block((from - 1) / BLOCK_SLOTS)?;
            from = block.start();
            if block.opening.time.saturating_add(DEADLINE_S_MAX) < now {
                break;
            }
        }
        let (mut retries, mut positions) = (Retries::default(), from..self.size());
        for piece in Reader::new(self, archive, Reach::Bulk).bare_pieces(positions.clone()) {
            for (slot, position) in piece?.encoded().map(stored_slot).zip(&mut positions) {
                retries.note(&slot, position, now, || entry_hash(&slot, self.tip()));
            }
        }
        self.retries = retries;
        Ok(())
    }
}

fn settings_bytes(ledger: &Ledger) -> (usize, Hash) {
    let Settings { name, topic, keys, .. } = &*ledger.state().settings;
    let keys: usize = keys.iter().map(|(name, value)| name.len() + value.len()).sum();
    (name.len() + topic.len() + keys, ledger.tip().roots().settings)
}

/// Notes what the slot at `position` purges, if anything.
fn note_purge(
    slot: &Slot,
    (position, jumps): (u64, &Jumps),
    purges: &mut Purges,
    expired: &mut u64,
) {
    let Some(Entry { content, .. }) = slot.entry() else { return };
    content.purged(jumps).iter().for_each(|range| purges.add(range, position));
    if let Content::Missing { .. } = content {
        purges.note_missing(position);
    }
    if let Content::Expire { before, .. } = *content {
        *expired = jumps.index_of(before).max(*expired);
    }
}

fn entry_hash(slot: &Slot, tip: &Tip) -> Hash {
    match slot {
        Slot::Full { entry, .. } | Slot::Stripped { entry, .. } => {
            entry.hashes(tip.group(), tip.stream()).entry
        }
        Slot::Withheld { entry, .. } => *entry,
    }
}
