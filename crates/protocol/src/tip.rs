//! The end of a stream as far as it has been read: all that is needed to compute the next id.

use serde::{Deserialize, Serialize};

use crate::tree::Frontier;
use crate::{
    Class, CommitId, Counts, Entry, EntryHashes, Facts, GroupId, Hash, Header, Last, RootChange,
    Roots, Skip, Slot, Slots, State, StreamId, Tagged, Time,
};

/// A [`Tip`] as it is sent and stored. The ids computed from it show whether it is true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The next position.
    pub position: u64,
    /// The id before it, or zero.
    pub previous: CommitId,
    /// The peaks of the tree over all ids before it.
    pub peaks: Vec<Hash>,
    /// The roots before it.
    pub roots: Roots,
    /// The [`Counts`] before it.
    pub messages: u64,
    /// The tenure that it belongs to.
    pub tenure: u32,
    /// The time before it, or zero.
    pub time: Time,
}

impl Opening {
    /// Moves past an encoded slot whose id is known, in all but the peaks. Far cheaper than
    /// hashing it.
    pub fn pass(&mut self, encoded: &[u8], id: Hash) -> Result<(), crate::DecodeError> {
        let (mut is_seal, mut counts) = (false, Counts(self.messages));
        if let Some(time) = Slot::message_time(encoded) {
            (self.time, counts) = (time, counts.after(None));
            if self.roots.citation > 0 {
                self.roots = self.roots.with(crate::decode::<Slot>(encoded)?.changes());
            }
        } else if let Some((time, changes)) = Slot::join_changes(encoded) {
            self.time = time;
            self.roots = self.roots.with(&crate::decode::<Vec<_>>(changes)?);
        } else if let Slot::Full { time, entry, changes }
        | Slot::Stripped { time, entry, changes, .. } = crate::decode(encoded)?
        {
            (self.time, counts) = (time, counts.after(Some(&entry)));
            is_seal = entry.content.class() == Class::Seal;
            self.roots = self.roots.with(&changes);
            self.tenure = entry.content.begins().unwrap_or(self.tenure);
        }
        self.position += 1;
        self.messages = counts.0;
        self.tenure = self.tenure.saturating_add(is_seal.into());
        self.previous = CommitId(id.0);
        Ok(())
    }
}

/// A slot cannot follow the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkFault {
    /// The peaks do not fit the position, or do not give the header's tree root.
    #[error("the tree's peaks are wrong")]
    Peaks,
    /// The roots do not give the header's state root, or a slot lists changes that it cannot make.
    #[error("the state roots are wrong")]
    Roots,
    /// Time fell.
    #[error("a slot is earlier than the one before it")]
    Time,
    /// An entry is stripped with no purge named, or names one and is not.
    #[error("a slot's text is missing without a reason")]
    Text,
}

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tip {
    group: GroupId,
    stream: StreamId,
    previous: CommitId,
    tree: Frontier,
    roots: Roots,
    state: Hash,
    messages: u64,
    tenure: u32,
    time: Time,
}

impl Tip {
    /// Before position 0 of a stream that begins in `tenure`.
    pub fn start(group: GroupId, stream: StreamId, tenure: u32) -> Self {
        let roots = State::default().roots();
        let (previous, tree, state) = (CommitId::ZERO, Frontier::default(), roots.digest());
        Self { group, stream, previous, tree, roots, state, messages: 0, tenure, time: 0 }
    }

    /// The tip that `opening` describes.
    pub fn open(group: GroupId, stream: StreamId, opening: &Opening) -> Result<Self, LinkFault> {
        let Opening { position, previous, ref peaks, roots, messages, tenure, time } = *opening;
        let tree = Frontier::from_peaks(position, peaks).ok_or(LinkFault::Peaks)?;
        let state = roots.digest();
        Ok(Self { group, stream, previous, tree, roots, state, messages, tenure, time })
    }

