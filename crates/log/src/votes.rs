//! Campaigns and votes, under a lease that stretches when this replica runs late.
//!
//! openraft has one fixed lease for two jobs: a follower refuses votes during it, and a leader
//! refuses writes after it. A short one would stop all writes on a machine whose round trips take
//! longer. So openraft's is long, and is set aside here once the replica's own has lapsed.
//! Only liveness depends on either.

use openraft::raft::{TransferLeaderRequest, VoteRequest, VoteResponse};

use crate::entry::{Ballot, Position};
use crate::replica::{Raft, Replica, Types};
use crate::timing::LEASE;
use crate::wire::Answer;

/// Stands for election, with a trial first if there is anyone to ask.
pub async fn campaign(replica: &Replica, raft: &Raft) {
    let ballot = replica.state.lock().ballot;
    if let Some(leader) = ballot.leader() {
        // A handover from the leader to itself does nothing here but end its lease.
        let handover = TransferLeaderRequest::new(ballot.into(), leader as u64, None);
        let _ = raft.handle_transfer_leader(handover).await;
    }
    let _ = raft.trigger().elect(!replica.is_sole_voter()).await;
}

pub async fn vote(
    replica: &Replica,
    mut request: VoteRequest<Types>,
    is_trial: bool,
) -> Option<Answer> {
    let last = request.last_log_id.map(Position::from);
    let raft = replica.raft().filter(|_| replica.state.lock().gate.may_vote_for(last))?;
    let (is_leased, own_last) = (is_leased(replica), replica.wal.progress().last);
    let response = if is_trial {
        let own = raft.with_raft_state(|state| *state.vote_ref()).await.ok()?;
        let granted = !is_leased && last >= own_last && request.vote >= own;
        let (config, candidate) = (&replica.config, Ballot::from(request.vote).candidate.into());
        let mut ahead = replica.succession().into_iter().take_while(|it| *it != config.replica);
        replica.state.lock().deferrals += u64::from(granted && ahead.any(|it| it == candidate));
        VoteResponse::new(own, own_last.map(Into::into), granted)
    } else {
        if !is_leased {
            request.leadership_transfer_from = Some(replica.state.lock().ballot.into());
        }
        if last < own_last {
            replica.state.lock().outrun = Some(request.vote.into());
        }
        raft.vote(request).await.ok()?
    };
    if response.vote_granted {
        replica.state.lock().leave_time_for_election();
    }
    Some(Answer::Vote {
        ballot: response.vote.into(),
        last: response.last_log_id.map(Into::into),
        granted: response.vote_granted,
    })
}

fn is_leased(replica: &Replica) -> bool {
    let state = replica.state.lock();
    *replica.leads.borrow()
        || state.leader_gone_at.is_none()
            && state.leased_at.is_some_and(|at| at.elapsed() < state.delays.stretch(LEASE))
}
