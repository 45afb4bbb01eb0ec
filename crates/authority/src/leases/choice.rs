//! Which server a group should have as the witness of its lease.

use guildhall_machine::Group;
use guildhall_protocol::Hint;

use crate::Authority;

/// Of a group's homes, beside its owner's.
const HOMES_TRIED: usize = 4;

impl Authority {
    /// The named one. If there is none, or it is the standby, a home that
    /// is not `silent`: the owner's, or else the `present` one, or else a large one.
    pub(super) fn wanted_witness(
        &self,
        group: &Group,
        present: Option<&Hint>,
        is_silent: impl Fn(&Hint) -> bool,
    ) -> Option<Hint> {
        let (chain, own) = (&group.tenure.chain, self.replica.config.key.public());
        let is_third =
            |it: &Hint| it.server != own && Some(it.server) != chain.provisions().standby;
        if let Some(named) = self.named_witness().filter(is_third) {
            return Some(named);
        }
        let owners = group.member(&chain.owner()).and_then(|it| it.profile.home);
        let present = present.map(|it| it.server).filter(|it| group.homes.members_at(it) > 0);
        let homes =
            owners.into_iter().chain(present).chain(group.homes.largest().take(HOMES_TRIED + 2));
        homes
            .flat_map(|home| group.homes.hints_of(home))
            .find(|it| is_third(it) && !is_silent(it))
            .cloned()
    }
}