    /// Just after `header`, given the tree before it and the roots after it.
    pub fn after(
        group: GroupId,
        header: &Header,
        mut tree: Frontier,
        roots: Roots,
    ) -> Result<Self, LinkFault> {
        if (tree.size(), tree.root()) != (header.position, header.tree) {
            return Err(LinkFault::Peaks);
        }
        if roots.digest() != header.state {
            return Err(LinkFault::Roots);
        }
        let Header { stream, state, messages, time, .. } = *header;
        let (previous, tenure) = (header.id(), header.next_tenure());
        tree.push(previous);
        Ok(Self { group, stream, previous, tree, roots, state, messages, tenure, time })
    }

    /// This tip as it is sent and stored.
    pub fn opening(&self) -> Opening {
        let Self { previous, roots, messages, tenure, time, .. } = *self;
        let (position, peaks) = (self.size(), self.tree.peaks());
        Opening { position, previous, peaks, roots, messages, tenure, time }
    }

    /// Moves past `slot`. Returns its header, and its entry's hashes unless it is withheld.
    pub fn append(&mut self, slot: &Slot) -> Result<(Header, Option<EntryHashes>), LinkFault> {
        self.append_decoded(slot, None)
    }

    /// Moves past `slots`. `None` if one does not decode or follow, which may leave it in between.
    pub fn append_all(&mut self, slots: &Slots) -> Option<()> {
        slots.encoded().try_for_each(|encoded| self.append_encoded(encoded).map(drop))
    }

    /// Moves past an encoded slot, and returns its header. `None` if it does not decode or follow.
    pub fn append_encoded(&mut self, encoded: &[u8]) -> Option<Header> {
        Some(self.append_decoded(&crate::decode(encoded).ok()?, Some(encoded)).ok()?.0)
    }

    /// As [`Self::append`]. With the bytes that `slot` was decoded from, it is not encoded again.
    pub(crate) fn append_decoded(
        &mut self,
        slot: &Slot,
        encoded: Option<&[u8]>,
    ) -> Result<(Header, Option<EntryHashes>), LinkFault> {
        if slot.time() < self.time {
            return Err(LinkFault::Time);
        }
        if !self.can_take(slot) {
            return Err(LinkFault::Roots);
        }
        match slot {
            Slot::Withheld { entry, changes, .. } => {
                Ok((self.push(slot.facts(), (None, *entry), changes), None))
            }
            Slot::Full { time, entry, changes } | Slot::Stripped { time, entry, changes, .. } => {
                if entry.is_stripped() != slot.purge().is_some() {
                    return Err(LinkFault::Text);
                }
                let class = entry.content.class();
                let hashes = match encoded.map(|slot| Slot::entry_within(slot, changes)) {
                    Some(encoded) => entry.hashes_of(encoded, self.group, self.stream),
                    None => entry.hashes(self.group, self.stream),
                };
                let facts = Facts { class, time: *time, author: hashes.author };
                Ok((self.push(facts, (Some(entry), hashes.entry), changes), Some(hashes)))
            }
        }
    }

    /// Whether `slot` lists only changes that it can make.
    fn can_take(&self, slot: &Slot) -> bool {
        let changes = slot.changes();
        let is_message = || slot.entry().is_none_or(|it| it.content.class() == Class::Message);
        let is_cited =
            || self.stream.is_channel() && changes.iter().all(RootChange::may_come_with_message);
        changes.is_empty() || (!is_message() || is_cited()) && self.roots.can_change_by(changes)
    }

    /// Moves past `skip`. After an error it may be left in between.
    pub fn skip(&mut self, skip: &Skip) -> Result<(), LinkFault> {
        let Skip { positions, subtrees, last, changes } = skip;
        if positions.start != self.size() || positions.is_empty() {
            return Err(LinkFault::Peaks);
        }
        let tree = std::mem::take(&mut self.tree).filled(positions.end - 1, subtrees);
        let (mut tree, roots) = (tree.ok_or(LinkFault::Peaks)?, self.roots.with(changes));
        match last {
            Last::Id(id) => {
                tree.push(*id);
                (self.tree, self.previous) = (tree, *id);
                (self.roots, self.state) = (roots, roots.digest());
            }
            Last::Header(header) if header.time < self.time => return Err(LinkFault::Time),
            Last::Header(header) => *self = Self::after(self.group, header, tree, roots)?,
        }
        Ok(())
    }

