//! openraft's types. A replica holds a Raft, whose state machine holds that replica.

use std::sync::Arc;

use openraft::EmptyNode;
use openraft::impls::leader_id_std::LeaderId;

use super::Replica;
use crate::entry::{Content, Position, Stamped};
use crate::membership::Placed;

openraft::declare_raft_types!(
    // One vote and one leader in a term, which the start rule assumes.
    pub Types: D = Stamped, Payload = Content, R = (), Node = EmptyNode, LeaderId = LeaderId<u64, u64>
);

pub type Raft = openraft::Raft<Types, Commits>;

/// openraft's state machine. It only notes what is committed, so a slow machine never holds up
/// Raft, and the applier reads the entries at its own pace.
#[derive(Clone)]
pub struct Commits {
    pub replica: Arc<Replica>,
    pub last: Option<Position>,
    /// That of the checkpoint from which Raft started.
    pub membership: Placed,
    /// What openraft takes for its snapshot: the entries up to here are trimmed or about to be.
    pub trimming: Option<Position>,
}
