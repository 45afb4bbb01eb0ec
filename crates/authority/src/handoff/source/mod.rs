//! Takes an attempt through its steps, on the outgoing server.
//!
//! [`Source`] decides, with no I/O and no clock. [`Source::poll`] names one task, `driver` carries
//! it out, and [`Source::handle`] takes its result. Each step begins with a look at the log, so a new
//! leader starts again from the phase there, and from what the target says that it has.

mod driver;
mod pacing;
mod tasks;
#[cfg(test)]
mod tests;

use guildhall_protocol::{ClockFault, HandoffOutcome, Time};

pub use self::driver::drive;
use self::pacing::{NOTICE_PASSES, Pacing, notice};
use self::tasks::{Done, Gauges, Question, Seen, Stage, Step, Task};
use super::clocks;
use super::courier::{Failure, again};
use super::remainder::{LEFT_BYTES_MAX, STREAMS_MAX};
use super::sender::REQUESTS_MAX;

/// An attempt is aborted after so many passes. One that breaks off counts too, if it won more time:
/// otherwise a target could go on reading the group for ever, with no notice to its members.
const PASSES_MAX: u32 = 100;

struct Source {
    task: Task,
    /// The target is this server.
    is_renewal: bool,
    /// The log, as the present step began.
    seen: Seen,
    /// `None` after a failure, until the target has said what it has.
    sent: Option<Sent>,
    /// Since the last step that did more than offer.
    failures: u32,
    /// Halved whenever the target says that it is busy.
    requests_max: usize,
    /// The replicas that can be given a share of the copy: all that have not failed with one.
    fellows: Vec<usize>,
    passes: u32,
    pass: Pass,
    pacing: Pacing,
    is_announced: bool,
    /// A try after the release has failed, perhaps because it flooded the link.
    has_failed_since_release: bool,
}

/// What has gone to the target since it said what it has.
#[derive(Clone, Copy, PartialEq)]
enum Sent {
    /// And it had nothing.
    NothingEver,
    Nothing,
    Passes,
}

/// One pass while the group is served, and the notice that may follow it.
struct Pass {
    /// As it began, and then as the notice did.
    began: Gauges,
    bytes: usize,
    /// Little enough is left for the promise.
    is_level: bool,
    /// Passes have stopped shrinking.
    has_levelled: bool,
    /// What follows from the promise, if that was asked for.
    terms: Option<Result<clocks::Terms, ClockFault>>,
    release_by: Time,
}

impl Source {
    fn new(is_renewal: bool, fellows: Vec<usize>, gauges: Gauges) -> Self {
        Self {
            task: Task::Look,
            is_renewal,
            seen: Seen::default(),
            sent: None,
            failures: 0,
            requests_max: REQUESTS_MAX,
            fellows,
            passes: 0,
            pass: Pass::new(gauges),
            pacing: Pacing::default(),
            is_announced: false,
            has_failed_since_release: false,
        }
    }

    /// What to do next. It is the same until its result is handled.
    fn poll(&self) -> &Task {
        &self.task
    }

    /// Takes the result of the task that [`Self::poll`] names, and the gauges as that ended.
    fn handle(&mut self, result: Result<Done, Failure>, gauges: Gauges) {
        let task = std::mem::replace(&mut self.task, Task::Look);
        let is_pass = matches!(task, Task::SendPass { .. } | Task::EndPass { .. });
        if let Ok(Done::SharesFailed(_)) | Err(_) = result {
            self.passes += u32::from(is_pass && gauges.moved_at != self.pass.began.moved_at);
        }
        let next = result.and_then(|done| self.after(task, done, gauges));
        self.task = next.unwrap_or_else(|failure| self.fail(failure, gauges));
    }

