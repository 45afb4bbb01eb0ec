//! Holds every group, once another server or a member has shown that all disks have gone back.

use futures::future::try_join_all;
use guildhall_flow::Unavailable;
use guildhall_machine::{Command, View};
use guildhall_protocol::{Chain, Time};

use crate::{Replica, Shard};

/// Whether the log of `shard` has forgotten a handoff in `shown`.
pub async fn has_lost_handoff(shard: &Shard, shown: &Chain) -> Result<bool, Unavailable> {
    // A replica that lags may hear of a release before it applies it.
    Ok(shows_lost_handoff(&shard.view(), shown)
        && shows_lost_handoff(&*shard.confirmed_view().await?, shown))
}

/// Whether `shown` has a handoff by a tenure that still governs in the current `view`. Only the log signs
/// one, so the disks have gone back, and any other group may have been handed on as well.
fn shows_lost_handoff(view: &View, shown: &Chain) -> bool {
    view.held(shown.group()).filter(|it| it.tenure.governs()).any(|held| {
        let (own, key) = (held.tenure.chain.current(), held.tenure.key.public());
        shown.tenure(own.number).is_some_and(|it| it.record == own.record && it.key == key)
            && shown.tenure(own.number + 1).is_some_and(|next| next.copied.is_none())
    })
}

/// The disks have gone back to no earlier than `since`, from at least `shown`. `None` if that could not be stored.
pub async fn hold_all(replica: &Replica, since: Time, shown: Time) -> Option<()> {
    let (first, others) = replica.shards.split_first()?;
    tracing::error!(
        since,
        shown,
        "holding all groups: a witness shows that this server's disks have gone back"
    );
    let hold = Command::WentBack { since, shown };
    // The first log goes last, since from then on the ticks show nothing.
    try_join_all(others.iter().map(|shard| shard.propose(&hold))).await.ok()?;
    first.propose(&hold).await.ok().map(drop)
}
