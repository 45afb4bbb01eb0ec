//! Keeps a target supplied with what it lacks. A pass need not wait for the one before: the target
//! puts each stream's runs in order.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use guildhall_copy::{CHUNK_BYTES, Part, Pass, RUN_BYTES, Sizes, weight};
use guildhall_machine::history::{Archive, Reach, ReadError};
use guildhall_machine::{Group, NextStep, Phase, Refusals, Refused, Run, diff};
use guildhall_protocol::{HandoffOutcome, Slots, StreamId, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::courier::{Courier, Failure, Pace, again};
use super::remainder;
use crate::LocalTenure;

/// Requests wait for their turn and for the target's log as well as on the wire. This many keep a
/// long and lossy link full meanwhile.
pub const REQUESTS_MAX: usize = 60;
/// Refusals in one request, to which they add about 70 KiB.
const REFUSALS_MAX: usize = 1024;

/// Whether a copy of `old` lacks anything of `new`.
pub fn has_news(old: &Group, new: &Group) -> bool {
    old.tenure.chain.last() != new.tenure.chain.last()
        || new.tenure.refusals.since(&old.tenure.refusals).next().is_some()
        || diff(&old.streams, &new.streams)
            .any(|(_, old, new)| old.map(|it| it.size()) != new.map(|it| it.size()))
}

/// What a request carries.
struct Cargo {
    /// Where its runs end.
    ends: Vec<(StreamId, u64)>,
    bytes: usize,
    has_step: bool,
}

/// What passes have waited for. The longest is the copy's limit.
#[derive(Debug, Default)]
pub struct Waits {
    reads: Duration,
    link: Duration,
    target: Duration,
}

/// After a failure it must be dropped, which ends its requests.
pub struct Sender {
    local: LocalTenure,
    attempt: u64,
    courier: Arc<Courier>,
    requests_max: usize,
    /// A pass in bulk that has more to send than this ends the attempt.
    pub pass_bytes_max: usize,
    /// The target folds only whole cuts, so each pass ends with one, and a long one has several.
    pub is_kept_whole: bool,
    /// How much of `requests_max` this pass may use. Those that share one go by its division, and so
    /// end together.
    thirds: usize,
    /// What the target said that it has, and then the view that the last pass sent.
    held: Sizes,
    sent: Option<Arc<Group>>,
    /// They ride with the next request.
    refusals: Vec<Refused>,
    requests: JoinSet<Result<(u64, Cargo, PeerFrame), Failure>>,
    /// The numbers of those, and of the next.
    numbers: (BTreeSet<u64>, u64),
    /// The last view that the target is known to hold whole, and those sent since. Each has the
    /// number of the first request after its own.
    views: VecDeque<(u64, Arc<Group>)>,
    /// The latest time that the target has promised to take.
    promise: Option<Time>,
    /// Where the streams end that requests under way add to.
    unconfirmed: Sizes,
    unconfirmed_bytes: usize,
    /// To the request that carried the next step.
    answer: Option<PeerFrame>,
    waits: Waits,
}

impl Sender {
    pub fn new(
        (local, attempt): (LocalTenure, u64),
        courier: Arc<Courier>,
        held: Sizes,
        requests_max: usize,
    ) -> Self {
        let (sent, requests, unconfirmed, unconfirmed_bytes, answer) = Default::default();
        Self {
            local,
            attempt,
            courier,
            requests_max,
            pass_bytes_max: usize::MAX,
            is_kept_whole: false,
            thirds: 3,
            held,
            sent,
            refusals: Vec::new(),
            requests,
            numbers: Default::default(),
            views: VecDeque::new(),
            promise: None,
            unconfirmed,
            unconfirmed_bytes,
            answer,
            waits: Waits::default(),
        }
    }

    /// For a target that has taken all of `sent`, and folds only whole cuts.
    pub fn go_on_from(&mut self, sent: Arc<Group>) {
        (self.sent, self.is_kept_whole) = (Some(sent), true);
    }

    /// What the target has said that it has, until the first pass.
    pub fn held(&self) -> Option<&Sizes> {
        self.sent.is_none().then_some(&self.held)
    }

    /// Leaves `streams` out of the first pass, since other replicas send them meanwhile.
    pub fn leave_out(&mut self, streams: impl Iterator<Item = StreamId>) {
        self.held.extend(streams.map(|stream| (stream, u64::MAX)));
        self.thirds = 1;
    }

    /// Sends a fellow's share of a pass, which is the streams in `starts`, and waits for its end.
    pub async fn send_share(&mut self, group: Arc<Group>, starts: &Sizes) -> Result<(), Failure> {
        self.thirds = 2;
        self.send(Pass::of_streams(group, starts), NextStep::Wait, true, &mut 0).await?;
        self.finish().await.map(drop)
    }

    /// Whether a pass of `group` would carry anything.
    pub fn lacks_any_of(&self, group: &Group) -> bool {
        self.sent.as_ref().is_none_or(|sent| has_news(sent, group))
    }

    pub fn unconfirmed_bytes(&self) -> usize {
        self.unconfirmed_bytes
    }

    pub fn take_waits(&mut self) -> Waits {
        std::mem::take(&mut self.waits)
    }

    /// Sets off all of `group` that has not been sent, with `then` on the last request. Returns the
    /// bytes of its slots, once that request has left.
    pub async fn pass(
        &mut self,
        group: Arc<Group>,
        then: NextStep,
        is_bulk: bool,
    ) -> Result<usize, Failure> {
        let (tenure, attempt) = (self.local.id.next(), self.attempt);
        if !matches!(then, NextStep::Activate(_)) {
            // A new leader can begin an earlier step before it has applied the release.
            if matches!(group.tenure.phase, Phase::Released { .. }) {
                return Err(again("the group has been released meanwhile"));
            }
            for circles in self.erased(&group).chunks(REFUSALS_MAX) {
                let cargo = Cargo { ends: Vec::new(), bytes: 0, has_step: false };
                let request = PeerRequest::Erased { tenure, attempt, circles: circles.to_vec() };
                self.launch(request, cargo, is_bulk).await?;
                self.finish().await?;
            }
            let none = Refusals::default();
            let sent = self.sent.as_ref().map_or(&none, |sent| &sent.tenure.refusals);
            let mut rows = Vec::from_iter(group.tenure.refusals.since(sent));
            while rows.len() > REFUSALS_MAX {
                let (runs, refusals) = (Vec::new(), rows.split_off(rows.len() - REFUSALS_MAX));
                let cargo =
                    Cargo { ends: Vec::new(), bytes: size_of_val(&refusals[..]), has_step: false };
                let request =
                    PeerRequest::Copy { tenure, attempt, runs, refusals, then: NextStep::Wait };
                self.launch(request, cargo, is_bulk).await?;
            }
            if matches!(then, NextStep::Ready(_)) {
                let confirmed = self.views.front().filter(|_| self.is_confirmed(0));
                let confirmed = confirmed.map_or(&none, |(_, group)| &group.tenure.refusals);
                let mut last = remainder::refusals(&group);
                last.retain(|it| {
                    confirmed.find(it.deadline, it.entry).is_none() && !rows.contains(it)
                });
                rows.extend(last);
            }
            self.refusals = rows;
        }
        let mut pass = match self.sent.replace(group.clone()) {
            Some(sent) => Pass::after(group.clone(), &sent),
            None => Pass::new(group.clone(), &std::mem::take(&mut self.held)),
        };
        let mut bytes = 0;
        while self.is_kept_whole && !matches!(then, NextStep::Activate(_)) {
            let (whole, waypoints) = (pass.clone(), self.local.shard().view().waypoints.clone());
            let split =
                self.read(is_bulk, move |archive, reach| whole.split(&waypoints, archive, reach));
            let Some((first, cut, rest)) = split.await? else { break };
            self.send(first, cut, is_bulk, &mut bytes).await?;
            self.until_fewer_than(1).await?;
            pass = rest;
        }
        let then = match then {
            NextStep::Wait if self.is_kept_whole => {
                NextStep::Cut { heads: group.heads_digest(), time: 0, taken: None }
            }
            then => then,
        };
        self.send(pass, then, is_bulk, &mut bytes).await?;
        self.thirds = 3;
        self.views.push_back((self.numbers.1, group));
        self.forget_views();
        Ok(bytes)
    }

    /// The circles that the target has and `group` lacks. A target that is ahead in any stream shows
    /// that this server has gone back, and then they may be lost here, not erased.
    fn erased(&self, group: &Group) -> Vec<StreamId> {
        let size = |id| group.streams.get(id).map(|own| own.size());
        let is_ahead =
            |(id, held): (_, &u64)| size(id).is_some_and(|own| own < *held && *held < u64::MAX);
        match &self.sent {
            Some(sent) => {
                let gone = diff(&sent.streams, &group.streams).filter(|(.., new)| new.is_none());
                gone.map(|(id, ..)| *id).collect()
            }
            None if self.held.iter().any(is_ahead) => Vec::new(),
            None => self.held.keys().filter(|id| size(*id).is_none()).copied().collect(),
        }
    }

    /// Adds the size of the slots to `bytes`.
    async fn send(
        &mut self,
        mut pass: Pass,
        then: NextStep,
        is_bulk: bool,
        bytes: &mut usize,
    ) -> Result<(), Failure> {
        let (tenure, attempt) = (self.local.id.next(), self.attempt);
        let has_step = !matches!(then, NextStep::Wait);
        let mut is_done = pass.is_done() && !has_step && is_bulk && self.refusals.is_empty();
        while !is_done {
            // A step fails if a slot names a purge beyond the pass's own heads.
            pass.read_from =
                self.local.glance().map(|cut| cut.group).filter(|_| is_bulk && !has_step);
            let mut runs: Vec<Part>;
            (runs, pass) =
                self.read(is_bulk, move |archive, reach| pass.next(archive, reach)).await?;
            *bytes += runs.iter().map(|(run, _)| run.slots.0.len()).sum::<usize>();
            if is_bulk && *bytes > self.pass_bytes_max {
                tracing::warn!(group = %tenure.group, "writes outrun the link to a handoff's target");
                return Err(Failure::Final(HandoffOutcome::Stalled));
            }
            is_done = pass.is_done();
            let ends = runs.iter().map(|(run, _)| (run.stream, run.start + run.slots.count()));
            let is_answered = is_done && has_step && !matches!(then, NextStep::Cut { .. });
            let cargo = Cargo { ends: ends.collect(), bytes: weight(&runs), has_step: is_answered };
            let then = if is_done { then.clone() } else { NextStep::Wait };
            if is_done && has_step {
                self.follow_the_rest(&mut runs).await?;
            }
            let refusals = std::mem::take(&mut self.refusals);
            self.launch(
                PeerRequest::Copy { tenure, attempt, runs, refusals, then },
                cargo,
                is_bulk,
            )
            .await?;
        }
        Ok(())
    }

    async fn read<T: Send + 'static>(
        &mut self,
        is_bulk: bool,
        read: impl Fn(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Failure> {
        let (state, began) = (&self.local.shard().state, Instant::now());
        let read = if is_bulk { state.read_for_copy(read).await } else { state.read(read).await };
        self.waits.reads += began.elapsed();
        read.map_err(again)
    }

    fn is_confirmed(&self, view: usize) -> bool {
        let first_open = self.numbers.0.first().unwrap_or(&self.numbers.1);
        self.views.get(view).is_some_and(|(end, _)| end <= first_open)
    }

    fn forget_views(&mut self) {
        while self.is_confirmed(1) {
            self.views.pop_front();
        }
    }

    /// Whether the target's promise covers all of the frozen `group` that it has not confirmed, and
    /// seals of the time `now`.
    pub async fn is_covered(&self, group: &Arc<Group>, now: Time) -> Result<bool, Failure> {
        let promise = self.promise.filter(|time_limit| now <= *time_limit && self.is_confirmed(0));
        let Some(time_limit) = promise else { return Ok(false) };
        let confirmed = &self.views[0].1;
        let parts = self.whole(Pass::after(group.clone(), confirmed)).await?;
        Ok(parts
            .is_some_and(|parts| remainder::may_be_left(&parts, [confirmed, group], time_limit)))
    }

    /// All that `pass` has to send, if that fits in one request.
    async fn whole(&self, pass: Pass) -> Result<Option<Vec<Part>>, Failure> {
        let next = move |archive: &_, reach| pass.next(archive, reach);
        let (parts, rest) = self.local.shard().state.read(next).await.map_err(again)?;
        Ok(rest.is_done().then_some(parts))
    }

    /// Brings a target that has just said what it holds of a released group up to the seals. If it
    /// lacks more than one request, it was ready before the release, and gets nothing.
    pub async fn repeat_remainder(
        &mut self,
        group: &Arc<Group>,
        is_bulk: bool,
    ) -> Result<(), Failure> {
        if self.sent.is_none()
            && let Some(runs) = self.whole(Pass::before_seals(group.clone(), &self.held)).await?
        {
            let (tenure, attempt) = (self.local.id.next(), self.attempt);
            let then = NextStep::Ready(group.unsealed_heads_digest());
            let cargo = Cargo { ends: Vec::new(), bytes: 0, has_step: true };
            let refusals = remainder::refusals(group);
            self.launch(
                PeerRequest::Copy { tenure, attempt, runs, refusals, then },
                cargo,
                is_bulk,
            )
            .await?;
            self.finish().await?;
        }
        Ok(())
    }

    /// The step after the copy needs every earlier run to have landed. An empty run at the end of
    /// each makes it wait for them at the target, and not a round trip here.
    async fn follow_the_rest(&mut self, runs: &mut Vec<Part>) -> Result<(), Failure> {
        while let Some(ended) = self.requests.try_join_next() {
            self.confirm(ended)?;
        }
        while self.unconfirmed.len() * RUN_BYTES > CHUNK_BYTES / 2 && self.confirm_next().await? {}
        let mut awaited = self.unconfirmed.clone();
        runs.iter().for_each(|(run, _)| _ = awaited.remove(&run.stream));
        let empty =
            |(stream, start)| (Run { stream, born: 0, start, slots: Slots::default() }, None);
        runs.extend(awaited.into_iter().map(empty));
        Ok(())
    }

    async fn launch(
        &mut self,
        request: PeerRequest,
        cargo: Cargo,
        is_bulk: bool,
    ) -> Result<(), Failure> {
        let began = Instant::now();
        self.until_fewer_than((self.requests_max * self.thirds).div_ceil(3)).await?;
        let for_target = began.elapsed();
        let courier = self.courier.clone();
        let pace = match is_bulk {
            true => Pace::Bulk(self.meanwhile(courier.turn()).await?),
            false => Pace::Urgent,
        };
        self.waits.target += for_target;
        self.waits.link += began.elapsed() - for_target;
        self.unconfirmed.extend(cargo.ends.iter().copied());
        self.unconfirmed_bytes += cargo.bytes;
        let number = self.numbers.1;
        self.numbers.0.insert(number);
        self.numbers.1 += 1;
        self.requests.spawn(async move {
            match courier.send(&request, pace).await? {
                PeerFrame::No => Err(Failure::Final(HandoffOutcome::CopyFailed)),
                answer
                @ (PeerFrame::Yes | PeerFrame::Promised { .. } | PeerFrame::Ready { .. }) => {
                    courier.patience.note_progress();
                    Ok((number, cargo, answer))
                }
                _ => Err(again("the target did not say that it has taken a request")),
            }
        });
        Ok(())
    }

    /// Waits for `event`, unless a request fails first.
    pub async fn meanwhile<T>(&mut self, event: impl Future<Output = T>) -> Result<T, Failure> {
        let mut event = std::pin::pin!(event);
        loop {
            tokio::select! {
                biased;
                Some(ended) = self.requests.join_next() => self.confirm(ended)?,
                value = &mut event => return Ok(value),
            }
        }
    }

    pub async fn until_fewer_than(&mut self, requests: usize) -> Result<(), Failure> {
        while self.requests.len() >= requests && self.confirm_next().await? {}
        Ok(())
    }

    /// Waits until the target has taken everything. Returns its answer to the step, if one was sent.
    pub async fn finish(&mut self) -> Result<Option<PeerFrame>, Failure> {
        self.until_fewer_than(1).await?;
        Ok(self.answer.take())
    }

    /// `false` if no request is under way.
    pub async fn confirm_next(&mut self) -> Result<bool, Failure> {
        let Some(ended) = self.requests.join_next().await else { return Ok(false) };
        self.confirm(ended).map(|()| true)
    }

    fn confirm(
        &mut self,
        ended: Result<Result<(u64, Cargo, PeerFrame), Failure>, tokio::task::JoinError>,
    ) -> Result<(), Failure> {
        let (number, Cargo { ends, bytes, has_step }, answer) = ended.map_err(again)??;
        self.numbers.0.remove(&number);
        self.forget_views();
        for (stream, end) in ends {
            if self.unconfirmed.get(&stream) == Some(&end) {
                self.unconfirmed.remove(&stream);
            }
        }
        self.unconfirmed_bytes -= bytes;
        if let PeerFrame::Promised { time_limit } = answer {
            (self.promise, self.is_kept_whole) = (Some(time_limit), true);
        }
        self.answer = has_step.then_some(answer).or(self.answer.take());
        Ok(())
    }
}
