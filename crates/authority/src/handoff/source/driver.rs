//! Carries out a source's tasks. It chooses none of them.

use std::sync::Arc;

use guildhall_copy::CHUNK_BYTES;
use guildhall_flow::{RETRY_MAX, backoff};
use guildhall_machine::{
    Attempt, Command, Group, HolderRow, Misdated, NextStep, Outcome, Phase, SourceStep,
};
use guildhall_protocol::{Card, Claim, HandoffOutcome, Hash, Record, Signed, Succession};
use guildhall_replica::peer::{PeerFrame, PeerRequest, ReplicaRequest, all_voters_say};
use guildhall_tenure::fate::Fate;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::Source;
use super::pacing::{NOTICE_PASSES, NOTICE_REQUESTS_MAX};
use super::tasks::{Done, Gauges, Question, Seen, Stage, Step, Task};
use crate::LocalTenure;
use crate::handoff::courier::{Courier, Failure, Pace, again};
use crate::handoff::deposits::{send_deposits, send_release};
use crate::handoff::foretelling::Foreteller;
use crate::handoff::sender::Sender;
use crate::handoff::shares;
use crate::handoff::waits::send_waits;

struct Driver {
    local: LocalTenure,
    number: u64,
    attempt: Attempt,
    courier: Arc<Courier>,
    /// As the present step began.
    group: Arc<Group>,
    /// The digest of its heads, once it is frozen.
    heads: Hash,
    /// How many deposits the target has taken, once it has been ready for them.
    deposited: Option<usize>,
    /// The target's last answer to an offer.
    accepted: Option<(Signed<Succession>, Signed<Card>)>,
    /// From that answer until a failure.
    sender: Option<Sender>,
    foreteller: Foreteller,
}

/// The group, while attempt `number` is its present one.
fn latest(local: &LocalTenure, number: u64) -> Option<Arc<Group>> {
    let group = local.glance()?.group;
    #[cfg(feature = "planted")]
    if group.tenure.serves_released()
        && matches!(group.tenure.phase, Phase::Released { activated: true, .. })
    {
        return None;
    }
    (group.tenure.attempt == number && group.tenure.outgoing().is_some()).then_some(group)
}

pub async fn drive(local: LocalTenure, number: u64, attempt: Attempt, courier: Arc<Courier>) {
    let Some(group) = latest(&local, number) else { return };
    let gauges = || Gauges {
        now: Instant::now(),
        round_trip: courier.round_trip(),
        moved_at: courier.patience.moved_at(),
        is_out_of_time: courier.patience.has_ended(),
    };
    let config = &local.replica().config;
    let is_renewal = attempt.target.server == config.key.public();
    let mut source = Source::new(is_renewal, config.peers().collect(), gauges());
    let (accepted, sender, foreteller) = Default::default();
    let mut driver = Driver {
        local,
        number,
        attempt,
        courier: courier.clone(),
        group,
        heads: Hash::ZERO,
        deposited: None,
        accepted,
        sender,
        foreteller,
    };
    let run = async {
        while let Some(result) = driver.perform(source.poll()).await.transpose() {
            source.handle(result, gauges());
        }
    };
    tokio::select! {
        biased;
        () = run => {}
        () = courier.watch() => {}
    }
}

impl Driver {
    /// `None` once the attempt is over.
    async fn perform(&mut self, task: &Task) -> Result<Option<Done>, Failure> {
        if let Some(step) = task.name() {
            tracing::debug!(group = %self.local.id.group, step, "handing off");
        }
        Ok(Some(match *task {
            Task::Look => return Ok(self.look().map(Done::Looked)),
            Task::Offer { requests_max } => self.offer(requests_max).await?,
            Task::AskForRoom => self.ask_for_room().await?,
            Task::SendPass { ref fellows } => self.send_pass_and_purges(fellows).await?,
            Task::EndPass { asks_promise } => self.end_pass(asks_promise).await?,
            Task::Prepare(pace) => {
                self.sender()?.pass_bytes_max = pace.pass_bytes_max;
                self.courier.warm(pace.urgent_bytes_per_s);
                Done::Yes
            }
            Task::SendDates { target_lead_s } => self.send_dates(target_lead_s).await?,
            Task::Announce => self.announce(),
            Task::Trickle { number, due } => self.trickle(number, due).await?,
            Task::SendRemainder => {
                let (group, heads) = (self.group.clone(), self.group.heads_digest());
                self.heads = heads;
                self.sender()?
                    .pass(group, NextStep::Ready(heads), false)
                    .await
                    .map(|_| Done::Yes)?
            }
            Task::SendDeposits => {
                let frozen = (&self.group, self.heads);
                send_deposits(&self.local, &self.courier, frozen, &mut self.deposited).await?;
                Done::Yes
            }
            Task::SendSeals { is_bulk } => self.send_seals(is_bulk).await?,
            Task::Ask(question) => self.ask(question).await?.into(),
            Task::Commit(step) => self.commit(step).await?,
            Task::Abort(outcome, ref cause) => self.abort(outcome, cause.clone()).await,
            Task::Pause { failures } => {
                self.sender = None;
                let random = self.local.replica().host.random.below(u64::MAX);
                sleep(backoff(failures, RETRY_MAX, random)).await;
                Done::Yes
            }
        }))
    }

