//! The one timer of a replica: it campaigns, hands leadership over, trims, and notices silence.
//!
//! openraft's own election timer is off. It waits out the lease and then a whole timeout again,
//! and knows nothing of the gate, a slow disk, or a process that was not scheduled.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::CALL_LIMIT;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::entry::count_through;
use crate::replica::{Raft, Replica, Service, State};
use crate::timing::{self, CAMPAIGN_AFTER, CAMPAIGN_AGAIN, CAMPAIGN_STAGGER};
use crate::votes;

/// How often to look while something is overdue.
const POLL: Duration = Duration::from_millis(10);
/// A timer this late shows that the process did not run, so heartbeats may be waiting unread.
const OVERSLEPT: Duration = Duration::from_millis(50);
/// How long the preferred leader must have been well before it is handed the log.
const STEADY_FOR: Duration = Duration::from_secs(3);
/// How long a replica that stepped down is not handed the log back.
const RESIGNED_FOR: Duration = Duration::from_secs(30);

struct ElectionTimer {
    replica: Arc<Replica>,
    /// The contact after which oversleeping was last excused. Once is enough, or a busy replica
    /// would never campaign.
    excused: Option<Instant>,
    hand_over_after: Instant,
}

pub async fn run(replica: Arc<Replica>) {
    let mut timer = ElectionTimer { replica, excused: None, hand_over_after: Instant::now() };
    loop {
        let wake_at = timer.look().await;
        let _ = timeout_at(wake_at, timer.replica.reconsider.notified()).await;
        let mut state = timer.replica.state.lock();
        if let Some(lateness) = Instant::now().checked_duration_since(wake_at) {
            state.delays.note_timer(lateness);
        }
        if wake_at.elapsed() > OVERSLEPT && timer.excused != state.contact_at {
            timer.excused = state.contact_at;
            state.campaign_after = state.campaign_after.max(Instant::now() + timing::HEARTBEAT);
        }
    }
}

impl ElectionTimer {
    /// Does what is due, and says when to look again.
    async fn look(&mut self) -> Instant {
        let (replica, now) = (self.replica.clone(), Instant::now());
        if replica.state.lock().is_caught_up() {
            let is_alone = replica.is_sole_voter() && !replica.is_bereft();
            replica.time.lock().clocks.set_alone(is_alone);
        }
        let (overdue_at, is_handing_over) =
            replica.update(|state| (state.overdue_at(), state.is_handing_over));
        let raft = replica.raft();
        if raft.is_none() {
            let mut state = replica.state.lock();
            state.next_heartbeat_at = None;
            // It turns its leader away meanwhile, so the silence says nothing of that.
            state.campaign_after = state.campaign_after.max(now + CAMPAIGN_AFTER);
        }
        if let Some(raft) = raft {
            if !is_handing_over && raft.runtime_config().is_elect_enabled() {
                raft.runtime_config().elect(false);
            }
            if self.should_campaign(&mut replica.state.lock()) {
                votes::campaign(&replica, &raft).await;
            }
            if let Some(preferred) = self.fitter_leader().or_else(|| self.better_leader()) {
                self.hand_over_after = now + CALL_LIMIT;
                hand_over(&replica, &raft, preferred).await;
            }
            self.pace_heartbeats(&raft).await;
        }
        // One that is suspended for lack of room trims too, or it might never have any.
        let running = replica.state.lock().raft.clone();
        if let Some(raft) = running.filter(|_| replica.wal.fault().is_none()) {
            self.trim(&raft).await;
        }
        let state = replica.state.lock();
        let is_trimming =
            state.raft.is_some() && state.trim_through > replica.wal.progress().trimmed;
        let next_trim_at = state.trims.front().map(|(at, _)| *at).filter(|at| *at > now);
        let plans =
            [state.next_heartbeat_at, next_trim_at, is_trimming.then_some(now + CAMPAIGN_AGAIN)];
        let check_at = match overdue_at.filter(|at| *at > now) {
            _ if replica.is_sole_voter() && !*replica.leads.borrow() => now + POLL,
            Some(overdue_at) => overdue_at,
            None if replica.service() == Service::Refusing => now + CAMPAIGN_AGAIN,
            None => now + POLL,
        };
        plans.into_iter().flatten().fold(check_at, Instant::min).max(now + POLL / 10)
    }

    async fn pace_heartbeats(&self, raft: &Raft) {
        let (rests, is_due) = {
            let (state, now) = (&mut *self.replica.state.lock(), Instant::now());
            let rests = self.replica.may_rest(state);
            let pending = state.next_heartbeat_at.filter(|at| *at > now);
            state.next_heartbeat_at = rests.then(|| pending.unwrap_or(now + timing::REST));
            (rests, rests && pending.is_none())
        };
        if raft.runtime_config().is_heartbeat_enabled() == rests {
            raft.runtime_config().heartbeat(!rests);
        }
        if is_due {
            let _ = raft.trigger().heartbeat().await;
        }
    }

