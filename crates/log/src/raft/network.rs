//! openraft's requests to one peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use guildhall_flow::{UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::NetError;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::{Instant, sleep, timeout};

use super::{SnapshotData, Types};
use crate::entry::{Entry, Position, count_through};
use crate::replica::{CallError, Follower, Replica};
use crate::timing::SHORT_CALL;
use crate::wire::{Answer, Append, Purpose, Request};
use crate::{echoes, fitness, zones};

/// So that new entries need not wait for the last request's round trip.
const REQUESTS_IN_FLIGHT_MAX: usize = 3;

pub struct Network(pub Arc<Replica>);

pub struct PeerClient {
    replica: Arc<Replica>,
    peer: usize,
    is_for_heartbeats: bool,
    in_flight: AtomicUsize,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, peer: u64, _: &EmptyNode) -> PeerClient {
        let (replica, peer) = (self.0.clone(), peer as usize);
        PeerClient { replica, peer, is_for_heartbeats: false, in_flight: AtomicUsize::new(0) }
    }

    async fn new_heartbeat_client(&mut self, peer: u64, node: &EmptyNode) -> PeerClient {
        PeerClient { is_for_heartbeats: true, ..self.new_client(peer, node).await }
    }
}

impl From<CallError> for RPCError<Types> {
    fn from(error: CallError) -> Self {
        Self::Unreachable(Unreachable::new(&error))
    }
}

impl PeerClient {
    fn starts_before_trim(&self, request: &AppendEntriesRequest<Types>) -> bool {
        request.prev_log_id.map(Position::from) < self.replica.wal.progress().trimmed
    }

    /// Returns once nothing has moved to or from the peer for [`WAIT_LIMIT`]. Entries may take any
    /// time to cross a slow link, and sending them again would only take as long again.
    async fn until_still(&self) {
        let progress = || self.replica.progress_at(self.peer);
        let (mut moved, mut moved_at) = (None, Instant::now());
        while moved_at.elapsed() < WAIT_LIMIT {
            sleep(UPKEEP_PERIOD).await;
            let now = progress();
            if moved.replace(now).is_some_and(|before| before != now) {
                moved_at = Instant::now();
            }
        }
    }

    /// A learner cannot lead, so if it had the longest log the voters might wait for it for ever.
    /// It is sent only what is committed. Returns whether the request is.
    async fn until_committed_for_learner(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let Self { replica, peer, .. } = self;
        if replica.is_voter(*peer) {
            return false;
        }
        let count = count_through(request.last_log_id().map(Position::from));
        let (mut committed, mut memberships) =
            (replica.committed.subscribe(), replica.wal.watch_memberships());
        tokio::select! {
            biased;
            _ = committed.wait_for(|committed| *committed >= count) => {}
            _ = memberships.wait_for(|it| it.newest().membership.voters.contains(peer)) => return false,
        }
        // Under a later leader, other entries may have been committed in their place.
        replica.wal.ballot() == request.vote.into()
    }

