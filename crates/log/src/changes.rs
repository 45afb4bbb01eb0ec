//! Commits the changes of membership that `steward` decides on, while this replica leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::Precondition;
use tokio::time::{Instant, sleep, timeout};

use crate::entry::Content;
use crate::membership::{Membership, Placed, Plan};
use crate::replica::{CallError, Replica, State};
use crate::steward::{self, Seen};
use crate::timing::{CAMPAIGN_AFTER, HEARTBEAT, REST, SHORT_CALL, VOTE_OUT_AFTER};
use crate::wire::Request;

/// How long a planned stop waits for the voters to be put in order.
const PREPARE_FOR: Duration = Duration::from_secs(2);
const URGENT_PAUSE: Duration = Duration::from_millis(3);

pub async fn run(replica: Arc<Replica>) {
    let mut leads = replica.leads.subscribe();
    loop {
        let _ = leads.wait_for(|leads| *leads).await;
        let has_changed = tokio::select! {
            biased;
            _ = leads.wait_for(|leads| !*leads) => None,
            changed = change(&replica) => changed,
        };
        if has_changed.is_none() {
            let _ = timeout(pause(&replica).await, replica.review.notified()).await;
        }
    }
}

/// How long until the next look. A second fault must find the first voted out, so that is not put off.
async fn pause(replica: &Replica) -> Duration {
    let voters = &replica.membership().voters;
    let (has_gone, rests) = {
        let state = replica.state.lock();
        let is_gone = |voter: &usize| state.followers[*voter].gone_at.is_some();
        (voters.len() > 2 && voters.iter().any(is_gone), state.next_heartbeat_at.is_some())
    };
    match replica.raft().filter(|_| has_gone) {
        Some(raft) => {
            let _ = raft.trigger().heartbeat().await;
            URGENT_PAUSE
        }
        None if rests => REST,
        None => HEARTBEAT,
    }
}

/// A leader that rests would take a second to find that a follower's process has ended.
async fn check_on_leavers(replica: &Replica) {
    for peer in replica.peers() {
        if std::mem::take(&mut replica.state.lock().followers[peer].has_hung_up)
            && let Err(CallError::Net(_)) = replica.call(peer, Request::Ping, HEARTBEAT).await
        {
            replica.wake();
        }
    }
}

async fn change(replica: &Replica) -> Option<()> {
    check_on_leavers(replica).await;
    let now = replica.wal.memberships().newest().clone();
    commit(replica, &now, due(replica, &now.membership)?).await
}

/// Commits `next`, unless another membership has followed `now`.
pub async fn commit(replica: &Replica, now: &Placed, next: Membership) -> Option<()> {
    let Placed { position, membership } = now;
    // With fewer voters, a start after a crash might not find the loss again.
    crate::proposals::record_loss(replica).await?;
    replica.wake();
    let unchanged =
        Precondition::LastMembershipLogId { last_membership_log_id: position.map(Into::into) };
    let (raft, next) = (replica.raft()?, Arc::new(next));
    raft.append_membership((&*next).into(), Content::Membership(next.clone()), [unchanged])
        .await
        .ok()?;
    if next.voters != membership.voters {
        tracing::info!(log = replica.config.number, voters = ?next.voters, "the voters have changed");
    }
    Some(())
}

fn due(replica: &Replica, now: &Membership) -> Option<Membership> {
    let (config, committed) = (&replica.config, *replica.committed.borrow());
    let state = replica.state.lock();
    let own = Seen { is_ready: true, command_set: Some(config.command_set), ..Seen::default() };
    let see = |number: &usize| match *number == config.replica {
        true => (*number, own),
        false => (*number, seen(&state, now, (config.replica, *number), committed)),
    };
    // A log takes its first plan from the config, and so does one that is to grow from one replica.
    // No order goes before it, or a founder that is to leave would have no address for newcomers to ask.
    let is_unplanned = now.revision == 0 || now.members.len() == 1 && config.members.len() > 1;
    let first = || Plan { revision: now.revision + 1, members: config.members.clone() };
    let ordered = state.plan.clone().filter(|it| now.revision > 0 && it.revision >= now.revision);
    let plan = ordered.or_else(|| is_unplanned.then(first));
    let seen = BTreeMap::from_iter(now.members.keys().map(see));
    steward::next(now, config.replica, plan.as_ref(), &seen)
}

