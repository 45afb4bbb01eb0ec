//! The outgoing server's leader takes an attempt through its steps. A new leader starts again
//! from the phase in the log, and from what the target says that it has.

use std::sync::Arc;
use std::time::Duration;

use guildhall_copy::CHUNK_BYTES;
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_machine::{Attempt, Command, Group, Misdated, NextStep, Outcome, Phase, SourceStep};
use guildhall_protocol::{Claim, ClockFault, HandoffOutcome, Record, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest, ReplicaRequest, all_replicas_say};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::clocks;
use super::courier::{Courier, Failure, Pace, again};
use super::foretelling::Foreteller;
use super::remainder::{LEFT_BYTES_MAX, STREAMS_MAX};
use super::sender::{REQUESTS_MAX, Sender};
use super::shares;
use crate::LocalTenure;

/// The copy is level once a pass would take no longer than the notice, or sends no more than this,
const LAG_BYTES: usize = 128 << 10;
/// or, if passes have stopped shrinking, this.
const LAG_BYTES_MAX: usize = 8 << 20;
/// An attempt is aborted after so many passes. One that breaks off counts too, if it won more time:
/// otherwise a target could go on reading the group for ever, with no notice to its members.
const PASSES_MAX: u32 = 100;
/// Homes are told of the target this many round trips before the freeze: one for the news, three to
/// open a trunk, and four to leave slow start. The copy's size has no part in it, so it says nothing
/// of how long the copy took.
const NOTICE_ROUND_TRIPS: u32 = 8;
/// Homes may be far although the target is near, and a target chooses its own round trip.
const NOTICE_MIN: Duration = Duration::from_millis(250);
const NOTICE_MAX: Duration = Duration::from_secs(3);
/// Passes during the notice, and requests under way. Each waits at the target until the one before
/// is in its log, so more would make a queue for the remainder to wait in.
const NOTICE_PASSES: u32 = 2 * NOTICE_ROUND_TRIPS;
const NOTICE_REQUESTS_MAX: usize = 3;

/// Roughly what one takes on the wire.
const SEAL_BYTES: usize = 300;

struct Driver {
    local: LocalTenure,
    number: u64,
    attempt: Attempt,
    courier: Arc<Courier>,
    /// Halved whenever the target says that it is busy.
    requests_max: usize,
    /// The replicas that can be given a share of the copy: all that have not failed with one.
    fellows: Vec<usize>,
    foreteller: Foreteller,
    passes: u32,
    /// Its bytes, and how long they took.
    last_pass: Option<(usize, Duration)>,
    /// The same of the largest, which shows the link best.
    largest_pass: (usize, Duration),
    is_announced: bool,
    /// A try after the release has failed, perhaps because it flooded the link.
    has_failed_since_release: bool,
}

pub async fn drive(local: LocalTenure, number: u64, attempt: Attempt, courier: Arc<Courier>) {
    let mut driver = Driver {
        fellows: local.replica().config.peers().collect(),
        local,
        number,
        attempt,
        courier: courier.clone(),
        requests_max: REQUESTS_MAX,
        foreteller: Foreteller::default(),
        passes: 0,
        last_pass: None,
        largest_pass: (0, Duration::ZERO),
        is_announced: false,
        has_failed_since_release: false,
    };
    tokio::select! {
        biased;
        () = driver.run() => {}
        () = courier.watch() => {}
    }
}

impl Driver {
    async fn run(&mut self) {
        // `None` after a failure, until the target has said what it has.
        let (mut sender, mut failures) = (None, 0);
        while let Some(group) = self.group() {
            #[cfg(feature = "planted")]
            if group.tenure.serves_released()
                && matches!(group.tenure.phase, Phase::Released { activated: true, .. })
            {
                return;
            }
            let is_released = matches!(group.tenure.phase, Phase::Released { .. });
            self.courier.patience.follow(&group.tenure.phase);
            let is_offer = sender.is_none();
            let stepped = self.step(group, &mut sender).await;
            let stalled = self.courier.patience.has_ended().then_some(HandoffOutcome::Stalled);
            let (outcome, cause) = match stepped {
                Ok(()) => {
                    // Each failure is followed by an offer, which the target may well take.
                    failures *= u32::from(is_offer);
                    continue;
                }
                Err(Failure::Final(outcome)) => (Some(outcome), None),
                Err(Failure::Again(cause)) => (stalled, Some(cause)),
                Err(Failure::Busy) => {
                    self.requests_max = self.requests_max.div_ceil(2);
                    (stalled, Some("the target is busy".into()))
                }
            };
            sender = None;
            self.has_failed_since_release |= is_released;
            let random = self.local.replica().host.random.clone();
            if let Some(outcome) = outcome.filter(|_| !is_released) {
                self.abort(outcome, cause).await;
            }
            failures += 1;
            sleep(backoff(failures, RETRY_MAX, random.below(u64::MAX))).await;
        }
    }

