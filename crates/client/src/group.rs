//! One user's knowledge of one group.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::RemoteHandle;
use guildhall_host::{Lane, Route};
use guildhall_protocol::limits::{HINTS_MAX, PAGE_SLOTS_MAX};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Attestation, Card, Chain, GroupId, Hash, Hint, InviteLink, Lookup, Markers, PublicKey, Relayed,
    Request, Signed, Statement, StreamId, Tenure, Time,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::asked::AskedSources;
use crate::cursor::Cursors;
use crate::directory::Directory;
use crate::heads::Heads;
use crate::losses::Losses;
use crate::outgoing::Items;
use crate::progress::{Cursor, Progress};
use crate::queue::Queue;
use crate::router::{Event, Id, Way};
use crate::store::Kept;
use crate::time::AuthorityTime;
use crate::turns::Turns;
use crate::{Client, Error, Fault, GroupState, Incident, Link};

/// Incidents kept until they are taken. The oldest make way.
const INCIDENTS_MAX: usize = 32;
const WITNESS_LIMIT: Duration = Duration::from_secs(2);

/// A group, as one user knows it. Clones share that knowledge, and may be used at once.
#[derive(Clone)]
pub struct Group(Arc<Shared>);

struct Shared {
    client: Client,
    id: GroupId,
    knowledge: Mutex<Knowledge>,
    probes: Arc<Turns>,
    receipt_checks: Arc<Turns>,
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

/// The last fault on each way, and those of the sources in the last round.
#[derive(Clone, Default)]
pub(crate) struct Reports {
    ways: [Option<Incident>; 2],
    pub sources: Vec<Incident>,
}

impl Reports {
    pub fn of(&mut self, way: Way) -> &mut Option<Incident> {
        &mut self.ways[way as usize]
    }
}

/// What an outbox's task and its users tell each other.
#[derive(Default)]
pub(crate) struct Sending {
    pub wake: Notify,
    pub problem: watch::Sender<Option<Error>>,
}

pub(crate) struct Knowledge {
    pub directory: Directory,
    pub sources: AskedSources,
    pub heads: Heads,
    pub cursors: Cursors,
    /// How often [`Group::clear_cursors`] has been called.
    pub clearings: u64,
    /// See [`Group::rewinds`].
    pub rewinds: Vec<(StreamId, u64)>,
    pub losses: Losses,
    /// How often the chain has crossed a loss in this run.
    pub breaks: u64,
    pub counts: Counts,
    /// The user's own writes that have no verdict yet.
    pub writes: Weak<Mutex<Queue>>,
    pub outbox: Items,
    /// With the outbox's task, once it is in use.
    pub sending: Option<(Arc<Sending>, RemoteHandle<()>)>,
    pub markers: Markers,
    /// Tells inboxes that the user has made a commit here, or opened a session.
    pub acted: Option<watch::Sender<()>>,
    pub kept: Option<Arc<Kept>>,
    /// What the router's errands have met since a request was last answered.
    pub reports: Reports,
    /// Each source of the last round that had a chain, with its number of records.
    pub shown: Vec<(Arc<Link>, u32)>,
    /// What the home wants the authority to sign, and which of its replicas does.
    pub challenge: Option<(Attestation, usize)>,
    /// The record of the last tenure that the home has brought an answer of.
    pub known_to_home: Option<Hash>,
    /// Where the router takes the authority to be.
    announced: Option<(Tenure, Arc<Link>)>,
    /// The last one signed, which most requests can use as it is.
    lookup: Option<Signed<Lookup>>,
    pub time: AuthorityTime,
    /// The most slots that a read asks for. It is lowered for a link too slow for a whole page.
    pub page_slots_max: u32,
    /// Of all long replies, whole or not.
    pub bytes_heard: u64,
    incidents: VecDeque<Incident>,
}

/// What a [`Group`] has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Requests made for the authority, with their retries and redirects.
    pub attempts: u64,
    /// Those, and requests for the chain. Asking a second replica does not count again.
    pub round_trips: u64,
    /// Bytes of the frames received.
    pub received_bytes: u64,
}

