//! Deposits in vaults, and the closing of accounts.

use std::sync::Arc;

use guildhall_protocol::{Gap, Hash, Problem, PublicKey, Tag, Vault, hash};

use crate::format::Rule;
use crate::{Outcome, Ruling, Subject, View};

fn lost_vault(user: PublicKey) -> Subject {
    let [low, high, ..] = hash(Tag::Server, &("vault", user)).0;
    Subject::LostVault(Some(u16::from_le_bytes([low, high])))
}

impl View {
    /// The log has gone back, so each vault may have lost notes, and others may have gone whole.
    pub fn mark_vaults_restored(&mut self) {
        self.vaults.mark_restored();
        self.rulings.insert(Subject::LostVault(None), Ruling::default());
    }

    /// Whether this log has ever gone back to an earlier state.
    pub fn was_restored(&self) -> bool {
        self.rulings.contains_key(&Subject::LostVault(None))
    }

    /// The gap that a deposit of `user` brings, if it has `said` one. Only a vault's first has any.
    pub fn opening_gap(&self, user: PublicKey, said: Option<Gap>) -> Option<Gap> {
        let signs = [Subject::LostVault(None), lost_vault(user)];
        let has_gap = said? != Gap::Unknown || signs.iter().any(|it| self.rulings.contains_key(it));
        (has_gap && !self.vaults.rows().contains_key(&user))
            .then_some(said.filter(|it| *it == Gap::Unfollowed).unwrap_or(Gap::Unlisted))
    }

    /// The user's vault once `added` is in it, unless that changes nothing.
    pub fn after_deposit(&self, added: &Vault) -> Result<Option<Vault>, Problem> {
        let held = self.vaults.rows().get(&added.user);
        // The head of a key log goes on after its account.
        let is_head = held.is_some()
            && added.residence.is_some()
            && added.notes.iter().all(|it| held.is_some_and(|held| held.notes.contains(it)));
        (is_head || self.accounts.has(&added.user)).then_some(()).ok_or(Problem::NotRegistered)?;
        let held = self.vault_for(added);
        let merged = held.unwrap_or(added).merged(added)?;
        Ok((held != Some(&merged)).then_some(merged))
    }

    /// The user's, or else another's under the same recovery key, which will refuse `added`.
    pub(crate) fn vault_for(&self, added: &Vault) -> Option<&Vault> {
        let held = self.vaults.rows().get(&added.user);
        held.or_else(|| self.vaults.by_recovery(&added.certificate.recovery)).map(Arc::as_ref)
    }

    pub(super) fn deposit(&mut self, added: &Vault) -> Outcome {
        let merged = match self.rules().has(Rule::KeyLogs) {
            true => self.after_deposit(added),
            false => self.after_deposit_of_format5(added).map(Some),
        };
        let Ok(merged) = merged else { return Outcome::Rejected };
        merged.into_iter().for_each(|vault| self.vaults.insert(vault.into()));
        Outcome::Done
    }

    /// The user's vault once it has the lists of `new`, in place of those with the digest `over`.
    pub fn after_relisting(&self, new: &Vault, over: Hash) -> Result<Vault, Problem> {
        self.vaults.rows().get(&new.user).ok_or(Problem::NotRegistered)?.relisted(new, over)
    }

    pub(super) fn relist(&mut self, new: &Vault, over: Hash) -> Outcome {
        let vault = match self.rules().has(Rule::KeyLogs) {
            true => self.after_relisting(new, over),
            false => self.after_relisting_of_format5(new, over),
        };
        let Ok(vault) = vault else { return Outcome::Rejected };
        self.vaults.insert(vault.into());
        Outcome::Done
    }

    /// Whose signature closes the account of `user`.
    pub fn closing_key(&self, user: PublicKey) -> PublicKey {
        self.vaults.rows().get(&user).map_or(user, |vault| vault.certificate.recovery)
    }

    pub(super) fn unregister(&mut self, user: PublicKey, handle: &str, key: PublicKey) -> Outcome {
        if self.accounts.handles().get(handle) == Some(&user) && self.closing_key(user) == key {
            Arc::make_mut(&mut self.accounts).remove(handle);
            if self.vaults.rows().contains_key(&user) && self.rules().has(Rule::LostVaults) {
                self.rulings.insert(lost_vault(user), Ruling::default());
            }
            // Every copy of a bound id's key names this home for good, and only this one can end it.
            let is_named = user.is_bound() && self.rules().has(Rule::HeadsOutlastAccounts);
            let kept = self.vaults.rows().get(&user).filter(|it| is_named || it.has_news());
            match kept.map(|it| it.closed()) {
                Some(closed) => self.vaults.insert(closed.into()),
                None => self.vaults.remove(&user),
            }
            self.drop_key_rows(user);
            self.vaults.closures += 1;
            self.forget_sleepers(user);
        }
        if self.accounts.has(&user) { Outcome::Rejected } else { Outcome::Done }
    }
}

#[test]
fn a_rollback_that_a_witness_shows_marks_the_vaults() {
    use crate::{Changes, Command};

    let (mut view, keys) = (View::default(), guildhall_protocol::Keyring::generate([1; 16]));
    view.vaults.insert(keys.vault([]).unwrap().into());
    view.apply(9, Command::WentBack { since: 1, shown: 5 }, &mut Changes::default());
    assert!(view.vaults.rows()[&keys.user()].gap.is_some(), "the vault passes for whole");
}
