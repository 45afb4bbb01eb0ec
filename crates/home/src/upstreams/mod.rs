//! The authorities that this replica has a trunk to, and which groups cross each.

mod connection;
mod relay;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use guildhall_protocol::{Card, ChainPart, GroupId, PublicKey, Signed, Statement};
use guildhall_replica::Replica;
use guildhall_tail::{Hub, Hubs, Wakes};
use guildhall_trunk::{Change, End, Ending, Section, Seen};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::connection::Connection;
use self::relay::{Relay, take_section};
use crate::upstream::Upstream;

/// A trunk that nobody holds is closed after this long.
const LINGER: Duration = Duration::from_secs(30);

/// See the module.
pub struct Upstreams {
    replica: Arc<Replica>,
    by_authority: Mutex<BTreeMap<PublicKey, Arc<Upstream>>>,
    hubs: Hubs<GroupId>,
    /// For each hub. Locked after a hub, never before one.
    routes: Mutex<BTreeMap<GroupId, Route>>,
}

/// Where a hub's batches come from.
#[derive(Clone)]
pub(crate) struct Route {
    hub: Weak<Hub>,
    pub upstream: Arc<Upstream>,
    pub tenure: u32,
    /// When the tenure last named a successor.
    announced: Option<Instant>,
    /// Locked last.
    pub seen: Arc<Mutex<Seen>>,
}

impl Upstreams {
    pub fn new(replica: Arc<Replica>) -> Arc<Self> {
        let (by_authority, hubs, routes) = Default::default();
        let upstreams = Arc::new(Self { replica, by_authority, hubs, routes });
        let weak = Arc::downgrade(&upstreams);
        upstreams.replica.listen_for_chains(move |group| {
            weak.upgrade().inspect(|upstreams| upstreams.follow_chain(group));
        });
        upstreams
    }

    /// The server whose verified card this is. Its trunk is opened if need be.
    pub fn to(self: &Arc<Self>, card: &Signed<Card>) -> Arc<Upstream> {
        let mut all = self.by_authority.lock();
        let upstream = all.entry(card.value.hint.server).or_insert_with(|| {
            let upstream = Arc::new(Upstream::new(
                self.replica.host.net.clone(),
                &self.replica.config,
                card.clone(),
            ));
            self.replica.spawn(Connection::run(self.clone(), upstream.clone()));
            upstream
        });
        upstream.offer_card(&self.replica.config, card);
        upstream.clone()
    }

    /// Whether `server` is known to be out of reach.
    pub fn is_down(&self, server: PublicKey) -> bool {
        self.by_authority.lock().get(&server).is_some_and(|upstream| upstream.is_down())
    }

    /// The present tenure of `group`, and its server.
    pub fn of_group(self: &Arc<Self>, group: GroupId) -> Option<(u32, Arc<Upstream>)> {
        let known = self.replica.known(group)?;
        let (tenure, card) =
            (known.tenure().number, self.replica.chain_part(&known, u32::MAX).card?);
        let upstream = self.to(&card);
        if upstream.state.lock().card.value.serial > card.value.serial {
            self.file_card(group, upstream.card());
        }
        Some((tenure, upstream))
    }

    fn file_card(&self, group: GroupId, card: Signed<Card>) {
        self.replica.learn(group, &ChainPart { skipped: 0, records: Vec::new(), card: Some(card) });
    }

    /// Forgets `upstream`, for its connection, if nobody else has needed it lately.
    pub(crate) fn retire(&self, authority: PublicKey, upstream: &Arc<Upstream>) -> bool {
        let mut all = self.by_authority.lock();
        Arc::strong_count(upstream) == 2
            && upstream.state.lock().used.elapsed() >= LINGER
            && all.remove(&authority).is_some()
    }

    /// The hub of `group`, which follows it from tenure to tenure.
    pub fn hub(self: &Arc<Self>, group: GroupId) -> Arc<Hub> {
        let relay = || Relay { upstreams: self.clone(), group };
        let hub = self.hubs.get_or_make(group, || Hub::new(relay(), self.replica.fanout.clone()));
        self.follow(group, &hub);
        hub
    }

    /// Moves the readers of `group` to its present tenure, if they are not there.
    pub fn follow_chain(self: &Arc<Self>, group: GroupId) {
        self.hubs.get(&group).inspect(|hub| self.follow(group, hub));
    }

