//! One request, and its copies to other replicas.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{CALL_LIMIT, WAIT_LIMIT, backoff};
use guildhall_host::{Call, Frames, Lane, NetError, Route, Stage};
use guildhall_protocol::limits::{FIRST_STATUS, STATUS_PERIOD};
use guildhall_protocol::{Frame, Problem};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::budget::Budget;
use crate::silence::{Meter, Silence};
use crate::{CallError, Link, Reply, SILENT_AFTER};

/// More than ten minutes of statuses, so a reply this long comes from a replica that works.
const ANSWER_BYTES_MIN: usize = 4096;
/// How long a server whose replicas have all failed is left alone. A crowd's refusals can fill its
/// link, so that the replicas do not hear each other, and that shows as a long round trip.
const REST_ROUND_TRIPS: u32 = 8;

/// When another replica gets a copy of a request that one has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hedge {
    /// Once the first has failed, or is a timeout late.
    Late,
    /// Once it has failed or is silent. For a caller in a crowd, which makes every replica late.
    Silent,
    /// Never.
    Never,
}

/// Follows a call while it waits for its answer.
pub trait Observer: Sync {
    /// Sees each frame, with its prefix, and says whether more is to be waited for.
    fn is_interim(&self, _replica: usize, frame: &Bytes) -> bool {
        Frame::is_status(frame)
    }

    /// No replica has given a sign of life for longer than a failover takes.
    fn silent(&self) {}

    /// One has given a sign since, or has sent so many more bytes of a long reply.
    fn heard(&self, _bytes: u64) {}

    /// The call waits in a replica's line. This is repeated for as long as it does.
    fn in_line(&self) {}
}

impl Observer for () {}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Not,
    Waiting,
    /// Still waited for, after its time.
    Late,
    Failed,
}

/// Why other replicas are no longer needed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Lead {
    /// It has said to wait, or was late and has moved since. So dials to the others are given up, or
    /// each caller who finds a server busy would make it busier.
    Alive,
    /// Its answer is on its way. A second copy would only share the caller's link.
    Answering,
}

fn take_lead(lead: &watch::Sender<Option<(usize, Lead)>>, replica: usize, by: Lead) {
    lead.send_if_modified(|lead| {
        let is_new = lead.is_none_or(|(_, held)| held < by);
        *lead = if is_new { Some((replica, by)) } else { *lead };
        is_new
    });
}

/// A dial that has been paid for. One that ends before it could be called silent is refunded, unless the
/// server failed it. Otherwise a home could use the budget up, by having probes begun and dropped.
struct Dial<'a> {
    link: &'a Link,
    began: Instant,
    has_failed: bool,
}

impl Drop for Dial<'_> {
    fn drop(&mut self) {
        if !self.has_failed && self.began.elapsed() < SILENT_AFTER + self.link.timeout() {
            self.link.health.lock().budget.iter_mut().for_each(Budget::refund);
        }
    }
}

pub(crate) struct Calling<'a> {
    link: &'a Link,
    call: (Route, Lane, Bytes),
    frame_bytes_max: usize,
    observer: &'a dyn Observer,
    meter: Meter,
    /// One bit for each replica that is being waited for.
    waiting: AtomicU32,
    /// The same, for those that are late.
    late: AtomicU32,
    /// How many copies of the request may have been sent.
    copies: AtomicU32,
    /// Of what the meter has counted. They are no part of an answer.
    status_bytes: AtomicU64,
    /// The replica that has shown most since the last one was asked.
    lead: watch::Sender<Option<(usize, Lead)>>,
}

impl<'a> Calling<'a> {
    pub fn new(
        link: &'a Link,
        call: (Route, Lane, Bytes),
        frame_bytes_max: usize,
        observer: &'a dyn Observer,
    ) -> Self {
        let (waiting, late, copies, status_bytes, lead) = Default::default();
        Self {
            link,
            call,
            frame_bytes_max,
            observer,
            meter: Meter::new(),
            waiting,
            late,
            copies,
            status_bytes,
            lead,
        }
    }

