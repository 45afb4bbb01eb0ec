//! An operator who adds, removes and moves replicas while everything else goes wrong.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_host::Task;
use guildhall_log::{Duty, Members};
use guildhall_server::Placement;
use tokio::time::sleep;

use crate::Cast;
use crate::dice::ms;
use crate::operator::Operator;

/// A server that has been rearranged has so many machines.
pub const MACHINES_MAX: usize = 5;

/// What the operator wants of a server's machines.
#[derive(Default)]
pub struct Wish {
    zones: BTreeMap<usize, String>,
    learners: Vec<usize>,
    /// It runs all the same, and is added again when the faults are mended.
    removed: Option<usize>,
    /// Repeats the order until it has been carried out.
    order: Option<Task>,
    pub is_outstanding: bool,
}

impl Wish {
    pub fn of(zones: BTreeMap<usize, String>, learners: Vec<usize>) -> Self {
        Self { zones, learners, ..Self::default() }
    }

    pub fn placement(&self) -> Placement {
        Placement::new(self.zones.clone(), self.learners.iter().copied().collect())
    }
}

/// Grows a server to five machines, and chooses three or five of them to vote.
pub fn rearrange(cast: &Cast, operator: &Arc<Operator>) {
    let dice = &cast.stage.dice;
    if operator.replicas().len() == 1 {
        return;
    }
    cast.stage.record.count("fault: Rearrange");
    operator.grow_to(MACHINES_MAX);
    let first = dice.index(MACHINES_MAX);
    let second = (first + 1 + dice.index(MACHINES_MAX - 1)) % MACHINES_MAX;
    let learners = if dice.one_in(3) { Vec::new() } else { vec![first, second] };
    let removed = learners.first().copied().filter(|_| dice.one_in(2));
    tracing::info!("{} gets the learners {learners:?}, and removes {removed:?}", operator.name);
    *operator.wish.lock() = Wish { learners, removed, ..Wish::default() };
    operator.replicas().for_each(|replica| operator.start(replica));
    give_order(operator);
}

/// Adds the replica that was removed.
pub fn mend(operator: &Arc<Operator>) {
    let removed = operator.wish.lock().removed.take();
    if removed.is_some() {
        give_order(operator);
    }
}

fn give_order(operator: &Arc<Operator>) {
    let mut members = operator.config(0).listed();
    let wish = &mut *operator.wish.lock();
    members.retain(|number, it| Some(*number) != wish.removed || it.duty != Duty::Learner);
    wish.is_outstanding = true;
    wish.order = Some(Task::spawn(insist(Arc::downgrade(operator), members)));
}

async fn insist(operator: std::sync::Weak<Operator>, members: Members) {
    for replica in (0..MACHINES_MAX).cycle() {
        let Some(operator) = operator.upgrade() else { return };
        if let Some(server) = operator.server(replica)
            && server.arrange(members.clone()).await.is_ok_and(|left| left.is_empty())
        {
            return operator.wish.lock().is_outstanding = false;
        }
        sleep(ms(100)).await;
    }
}
