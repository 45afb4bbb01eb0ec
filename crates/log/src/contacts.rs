//! Where the other replicas are.
//!
//! The config's address comes first, since the same disks may be started on other machines. The
//! membership's serves for a replica that the config lacks, or that was moved while this one ran.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::membership::{Members, Placed};

pub struct Contacts {
    addresses: BTreeMap<usize, Arc<str>>,
    /// The newest that this replica has held or heard of.
    newest: Placed,
}

impl Contacts {
    pub fn new(configured: &Members) -> Self {
        let addresses = configured.iter().map(|(number, it)| (*number, it.address.as_str().into()));
        Self { addresses: addresses.collect(), newest: Placed::default() }
    }

    pub fn learn(&mut self, placed: &Placed) {
        if placed.position <= self.newest.position {
            return;
        }
        let (before, now) = (&self.newest.membership.members, &placed.membership.members);
        let has_changed = |number: &usize| {
            let address = |members: &Members| Some(members.get(number)?.address.clone());
            before.contains_key(number) && address(before) != address(now)
        };
        self.addresses.retain(|number, _| !has_changed(number));
        for (number, member) in now.iter().filter(|(_, it)| !it.address.is_empty()) {
            self.addresses.entry(*number).or_insert_with(|| member.address.as_str().into());
        }
        self.newest = placed.clone();
    }

    pub fn address(&self, replica: usize) -> Option<Arc<str>> {
        self.addresses.get(&replica).cloned()
    }

    /// Every replica with an address, be it a member or not.
    pub fn numbers(&self) -> impl Iterator<Item = usize> {
        self.addresses.keys().copied()
    }

    pub fn newest(&self) -> &Placed {
        &self.newest
    }
}