    fn sender(&mut self) -> Result<&mut Sender, Failure> {
        self.sender.as_mut().ok_or_else(|| again("the target has not accepted"))
    }

    async fn call(&self, request: PeerRequest) -> Result<PeerFrame, Failure> {
        self.courier.send(&request, Pace::Urgent).await
    }

    fn look(&mut self) -> Option<Seen> {
        self.group = latest(&self.local, self.number)?;
        let (phase, next) = (&self.group.tenure.phase, self.local.id.next());
        self.courier.patience.follow(phase);
        Some(Seen {
            stage: match phase {
                Phase::Copying(_) => Stage::Copying,
                Phase::Frozen(_) => Stage::Frozen,
                Phase::Released { activated: true, .. } => Stage::Activated,
                _ => Stage::Released,
            },
            streams: self.group.streams.len(),
            is_time_in_doubt: self.local.shard().log.unconfirmed_time().is_some(),
            has_gone_further: self.local.later_chain().is_some_and(|it| it.tenure() > next),
        })
    }

    async fn offer(&mut self, requests_max: usize) -> Result<Done, Failure> {
        let (tenure, declined) = (&self.group.tenure, Failure::Final(HandoffOutcome::Declined));
        let is_released = matches!(tenure.phase, Phase::Released { .. });
        let records = tenure.chain.records();
        let records = records[..records.len() - usize::from(is_released)].to_vec();
        let (order, source) = (self.attempt.order.clone(), self.local.replica().hint());
        let request = PeerRequest::Offer { attempt: self.number, records, order, source };
        let (succession, card, sizes, is_whole) = match self.call(request).await? {
            PeerFrame::Accepted { succession, card, sizes, is_whole } => {
                (succession, card, sizes, is_whole)
            }
            PeerFrame::Yes => return Ok(Done::Begun),
            _ => return Err(declined),
        };
        let target = self.attempt.target.server;
        let recorded = tenure.outgoing().and_then(|attempt| attempt.accepted.as_ref());
        let is_good = succession.value.order == self.attempt.order
            && recorded.is_none_or(|(recorded, _)| *recorded == succession)
            && succession.claim(target).holds()
            && card.value.hint.server == target
            && card.is_valid();
        if !is_good {
            return Err(declined);
        }
        // A group that has never had a standby has no lease, and the target no row from an earlier stay.
        if tenure.chain.has_had_any_standby() {
            let (id, view) = (self.local.id, self.local.shard().view());
            let row = view.leases.holders.get(&id.group).map(|it| HolderRow::clone(it));
            let request = PeerRequest::Inherit { tenure: id.next(), attempt: self.number, row };
            if !matches!(self.call(request).await?, PeerFrame::Yes) {
                return Err(again("it no longer has the copy"));
            }
        }
        let done =
            Done::Accepted { is_recorded: recorded.is_some(), has_nothing: sizes.is_empty() };
        let (names, held) = ((self.local.clone(), self.number), sizes.into_iter().collect());
        let sender = Sender::new(names, self.courier.clone(), held, requests_max);
        self.sender.insert(sender).is_kept_whole = is_whole;
        self.accepted = Some((succession, card));
        Ok(done)
    }

    async fn ask_for_room(&self) -> Result<Done, Failure> {
        let group = self.group.clone();
        let size = move |archive: &_, _| Ok((group.size_bytes(archive), group.footprint()));
        let (bytes, footprint) =
            self.local.shard().state.read_for_copy(size).await.map_err(again)?;
        // The first request of a smaller copy asks the same.
        if bytes > CHUNK_BYTES as u64 {
            let (tenure, attempt) = (self.local.id.next(), self.number);
            self.call(PeerRequest::Fits { tenure, attempt, bytes, footprint }).await?;
        }
        Ok(Done::Yes)
    }

