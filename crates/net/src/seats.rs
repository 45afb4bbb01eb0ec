//! Who holds a listener's connections, and who gives one up at the limit.
//!
//! A stranger can open sockets, make keys and hold calls. So a connection that may be a stranger's
//! is closed to make room, the longest idle first. Those of replicas and of servers that the handler
//! knows never are. Nor is a user's with an open call, but users cannot take the last places.
//!
//! Nor can one group's crowd take the last places of users. And *guests*, who have come direct to read on,
//! as a dead home's audience does, keep only half of them when others want those.
//!
//! Any but a replica's is closed if the memory is full of unsent bytes, and it would hold its own longest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use guildhall_host::{Connected, Handler, Origin, Origins, Pacer, ServerKey, Shortage};
use guildhall_protocol::Crowd;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::handshakes::LONG;
use crate::pieces::CONNECTIONS_MAX;
use crate::tcp::{self, Descriptor};
use crate::unsent::{Account, Unsent};

/// Three replicas, each with full pools on three lanes. A known server's further connections count
/// as a stranger's.
const KEPT_PER_SERVER_MAX: usize = 3 * 3 * 2 * CONNECTIONS_MAX;

/// A group's crowd leaves one place free for each such number that it holds, so one alone stops at 7/8.
const HELD_PER_FREE: usize = 7;

/// A listener says at most this often that it refuses connections.
const WARN_PAUSE: Duration = Duration::from_secs(60);

/// Dead connections are looked for at most this often, since that goes through all.
const LOOK_PAUSE: Duration = Duration::from_secs(1);

/// The open connections. Listeners that are given clones of it share one limit, one window for
/// pages, and each address's quotas.
#[derive(Clone, Debug, Default)]
pub struct Connections(Arc<Mutex<Table>>, Arc<Unsent>, Pacer, Origins, Shortage);

#[derive(Debug, Default)]
struct Table {
    seats: HashMap<u64, Holder>,
    /// Seats that can be taken, by when they were last used: of users with no call, of users in
    /// line, of handshakes, and of strangers, who are silent or may be unknown servers.
    idle_users: BTreeMap<u64, u64>,
    in_line: BTreeMap<u64, u64>,
    connecting: BTreeMap<u64, u64>,
    strangers: BTreeMap<u64, u64>,
    kept: HashMap<ServerKey, usize>,
    crowds: BTreeMap<Crowd, usize>,
    guests: BTreeSet<u64>,
    /// The addresses that have met their quota since their connections were last looked at, and when that was.
    crowded: (std::collections::HashSet<IpAddr>, Option<Instant>),
    /// Numbers both seats and uses.
    clock: u64,
}

#[derive(Debug)]
struct Holder {
    standing: Standing,
    used: u64,
    close: watch::Sender<()>,
    socket: Option<Descriptor>,
    account: Account,
    origin: Option<Origin>,
    counted: Option<Connected>,
    crowd: Option<Crowd>,
    is_guest: bool,
}

/// What is known of a caller.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Standing {
    /// It has not said what it is.
    Silent,
    Connecting,
    /// A user who waits for a handshake.
    InLine,
    User {
        calls: usize,
    },
    /// It proved this key, which the handler is asked about only if the seat is wanted.
    Server(ServerKey),
    Kept(ServerKey),
}

/// One connection's place. It is given up when its [`Lease`] is dropped.
#[derive(Clone)]
pub(crate) struct Seat(Connections, u64);

pub(crate) struct Lease(Seat, watch::Receiver<()>);

/// Keeps a user's seat from being idle.
pub(crate) struct InUse(Seat);

impl Table {
    /// Changes a holder, and counts that as a use.
    fn update(&mut self, seat: u64, change: impl FnOnce(Standing) -> Standing) {
        let Some(mut holder) = self.remove(seat) else { return };
        self.clock += 1;
        (holder.standing, holder.used) = (change(holder.standing), self.clock);
        self.insert(seat, holder);
    }