    /// Takes the entry, unless it is withheld, and its hash.
    pub(crate) fn push(
        &mut self,
        facts: Facts,
        (shown, entry): (Option<&Entry>, Hash),
        changes: &[RootChange],
    ) -> Header {
        if !changes.is_empty() {
            self.roots = self.roots.with(changes);
            self.state = self.roots.digest();
        }
        self.messages = Counts(self.messages).after(shown).0;
        // Unlike a seal, a loss slot is itself of the next tenure. Else it would take a lost position.
        self.tenure = shown.and_then(|it| it.content.begins()).unwrap_or(self.tenure);
        let header = self.next_header(facts, entry, self.tree.root());
        (self.previous, self.tenure, self.time) = (header.id(), header.next_tenure(), header.time);
        self.tree.push(self.previous);
        header
    }

    /// The header of a next commit that changes neither roots nor counts. `tree` is the root before it.
    pub fn next_header(&self, facts: Facts, entry: Hash, tree: Hash) -> Header {
        let Self { stream, previous, tenure, messages, state, .. } = *self;
        let (Facts { class, time, author }, position) = (facts, self.size());
        Header {
            stream,
            position,
            previous,
            tree,
            tenure,
            time,
            class,
            messages,
            state,
            author,
            entry,
        }
    }

    /// The group.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The stream.
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Whether the stream is neither the group-wide one nor a channel.
    pub fn is_circle(&self) -> bool {
        !self.is_group_wide() && !self.stream.is_channel()
    }

    /// Whether the stream is the group's own.
    pub fn is_group_wide(&self) -> bool {
        self.stream == self.group.stream()
    }

    /// The next position.
    pub fn size(&self) -> u64 {
        self.tree.size()
    }

    /// The last id, or zero.
    pub fn previous(&self) -> CommitId {
        self.previous
    }

    /// The tree over all ids so far.
    pub fn tree(&self) -> &Frontier {
        &self.tree
    }

    /// The roots after the last commit.
    pub fn roots(&self) -> &Roots {
        &self.roots
    }

    /// Messages and purges so far.
    pub fn messages(&self) -> u64 {
        self.counts().all()
    }

    /// As a header has them.
    pub fn counts(&self) -> Counts {
        Counts(self.messages)
    }

    /// Rises with each commit but a message, a purge or an admission. While it stays the same, only
    /// a purge has changed a row, so a reader who skips can keep the names that it has.
    pub fn edits(&self) -> u64 {
        self.size().saturating_sub(self.messages()).saturating_sub(self.roots.members)
    }

    /// The tenure that the next commit belongs to.
    pub fn tenure(&self) -> u32 {
        self.tenure
    }

    /// The last commit's time.
    pub fn time(&self) -> Time {
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Content, Entry, Profile, PublicKey, SecretKey, encode};

    #[test]
    fn passing_a_join_ends_where_hashing_it_does() {
        let (key, group) = (SecretKey::from_seed([1; 32]), GroupId::ZERO);
        let mut tip = Tip::start(group, group.stream(), 0);
        let homes = [None, Some(PublicKey([7; 32]))];
        let profiles =
            [0, 5, 127, 128, 200].map(|bytes| homes.map(|home| ("n".repeat(bytes), home)));
        for ((name, home), time) in profiles.into_iter().flatten().zip(1..) {
            let join =
                Content::join(group, group.stream(), &key, key.public(), Profile { name, home });
            let entry = Entry::sign(&key, group, group.stream(), [0; 16], time, join);
            let root = Hash([time as u8; 32]);
            let mut changes = vec![RootChange::Roster { root, members: time.into() }];
            changes.extend((time % 3 == 0).then_some(RootChange::Invites(root)));
            let (slot, mut opening) = (Slot::Full { time, entry, changes }, tip.opening());
            let id = tip.append(&slot).unwrap().0.id();
            opening.pass(&encode(&slot), id.into()).unwrap();
            assert_eq!(Opening { peaks: tip.tree.peaks(), ..opening }, tip.opening());
        }
    }
}