    pub async fn run(self, hedge: Hedge) -> Result<(Bytes, Reply), CallError> {
        let (replica, frame, frames) = tokio::select! {
            biased;
            answer = self.ask_replicas(hedge) => answer?,
            never = self.report() => match never {},
        };
        let is_sole = self.copies.load(Ordering::Relaxed) == 1;
        Ok((frame, Reply::new(self.link, replica, frames, &self.meter, is_sole)))
    }

    fn progress(&self) -> u64 {
        let waiting = self.waiting.load(Ordering::Relaxed);
        let replicas = (0..self.link.addresses.len()).filter(|replica| waiting >> replica & 1 == 1);
        replicas.fold(0, |sum, replica| sum.wrapping_add(self.link.progress(replica)))
    }

    fn is_late(&self, replica: usize) -> bool {
        self.late.load(Ordering::Relaxed) >> replica & 1 == 1
    }

    async fn report(&self) -> Infallible {
        // All replicas count, or the sum would change with each one that is asked.
        let progress = || self.link.signs();
        let mut silence = Silence::new(&self.meter, progress(), SILENT_AFTER, SILENT_AFTER);
        let (mut was_silent, mut reported) = (false, 0);
        loop {
            let chunks = self.meter.read().chunks;
            // The replies are read by this same task, so each chunk has this polled.
            let chunk = poll_fn(|_| match self.meter.read().chunks == chunks {
                true => Poll::Pending,
                false => Poll::Ready(()),
            });
            let is_silent = tokio::select! {
                biased;
                // Until it hears that an answer has begun, the caller may give the call up.
                () = chunk, if was_silent || reported == 0 => false,
                is_silent = silence.look(progress, || self.link.margin(self.call.1)) => is_silent,
            };
            let passed = reported + self.status_bytes.load(Ordering::Relaxed);
            let bytes = self.meter.read().bytes.saturating_sub(passed);
            if is_silent && !was_silent {
                self.observer.silent();
            } else if !is_silent && (was_silent || bytes > ANSWER_BYTES_MIN as u64) {
                self.observer.heard(bytes);
                reported += bytes;
            }
            was_silent = is_silent;
        }
    }

