//! The user's keys in one group.

use guildhall_protocol::{Chain, KeyError, SecretKey};

use crate::{Client, Error};

impl Client {
    /// What signs for the user in `chain`: their recovery key if it says so, and else their first.
    pub(crate) fn owner_key(&self, chain: &Chain) -> Result<SecretKey, Error> {
        let keyring = self.keyring();
        match keyring.recovery() == Some(chain.provisions().owner_key) {
            true => Ok(keyring.phrase().ok_or(KeyError::NeedsPhrase)?.recovery()),
            false => Ok(keyring.first().clone()),
        }
    }
}
