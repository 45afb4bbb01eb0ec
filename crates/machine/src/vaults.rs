//! What a home keeps for its users' recovery phrases, and the closing of accounts.

use std::sync::Arc;

use guildhall_protocol::{GroupId, Problem, PublicKey, Vault};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Outcome, View};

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
    owed: OrdMap<(GroupId, PublicKey), u32>,
    bytes: u64,
}

/// A little above what it takes in memory, with its places in the indexes.
fn footprint(vault: &Vault) -> u64 {
    let notes: usize = vault.notes.iter().map(|note| 96 + note.bytes.len()).sum();
    (640 + notes + 192 * vault.groups.len()) as u64
}

impl Vaults {
    /// By user.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn by_recovery(&self, recovery: &PublicKey) -> Option<&Arc<Vault>> {
        self.rows.get(self.users.get(recovery)?)
    }

    /// The number of each certificate that a group is to have.
    pub fn owed(&self) -> &OrdMap<(GroupId, PublicKey), u32> {
        &self.owed
    }

    pub fn footprint(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn insert(&mut self, vault: Arc<Vault>) {
        let Vault { user, certificate, groups, .. } = &*vault;
        self.remove(user);
        self.users.insert(certificate.recovery, *user);
        self.owed.extend(groups.iter().map(|group| ((*group, *user), certificate.number)));
        self.bytes += footprint(&vault);
        self.rows.insert(*user, vault);
    }

    fn remove(&mut self, user: &PublicKey) {
        let Some(vault) = self.rows.remove(user) else { return };
        self.users.remove(&vault.certificate.recovery);
        vault.groups.iter().for_each(|group| _ = self.owed.remove(&(*group, *user)));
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

impl View {
    /// The user's vault once `added` is in it, unless that changes nothing.
    pub fn after_deposit(&self, added: &Vault) -> Result<Option<Vault>, Problem> {
        self.accounts.has(&added.user).then_some(()).ok_or(Problem::NotRegistered)?;
        // Another user's vault under the same recovery key refuses it.
        let held = self.vaults.rows.get(&added.user);
        let held = held.or_else(|| self.vaults.by_recovery(&added.certificate.recovery));
        let merged = held.map_or(added, Arc::as_ref).merged(added)?;
        Ok(held.is_none_or(|held| **held != merged).then_some(merged))
    }

    pub(super) fn deposit(&mut self, added: &Vault) -> Outcome {
        let Ok(merged) = self.after_deposit(added) else { return Outcome::Rejected };
        merged.into_iter().for_each(|vault| self.vaults.insert(vault.into()));
        Outcome::Done
    }

    /// Whose signature closes the account of `user`.
    pub fn closing_key(&self, user: PublicKey) -> PublicKey {
        self.vaults.rows.get(&user).map_or(user, |vault| vault.certificate.recovery)
    }

    pub(super) fn unregister(&mut self, user: PublicKey, handle: &str, key: PublicKey) -> Outcome {
        if self.accounts.handles().get(handle) == Some(&user) && self.closing_key(user) == key {
            Arc::make_mut(&mut self.accounts).remove(handle);
            self.vaults.remove(&user);
            self.vaults.closures += 1;
        }
        if self.accounts.has(&user) { Outcome::Rejected } else { Outcome::Done }
    }
}
