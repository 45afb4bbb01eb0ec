//! One order for what a process sends its users, when its link cannot carry all of it.
//!
//! Answers to joins and writes never wait. All else goes at the [`LinkRate`], in weighted turns. A
//! tail that has waited sends all that has gathered meanwhile in one write, so frames merge.
//!
//! Whoever waits is told so. Those statuses take no turns, since a crowd's would leave nothing for what
//! it waits for. Only a link that [is known to be full](LinkRate::is_full) sends anyone on to the authority.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{FutureExt, StreamExt, stream};
use guildhall_flow::{
    Began, FairQueue, Flow, LATE_AFTER, LinkRate, OVERDUE_AFTER, STALLED_AFTER, UPKEEP_PERIOD,
};
use guildhall_host::{Probe, Response};
use guildhall_protocol::limits::{FIRST_STATUS, IDLE_STATUS_REPEAT, STATUS_PERIOD};
use guildhall_protocol::{Frame, GroupId, Open, Operation, Request, Status};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// A class's number and weight, and after how long a wait at a full link its users are sent to the authority.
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
    /// Each with when it came, if it is a return.
    waiting: FairQueue<GroupId, (oneshot::Sender<()>, Option<Instant>)>,
    /// Until then, returns have lately waited for so long that more would not get a turn in time.
    behind_until: Instant,
}

/// How the response to a request waits.
#[derive(Clone, Copy)]
pub struct Rank {
    group: GroupId,
    /// Of its answer, if that waits at all.
    class: Option<Class>,
    /// Whether it is a return, or may be the check of a user who would then make one.
    is_return: bool,
}

impl Rank {
    /// `None` if nothing of it waits.
    pub fn of(request: &Request) -> Option<Self> {
        let ask = &request.ask()?.value;
        let (class, is_return) = match &ask.operation {
            // That is all that a client needs to find out whether this server lives.
            Operation::Open(open) if *open == Open::default() => (None, true),
            Operation::Open(open) if open.joins.is_empty() => (Some(RETURNS), true),
            Operation::Open(_) => (None, false),
            Operation::Read(_) | Operation::List { .. } => (Some(PAGES), false),
            _ => return None,
        };
        Some(Self { group: ask.group, class, is_return })
    }
}

impl Default for Egress {
    fn default() -> Self {
        let rate = LinkRate::new(Instant::now().into_std());
        Self {
            state: Mutex::new(State {
                rate,
                waiting: FairQueue::default(),
                behind_until: Instant::now(),
            }),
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
            tail_status: None,
            status_due: now + FIRST_STATUS,
            held: None,
            overdue_at: None,
            has_other_way: Box::new(has_other_way),
            turn: None,
        };
        // Before its snapshot is fetched. A user with no other way reads on, and waits.
        let is_sent_on = rank.is_return && paced.egress.is_behind(now) && (paced.has_other_way)();
        let first = is_sent_on.then(|| (sent_on(), sleep(STATUS_PERIOD / 2)));
        let first = stream::iter(first).flat_map(|(status, pause)| {
            stream::iter([status]).chain(pause.into_stream().filter_map(async |()| None))
        });
        let next = async |mut paced: Box<Paced>| Some((paced.next().await?, paced));
        let rest = stream::unfold(Box::new(paced), next);
        if is_sent_on { first.chain(rest).boxed() } else { rest.boxed() }
    }

    fn is_full(&self, now: Instant) -> bool {
        self.state.lock().rate.is_full(now.into_std())
    }

    fn is_behind(&self, now: Instant) -> bool {
        self.is_full(now) && now < self.state.lock().behind_until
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
        state.waiting.push(
            flow,
            cost as u32,
            (sender, (flow.class == RETURNS.0).then(Instant::now)),
        );
        self.queued.notify_one();
        metrics::counter!("guildhall_link_delayed_writes_total").increment(1);
        Some(turn)
    }

    /// Sets the gauges that show the limit, and what waits for it.
    fn publish(&self) {
        let (State { rate, waiting, .. }, now) = (&*self.state.lock(), Instant::now().into_std());
        metrics::gauge!("guildhall_link_limit_bytes_per_second")
            .set(rate.limit(now).unwrap_or(0.0));
        metrics::gauge!("guildhall_link_debt_seconds").set(rate.debt(now));
        metrics::gauge!("guildhall_link_waiting_writes").set(waiting.len() as f64);
    }

    /// Gives out the turns. Never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            let due = {
                let (State { rate, waiting, behind_until }, now) =
                    (&mut *self.state.lock(), Instant::now());
                while rate.wait_until(now.into_std()).is_none()
                    && let Some((cost, (waiter, came))) = waiting.pop()
                {
                    if came.is_some_and(|at| now > at + RETURNS.1 * 3 / 4) {
                        *behind_until = now + RETURNS.1 / 4;
                    }
                    if waiter.send(()).is_ok() {
                        rate.send(now.into_std(), cost as usize);
                    }
                }
                rate.wait_until(now.into_std()).filter(|_| !waiting.is_empty())
            };
            self.publish();
            match due {
                Some(due) => sleep_until(due.into()).await,
                None => _ = timeout(UPKEEP_PERIOD, self.queued.notified()).await,
            }
        }
    }
}

