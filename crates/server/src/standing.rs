//! Which other servers keep their connections when those run short.

use guildhall_machine::Part;
use guildhall_protocol::PublicKey;
use guildhall_replica::{Allow, Shard};

use crate::Server;

impl Server {
    /// Whether `server` is a member's home, the other side of a handoff, or one that the operator
    /// has named.
    pub(crate) fn has_standing(&self, server: PublicKey) -> bool {
        let is_named =
            matches!(&self.replica.policy().handoffs, Allow::Keys(keys) if keys.contains(&server));
        let has_part = |shard: &Shard| {
            let (_, census) = shard.state.census();
            census.has(Part::Home, server) || census.has(Part::Counterpart, server)
        };
        is_named || self.replica.shards.iter().any(has_part)
    }
}
