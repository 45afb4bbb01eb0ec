//! Keeps each commit in two zones, also while so many are voted out that one zone is a majority.
//!
//! openraft counts only voters. So it hears of an acknowledgement once two zones have the entries.
//! Followers also tell their leader whom they hear looking for one, so that a cut link votes nobody out.

use tokio::time::Instant;

use crate::membership::{Extensions, REPLICAS_MAX};
use crate::replica::Replica;
use crate::timing::ASK_AGAIN_AFTER;
use crate::wire::STRANDED;

/// Waits until this leader's first `count` entries are in as many zones as a commit needs.
pub async fn until_spread(replica: &Replica, count: u64) {
    loop {
        let acknowledged = replica.acknowledged.notified();
        if is_spread(replica, count) {
            return;
        }
        acknowledged.await;
    }
}

/// A change of membership is held to the old one too, so that whoever starts under that hears of it.
fn is_spread(replica: &Replica, count: u64) -> bool {
    let (memberships, committed) = (replica.wal.memberships(), *replica.committed.borrow());
    let state = replica.state.lock();
    let holds = |it: usize| it == replica.config.replica || state.followers[it].matched >= count;
    committed >= count || memberships.iter().all(|it| it.membership.spans(holds))
}

/// `peer` has asked for a vote, or where this replica stands.
pub fn note_seeker(replica: &Replica, peer: usize) {
    replica.state.lock().sought_at[peer] = Some(Instant::now());
}

/// What a follower adds to an acknowledgement.
pub fn seekers(replica: &Replica) -> Extensions {
    let state = replica.state.lock();
    let seeks = |it: &u8| {
        state.sought_at[usize::from(*it)].is_some_and(|at| at.elapsed() < ASK_AGAIN_AFTER)
    };
    let seekers = Vec::from_iter((0..REPLICAS_MAX as u8).filter(seeks));
    Extensions::from_iter((!seekers.is_empty()).then_some((STRANDED, seekers)))
}