fn sent_on() -> Bytes {
    metrics::counter!("guildhall_link_sent_on_total").increment(1);
    Frame::Status(Status::Congested).to_bytes()
}

/// One response.
struct Paced {
    egress: Arc<Egress>,
    frames: stream::Fuse<Response>,
    rank: Rank,
    /// With when it may next be used.
    probe: (Probe, Instant),
    began: Began,
    /// What its tail last said, once the answer has gone.
    tail_status: Option<Status>,
    status_due: Instant,
    held: Option<(Bytes, oneshot::Receiver<()>)>,
    /// From then on the held frame has waited too long, unless its user has been sent on.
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
            let class = self.rank.class.filter(|_| frame.len() > SMALL_BYTES);
            let Some((class, patience)) = self.tail_status.map(|_| TAILS).or(class) else {
                return Some(self.sending(frame));
            };
            match self.egress.admit(&Flow { class, ..Flow::of(self.rank.group) }, frame.len()) {
                Some(turn) => self.held = Some((frame, turn)),
                None => return Some(self.watched(frame)),
            }
            self.overdue_at = Some(Instant::now() + patience);
        }
        let (_, turn) = self.held.as_mut()?;
        let overdue_at = self.overdue_at.filter(|at| *at > Instant::now());
        let due = self.status_due.min(overdue_at.unwrap_or(self.status_due));
        if Box::pin(timeout_at(due, turn)).await.is_err() {
            let is_sent_on = |at: &mut Instant| {
                *at <= due && self.egress.is_full(Instant::now()) && (self.has_other_way)()
            };
            let status = self.tail_status.filter(|it| it.is_down()).unwrap_or(Status::Waiting);
            let frame = self.overdue_at.take_if(is_sent_on).map(|_| sent_on());
            return Some(self.watched(frame.unwrap_or_else(|| Frame::Status(status).to_bytes())));
        }
        let (frame, _) = self.held.take()?;
        self.turn = self.tail_status.map(|_| TURN_BYTES);
        Some(self.watched(frame))
    }

    /// What has gathered behind a tail's frame, and then a status, which lets the next wait be long.
    fn rest_of_turn(&mut self) -> Option<Bytes> {
        let left = self.turn.take()?;
        let ready = if left > 0 { self.frames.next().now_or_never() } else { None };
        let Some(frame) = ready else {
            let usual = if left > 0 { Status::Idle } else { Status::Waiting };
            let status = self.tail_status.filter(|it| it.is_down()).unwrap_or(usual);
            return Some(self.sending(Frame::Status(status).to_bytes()));
        };
        let frame = frame?;
        self.egress.state.lock().rate.send(Instant::now().into_std(), frame.len());
        self.turn = Some(left.saturating_sub(frame.len()));
        Some(self.sending(frame))
    }

    /// Notes what `frame` promises.
    fn sending(&mut self, frame: Bytes) -> Bytes {
        let (status, is_tail) = (Frame::status(&frame), self.tail_status.is_some());
        self.tail_status = match status {
            // Only one reader is asked to check, and only once.
            Some(Status::Check(_)) if is_tail => Some(Status::UpstreamDown),
            Some(status) if is_tail && status != Status::Congested => Some(status),
            None if !Frame::is_chain(&frame) => Some(Status::Idle),
            _ => self.tail_status,
        };
        let period = if is_tail && status.is_some() { IDLE_STATUS_REPEAT } else { STATUS_PERIOD };
        self.status_due = Instant::now() + period;
        frame
    }

    /// The same, and finds out whether `frame` meets a queue, if that is wanted.
    fn watched(&mut self, frame: Bytes) -> Bytes {
        let (now, (probe, due)) = (Instant::now(), &mut self.probe);
        if now >= *due
            && let Some(write) = { self.egress.state.lock().rate.probe(now.into_std()) }
            && let [Some(early), Some(later), Some(last)] =
                [LATE_AFTER, OVERDUE_AFTER, STALLED_AFTER].map(|it| probe.watch(it))
        {
            *due = now + PROBE_GAP;
            let (egress, began) = (self.egress.clone(), self.began);
            let span = move || (write, Instant::now().into_std());
            tokio::spawn(async move {
                let is_late = !early.await?;
                egress.state.lock().rate.take_late(span(), is_late, began);
                let is_overdue = !later.await?;
                egress.state.lock().rate.take_overdue(span(), [is_late, is_overdue], began);
                if is_overdue && !last.await? {
                    egress.state.lock().rate.take_stalled(write);
                }
                Some(())
            });
        }
        self.sending(frame)
    }
}
