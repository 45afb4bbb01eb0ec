//! One group's file in a profile, as the library's store. It adds only the group's name.

use std::io;
use std::sync::Arc;

use guildhall_client::{Group, GroupState};
use guildhall_protocol::GroupId;
use parking_lot::Mutex;

use crate::failure::{Failure, Outcome};
use crate::store::{SavedGroup, Store};

/// See the module.
#[derive(Clone)]
pub struct GroupFile {
    profile: Store,
    id: GroupId,
    naming: Arc<Mutex<Naming>>,
}

#[derive(Default)]
struct Naming {
    /// Set once this run has seen it, with the size of the group-wide stream then.
    seen: Option<(String, u64)>,
    /// From where this run has given that stream's history up.
    rewind: Option<u64>,
}

impl GroupFile {
    pub fn new(profile: Store, id: GroupId) -> Self {
        Self { profile, id, naming: Arc::default() }
    }

    /// Notes the name that the group had after so many `commits`.
    pub fn name(&self, name: &str, commits: u64) {
        self.naming.lock().seen = Some((name.into(), commits));
    }

    /// Saves `group`, which is kept in this.
    pub fn save(&self, group: &Group) -> Outcome {
        let wide = group.rewinds().into_iter().filter(|it| it.0 == self.id.stream());
        self.naming.lock().rewind = wide.map(|(_, position)| position).min();
        group.persist().map_err(Failure::local)
    }
}

fn to_io(failure: Failure) -> io::Error {
    io::Error::other(failure.cause)
}

impl guildhall_client::Store for GroupFile {
    fn read(&self) -> io::Result<Option<GroupState>> {
        Ok(self.profile.group(self.id).map_err(to_io)?.map(|saved| saved.state))
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        let update = |saved: Option<SavedGroup>| {
            let (state, named) = saved.map(|it| (it.state, (it.name, it.named_at))).unzip();
            let Naming { seen, rewind } = &*self.naming.lock();
            // Another command may have saved a later name since this one looked.
            let latest = named.into_iter().chain(seen.clone()).max_by_key(|(_, at)| *at);
            let (name, at) = latest.unwrap_or_default();
            SavedGroup { name, named_at: at.min(rewind.unwrap_or(at)), state: change(state) }
        };
        self.profile.update_group(self.id, update).map_err(to_io)
    }
}