    fn follow(self: &Arc<Self>, group: GroupId, hub: &Arc<Hub>) {
        let Some((tenure, upstream)) = self.of_group(group) else {
            return hub.end(Ending::Group(End::Renew));
        };
        let (announced, seen) = Default::default();
        let route = Route { hub: Arc::downgrade(hub), upstream, tenure, announced, seen };
        {
            let mut routes = self.routes.lock();
            match routes.get(&group) {
                Some(old) if old.hub.ptr_eq(&route.hub) && old.tenure >= tenure => return,
                Some(old) => old.upstream.queue(group, old.tenure, Change::Close),
                None => {}
            }
            routes.insert(group, route.clone());
        }
        self.subscribe(group, &route);
    }

    fn subscribe(&self, group: GroupId, route: &Route) {
        let Some(hub) = route.hub.upgrade() else { return };
        if let Some(known) = self.replica.known(group) {
            let chain = self.replica.chain_part(&known, 0);
            route.upstream.queue(group, route.tenure, Change::Chain(Box::new(chain)));
        }
        hub.restate();
        hub.set_down(route.upstream.is_down());
    }

    pub(crate) fn route(&self, group: GroupId) -> Option<Route> {
        self.routes.lock().get(&group).cloned()
    }

    /// Opens a trunk to the server that `group` is about to be handed to. The card is only the
    /// authority's word, so each group gets one such trunk at a time.
    pub(crate) fn warm(self: &Arc<Self>, group: GroupId, successor: &Signed<Card>) -> bool {
        let is_due = self.routes.lock().get_mut(&group).is_some_and(|route| {
            let is_due = route.announced.is_none_or(|last| last.elapsed() >= LINGER);
            route.announced = if is_due { Some(Instant::now()) } else { route.announced };
            is_due
        });
        (is_due && successor.is_valid()).then(|| self.to(successor)).is_some()
    }

    /// Forgets the route of a hub that has been dropped.
    pub(crate) fn unroute(&self, group: GroupId) {
        let mut routes = self.routes.lock();
        if routes.get(&group).is_some_and(|route| route.hub.strong_count() == 0) {
            routes.remove(&group);
        }
    }

    fn routes_by(&self, upstream: &Arc<Upstream>) -> Vec<(GroupId, Route)> {
        let routes = self.routes.lock();
        let own = routes.iter().filter(|(_, route)| Arc::ptr_eq(&route.upstream, upstream));
        own.map(|(group, route)| (*group, route.clone())).collect()
    }

    /// The newest heads that have come from `upstream`, for the groups that still cross it.
    pub(crate) fn seen(&self, upstream: &Arc<Upstream>) -> Vec<Signed<Statement>> {
        let routes = self.routes_by(upstream);
        Seen::newest(routes.iter().map(|(_, route)| route.seen.lock().clone()))
    }

    /// Tells a new trunk all that crosses it. `card` is what its other end showed.
    pub(crate) fn connected(&self, upstream: &Arc<Upstream>, card: &Signed<Card>) {
        let ours = upstream.card();
        let is_news = card.value.hint.server == ours.value.hint.server
            && card.value.serial > ours.value.serial
            && card.is_valid();
        if is_news {
            upstream.offer_card(&self.replica.config, card);
        }
        for (group, route) in self.routes_by(upstream) {
            self.subscribe(group, &route);
            if is_news {
                self.file_card(group, card.clone());
            }
        }
    }

    /// Tells the tails whether `upstream` is down. Another replica may have heard where their
    /// groups went.
    pub(crate) fn review(self: &Arc<Self>, upstream: &Arc<Upstream>) {
        for (group, route) in self.routes_by(upstream) {
            route.hub.upgrade().inspect(|hub| hub.set_down(upstream.is_down()));
            self.follow_chain(group);
        }
    }

    pub(crate) fn take_flush(self: &Arc<Self>, upstream: &Arc<Upstream>, sections: Vec<Section>) {
        let mut wakes = Wakes::default();
        for section in sections {
            // Only the server of the last tenure known is heard, and only for that tenure.
            let is_heard = |route: &Route| {
                route.tenure == section.tenure && Arc::ptr_eq(&route.upstream, upstream)
            };
            if let Some(route) = self.route(section.group).filter(is_heard)
                && let Some(hub) = route.hub.upgrade()
            {
                take_section(self, (&hub, &route.seen), section, &mut wakes);
            }
        }
        self.replica.fanout.wake(wakes);
    }

    /// Sends every reader to another replica.
    pub fn end_all(&self) {
        self.hubs.end_all();
    }
}
