//! What a home keeps for its users' recovery phrases.

use std::sync::Arc;

use guildhall_protocol::{Gap, PublicKey, Vault};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

type Rows = OrdMap<PublicKey, Arc<Vault>>;

/// Only the first log has any.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(Rows, u64)", into = "(Rows, u64)")]
pub struct Vaults {
    rows: Rows,
    /// How many accounts have ever been closed. It tells those from ones that the server has lost.
    pub(crate) closures: u64,
    /// The rest follows from the rows, and is never stored.
    users: OrdMap<PublicKey, PublicKey>,
    bytes: u64,
}

/// A little above what it takes in memory, with its places in the indexes.
fn footprint(vault: &Vault) -> u64 {
    let notes: usize = vault.notes.iter().map(|note| 96 + note.bytes.len()).sum();
    let markers = vault.markers.as_ref().map_or(0, |it| it.bytes.len());
    let home = vault.residence.iter().flat_map(|it| &it.home).flat_map(|it| &it.addresses);
    (912 + markers + notes + home.map(|it| 32 + it.len()).sum::<usize>()) as u64
}

impl Vaults {
    /// By user.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn by_recovery(&self, recovery: &PublicKey) -> Option<&Arc<Vault>> {
        self.rows.get(self.users.get(recovery)?)
    }

    /// The log has gone back, so each may have lost notes.
    pub(crate) fn mark_restored(&mut self) {
        for vault in self.rows.clone().values() {
            if !matches!(vault.gap, Some(Gap::Restored(_) | Gap::Unfollowed)) {
                let gap = Some(Gap::Restored(vault.certificate.number));
                self.insert(Vault { gap, ..Vault::clone(vault) }.into());
            }
        }
    }

    pub fn footprint(&self) -> u64 {
        self.bytes
    }

    /// Whether `vault` takes more than the one that its user has.
    pub fn would_grow_by(&self, vault: &Vault) -> bool {
        self.rows.get(&vault.user).is_none_or(|held| footprint(held) < footprint(vault))
    }

    pub(crate) fn insert(&mut self, vault: Arc<Vault>) {
        let Vault { user, certificate, .. } = &*vault;
        self.remove(user);
        self.users.insert(certificate.recovery, *user);
        self.bytes += footprint(&vault);
        self.rows.insert(*user, vault);
    }

    pub(crate) fn remove(&mut self, user: &PublicKey) {
        let Some(vault) = self.rows.remove(user) else { return };
        self.users.remove(&vault.certificate.recovery);
        self.bytes -= footprint(&vault);
    }
}

impl From<(Rows, u64)> for Vaults {
    fn from((rows, closures): (Rows, u64)) -> Self {
        let mut vaults = Self { closures, ..Self::default() };
        rows.into_iter().for_each(|(_, vault)| vaults.insert(vault));
        vaults
    }
}

impl From<Vaults> for (Rows, u64) {
    fn from(vaults: Vaults) -> Self {
        (vaults.rows, vaults.closures)
    }
}
