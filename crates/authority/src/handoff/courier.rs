//! Carries one attempt's requests to the target's replicas.
//!
//! One call travels on one connection, and loss leaves a connection little. So a large request is
//! cut into fragments, which go to one replica side by side. It is sent again, to another, only when
//! that replica refuses it or stops moving.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use guildhall_flow::{BulkWindow, CALL_LIMIT, FRAGMENT_BYTES_MIN, RETRY_MAX, Rtt};
use guildhall_host::{Call, Expected, Frames, Lane, Route};
use guildhall_link::ERRAND_BYTES_MAX;
use guildhall_machine::TenureId;
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Frame, HandoffOutcome, Hint, Problem, PublicKey};
use guildhall_replica::peer::{Fragment, Heard, PeerFrame, PeerRequest};
use guildhall_replica::{COPY_PIECES_MAX, Replica};
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::patience::Patience;

/// The pause between pings of one replica, while any request is under way.
const PING_PAUSE: Duration = Duration::from_millis(50);
/// With more handoffs under way than this the pause grows in proportion, up to so many times.
const PINGERS_MAX: usize = 16;
const PING_STRETCH_MAX: usize = 20;
/// With its parity, a request that writers may wait for takes no more than a replica's connections.
const URGENT_FRAGMENTS_MAX: usize = 15;
/// A sender's third of the requests that each replica takes. The slowest would gather them all.
const PLACES: usize = COPY_PIECES_MAX / 3;

pub enum Failure {
    /// Worth another try. The cause is for the operator, if it turns out to be the last.
    Again(String),
    /// Worth another, with fewer requests under way.
    Busy,
    Final(HandoffOutcome),
}

pub fn again(cause: impl ToString) -> Failure {
    Failure::Again(cause.to_string())
}

/// The right to put fragments in the window, so that requests arrive in the order of their sending.
pub type Turn = OwnedMutexGuard<()>;

pub enum Pace {
    /// Within the window, on the lane for copies, to each replica in turn. So they share the
    /// checking, and the copy leaves none of them behind.
    Bulk(Turn),
    /// At once, on the live lane, to the replica that leads the group's log. If it is cut, it has
    /// one fragment to spare, so a lost packet does not hold it up.
    Urgent,
}

/// What pings have shown of one of the target's replicas.
#[derive(Clone, Copy, Default)]
struct Health {
    is_silent: bool,
    leads: bool,
}

pub struct Courier {
    replica: Arc<Replica>,
    target: PublicKey,
    addresses: Vec<Arc<str>>,
    /// The tenure that the attempt would begin, and the attempt.
    names: (TenureId, u64),
    pub patience: Patience,
    health: watch::Sender<Vec<Health>>,
    window: watch::Sender<BulkWindow>,
    turns: Arc<Mutex<()>>,
    places: Vec<Semaphore>,
    dealt: parking_lot::Mutex<usize>,
    /// The next number for a request in fragments. Each of the source's replicas has its own range.
    number: AtomicU64,
    requests_under_way: watch::Sender<usize>,
}

impl Courier {
    pub fn new(replica: Arc<Replica>, target: &Hint, names: (TenureId, u64)) -> Self {
        let addresses = Vec::from_iter(target.ways().into_iter().map(Arc::from));
        Self {
            dealt: (replica.host.random.below(addresses.len() as u64) as usize).into(),
            number: ((replica.config.replica as u64) << 56 | replica.host.random.below(1 << 55))
                .into(),
            health: watch::Sender::new(vec![Health::default(); addresses.len()]),
            window: watch::Sender::new(BulkWindow::new(Instant::now())),
            patience: Patience::default(),
            turns: Arc::default(),
            places: addresses.iter().map(|_| Semaphore::new(PLACES)).collect(),
            requests_under_way: watch::Sender::new(0),
            replica,
            target: target.server,
            addresses,
            names,
        }
    }

    /// To the target, over the empty link. It does not depend on how much has been sent.
    pub fn round_trip(&self) -> Duration {
        self.window.borrow().round_trip()
    }

