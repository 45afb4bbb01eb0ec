//! Which cores run what.

use std::collections::HashMap;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::network::ReplicaId;
use crate::plan::{Plan, ServerNumber, Share};

/// With fewer cores than this left over for clients and other servers, nothing is pinned.
const SHARED_CORES_MIN: usize = 4;
/// Roughly what a pager spends on one slot.
const PAGED_SLOT_S: f64 = 4e-6;

/// The cores of each part of a run.
#[derive(Clone, Debug)]
pub struct Cores {
    /// For the generator, and for all servers that are not pinned.
    pub shared: Vec<usize>,
    pub pagers: Vec<usize>,
    pinned: HashMap<(ServerNumber, usize), Vec<usize>>,
    /// Set if the scenario asks for more cores than there are.
    pub shortage: Option<String>,
}

impl Cores {
    /// `turn` rotates the choice, so that runs side by side seldom pin the same cores.
    pub fn new(
        plan: &Plan,
        (share, here): (Share, &[ReplicaId]),
        turn: usize,
    ) -> std::io::Result<Self> {
        let mut shared = allowed()?;
        let count = shared.len();
        shared.rotate_left(turn % count);
        let spec = &plan.scenario.federation;
        let own_cores = |id: &ReplicaId| match id.front() {
            Some(_) => spec.front_cores,
            None => spec.replica_cores.filter(|_| plan.federation.servers[id.server].named),
        };
        let replicas = here.iter().filter_map(|id| Some(((id.server, id.replica), own_cores(id)?)));
        let wanted: usize = replicas.clone().map(|(_, cores)| cores).sum();
        let (mut pinned, mut shortage) = (HashMap::new(), None);
        let only_watches = share == Share::NOTHING && replicas.clone().count() == here.len();
        let left_min = if only_watches { 1 } else { SHARED_CORES_MIN };
        if wanted > 0 && wanted + left_min > count {
            shortage =
                Some(format!("replicas were not pinned: they want {wanted} of {count} cores"));
        } else if wanted > 0 {
            pinned.extend(replicas.map(|(id, cores)| (id, shared.split_off(shared.len() - cores))));
        }
        let busy_pagers = plan.scenario.pagers.iter().map(|block| {
            let page_s = f64::from(block.page_commits) * PAGED_SLOT_S;
            (0..block.count).filter(|pager| share.has(*pager)).count() as f64 * page_s
                / (page_s + block.think_ms / 1e3)
        });
        let for_pagers = (busy_pagers.sum::<f64>().ceil() as usize).min(shared.len() * 2 / 3);
        let pagers = match shared.len() >= SHARED_CORES_MIN && for_pagers > 0 {
            true => shared.split_off(shared.len() - for_pagers),
            false => shared.clone(),
        };
        Ok(Self { shared, pagers, pinned, shortage })
    }

    pub fn of_replica(&self, server: ServerNumber, replica: usize) -> &[usize] {
        self.pinned.get(&(server, replica)).unwrap_or(&self.shared)
    }
}

/// The cores that this thread may run on.
pub fn allowed() -> std::io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok(Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core))))
}

/// Confines this thread, and those that it starts, to `cores`.
pub fn pin(cores: &[usize]) -> std::io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| set.set(*core));
    Ok(sched_setaffinity(None, &set)?)
}
