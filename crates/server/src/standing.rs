//! Which other servers keep their connections when those run short.

use guildhall_machine::Group;
use guildhall_protocol::PublicKey;
use guildhall_replica::Allow;

use crate::Server;

impl Server {
    /// Whether `server` is a member's home, the other side of a handoff, or one that the operator
    /// has named. It looks at every group, so it is asked only at the limit on connections.
    pub(crate) fn has_standing(&self, server: PublicKey) -> bool {
        let is_named =
            matches!(&self.replica.policy().handoffs, Allow::Keys(keys) if keys.contains(&server));
        let has_part = |group: &Group| {
            group.homes.members_at(&server) > 0
                || group.tenure.outgoing().is_some_and(|it| it.target.server == server)
                || group.tenure.source().is_some_and(|it| it.server == server)
        };
        let mut views = self.replica.shards.iter().map(|shard| shard.view());
        is_named || views.any(|view| view.groups.values().any(|group| has_part(group)))
    }
}