    /// The group, while this attempt is its present one.
    fn group(&self) -> Option<Arc<Group>> {
        let group = self.local.glance()?.group;
        (group.tenure.attempt == self.number && group.tenure.outgoing().is_some()).then_some(group)
    }

    async fn propose(&self, step: SourceStep) -> Result<Outcome, Failure> {
        let command = Command::Source { tenure: self.local.id, attempt: self.number, step };
        self.local.shard().propose(&command).await.map_err(again)
    }

    /// Has a task of its own, since the abort ends this one before the operator is told why.
    async fn abort(&self, outcome: HandoffOutcome, cause: Option<String>) {
        let (local, (done, ended)) = (self.local.clone(), oneshot::channel::<()>());
        let step = SourceStep::Abort { outcome, salt: local.replica().host.random.bytes() };
        let command = Command::Source { tenure: local.id, attempt: self.number, step };
        self.local.replica().spawn(async move {
            // A leader that was paused may be the last to hear that another has finished.
            if matches!(local.shard().propose(&command).await, Ok(Outcome::Done)) {
                tracing::warn!(group = %local.id.group, %outcome, cause, "aborted a handoff");
            }
            drop(done);
        });
        let _ = ended.await;
    }

    async fn call(&self, request: PeerRequest) -> Result<PeerFrame, Failure> {
        self.courier.send(&request, Pace::Urgent).await
    }

    fn trace(&self, step: &str) {
        tracing::debug!(group = %self.local.id.group, step, "handing off");
    }

    async fn step(
        &mut self,
        group: Arc<Group>,
        sender: &mut Option<Sender>,
    ) -> Result<(), Failure> {
        // Its commits may bear any date, and only a confirmation here says how old they are.
        let is_renewal = self.attempt.target.server == self.local.replica().config.key.public();
        let is_in_doubt = self.local.shard().log.unconfirmed_time().is_some() && !is_renewal;
        match (&group.tenure.phase, sender) {
            (Phase::Copying(_) | Phase::Frozen(_), _) if is_in_doubt => {
                return Err(Failure::Final(HandoffOutcome::Clocks(ClockFault::SourceUnconfirmed)));
            }
            (Phase::Released { .. }, _) if self.has_gone_further() => {
                if !self.local.is_safe_further_on().await {
                    return Err(again("the group is not known to be safe with its last authority"));
                }
                self.propose(SourceStep::Erase).await?;
            }
            (Phase::Released { activated: true, .. }, _) => {
                let request = PeerRequest::Settled { tenure: self.local.id.next() };
                // A renewal's two copies are in one log, so the old one outlasts nothing.
                if !is_renewal && !matches!(self.call(request).await?, PeerFrame::Yes) {
                    // Its word that it had activated does not end the repeats. Only this does.
                    if let Some(mut sender) = self.offer(&group).await? {
                        self.activate(group, &mut sender).await?;
                    }
                    return Err(again("not all of the target's replicas have the group"));
                }
                let (target, next) = (&self.attempt.target, self.local.id.next());
                if !is_renewal && !self.local.ends_at(target, next).await {
                    return Err(again("the target has not shown that it still has the group"));
                }
                self.propose(SourceStep::Erase).await?;
            }
            (_, sender @ None) => *sender = self.offer(&group).await?,
            (Phase::Copying(_), Some(sender)) => self.copy(group, sender).await?,
            (Phase::Frozen(attempt), Some(sender)) => {
                self.trace("frozen");
                let accepted = attempt.accepted.as_ref();
                let key = accepted.ok_or_else(|| again("the target has not accepted"))?.0.value.key;
                let heads = group.heads_digest();
                sender.pass(group.clone(), NextStep::Ready(heads), false).await?;
                // Writers wait until the promise covers what is left, or nothing is.
                while !sender.is_covered(&group, group.time(self.local.shard().log.now())).await? {
                    self.trace("the promise does not cover the rest");
                    if sender.confirm_next().await? {
                        continue;
                    }
                    match sender.finish().await? {
                        Some(PeerFrame::Ready { heads: digest, signature })
                            if digest == heads && (Claim { key, digest, signature }).holds() =>
                        {
                            break;
                        }
                        _ => return Err(Failure::Final(HandoffOutcome::CopyFailed)),
                    }
                }
                let salt = self.local.replica().host.random.bytes();
                self.propose(SourceStep::Release { heads, salt }).await?;
            }
            (_, Some(sender)) => {
                self.trace("released");
                self.activate(group, sender).await?;
                tracing::info!(group = %self.local.id.group, "handed off");
                self.propose(SourceStep::Activated).await?;
            }
        }
        Ok(())
    }

