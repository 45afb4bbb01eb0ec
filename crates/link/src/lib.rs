//! Calls to a server, by way of whichever of its replicas works.

mod budget;
mod call;
mod order;
mod reply;
mod silence;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_flow::{CALL_LIMIT, Rtt, TIMEOUT_MIN, WAIT_LIMIT};
use guildhall_host::{Frames, Lane, Net, NetError, Random, Route, Stage};
use guildhall_protocol::limits::{FRAME_BYTES_MAX, STATUS_PERIOD};
use guildhall_protocol::{DecodeError, Frame, Hint, PublicKey, decode_message};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::budget::Budget;
pub use crate::budget::Reliance;
use crate::call::Calling;
pub use crate::call::{Hedge, Observer};
pub use crate::order::order;
pub use crate::reply::Reply;

/// A server that works sends a frame in each status period. This allows half of one more.
const SILENT_AFTER: Duration = STATUS_PERIOD.saturating_mul(3).checked_div(2).unwrap();

/// More than the longest chain with its card. Anyone can have a server call one of their choice.
pub const ERRAND_BYTES_MAX: usize = 512 << 10;

/// Why no replica answered. The request may or may not have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// At least one replica is running, and said that it cannot answer now.
    #[error("no replica can answer now")]
    Unavailable,
    /// A replica's failure: one that broke off a call, if any did.
    #[error(transparent)]
    Net(#[from] NetError),
}

impl CallError {
    /// Whether no connection was made, so that the request cannot have arrived.
    pub fn is_unsent(&self) -> bool {
        use NetError::*;
        matches!(self, Self::Net(Unreachable(_) | Crowded | WrongKey | Forbidden))
    }

    fn or_more_telling(self, later: Self) -> Self {
        if self.is_unsent() || later == Self::Unavailable { later } else { self }
    }
}

/// One server's key and addresses, with what its callers have learned of its replicas.
///
/// A link starts at a random replica and stays with it while it works. A replica that is working
/// on a request says so, so one that fails or stays silent is passed over for the next. A request
/// may therefore arrive more than once, and must be safe to repeat.
pub struct Link {
    server: PublicKey,
    addresses: Vec<Arc<str>>,
    /// Each replica once. A failure leads on to the next in here.
    order: Vec<usize>,
    net: Arc<dyn Net>,
    random: Arc<dyn Random>,
    health: Mutex<Health>,
    /// For each replica, tells its open replies that it was silent when another answered.
    deserted: Vec<watch::Sender<()>>,
}

#[derive(Default)]
struct Health {
    preferred: usize,
    /// Of the first byte of a live reply.
    rtt: Rtt,
    sent: u64,
    pace: Option<u64>,
    /// One bit for each replica that has been called since its connections were closed.
    called: u32,
    /// Those of them whose connections have not failed since, so that a call needs no dial.
    dialled: u32,
    /// A server's own links have none.
    budget: Option<Budget>,
    /// The last failure, if every replica has failed since one answered with more than the chain.
    out_at: Option<Instant>,
    /// When a replica last had this caller in line.
    in_line_at: Option<Instant>,
}

impl Link {
    /// A link to `server`. It opens nothing yet.
    pub fn new(server: &Hint, net: Arc<dyn Net>, random: Arc<dyn Random>) -> Self {
        let number = u64::from_le_bytes(random.bytes());
        Self::in_order(server, net, random, number)
    }

    /// A user's link, which dials ever more rarely while the server is in trouble.
    pub fn on_budget(self, reliance: Reliance) -> Self {
        self.health.lock().budget = Some(Budget::new(reliance));
        self
    }

    /// Forgets what dials have cost, for a user whose own network has changed.
    pub fn refill_budget(&self) {
        self.health.lock().budget.iter_mut().for_each(Budget::refill);
    }

    /// A link that calls the replicas in the [`order`] of that `number`.
    pub fn in_order(
        server: &Hint,
        net: Arc<dyn Net>,
        random: Arc<dyn Random>,
        number: u64,
    ) -> Self {
        let addresses = Vec::from_iter(server.ways().into_iter().map(Arc::from));
        let order = order(addresses.len(), number);
        let preferred = order.first().copied().unwrap_or(0);
        let health = Mutex::new(Health { preferred, ..Health::default() });
        let deserted = addresses.iter().map(|_| watch::Sender::new(())).collect();
        Self { server: server.server, addresses, order, net, random, health, deserted }
    }

    /// A link to this one of the replicas alone.
    pub fn only(&self, replica: usize) -> Self {
        let hint =
            Hint { server: self.server, addresses: vec![self.addresses[replica].to_string()] };
        Self::in_order(&hint, self.net.clone(), self.random.clone(), 0)
    }

