//! Notes each row of a lease that changes, for the servers that have asked about it.

use std::sync::Arc;

use guildhall_machine::{Leases, View, diff};
use guildhall_tenure::lease::Journal;

/// Which rows have changed, up to the tables that this replica last answered from.
pub struct Answering {
    pub journal: Journal,
    seen: Vec<Leases>,
}

impl Answering {
    pub fn new(logs: usize, random: u64) -> Self {
        Self { journal: Journal::new(random), seen: vec![Leases::default(); logs] }
    }

    pub fn move_to(&mut self, views: &[Arc<View>]) {
        for (old, new) in self.seen.iter_mut().zip(views.iter().map(|it| &it.leases)) {
            let holders =
                diff(&old.holders, &new.holders).flat_map(|it| it.1.into_iter().chain(it.2));
            let standbys =
                diff(&old.standbys, &new.standbys).flat_map(|it| it.1.into_iter().chain(it.2));
            let witnesses = diff(&old.witnesses, &new.witnesses).map(|it| *it.0);
            let mut ids = Vec::from_iter(
                holders.map(|it| it.id).chain(standbys.map(|it| it.id)).chain(witnesses),
            );
            ids.dedup();
            ids.into_iter().for_each(|id| self.journal.note(id.name));
            *old = new.clone();
        }
    }
}