    fn should_campaign(&self, state: &mut State) -> bool {
        let (config, now) = (&self.replica.config, Instant::now());
        let line = self.replica.succession();
        // Who is no voter by its own newest membership may have been counted out by whoever starts.
        if !line.contains(&config.replica) {
            return false;
        }
        let others = line.iter().filter(|peer| Some(**peer) != state.ballot.leader());
        let ahead = others.take_while(|peer| **peer != config.replica).count();
        let rank = if state.has_resigned() { line.len() - 1 } else { ahead } as u32;
        let stagger = state.delays.stretch(rank * CAMPAIGN_STAGGER);
        // Whoever is ahead in line must be heard first, or the votes would split again and again.
        let turn = rank * state.delays.round_trip();
        let is_overdue = state.overdue_at().is_none_or(|at| now >= at + stagger + turn);
        let due = (line.len() == 1 || is_overdue)
            && now >= state.campaign_after + turn
            && state.is_caught_up()
            && !state.is_saving_ballot
            && state.ballot.leader() != Some(config.replica);
        if due {
            let jitter_ms = self.replica.host.random.below(CAMPAIGN_AGAIN.as_millis() as u64);
            let pause = CAMPAIGN_AGAIN + Duration::from_millis(jitter_ms);
            state.campaign_after = now + state.delays.stretch(pause);
        }
        due
    }

    /// The follower that has shown this leader to be unfit, which then resigns.
    fn fitter_leader(&self) -> Option<usize> {
        let (state, log) = (&mut *self.replica.state.lock(), self.replica.config.number);
        let successor = state.complaints.successor.take();
        let successor =
            successor.filter(|_| !state.is_handing_over && *self.replica.leads.borrow())?;
        tracing::warn!(log, successor, "this replica holds commits up, and hands the lead on");
        state.resigned_until = Some(Instant::now() + RESIGNED_FOR);
        Some(successor)
    }

    /// The log's preferred leader, if this replica leads in its place and it can take over at once.
    fn better_leader(&self) -> Option<usize> {
        let replica = &self.replica;
        let preferred = *replica.succession().first()?;
        let held = count_through(replica.wal.progress().last);
        let (voters, followers) = (replica.other_voters(), replica.state.lock().followers);
        // The next leader would count a silence afresh, so a vote that is coming goes first.
        let is_overdue = |voter: &usize| {
            followers[*voter].unanswered_since.is_some_and(|at| at.elapsed() > CAMPAIGN_AFTER)
        };
        let follower = followers[preferred];
        let is_better = *replica.leads.borrow()
            && !voters.iter().any(is_overdue)
            && Instant::now() >= self.hand_over_after
            && follower.willing_for().is_some_and(|span| span >= STEADY_FOR)
            && follower.is_level_with(held);
        is_better.then_some(preferred)
    }

    /// Raft would put off a trim for as long as any follower is slow. So it is only told of the
    /// trim, and the entries go as soon as it plans no new reads of them.
    async fn trim(&self, raft: &Raft) {
        let due = {
            let state = &mut *self.replica.state.lock();
            while let Some((_, position)) =
                state.trims.pop_front_if(|(at, _)| *at <= Instant::now())
            {
                state.trim_through = state.trim_through.max(Some(position));
            }
            state.trim_through
        };
        if due > self.replica.wal.progress().trimmed {
            match raft.watch_snapshot_progress().get().map(Into::into) {
                Some(known) if Some(known) > self.replica.wal.progress().trimmed => {
                    self.replica.wal.trim(known);
                }
                _ => drop(raft.trigger().snapshot().await),
            }
        }
    }
}

/// Passes leadership to the follower that is furthest along, and declines it for a while.
pub async fn step_down(replica: &Replica) {
    if *replica.leads.borrow() {
        // After a rest, nothing recent is known of the followers.
        replica.wake();
        sleep(timing::HEARTBEAT).await;
    }
    let successor = replica.update(|state| {
        state.resigned_until = Some(Instant::now() + RESIGNED_FOR);
        // A follower that runs late declines to lead. It is still a quicker successor than an election.
        let silence = state.delays.stretch(CAMPAIGN_AFTER);
        let followers =
            replica.other_voters().into_iter().map(|peer| (peer, &state.followers[peer]));
        followers
            .filter(|(_, it)| it.heard_at.is_some_and(|at| at.elapsed() < silence))
            .max_by_key(|(_, it)| (it.willing_for().is_some(), it.matched))
            .map(|(peer, _)| peer)
    });
    if let (Some(successor), Some(raft)) = (successor, replica.raft()) {
        hand_over(replica, &raft, successor).await;
        let moved = |service: Service| {
            service.route().is_some_and(|route| route.leader != replica.config.replica)
        };
        let _ = timeout(timing::ASK_AGAIN_AFTER, replica.until_service(moved)).await;
    }
}

async fn hand_over(replica: &Replica, raft: &Raft, successor: usize) {
    replica.state.lock().is_handing_over = true;
    // If the successor fails to take over, only openraft's own timer ends the attempt.
    raft.runtime_config().elect(true);
    let _ = raft.trigger().transfer_leader(successor as u64).await;
}
