//! Ownership passes to a first key, which a thief of any of the user's devices has too. If the group
//! knows the owner's recovery key, the first can therefore only make way for that one.

use guildhall_protocol::{Keys, Provision, PublicKey, recovery_id};

use crate::Group;
use crate::format::{Rule, Rules};

impl Group {
    /// All that the group knows of the keys of `user`.
    pub fn keys_of(&self, user: &PublicKey) -> Keys {
        self.group_wide().map(|stream| stream.state().keys(user)).unwrap_or_default()
    }

    /// Whether the chain has yet to name the recovery key that its owner is known to have.
    pub fn awaits_recovery_key(&self) -> bool {
        let chain = &self.tenure.chain;
        chain.provisions().owner_key == chain.owner()
            && self.keys_of(&chain.owner()).recovery.is_some()
    }

    /// Whether the tenure may witness `change`.
    pub(crate) fn may_amend(&self, change: Provision, rules: Rules) -> bool {
        let (owner, provisions) = (self.tenure.chain.owner(), self.tenure.chain.provisions());
        let keys = match rules.has(Rule::OwnersPhrase) {
            true => self.keys_of(&owner),
            false => self.member(&owner).map(|member| member.keys).unwrap_or_default(),
        };
        match change {
            Provision::OwnerKey(key) => keys.recovery == Some(recovery_id(owner, key)),
            _ if rules.has(Rule::OwnersPhrase) => !self.awaits_recovery_key(),
            _ => provisions.owner_key != owner || keys.number == 0,
        }
    }
}