impl Group {
    pub(crate) fn new(client: Client, state: GroupState) -> Self {
        let GroupState { id, least_tenure, chain, card, hints, heads, cursors, losses, .. } = state;
        let chain = chain.filter(|chain| chain.group() == id);
        let mut sources = AskedSources::default();
        sources.silences = state.silences;
        let knowledge = Mutex::new(Knowledge {
            directory: Directory::new(chain, least_tenure, card, hints),
            sources,
            heads: heads.into(),
            cursors,
            clearings: 0,
            rewinds: Vec::new(),
            losses,
            breaks: 0,
            counts: Counts::default(),
            writes: Weak::new(),
            outbox: state.outbox,
            sending: None,
            markers: state.markers,
            acted: None,
            kept: None,
            reports: Reports::default(),
            shown: Vec::new(),
            challenge: None,
            known_to_home: None,
            announced: None,
            lookup: None,
            time: AuthorityTime::new(client.clock()),
            page_slots_max: PAGE_SLOTS_MAX,
            bytes_heard: 0,
            incidents: VecDeque::new(),
        });
        let route = client.dispatcher().new_id();
        let (probes, receipt_checks) = Default::default();
        Self(Arc::new(Shared { client, id, knowledge, probes, receipt_checks, route }))
    }

    /// The group's id.
    pub fn id(&self) -> GroupId {
        self.0.id
    }

    /// The user's client.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// The longest chain verified so far. [`Group::locate`] brings it up to date.
    pub fn chain(&self) -> Option<Arc<Chain>> {
        self.knowledge().directory.chain.clone()
    }

    /// The authority's name and addresses, as it signed them.
    pub fn card(&self) -> Option<Card> {
        self.knowledge().directory.card.as_ref().map(|card| card.value.clone())
    }

    /// Adds a server that may know the chain. Requests that are under way use it too.
    pub fn add_hint(&self, hint: Hint) {
        if self.knowledge().directory.add_hint(hint) {
            self.announce_change();
            self.tell_router(Event::Hinted);
        }
    }

    /// What to store, for [`Client::restore`].
    pub fn state(&self) -> GroupState {
        let Knowledge {
            directory, heads, cursors, rewinds, losses, outbox, markers, sources, ..
        } = &mut *self.knowledge();
        directory.share_card(self.client());
        GroupState {
            id: self.id(),
            least_tenure: directory.least_tenure,
            chain: directory.chain.as_deref().cloned(),
            card: directory.card.clone(),
            hints: directory.hints_with(self.client().options().home.as_ref()),
            heads: heads.store(),
            cursors: cursors.clone(),
            losses: losses.clone(),
            outbox: outbox.clone(),
            markers: markers.clone(),
            silences: sources.silences.clone(),
            rewinds: rewinds.clone(),
        }
    }

    /// Sets the next position that the next session delivers of `stream`. With `None` the stream
    /// counts as unread, like one that the user has just entered. The verified heads stay, so a
    /// rollback is still caught.
    pub fn set_cursor(&self, stream: StreamId, next: Option<u64>) {
        let progress = next.map(Cursor::at).map_or(Progress::Unread, Progress::At);
        self.knowledge().cursors.set(stream, progress);
    }

    /// Whether a session has been opened, so that a stream with no cursor is a new one.
    pub fn has_been_read(&self) -> bool {
        self.knowledge().cursors.is_resumed()
    }

