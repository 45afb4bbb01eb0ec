//! Who governs a group, how to reach them, and what the ways there have met.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Lane, Route};
use guildhall_protocol::limits::HINTS_MAX;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Attestation, Card, Chain, Evidence, Hash, Hint, Lookup, PublicKey, Relayed, Request, Signed,
    Statement, Tenure, Time,
};
use tokio::time::timeout;

use crate::asked::AskedSources;
use crate::group::directory::Directory;
use crate::router::{Event, Way};
use crate::state::time::AuthorityTime;
use crate::{Client, Fault, Group, Incident, Link, Silence};

/// Incidents kept until they are taken. The oldest make way.
const INCIDENTS_MAX: usize = 32;
const WITNESS_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Finder {
    pub directory: Directory,
    pub sources: AskedSources,
    pub time: AuthorityTime,
    pub counts: Counts,
    /// Of all long replies, whole or not.
    pub bytes_heard: u64,
    /// What the router's errands have met since a request was last answered.
    pub reports: Reports,
    /// Each source of the last round that had a chain, with its number of records.
    pub shown: Vec<(Arc<Link>, u32)>,
    /// What the home wants the authority to sign, and which of its replicas does.
    pub challenge: Option<(Attestation, usize)>,
    /// The record of the last tenure that the home has brought an answer of.
    pub known_to_home: Option<Hash>,
    /// A task is bringing a handoff's target its seals.
    pub is_carrying: bool,
    /// That of the last link, by which a newcomer may carry them.
    pub invite: Option<guildhall_protocol::SecretKey>,
    /// Where the router takes the authority to be.
    announced: Option<(Tenure, Arc<Link>)>,
    /// The last one signed, which most requests can use as it is.
    lookup: Option<Signed<Lookup>>,
    incidents: VecDeque<Incident>,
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

impl Finder {
    pub fn new(
        client: &Client,
        directory: Directory,
        silences: BTreeMap<PublicKey, Silence>,
    ) -> Self {
        let mut sources = AskedSources::default();
        sources.silences = silences;
        Self {
            directory,
            sources,
            time: AuthorityTime::new(client.clock()),
            counts: Counts::default(),
            bytes_heard: 0,
            reports: Reports::default(),
            shown: Vec::new(),
            challenge: None,
            known_to_home: None,
            is_carrying: false,
            invite: None,
            announced: None,
            lookup: None,
            incidents: VecDeque::new(),
        }
    }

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

impl Group {
    /// The longest chain verified so far. [`Group::locate`] brings it up to date.
    pub fn chain(&self) -> Option<Arc<Chain>> {
        self.finder().directory.chain.clone()
    }

    /// The authority's name and addresses, as it signed them.
    pub fn card(&self) -> Option<Card> {
        self.finder().directory.card.as_ref().map(|card| card.value.clone())
    }

    /// Adds a server that may know the chain. Requests that are under way use it too.
    pub fn add_hint(&self, hint: Hint) {
        if self.finder().directory.add_hint(hint) {
            self.announce_change();
            self.tell_router(Event::Hinted);
        }
    }

    /// What its requests have cost.
    pub fn counts(&self) -> Counts {
        self.finder().counts
    }

    /// Takes the latest faults of servers, including those that were worked around.
    pub fn take_incidents(&self) -> Vec<Incident> {
        self.finder().incidents.drain(..).collect()
    }

    pub(crate) fn tell_router(&self, event: Event) {
        self.client().dispatcher().tell(self.route(), event);
    }

    /// The last tenure, and a way to its server.
    pub(crate) fn location(&self) -> Option<(Tenure, Arc<Link>)> {
        self.finder().location(self.client())
    }

    /// Moves on from `link` to the authority's next known addresses, for the next try.
    pub(crate) fn try_other_addresses(&self, link: &Arc<Link>) {
        let finder = &mut *self.finder();
        finder.directory.authority_failed(self.client(), link);
        if finder.announced.as_ref().is_some_and(|(_, it)| Arc::ptr_eq(it, link))
            && let Some((_, next)) = finder.location(self.client())
        {
            finder.announced.iter_mut().for_each(|(_, it)| *it = next.clone());
        }
    }

    pub(crate) fn challenged(&self, wanted: Attestation, replica: usize) {
        self.finder().challenge = Some((wanted, replica));
        self.tell_router(Event::Challenged);
    }

    pub(crate) fn count_attempt(&self) {
        let counts = &mut self.finder().counts;
        counts.attempts += 1;
        counts.round_trips += 1;
    }

    /// Tells `home` how much of the chain the user has, and whom it may ask for more.
    pub(crate) fn lookup(&self, home: PublicKey) -> Signed<Lookup> {
        let Finder { directory, lookup: last, .. } = &mut *self.finder();
        let ((known, record), tenure) = (directory.held(), directory.tenure());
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
        let finder = &mut *self.finder();
        let now = finder.location(self.client());
        let place = |it: &Option<(Tenure, Arc<Link>)>| {
            it.as_ref().map(|(tenure, link)| (tenure.record, Arc::as_ptr(link)))
        };
        let is_located = now.is_some();
        if place(&now) != place(&finder.announced) {
            finder.announced = now;
            self.tell_router(Event::Moved { is_located });
        }
    }

    pub(crate) fn note_incident(&self, server: PublicKey, fault: &Fault) {
        let incident = Incident { server, fault: fault.clone() };
        let incidents = &mut self.finder().incidents;
        // Each try brings another proof of a rollback, and one is enough.
        let is_rollback = |fault: &Fault| matches!(fault, Fault::Forked(it) if matches!(**it, Evidence::Rollback { .. }));
        let is_same = |it: &Incident| {
            *it == incident || it.server == server && is_rollback(&it.fault) && is_rollback(fault)
        };
        if !incidents.iter().any(is_same) {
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
            let Directory { chain, card, .. } = &self.finder().directory;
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
        self.finder().time.guess()
    }
}