    async fn ask_replicas(&self, hedge: Hedge) -> Result<(usize, Bytes, Frames), CallError> {
        let (link, lane) = (self.link, self.call.1);
        let out_at = link.health.lock().out_at;
        if let Some((at, path)) = out_at.zip(link.round_trip()) {
            sleep_until(at + (path * REST_ROUND_TRIPS).min(WAIT_LIMIT)).await;
        }
        let mut asked = vec![Asked::Not; link.addresses.len()];
        let mut attempts = FuturesUnordered::new();
        let mut failure = CallError::Net(NetError::Unreachable("no address".into()));
        let (called, mut silences, mut rounds) = (Instant::now(), 0, 0);
        loop {
            let chosen = link.choose(lane, |replica| asked[replica] == Asked::Not);
            let latest = chosen.map(|(replica, _)| replica);
            // A call makes at least one try, and the next dial only if that is due soon.
            let is_worth = |due: &Instant| {
                asked.iter().all(|it| *it == Asked::Not)
                    || failure.is_unsent() && *due <= Instant::now() + STATUS_PERIOD
            };
            let first = match chosen {
                Some((replica, is_paid)) => {
                    asked[replica] = Asked::Waiting;
                    self.copies.fetch_add(1, Ordering::Relaxed);
                    let dial =
                        is_paid.then(|| Dial { link, began: Instant::now(), has_failed: false });
                    attempts.push(self.attempt_unless_outrun(replica, dial));
                    match (lane, hedge) {
                        (Lane::Live, Hedge::Late) if link.is_new() => Duration::ZERO,
                        (Lane::Live, Hedge::Late) => FIRST_STATUS,
                        _ => SILENT_AFTER,
                    }
                }
                None if attempts.is_empty() => {
                    let due = link.dial_due().filter(|_| asked.contains(&Asked::Not));
                    if let Some(due) = due.filter(is_worth) {
                        // Another call may find the server well meanwhile.
                        sleep_until(due.min(Instant::now() + FIRST_STATUS)).await;
                        continue;
                    }
                    link.health.lock().out_at = Some(Instant::now());
                    return Err(failure);
                }
                None => {
                    // Those that failed may be in an election, which a silent one has missed.
                    let failed = asked.iter_mut().filter(|asked| **asked == Asked::Failed);
                    failed.for_each(|asked| *asked = Asked::Not);
                    rounds += 1;
                    let most = (called.elapsed() / 8).min(STATUS_PERIOD);
                    backoff(rounds, most, u64::from_le_bytes(link.random.bytes()))
                }
            };
            let bits = |of| asked.iter().rfold(0, |bits, it| bits << 1 | u32::from(*it == of));
            self.waiting.store(bits(Asked::Waiting) | bits(Asked::Late), Ordering::Relaxed);
            self.late.store(bits(Asked::Late), Ordering::Relaxed);
            // Two silent replicas point to load, which more copies would add to.
            let (patience, chunks) = (1 << silences.min(2), self.meter.read().chunks);
            let first = if latest.is_some() { first * patience } else { first };
            let mut silence = Silence::new(&self.meter, self.progress(), first, STATUS_PERIOD);
            let margin = || match latest {
                _ if self.meter.read().chunks != chunks => link.margin(lane),
                Some(_) if lane != Lane::Live => CALL_LIMIT / 2 - SILENT_AFTER,
                Some(_) => link.margin(lane) * patience,
                None if link.is_in_line(lane) => link.margin(lane),
                None => Duration::ZERO,
            };
            let late = silence.until(|| self.progress(), margin);
            let ended = async {
                loop {
                    match attempts.next().await? {
                        (replica, Some(result)) => return Some((replica, result)),
                        (outrun, None) => asked[outrun] = Asked::Not,
                    }
                }
            };
            let ended = tokio::select! {
                biased;
                Some(ended) = ended => Some(ended),
                () = late, if hedge != Hedge::Never => None,
            };
            match ended {
                Some((replica, Ok((frame, frames)))) => {
                    let late = |other: &usize| *other != replica && asked[*other] == Asked::Late;
                    link.answered(replica, &frame, (0..asked.len()).filter(late));
                    return Ok((replica, frame, frames));
                }
                Some((replica, Err(error))) => {
                    asked[replica] = Asked::Failed;
                    self.copies.fetch_sub(error.is_unsent().into(), Ordering::Relaxed);
                    link.avoid(replica);
                    let is_still_out =
                        || link.health.lock().out_at.as_mut().map(|at| *at = Instant::now());
                    // A crowd that went on to the other replicas would make three calls of one.
                    let is_last = error == NetError::Crowded.into() && attempts.is_empty()
                        || hedge == Hedge::Never && !error.is_unsent()
                        || error == CallError::Unavailable
                            && attempts.is_empty()
                            && is_still_out().is_some();
                    failure = failure.or_more_telling(error);
                    if is_last {
                        return Err(failure);
                    }
                }
                None => {
                    if let Some(replica) = latest.filter(|it| asked[*it] == Asked::Waiting) {
                        (silences, asked[replica]) = (silences + 1, Asked::Late);
                        link.avoid(replica);
                    }
                }
            }
            self.lead.send_replace(None);
        }
    }

    async fn attempt_unless_outrun(
        &self,
        replica: usize,
        dial: Option<Dial<'_>>,
    ) -> (usize, Option<Result<(Bytes, Frames), CallError>>) {
        let (link, mut leads) = (self.link, self.lead.subscribe());
        let is_dialling = || match link.stage(replica, self.call.1) {
            None | Some(Stage::Open) => false,
            // Or two lines would take it from each other without end.
            Some(Stage::InLine) => !self.is_late(replica),
            Some(_) => true,
        };
        let is_outrun = |lead: &Option<_>| {
            lead.is_some_and(|(it, by)| it != replica && (by == Lead::Answering || is_dialling()))
        };
        tokio::select! {
            biased;
            _ = leads.wait_for(is_outrun) => {}
            result = self.attempt(replica, dial) => return (replica, Some(result)),
        }
        if let Some((alive, Lead::Alive)) = *leads.borrow() {
            link.health.lock().preferred = alive;
            link.close_only(replica);
        }
        (replica, None)
    }

