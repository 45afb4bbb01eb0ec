//! One replica's copies of homes' lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{Hint, KeyChange, PublicKey, path_start};
use guildhall_replica::peer::KeyCursor;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{KeyLogs, RETRY_AFTER};

/// In all lists together. The users of a home whose list does not fit are asked about one by one.
const CHANGES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Followed {
    pub list: Mutex<List>,
    /// Ends a pause between two calls.
    pub hurry: Notify,
}

#[derive(Default)]
pub struct List {
    pub changes: BTreeMap<[u8; 8], KeyChange>,
    pub cursor: KeyCursor,
    /// The home has said that this is all, and has not failed since.
    pub is_current: bool,
    pub has_overflowed: bool,
    /// When it last failed a call, and whether by silence.
    pub failure: Option<(Instant, bool)>,
}

/// What this replica can say of a user without a call.
#[derive(Default)]
pub struct Standing {
    pub change: Option<KeyChange>,
    /// Whether the home has no later word.
    pub is_current: bool,
    /// Whether such a word would be kept, and is on its way.
    pub is_followed: bool,
}

impl List {
    pub fn take(&mut self, changes: &[KeyChange], is_from_start: bool, room: usize) {
        if is_from_start {
            (self.changes, self.cursor.digest, self.has_overflowed) = (BTreeMap::new(), 0, false);
        }
        self.is_current &= !is_from_start;
        self.has_overflowed |= changes.len() > room;
        for change in changes.iter().take(room) {
            let old = self.changes.insert(change.user, *change).map_or(0, |it| it.digest());
            self.cursor.digest = self.cursor.digest.wrapping_sub(old).wrapping_add(change.digest());
        }
    }
}

impl KeyLogs {
    pub fn lists_of(&self, home: PublicKey) -> Vec<Arc<Followed>> {
        let followed = self.followed.read();
        let from = followed.range(Hint { server: home, addresses: Vec::new() }..);
        from.take_while(|(hint, _)| hint.server == home).map(|(_, it)| it.clone()).collect()
    }

    /// Addresses at which `home` is being heard.
    pub fn working_hint(&self, home: PublicKey) -> Option<Hint> {
        let followed = self.followed.read();
        let from = followed.range(Hint { server: home, addresses: Vec::new() }..);
        let mut own = from.take_while(|(hint, _)| hint.server == home);
        own.find(|(_, it)| it.list.lock().is_current).map(|(hint, _)| hint.clone())
    }

    pub fn standing(&self, home: PublicKey, user: &PublicKey) -> Standing {
        let (user, mut standing) = (path_start(user), Standing::default());
        for followed in self.lists_of(home) {
            let list = followed.list.lock();
            standing.change = list.changes.get(&user).copied().or(standing.change);
            standing.is_followed |= !list.has_overflowed;
            if list.is_current && !list.has_overflowed {
                let change = list.changes.get(&user).copied();
                return Standing { change, is_current: true, is_followed: true };
            }
        }
        standing
    }

    /// When the home at these addresses last failed a call, and whether by silence. It has its list try again.
    pub fn failure_at(&self, hint: &Hint) -> Option<(Instant, bool)> {
        let followed = self.followed.read().get(hint)?.clone();
        let failure = followed.list.lock().failure?;
        if failure.0.elapsed() >= RETRY_AFTER {
            followed.hurry.notify_one();
        }
        Some(failure)
    }

    /// Notes how a call beside the list's own has gone.
    pub fn note_call(&self, hint: &Hint, failure: Option<(Instant, bool)>) {
        let Some(followed) = self.followed.read().get(hint).cloned() else { return };
        let mut list = followed.list.lock();
        if list.is_current {
            return;
        }
        list.failure = failure;
        if failure.is_none() {
            followed.hurry.notify_one();
        }
    }

    pub fn room(&self) -> usize {
        let held: usize =
            self.followed.read().values().map(|it| it.list.lock().changes.len()).sum();
        CHANGES_MAX.saturating_sub(held)
    }

    /// Has the lists of `home` that are not current try again now. Returns whether any is yet to.
    pub fn hurry(&self, home: PublicKey, since: Instant) -> bool {
        let lists = self.lists_of(home);
        let is_untried = |it: &&Arc<Followed>| it.list.lock().failure.is_none_or(|it| it.0 < since);
        lists.iter().all(|it| !it.list.lock().is_current)
            && lists.iter().filter(is_untried).map(|it| it.hurry.notify_one()).count() > 0
    }
}
