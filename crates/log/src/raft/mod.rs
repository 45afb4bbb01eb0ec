//! Fits openraft to this crate's log, network and machine.

mod network;
mod storage;

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::{EntryPayload, Membership, SnapshotMeta, SnapshotPolicy};

use self::storage::Entries;
use crate::entry::{Ballot, Entry, Mark, Position};
use crate::orders::Staged;
use crate::replica::{Commits, Raft, Replica, Types};
use crate::timing;

/// A fetched state on its way to the machine. A leader's snapshots are only positions.
type SnapshotData = Option<(Mark, Staged)>;

/// Starts Raft as a follower whose machine has applied up to `applied`.
pub async fn start(replica: &Arc<Replica>, applied: Option<Position>) -> std::io::Result<Raft> {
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

pub fn snapshot(
    replica: &Replica,
    position: Option<Position>,
    data: SnapshotData,
) -> SnapshotOf<Types, SnapshotData> {
    let meta =
        SnapshotMeta { last_log_id: position.map(Into::into), last_membership: members(replica) };
    openraft::Snapshot { meta, snapshot: data }
}

/// The members are the indexes, always. No entry names them, so there is nothing to initialize.
fn members(replica: &Replica) -> StoredMembershipOf<Types> {
    let voters: BTreeSet<u64> = (0..replica.config.addresses.len() as u64).collect();
    StoredMembershipOf::<Types>::new(None, Membership::new_with_defaults(vec![voters], []))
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
        let payload = entry.content.map_or(EntryPayload::Blank, EntryPayload::Normal);
        Self { log_id: entry.position.into(), payload }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let content = match entry.payload {
            EntryPayload::Normal(stamped) => Some(stamped),
            EntryPayload::Blank | EntryPayload::Membership(_) => None,
        };
        Self { position: entry.log_id.into(), content }
    }
}