    /// How far `stream` has been delivered, for an application that stores this apart.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.knowledge().cursors.get(stream)
    }

    /// Puts back what [`Group::cursor`] gave.
    pub fn restore_cursor(&self, stream: StreamId, cursor: Cursor) {
        self.knowledge().cursors.set(stream, Progress::At(cursor.sane()));
    }

    /// Puts back the last [`Cursor::messages`] of a stream whose cursor went with the user's
    /// removal. If they return, it goes on from there.
    pub fn restore_left(&self, stream: StreamId, next: u64) {
        self.knowledge().cursors.set(stream, Progress::Left(Cursor::at(next)));
    }

    /// Forgets every read position, so that the next session starts with first screens. A session
    /// that is open goes on as before, but no longer moves the group's cursors.
    pub fn clear_cursors(&self) {
        let knowledge = &mut *self.knowledge();
        knowledge.cursors = Cursors::default();
        knowledge.clearings += 1;
    }

    /// What its requests have cost.
    pub fn counts(&self) -> Counts {
        self.knowledge().counts
    }

    /// Takes the latest faults of servers, including those that were worked around.
    pub fn take_incidents(&self) -> Vec<Incident> {
        self.knowledge().incidents.drain(..).collect()
    }

    pub(crate) fn knowledge(&self) -> MutexGuard<'_, Knowledge> {
        self.0.knowledge.lock()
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

    pub(crate) fn tell_router(&self, event: Event) {
        self.client().dispatcher().tell(self.route(), event);
    }

    /// The last tenure, and a way to its server.
    pub(crate) fn location(&self) -> Option<(Tenure, Arc<Link>)> {
        self.knowledge().location(self.client())
    }

    /// Moves on from `link` to the authority's next known addresses, for the next try.
    pub(crate) fn try_other_addresses(&self, link: &Arc<Link>) {
        let knowledge = &mut *self.knowledge();
        knowledge.directory.authority_failed(self.client(), link);
        if knowledge.announced.as_ref().is_some_and(|(_, it)| Arc::ptr_eq(it, link))
            && let Some((_, next)) = knowledge.location(self.client())
        {
            knowledge.announced.iter_mut().for_each(|(_, it)| *it = next.clone());
        }
    }

    pub(crate) fn challenged(&self, wanted: Attestation, replica: usize) {
        self.knowledge().challenge = Some((wanted, replica));
        self.tell_router(Event::Challenged);
    }

    pub(crate) fn count_attempt(&self) {
        let counts = &mut self.knowledge().counts;
        counts.attempts += 1;
        counts.round_trips += 1;
    }

    /// Tells `home` how much of the chain the user has, and whom it may ask for more.
    pub(crate) fn lookup(&self, home: PublicKey) -> Signed<Lookup> {
        let Knowledge { directory, lookup: last, .. } = &mut *self.knowledge();
        let ((known, record), tenure) = (directory.held_for_home(), directory.tenure());
        let hints = directory.sources().take(HINTS_MAX).cloned().collect();
        let lookup = Lookup {
            user: self.client().user(),
            home,
            group: self.id(),
            known,
            tenure,
            last: record,
            hints,
            certificate: self.client().keyring().credential(),
        };
        last.take_if(|last| last.value != lookup);
        last.get_or_insert_with(|| self.client().key().sign(lookup)).clone()
    }

    pub(crate) fn via_home(&self, home: PublicKey, request: Relayed) -> Request {
        Request::ViaHome { lookup: self.lookup(home), request, time_left_ms: u32::MAX, chain: None }
    }

    /// Tells the router if the authority has moved.
    pub(crate) fn announce_change(&self) {
        let knowledge = &mut *self.knowledge();
        let now = knowledge.location(self.client());
        let place = |it: &Option<(Tenure, Arc<Link>)>| {
            it.as_ref().map(|(tenure, link)| (tenure.record, Arc::as_ptr(link)))
        };
        let is_located = now.is_some();
        if place(&now) != place(&knowledge.announced) {
            knowledge.announced = now;
            self.tell_router(Event::Moved { is_located });
        }
    }

    pub(crate) fn note_incident(&self, server: PublicKey, fault: &Fault) {
        let incident = Incident { server, fault: fault.clone() };
        let incidents = &mut self.knowledge().incidents;
        if !incidents.contains(&incident) {
            if incidents.len() == INCIDENTS_MAX {
                incidents.pop_front();
            }
            incidents.push_back(incident);
        }
    }

    /// Shows a server that seems to be behind the whole chain, and perhaps a head that it signed.
    /// Nothing depends on its answer.
    pub(crate) async fn witness(self, link: Arc<Link>, statement: Option<Signed<Statement>>) {
        let request = {
            let Directory { chain, card, .. } = &self.knowledge().directory;
            let Some(chain) = chain else { return };
            Request::Witness { group: self.id(), chain: chain.part(0, card.clone()), statement }
        };
        self.tell(&link, &request).await;
    }

    /// Sends a request on whose answer nothing depends.
    pub(crate) async fn tell(&self, link: &Arc<Link>, request: &Request) {
        let _ =
            timeout(WITNESS_LIMIT, link.call(Route::Client, Lane::Live, request.to_bytes())).await;
        self.client().dispatcher().release(link);
    }

    /// The best guess at the authority's time.
    pub(crate) fn guess_time(&self) -> Time {
        self.knowledge().time.guess()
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

impl Knowledge {
    fn location(&mut self, client: &Client) -> Option<(Tenure, Arc<Link>)> {
        Some((*self.directory.usable()?.current(), self.directory.authority(client)?))
    }

    /// Drops the incidents of the lies that are `explained` otherwise.
    pub fn excuse(&mut self, explained: impl Fn(&Lie) -> bool) {
        self.incidents.retain(|it| !matches!(&it.fault, Fault::Lied(lie) if explained(lie)));
    }

    /// Drops the incidents of a home that the roster did not name.
    pub fn excuse_home(&mut self) {
        self.incidents.retain(|it| it.fault != Fault::WrongHome);
    }

    /// Notes a time that was signed in answer to a request.
    pub fn set_time(&mut self, time: Time) {
        self.time.set(time);
    }
}
