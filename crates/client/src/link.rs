//! Calls to a server, by way of whichever of its replicas works.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_host::{Call, Frames, Lane, Net, NetError, Random, Route};
use guildhall_protocol::limits::{ADDRESSES_MAX, FRAME_BYTES_MAX};
use guildhall_protocol::{DecodeError, Frame, Hint, Problem, PublicKey, decode_message};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Delay;
use crate::outage::retry_pause;

/// How long a replica may be silent before the next one is asked too.
pub(crate) const PATIENCE: Duration = Duration::from_millis(250);
/// A first call also pays for two handshakes: three round trips in all, 240 ms on an 80 ms link.
const PATIENCE_FIRST: Duration = Duration::from_millis(350);
/// Pages are served at low priority and a copy's parts wait their turn, so silence says less.
const PATIENCE_HISTORY: Duration = Duration::from_secs(1);
/// A user's own link may stall for seconds, and each copy of a page would then have to cross it.
const PATIENCE_USER_PAGE: Duration = Duration::from_secs(5);
/// A page that has begun to come may stand still this long, and one that has not is awaited as
/// long as the last took, up to this. The trouble is then likely to be the caller's own link,
/// which a second copy would have to share. At 256 kbit/s, one part of a page takes 2 s.
const PAGE_STALL: Duration = Duration::from_secs(10);
/// Patience follows the replies' usual delay up to this.
const PATIENCE_MAX: Duration = Duration::from_secs(8);
/// For this long after a quick answer, the delays of other servers say nothing about this one.
const QUICK_FOR: Duration = Duration::from_secs(1);
/// A replica that answers other callers gets this many times the patience.
const WORKING_FACTOR: u32 = 4;
/// Within one call, each silence makes the patience that many times longer too, up to this.
const GROWN_MAX: Duration = Duration::from_secs(5);
/// While one replica is silent, those that failed are asked again at least this often.
const ROUND_PAUSE_MAX: Duration = Duration::from_secs(2);
/// A live call that is answered or refused later than this shows a crowded server.
pub const CROWDED_AFTER: Duration = Duration::from_millis(500);
/// The first byte of a [`Frame::Problem`].
const PROBLEM_TAG: u8 = 7;
const PREFIX_BYTES: usize = 4;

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
        matches!(self, Self::Net(Unreachable(_) | WrongKey | Forbidden))
    }

    fn or_more_telling(self, later: Self) -> Self {
        if self.is_unsent() || later == Self::Unavailable { later } else { self }
    }
}

/// One server's key and addresses, with what its callers have learned of its replicas.
///
/// A link starts at a random replica and stays with it while it works. When a replica fails the
/// next is asked at once, and when it stays silent the next is asked as well. So a request may
/// arrive more than once, and must be safe to repeat.
pub struct Link {
    server: PublicKey,
    addresses: Vec<Arc<str>>,
    net: Arc<dyn Net>,
    health: Mutex<Health>,
    /// Its own, and then any that it shares with other links.
    delays: Vec<Arc<Delay>>,
    /// When part of a page last came.
    page_flowed: Arc<Mutex<Option<Instant>>>,
}

struct Health {
    preferred: usize,
    /// When each replica last answered anyone.
    heard: [Option<Instant>; ADDRESSES_MAX],
    /// When a live call was last answered within [`PATIENCE`].
    quick_at: Option<Instant>,
    /// When the refusal of a live call last took over [`CROWDED_AFTER`].
    refused_late_at: Option<Instant>,
    last_page: Duration,
    sent: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Not,
    Waiting,
    Failed,
}