    /// The key that every call is pinned to.
    pub fn server(&self) -> PublicKey {
        self.server
    }

    /// Whether this link was made from `hint`.
    pub fn is_to(&self, hint: &Hint) -> bool {
        let ours = self.addresses.iter().map(|address| &**address);
        self.server == hint.server && ours.eq(hint.ways().iter().map(String::as_str))
    }

    /// How many requests have been sent, counting each replica asked.
    pub fn sent(&self) -> u64 {
        self.health.lock().sent
    }

    /// The bytes a second at which the last long answer came, of those that did not have to wait.
    /// `None` if it came too quickly to tell.
    pub fn pace(&self) -> Option<u64> {
        self.health.lock().pace
    }

    /// The replica that calls go to first. Just after a call, the one that answered it.
    pub fn replica(&self) -> usize {
        self.health.lock().preferred
    }

    /// A count that rises while any replica gives signs of life.
    pub fn signs(&self) -> u64 {
        (0..self.addresses.len()).map(|replica| self.progress(replica)).sum()
    }

    /// Whether a replica has said to wait for a connection on `lane`, and none has one open.
    pub fn is_in_line(&self, lane: Lane) -> bool {
        let is_any =
            |stage| (0..self.addresses.len()).any(|it| self.stage(it, lane) == Some(stage));
        is_any(Stage::InLine) && !is_any(Stage::Open)
    }

    /// The same, or one has lately had this caller in line, so that being late shows nothing.
    pub fn is_busy(&self, lane: Lane) -> bool {
        let in_line_at = self.health.lock().in_line_at;
        in_line_at.is_some_and(|at| at.elapsed() < WAIT_LIMIT) || self.is_in_line(lane)
    }

    /// Stops preferring `replica`, for a caller whose reply from it broke off or stalled.
    pub fn avoid(&self, replica: usize) {
        let mut health = self.health.lock();
        if health.preferred == replica {
            health.preferred = self.onwards(replica).nth(1).unwrap_or(replica);
        }
    }

    /// Goes back to `replica`, which was only slow, and closes the connections to the others.
    pub fn prefer(&self, replica: usize) {
        self.health.lock().preferred = replica;
        self.close(Some(replica));
    }

    /// Closes the connections to every replica but `kept`, each once its calls have ended.
    pub fn close(&self, kept: Option<usize>) {
        // Two calls that were answered by different replicas must not close each other's.
        let is_open = |replica: &usize| self.stage(*replica, Lane::Live) == Some(Stage::Open);
        let open = || (0..self.addresses.len()).find(is_open);
        let is_gone = kept.is_some_and(|it| {
            [Lane::Live, Lane::History].iter().all(|lane| self.stage(it, *lane).is_none())
        });
        let kept =
            is_gone.then(open).flatten().inspect(|it| self.health.lock().preferred = *it).or(kept);
        self.keep(kept.map_or(0, |replica| 1 << replica));
    }

