//! One user's knowledge of one group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Lane, Route};
use guildhall_protocol::limits::HINTS_MAX;
use guildhall_protocol::{
    Card, Chain, GroupId, Hint, Lookup, Problem, PublicKey, Relayed, Request, Signed, Statement,
    StreamId, Time,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::cursor::{Cursor, Cursors};
use crate::directory::Directory;
use crate::heads::Heads;
use crate::{Client, Fault, GroupState, Incident, Link};

/// Incidents kept until they are taken. The oldest make way.
const INCIDENTS_MAX: usize = 32;
/// How long requests go direct first after the home failed.
const HOME_REST: Duration = Duration::from_secs(30);
/// The same, after a fault that waiting is unlikely to mend.
const HOME_REST_LONG: Duration = Duration::from_secs(600);
/// How long a signed time may be counted forward from.
const TIME_FRESH: Duration = Duration::from_secs(60);
const WITNESS_LIMIT: Duration = Duration::from_secs(2);

/// A group, as one user knows it. Clones share that knowledge, and may be used at once.
#[derive(Clone)]
pub struct Group(Arc<Shared>);

struct Shared {
    client: Client,
    id: GroupId,
    knowledge: Mutex<Knowledge>,
    /// Wakes running requests when the directory changes.
    changed: watch::Sender<()>,
}

pub(crate) struct Knowledge {
    pub directory: Directory,
    pub heads: Heads,
    pub cursors: Cursors,
    /// See [`Group::rewinds`].
    pub rewinds: Vec<(StreamId, u64)>,
    pub counts: Counts,
    pub home_rests_until: Option<Instant>,
    /// Calls that have failed since one last worked. All requests share the count, or in a long
    /// outage each new one would begin with quick tries again.
    pub failures: u32,
    /// The last one signed, which most requests can use as it is.
    lookup: Option<Signed<Lookup>>,
    /// The authority's last signed time, and when it arrived.
    time: Option<(Time, Instant)>,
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
        let GroupState { id, least_tenure, chain, card, hints, heads, cursors } = state;
        let chain = chain.filter(|chain| chain.group() == id);
        let knowledge = Mutex::new(Knowledge {
            directory: Directory::new(chain, least_tenure, card, hints),
            heads: heads.into(),
            cursors,
            rewinds: Vec::new(),
            counts: Counts::default(),
            home_rests_until: None,
            failures: 0,
            lookup: None,
            time: None,
            incidents: VecDeque::new(),
        });
        Self(Arc::new(Shared { client, id, knowledge, changed: watch::Sender::new(()) }))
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
            self.0.changed.send_replace(());
        }
    }

    /// What to store, for [`Client::restore`].
    pub fn state(&self) -> GroupState {
        let Knowledge { directory, heads, cursors, .. } = &*self.knowledge();
        GroupState {
            id: self.id(),
            least_tenure: directory.least_tenure,
            chain: directory.chain.as_deref().cloned(),
            card: directory.card.clone(),
            hints: directory.hints.clone(),
            heads: heads.store(),
            cursors: cursors.clone(),
        }
    }

    /// Sets the next position that the next session delivers of `stream`. With `None` the stream
    /// counts as unread. The verified heads stay, so a rollback is still caught.
    pub fn set_cursor(&self, stream: StreamId, next: Option<u64>) {
        match next {
            Some(next) => self.restore_cursor(stream, Cursor::at(next)),
            None => drop(self.knowledge().cursors.0.remove(&stream)),
        }
    }

    /// How far `stream` has been delivered, for an application that stores this apart.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.knowledge().cursors.0.get(&stream).copied()
    }

    /// Puts back what [`Group::cursor`] gave.
    pub fn restore_cursor(&self, stream: StreamId, cursor: Cursor) {
        let commits = cursor.commits.min(cursor.messages);
        self.knowledge().cursors.0.insert(stream, Cursor { commits, ..cursor });
    }

    /// Forgets every read position, so that the next session starts with first screens.
    pub fn clear_cursors(&self) {
        self.knowledge().cursors.0.clear();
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

    pub(crate) fn changes(&self) -> watch::Receiver<()> {
        self.0.changed.subscribe()
    }

    /// Returns once what is known `is_enough`.
    pub(crate) async fn until(&self, is_enough: impl Fn(&Knowledge) -> bool) {
        let mut changes = self.changes();
        while !is_enough(&self.knowledge()) && changes.changed().await.is_ok() {}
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
        };
        last.take_if(|last| last.value != lookup);
        last.get_or_insert_with(|| self.client().key().sign(lookup)).clone()
    }

    pub(crate) fn via_home(&self, home: PublicKey, request: Relayed) -> Request {
        Request::ViaHome { lookup: self.lookup(home), request, time_left_ms: u32::MAX, chain: None }
    }

    pub(crate) fn announce_change(&self) {
        self.0.changed.send_replace(());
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

    pub(crate) fn is_home_resting(&self) -> bool {
        self.knowledge().home_rests_until > Some(Instant::now())
    }

    /// Makes requests go direct first for a while.
    pub(crate) fn rest_home(&self, fault: &Fault) {
        let rest = match fault {
            Fault::Lied(_)
            | Fault::Withheld
            | Fault::WrongHome
            | Fault::Problem(Problem::NotRegistered) => HOME_REST_LONG,
            _ => HOME_REST,
        };
        let until = &mut self.knowledge().home_rests_until;
        *until = (*until).max(Some(Instant::now() + rest));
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
    pub(crate) async fn tell(&self, link: &Link, request: &Request) {
        let _ =
            timeout(WITNESS_LIMIT, link.call(Route::Client, Lane::Live, request.to_bytes())).await;
    }

    /// The best guess at the authority's time.
    pub(crate) fn guess_time(&self) -> Time {
        let signed = self.knowledge().time.map(counted_forward);
        signed.unwrap_or_else(|| self.client().clock().wall().as_secs() as Time)
    }
}

impl Knowledge {
    /// The authority's time, if it was signed lately.
    pub fn fresh_time(&self) -> Option<Time> {
        self.time.filter(|(_, arrived)| arrived.elapsed() < TIME_FRESH).map(counted_forward)
    }

    /// Notes a time that was signed in answer to a request.
    pub fn set_time(&mut self, time: Time) {
        self.time = Some((time, Instant::now()));
    }
}

fn counted_forward((time, arrived): (Time, Instant)) -> Time {
    time.saturating_add(arrived.elapsed().as_secs() as Time)
}
