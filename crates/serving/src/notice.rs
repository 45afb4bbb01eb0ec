//! What a server tells its own home, which has no trunk to hear it on.

use guildhall_machine::TenureId;
use guildhall_protocol::{Card, GroupId, Signed};

/// See the module.
#[derive(Clone, Debug)]
pub enum Notice {
    /// The group's chain, or its authority's card, has changed.
    Chain(GroupId),
    /// A tenure of this server, in which the home has `members`, is about to hand to `successor`.
    Successor { tenure: TenureId, successor: Box<Signed<Card>>, members: u64 },
}
