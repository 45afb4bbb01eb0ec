//! Holds every group, once another server or a member has shown that all disks have gone back.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use guildhall_flow::{RETRY_MAX, Unavailable};
use guildhall_machine::{Command, TenureId, View};
use guildhall_protocol::{Chain, Time};
use tokio::time::sleep;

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

/// Holds every log, however long that takes. Unlike a tick, a chain that is filed is not shown again.
pub async fn hold_for_lost_handoff(replica: &Replica) {
    let hold = announce_hold(0, 0);
    let hold = async |shard: &Shard| {
        let before = governing(&shard.view());
        while shard.propose(&hold).await.is_err() {
            sleep(RETRY_MAX).await;
            shard.until_confirmed().await;
            // They were held meanwhile, and may have been reopened since.
            if !before.is_empty() && before.is_disjoint(&governing(&shard.view())) {
                return;
            }
        }
    };
    join_all(replica.shards.iter().map(hold)).await;
}

fn governing(view: &View) -> BTreeSet<TenureId> {
    view.groups.values().filter(|it| it.tenure.governs()).map(|it| it.id()).collect()
}

/// The disks have gone back to no earlier than `since`, from at least `shown`. `None` if that could not be stored.
pub async fn hold_all(replica: &Replica, since: Time, shown: Time) -> Option<()> {
    let (first, others) = replica.shards.split_first()?;
    let hold = announce_hold(since, shown);
    // The first log goes last, since from then on the ticks show nothing.
    try_join_all(others.iter().map(|shard| shard.propose(&hold))).await.ok()?;
    first.propose(&hold).await.ok().map(drop)
}

fn announce_hold(since: Time, shown: Time) -> Command {
    tracing::error!(
        since,
        shown,
        "holding all groups: a witness shows that this server's disks have gone back"
    );
    Command::WentBack { since, shown }
}
