//! The part of the fold that keeps each user's [`Keys`]: in their row while they are a member, and
//! with their [turns](crate::Turns) while they are not. Or a thief could leave, and come back with a
//! recovery key of their own.

use crate::refusal::require;
use crate::{
    Certificate, Content, Entry, Keys, Member, PublicKey, Refusal, Residence, State, recovery_id,
};

impl Member {
    /// What a certificate's `content` at `position` does to the row. A new key ends all that the old
    /// one could have left open: the member's invites and offers, and the right to read of a
    /// home that it has not named itself.
    pub fn certify(&mut self, keys: Keys, content: &Content, position: u64) {
        self.keys = keys;
        if keys.number > 0 {
            self.demoted = Some(position);
            self.profile.home.take_if(|_| !matches!(content, Content::CertifyAtHome { .. }));
        }
    }
}

impl State {
    /// Refuses a key of `user` that has been replaced, or that another recovery key has certified.
    pub fn check_key(&self, user: &PublicKey, shown: Keys) -> Result<(), Refusal> {
        let kept = self.keys(user);
        require(kept.admit(shown), Refusal::WrongKey(kept.number))
    }

    /// Whether `certificate` may be committed: it must be news of someone who is or was a member.
    pub fn takes_certificate(&self, user: PublicKey, certificate: &Certificate) -> bool {
        let absent = || Some(self.turns.get(&user)?.keys);
        let old = self.roster.get(&user).map(|it| it.keys).or_else(absent);
        let new = certificate.keys(user);
        old.is_some_and(|old| old != new) && self.keys(&user).admit(new)
    }

    /// Whether `residence` may be committed: it must be a member's by their recovery key, and name another home.
    pub fn takes_residence(
        &self,
        user: PublicKey,
        recovery: PublicKey,
        residence: &Residence,
    ) -> bool {
        self.roster.get(&user).is_some_and(|row| row.profile.home != residence.server())
            && self.keys(&user).recovery == Some(recovery_id(user, recovery))
            && residence.within_limits()
    }

    /// Those in the row of whoever `entry` admits. An author's follow from the entry alone, so that a
    /// reader can bring a roster up to date.
    pub(crate) fn admitted_keys(&self, entry: &Entry) -> Keys {
        let other = entry.admits().filter(|user| *user != entry.author);
        other.map_or_else(|| entry.keys(), |user| self.keys(&user))
    }

    pub(crate) fn certify(
        &mut self,
        user: PublicKey,
        keys: Keys,
        content: &Content,
        position: u64,
    ) {
        match self.roster.get(&user) {
            Some(_) => self.roster.update(&user, |member| member.certify(keys, content, position)),
            None => self.turns.update(&user, |turns| {
                (turns.keys, turns.certificates) = (keys, turns.certificates.saturating_add(1))
            }),
        }
    }
}
