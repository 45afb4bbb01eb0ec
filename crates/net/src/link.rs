//! The connections to one address on one lane.
//!
//! One lost packet in a thousand holds a CUBIC connection of 80 ms to 0.7 MB/s, so between servers
//! a link is a pool. It starts with one connection, doubles as [`Growth`] allows, and shrinks as
//! further ones fall idle. On a long path it also grows with its wide calls.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use guildhall_host::{Lane, Stage};
use guildhall_protocol::Crowd;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::NetOptions;
use crate::connect::Target;
use crate::connection::{Connection, Open};
use crate::demand::{Demand, Load, MEMORY, size_for_wide, warm_sizes};
use crate::gauge::Gauge;
use crate::growth::{Backlog, Growth, crowded_below};
use crate::mux::CALLS_MAX as USER_CALLS_MAX;
use crate::path::Path;
use crate::pieces::CONNECTIONS_MAX;

/// The rest of a user's calls on one connection are left to calls that end soon.
const USER_REPLIES_MAX: usize = 192;

/// What all links of a process share.
pub(crate) struct Dialler {
    pub options: NetOptions,
    /// A live connection must not end up on the history threads because they called first.
    pub live: Option<Handle>,
    /// One permit for each connection past a link's first, so that pools crowd out no new link.
    pub spares: Arc<Semaphore>,
}

/// What a connection carries. A backlog of pieces never holds up a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Calls,
    Stripes,
}

#[derive(Default)]
struct Set {
    connections: Vec<Arc<Connection>>,
    growth: Growth,
    demand: Demand,
}

/// See the module.
pub(crate) struct Link {
    pub dialler: Arc<Dialler>,
    pub target: Target,
    pub path: Path,
    /// That of the user's call for which a connection was last opened.
    pub crowd: Mutex<Option<Crowd>>,
    /// By [`Kind`].
    sets: Mutex<[Set; 2]>,
    /// See [`Load::wide`].
    wide: Mutex<Demand>,
    warmed: watch::Sender<()>,
    /// Held by the first of a user's calls that wait for a place.
    queue: tokio::sync::Mutex<()>,
}

impl Link {
    pub fn new(dialler: Arc<Dialler>, target: Target, path: Path) -> Arc<Self> {
        let (crowd, sets, wide, warmed, queue) = Default::default();
        Arc::new(Self { dialler, target, path, crowd, sets, wide, warmed, queue })
    }

    /// A place on the first connection.
    pub fn first(self: &Arc<Self>) -> Open {
        let connections = &mut self.sets.lock()[Kind::Calls as usize].connections;
        if connections.is_empty() {
            connections.push(Connection::start(self, None));
        }
        Open::new(connections[0].clone())
    }

    /// That of the first connection.
    pub fn stage(&self) -> Option<watch::Receiver<Stage>> {
        self.sets.lock()[Kind::Calls as usize].connections.first().map(|it| it.stage())
    }

    /// A place for a user's call. It waits here while the connection is full, because the calls
    /// before it may turn out to be tails, and in HTTP/2's queue it would wait for their end.
    pub async fn place_for_user(self: &Arc<Self>) -> Open {
        let _first = self.queue.lock().await;
        loop {
            let Some(connection) = self.first_with_room() else { return self.first() };
            let changed = connection.changed();
            if connection.calls() < USER_CALLS_MAX {
                return Open::new(connection.clone());
            } else if connection.replies() < USER_REPLIES_MAX {
                changed.await;
            }
        }
    }

    /// The first connection that is not full of tails. If all are, another is opened.
    fn first_with_room(self: &Arc<Self>) -> Option<Arc<Connection>> {
        let connections = &mut self.sets.lock()[Kind::Calls as usize].connections;
        let has_room = |it: &Arc<Connection>| it.replies() < USER_REPLIES_MAX;
        if !connections.is_empty() && !connections.iter().any(has_room) {
            self.grow(connections, connections.len() + 1);
        }
        connections.iter().find(|it| has_room(it)).cloned()
    }

    /// A place on the connection that can send `bytes` soonest, and then has fewest replies to
    /// bring. Also says whether they will wait behind others even there.
    pub fn least_busy(self: &Arc<Self>, bytes: usize) -> (Open, bool) {
        self.carried(Instant::now(), bytes);
        let sets = self.sets.lock();
        let mut best: Option<((i64, usize), _, _)> = None;
        for connection in sets[Kind::Calls as usize].connections.iter().filter(|it| it.is_open()) {
            let window = connection.gauge.window();
            let load = (window.wait_for(bytes), connection.awaiting());
            if best.is_none_or(|(least, ..)| load < least) {
                best = Some((load, connection, window));
            }
            if load == (0, 0) {
                break;
            }
        }
        let chosen = best.map(|(_, connection, window)| {
            (Open::new(connection.clone()), window.room < window.size.min(bytes as i64))
        });
        drop(sets);
        chosen.unwrap_or_else(|| (self.first(), false))
    }

    pub fn for_stripes(&self) -> Vec<Arc<Connection>> {
        self.sets.lock()[Kind::Stripes as usize].connections.clone()
    }