    fn after(&mut self, task: Task, done: Done, gauges: Gauges) -> Result<Task, Failure> {
        use {Done::*, Question::*, Task::*};
        let is_activated = self.seen.stage == Stage::Activated;
        Ok(match (task, done) {
            (Look, Looked(seen)) => self.begin_step(seen, gauges)?,
            (Abort(..), _) => Pause { failures: self.failures },
            (Pause { .. }, _) => Look,

            (Offer { .. }, Accepted { is_recorded, has_nothing }) => {
                self.sent = Some(if has_nothing { Sent::NothingEver } else { Sent::Nothing });
                match (is_recorded, is_activated) {
                    (false, _) => Commit(Step::Accepted),
                    (true, false) => Look,
                    (true, true) => self.seals(),
                }
            }
            (Offer { .. }, Begun) => match self.seen.stage {
                Stage::Released => Commit(Step::Activated),
                Stage::Activated => return Err(not_settled()),
                Stage::Copying | Stage::Frozen => Ask(ChainDeniesBeginning),
            },
            // If the tenure has begun there, this server has lost its release. The chain ends it here.
            (Ask(ChainDeniesBeginning), Yes) => {
                return Err(Failure::Final(HandoffOutcome::Declined));
            }
            (Ask(ChainDeniesBeginning), _) => {
                return Err(again("the target says that it has begun the tenure"));
            }
            // Each failure is followed by an offer, which the target may well take. So that is no success.
            (Commit(Step::Accepted), _) => Look,

            (AskForRoom, _) => self.begin_pass(gauges),
            (SendPass { .. }, SharesFailed(failed)) => {
                self.fellows.retain(|fellow| !failed.contains(fellow));
                return Err(again("a replica has not sent its share"));
            }
            (SendPass { .. }, PassLeft { bytes, is_shared }) => {
                let is_level = self.pacing.is_level(bytes, notice(self.pass.began.round_trip));
                (self.pass.bytes, self.pass.is_level) = (bytes, is_level && !is_shared);
                self.pass.has_levelled = self.pacing.has_levelled(bytes);
                EndPass { asks_promise: self.pass.is_level }
            }
            (EndPass { .. }, PassEnded { promise, group_time, log_time }) => {
                let is_sequel = self.sent.replace(Sent::Passes) == Some(Sent::Passes);
                let took = gauges.now - self.pass.began.now;
                let pace = self.pacing.note((self.pass.bytes, took), is_sequel, self.seen.streams);
                self.passes += 1;
                self.pass.terms =
                    self.pass.is_level.then(|| clocks::terms(group_time, log_time, promise));
                Prepare(pace)
            }
            (Prepare(_), _) => {
                let Some(terms) = self.pass.terms.take() else { return Ok(self.succeed()) };
                let terms = terms.map_err(|fault| Failure::Final(HandoffOutcome::Clocks(fault)))?;
                self.pass.release_by = terms.release_by;
                SendDates { target_lead_s: terms.target_lead_s }
            }
            (SendDates { .. }, Yes) if !self.is_announced => Announce,
            (SendDates { .. }, Yes) | (Announce, _) => {
                (self.is_announced, self.pass.began) = (true, gauges);
                self.trickle(1)
            }
            (Trickle { number, .. }, Trickled { was_in_time, unconfirmed_bytes }) => {
                self.after_trickle(number, was_in_time, unconfirmed_bytes)
            }

            // Writers wait until the promise covers what is left, or nothing is.
            (SendRemainder, _) | (Ask(ConfirmsMore), Yes) => Ask(PromiseCovers),
            (Ask(PromiseCovers), No) => Ask(ConfirmsMore),
            (Ask(ConfirmsMore), No) => Ask(IsReady),
            (Ask(IsReady), Yes) if self.seen.streams > STREAMS_MAX => SendDeposits,
            (Ask(PromiseCovers | IsReady) | SendDeposits, Yes) => Commit(Step::Release),

            // Its word that it has activated does not end the repeats. Only `IsSettled` does.
            (SendSeals { .. }, Yes) if is_activated => return Err(not_settled()),
            (SendSeals { .. }, Yes) => Commit(Step::Activated),
            (SendSeals { .. }, _) => {
                return Err(again("the target did not say that it has activated"));
            }
            (Ask(IsSettled), Yes) => Ask(ChainEndsThere),
            (Ask(IsSettled), _) => Offer { requests_max: self.requests_max },
            (Ask(ChainEndsThere | IsSafeFurtherOn), Yes) => Commit(Step::Erase),
            (Ask(ChainEndsThere), _) => {
                return Err(again("the target has not shown that it still has the group"));
            }
            (Ask(IsSafeFurtherOn), _) => {
                return Err(again("the group is not known to be safe with its last authority"));
            }
            (Commit(_), _) => self.succeed(),
            _ => return Err(Failure::Final(HandoffOutcome::CopyFailed)),
        })
    }

