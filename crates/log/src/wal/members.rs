//! The memberships in the log, and which of them is known to be committed.

use tokio::sync::watch;

use super::{Change, Wal};
use crate::entry::{Mark, count_through};
use crate::membership::{Memberships, Placed};

impl Wal {
    /// They may not be synced yet.
    pub fn memberships(&self) -> Memberships {
        self.memberships.borrow().clone()
    }

    pub fn switched_on(&self) -> u32 {
        self.memberships.borrow().committed.membership.switched_on
    }

    pub fn watch_memberships(&self) -> watch::Receiver<Memberships> {
        self.memberships.subscribe()
    }

    pub fn is_sole_voter(&self) -> bool {
        self.memberships.borrow().newest().membership.voters.iter().eq([&self.replica])
    }

    pub fn founding(&self) -> Placed {
        self.state.lock().founding.clone()
    }

    /// Takes the `founding` membership that the peers agree on. An empty disk has only its config's.
    pub fn found(&self, founding: Option<&Placed>) {
        let Some(founding) = founding.filter(|it| **it != self.founding()) else { return };
        self.change(|state| {
            state.founding = founding.clone();
            self.memberships.send_modify(|it| it.committed = founding.clone());
            state.queue.push_back(Change::Membership(founding.clone()));
        });
    }

    /// This many entries are committed. A membership among them is saved as such, or a start of all
    /// voters would wait for one that they have voted out.
    pub fn note_committed(&self, count: u64) {
        if self.memberships.borrow().pending.is_some() {
            self.change(|state| {
                if self.change_memberships(|it| it.commit(count)) {
                    state.queue.push_back(Change::Membership(self.memberships().committed));
                }
            });
        }
    }

    /// A peer's state has been saved.
    pub fn install(&self, mark: &Mark) {
        self.change_memberships(|it| {
            it.install(count_through(mark.position), mark.membership.clone())
        });
    }

    /// Returns whether anything changed.
    pub(super) fn change_memberships(&self, change: impl FnOnce(&mut Memberships)) -> bool {
        self.memberships.send_if_modified(|memberships| {
            let before = memberships.clone();
            change(memberships);
            *memberships != before
        })
    }
}