    async fn send_pass_and_purges(&mut self, fellows: &[usize]) -> Result<Done, Failure> {
        let (group, earlier) = (self.group.clone(), std::mem::take(&mut self.foreteller));
        let held = self.sender()?.held();
        let mut foreteller = held.map_or(earlier, |held| Foreteller::new(&group, held));
        let (local, attempt, target) =
            (self.local.clone(), self.number, self.attempt.target.clone());
        let sent = tokio::select! {
            biased;
            sent = self.send_pass(fellows) => sent,
            never = foreteller.run(&local, attempt, &target) => match never {},
        };
        self.foreteller = foreteller;
        sent
    }

    async fn send_pass(&mut self, fellows: &[usize]) -> Result<Done, Failure> {
        let (local, attempt, group) = (self.local.clone(), self.number, self.group.clone());
        let sender = self.sender()?;
        let shares = match sender.held().filter(|_| !sender.is_kept_whole) {
            Some(held) => shares::divide(&local, group.clone(), held, fellows).await?,
            None => Vec::new(),
        };
        if shares.is_empty() {
            let bytes = sender.pass(group, NextStep::Wait, true).await?;
            return Ok(Done::PassLeft { bytes, is_shared: false });
        }
        sender.leave_out(shares.iter().flat_map(|share| share.starts.keys().copied()));
        let others = async {
            let sent = shares.iter().map(|share| share.have_sent(&local, attempt));
            Ok(futures::future::join_all(sent).await)
        };
        let own = async {
            let bytes = sender.pass(group, NextStep::Wait, true).await?;
            sender.finish().await.map(|_| bytes)
        };
        let (sent, bytes) = tokio::try_join!(biased; others, own)?;
        // It may have waited for the others for longer than a target may be silent.
        self.courier.patience.note_progress();
        if sent.contains(&false) {
            let failed = shares.iter().zip(sent).filter(|(_, is_sent)| !is_sent);
            return Ok(Done::SharesFailed(failed.map(|(share, _)| share.fellow).collect()));
        }
        // A fellow's view may have been ahead of this replica's.
        local.shard().log.confirm().await.map_err(again)?;
        let bytes = bytes + shares.iter().map(|share| share.bytes).sum::<usize>();
        Ok(Done::PassLeft { bytes, is_shared: true })
    }

    async fn end_pass(&mut self, asks_promise: bool) -> Result<Done, Failure> {
        // The latest view has every purge that the store has applied to what was read.
        let (promised, id) = (latest(&self.local, self.number), self.local.id.group);
        let sender = self.sender()?;
        if let Some(group) = promised.filter(|_| asks_promise) {
            sender.pass(group.clone(), NextStep::Promise(group.heads_digest()), true).await?;
        }
        // Later runs would move the heads that a promise is about to check.
        let promise = match sender.finish().await? {
            Some(PeerFrame::Promised { time_limit }) => Some(time_limit),
            _ => None,
        };
        let waits = sender.take_waits();
        tracing::debug!(group = %id, ?waits, "a pass of a copy has ended");
        let log_time = self.local.shard().log.now();
        Ok(Done::PassEnded { promise, group_time: self.group.time(log_time), log_time })
    }

    /// Also with no dates to tell, or the target would take a delay of the seals for a lead of its own.
    async fn send_dates(&self, target_lead_s: u32) -> Result<Done, Failure> {
        let waits = Vec::from_iter(self.group.waits(self.group.time(self.local.shard().log.now())));
        send_waits(&self.local, &self.courier, self.number, &waits).await?;
        let mut misdated = self
            .group
            .tenure
            .dating
            .misdated(self.local.shard().log.now(), &self.local.shard().misdated());
        misdated.extend((target_lead_s > 0).then(|| Misdated::everything(target_lead_s)));
        let (tenure, attempt) = (self.local.id.next(), self.number);
        let rows = self.local.shard().view().waypoints.of(tenure.group);
        if !rows.is_empty() {
            self.call(PeerRequest::Waypoints { tenure, attempt, rows }).await?;
        }
        let (own, mut ancestry) = (&self.group.tenure, self.group.final_ancestry());
        ancestry.entrustment = Some(own.chain.entrust(self.attempt.target.server, &own.key));
        let answer =
            self.call(PeerRequest::Misdated { tenure, attempt, misdated, ancestry }).await?;
        Ok(matches!(answer, PeerFrame::Yes).into())
    }

    fn announce(&self) -> Done {
        let recorded = self.group.tenure.outgoing().and_then(|attempt| attempt.accepted.clone());
        let Some((_, successor)) = recorded else { return Done::No };
        let replica = self.local.replica().clone();
        replica.announce(self.local.id, &successor);
        let request = ReplicaRequest::Announce { tenure: self.local.id, successor };
        self.local.replica().spawn(async move {
            all_voters_say(&replica.host, &replica.config, &request).await;
        });
        Done::Yes
    }

