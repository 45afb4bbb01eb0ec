//! Switches on a later set of commands.
//!
//! Until then a log holds only commands that the release before can apply, so its replicas can be
//! upgraded and rolled back one at a time. The switch is part of the membership, and so comes before
//! every command of its set, in the log and in each checkpoint.

use std::collections::BTreeMap;

use crate::changes;
use crate::replica::{Replica, Route};
use crate::timing::SHORT_CALL;
use crate::wire::{Answer, Request};

/// Whether `set` is on. `None` if the log does not serve.
pub async fn ask(replica: &Replica, set: u32) -> Option<bool> {
    if replica.wal.switched_on() >= set {
        return Some(true);
    }
    let order = async |route: Route| {
        let answer = match route.leader == replica.config.replica {
            true => answer(replica, set).await?,
            false => replica.call(route.leader, Request::SwitchOn(set), SHORT_CALL).await.ok()?,
        };
        if let Answer::Switched(is_on) = answer { Some(is_on) } else { None }
    };
    replica.while_serving(async { Some(replica.through_leader(&order).await) }).await
}

/// As the leader. A member that is silent may be on its way back to an older release, so each must answer.
pub async fn answer(replica: &Replica, set: u32) -> Option<Answer> {
    (*replica.leads.borrow()).then_some(())?;
    let ask = async |peer| match replica.call(peer, Request::CommandSet, SHORT_CALL).await {
        Ok(Answer::CommandSet(own)) => Some((peer, own)),
        _ => None,
    };
    let answers = futures::future::join_all(replica.peers().into_iter().map(ask)).await;
    let mut sets = BTreeMap::from_iter(answers.into_iter().flatten());
    sets.insert(replica.config.replica, replica.config.command_set);
    let memberships = replica.wal.memberships();
    if memberships.committed.membership.switched_on >= set {
        return Some(Answer::Switched(true));
    }
    let now = memberships.newest();
    let mut next = (*now.membership).clone();
    for (number, member) in &mut next.members {
        member.command_set = sets.get(number).copied().unwrap_or(0);
    }
    if next.command_set() < set {
        return Some(Answer::Switched(false));
    }
    next.switched_on = set.max(next.switched_on);
    changes::commit(replica, now, next).await?;
    tracing::info!(log = replica.config.number, set, "a later set of commands is switched on");
    Some(Answer::Switched(true))
}
