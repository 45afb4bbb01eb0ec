//! A standby that is not fed says so, and asks what became of the group. A server that was restored
//! may not know that it has a standby to tell.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::{sleep, timeout};

use crate::LocalTenure;
use crate::witnesses::witnesses_of;

/// Two of an idle group's cuts.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// Runs on the standby's leader, for as long as it has the copy.
pub async fn watch_feed(local: LocalTenure) {
    let name = format!("follow group {} as its standby", local.id.group);
    let duty = local.shard().state.duties.take_on(name);
    loop {
        match timeout(SILENCE_MAX, until_fed(&local)).await {
            Ok(()) => duty.worked(),
            Err(_) => {
                duty.failed(
                    "nothing comes from its server; if that is lost, the group's owner can run `guildhall rescue`",
                );
                ask_for_news(&local).await;
            }
        }
    }
}

async fn until_fed(local: &LocalTenure) {
    let progress = || {
        let copy = local.glance()?.group;
        let first_copy = copy.is_unfinished_copy().then(|| copy.commits());
        Some((copy.tenure.last_cut(), copy.tenure.backlog.bytes(), first_copy))
    };
    let before = progress();
    while progress() == before {
        sleep(UPKEEP_PERIOD).await;
    }
}

/// A chain that ends the appointment erases the copy as it is filed.
async fn ask_for_news(local: &LocalTenure) {
    let hints = local.glance().map(|cut| {
        let witnesses = witnesses_of(&cut.group, cut.time);
        BTreeSet::from_iter(witnesses.chain(cut.group.tenure.source()).cloned())
    });
    join_all(hints.iter().flatten().map(|hint| local.ask_for_chain(hint))).await;
}