    /// The open connections, other than `taken`, in the order of their likely room for a reply.
    /// Calls and lasting replies both fill the first of their connections before the last.
    pub fn least_used(&self, taken: &Arc<Connection>) -> Vec<Arc<Connection>> {
        let sets = self.sets.lock();
        let all = sets.iter().flat_map(|set| set.connections.iter().rev());
        let mut others =
            Vec::from_iter(all.filter(|it| it.is_open() && !Arc::ptr_eq(it, taken)).cloned());
        others.sort_by_cached_key(|it| it.awaiting());
        others
    }

    /// Bytes have just come from the peer, and show that there has been a backlog `since` then.
    pub fn saw_backlog(self: &Arc<Self>, kind: Kind, since: Instant) {
        let (sets, now) = (&mut *self.sets.lock(), Instant::now().into_std());
        let Some(first) = sets.iter().flat_map(|set| &set.connections).next() else { return };
        let (first_window, round_trip) =
            (first.gauge.first_window(), self.path.shortest_round_trip());
        let rate = sets.iter().map(|set| set.demand.rate(now)).sum();
        let Set { connections, growth, .. } = &mut sets[kind as usize];
        if connections.len() >= CONNECTIONS_MAX || !connections.iter().all(|it| it.is_open()) {
            return;
        }
        let backlog = Backlog {
            since: since.into_std(),
            now,
            moved: connections.iter().map(|it| it.gauge.moved()).sum(),
            period: self.path.period(),
            crowded_below: crowded_below(connections.len().max(1), first_window, round_trip),
        };
        let size = match connections.len() {
            // However slow the link is, answers must not wait behind a backlog of batches.
            0 if self.target.lane == Lane::Live => growth.separates(backlog).then_some(1),
            0 | 1 => growth.begins(backlog, rate).then_some(2),
            size => growth.continues(backlog).then_some(2 * size),
        };
        size.inspect(|size| self.grow(connections, *size));
    }

    fn grow(self: &Arc<Self>, connections: &mut Vec<Arc<Connection>>, size: usize) {
        while connections.len() < size.min(CONNECTIONS_MAX)
            && let Ok(spare) = self.dialler.spares.clone().try_acquire_owned()
        {
            metrics::counter!("guildhall_pool_connections_opened_total").increment(1);
            connections.push(Connection::start(self, Some(spare)));
        }
    }

    /// Counts bytes of a request or reply that `began` then. A lasting one would go by stripes.
    pub fn carried(&self, began: Instant, bytes: usize) {
        let now = Instant::now();
        let kind = if now - began > MEMORY { Kind::Stripes } else { Kind::Calls };
        self.sets.lock()[kind as usize].demand.add(bytes, now.into_std());
    }

    /// A wide call's reply has begun.
    pub fn answered_wide(self: &Arc<Self>) {
        let (now, wide) = (Instant::now().into_std(), &mut *self.wide.lock());
        let size = size_for_wide(wide.rate(now), self.path.shortest_round_trip());
        wide.add(1, now);
        self.grow(&mut self.sets.lock()[Kind::Calls as usize].connections, size);
    }

    pub fn load(&self) -> Load {
        let now = Instant::now().into_std();
        let wide = self.wide.lock().rate(now);
        Load { bytes: self.sets.lock().each_ref().map(|set| set.demand.rate(now)), wide }
    }

    /// Grows to take over another link's `load`, and has open replies take the stripes. The first
    /// connection shows how long the path is: a short one soon clears any backlog by itself. The others
    /// do not wait for its handshake, or a far home would not have them by the switch.
    pub fn warm(self: &Arc<Self>, load: Load) {
        let (first, link) = (self.first(), Arc::downgrade(self));
        // The connection itself is not kept, so that its dial ends with the link.
        let (mut stages, gauge) = (first.connection.stage(), first.connection.gauge.clone());
        tokio::spawn(async move {
            stages.wait_for(|stage| *stage != Stage::Dialling).await.ok()?;
            let link = link.upgrade().filter(|it| it.stage().is_some())?;
            let round_trip = link.path.round_trip()?;
            let [calls, stripes] = warm_sizes(load.bytes, gauge.first_window(), round_trip);
            // Those of the pause come at once.
            let sizes = [calls.max(size_for_wide(2.0 * load.wide, round_trip)), stripes];
            for (set, size) in link.sets.lock().iter_mut().zip(sizes) {
                link.grow(&mut set.connections, size);
            }
            link.warmed.send_replace(());
            Some(())
        });
    }

    /// Yields after each later [`Self::warm`].
    pub fn warmings(&self) -> BoxStream<'static, ()> {
        let next = async |mut warmed: watch::Receiver<()>| {
            warmed.changed().await.ok().map(|()| ((), warmed))
        };
        stream::unfold(self.warmed.subscribe(), next).boxed()
    }

    /// Gives the connection with this gauge no more calls.
    pub fn remove(&self, gauge: &Arc<Gauge>) {
        for set in self.sets.lock().iter_mut() {
            set.connections.retain(|connection| !Arc::ptr_eq(&connection.gauge, gauge));
        }
    }

    pub fn is_unused(&self) -> bool {
        self.sets.lock().iter().flat_map(|set| &set.connections).all(|it| it.is_unused())
    }
}