    fn begin_step(&mut self, seen: Seen, gauges: Gauges) -> Result<Task, Failure> {
        self.seen = seen;
        Ok(match (seen.stage, self.sent) {
            // Its commits may bear any date, and only a confirmation here says how old they are.
            (Stage::Copying | Stage::Frozen, _) if seen.is_time_in_doubt && !self.is_renewal => {
                return Err(Failure::Final(HandoffOutcome::Clocks(ClockFault::SourceUnconfirmed)));
            }
            // The target then needs nothing more from here, and may be gone for good.
            (Stage::Released | Stage::Activated, _) if seen.has_gone_further => {
                Task::Ask(Question::IsSafeFurtherOn)
            }
            // A renewal's two copies are in one log, so the old one outlasts nothing.
            (Stage::Activated, _) if self.is_renewal => Task::Commit(Step::Erase),
            (Stage::Activated, _) => Task::Ask(Question::IsSettled),
            (_, None) => Task::Offer { requests_max: self.requests_max },
            (Stage::Copying, _) if self.passes >= PASSES_MAX => {
                return Err(Failure::Final(HandoffOutcome::Stalled));
            }
            (Stage::Copying, Some(Sent::NothingEver)) if self.passes == 0 => Task::AskForRoom,
            (Stage::Copying, _) => self.begin_pass(gauges),
            (Stage::Frozen, _) => Task::SendRemainder,
            (Stage::Released, _) => self.seals(),
        })
    }

    fn begin_pass(&mut self, gauges: Gauges) -> Task {
        self.pass = Pass::new(gauges);
        Task::SendPass { fellows: self.fellows.clone() }
    }

    fn trickle(&self, number: u32) -> Task {
        let Gauges { now, round_trip, .. } = self.pass.began;
        Task::Trickle { number, due: now + notice(round_trip) * number / NOTICE_PASSES }
    }

    /// New commits leave as they are made, for the length of a notice. While the target is late with
    /// them that goes on, for as long again at most, so that writers do not wait for what a lost
    /// packet has held up.
    fn after_trickle(&mut self, number: u32, was_in_time: bool, unconfirmed_bytes: usize) -> Task {
        let is_close =
            was_in_time && number >= NOTICE_PASSES && unconfirmed_bytes <= LEFT_BYTES_MAX / 2;
        if !is_close && number < 2 * NOTICE_PASSES {
            self.trickle(number + 1)
        } else if is_close || self.pass.has_levelled && unconfirmed_bytes <= 2 * self.pass.bytes {
            Task::Commit(Step::Freeze(self.pass.release_by))
        } else {
            self.succeed()
        }
    }

    /// What is urgent leaves at once. Only the copy's window gets any amount over any link.
    fn seals(&self) -> Task {
        let are_many = self.pacing.has_many_seals(self.seen.streams);
        Task::SendSeals { is_bulk: self.has_failed_since_release || are_many }
    }

    fn succeed(&mut self) -> Task {
        self.failures = 0;
        Task::Look
    }

    /// A release cannot be undone, so after it every failure only leads to another try.
    fn fail(&mut self, failure: Failure, gauges: Gauges) -> Task {
        let stalled = gauges.is_out_of_time.then_some(HandoffOutcome::Stalled);
        let (outcome, cause) = match failure {
            Failure::Final(outcome) => (Some(outcome), None),
            Failure::Again(cause) => (stalled, Some(cause)),
            Failure::Busy => {
                self.requests_max = self.requests_max.div_ceil(2);
                (stalled, Some("the target is busy".into()))
            }
        };
        let is_released = matches!(self.seen.stage, Stage::Released | Stage::Activated);
        (self.sent, self.failures) = (None, self.failures + 1);
        self.has_failed_since_release |= is_released;
        match outcome.filter(|_| !is_released) {
            Some(outcome) => Task::Abort(outcome, cause),
            None => Task::Pause { failures: self.failures },
        }
    }
}

impl Pass {
    fn new(began: Gauges) -> Self {
        Self {
            began,
            bytes: 0,
            is_level: false,
            has_levelled: false,
            terms: None,
            release_by: Time::MAX,
        }
    }
}

fn not_settled() -> Failure {
    again("not all of the target's replicas have the group")
}
