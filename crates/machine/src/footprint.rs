//! What a view keeps in memory, by counting rows. Each figure is a little above what
//! the allocator counts, with the indexes that follow from the row. Blocks that wait for a
//! checkpoint are left out. No replicated decision may depend on this: replicas differ in it.

use guildhall_protocol::{Content, encode};
use imbl::OrdMap;

use crate::history::{BLOCK_SLOTS, Stream};
use crate::row_bytes::{
    INDEX_BYTES, MAP_VERSIONS, NAME_BYTES, ROW_BYTES, SMALL_ROW_BYTES, STREAM_BYTES, USER_BYTES,
    of_slots,
};
use crate::{Group, Known, Run, TenureId, View, diff};

/// An incoming copy may always have this much in requests, so no other can hold up its seals.
pub const REQUEST_BYTES: u64 = 1 << 20;
/// What is set aside for the remainder of a copy that has been promised.
pub const REMAINDER_BYTES: u64 = 4 << 20;
/// A group with no stream.
const GROUP_BYTES: u64 = 8 << 10;
/// A group that has just been founded, with its stream and its first commits.
pub const NEW_GROUP_BYTES: u64 = 20 << 10;
/// A record of its chain.
const RECORD_BYTES: u64 = 1 << 10;
/// A home's card at its largest.
const CARD_BYTES: u64 = 4 << 10;
/// A group in the directory, besides its records and the text of its card.
const KNOWN_BYTES: u64 = 3 << 10;
/// A user with the longest handle.
const ACCOUNT_BYTES: u64 = 256;

/// Chains of up to 8 records, of up to 64, and the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Short,
    Medium,
    Long,
}

impl Length {
    pub fn of(known: &Known) -> Self {
        match known.records() {
            ..=8 => Self::Short,
            9..=64 => Self::Medium,
            _ => Self::Long,
        }
    }
}

/// That of one view. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// Each one's whole footprint, and that of its circles.
    groups: OrdMap<TenureId, (u64, u64)>,
    groups_bytes: u64,
    /// No group has ever had more.
    most: u64,
    memberships: u64,
    /// By [`Length`].
    chains_bytes: [u64; 3],
}

impl Stream {
    fn footprint(&self) -> u64 {
        let (state, keys) = (self.state(), &self.state().settings.keys);
        let small_rows = keys.len() + self.owed.runs() + self.warrants.grounds.len();
        let (retries, deadlines) = self.retry_counts();
        let indexed = retries + self.covered().len() + self.pending_ranges();
        STREAM_BYTES
            + state.map_bytes() * MAP_VERSIONS
            + (state.other_rows() + (deadlines + 2 * self.warrants.entries.len()) as u64)
                * ROW_BYTES
            + state.names.rows() as u64 * USER_BYTES
            + state.names.in_use() as u64 * NAME_BYTES
            + small_rows as u64 * SMALL_ROW_BYTES
            + (indexed as u64 + self.size() / BLOCK_SLOTS) * INDEX_BYTES
            + self.settings_bytes() as u64
            + self.open_bytes() as u64
    }
}

impl Group {
    /// It looks at every stream and home.
    pub fn footprint(&self) -> u64 {
        let streams = self.streams.values().map(|stream| stream.footprint());
        self.own_footprint() + of_cards(self.homes.contacts().count()) + streams.sum::<u64>()
    }

    fn own_footprint(&self) -> u64 {
        of_group(self.tenure.chain.records().len())
            + self
                .tenure
                .incoming()
                .map_or(0, |copy| REQUEST_BYTES + u64::from(copy.is_promised()) * REMAINDER_BYTES)
            + self.circles.map_bytes() * MAP_VERSIONS
            + of_refusals(self.tenure.refusals.rows().len())
            + self.tenure.backlog.footprint()
            + self.tenure.ancestry.roll.as_ref().map_or(0, |roll| roll.bytes() as u64)
            + (self.tenure.awaited.rows() + self.tenure.goings.rows()) as u64 * SMALL_ROW_BYTES
    }
}

