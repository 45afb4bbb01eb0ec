//! One user's knowledge of one group, in three parts. The [`Finder`] knows who governs it, the
//! [`Reader`] what has been verified and delivered, and the [`Writes`] what is on its way.

mod branches;
mod crossings;
mod directory;
mod finder;
mod keeping;
pub mod queue;
mod reader;
mod turns;
mod writes;

use std::sync::{Arc, Weak};

use guildhall_protocol::{GroupId, Hint, InviteLink};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

pub use self::finder::Counts;
pub(crate) use self::finder::{Finder, Reports};
pub(crate) use self::reader::Reader;
pub(crate) use self::writes::{Sending, Writes};
use crate::group::directory::Directory;
use crate::group::turns::Turns;
use crate::record::{Record, Sight};
use crate::router::{Event, Id};
use crate::state::store::Kept;
use crate::{Client, GroupState};

/// A group, as one user knows it. Clones share that knowledge, and may be used at once.
#[derive(Clone)]
pub struct Group(Arc<Shared>);

struct Shared {
    client: Client,
    id: GroupId,
    knowledge: Mutex<Knowledge>,
    kept: Mutex<Option<Arc<Kept>>>,
    probes: Arc<Turns>,
    receipt_checks: Arc<Turns>,
    repeats: Arc<Turns>,
    /// Its name with the router.
    route: Id,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.client.dispatcher().tell(self.route, Event::Forget);
    }
}

pub(crate) struct WeakGroup(Weak<Shared>);

impl WeakGroup {
    pub fn upgrade(&self) -> Option<Group> {
        self.0.upgrade().map(Group)
    }
}

/// One lock holds all three. A loss changes the chain and the heads in one step, and a saved state
/// is one cut of them.
pub(crate) struct Knowledge {
    pub finder: Finder,
    pub reader: Reader,
    pub writes: Writes,
}

impl Group {
    pub(crate) fn new(client: Client, state: GroupState) -> Self {
        let chain = state.chain.filter(|chain| chain.group() == state.id);
        let directory = Directory::new(chain, state.least_tenure, state.card, state.hints);
        let knowledge = Mutex::new(Knowledge {
            finder: Finder::new(&client, directory, state.silences),
            reader: Reader::new(
                state.heads.into(),
                state.cursors,
                state.follows,
                state.losses,
                state.markers,
            ),
            writes: Writes { record: state.record, erased: state.erased, ..Writes::default() },
        });
        let (id, route) = (state.id, client.dispatcher().new_id());
        let (kept, probes, receipt_checks, repeats) = Default::default();
        Self(Arc::new(Shared {
            client,
            id,
            knowledge,
            kept,
            probes,
            receipt_checks,
            repeats,
            route,
        }))
    }

    /// The group's id.
    pub fn id(&self) -> GroupId {
        self.0.id
    }

    /// The user's client.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// What to store, for [`Client::restore`].
    pub fn state(&self) -> GroupState {
        let Knowledge { finder: Finder { directory, sources, .. }, reader, writes } =
            &mut *self.knowledge();
        let Reader { heads, cursors, follows, losses, markers, rewinds, .. } = reader;
        directory.share_card(self.client());
        GroupState {
            id: self.id(),
            least_tenure: directory.least_tenure,
            chain: directory.chain.as_deref().cloned(),
            card: directory.card.clone(),
            hints: directory.hints_with(self.client().options().home.as_ref()),
            heads: heads.store(),
            cursors: cursors.clone(),
            follows: follows.clone(),
            losses: losses.clone(),
            record: writes.record.clone(),
            markers: markers.clone(),
            silences: sources.silences.clone(),
            erased: writes.erased.clone(),
            rewinds: rewinds.clone(),
        }
    }

    pub(crate) fn knowledge(&self) -> MutexGuard<'_, Knowledge> {
        self.0.knowledge.lock()
    }

    pub(crate) fn finder(&self) -> MappedMutexGuard<'_, Finder> {
        MutexGuard::map(self.knowledge(), |it| &mut it.finder)
    }

    pub(crate) fn reader(&self) -> MappedMutexGuard<'_, Reader> {
        MutexGuard::map(self.knowledge(), |it| &mut it.reader)
    }

    pub(crate) fn writes(&self) -> MappedMutexGuard<'_, Writes> {
        MutexGuard::map(self.knowledge(), |it| &mut it.writes)
    }

    /// Gives `job` the record, with what is known of losses at the same moment.
    pub(crate) fn with_record<T>(&self, job: impl FnOnce(&mut Record, Sight<'_>) -> T) -> T {
        let Knowledge { finder, reader, writes } = &mut *self.knowledge();
        let (chain, numberings) = (finder.directory.chain.as_deref(), &reader.losses.numberings);
        job(&mut writes.record, Sight { chain, numberings })
    }

    pub(crate) fn repeats(&self) -> &Arc<Turns> {
        &self.0.repeats
    }

    pub(crate) fn probes(&self) -> &Arc<Turns> {
        &self.0.probes
    }

    pub(crate) fn receipt_checks(&self) -> &Arc<Turns> {
        &self.0.receipt_checks
    }

    pub(crate) fn downgrade(&self) -> WeakGroup {
        WeakGroup(Arc::downgrade(&self.0))
    }

    pub(crate) fn route(&self) -> Id {
        self.0.route
    }
}

impl Client {
    /// A group known only by its id, and by servers that may know more. Nothing is sent yet.
    pub fn group(&self, id: GroupId, hints: &[Hint]) -> Group {
        self.restore(GroupState::new(id, 0, hints))
    }

    /// The group that `link` invites to. Nothing is sent yet.
    pub fn invited(&self, link: &InviteLink) -> Group {
        let group = self.restore(GroupState::new(link.group, link.tenure, &link.hints));
        group.want(link);
        group
    }

    /// A group as [`Group::state`] left it. Nothing is sent yet.
    pub fn restore(&self, state: GroupState) -> Group {
        Group::new(self.clone(), state)
    }
}
