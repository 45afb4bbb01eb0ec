//! Calls to a server, by way of whichever of its replicas works.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{CALL_LIMIT, Rtt, backoff};
use guildhall_host::{Call, Frames, Lane, Net, NetError, Random, Route};
use guildhall_protocol::limits::{ADDRESSES_MAX, FIRST_STATUS, FRAME_BYTES_MAX, STATUS_PERIOD};
use guildhall_protocol::{DecodeError, Frame, Hint, Problem, PublicKey, decode_message};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// More than ten minutes of statuses, so a reply this long comes from a replica that works.
const ANSWER_BYTES_MIN: usize = 4096;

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

/// When a byte of some reply last came.
#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<Option<Instant>>>);

impl Pulse {
    /// When that was.
    pub fn last(&self) -> Option<Instant> {
        *self.0.lock()
    }

    /// Notes a sign of life.
    pub fn beat(&self) {
        *self.0.lock() = Some(Instant::now());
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
    net: Arc<dyn Net>,
    random: Arc<dyn Random>,
    health: Mutex<Health>,
}

struct Health {
    preferred: usize,
    /// Of the first byte of a live reply.
    rtt: Rtt,
    sent: u64,
    /// Every replica has failed since one last answered with more than the chain.
    is_out: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Not,
    Waiting,
    Failed,
}

impl Link {
    /// A link to `server`. It opens nothing yet.
    pub fn new(server: &Hint, net: Arc<dyn Net>, random: Arc<dyn Random>) -> Self {
        let count = server.addresses.len().min(ADDRESSES_MAX);
        let first = random.below(count as u64) as usize;
        Self::starting_at(server, net, random, first)
    }

    /// One link that starts at each of the server's replicas, in turn from a random one.
    /// There is always at least one.
    pub fn to_each(server: &Hint, net: &Arc<dyn Net>, random: &Arc<dyn Random>) -> Vec<Self> {
        let count = server.addresses.len().clamp(1, ADDRESSES_MAX);
        let first = random.below(count as u64) as usize;
        let link =
            |step| Self::starting_at(server, net.clone(), random.clone(), (first + step) % count);
        (0..count).map(link).collect()
    }