    async fn replicate(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // An error makes openraft drop its plan for this follower, and find that it needs a refill.
        if !self.is_for_heartbeats && self.starts_before_trim(&request) {
            return Err(CallError::NeedsRefill.into());
        }
        let mut request = request;
        if !request.entries.is_empty() && self.until_committed_for_learner(&request).await {
            request.leader_commit = request.leader_commit.max(request.last_log_id());
        }
        let rests = self.replica.state.lock().next_heartbeat_at.is_some();
        let purpose = match self.in_flight.fetch_add(1, Ordering::Relaxed) {
            0 if rests && self.is_for_heartbeats => Purpose::Resting,
            0 => Purpose::Plain,
            _ => Purpose::Pipelined,
        };
        let result = self.append(request, purpose).await;
        self.in_flight.fetch_sub(1, Ordering::Relaxed);
        Ok(result?)
    }

    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
        purpose: Purpose,
    ) -> Result<AppendResult<Types>, CallError> {
        let Self { replica, peer, .. } = self;
        if replica.wal.trouble().is_some() {
            return Err(CallError::OwnDisk);
        }
        let (previous, last) = (request.prev_log_id, request.last_log_id().map(Position::from));
        let entries = Vec::from_iter(request.entries.into_iter().map(Entry::from));
        let (ballot, sent_at) = (request.vote.into(), Instant::now());
        let send = async |omitted| {
            let append = Append {
                ballot,
                previous: previous.map(Into::into),
                entries: echoes::omit(&entries, omitted),
                committed: request.leader_commit.map(Into::into),
                purpose,
                omitted,
                membership: (purpose == Purpose::Oldest)
                    .then(|| replica.wal.memberships().newest().clone()),
            };
            match (self.is_for_heartbeats, entries.is_empty()) {
                (true, _) => replica.call(*peer, Request::Append(append), SHORT_CALL).await,
                (false, true) => replica.call(*peer, Request::Append(append), WAIT_LIMIT).await,
                (false, false) => tokio::select! {
                    biased;
                    answer = replica.call(*peer, Request::Append(append), Duration::MAX) => answer,
                    () = self.until_still() => Err(CallError::Silent),
                },
            }
        };
        let origin = replica.echoes.origins.lock()[*peer];
        replica.state.lock().followers[*peer].unanswered_since.get_or_insert(sent_at);
        let mut answer = send(origin).await.inspect_err(|error| self.note_failure(error))?;
        if matches!(answer, Answer::Lacking) {
            replica.echoes.origins.lock()[*peer] = None;
            answer = send(None).await?;
        }
        let note = |note: &dyn Fn(&mut Follower)| {
            let is_current = replica.state.lock().ballot == ballot;
            if is_current {
                note(&mut replica.state.lock().followers[*peer]);
                replica.note_answer(*peer, sent_at, purpose == Purpose::Resting);
            }
        };
        match (answer, previous) {
            (Answer::Outvoted(higher), _) => Ok(Err(AppendError::HigherVote(higher.into()))),
            (Answer::Conflict { hints }, Some(log_id)) => {
                note(&|follower| follower.rejected());
                let hint = Some(ConflictHint::new(hints.into_iter().map(Into::into).collect()));
                Ok(Err(AppendError::Conflict { log_id, hint }))
            }
            (Answer::Appended(ack), _) => {
                if ack.is_waiting && self.is_for_heartbeats {
                    replica.wake();
                }
                note(&|follower| follower.acknowledged(count_through(last), ack));
                replica.acknowledged.notify_waiters();
                // Step 6 of the start rule. openraft would commit on the followers' word alone.
                let own_sync = fitness::until_synced(replica, last, *peer, ack);
                timeout(WAIT_LIMIT, own_sync).await.map_err(|_| CallError::OwnDisk)?;
                let spread = zones::until_spread(replica, count_through(last));
                timeout(WAIT_LIMIT, spread).await.map_err(|_| CallError::Silent)?;
                Ok(Ok(last.map(Into::into)))
            }
            _ => Err(CallError::Unfitting),
        }
    }

    /// A process that has ended can do nothing more until it has asked every voter, so nothing is
    /// lost by voting it out at once.
    fn note_failure(&self, error: &CallError) {
        if let CallError::Net(NetError::Unreachable(_)) = error
            && self.replica.state.lock().followers[self.peer].note_gone()
        {
            self.replica.wake();
            self.replica.review.notify_one();
        }
    }

    async fn ask_for_vote(
        &self,
        request: VoteRequest<Types>,
        is_trial: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let request = Request::Vote {
            ballot: request.vote.into(),
            last: request.last_log_id.map(Into::into),
            handed_by: request.leadership_transfer_from.map(Into::into),
            is_trial,
        };
        // Trials come faster than a full link carries them, and all else would queue behind them.
        let trial = is_trial.then(|| self.replica.trials[self.peer].try_lock());
        let _only_trial = trial.transpose().or(Err(CallError::Silent))?;
        let limit = if is_trial { SHORT_CALL } else { WAIT_LIMIT };
        let deferrals = self.replica.state.lock().deferrals;
        match self.replica.call(self.peer, request, limit).await? {
            Answer::Vote { ballot, last, granted } => {
                // Of two trials that cross, only the first in line's counts, or the vote would split.
                let has_deferred = is_trial && self.replica.state.lock().deferrals != deferrals;
                let granted = granted && !has_deferred;
                Ok(VoteResponse::new(VoteOf::<Types>::from(ballot), last.map(Into::into), granted))
            }
            _ => Err(CallError::Unfitting.into()),
        }
    }
}

type Results<'a> = BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>;

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.replicate(request).await
    }

    fn stream_append<'a, S>(
        &'a mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'a, Result<Results<'a>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        *self.in_flight.get_mut() = 0;
        let link = &*self;
        // After each commit openraft makes a request with no entries, whose news `follower_commit`
        // has brought already. Any other empty one opens the stream, or shows the need for a refill.
        let is_needed = |(rank, request): &(usize, AppendEntriesRequest<Types>)| {
            ready(*rank == 0 || !request.entries.is_empty() || link.starts_before_trim(request))
        };
        let results =
            requests.enumerate().filter(is_needed).map(|(_, request)| link.replicate(request));
        Box::pin(ready(Ok(results.buffered(REQUESTS_IN_FLIGHT_MAX).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(request, true).await
    }

    /// Asks whether the follower has reached the last trimmed entry. If not, it sets out to refill
    /// itself, and the error makes openraft ask again shortly.
    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, SnapshotData>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let oldest = snapshot.meta.last_log_id;
        let request = AppendEntriesRequest {
            vote,
            prev_log_id: oldest,
            entries: vec![],
            leader_commit: oldest,
        };
        let error = match self.append(request, Purpose::Oldest).await {
            Ok(Ok(_)) => return Ok(SnapshotResponse::new(vote)),
            Ok(Err(AppendError::HigherVote(higher))) if higher > vote => {
                return Ok(SnapshotResponse::new(higher));
            }
            Ok(Err(_)) => CallError::NeedsRefill,
            Err(error) => error,
        };
        Err(StreamingError::Unreachable(Unreachable::new(&error)))
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = Request::Transfer {
            ballot: (*request.from_leader()).into(),
            to: *request.to_node_id() as u8,
            last: request.last_log_id().map(|id| (*id).into()),
        };
        self.replica.call(self.peer, request, SHORT_CALL).await?;
        Ok(Ok(()))
    }
}
