//! The other replicas, by this one's newest membership.

use std::sync::Arc;

use parking_lot::MutexGuard;

use crate::contacts::Contacts;
use crate::membership::{Membership, Placed};
use crate::replica::Replica;

impl Replica {
    pub fn membership(&self) -> Arc<Membership> {
        self.wal.memberships().newest().membership.clone()
    }

    pub fn is_sole_voter(&self) -> bool {
        self.wal.is_sole_voter()
    }

    /// See [`Membership::is_bereft`].
    pub fn is_bereft(&self) -> bool {
        self.wal.is_sole_voter() && self.membership().is_bereft()
    }

    pub fn is_voter(&self, replica: usize) -> bool {
        self.membership().voters.contains(&replica)
    }

    /// The other members.
    pub fn peers(&self) -> Vec<usize> {
        self.others(self.membership().members.keys().copied())
    }

    pub fn other_voters(&self) -> Vec<usize> {
        self.others(self.membership().voters.iter().copied())
    }

    /// Every other replica that this one can call, be it a member or not.
    pub fn contacts(&self) -> Vec<usize> {
        self.others(self.current_contacts().numbers())
    }

    /// The voters in the order in which they should lead, which differs from log to log.
    pub fn succession(&self) -> Vec<usize> {
        self.membership().succession(self.config.number)
    }

    pub fn address(&self, replica: usize) -> Option<Arc<str>> {
        self.current_contacts().address(replica)
    }

    /// How much has moved to or from `peer`.
    pub fn progress_at(&self, peer: usize) -> u64 {
        self.address(peer).map_or(0, |address| self.host.net.progress(&address))
    }

    /// Takes the addresses in a peer's membership.
    pub fn learn(&self, placed: &Placed) {
        self.current_contacts().learn(placed);
    }

    /// The newest that this replica has held or heard of, with the addresses that it goes by.
    pub fn known_membership(&self) -> Membership {
        let contacts = self.current_contacts();
        let mut known = match contacts.newest() {
            Placed { position: Some(_), membership } => Membership::clone(membership),
            _ => {
                Membership { members: self.config.members.clone(), ..(*self.membership()).clone() }
            }
        };
        for (number, member) in &mut known.members {
            member.address = contacts.address(*number).as_deref().unwrap_or_default().into();
        }
        known
    }

    /// Stops this replica, unless it can apply all that may follow `placed`.
    pub fn can_follow(&self, placed: Option<&Placed>) -> bool {
        let checked = placed.map_or(Ok(()), |it| it.check_commands(self.config.command_set));
        checked.inspect_err(|lack| self.fail(lack.to_string())).is_ok()
    }

    fn current_contacts(&self) -> MutexGuard<'_, Contacts> {
        let mut contacts = self.contacts.lock();
        contacts.learn(self.wal.memberships().newest());
        contacts
    }

    fn others(&self, replicas: impl Iterator<Item = usize>) -> Vec<usize> {
        replicas.filter(|it| *it != self.config.replica).collect()
    }
}
