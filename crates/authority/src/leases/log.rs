//! Reads and changes a log's rows.

use std::sync::Arc;

use guildhall_flow::Unavailable;
use guildhall_machine::{Command, LeaseStep, View};
use guildhall_replica::Shard;

/// In one command.
const STEPS_MAX: usize = 512;

fn branch(shard: &Shard) -> Result<u64, Unavailable> {
    shard.log.history().map(|it| it.branch).ok_or(Unavailable)
}

/// A view with all that was committed before the call, and no row from before a restore or an unwitnessed restart.
pub async fn current(shard: &Shard) -> Result<Arc<View>, Unavailable> {
    shard.log.confirm_start().await?;
    let (view, branch) = (shard.view(), branch(shard)?);
    let leases = &view.leases;
    if leases.branch == branch || !leases.has_words() {
        return Ok(view);
    }
    shard.propose(&Command::Leases { branch, steps: Vec::new() }).await?;
    Ok(shard.view())
}

/// Those of `steps` that would change `view`, one after another.
pub fn effective(view: &View, mut steps: Vec<LeaseStep>) -> Vec<LeaseStep> {
    let mut view = view.clone();
    steps.retain(|step| view.lease_step(step.clone()).is_some());
    steps
}

/// Commits `steps`, in order.
pub async fn commit(shard: &Shard, steps: Vec<LeaseStep>) -> Result<(), Unavailable> {
    let branch = branch(shard)?;
    for steps in steps.chunks(STEPS_MAX) {
        shard.propose(&Command::Leases { branch, steps: steps.to_vec() }).await?;
    }
    Ok(())
}