impl Footprint {
    /// That of `new`, if this is that of `old`. It looks only at what differs.
    pub fn after(&self, old: &View, new: &View) -> Self {
        let (mut next, no_streams, no_homes) = (self.clone(), OrdMap::new(), OrdMap::new());
        for (&id, old, new) in diff(&old.groups, &new.groups) {
            let [mut removed, mut added] =
                [old, new].map(|it| it.map_or(0, |it| it.own_footprint()));
            let homes = [old, new].map(|group| group.map_or(&no_homes, |it| &it.homes.rows));
            for (_, old, new) in diff(homes[0], homes[1]) {
                removed += old.map_or(0, |row| of_cards(row.kept.len()));
                added += new.map_or(0, |row| of_cards(row.kept.len()));
            }
            let streams = [old, new].map(|group| group.map_or(&no_streams, |it| &it.streams));
            let mut circles = next.of_circles(id);
            for (stream, old, new) in diff(streams[0], streams[1]) {
                let rosters = [old, new].map(|it| it.map_or(0, |it| it.state().roster.len()));
                next.memberships = next.memberships + rosters[1] - rosters[0];
                let [old, new] = [old, new].map(|it| it.map_or(0, |it| it.footprint()));
                (removed, added) = (removed + old, added + new);
                if *stream != id.group.stream() {
                    circles = circles + new - old;
                }
            }
            next.groups_bytes = next.groups_bytes + added - removed;
            match new {
                Some(_) => next.groups.insert(id, (next.of_group(id) + added - removed, circles)),
                None => next.groups.remove(&id),
            };
            next.most = next.most.max(next.of_group(id));
        }
        for (_, old, new) in diff(&old.directory, &new.directory) {
            old.inspect(|it| next.chains_bytes[Length::of(it) as usize] -= of_known(it));
            new.inspect(|it| next.chains_bytes[Length::of(it) as usize] += of_known(it));
        }
        next
    }

    /// Copies included.
    pub fn of_groups(&self) -> u64 {
        self.groups_bytes
    }

    /// How many rows the rosters of all streams have.
    pub fn memberships(&self) -> u64 {
        self.memberships
    }

    pub fn of_group(&self, id: TenureId) -> u64 {
        self.groups.get(&id).map_or(0, |it| it.0)
    }

    /// The groups that take at least so many `bytes`.
    pub fn groups_over(&self, bytes: u64) -> impl Iterator<Item = TenureId> {
        let groups = self.groups.iter().take(if bytes <= self.most { usize::MAX } else { 0 });
        groups.filter(move |(_, it)| it.0 >= bytes).map(|(id, _)| *id)
    }

    pub fn of_circles(&self, id: TenureId) -> u64 {
        self.groups.get(&id).map_or(0, |it| it.1)
    }

    /// The directory's chains of that length.
    pub fn of_chains(&self, length: Length) -> u64 {
        self.chains_bytes[length as usize]
    }
}

/// What a group takes with no stream, if its chain has so many `records`.
pub fn of_group(records: usize) -> u64 {
    GROUP_BYTES + records as u64 * RECORD_BYTES
}

/// The same of a copy, before its first run.
pub fn of_offer(records: usize) -> u64 {
    of_group(records) + REQUEST_BYTES
}

/// What a chain takes in the directory.
pub fn of_known(known: &Known) -> u64 {
    let card_bytes: usize = known.branches().map(|it| encode(&it.card).len()).sum();
    KNOWN_BYTES + known.records() as u64 * RECORD_BYTES + card_bytes as u64
}

pub fn of_accounts(count: usize) -> u64 {
    count as u64 * ACCOUNT_BYTES
}

/// About the most that an entry adds, besides its place in its stream's last block.
pub fn of_entry(content: &Content) -> u64 {
    let beginning = if matches!(content, Content::Create { .. }) { STREAM_BYTES } else { 0 };
    beginning + ROW_BYTES + 2 * USER_BYTES + INDEX_BYTES
}

pub fn of_refusals(count: usize) -> u64 {
    count as u64 * SMALL_ROW_BYTES
}

pub fn of_cards(count: usize) -> u64 {
    count as u64 * CARD_BYTES
}

/// The most that importing `run` can add.
pub fn of_run(run: &Run) -> u64 {
    of_slots(run.start, &run.slots)
}