    /// Readies connections for urgent requests of so many bytes a second, so that each fragment fits
    /// the window of one and all cross in one flight.
    pub fn warm(&self, bytes_per_s: u64) {
        let (health, expected) =
            (self.health.borrow(), Expected::Requests(Lane::Live, bytes_per_s));
        for (address, _) in self.addresses.iter().zip(&*health).filter(|(_, it)| it.leads) {
            self.replica.host.net.warm(self.target.0, address, expected);
        }
    }

    /// Whether no replica answers its pings.
    pub fn is_silent(&self) -> bool {
        self.health.borrow().iter().all(|it| it.is_silent)
    }

    /// Waits until [`Self::is_silent`] says that.
    pub async fn until_silence(&self, is_silent: bool) {
        let holds = |all: &Vec<Health>| all.iter().all(|it| it.is_silent) == is_silent;
        let _ = self.health.subscribe().wait_for(holds).await;
    }

    pub async fn turn(&self) -> Turn {
        self.turns.clone().lock_owned().await
    }

    /// Pings the replicas whenever requests are under way. It must run beside them, and never ends.
    pub async fn watch(&self) {
        futures::future::join_all((0..self.addresses.len()).map(|at| self.watch_one(at))).await;
        std::future::pending().await
    }

    async fn watch_one(&self, replica: usize) {
        let (net, address) = (&self.replica.host.net, &self.addresses[replica]);
        let ping = PeerRequest::Ping { tenure: self.names.0, attempt: self.names.1 }.to_bytes();
        let (mut rtt, mut under_way) = (Rtt::default(), self.requests_under_way.subscribe());
        loop {
            let _ = under_way.wait_for(|count| *count > 0).await;
            let (sent, mut moved) = (Instant::now(), net.progress(address));
            let call = async {
                self.next(&mut self.call(replica, Lane::Live, &ping, ERRAND_BYTES_MAX).await?).await
            };
            let mut call = std::pin::pin!(timeout(CALL_LIMIT, call));
            let answer = loop {
                if let Ok(answer) = timeout(2 * rtt.timeout(), &mut call).await {
                    break answer.ok().and_then(Result::ok);
                }
                // A ping can be late behind a full link, so any byte counts.
                let is_silent = std::mem::replace(&mut moved, net.progress(address)) == moved;
                self.health.send_modify(|all| all[replica].is_silent = is_silent);
            };
            let leads = matches!(answer, Some(Some(PeerFrame::Yes)));
            let health = Health { is_silent: answer.is_none(), leads };
            self.health.send_modify(|all| all[replica] = health);
            if answer.is_some() {
                rtt.sample(sent.elapsed());
                self.window.send_modify(|window| window.pinged(sent, Instant::now()));
                let (took, window_bytes) = (sent.elapsed(), self.window.borrow().bytes());
                // A pool that must measure each doubling would hold the window back for seconds.
                let rate = self.window.borrow().bytes_per_s() / self.addresses.len() as u64;
                if rate > 0 {
                    net.warm(self.target.0, address, Expected::Requests(Lane::Copy, rate));
                }
                tracing::trace!(replica, ?took, window_bytes, "pinged a handoff's target");
            }
            sleep(if answer.is_some() { self.ping_pause() } else { RETRY_MAX }).await;
        }
    }

    /// A crowd of handoffs must not slow itself down by its pings, which would make for more of them.
    fn ping_pause(&self) -> Duration {
        let under_way: usize =
            self.replica.shards.iter().map(|it| it.state.unsettled_count()).sum();
        PING_PAUSE * (under_way / PINGERS_MAX).clamp(1, PING_STRETCH_MAX) as u32
    }

    /// The first answer that any replica gives.
    pub async fn send(&self, request: &PeerRequest, pace: Pace) -> Result<PeerFrame, Failure> {
        self.requests_under_way.send_modify(|count| *count += 1);
        let _counted = OnDrop(|| self.requests_under_way.send_modify(|count| *count -= 1));
        tokio::select! {
            biased;
            answer = self.send_to_any(request, pace) => answer,
            () = self.patience.until_lost() => Err(again("the target is silent")),
        }
    }