impl Link {
    /// A link to `server`. It opens nothing yet.
    pub fn new(server: &Hint, net: Arc<dyn Net>, random: &(dyn Random + 'static)) -> Self {
        let count = server.addresses.len().min(ADDRESSES_MAX);
        Self::starting_at(server, net, random.below(count as u64) as usize)
    }

    /// One link that starts at each of the server's replicas, in turn from the one at `first`.
    /// There is always at least one.
    pub fn to_each(server: &Hint, net: &Arc<dyn Net>, first: usize) -> Vec<Self> {
        let count = server.addresses.len().clamp(1, ADDRESSES_MAX);
        let link = |step| Self::starting_at(server, net.clone(), (first % count + step) % count);
        (0..count).map(link).collect()
    }

    fn starting_at(server: &Hint, net: Arc<dyn Net>, preferred: usize) -> Self {
        let addresses = server.addresses.iter().take(ADDRESSES_MAX);
        let addresses = addresses.map(|address| address.as_str().into()).collect();
        let last_page = Duration::ZERO;
        let health = Health {
            preferred,
            heard: [None; _],
            quick_at: None,
            refused_late_at: None,
            last_page,
            sent: 0,
        };
        Self {
            server: server.server,
            addresses,
            net,
            health: Mutex::new(health),
            delays: vec![Arc::default()],
            page_flowed: Arc::default(),
        }
    }

    /// Also goes by the answers to every other link that shares `delay`. A caller of many servers
    /// calls most of them too seldom to learn from each that all are slow.
    pub fn sharing(mut self, delay: Arc<Delay>) -> Self {
        self.delays.push(delay);
        self
    }

    /// The key that every call is pinned to.
    pub fn server(&self) -> PublicKey {
        self.server
    }

    /// Whether this link was made from `hint`.
    pub fn is_to(&self, hint: &Hint) -> bool {
        let ours = self.addresses.iter().map(|address| &**address);
        self.server == hint.server && ours.eq(hint.addresses.iter().map(String::as_str))
    }

    /// How many requests have been sent, counting each replica asked.
    pub fn sent(&self) -> u64 {
        self.health.lock().sent
    }

    /// The replica that calls go to first. Just after a call, the one that answered it.
    pub fn replica(&self) -> usize {
        self.health.lock().preferred
    }

    /// Whether the refusal of a live call has come after `since`, and later than [`CROWDED_AFTER`].
    pub fn has_refused_late(&self, since: Instant) -> bool {
        self.health.lock().refused_late_at > Some(since)
    }

    /// Until when a page that was asked for at `asked` may be taken to be on its way.
    pub(crate) fn awaits_page(&self, asked: Instant) -> Instant {
        let flowed = self.page_flowed.lock().filter(|flowed| *flowed > asked);
        flowed.map_or_else(|| asked + self.health.lock().last_page, |flowed| flowed + PAGE_STALL)
    }

    /// Stops preferring `replica`, for a caller whose reply from it broke off or stalled.
    pub fn avoid(&self, replica: usize) {
        let mut health = self.health.lock();
        if health.preferred == replica {
            health.preferred = (replica + 1) % self.addresses.len().max(1);
        }
    }

    /// Sends `body`. Returns the first frame with its prefix, and the rest of that reply.
    ///
    /// Any frame but [`Problem::Unavailable`] is an answer, so obeying [`Problem::Busy`] is up to
    /// the caller. The call fails once every replica has failed. While one stays silent it goes
    /// on trying the others, so callers set their own time limit.
    pub async fn call(
        &self,
        route: Route,
        lane: Lane,
        body: Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        let began = Instant::now();
        let progress = Arc::new(AtomicBool::new(false));
        let mut asked = [Asked::Not; ADDRESSES_MAX];
        let asked = &mut asked[..self.addresses.len()];
        let mut attempts = FuturesUnordered::new();
        let mut failure = CallError::Net(NetError::Unreachable("no address".into()));
        let mut patience = self.patience(route, lane);
        // The latest attempt, and when to start another.
        let (mut latest, mut due) = (None, began);
        let mut ask_next = true;
        loop {
            if ask_next {
                match self.choose(asked) {
                    Some(replica) => {
                        let now = Instant::now();
                        let attempt = self.attempt(replica, route, lane, &body, &progress);
                        attempts.push(attempt.map(move |result| (replica, now, result)));
                        (latest, due) = (Some((replica, now)), now + patience);
                    }
                    None if attempts.is_empty() => return Err(failure),
                    None => {
                        // Those that failed may be in an election, which a silent one has missed.
                        let failed = asked.iter_mut().filter(|asked| **asked == Asked::Failed);
                        failed.for_each(|asked| *asked = Asked::Not);
                        let pause = retry_pause(began.elapsed()).min(ROUND_PAUSE_MAX);
                        (latest, due) = (None, Instant::now() + pause);
                    }
                }
            }
            tokio::select! {
                biased;
                Some((replica, sent, result)) = attempts.next() => match result {
                    Ok(answer) => {
                        self.answered(replica, (route, lane), began, sent);
                        return Ok(answer);
                    }
                    Err(error) => {
                        let is_late = lane == Lane::Live && sent.elapsed() > CROWDED_AFTER;
                        if is_late && error == CallError::Unavailable {
                            self.health.lock().refused_late_at = Some(Instant::now());
                        }
                        asked[replica] = Asked::Failed;
                        self.avoid(replica);
                        // Its refusal is no sign that an answer is on its way.
                        progress.store(false, Ordering::Relaxed);
                        failure = failure.or_more_telling(error);
                        ask_next = true;
                    }
                },
                () = sleep_until(due) => {
                    let later = match progress.swap(false, Ordering::Relaxed) {
                        true if lane == Lane::History => Some(Instant::now() + PAGE_STALL),
                        true => Some(Instant::now() + patience),
                        false => latest.and_then(|latest| self.reprieve(latest, patience)),
                    };
                    ask_next = later.is_none();
                    match (later, latest) {
                        (Some(later), _) => due = later,
                        (None, Some((replica, _))) => {
                            self.avoid(replica);
                            if attempts.len() > 1 {
                                self.note_delay((route, lane), began.elapsed());
                            }
                            // Two silent replicas point to load, which more copies would add to.
                            patience = (patience * WORKING_FACTOR).min(GROWN_MAX).max(patience);
                        }
                        (None, None) => {}
                    }
                }
            }
        }
    }

    fn patience(&self, route: Route, lane: Lane) -> Duration {
        let health = self.health.lock();
        if lane == Lane::History && route == Route::Client {
            return health.last_page.max(PATIENCE_USER_PAGE);
        }
        let least = match (lane, health.heard[health.preferred]) {
            (Lane::History | Lane::Copy, _) => PATIENCE_HISTORY,
            (_, None) => PATIENCE_FIRST,
            _ => PATIENCE,
        };
        let is_quick = health.quick_at.is_some_and(|at| at.elapsed() < QUICK_FOR);
        let delays = if is_quick { &self.delays[..1] } else { &self.delays[..] };
        let usual = delays.iter().map(|delay| delay.usual(self.server)).max();
        (usual.unwrap_or_default() * 2).clamp(least, PATIENCE_MAX)
    }

    /// Marks and returns the next replica to ask.
    fn choose(&self, asked: &mut [Asked]) -> Option<usize> {
        let mut health = self.health.lock();
        let mut order = (0..asked.len()).map(|step| (health.preferred + step) % asked.len());
        let replica = order.find(|&replica| asked[replica] == Asked::Not)?;
        asked[replica] = Asked::Waiting;
        health.sent += 1;
        Some(replica)
    }

    /// How much longer to wait for a replica that is slow, not silent: it answers other callers.
    fn reprieve(&self, (replica, sent): (usize, Instant), patience: Duration) -> Option<Instant> {
        let heard = self.health.lock().heard[replica]?;
        let until = (heard + patience).min(sent + patience * WORKING_FACTOR);
        (until > Instant::now()).then_some(until)
    }

    /// The call `began`, and the replica that has answered it was `asked`, at those times.
    fn answered(
        &self,
        replica: usize,
        (route, lane): (Route, Lane),
        began: Instant,
        asked: Instant,
    ) {
        let now = Instant::now();
        self.note_delay((route, lane), now - asked);
        let mut health = self.health.lock();
        health.heard[replica] = Some(now);
        health.preferred = replica;
        if lane == Lane::History {
            health.last_page = (now - began).min(PAGE_STALL);
        } else if lane == Lane::Live && now - asked < PATIENCE {
            health.quick_at = Some(now);
        }
    }

    /// Some requests are slow by nature, so one delay counts for only a few times the patience.
    fn note_delay(&self, (route, lane): (Route, Lane), took: Duration) {
        if lane == Lane::Live {
            let took = took.min(self.patience(route, lane) * WORKING_FACTOR);
            self.delays.iter().for_each(|delay| delay.note(self.server, took));
        }
    }

    async fn attempt(
        &self,
        replica: usize,
        route: Route,
        lane: Lane,
        body: &Bytes,
        progress: &Arc<AtomicBool>,
    ) -> Result<(Bytes, Frames), CallError> {
        let (server, address) = (self.server.0, self.addresses[replica].clone());
        let call = Call { server, address, lane, route, body: body.clone() };
        let progress = progress.clone();
        let flowed = (lane == Lane::History).then(|| self.page_flowed.clone());
        // A large frame on a slow link is late, but asking twice would only make it later.
        let reply = self.net.call(call).await?;
        let note = move || {
            progress.store(true, Ordering::Relaxed);
            flowed.iter().for_each(|flowed| *flowed.lock() = Some(Instant::now()));
        };
        // A server sends a reply's head with its first bytes, and it comes well before them.
        if lane == Lane::History {
            note();
        }
        let reply = reply.inspect(move |_| note());
        let mut frames = Frames::new(reply.boxed(), FRAME_BYTES_MAX);
        let first = frames.next_prefixed().await?;
        let first = first.ok_or_else(|| NetError::Broken("the reply is empty".into()))?;
        match problem(&first) {
            Some(Problem::Unavailable) => Err(CallError::Unavailable),
            _ => Ok((first, frames)),
        }
    }
}

/// The problem in a frame with its prefix, if it is one. No other kind of frame is decoded.
pub fn problem(frame: &[u8]) -> Option<Problem> {
    match frame
        .get(PREFIX_BYTES..)
        .filter(|body| body.first() == Some(&PROBLEM_TAG))
        .map(decode_message)
    {
        Some(Ok(Frame::Problem(problem))) => Some(problem),
        _ => None,
    }
}

/// Decodes a frame with its prefix.
pub(crate) fn decode_frame(frame: &[u8]) -> Result<Frame, DecodeError> {
    decode_message(frame.get(PREFIX_BYTES..).unwrap_or_default())
}
