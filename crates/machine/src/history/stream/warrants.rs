//! Finds a stream's warrants and its members' first stays, in indexes that earlier releases did not keep.

use guildhall_protocol::{Due, Entry, Grantor, PublicKey, Right, Slot, Slots, Source, Warrants};

use super::Stream;
use crate::history::{Archive, BLOCK_SLOTS, Reach, ReadError, Reader, blocks_of, stored_slot};

/// Gives `note` each entry of a block that is no message, and its position.
fn note_all(block: u64, slots: &Slots, mut note: impl FnMut(&Entry, u64)) {
    for (position, encoded) in (block * BLOCK_SLOTS..).zip(slots.encoded()) {
        if Slot::message_time(encoded).is_none()
            && let Some(entry) = stored_slot(encoded).entry()
        {
            note(entry, position);
        }
    }
}

impl Stream {
    pub(super) fn shared_warrants(&self) -> Due {
        Due::in_tail(self.tip().group(), self.tip().stream())
    }

    /// Builds both indexes in one pass over the history. A damaged block must not keep the server from
    /// starting, so it is left until a warrant cannot be found without it.
    pub fn recall_indexes(&mut self, archive: &Archive) {
        let (mut warrants, mut unread, all) = (Warrants::default(), Vec::new(), 0..self.size());
        let (reader, mut ledger) = (Reader::new(self, archive, Reach::Bulk), self.ledger.clone());
        for (block, piece) in blocks_of(&all).zip(reader.pieces(all.clone())) {
            match piece {
                Ok(slots) => note_all(block, &slots, |entry, position| {
                    warrants.note(entry, position);
                    ledger.recall_stay(entry, position);
                }),
                Err(_) => unread.push(block),
            }
        }
        (self.warrants, self.ledger) = (warrants, ledger);
        self.unread = unread.into_iter().map(|block| (block, ())).collect();
    }

    /// Where the first stay of `user` began, unless that is their present one. A block that was not
    /// read may hold anyone's, so this errs towards the earlier.
    pub fn first_stay(&self, user: &PublicKey) -> Option<u64> {
        let unread = self.unread.get_min().map(|(block, ())| block * BLOCK_SLOTS);
        self.state().turns.get(user).map(|it| it.first_joined).into_iter().chain(unread).min()
    }

    /// The first entry that gave each right.
    pub(crate) fn titles(&self) -> impl Iterator<Item = &Entry> {
        self.warrants.entries.values().map(|source| &source.1)
    }

    /// Whether an heir of this circle at `position` has a warrant, given the group-`wide` stream.
    pub(crate) fn allows_heir(&self, position: u64, wide: &Self) -> bool {
        self.warrants.allows_heir(self.shared_warrants(), position, &wide.warrants)
    }

    /// Whether that is so of every heir that it has had.
    pub(crate) fn warrants_its_heirs(&self, wide: &Self) -> bool {
        self.warrants.warrants_its_heirs(self.shared_warrants(), &wide.warrants)
    }
}

impl Grantor for Reader<'_> {
    type Error = ReadError;

    fn index(&self) -> &Warrants {
        &self.stream.warrants
    }

    fn first(&self, right: Right) -> Result<Option<Source>, ReadError> {
        if let Some(source) = self.index().entries.get(&right) {
            return Ok(Some(source.clone()));
        }
        let state = self.stream.state();
        let position = match right {
            Right::Joined(user) => {
                let earlier = state.turns.get(&user).map(|it| it.first_joined);
                earlier.or(state.roster.get(&user).map(|it| it.joined))
            }
            _ => self.index().grounds.get(&right).copied(),
        };
        let mut read = Warrants::default();
        if let Some(position) = position {
            self.slot(position)?.entry().inspect(|entry| read.keep(entry, position));
        } else {
            for &block in self.stream.unread.keys() {
                note_all(block, &self.block(block)?.slots, |entry, at| read.keep(entry, at));
            }
        }
        Ok(read.entries.remove(&right))
    }
}

impl Reader<'_> {
    /// The warrants that are `due` with `slots`, which lie before `end`. `wide` is the group-wide stream.
    pub fn warrants<'a>(
        &self,
        (due, wide): (Due, &Stream),
        slots: impl IntoIterator<Item = &'a Slots>,
        end: u64,
    ) -> Result<Vec<Entry>, ReadError> {
        let [own, wide] = [self.stream, wide].map(|it| Reader::new(it, self.archive, self.reach));
        due.select((&own, &wide), &due.rights_in(slots), end)
    }
}
