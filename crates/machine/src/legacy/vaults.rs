//! How format 5 changed a vault. Its [`Vault::joined`] were the groups that were owed its certificate.

use guildhall_protocol::{Gap, Hash, Problem, Vault};

use crate::View;

impl View {
    pub(crate) fn after_deposit_of_format5(&self, added: &Vault) -> Result<Vault, Problem> {
        self.accounts.has(&added.user).then_some(()).ok_or(Problem::NotRegistered)?;
        let held = self.vault_for(added).unwrap_or(added);
        let is_later = added.certificate.number > held.certificate.number;
        let joined = Vault::union(&held.joined, &added.joined, is_later)?;
        Ok(Vault { joined, gap: held.gap.or(added.gap), ..held.merged(added)? })
    }

    pub(crate) fn after_relisting_of_format5(
        &self,
        new: &Vault,
        over: Hash,
    ) -> Result<Vault, Problem> {
        let relisted = self.after_relisting(new, over)?;
        let gap = new.gap.map(|_| self.vaults.rows()[&new.user].gap.unwrap_or(Gap::Unlisted));
        Ok(Vault { joined: new.joined.clone(), gap, ..relisted })
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{GroupId, Keyring};

    use super::*;
    use crate::{Changes, Command, Outcome, Place, ServerOrder};

    fn vault(groups: &[u8], gap: Option<Gap>) -> Box<Vault> {
        let joined = groups.iter().map(|it| GroupId([*it; 32])).collect();
        Box::new(Vault { joined, gap, ..Keyring::generate([1; 16]).vault([]).unwrap() })
    }

    /// What a replica makes of `command`, if its checkpoint has `stored`.
    fn replayed(stored: Box<Vault>, command: Command) -> Vault {
        let (mut view, user) = (View::default(), stored.user);
        view.register(user, "ann".into());
        view.vaults.insert(stored.into());
        view.replay_as(5);
        assert!(matches!(view.apply(9, command, &mut Changes::default()), Outcome::Done));
        Vault::clone(&view.vaults.rows()[&user])
    }

    #[test]
    fn a_deposit_of_format_5_adds_to_the_groups() {
        let deposit = Command::Deposit(vault(&[2, 1], None));
        assert_eq!(replayed(vault(&[1], None), deposit), *vault(&[1, 2], None));
    }

    #[test]
    fn a_relisting_of_format_5_replaces_the_groups_and_keeps_the_kind_of_gap() {
        let stored = vault(&[1], Some(Gap::Restored(0)));
        let (vault_sent, over) = (vault(&[2], Some(Gap::Unlisted)), stored.list_digest());
        let order = ServerOrder::Relist { vault: vault_sent, over };
        let relisting = Command::Placed { place: Place { after: 0, id: None }, order };
        assert_eq!(replayed(stored, relisting), *vault(&[2], Some(Gap::Restored(0))));
    }
}
