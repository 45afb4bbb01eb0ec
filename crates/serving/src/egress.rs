//! One order for what a process sends its users, when its link cannot carry all of it.
//!
//! Answers to joins and writes never wait. All else goes at the [`LinkRate`], in weighted turns. A
//! tail that has waited sends all that has gathered meanwhile in one write, so frames merge. Whoever
//! still waits too long is told to go direct, so the link sheds just what it cannot carry.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{FutureExt, StreamExt, stream};
use guildhall_flow::{Began, FairQueue, Flow, LATE_AFTER, LinkRate, OVERDUE_AFTER};
use guildhall_host::{Probe, Response};
use guildhall_protocol::limits::{FIRST_STATUS, IDLE_STATUS_REPEAT, STATUS_PERIOD};
use guildhall_protocol::{Frame, GroupId, Open, Operation, Request, Status};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

/// A class's number and weight, and after how long a wait its users are sent to the authority.
type Class = ((u8, u32), Duration);
/// Those who return go first, since they have cost the link least so far.
const RETURNS: Class = ((0, 4), Duration::from_secs(1));
const TAILS: Class = ((1, 3), Duration::from_secs(3));
const PAGES: Class = ((2, 2), Duration::from_secs(2));
/// What a write costs beside its bytes. Some links are short of packets, and not of bytes.
const WRITE_BYTES: usize = 700;
/// An answer this small never waits.
const SMALL_BYTES: usize = 1 << 10;
/// What may go in one turn, after its first frame.
const TURN_BYTES: usize = 32 << 10;
/// One reader's writes are watched no more often, so that it takes a crowd to show a full link.
const PROBE_GAP: Duration = Duration::from_secs(1);

/// See the module. Its [task](Self::run) must be running.
pub struct Egress {
    state: Mutex<State>,
    queued: Notify,
}

struct State {
    rate: LinkRate,
    waiting: FairQueue<GroupId, oneshot::Sender<()>>,
}

/// How the response to a request waits.
#[derive(Clone, Copy)]
pub struct Rank {
    group: GroupId,
    /// Of its answer, if that waits at all.
    class: Option<Class>,
}

impl Rank {
    /// `None` if nothing of it waits.
    pub fn of(request: &Request) -> Option<Self> {
        let ask = &request.ask()?.value;
        let class = match &ask.operation {
            // That is all that a client needs to find out whether this server lives.
            Operation::Open(open) if *open == Open::default() => return None,
            Operation::Open(open) => open.joins.is_empty().then_some(RETURNS),
            Operation::Read(_) | Operation::List { .. } => Some(PAGES),
            _ => return None,
        };
        Some(Self { group: ask.group, class })
    }
}

impl Default for Egress {
    fn default() -> Self {
        let rate = LinkRate::new(Instant::now().into_std());
        Self {
            state: Mutex::new(State { rate, waiting: FairQueue::default() }),
            queued: Notify::new(),
        }
    }
}

impl Egress {
    /// `frames`, each in its turn. A long wait is filled with statuses, so it is not taken for silence.
    /// `has_other_way` says whether its user would gain by going direct.
    pub fn pace(
        self: Arc<Self>,
        frames: Response,
        (rank, probe): (Rank, Probe),
        has_other_way: impl Fn() -> bool + Send + 'static,
    ) -> Response {
        let now = Instant::now();
        let began = self.state.lock().rate.began(now.into_std());
        let paced = Paced {
            began,
            egress: self,
            frames: frames.fuse(),
            rank,
            probe: (probe, now),
            status: Status::Waiting,
            status_due: now + FIRST_STATUS,
            held: None,
            overdue_at: None,
            has_other_way: Box::new(has_other_way),
            turn: None,
        };
        let next = async |mut paced: Box<Paced>| Some((paced.next().await?, paced));
        stream::unfold(Box::new(paced), next).boxed()
    }

    /// Counts a write that may go now, or else returns the wait for its turn.
    fn admit(&self, flow: &Flow<GroupId>, bytes: usize) -> Option<oneshot::Receiver<()>> {
        let (mut state, cost) = (self.state.lock(), WRITE_BYTES + bytes);
        let now = Instant::now().into_std();
        if state.waiting.is_empty() && state.rate.wait_until(now).is_none() {
            state.rate.send(now, cost);
            return None;
        }
        let (sender, turn) = oneshot::channel();
        state.waiting.push(flow, cost as u32, sender);
        self.queued.notify_one();
        Some(turn)
    }