    /// Closes the connections to each address that none of `others` has, each once its calls have ended.
    pub fn close_beside<'a>(&self, others: impl Iterator<Item = &'a Self>) {
        let shared = Vec::from_iter(others.flat_map(|it| &it.addresses));
        let addresses = self.addresses.iter();
        self.keep(addresses.rfold(0, |bits, it| bits << 1 | u32::from(shared.contains(&it))));
    }

    /// Closes the connections to `replica`, each once its calls have ended.
    pub fn close_only(&self, replica: usize) {
        self.keep(!(1 << replica));
    }

    /// Closes the connections to each replica whose bit is not in `kept`.
    fn keep(&self, kept: u32) {
        let mut health = self.health.lock();
        let closed = health.called & !kept;
        health.called &= kept;
        health.dialled &= kept;
        let addresses = self.addresses.iter().enumerate();
        addresses.filter(|(at, _)| closed >> at & 1 == 1).for_each(|(_, it)| self.net.close(it));
    }

    /// Sends `body`. Returns the first frame that is no status, with its prefix, and the rest of
    /// that reply.
    ///
    /// Any frame but `Problem::Unavailable` is an answer, so obeying `Problem::Busy` is up to
    /// the caller. The call fails once every replica that the budget allows has failed, and from then on at the first
    /// that says it cannot answer. While one stays silent it goes on trying the others, so callers
    /// set their own time limit.
    pub async fn call(
        &self,
        route: Route,
        lane: Lane,
        body: Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        let (frame, reply) = self.call_with((route, lane, body), Hedge::Late, &()).await?;
        Ok((frame, reply.frames))
    }

    /// As [`Self::call`], for a server's own errand. A frame that is larger than any chain fails.
    pub async fn errand(
        &self,
        route: Route,
        lane: Lane,
        body: Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        let calling = Calling::new(self, (route, lane, body), ERRAND_BYTES_MAX, &());
        let (frame, reply) = calling.run(Hedge::Late).await?;
        Ok((frame, reply.frames))
    }

    /// As [`Self::call`]. A reply that ends after an interim frame other than a status has that
    /// for its answer.
    pub async fn call_with(
        &self,
        call: (Route, Lane, Bytes),
        hedge: Hedge,
        observer: &dyn Observer,
    ) -> Result<(Bytes, Reply), CallError> {
        Calling::new(self, call, FRAME_BYTES_MAX, observer).run(hedge).await
    }

    /// Each replica once, from `first` on.
    fn onwards(&self, first: usize) -> impl Iterator<Item = usize> {
        let at = self.order.iter().position(|it| *it == first).unwrap_or(0);
        self.order[at..].iter().chain(&self.order[..at]).copied()
    }

    /// When the budget allows another dial.
    fn dial_due(&self) -> Option<Instant> {
        self.health.lock().budget.as_ref().map(Budget::due)
    }

    /// The next replica to ask, of those that `may` be, and whether its dial was paid for. Nobody
    /// waits in line who is in already.
    fn choose(&self, lane: Lane, may: impl Fn(usize) -> bool) -> Option<(usize, bool)> {
        let mut health = self.health.lock();
        let may_dial = health.budget.as_ref().is_none_or(|it| it.due() <= Instant::now());
        let dialled = health.dialled;
        let is_dialled = |replica: usize| dialled >> replica & 1 == 1;
        let mut order =
            self.onwards(health.preferred).filter(|it| may(*it) && (may_dial || is_dialled(*it)));
        let mut replica = order.next()?;
        if self.stage(replica, lane) == Some(Stage::InLine) {
            replica =
                order.find(|it| self.stage(*it, lane) == Some(Stage::Open)).unwrap_or(replica);
        }
        health.sent += 1;
        health.called |= 1 << replica;
        health.dialled |= 1 << replica;
        let budget = health.budget.as_mut().filter(|_| !is_dialled(replica));
        let paid = budget.map(|it| it.spend(u16::from_le_bytes(self.random.bytes())));
        Some((replica, paid.is_some()))
    }

    fn answered(&self, replica: usize, frame: &[u8], silent: impl Iterator<Item = usize>) {
        let mut health = self.health.lock();
        health.preferred = replica;
        health.called |= 1 << replica;
        // A replica gives the chain from memory, also while it can serve nothing else.
        health.out_at.take_if(|_| !Frame::is_chain(frame));
        silent.for_each(|replica| self.deserted[replica].send_replace(()));
    }

    fn is_new(&self) -> bool {
        self.health.lock().rtt.is_unknown()
    }

    fn progress(&self, replica: usize) -> u64 {
        self.net.progress(&self.addresses[replica])
    }

    fn stage(&self, replica: usize, lane: Lane) -> Option<Stage> {
        self.net.stage(&self.addresses[replica], lane).map(|stage| *stage.borrow())
    }

    /// How much later than it was promised a frame may begin.
    fn margin(&self, lane: Lane) -> Duration {
        // Pages and copies are served at low priority, and the trouble is likely to be the caller's
        // own link, which a second copy would have to share.
        let least = match lane {
            Lane::Live if self.is_busy(lane) => WAIT_LIMIT + SILENT_AFTER,
            Lane::Live => Duration::ZERO,
            _ => CALL_LIMIT - STATUS_PERIOD,
        };
        least.max(self.timeout())
    }

    /// That margin on a live lane, of a server that is not busy.
    fn timeout(&self) -> Duration {
        let rtt = self.health.lock().rtt;
        // A first call takes two handshakes and the request.
        let path = rtt.is_unknown().then(|| self.round_trip()).flatten();
        rtt.timeout().max(path.map_or(Duration::ZERO, |path| path * 3 + TIMEOUT_MIN))
    }

    /// How long the quickest connection took.
    fn round_trip(&self) -> Option<Duration> {
        self.addresses.iter().filter_map(|address| self.net.round_trip(address)).min()
    }

    /// Takes the time until a reply's first frame. A first call's holds two handshakes, which are
    /// taken off where the connection's own time is known.
    fn sample(&self, took: Duration) {
        let path = self.is_new().then(|| self.round_trip()).flatten().unwrap_or_default();
        self.health.lock().rtt.sample(took.saturating_sub(path * 2).max(path));
    }
}

/// Decodes a frame with its prefix.
pub fn decode_frame(frame: &[u8]) -> Result<Frame, DecodeError> {
    decode_message(frame.get(4..).unwrap_or_default())
}