    /// Closes those connections of crowded addresses that no longer answer, as when a router has forgotten
    /// them. Their users call again only after missing a frame, so the kernel has seen that already.
    fn close_dead_of(&mut self, crowded: IpAddr) {
        self.crowded.0.insert(crowded);
        if self.crowded.1.is_some_and(|looked| looked.elapsed() < LOOK_PAUSE) {
            return;
        }
        let (addresses, _) =
            std::mem::replace(&mut self.crowded, (<_>::default(), Some(Instant::now())));
        let is_dead = |holder: &Holder| {
            holder.origin.as_ref().is_some_and(|it| addresses.contains(&it.address()))
                && holder.socket.is_some_and(|socket| socket.seems_dead())
        };
        let dead = Vec::from_iter(self.seats.iter().filter(|it| is_dead(it.1)).map(|it| *it.0));
        dead.into_iter()
            .filter_map(|seat| self.remove(seat))
            .for_each(|it| it.close.send_replace(()));
    }

    /// How many guests must give way to a user of `crowd`.
    fn guests_over(&self, limit: usize, crowd: Option<Crowd>) -> usize {
        let is_returning = crowd.is_some_and(|it| it.group.is_some() && !it.is_joining);
        if is_returning { 0 } else { self.guests.len().saturating_sub(limit / 2) }
    }

    fn insert(&mut self, seat: u64, holder: Holder) {
        match holder.standing {
            Standing::User { calls: 0 } => _ = self.idle_users.insert(holder.used, seat),
            Standing::User { .. } => {}
            Standing::InLine => _ = self.in_line.insert(holder.used, seat),
            Standing::Connecting => _ = self.connecting.insert(holder.used, seat),
            Standing::Silent | Standing::Server(_) => _ = self.strangers.insert(holder.used, seat),
            Standing::Kept(key) => *self.kept.entry(key).or_default() += 1,
        }
        holder.crowd.inspect(|crowd| *self.crowds.entry(*crowd).or_default() += 1);
        self.guests.extend(holder.is_guest.then_some(seat));
        self.seats.insert(seat, holder);
    }

    fn remove(&mut self, seat: u64) -> Option<Holder> {
        let holder = self.seats.remove(&seat)?;
        self.idle_users.remove(&holder.used);
        self.in_line.remove(&holder.used);
        self.guests.remove(&seat);
        self.connecting.remove(&holder.used);
        self.strangers.remove(&holder.used);
        if let Standing::Kept(key) = holder.standing
            && let Some(count @ 2..) = self.kept.remove(&key)
        {
            self.kept.insert(key, count - 1);
        }
        if let Some(crowd) = holder.crowd
            && let Some(count @ 2..) = self.crowds.remove(&crowd)
        {
            self.crowds.insert(crowd, count - 1);
        }
        Some(holder)
    }
}

impl Connections {
    /// During a `shortage` the users' seats that are taken are all that there are.
    pub fn under(shortage: Shortage) -> Self {
        Self(<_>::default(), <_>::default(), <_>::default(), <_>::default(), shortage)
    }

    /// What each address has used of these.
    pub fn origins(&self) -> Origins {
        self.3.clone()
    }

    pub(crate) fn enter(&self, from: IpAddr) -> (Seat, Lease) {
        let ((close, closed), table) = (watch::channel(()), &mut *self.0.lock());
        table.clock += 1;
        let (seat, account) = (Seat(self.clone(), table.clock), Account::default());
        table.insert(
            seat.1,
            Holder {
                standing: Standing::Silent,
                used: seat.1,
                close,
                socket: None,
                account,
                origin: self.3.of(from),
                counted: None,
                crowd: None,
                is_guest: false,
            },
        );
        metrics::gauge!("guildhall_connections").increment(1);
        (seat.clone(), Lease(seat, closed))
    }

    /// Whenever more than `limit` bytes are unsent, closes the connections that would hold theirs
    /// longest, until an eighth of that is free.
    pub(crate) async fn shed(&self, limit: usize, refusals: &Refusals) -> Infallible {
        loop {
            self.1.is_over.notified().await;
            let table = &mut *self.0.lock();
            let backlogs = table.seats.iter().map(|(seat, it)| (it.account.outlook(), *seat));
            let mut backlogs = Vec::from_iter(backlogs.filter(|((_, bytes), _)| *bytes > 0));
            // Those that were closed last time may still be letting go, and are not among these.
            let mut held: usize = backlogs.iter().map(|((_, bytes), _)| bytes).sum();
            backlogs.sort_unstable();
            while held > limit - limit / 8
                && let Some(((_, bytes), seat)) = backlogs.pop()
            {
                held -= bytes;
                table.remove(seat).inspect(|holder| holder.close.send_replace(()));
                refusals.note_limit(limit, "unsent bytes");
            }
        }
    }
}