    /// Gives out the turns. Never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            let due = {
                let (State { rate, waiting }, now) = (&mut *self.state.lock(), Instant::now());
                while rate.wait_until(now.into_std()).is_none()
                    && let Some((cost, waiter)) = waiting.pop()
                {
                    if waiter.send(()).is_ok() {
                        rate.send(now.into_std(), cost as usize);
                    }
                }
                rate.wait_until(now.into_std()).filter(|_| !waiting.is_empty())
            };
            match due {
                Some(due) => sleep_until(due.into()).await,
                None => self.queued.notified().await,
            }
        }
    }
}

/// One response.
struct Paced {
    egress: Arc<Egress>,
    frames: stream::Fuse<Response>,
    rank: Rank,
    /// With when it may next be used.
    probe: (Probe, Instant),
    began: Began,
    /// What fills a wait. It is `Waiting` until the answer has gone.
    status: Status,
    status_due: Instant,
    held: Option<(Bytes, oneshot::Receiver<()>)>,
    overdue_at: Option<Instant>,
    has_other_way: Box<dyn Fn() -> bool + Send>,
    /// The bytes that are left of a turn that was waited for.
    turn: Option<usize>,
}

impl Paced {
    async fn next(&mut self) -> Option<Bytes> {
        if let Some(frame) = self.rest_of_turn() {
            return Some(frame);
        }
        if self.held.is_none() {
            let frame = self.frames.next().await?;
            let is_tail = self.status != Status::Waiting;
            let class = self.rank.class.filter(|_| frame.len() > SMALL_BYTES);
            let Some((class, patience)) = is_tail.then_some(TAILS).or(class) else {
                return Some(self.sending(frame));
            };
            match self.egress.admit(&Flow { class, ..Flow::of(self.rank.group) }, frame.len()) {
                Some(turn) => self.held = Some((frame, turn)),
                None => return Some(self.watched(frame)),
            }
            self.overdue_at = Some(Instant::now() + patience);
        }
        let (_, turn) = self.held.as_mut()?;
        let due = self.status_due.min(self.overdue_at.unwrap_or(self.status_due));
        if Box::pin(timeout_at(due, turn)).await.is_err() {
            let is_overdue = self.overdue_at.take_if(|at| *at <= due).is_some();
            let is_sent_on = is_overdue && (self.has_other_way)();
            self.egress.state.lock().rate.send(Instant::now().into_std(), WRITE_BYTES);
            let status = if is_sent_on { Status::Congested } else { self.status };
            return Some(self.watched(Frame::Status(status).to_bytes()));
        }
        let (frame, _) = self.held.take()?;
        self.turn = (self.status != Status::Waiting).then_some(TURN_BYTES);
        Some(self.watched(frame))
    }

    /// What has gathered behind a tail's frame, and then a status, which lets the next wait be long.
    fn rest_of_turn(&mut self) -> Option<Bytes> {
        let left = self.turn.take()?;
        let ready = if left > 0 { self.frames.next().now_or_never() } else { None };
        let Some(frame) = ready else {
            return Some(self.sending(Frame::Status(self.status).to_bytes()));
        };
        let frame = frame?;
        self.egress.state.lock().rate.send(Instant::now().into_std(), frame.len());
        self.turn = Some(left.saturating_sub(frame.len()));
        Some(self.sending(frame))
    }

    /// Notes what `frame` promises.
    fn sending(&mut self, frame: Bytes) -> Bytes {
        let (status, is_tail) = (Frame::status(&frame), self.status != Status::Waiting);
        self.status = match status {
            // Only one reader is asked to check, and only once.
            Some(Status::Check(_)) if is_tail => Status::UpstreamDown,
            Some(status) if is_tail && status != Status::Congested => status,
            None if !Frame::is_chain(&frame) => Status::Idle,
            _ => self.status,
        };
        let period = if is_tail && status.is_some() { IDLE_STATUS_REPEAT } else { STATUS_PERIOD };
        self.status_due = Instant::now() + period;
        frame
    }

    /// The same, and finds out whether `frame` meets a queue, if that is wanted.
    fn watched(&mut self, frame: Bytes) -> Bytes {
        let (now, (probe, due)) = (Instant::now(), &mut self.probe);
        if now >= *due
            && self.egress.state.lock().rate.wants_probe(now.into_std())
            && let Some((early, last)) = probe.watch(LATE_AFTER).zip(probe.watch(OVERDUE_AFTER))
        {
            *due = now + PROBE_GAP;
            let (egress, began) = (self.egress.clone(), self.began);
            let span = move || (now.into_std(), Instant::now().into_std());
            tokio::spawn(async move {
                let is_late = !early.await?;
                egress.state.lock().rate.take_late(span(), is_late, began);
                let is_overdue = !last.await?;
                egress.state.lock().rate.take_overdue(span(), is_overdue, began);
                Some(())
            });
        }
        self.sending(frame)
    }
}
