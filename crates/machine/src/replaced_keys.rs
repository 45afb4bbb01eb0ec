//! The replacements that a server knows of, as a home or from any of its groups. They are in its first log.
//!
//! A thief of a first key can appoint a recovery key too, and no server can tell whose is whose. So
//! each recovery key ends only the first key and its own earlier ones, and never the user's later key.

use guildhall_protocol::{Certificate, Keys, Problem, PublicKey, RecoveryId};

use crate::{Subject, View};

impl View {
    /// In order.
    fn replacements(&self, user: PublicKey) -> impl Iterator<Item = (RecoveryId, u32)> {
        let rows = self.rulings.range(Subject::Replaced(user, RecoveryId([0; 16]), 0)..);
        rows.map_while(move |(subject, _)| match *subject {
            Subject::Replaced(whose, recovery, number) if whose == user => Some((recovery, number)),
            _ => None,
        })
    }

    /// Those that this server's groups have seen, each with its user.
    pub fn noted_certificates(&self) -> impl Iterator<Item = (PublicKey, Certificate)> {
        let rows = self.rulings.range(Subject::Replaced(PublicKey::ZERO, RecoveryId([0; 16]), 0)..);
        rows.filter_map(|(subject, ruling)| match *subject {
            Subject::Replaced(user, ..) => Some((user, Certificate::from_hex(&ruling.note)?)),
            _ => None,
        })
    }

    /// What is to be kept, if a group's `keys` of `user` are news to the server.
    pub fn unnoted_replacement(&self, user: PublicKey, keys: Keys) -> Option<Subject> {
        let recovery = keys.recovery?;
        let noted = self.replacements(user).find(|it| it.0 == recovery).map_or(0, |it| it.1);
        (noted < keys.number).then_some(Subject::Replaced(user, recovery, keys.number))
    }

    pub(super) fn keep_last_replacement(&mut self, user: PublicKey, recovery: RecoveryId) {
        let all = Vec::from_iter(self.replacements(user).filter(|it| it.0 == recovery));
        for (_, number) in all.into_iter().rev().skip(1) {
            self.rulings.remove(&Subject::Replaced(user, recovery, number));
        }
    }

    /// The latest certificate of `user` that follows a group's `keys`, from the recovery key of those.
    pub fn later_certificate(
        &self,
        user: PublicKey,
        keys: impl FnOnce() -> Keys,
    ) -> Option<Certificate> {
        let at_home =
            self.vaults.rows().get(&user).map(|it| &it.certificate).filter(|it| it.number > 0);
        // Most users have none, and every request asks.
        let Keys { recovery, number } =
            (at_home.is_some() || self.replacements(user).next().is_some()).then(keys)?;
        let next = Subject::Replaced(user, recovery?, number.checked_add(1)?);
        let noted = self.rulings.range(next..=Subject::Replaced(user, recovery?, u32::MAX));
        let noted = noted.filter_map(|(_, ruling)| Certificate::from_hex(&ruling.note));
        let at_home = at_home.filter(|it| it.number > number && it.keys(user).recovery == recovery);
        noted.chain(at_home.cloned()).max_by_key(|it| it.number)
    }

    /// Refuses a key with which `user` may no longer enter a group at this server.
    pub fn check_entering_key(&self, user: PublicKey, shown: Keys) -> Result<(), Problem> {
        let at_home = self.vaults.rows().get(&user).map(|it| &it.certificate);
        let at_home = at_home.filter(|it| it.number > shown.number).map(|it| it.keys(user));
        let noted = self.replacements(user).map(|(id, number)| Keys { recovery: Some(id), number });
        let ends_it = |known: Keys| {
            known.number > shown.number && (shown.number == 0 || known.recovery == shown.recovery)
        };
        match noted.chain(at_home).any(ends_it) {
            true => Err(Problem::replaced_key()),
            false => Ok(()),
        }
    }
}