    /// Follows a connection's `stages` while it is being made, and notes if it `has_waited` in line.
    async fn follow_dial(
        &self,
        replica: usize,
        stages: &mut Option<watch::Receiver<Stage>>,
        has_waited: &mut bool,
    ) -> Infallible {
        *stages = self.link.net.stage(&self.link.addresses[replica], self.call.1);
        let Some(stages) = stages else { return pending().await };
        let mut stage = *stages.borrow_and_update();
        while stage != Stage::Open {
            match Box::pin(timeout(2 * STATUS_PERIOD, stages.changed())).await {
                Ok(Ok(())) => {}
                Ok(Err(_)) => break,
                Err(_) => {
                    if stage == Stage::InLine {
                        self.observer.in_line();
                    }
                    continue;
                }
            }
            if stage == Stage::InLine {
                self.link.health.lock().in_line_at = Some(Instant::now());
            }
            stage = *stages.borrow_and_update();
            let is_in_line = stage == Stage::InLine;
            *has_waited |= is_in_line;
            if is_in_line || self.is_late(replica) {
                take_lead(&self.lead, replica, Lead::Alive);
            }
        }
        pending().await
    }

    async fn attempt(
        &self,
        replica: usize,
        mut dial: Option<Dial<'_>>,
    ) -> Result<(Bytes, Frames), CallError> {
        let mut stages = None;
        let outcome = self.converse(replica, &mut stages).await;
        if let Err(error) = &outcome {
            if *error != CallError::Unavailable {
                self.link.health.lock().dialled &= !(1 << replica);
            }
            // A host that refuses at once has no process that a dial could harm.
            let was_taken = stages.is_some_and(|it| *it.borrow() != Stage::Dialling);
            dial.iter_mut().for_each(|it| it.has_failed = was_taken || !error.is_unsent());
        }
        outcome
    }

    async fn converse(
        &self,
        replica: usize,
        stages: &mut Option<watch::Receiver<Stage>>,
    ) -> Result<(Bytes, Frames), CallError> {
        let (link, (route, lane, body)) = (self.link, self.call.clone());
        let (server, address) = (link.server.0, link.addresses[replica].clone());
        let (began, meter) = (Instant::now(), self.meter.clone());
        // What the path and the server take, whatever the answer's length.
        let fixed = FIRST_STATUS + link.round_trip().unwrap_or_default() * 3;
        let mut has_waited = false;
        let reply = tokio::select! {
            biased;
            reply = link.net.call(Call { server, address, lane, route, body }) => reply?,
            never = self.follow_dial(replica, stages, &mut has_waited) => match never {},
        };
        meter.count(0);
        let (lead, mut bytes) = (self.lead.clone(), 0);
        let reply = reply.inspect(move |chunk| {
            let size = chunk.as_ref().map_or(0, Bytes::len);
            meter.count(size);
            bytes += size;
            if bytes > ANSWER_BYTES_MIN {
                take_lead(&lead, replica, Lead::Answering);
            }
        });
        let mut frames =
            Frames::new(reply.boxed(), self.frame_bytes_max).skipping(Frame::is_skipped);
        let mut last = None::<Bytes>;
        while let Some(frame) = frames.next_prefixed().await? {
            if last.is_none() && lane == Lane::Live {
                link.sample(began.elapsed());
            }
            if Frame::problem(&frame) == Some(Problem::Unavailable) {
                return Err(CallError::Unavailable);
            }
            // A replica that does not serve says to wait before it says that.
            if !Frame::is_status(&frame) || last.is_some() {
                link.refill_budget();
            }
            if !self.observer.is_interim(replica, &frame) {
                if frame.len() > ANSWER_BYTES_MIN && !has_waited {
                    let took_ms = began.elapsed().saturating_sub(fixed).as_millis() as u64;
                    link.health.lock().pace = (frame.len() as u64 * 1000).checked_div(took_ms);
                }
                return Ok((frame, frames));
            }
            if Frame::is_status(&frame) {
                has_waited = true;
                self.status_bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
                take_lead(&self.lead, replica, Lead::Alive);
            }
            last = Some(frame);
        }
        let last = last.filter(|frame| !Frame::is_status(frame));
        Ok((last.ok_or_else(|| NetError::Broken("the reply is empty".into()))?, frames))
    }
}