    /// The replica that is to check a request. Every other goes round, so the copy leaves none behind, and
    /// the rest to whichever has the fewest under way. The leader gets no more than its equal share, since
    /// it sends what it checks to both fellows, and would seem the freest however full its link was.
    fn deal(&self) -> usize {
        let (mut dealt, health) = (self.dealt.lock(), self.health.borrow());
        *dealt = (*dealt + 1) % (2 * health.len()).max(1);
        if dealt.is_multiple_of(2) {
            return *dealt / 2;
        }
        let takers = (0..health.len()).filter(|&it| !health[it].leads || *dealt == 1);
        let room = |&it: &usize| (!health[it].is_silent, self.places[it].available_permits());
        takers.max_by_key(room).unwrap_or(0)
    }

    async fn send_to_any(&self, request: &PeerRequest, pace: Pace) -> Result<PeerFrame, Failure> {
        let (body, is_offer) = (request.to_bytes(), matches!(request, PeerRequest::Offer { .. }));
        let (is_bulk, count) = (matches!(pace, Pace::Bulk(_)), self.addresses.len());
        let first = if is_bulk { self.deal() } else { *self.dealt.lock() };
        let mut untried = Vec::from_iter((0..count).map(|step| (first + step) % count));
        let (mut pace, mut failure) = (Some(pace), again("the target has no address"));
        let mut health = self.health.subscribe();
        while !untried.is_empty() {
            let rank = |it: Health| (it.is_silent, !(it.leads || is_bulk));
            untried.sort_by_key(|&replica| rank(health.borrow()[replica]));
            let replica = untried.remove(0);
            // One that is sent again takes none, since those that have them may be waiting for it.
            let places = Some(&self.places[replica]).filter(|_| is_bulk && pace.is_some());
            let pace = match pace.take() {
                Some(pace) => pace,
                None if is_bulk => Pace::Bulk(self.turn().await),
                None => Pace::Urgent,
            };
            let has_better = |all: &Vec<Health>| {
                all[replica].is_silent && untried.iter().any(|&other| !all[other].is_silent)
            };
            let send = async {
                let _place = OptionFuture::from(places.map(Semaphore::acquire)).await;
                self.send_to(replica, &body, pace, is_offer).await
            };
            failure = tokio::select! {
                biased;
                answer = send => match answer {
                    Err(failure @ Failure::Again(_)) => failure,
                    answer => return answer,
                },
                _ = health.wait_for(has_better) => again("the target is silent"),
            };
        }
        Err(failure)
    }

    async fn send_to(
        &self,
        replica: usize,
        body: &Bytes,
        pace: Pace,
        is_offer: bool,
    ) -> Result<PeerFrame, Failure> {
        let (lane, size, mut turn) = match pace {
            Pace::Bulk(turn) => (Lane::Copy, self.window.borrow().fragment_bytes(), Some(turn)),
            Pace::Urgent => {
                (Lane::Live, FRAGMENT_BYTES_MIN.max(body.len() / URGENT_FRAGMENTS_MAX + 1), None)
            }
        };
        let no_answer = || again("the target gave no answer");
        // Only a source whose offer has been accepted may send fragments.
        if body.len() <= size || is_offer {
            drop(turn);
            // An acceptance lists every stream. No other answer is long, and many are awaited at once.
            // An acceptance has 40 bytes for each stream, of which this replica holds 7 KiB.
            let listing = (self.replica.host.memory_bytes / 128).min(FRAME_BYTES_MAX as u64);
            let bytes_max = ERRAND_BYTES_MAX + if is_offer { listing as usize } else { 0 };
            return self
                .next(&mut self.call(replica, lane, body, bytes_max).await?)
                .await?
                .ok_or_else(no_answer);
        }
        let (request, count) =
            (self.number.fetch_add(1, Ordering::Relaxed), body.len().div_ceil(size));
        let mut unsent = VecDeque::from(Fragment::cut(request, body, count as u8));
        let parity = (lane == Lane::Live).then(|| Fragment::parity(unsent.make_contiguous()));
        unsent.extend(parity);
        let mut calls = FuturesUnordered::new();
        while !unsent.is_empty() || !calls.is_empty() {
            let next_bytes = unsent.front().map(|next| next.bytes.len());
            tokio::select! {
                biased;
                Some(ended) = calls.next() => if let Some(answer) = ended? {
                    return Ok(answer);
                },
                flight = self.enter_window(lane, next_bytes.unwrap_or(0)), if next_bytes.is_some() => {
                    calls.extend(unsent.pop_front().map(|it| self.send_fragment((replica, lane), it, flight)));
                    turn.take_if(|_| unsent.is_empty());
                }
            }
        }
        Err(no_answer())
    }

