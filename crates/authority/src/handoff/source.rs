//! The outgoing server's leader takes an attempt through its steps. A new leader starts again
//! from the phase in the log, and from what the target says that it has.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::{CALL_LIMIT, RETRY_MAX, backoff};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::{Attempt, Command, Group, NextStep, Phase, Refusals, SourceStep};
use guildhall_protocol::{Claim, Frame, HandoffOutcome, Problem, Record};
use guildhall_replica::COPY_PIECES_MAX;
use guildhall_replica::peer::{
    Heard, Part, PeerFrame, PeerRequest, ReplicaRequest, all_replicas_say,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::copy::{CHUNK_BYTES, Pass, Sizes};
use crate::LocalTenure;

/// An attempt is aborted after this long without progress: while copying, and while frozen. Until
/// the target accepts, it gets the time of one call.
const COPY_WAIT: Duration = Duration::from_secs(30);
const FREEZE_WAIT: Duration = Duration::from_secs(3);
/// Requests wait in the target's log as well as on the wire, and are answered in bursts. This many
/// keep a long link full meanwhile, and fit in one connection's window.
const CHUNKS_IN_FLIGHT: usize = 28;
const _: () = assert!(2 * CHUNKS_IN_FLIGHT < COPY_PIECES_MAX);
/// The group freezes once a pass sends no more than this,
const LAG_BYTES: usize = 128 << 10;
/// or, if passes have stopped shrinking, this.
const LAG_BYTES_MAX: usize = 8 << 20;
/// An attempt is aborted after so many passes. One that breaks off counts too, if it won more time:
/// otherwise a target could go on reading the group for ever, with no notice to its members.
const PASSES_MAX: u32 = 100;
/// Homes are told of the target this long before the freeze: time for two handshakes across an
/// ocean. It is fixed, so it says nothing of how long the copy took.
const NOTICE: Duration = Duration::from_millis(250);

/// Refusals in one request, which is then about 280 KiB.
const REFUSALS_MAX: usize = 4096;
/// Cards in one request, which is then at most about 700 KiB.
pub(super) const CARDS_AT_ONCE: usize = 256;

enum Failure {
    /// Worth another try. The cause is for the operator, if it turns out to be the last.
    Again(String),
    Final(HandoffOutcome),
}

fn again(cause: impl ToString) -> Failure {
    Failure::Again(cause.to_string())
}

struct Driver {
    local: LocalTenure,
    number: u64,
    attempt: Attempt,
    /// One that starts at each of the target's replicas, so that they share the hashing, and the
    /// copy leaves none of them behind. Everything but the bulk goes by the first.
    links: Vec<Link>,
    /// `None` after a failure, until the target has said.
    sizes: Option<Sizes>,
    /// Those that the target is known to have.
    refusals: Refusals,
    /// When to give up, unless the group is released.
    deadline: Mutex<Instant>,
    passes: u32,
    last_pass_bytes: usize,
    is_announced: bool,
}

pub async fn drive(local: LocalTenure, number: u64, attempt: Attempt) {
    let host = &local.replica().host;
    let links = Link::to_each(&attempt.target, &host.net, &host.random);
    let frozen = local.glance().is_some_and(|cut| !cut.group.tenure.takes_writes());
    let deadline = Mutex::new(Instant::now() + if frozen { FREEZE_WAIT } else { CALL_LIMIT });
    let mut driver = Driver {
        local,
        number,
        attempt,
        links,
        sizes: None,
        refusals: Refusals::default(),
        deadline,
        passes: 0,
        last_pass_bytes: usize::MAX,
        is_announced: false,
    };
    let mut failures = 0;
    while let Some(group) = driver.group() {
        #[cfg(feature = "planted")]
        if group.tenure.serves_released()
            && matches!(group.tenure.phase, Phase::Released { activated: true, .. })
        {
            return;
        }
        let is_released = matches!(group.tenure.phase, Phase::Released { .. });
        if is_released {
            driver.allow(CALL_LIMIT);
        }
        let (outcome, cause) = match driver.step(group).await {
            Ok(()) => {
                failures = 0;
                continue;
            }
            Err(Failure::Final(outcome)) => (Some(outcome), None),
            Err(Failure::Again(cause)) => {
                let is_late = Instant::now() >= *driver.deadline.lock();
                (is_late.then_some(HandoffOutcome::Stalled), Some(cause))
            }
        };
        (driver.sizes, driver.refusals) = (None, Refusals::default());
        if let Some(outcome) = outcome.filter(|_| !is_released) {
            tracing::warn!(group = %driver.local.id.group, %outcome, cause, "aborting a handoff");
            let salt = driver.local.replica().host.random.bytes();
            let _ = driver.propose(SourceStep::Abort { outcome, salt }).await;
        }
        failures += 1;
        sleep(backoff(failures, RETRY_MAX, driver.local.replica().host.random.below(u64::MAX)))
            .await;
    }
}

impl Driver {
    /// The group, while this attempt is its present one.
    fn group(&self) -> Option<Arc<Group>> {
        let group = self.local.glance()?.group;
        (group.tenure.attempt == self.number && group.tenure.outgoing().is_some()).then_some(group)
    }

    fn allow(&self, wait: Duration) {
        *self.deadline.lock() = Instant::now() + wait;
    }

    async fn propose(&self, step: SourceStep) -> Result<(), Failure> {
        let command = Command::Source { tenure: self.local.id, attempt: self.number, step };
        self.local.shard().propose(&command).await.map(drop).map_err(again)
    }

    async fn call(&self, request: PeerRequest) -> Result<PeerFrame, Failure> {
        self.call_by(&self.links[0], Lane::Live, request.to_bytes()).await
    }

    async fn call_by(&self, link: &Link, lane: Lane, request: Bytes) -> Result<PeerFrame, Failure> {
        let call = link.call(Route::Server, lane, request);
        let deadline = (*self.deadline.lock()).min(Instant::now() + CALL_LIMIT);
        let (frame, _) = timeout_at(deadline, call)
            .await
            .map_err(|_| again("the target is silent"))?
            .map_err(again)?;
        let checked = self.local.replica().versions.check_answer(link.server(), &frame);
        checked.map_err(|version| Failure::Final(HandoffOutcome::Incompatible(version)))?;
        match Heard::from_prefixed(&frame) {
            Some(Heard::Peer(frame)) => Ok(frame),
            Some(Heard::Client(Frame::Problem(Problem::NotAllowed | Problem::BadRequest(_)))) => {
                Err(Failure::Final(HandoffOutcome::Declined))
            }
            Some(Heard::Client(Frame::Problem(Problem::Full))) => {
                Err(Failure::Final(HandoffOutcome::NoRoom))
            }
            _ => Err(again("the target cannot answer now")),
        }
    }

    async fn step(&mut self, group: Arc<Group>) -> Result<(), Failure> {
        match &group.tenure.phase {
            Phase::Released { activated: true, .. } => {
                let request = PeerRequest::Settled { tenure: self.local.id.next() };
                match self.call(request).await? {
                    PeerFrame::Yes => {
                        // Again, for the homes that came during the last pass.
                        self.send_cards(&group).await?;
                        self.propose(SourceStep::Erase).await
                    }
                    _ => Err(again("not all of the target's replicas have the group")),
                }
            }
            _ if self.sizes.is_none() => self.offer(&group).await,
            Phase::Copying(_) => self.copy(group).await,
            Phase::Frozen(attempt) => {
                let (heads, key) = (
                    group.heads_digest(),
                    attempt
                        .accepted
                        .as_ref()
                        .ok_or_else(|| again("the target has not accepted"))?
                        .0
                        .value
                        .key,
                );
                match self.send(group, NextStep::Ready(heads)).await?.0 {
                    PeerFrame::Ready { heads: digest, signature }
                        if digest == heads && (Claim { key, digest, signature }).holds() =>
                    {
                        self.propose(SourceStep::Release {
                            heads,
                            salt: self.local.replica().host.random.bytes(),
                        })
                        .await
                    }
                    _ => Err(Failure::Final(HandoffOutcome::CopyFailed)),
                }
            }
            _ => {
                let Some(Record::Handoff(handoff)) = group.tenure.chain.records().last().cloned()
                else {
                    return Err(again("the chain does not end with a handoff"));
                };
                self.send(group, NextStep::Activate(handoff)).await?;
                tracing::info!(group = %self.local.id.group, "handed off");
                self.propose(SourceStep::Activated).await
            }
        }
    }

    /// Asks the target to take the group, or how far it has got.
    async fn offer(&mut self, group: &Group) -> Result<(), Failure> {
        let chain = &group.tenure.chain;
        let is_released = matches!(group.tenure.phase, Phase::Released { .. });
        let records = chain.records()[..chain.records().len() - usize::from(is_released)].to_vec();
        let (order, source) = (self.attempt.order.clone(), self.local.replica().config.hint());
        let request = PeerRequest::Offer { attempt: self.number, records, order, source };
        let (succession, card, sizes) = match self.call(request).await? {
            PeerFrame::Accepted { succession, card, sizes } => (succession, card, sizes),
            PeerFrame::Yes if is_released => return self.propose(SourceStep::Activated).await,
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
            self.allow(COPY_WAIT);
        }
        self.sizes = Some(sizes.into_iter().collect());
        Ok(())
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

    /// One pass while the group is served, and the freeze once little is left.
    async fn copy(&mut self, group: Arc<Group>) -> Result<(), Failure> {
        if self.passes >= PASSES_MAX {
            return Err(Failure::Final(HandoffOutcome::Stalled));
        }
        if self.passes == 0 && self.sizes.as_ref().is_some_and(Sizes::is_empty) {
            self.ask_for_room(group.clone()).await?;
        }
        let deadline = *self.deadline.lock();
        let sent = self.send(group.clone(), NextStep::Wait).await;
        self.passes += u32::from(sent.is_ok() || *self.deadline.lock() != deadline);
        let (_, bytes) = sent?;
        let has_levelled = bytes >= self.last_pass_bytes / 4 * 3 && bytes <= LAG_BYTES_MAX;
        self.last_pass_bytes = bytes;
        let is_level = bytes <= LAG_BYTES || has_levelled;
        if is_level && !std::mem::replace(&mut self.is_announced, true) {
            self.send_cards(&group).await.inspect_err(|_| self.is_announced = false)?;
            self.announce().await;
        } else if is_level {
            self.allow(FREEZE_WAIT);
            self.propose(SourceStep::Freeze).await?;
        }
        Ok(())
    }

    /// Sends the cards of the roster's homes, this server's included. The target keeps those that
    /// its own copy of the roster names.
    async fn send_cards(&self, group: &Group) -> Result<(), Failure> {
        let own =
            Some(Arc::new(self.local.replica().card())).filter(|it| group.homes.wants(&it.value));
        let cards = group.homes.cards().map(|home| home.card.clone()).chain(own);
        let (tenure, attempt) = (self.local.id.next(), self.number);
        for cards in Vec::from_iter(cards).chunks(CARDS_AT_ONCE) {
            self.call(PeerRequest::Cards { tenure, attempt, cards: cards.to_vec() }).await?;
        }
        Ok(())
    }

    /// Has every replica tell the homes whom to connect to, and gives them time for it.
    async fn announce(&self) {
        let accepted = self.group().and_then(|group| group.tenure.outgoing()?.accepted.clone());
        let Some((_, successor)) = accepted else { return };
        let (authority, tenure) = (self.local.authority.clone(), self.local.id);
        self.local.hub().announce(&successor);
        let request = ReplicaRequest::Announce { tenure, successor };
        let told = all_replicas_say(&authority.replica.host, &authority.replica.config, &request);
        let _ =
            timeout_at(Instant::now() + NOTICE, told.then(|_| std::future::pending::<()>())).await;
    }

    /// Sends the refusals that the target lacks. Only a copy that is not frozen earns time by it.
    async fn send_refusals(&self, all: &Refusals, then: &NextStep) -> Result<(), Failure> {
        if matches!(then, NextStep::Activate(_)) {
            return Ok(());
        }
        let (tenure, attempt) = (self.local.id.next(), self.number);
        for rows in Vec::from_iter(all.since(&self.refusals)).chunks(REFUSALS_MAX) {
            taken(self.call(PeerRequest::Refusals { tenure, attempt, rows: rows.to_vec() }).await)?;
            if matches!(then, NextStep::Wait) {
                self.allow(COPY_WAIT);
            }
        }
        Ok(())
    }

    /// Sends all of `group` that the target lacks, with `then` on the last request. Returns the
    /// last answer, and the bytes sent.
    async fn send(
        &mut self,
        group: Arc<Group>,
        then: NextStep,
    ) -> Result<(PeerFrame, usize), Failure> {
        // Side by side, so that a refusal adds no round trip to the pause.
        let refusals = self.send_refusals(&group.tenure.refusals, &then);
        let ((), sent) = futures::try_join!(refusals, self.send_runs(&group, &then))?;
        self.refusals = group.tenure.refusals.clone();
        self.sizes = Some(group.streams.iter().map(|(id, stream)| (*id, stream.size())).collect());
        Ok(sent)
    }

    async fn send_runs(
        &self,
        group: &Arc<Group>,
        then: &NextStep,
    ) -> Result<(PeerFrame, usize), Failure> {
        let mut pass = Pass::new(
            group.clone(),
            self.sizes.as_ref().ok_or_else(|| again("the target has not said what it has"))?,
        );
        // Writers wait for the last passes, so those do not queue behind other copies.
        let is_bulk = matches!(then, NextStep::Wait) && self.last_pass_bytes > LAG_BYTES_MAX;
        let (lane, state) =
            (if is_bulk { Lane::Copy } else { Lane::Live }, &self.local.shard().state);
        let (mut calls, mut bytes) = (FuturesOrdered::new(), 0);
        let mut links = self.links[..if is_bulk { self.links.len() } else { 1 }].iter().cycle();
        let (mut answer, mut sent_last) = (PeerFrame::Yes, false);
        while !sent_last || !calls.is_empty() {
            if !sent_last && calls.len() < CHUNKS_IN_FLIGHT {
                let next = move |archive: &_, reach| pass.next(archive, reach);
                let runs: Vec<Part>;
                let read =
                    if is_bulk { state.read_for_copy(next).await } else { state.read(next).await };
                (runs, pass) = read.map_err(again)?;
                bytes += runs.iter().map(|(run, _)| run.slots.0.len()).sum::<usize>();
                sent_last = pass.is_done();
                let then = if sent_last { then.clone() } else { NextStep::Wait };
                // The step that follows the copy needs every earlier request to have landed.
                while !matches!(then, NextStep::Wait)
                    && let Some(earlier) = calls.next().await
                {
                    taken(earlier)?;
                }
                let request = PeerRequest::Copy {
                    tenure: self.local.id.next(),
                    attempt: self.number,
                    runs,
                    then,
                };
                let link = links.next().expect("there is a first link");
                calls.push_back(self.call_by(link, lane, request.to_bytes()));
                match futures::poll!(calls.next()) {
                    std::task::Poll::Ready(Some(result)) => answer = taken(result)?,
                    _ => continue,
                }
            } else if let Some(result) = calls.next().await {
                answer = taken(result)?;
            }
            if matches!(then, NextStep::Wait) {
                self.allow(COPY_WAIT);
            }
        }
        Ok((answer, bytes))
    }
}

fn taken(answer: Result<PeerFrame, Failure>) -> Result<PeerFrame, Failure> {
    match answer? {
        PeerFrame::No => Err(Failure::Final(HandoffOutcome::CopyFailed)),
        frame => Ok(frame),
    }
}