    /// Whether the target of a released group has handed it on in its turn. It then needs nothing
    /// more from here, and may be gone for good.
    fn has_gone_further(&self) -> bool {
        self.local.later_chain().is_some_and(|known| known.tenure() > self.local.id.next())
    }

    /// Sends what the target lacks of a released group, with the seals.
    async fn activate(&self, group: Arc<Group>, sender: &mut Sender) -> Result<(), Failure> {
        let Some(Record::Handoff(handoff)) = group.tenure.chain.records().last().cloned() else {
            return Err(again("the chain does not end with a handoff"));
        };
        // What is urgent leaves at once. Only the copy's window gets any amount over any link.
        let ((bytes, took), streams) = (self.largest_pass, group.streams.len());
        let is_slow =
            took.mul_f64((SEAL_BYTES * streams) as f64 / bytes.max(1) as f64) > WAIT_LIMIT;
        let is_bulk = self.has_failed_since_release || is_slow || streams > STREAMS_MAX;
        sender.repeat_remainder(&group, is_bulk).await?;
        sender.pass(group, NextStep::Activate(handoff), is_bulk).await?;
        match sender.finish().await? {
            Some(PeerFrame::Yes) => Ok(()),
            _ => Err(again("the target did not say that it has activated")),
        }
    }

    /// Asks the target to take the group, or how far it has got. `None` if it has activated.
    async fn offer(&self, group: &Group) -> Result<Option<Sender>, Failure> {
        let chain = &group.tenure.chain;
        let is_released = matches!(group.tenure.phase, Phase::Released { .. });
        let records = chain.records()[..chain.records().len() - usize::from(is_released)].to_vec();
        let (order, source) = (self.attempt.order.clone(), self.local.replica().config.hint());
        let request = PeerRequest::Offer { attempt: self.number, records, order, source };
        let (succession, card, sizes) = match self.call(request).await? {
            PeerFrame::Accepted { succession, card, sizes } => (succession, card, sizes),
            PeerFrame::Yes if is_released => {
                if matches!(group.tenure.phase, Phase::Released { activated: false, .. }) {
                    self.propose(SourceStep::Activated).await?;
                }
                return Ok(None);
            }
            // If the tenure has begun there, this server has lost its release. The chain ends it here.
            PeerFrame::Yes => {
                let asked = self.local.ask_for_chain(&self.attempt.target).await;
                return Err(match asked.flatten().filter(|_| self.local.redirect().is_ok()) {
                    Some(_) => Failure::Final(HandoffOutcome::Declined),
                    None => again("the target says that it has begun the tenure"),
                });
            }
            _ => return Err(Failure::Final(HandoffOutcome::Declined)),
        };
        let target = self.attempt.target.server;
        let recorded = group.tenure.outgoing().and_then(|attempt| attempt.accepted.as_ref());
        let is_good = succession.value.order == self.attempt.order
            && recorded.is_none_or(|(recorded, _)| *recorded == succession)
            && succession.claim(target).holds()
            && card.value.hint.server == target
            && card.is_valid();
        if !is_good {
            return Err(Failure::Final(HandoffOutcome::Declined));
        }
        if recorded.is_none() {
            self.propose(SourceStep::Accepted { succession, card }).await?;
            self.courier.patience.note_progress();
        }
        let (names, held) = ((self.local.clone(), self.number), sizes.into_iter().collect());
        Ok(Some(Sender::new(names, self.courier.clone(), held, self.requests_max)))
    }

