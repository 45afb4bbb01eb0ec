//! What a replica knows of its role, its leader and its followers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::{Follower, Raft};
use crate::delays::Delays;
use crate::entry::{Ballot, Position};
use crate::gate::{Gate, Stage};
use crate::membership::{Plan, REPLICAS_MAX};
use crate::timing;
use crate::verdict::Doubt;

pub struct State {
    pub gate: Gate,
    /// Absent while the gate asks, so that nothing can vote or acknowledge.
    pub raft: Option<Raft>,
    /// Whether this process has ever opened its gate.
    pub has_caught_up: bool,
    /// The worst origin in the [restart](crate::restarts) in which it was started, if it was.
    pub restart: Option<crate::Origin>,
    /// The last entry that any replica had when this one passed the gate.
    pub backlog_end: Option<Position>,
    /// The last synced ballot.
    pub ballot: Ballot,
    /// When a leader was last heard or, in a leader, when the last answered request was sent.
    pub contact_at: Option<Instant>,
    /// The last such contact at which this replica could serve, or else its start.
    pub served_at: Instant,
    /// When a leader was last heard, other than at rest.
    pub leased_at: Option<Instant>,
    /// When the last leader's process was found to have ended, until another leads.
    pub leader_gone_at: Option<Instant>,
    /// When a caller or a peer last wanted anything.
    pub wanted_at: Instant,
    /// Set in a leader that rests.
    pub next_heartbeat_at: Option<Instant>,
    pub campaign_after: Instant,
    /// How many trial votes it has granted to a replica that is ahead of it in line.
    pub deferrals: u64,
    /// The last candidacy that it refused for a shorter log than its own.
    pub outrun: Option<Ballot>,
    pub ballot_sync_time: Duration,
    pub delays: Delays,
    pub is_saving_ballot: bool,
    pub is_handing_over: bool,
    pub resigned_until: Option<Instant>,
    pub refilling: bool,
    pub stopped: bool,
    pub complaints: Complaints,
    pub followers: [Follower; REPLICAS_MAX],
    /// In a leader: the plan that it was last given.
    pub plan: Option<Plan>,
    /// In a leader: a replica is about to stop, so a silent one is voted out sooner.
    pub hurried_until: Option<Instant>,
    /// A term, and how many entries its leader has said that it holds.
    pub leader_holds: Option<(u64, u64)>,
    /// How often each peer has asked where this replica stands, as it does when it starts.
    pub starts: [u64; REPLICAS_MAX],
    /// Saved checkpoints, and when the entries that they cover must go.
    pub trims: VecDeque<(Instant, Position)>,
    /// The last of those that fell due.
    pub trim_through: Option<Position>,
    pub elections: u64,
    pub checkpoint_error: Option<String>,
    pub damage_found: Option<String>,
    /// What keeps the gate shut for lack of the operator's word, and the replicas that raise it.
    pub doubt: Option<(Doubt, Vec<usize>)>,
    /// What the operator has said yes to. It counts until this replica has caught up.
    pub settled: BTreeSet<Doubt>,
    /// The replicas that a start has waited for in vain, although it did not need them.
    pub late: BTreeSet<usize>,
    /// The replicas that have not answered a start's last question to them.
    pub unanswering: BTreeSet<usize>,
    /// When each peer last asked for a vote, or where this replica stands.
    pub sought_at: [Option<Instant>; REPLICAS_MAX],
    /// The replicas that the operator has given up. That counts until there is a leader.
    pub lost: BTreeSet<usize>,
    pub lost_at: Instant,
}

/// What is known against the leader of the present term: see `fitness`.
#[derive(Default)]
pub struct Complaints {
    /// In a follower: its proposal is held up, and it is not the cause.
    pub is_held_up: bool,
    /// In the leader: when its sync was first outpaced, and how far its disk had come by then.
    pub outpaced: Option<(Instant, Option<Position>)>,
    /// In the leader: the follower that should take over.
    pub successor: Option<usize>,
}

impl State {
    pub fn is_caught_up(&self) -> bool {
        self.gate.stage() == Stage::Open && !self.refilling
    }

    /// Nothing has been wanted of the log for longer than a call can take.
    pub fn is_idle(&self) -> bool {
        self.wanted_at.elapsed() >= timing::REST + timing::ROUND_TRIP_MAX
    }

    /// When a majority of `voters` had last been asked something by their `leader`, and answered.
    pub fn quorum_answered_at(
        &self,
        leader: usize,
        voters: impl Iterator<Item = usize>,
    ) -> Option<Instant> {
        let at = |voter: usize| match voter == leader {
            true => Some(Instant::now()),
            false => self.followers[voter].answered_at,
        };
        let mut times = Vec::from_iter(voters.map(at));
        times.sort_unstable();
        *times.get(times.len().checked_sub(1)? / 2)?
    }

    pub fn has_resigned(&self) -> bool {
        self.resigned_until.is_some_and(|until| Instant::now() < until)
    }

    /// When the silence since the last contact becomes too long, or the leader went.
    pub fn overdue_at(&self) -> Option<Instant> {
        let silent_at = || Some(self.contact_at? + self.delays.stretch(timing::CAMPAIGN_AFTER));
        self.leader_gone_at.or_else(silent_at)
    }

    /// An election syncs up to four ballots in turn, so on a slow disk it gets longer. It also
    /// takes a whole round trip, and if it got no more than that the next would cut it short.
    pub fn leave_time_for_election(&mut self) {
        let spare = self.delays.stretch(timing::ELECTION) + self.delays.round_trip();
        let end = Instant::now() + spare + 4 * self.ballot_sync_time;
        self.campaign_after = self.campaign_after.max(end);
    }
}