    /// A link that calls the replica at this index first.
    pub fn starting_at(
        server: &Hint,
        net: Arc<dyn Net>,
        random: Arc<dyn Random>,
        preferred: usize,
    ) -> Self {
        let addresses = server.addresses.iter().take(ADDRESSES_MAX);
        let addresses: Vec<_> = addresses.map(|address| address.as_str().into()).collect();
        let preferred = preferred % addresses.len().max(1);
        let health = Mutex::new(Health { preferred, rtt: Rtt::default(), sent: 0, is_out: false });
        Self { server: server.server, addresses, net, random, health }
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

    /// Stops preferring `replica`, for a caller whose reply from it broke off or stalled.
    pub fn avoid(&self, replica: usize) {
        let mut health = self.health.lock();
        if health.preferred == replica {
            health.preferred = (replica + 1) % self.addresses.len().max(1);
        }
    }

    /// How long after a frame the next may take to begin, if it was promised within `period`.
    pub fn silence_limit(&self, lane: Lane, period: Duration) -> Duration {
        // Pages and copies are served at low priority, and the trouble is likely to be the caller's
        // own link, which a second copy would have to share.
        let least = if lane == Lane::Live { Duration::ZERO } else { CALL_LIMIT };
        least.max(period + self.health.lock().rtt.timeout())
    }

    /// Sends `body`. Returns the first frame that is no status, with its prefix, and the rest of
    /// that reply.
    ///
    /// Any frame but [`Problem::Unavailable`] is an answer, so obeying [`Problem::Busy`] is up to
    /// the caller. The call fails once every replica has failed, and from then on at the first
    /// that says it cannot answer. While one stays silent it goes on trying the others, so callers
    /// set their own time limit.
    pub async fn call(
        &self,
        route: Route,
        lane: Lane,
        body: Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        self.call_with(&Pulse::default(), route, lane, body).await
    }

    /// As [`Self::call`]. `pulse` follows the replies, to their end.
    pub async fn call_with(
        &self,
        pulse: &Pulse,
        route: Route,
        lane: Lane,
        body: Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        let mut asked = vec![Asked::Not; self.addresses.len()];
        // The replica whose answer is on its way. A second copy would only share the caller's link.
        let answering = watch::Sender::new(None);
        let mut attempts = FuturesUnordered::new();
        let mut failure = CallError::Net(NetError::Unreachable("no address".into()));
        // Before any sample, the timeout already allows for two handshakes.
        let first = if self.health.lock().rtt.is_unknown() { Duration::ZERO } else { FIRST_STATUS };
        let (called, mut silences, mut rounds) = (Instant::now(), 0, 0);
        loop {
            let (began, latest) = (Instant::now(), self.choose(&mut asked));
            let wait = match latest {
                Some(replica) => {
                    let attempt = self.attempt((replica, &answering), pulse, (route, lane), &body);
                    let mut answering = answering.subscribe();
                    attempts.push(async move {
                        tokio::select! {
                            biased;
                            _ = answering.wait_for(|it| it.is_some_and(|it| it != replica)) => (replica, None),
                            result = attempt => (replica, Some(result)),
                        }
                    });
                    match lane {
                        // Two silent replicas point to load, which more copies would add to.
                        Lane::Live => self.silence_limit(lane, first) * (1 << silences.min(2)),
                        _ => CALL_LIMIT / 2,
                    }
                }
                None if attempts.is_empty() => {
                    self.health.lock().is_out = true;
                    return Err(failure);
                }
                None => {
                    // Those that failed may be in an election, which a silent one has missed.
                    let failed = asked.iter_mut().filter(|asked| **asked == Asked::Failed);
                    failed.for_each(|asked| *asked = Asked::Not);
                    rounds += 1;
                    backoff(
                        rounds,
                        (called.elapsed() / 8).min(STATUS_PERIOD),
                        u64::from_le_bytes(self.random.bytes()),
                    )
                }
            };
            let silence = async {
                let mut due = began + wait;
                while Instant::now() < due {
                    sleep_until(due).await;
                    let heard = pulse.last().filter(|heard| *heard >= began);
                    due = heard.map_or(due, |at| at + self.silence_limit(lane, STATUS_PERIOD));
                }
            };
            let ended = async {
                loop {
                    match attempts.next().await? {
                        (replica, Some(result)) => return Some((replica, result)),
                        (outrun, None) => asked[outrun] = Asked::Not,
                    }
                }
            };
            tokio::select! {
                biased;
                Some((replica, result)) = ended => match result {
                    Ok(answer) => {
                        let mut health = self.health.lock();
                        health.preferred = replica;
                        // A replica gives the chain from memory, also while it can serve nothing else.
                        health.is_out = health.is_out && matches!(decode_frame(&answer.0), Ok(Frame::Chain(_)));
                        return Ok(answer);
                    }
                    Err(error) => {
                        asked[replica] = Asked::Failed;
                        self.avoid(replica);
                        // A refusal is no sign that an answer is on its way.
                        *pulse.0.lock() = None;
                        let is_refusal = error == CallError::Unavailable;
                        failure = failure.or_more_telling(error);
                        if is_refusal && attempts.is_empty() && self.health.lock().is_out {
                            return Err(failure);
                        }
                    }
                },
                () = silence => {
                    silences += u32::from(latest.is_some());
                    latest.into_iter().for_each(|replica| self.avoid(replica));
                }
            }
            answering.send_replace(None);
        }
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

    async fn attempt(
        &self,
        (replica, answering): (usize, &watch::Sender<Option<usize>>),
        pulse: &Pulse,
        (route, lane): (Route, Lane),
        body: &Bytes,
    ) -> Result<(Bytes, Frames), CallError> {
        let (server, address) = (self.server.0, self.addresses[replica].clone());
        let (began, each_chunk) = (Instant::now(), pulse.clone());
        let reply =
            self.net.call(Call { server, address, lane, route, body: body.clone() }).await?;
        pulse.beat();
        let (answering, mut bytes) = (answering.clone(), 0);
        let reply = reply.inspect(move |chunk| {
            each_chunk.beat();
            bytes += chunk.as_ref().map_or(0, Bytes::len);
            answering.send_if_modified(|it| {
                bytes > ANSWER_BYTES_MIN && *it.get_or_insert(replica) == replica
            });
        });
        let mut frames = Frames::new(reply.boxed(), FRAME_BYTES_MAX);
        let mut is_first = lane == Lane::Live;
        loop {
            let frame = frames.next_prefixed().await?;
            let frame = frame.ok_or_else(|| NetError::Broken("the reply is empty".into()))?;
            if std::mem::take(&mut is_first) {
                self.health.lock().rtt.sample(began.elapsed());
            }
            match Frame::problem(&frame) {
                Some(Problem::Unavailable) => return Err(CallError::Unavailable),
                _ if Frame::is_status(&frame) => {}
                _ => return Ok((frame, frames)),
            }
        }
    }
}

/// Decodes a frame with its prefix.
pub fn decode_frame(frame: &[u8]) -> Result<Frame, DecodeError> {
    decode_message(frame.get(4..).unwrap_or_default())
}