/// Silence is measured by the others' answers, so a pause or a load that all share votes nobody out.
fn seen(state: &State, now: &Membership, (leader, peer): (usize, usize), committed: u64) -> Seen {
    let follower = &state.followers[peer];
    let others = now.voters.iter().copied().filter(|it| *it != peer);
    let others_at = state.quorum_answered_at(leader, others);
    let is_hurried = state.hurried_until.is_some_and(|until| Instant::now() < until);
    let patience = state.delays.stretch(SHORT_CALL).min(VOTE_OUT_AFTER);
    let patience = if is_hurried { patience } else { VOTE_OUT_AFTER };
    let overdue_at = follower.gone_at.or(follower.unanswered_since.map(|since| since + patience));
    let recent = state.delays.stretch(CAMPAIGN_AFTER);
    let is_heard = overdue_at.is_none_or(|at| Instant::now() < at)
        && follower.heard_at.is_some_and(|at| at.elapsed() < recent);
    Seen {
        is_silent: overdue_at.is_some() && others_at >= overdue_at,
        is_heard,
        is_ready: is_heard
            && follower.ack.is_some_and(|it| it.is_whole)
            && follower.is_level_with(committed),
        // One that still calls its leader has no cut link, and nobody may be able to call it.
        is_stranded: !is_heard
            && follower.stranded_at.is_some_and(|at| at.elapsed() < REST)
            && state.sought_at[peer].is_none_or(|at| at.elapsed() > VOTE_OUT_AFTER / 2),
        command_set: follower.ack.map(|ack| ack.command_set),
    }
}

/// Has the leader record `plan`, unless it has a later one, and waits until this replica knows.
pub async fn arrange(replica: &Replica, plan: Plan) -> Option<()> {
    let order = async |route: crate::replica::Route| {
        match route.leader == replica.config.replica {
            true => take_plan(replica, plan.clone()),
            false => {
                drop(replica.call(route.leader, Request::Plan(plan.clone()), SHORT_CALL).await)
            }
        }
        sleep(HEARTBEAT).await;
        let recorded = replica.wal.memberships().committed.membership.plan();
        (recorded == plan || recorded.revision > plan.revision).then(|| recorded == plan)
    };
    plan.is_sound().then_some(())?;
    replica.while_serving(async { replica.through_leader(&order).await.then_some(()) }).await
}

pub fn take_plan(replica: &Replica, plan: Plan) {
    replica.state.lock().plan = Some(plan);
    replica.review.notify_one();
}

/// Before a planned stop, has the leader put the voters in order. The stop could otherwise be a
/// second fault, after which nobody is left to vote the first out.
pub async fn prepare_stop(replica: &Replica) {
    match replica.service().route() {
        Some(route) if route.leader == replica.config.replica => put_in_order(replica).await,
        Some(route) => drop(replica.call(route.leader, Request::Stopping, 2 * PREPARE_FOR).await),
        None => {}
    }
}

/// Waits until each voter has answered afresh or is out, and each learner that should vote does.
pub async fn put_in_order(replica: &Replica) {
    let began = Instant::now();
    replica.state.lock().hurried_until = Some(began + PREPARE_FOR);
    replica.wake();
    while began.elapsed() < PREPARE_FOR && *replica.leads.borrow() {
        let memberships = replica.wal.memberships();
        let now = &memberships.newest().membership;
        let has_answered = |voter: &usize| {
            *voter == replica.config.replica
                || replica.state.lock().followers[*voter].answered_at > Some(began)
        };
        if memberships.pending.is_none()
            && (now.voters.len() <= 2 || now.voters.iter().all(has_answered))
            && due(replica, now).is_none()
        {
            return;
        }
        sleep(HEARTBEAT / 4).await;
    }
}
