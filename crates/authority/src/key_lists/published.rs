//! A home's list of the users whose key or home has changed, and how far each reader has got in it.

use std::collections::BTreeMap;

use guildhall_machine::{Vaults, diff};
use guildhall_protocol::{KeyChange, PublicKey};
use guildhall_replica::peer::KeyCursor;
use tokio::time::Instant;

use super::{HOLD, SPREAD_LIMIT};

#[derive(Default)]
pub struct Published {
    /// Names this numbering of the changes, which each process makes for itself. And when it began.
    pub run: Option<(u64, Instant)>,
    pub seen: Vaults,
    pub changes: BTreeMap<u64, KeyChange>,
    pub numbers: BTreeMap<PublicKey, u64>,
    pub last: u64,
    pub digest: u64,
    /// By server and process: how far it has acted on the list, and when it said so.
    pub readers: BTreeMap<(PublicKey, u64), (u64, Instant)>,
}

impl Published {
    /// Returns whether the list has changed.
    pub fn follow(&mut self, vaults: &Vaults, home: PublicKey) -> bool {
        let (seen, before) = (std::mem::replace(&mut self.seen, vaults.clone()), self.digest);
        for (user, old, new) in diff(seen.rows(), vaults.rows()) {
            let [old, new] = [old, new].map(|vault| vault?.change_at(home));
            if old == new {
                continue;
            }
            if let Some(old) = self.numbers.remove(user).and_then(|it| self.changes.remove(&it)) {
                self.digest = self.digest.wrapping_sub(old.digest());
            }
            if let Some(new) = new {
                (self.last, self.digest) = (self.last + 1, self.digest.wrapping_add(new.digest()));
                self.numbers.insert(*user, self.last);
                self.changes.insert(self.last, new);
            }
        }
        self.digest != before
    }

    /// Where a reader is in this numbering. One who has all from another process need not start again.
    pub fn place_of(&self, cursor: KeyCursor) -> u64 {
        match self.run {
            _ if cursor.digest == self.digest => self.last,
            Some((run, _)) if run == cursor.run => cursor.after.min(self.last),
            _ => 0,
        }
    }

    pub fn forget_readers_who_left(&mut self) {
        self.readers.retain(|_, (_, at)| at.elapsed() < HOLD + SPREAD_LIMIT);
    }
}
