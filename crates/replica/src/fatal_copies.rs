//! Gives up the copies of which a start finds [the mark](crate::fold_mark).

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_log::Unavailable;
use guildhall_machine::{Command, TargetStep};

use crate::Shard;

/// Drops the copies that the last process did not live to save. Their sources still have them.
pub async fn give_up_fatal_copies(shard: Shard) {
    while shard.state.fold_mark.was_left() {
        shard.until_confirmed().await;
        match give_up(&shard).await {
            Ok(()) => shard.state.fold_mark.note_given_up(),
            Err(_) => tokio::time::sleep(UPKEEP_PERIOD).await,
        }
    }
}

async fn give_up(shard: &Shard) -> Result<(), Unavailable> {
    let view = shard.view();
    for copy in view.unfolded_commits.keys().filter_map(|id| view.groups.get(id)) {
        let (tenure, attempt) = (copy.id(), copy.tenure.arrival);
        tracing::warn!(group = %tenure.group, "dropping a copy: the process ended while saving it");
        let step = TargetStep::Discard { even_ready: false };
        shard.propose(&Command::Target { tenure, attempt, step }).await?;
    }
    Ok(())
}
