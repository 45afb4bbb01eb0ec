//! Which server each one names as its witness.

use std::collections::BTreeSet;

use super::{Plan, ServerNumber};
use crate::scenario::{FaultTarget, ServerChoice};

impl Plan {
    /// The named servers, and their witnesses. They have the largest groups, so they get machines
    /// of their own, and can make those groups ready before any other server runs.
    pub fn principals(&self) -> BTreeSet<ServerNumber> {
        let named = (0..).zip(&self.federation.servers).filter(|it| it.1.named);
        named.flat_map(|(server, _)| [Some(server), self.witness(server)]).flatten().collect()
    }

    /// That of its block. Without one, a server whose groups have a standby gets the smallest server
    /// that has no other part in them, best one that no fault names and that is in another site.
    pub fn witness(&self, server: ServerNumber) -> Option<ServerNumber> {
        let (scenario, servers) = (&self.scenario, &self.federation.servers);
        if let Some(ServerChoice::Server(witness)) =
            scenario.server(server).and_then(|it| it.witness)
        {
            return Some(witness);
        }
        let has_part = |family: &usize| {
            let groups = &self.families[*family];
            let mut targets = self.handoffs.iter().filter(|it| groups.contains(&it.group));
            groups.clone().any(|group| self.group(group).tenures.last() == Some(&server))
                || targets.any(|it| it.targets.contains(&server))
        };
        let standby =
            |family: usize| scenario.groups[family].standby().filter(|_| has_part(&family));
        let standbys = Vec::from_iter((0..scenario.groups.len()).filter_map(standby));
        standbys.first()?;
        let is_struck = |other: ServerNumber| {
            scenario.faults.iter().any(|fault| match &fault.target {
                FaultTarget::Server(target) => *target == other,
                FaultTarget::Site(name) => scenario.site(name) == Some(servers[other].site),
                FaultTarget::Authority | FaultTarget::HandoffSource => servers[other].governs,
            })
        };
        let others = (0..servers.len()).filter(|it| *it != server && !standbys.contains(it));
        others.max_by_key(|it| (!is_struck(*it), servers[*it].site != servers[server].site))
    }
}
