//! A server declares one loss for a group at a time. Two at once would be rivals, of which neither wins.

use std::collections::BTreeSet;

use guildhall_host::Frames;
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{ChainPart, Cosignature, Frame, GroupId, LossOrder, Problem, Signed};
use guildhall_replica::peer::{ReplicaRequest, begin_call};
use guildhall_replica::{Answer, Load, Replica, Reply};
use parking_lot::Mutex;

/// The groups for which this replica is declaring one.
#[derive(Default)]
pub struct Declarations(Mutex<BTreeSet<GroupId>>);

pub struct Declaration<'a>(&'a Declarations, GroupId);

impl Declarations {
    /// `None` if one is under way.
    pub fn begin(&self, group: GroupId) -> Option<Declaration<'_>> {
        let is_first = self.0.lock().insert(group);
        is_first.then(|| Declaration(self, group))
    }
}

impl Drop for Declaration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// Has `leader` carry out an owner's order. Its frame is passed on as it is.
pub async fn pass_order(
    replica: &Replica,
    leader: usize,
    order: (ChainPart, Signed<LossOrder>, Option<Cosignature>, bool),
) -> Answer<Frame> {
    let _ticket = replica.admission.admit(vec![Load::Errands])?;
    let request = ReplicaRequest::Reopen(Box::new(order));
    let call = begin_call(&replica.host, &replica.config, leader, &request);
    let reply = call.ok_or(Problem::Unavailable)?.await.or(Err(Problem::Unavailable))?;
    let frame = Frames::new(reply, FRAME_BYTES_MAX).next_prefixed().await;
    Err(Reply(frame.ok().flatten().ok_or(Problem::Unavailable)?))
}