impl Seat {
    fn table(&self) -> parking_lot::MutexGuard<'_, Table> {
        self.0.0.lock()
    }

    pub fn pacer(&self) -> &Pacer {
        &self.0.2
    }

    pub fn origin(&self) -> Option<Origin> {
        self.table().seats.get(&self.1)?.origin.clone()
    }

    /// Whether its address may have one more of the connections that are never closed to make room.
    pub fn fit_address(&self, refusals: &Refusals) -> bool {
        let connect = |origin: Origin| {
            origin.connect().or_else(|_| {
                self.table().close_dead_of(origin.address());
                origin.connect()
            })
        };
        match self.origin().map(connect).transpose() {
            Ok(counted) => {
                _ = self.table().seats.entry(self.1).and_modify(|it| it.counted = counted)
            }
            Err(quota) => {
                refusals.note_limit(quota as usize, "an address's connections");
                return false;
            }
        }
        true
    }

    pub fn prove(&self, standing: Standing) {
        self.table().update(self.1, |_| standing);
    }

    /// Counts it among those of `crowd`.
    pub fn join(&self, crowd: Crowd) {
        let (table, crowd) = (&mut *self.table(), Some(crowd).filter(|it| it.group.is_some()));
        table
            .remove(self.1)
            .into_iter()
            .for_each(|it| table.insert(self.1, Holder { crowd, ..it }));
    }

    pub fn be_guest(&self) {
        let table = &mut *self.table();
        if let Some(holder) = table.remove(self.1) {
            table.insert(self.1, Holder { is_guest: true, ..holder });
        }
    }

    /// Whether `crowd`, with this one more, leaves other users their part of `limit`.
    pub fn fit_crowd(&self, crowd: Crowd, limit: usize, refusals: &Refusals) -> bool {
        self.join(crowd);
        let table = self.table();
        let left_free = table.crowds.get(&crowd).map_or(0, |held| held / HELD_PER_FREE);
        let busy = table.seats.len() - table.idle_users.len() - table.strangers.len();
        let fits =
            left_free == 0 || busy + left_free < limit + table.guests_over(limit, Some(crowd));
        if !fits {
            refusals.note_limit(limit - limit / (HELD_PER_FREE + 1), "one group's connections");
        }
        fits
    }

    /// Keeps a backlog out of the kernel, and lets the account see how fast the caller takes it.
    pub fn hold_backlog(&self, socket: &TcpStream) -> io::Result<()> {
        let descriptor = Some(Descriptor::of(socket));
        self.table().seats.entry(self.1).and_modify(|holder| holder.socket = descriptor);
        tcp::hold_backlog(socket)
    }

    /// Begins to count what the connection has not sent, against a `limit` for all together.
    pub fn open_account(&self, limit: usize) -> Account {
        let socket = self.table().seats.get(&self.1).and_then(|holder| holder.socket);
        let account = Account::new(self.0.1.clone(), limit, socket);
        self.table().seats.entry(self.1).and_modify(|holder| holder.account = account.clone());
        account
    }

    pub fn begin_call(&self) -> InUse {
        self.count_calls(1);
        InUse(self.clone())
    }

    fn count_calls(&self, change: isize) {
        self.table().update(self.1, |standing| match standing {
            Standing::User { calls } => {
                Standing::User { calls: calls.saturating_add_signed(change) }
            }
            other => other,
        });
    }

    /// Whether a user may stay. Past `limit` one replaces the latest of too many guests, or the longest idle user. But if a crowd waits, one
    /// who `is_behind_it` is refused, and any other replaces its last. So a crowd undoes no handshake,
    /// displaces no server, and keeps nobody else out.
    ///
    /// Strangers who hold most seats give way first, since they would leave no user to replace.
    pub async fn fit_user(
        &self,
        (limit, is_behind_it): (usize, bool),
        handler: &dyn Handler,
        refusals: &Refusals,
    ) -> bool {
        if !self.fit_address(refusals) {
            return false;
        }
        self.prove(Standing::Connecting);
        let limit = match self.0.4.is_on() {
            true => {
                self.table().seats.len().saturating_sub(1).clamp(limit / Shortage::DIVISOR, limit)
            }
            false => limit,
        };
        let next_stranger = || {
            let table = self.table();
            let (open, are_many) =
                (table.seats.len(), table.strangers.len() > table.seats.len() / 2);
            table.strangers.values().next().copied().filter(|_| open > limit && are_many)
        };
        while let Some(seat) = next_stranger() {
            self.evict_unless_known(seat, limit, handler, refusals).await;
        }
        let replaced = {
            let table = self.table();
            if table.seats.len() <= limit {
                return true;
            }
            let crowd = table.seats.get(&self.1).and_then(|it| it.crowd);
            match table.in_line.len() > LONG {
                _ if table.guests_over(limit, crowd) > 0 => table.guests.last().copied(),
                true => table.in_line.values().next_back().copied().filter(|_| !is_behind_it),
                false => table.idle_users.values().next().copied(),
            }
        };
        refusals.note(limit);
        let Some(seat) = replaced else { return false };
        self.evict(seat).await;
        true
    }

    /// Closes others until at most `limit` are open. Returns whether that could be done.
    pub async fn fit(&self, limit: usize, handler: &dyn Handler, refusals: &Refusals) -> bool {
        loop {
            let seat = {
                let table = self.table();
                if table.seats.len() <= limit {
                    return true;
                }
                let firsts =
                    [&table.idle_users, &table.in_line, &table.connecting, &table.strangers]
                        .map(|order| order.iter().find(|(_, seat)| **seat != self.1));
                let Some((_, &seat)) = firsts.into_iter().flatten().min() else {
                    refusals.note(limit);
                    return false;
                };
                seat
            };
            self.evict_unless_known(seat, limit, handler, refusals).await;
        }
    }

    /// A server that the handler knows keeps its seat from now on.
    async fn evict_unless_known(
        &self,
        seat: u64,
        limit: usize,
        handler: &dyn Handler,
        refusals: &Refusals,
    ) {
        let standing = self.table().seats.get(&seat).map(|holder| holder.standing);
        match standing {
            Some(Standing::Server(key))
                if self.table().kept.get(&key) < Some(&KEPT_PER_SERVER_MAX)
                    && handler.knows(key) =>
            {
                self.table().update(seat, |_| Standing::Kept(key));
            }
            Some(_) => {
                refusals.note(limit);
                self.evict(seat).await;
            }
            None => {}
        }
    }

    /// Returns once the socket is closed, so that descriptors stay within the limit.
    async fn evict(&self, seat: u64) {
        let Some(Holder { close, .. }) = self.table().remove(seat) else { return };
        close.send_replace(());
        close.closed().await;
    }
}