    /// The size counts hidden circles. So it is told only to a target that has accepted, which the
    /// copy would show as much, and of which the members will hear.
    async fn ask_for_room(&self, group: Arc<Group>) -> Result<(), Failure> {
        let size = move |archive: &_, _| Ok((group.size_bytes(archive), group.footprint()));
        let (bytes, footprint) =
            self.local.shard().state.read_for_copy(size).await.map_err(again)?;
        // The first request of a smaller copy asks the same.
        if bytes > CHUNK_BYTES as u64 {
            let (tenure, attempt) = (self.local.id.next(), self.number);
            self.call(PeerRequest::Fits { tenure, attempt, bytes, footprint }).await?;
        }
        Ok(())
    }

    /// One pass while the group is served. Once little is left, the notice and the freeze.
    async fn copy(&mut self, group: Arc<Group>, sender: &mut Sender) -> Result<(), Failure> {
        if self.passes >= PASSES_MAX {
            return Err(Failure::Final(HandoffOutcome::Stalled));
        }
        if self.passes == 0 && sender.held().is_some_and(|held| held.is_empty()) {
            self.ask_for_room(group.clone()).await?;
        }
        let (moved_at, began) = (self.courier.patience.moved_at(), Instant::now());
        let (last, notice) = (self.last_pass, self.notice());
        // After a failure a pass also has what was written meanwhile.
        let is_sequel = sender.held().is_none();
        let has_levelled =
            |bytes| last.is_some_and(|(last, _)| (last / 4 * 3..=LAG_BYTES_MAX).contains(&bytes));
        let brief = last.map_or(0.0, |(bytes, took)| bytes as f64 * notice.div_duration_f64(took));
        let is_level = |bytes| {
            bytes <= (brief as usize).clamp(LAG_BYTES, LAG_BYTES_MAX) || has_levelled(bytes)
        };
        let sent: Result<_, Failure> = async {
            let (bytes, is_shared) = self.send_bulk_and_purges(group.clone(), sender).await?;
            let is_level = !is_shared && is_level(bytes);
            // The latest view has every purge that the store has applied to what was read.
            if let Some(group) = self.group().filter(|_| is_level) {
                sender.pass(group.clone(), NextStep::Promise(group.heads_digest()), true).await?;
            }
            // Later runs would move the heads that a promise is about to check.
            sender.finish().await.map(|answer| (bytes, is_level, answer))
        }
        .await;
        self.passes += u32::from(sent.is_ok() || self.courier.patience.moved_at() != moved_at);
        let ((bytes, is_level, answer), took, waits) =
            (sent?, began.elapsed(), sender.take_waits());
        tracing::debug!(group = %self.local.id.group, bytes, ?took, ?waits, "a pass of a copy has ended");
        // One pass that has grown may be a burst. With a second the copy is losing ground.
        let has_grown = is_sequel && last.is_some_and(|(last, _)| bytes >= last.max(LAG_BYTES_MAX));
        sender.pass_bytes_max = if has_grown { bytes } else { usize::MAX };
        self.last_pass = Some((bytes, took));
        self.largest_pass = self.largest_pass.max((bytes, took));
        // As if the seals and a pass like this one had to cross within the shortest notice.
        let urgent_bytes = bytes + SEAL_BYTES * group.streams.len();
        self.courier.warm((urgent_bytes as f64 / NOTICE_MIN.as_secs_f64()) as u64);
        if !is_level {
            return Ok(());
        }
        let release_by = self.agree_on_time(&group, answer).await?;
        if !self.is_announced {
            self.announce();
            self.is_announced = true;
        }
        let is_close = self.follow(sender).await?;
        if is_close || has_levelled(bytes) && sender.unconfirmed_bytes() <= 2 * bytes {
            self.trace("freezing");
            self.propose(SourceStep::FreezeUntil(release_by)).await?;
        }
        Ok(())
    }

    /// Compares the group's time with that in the target's `promise`, and tells the target how to
    /// read the group's dates. Returns the latest time for the release.
    async fn agree_on_time(
        &self,
        group: &Group,
        promise: Option<PeerFrame>,
    ) -> Result<Time, Failure> {
        let time_limit = match promise {
            Some(PeerFrame::Promised { time_limit }) => Some(time_limit),
            _ => None,
        };
        let log = &self.local.shard().log;
        let terms = clocks::terms(group.time(log.now()), time_limit)
            .map_err(|fault| Failure::Final(HandoffOutcome::Clocks(fault)))?;
        let mut misdated = group.tenure.dating.misdated(&self.local.shard().misdated());
        misdated
            .extend((terms.target_lead_s > 0).then(|| Misdated::everything(terms.target_lead_s)));
        // Also with none, or the target would take a delay of the seals for a lead of its own.
        let (tenure, attempt) = (self.local.id.next(), self.number);
        match self.call(PeerRequest::Misdated { tenure, attempt, misdated }).await? {
            PeerFrame::Yes => Ok(terms.release_by),
            _ => Err(Failure::Final(HandoffOutcome::CopyFailed)),
        }
    }