    async fn trickle(&mut self, number: u32, due: Instant) -> Result<Done, Failure> {
        self.sender()?.until_fewer_than(NOTICE_REQUESTS_MAX).await?;
        let group = latest(&self.local, self.number).filter(|_| Instant::now() < due);
        let (sender, was_in_time) = (self.sender()?, group.is_some());
        if let Some(group) = group {
            // The last few go even if they are empty, so that no freeze follows a target's silence.
            if number + NOTICE_REQUESTS_MAX as u32 >= NOTICE_PASSES || sender.lacks_any_of(&group) {
                sender.pass(group, NextStep::Wait, false).await?;
            }
            sender.meanwhile(sleep_until(due)).await?;
        }
        Ok(Done::Trickled { was_in_time, unconfirmed_bytes: sender.unconfirmed_bytes() })
    }

    async fn send_seals(&mut self, is_bulk: bool) -> Result<Done, Failure> {
        let group = self.group.clone();
        let Some(Record::Handoff(handoff)) = group.tenure.chain.records().last().cloned() else {
            return Err(again("the chain does not end with a handoff"));
        };
        // After any failure the seals themselves are sent.
        if self.deposited.take().is_some() {
            return send_release(&self.local, &self.courier, &group, handoff)
                .await
                .map(|()| Done::Yes);
        }
        let sender = self.sender()?;
        sender.repeat_remainder(&group, is_bulk).await?;
        sender.pass(group, NextStep::Activate(handoff), is_bulk).await?;
        Ok(matches!(sender.finish().await?, Some(PeerFrame::Yes)).into())
    }

    async fn ask(&mut self, question: Question) -> Result<bool, Failure> {
        let (local, group) = (self.local.clone(), self.group.clone());
        let (target, next) = (&self.attempt.target, local.id.next());
        Ok(match question {
            Question::ChainDeniesBeginning => {
                local.ask_for_chain(target).await.flatten().is_some() && local.redirect().is_ok()
            }
            Question::PromiseCovers => {
                self.sender()?.is_covered(&group, group.time(local.shard().log.now())).await?
            }
            Question::ConfirmsMore => self.sender()?.confirm_next().await?,
            Question::IsReady => {
                let accepted = group.tenure.outgoing().and_then(|it| it.accepted.as_ref());
                match (self.sender()?.finish().await?, accepted) {
                    (
                        Some(PeerFrame::Ready { heads: digest, signature }),
                        Some((succession, _)),
                    ) => {
                        let key = succession.value.key;
                        digest == self.heads && Claim { key, digest, signature }.holds()
                    }
                    _ => false,
                }
            }
            Question::IsSettled => {
                matches!(self.call(PeerRequest::Settled { tenure: next }).await?, PeerFrame::Yes)
            }
            Question::ChainEndsThere => local.ends_at(target, next).await,
            Question::IsSafeFurtherOn => local.is_safe_further_on().await,
        })
    }

    async fn commit(&mut self, step: Step) -> Result<Done, Failure> {
        let proposed = match step {
            Step::Accepted => {
                let (succession, card) = self.accepted.take().expect("it follows an acceptance");
                SourceStep::Accepted { succession, card }
            }
            Step::Freeze(release_by) => SourceStep::FreezeUntil(release_by),
            Step::Release => {
                // The record would be a rival of a rescue's.
                self.local.check_lease().await.or(Err(again("the group has no lease")))?;
                let sealing = self.group.sealing().expect("a freeze follows an acceptance");
                SourceStep::Release { heads: self.heads, salt: sealing.salt }
            }
            Step::Activated => {
                tracing::info!(group = %self.local.id.group, "handed off");
                SourceStep::Activated
            }
            Step::Erase if self.local.fate_once_safe() == Fate::Shelve => SourceStep::StandDown,
            Step::Erase => SourceStep::Erase,
        };
        let command =
            Command::Source { tenure: self.local.id, attempt: self.number, step: proposed };
        self.local.shard().propose(&command).await.map_err(again)?;
        if step == Step::Release {
            self.local.authority.record_now();
        }
        if step == Step::Accepted {
            self.courier.patience.note_progress();
        }
        Ok(Done::Yes)
    }

    /// Has a task of its own, since the abort ends this one before the operator is told why.
    async fn abort(&mut self, outcome: HandoffOutcome, cause: Option<String>) -> Done {
        self.sender = None;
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
        Done::Yes
    }
}