impl Lease {
    /// Runs a connection until it ends or its seat is taken.
    pub async fn run(mut self, connection: impl Future<Output = ()>) {
        self.run_part(connection).await;
    }

    /// The same for a part of its life. `None` if the seat was taken.
    pub async fn run_part<T>(&mut self, part: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = part => Some(outcome),
            _ = self.1.changed() => None,
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.table().remove(self.0.1);
        metrics::gauge!("guildhall_connections").decrement(1);
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.count_calls(-1);
    }
}

/// Tells the operator of the connections that one listener's limits have closed.
pub(crate) struct Refusals {
    listener: &'static str,
    count: metrics::Counter,
    warned_at: parking_lot::Mutex<Option<Instant>>,
}

impl Refusals {
    pub(crate) fn new(listener: &'static str) -> Self {
        let count =
            metrics::counter!("guildhall_connections_refused_total", "listener" => listener);
        count.increment(0);
        Self { listener, count, warned_at: None.into() }
    }

    fn note(&self, limit: usize) {
        self.note_limit(limit, "connections");
    }

    fn note_limit(&self, limit: usize, what: &str) {
        self.count.increment(1);
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_PAUSE) {
            *warned_at = Some(Instant::now());
            let listener = self.listener;
            tracing::warn!(listener, limit, "closing callers: the limit on {what} is reached");
        }
    }
}

#[cfg(test)]
mod tests {
    use guildhall_host::{Incoming, Response};

    use super::*;

    const KNOWN: ServerKey = [1; 32];

    struct KnowsOne;