    async fn send_bulk_and_purges(
        &mut self,
        group: Arc<Group>,
        sender: &mut Sender,
    ) -> Result<(usize, bool), Failure> {
        let mut foreteller = match sender.held() {
            Some(held) => Foreteller::new(&group, held),
            None => std::mem::take(&mut self.foreteller),
        };
        let (local, attempt, target) =
            (self.local.clone(), self.number, self.attempt.target.clone());
        let sent = tokio::select! {
            biased;
            sent = self.send_bulk(group, sender) => sent,
            never = foreteller.run(&local, attempt, &target) => match never {},
        };
        self.foreteller = foreteller;
        sent
    }

    /// Sets off a pass, and returns its bytes. One that is shared with fellow replicas has also ended.
    async fn send_bulk(
        &mut self,
        group: Arc<Group>,
        sender: &mut Sender,
    ) -> Result<(usize, bool), Failure> {
        let shares = match sender.held() {
            Some(held) => shares::divide(&self.local, group.clone(), held, &self.fellows).await?,
            None => Vec::new(),
        };
        if shares.is_empty() {
            return Ok((sender.pass(group, NextStep::Wait, true).await?, false));
        }
        sender.leave_out(shares.iter().flat_map(|share| share.starts.keys().copied()));
        let (local, attempt) = (&self.local, self.number);
        let others = async {
            let sent = shares.iter().map(|share| share.have_sent(local, attempt));
            Ok(futures::future::join_all(sent).await)
        };
        let own = async {
            let bytes = sender.pass(group, NextStep::Wait, true).await?;
            sender.finish().await.map(|_| bytes)
        };
        let (sent, bytes) = tokio::try_join!(biased; others, own)?;
        let failed = shares.iter().zip(&sent).filter(|(_, is_sent)| !**is_sent);
        failed.for_each(|(share, _)| self.fellows.retain(|fellow| *fellow != share.fellow));
        // It may have waited for the others for longer than a target may be silent.
        self.courier.patience.note_progress();
        if sent.contains(&false) {
            return Err(again("a replica has not sent its share"));
        }
        // A fellow's view may have been ahead of this replica's.
        self.local.shard().log.confirm().await.map_err(again)?;
        Ok((bytes + shares.iter().map(|share| share.bytes).sum::<usize>(), true))
    }

    fn notice(&self) -> Duration {
        (NOTICE_ROUND_TRIPS * self.courier.round_trip()).clamp(NOTICE_MIN, NOTICE_MAX)
    }

    /// Has every replica tell the homes whom to connect to.
    fn announce(&self) {
        let accepted = self.group().and_then(|group| group.tenure.outgoing()?.accepted.clone());
        let Some((_, successor)) = accepted else { return };
        let replica = self.local.replica().clone();
        self.trace("giving notice");
        replica.announce(self.local.id, &successor);
        let request = ReplicaRequest::Announce { tenure: self.local.id, successor };
        self.local.replica().spawn(async move {
            all_replicas_say(&replica.host, &replica.config, &request).await;
        });
    }

    /// Sends new commits as they are made, for the length of a notice. While the target is late with
    /// them it goes on, for as long again at most, so that writers do not wait for what a lost packet
    /// has held up. Returns whether the target has kept up.
    async fn follow(&self, sender: &mut Sender) -> Result<bool, Failure> {
        let (began, notice) = (Instant::now(), self.notice());
        for pass in 1..=2 * NOTICE_PASSES {
            sender.until_fewer_than(NOTICE_REQUESTS_MAX).await?;
            let due = began + notice * pass / NOTICE_PASSES;
            let Some(group) = self.group().filter(|_| Instant::now() < due) else { continue };
            sender.pass(group, NextStep::Wait, false).await?;
            sender.meanwhile(sleep_until(due)).await?;
            if pass >= NOTICE_PASSES && sender.unconfirmed_bytes() <= LEFT_BYTES_MAX / 2 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