    /// The whole request's answer, if this fragment is the one that gets it.
    async fn send_fragment(
        &self,
        (replica, lane): (usize, Lane),
        fragment: Fragment,
        flight: Option<Flight<'_>>,
    ) -> Result<Option<PeerFrame>, Failure> {
        let (tenure, attempt) = self.names;
        let body = PeerRequest::Fragment { tenure, attempt, fragment }.to_bytes();
        let mut frames = self.call(replica, lane, &body, ERRAND_BYTES_MAX).await?;
        match self.next(&mut frames).await? {
            Some(PeerFrame::Received) => flight.into_iter().for_each(Flight::land),
            answer => return Ok(answer),
        }
        self.patience.note_progress();
        self.next(&mut frames).await
    }

    /// Only the lane for copies has one.
    async fn enter_window(&self, lane: Lane, bytes: usize) -> Option<Flight<'_>> {
        if lane != Lane::Copy {
            return None;
        }
        let _ = self.window.subscribe().wait_for(BulkWindow::has_room).await;
        self.window.send_modify(|window| window.sent(bytes));
        Some(Flight { window: &self.window, bytes, began: Instant::now(), has_landed: false })
    }

    async fn call(
        &self,
        replica: usize,
        lane: Lane,
        body: &Bytes,
        answer_bytes_max: usize,
    ) -> Result<Frames, Failure> {
        let (server, address) = (self.target.0, self.addresses[replica].clone());
        let call = Call { server, address, lane, route: Route::Server, body: body.clone() };
        Ok(Frames::new(self.replica.host.net.call(call).await.map_err(again)?, answer_bytes_max)
            .skipping(Frame::is_skipped))
    }

    async fn next(&self, frames: &mut Frames) -> Result<Option<PeerFrame>, Failure> {
        let Some(frame) = frames.next_prefixed().await.map_err(again)? else { return Ok(None) };
        let checked = self.replica.versions.check_answer(self.target, &frame);
        checked.map_err(|version| Failure::Final(HandoffOutcome::Incompatible(version)))?;
        Err(match Heard::from_prefixed(&frame) {
            Some(Heard::Peer(PeerFrame::Clocks(fault))) => {
                Failure::Final(HandoffOutcome::Clocks(fault))
            }
            Some(Heard::Peer(frame)) => return Ok(Some(frame)),
            Some(Heard::Client(Frame::Problem(
                Problem::NotAllowed
                | Problem::BadRequest(_)
                | Problem::Unsupported
                | Problem::Later(_),
            ))) => Failure::Final(HandoffOutcome::Declined),
            Some(Heard::Client(Frame::Problem(Problem::Full))) => {
                Failure::Final(HandoffOutcome::NoRoom)
            }
            Some(Heard::Client(Frame::Problem(Problem::Busy { .. }))) => Failure::Busy,
            _ => again("the target cannot answer now"),
        })
    }
}

/// A fragment's place in the window.
struct Flight<'a> {
    window: &'a watch::Sender<BulkWindow>,
    bytes: usize,
    began: Instant,
    has_landed: bool,
}

impl Flight<'_> {
    fn land(mut self) {
        self.has_landed = true;
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        let took = self.has_landed.then(|| self.began.elapsed());
        self.window.send_modify(|window| window.ended(self.bytes, took));
    }
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}
