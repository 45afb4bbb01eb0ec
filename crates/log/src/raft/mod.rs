//! Fits openraft to this crate's log, network and machine.

mod network;
mod storage;

use std::sync::Arc;

use openraft::entry::RaftPayload;
use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::{EmptyNode, SnapshotMeta, SnapshotPolicy};

use self::storage::Entries;
use crate::entry::{Ballot, Content, Entry, Mark, Position, Stamped};
use crate::membership::{Membership, Placed};
use crate::orders::Staged;
use crate::replica::{Commits, Raft, Replica, Types};
use crate::timing;

type RaftMembership = openraft::Membership<u64, EmptyNode>;

/// A fetched state on its way to the machine. A leader's snapshots are only positions.
type SnapshotData = Option<(Mark, Staged)>;

/// Starts Raft as a follower whose machine has applied up to `applied`.
pub async fn start(replica: &Arc<Replica>, applied: Mark) -> std::io::Result<Raft> {
    let lease_ms = timing::ROUND_TRIP_MAX.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: timing::HEARTBEAT.as_millis() as u64,
        // A range of one value leaves openraft nothing to draw, so a simulation repeats.
        election_timeout_min: lease_ms - 1,
        election_timeout_max: lease_ms,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Step 6 of the start rule: a rejection lowers the follower's match index.
        allow_log_reversion: Some(true),
        // Requests are bounded by weight instead.
        max_payload_entries: 1 << 14,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 0,
        backoff: Some("10ms 20ms ...160ms".into()),
        ..Default::default()
    };
    let config = Arc::new(config.validate().map_err(std::io::Error::other)?);
    let (id, network) = (replica.config.replica as u64, network::Network(replica.clone()));
    let (entries, commits) = (Entries(replica.clone()), Commits::new(replica.clone(), applied));
    Raft::new(id, config, network, entries, commits).await.map_err(std::io::Error::other)
}

pub fn snapshot(position: Option<Position>, data: SnapshotData) -> SnapshotOf<Types, SnapshotData> {
    let placed = data.as_ref().and_then(|(mark, _)| mark.membership.as_ref());
    let last_membership = placed.map(stored).unwrap_or_default();
    let meta = SnapshotMeta { last_log_id: position.map(Into::into), last_membership };
    openraft::Snapshot { meta, snapshot: data }
}

fn stored(Placed { position, membership }: &Placed) -> StoredMembershipOf<Types> {
    StoredMembershipOf::<Types>::new(position.map(Into::into), (&**membership).into())
}

impl From<&Membership> for RaftMembership {
    fn from(membership: &Membership) -> Self {
        let id = |number: &usize| *number as u64;
        let voters = membership.voters.iter().map(id).collect();
        Self::new_with_defaults(vec![voters], membership.members.keys().map(id))
    }
}

impl RaftPayload for Content {
    type D = Stamped;
    type Membership = RaftMembership;

    fn blank() -> Self {
        Self::Blank
    }

    fn with_normal(self, stamped: Stamped) -> Self {
        Self::Batch(stamped)
    }

    /// openraft is only ever given a content that has the membership already, with more to it.
    fn with_membership(self, membership: RaftMembership) -> Self {
        assert_eq!(self.get_membership(), Some(membership), "openraft makes no membership itself");
        self
    }

    fn get_membership(&self) -> Option<RaftMembership> {
        if let Self::Membership(membership) = self { Some((&**membership).into()) } else { None }
    }
}

impl From<Position> for LogIdOf<Types> {
    fn from(position: Position) -> Self {
        Self::new_term_index(position.term, position.index)
    }
}

impl From<LogIdOf<Types>> for Position {
    fn from(id: LogIdOf<Types>) -> Self {
        Self { term: id.leader_id.term, index: id.index }
    }
}

impl From<Ballot> for VoteOf<Types> {
    fn from(ballot: Ballot) -> Self {
        let leader_id = LeaderId { term: ballot.term, voted_for: ballot.candidate.into() };
        Self { leader_id, committed: ballot.elected }
    }
}

impl From<VoteOf<Types>> for Ballot {
    fn from(vote: VoteOf<Types>) -> Self {
        let LeaderId { term, voted_for } = vote.leader_id;
        Self { term, candidate: voted_for as u8, elected: vote.committed }
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        Self { log_id: entry.position.into(), payload: entry.content }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        Self { position: entry.log_id.into(), content: entry.payload }
    }
}
