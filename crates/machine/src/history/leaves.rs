//! Who has left a stream lately, in entries of format 2. Release 0.4.0 refused a join that they may
//! have signed before, so its logs can be applied only with this.

use guildhall_protocol::limits::{DEADLINE_S_MAX, LIFETIME_S};
use guildhall_protocol::{Content, Entry, FORMAT_2, PublicKey, Slot, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Began the salt of a join whose deadline was a guess.
const UNDATED: &[u8] = b"time";

/// It follows from the stream's slots. Replicas forget at different moments, but only what
/// [`Self::outdate`] no longer counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leaves {
    /// Each user's latest.
    by_user: OrdMap<PublicKey, Leave>,
    by_position: OrdMap<u64, PublicKey>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Leave {
    position: u64,
    /// No join that is signed after it has an earlier one.
    deadline: Time,
    /// The latest deadline of a join that was in time before it.
    until: Time,
}

impl Leaves {
    /// Whether `join` may have been signed before its author left.
    pub fn outdate(&self, join: &Entry, now: Time) -> bool {
        self.by_user.get(&join.author).is_some_and(|leave| {
            now <= leave.until && (join.salt.starts_with(UNDATED) || join.deadline < leave.deadline)
        })
    }

    pub fn note(&mut self, slot: &Slot, position: u64, now: Time) {
        let until = slot.time().saturating_add(DEADLINE_S_MAX);
        let is_leave = |it: &&Entry| it.content == Content::Leave && it.version <= FORMAT_2;
        if let Some(entry) = slot.entry().filter(|it| is_leave(it) && now <= until) {
            let deadline = entry.deadline.min(slot.time().saturating_add(LIFETIME_S));
            if let Some(last) =
                self.by_user.insert(entry.author, Leave { position, deadline, until })
            {
                self.by_position.remove(&last.position);
            }
            self.by_position.insert(position, entry.author);
        }
    }

    pub fn forget(&mut self, now: Time) {
        while let Some((position, user)) = self.first_expired(now) {
            self.by_position.remove(&position);
            self.by_user.remove(&user);
        }
    }

    pub fn first_expired(&self, now: Time) -> Option<(u64, PublicKey)> {
        self.by_position.get_min().copied().filter(|(_, user)| self.by_user[user].until < now)
    }

    /// How many rows the two maps hold.
    pub fn rows(&self) -> usize {
        2 * self.by_user.len()
    }

    /// The first position that is remembered.
    pub fn oldest(&self) -> Option<u64> {
        self.by_position.get_min().map(|(position, _)| *position)
    }
}