    impl Handler for KnowsOne {
        fn handle(self: Arc<Self>, _: Incoming) -> Response {
            unreachable!("nobody calls")
        }

        fn knows(&self, server: ServerKey) -> bool {
            server == KNOWN
        }
    }

    /// Whom a user replaces among `standings`, which fill the limit.
    async fn replaced_among(standings: &[Standing], is_behind: bool) -> Vec<usize> {
        let (connections, from) = (Connections::default(), IpAddr::from([127, 0, 0, 1]));
        let enter = |standing: &Standing| {
            let (seat, lease) = connections.enter(from);
            seat.prove(*standing);
            tokio::spawn(lease.run(std::future::pending()))
        };
        let open = Vec::from_iter(standings.iter().map(enter));
        let ((newcomer, _lease), refusals) = (connections.enter(from), Refusals::new("test"));
        let stays = newcomer.fit_user((open.len(), is_behind), &KnowsOne, &refusals).await;
        let replaced = Vec::from_iter((0..open.len()).filter(|it| open[*it].is_finished()));
        assert_eq!(stays, !replaced.is_empty());
        replaced
    }

    #[tokio::test]
    async fn at_the_limit_a_user_replaces_the_longest_idle_or_the_last_of_a_crowd_that_they_are_not_in()
     {
        let cases =
            [(LONG, true, vec![0]), (LONG + 1, true, vec![]), (LONG + 1, false, vec![LONG + 1])];
        for (in_line, is_behind, replaced) in cases {
            let standings = [vec![Standing::User { calls: 0 }], vec![Standing::InLine; in_line]];
            assert_eq!(replaced_among(&standings.concat(), is_behind).await, replaced);
        }
    }

    #[tokio::test]
    async fn while_memory_is_short_users_get_only_an_eighth_of_the_seats_and_idle_ones() {
        let connections = Connections::under(Shortage::by(|| 70));
        let (refusals, mut stayed) = (Refusals::new("test"), Vec::new());
        for calls in [1, 1, 0, 1, 1] {
            let (seat, lease) = connections.enter(IpAddr::from([127, 0, 0, 1]));
            tokio::spawn(lease.run(std::future::pending()));
            stayed.push(seat.fit_user((24, false), &KnowsOne, &refusals).await);
            seat.prove(Standing::User { calls });
        }
        assert_eq!(stayed, [true, true, true, true, false], "K2605");
    }

    /// K2080.
    #[tokio::test]
    async fn guests_give_way_down_to_half_of_the_seats_but_not_to_their_like() {
        let (connections, from) = (Connections::default(), IpAddr::from([127, 0, 0, 1]));
        let enter = |crowd: Option<Crowd>| {
            let (seat, lease) = connections.enter(from);
            crowd.inspect(|it| seat.join(*it));
            (seat, tokio::spawn(lease.run(std::future::pending())))
        };
        let guests = [(); 8].map(|()| enter(None));
        for (seat, _) in &guests {
            seat.prove(Standing::User { calls: 1 });
            seat.be_guest();
        }
        let returning = Crowd { group: Some(guildhall_protocol::GroupId::ZERO), is_joining: false };
        let (refusals, mut stayed) = (Refusals::new("test"), Vec::new());
        for crowd in [Some(returning), None, None, None, None, None] {
            let (seat, _) = enter(crowd);
            let stays = seat.fit_user((8, false), &KnowsOne, &refusals).await;
            match stays {
                true => seat.prove(Standing::User { calls: 1 }),
                false => seat.evict(seat.1).await,
            }
            stayed.push(stays);
        }
        assert_eq!(stayed, [false, true, true, true, true, false]);
        assert_eq!(guests.map(|it| it.1.is_finished()), [0, 0, 0, 0, 1, 1, 1, 1].map(|it| it == 1));
    }

    #[tokio::test]
    async fn strangers_who_hold_most_seats_give_way_to_a_user() {
        use Standing::{Connecting, Server, Silent, User};
        for stranger in [Silent, Server([2; 32])] {
            let standings = [vec![Connecting, Server(KNOWN)], vec![stranger; 4]].concat();
            assert_eq!(replaced_among(&standings, false).await, [2]);
            let standings = [stranger, Connecting, User { calls: 1 }];
            assert!(replaced_among(&standings, false).await.is_empty());
        }
    }
}
