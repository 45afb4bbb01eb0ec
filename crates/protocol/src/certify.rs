//! The part of the fold that keeps each user's [`Keys`]: in their row while they are a member, and
//! with their [turns](crate::Turns) while they are not. Or a thief could leave, and come back with a
//! recovery key of their own.

use crate::fold::require;
use crate::{
    Certificate, Content, Entry, FORMAT_3, Keys, Member, PublicKey, Refusal, Residence, Signer,
    State, recovery_id,
};

impl Entry {
    /// What it shows of its author's keys.
    pub fn keys(&self) -> Keys {
        self.annex.signer.keys(self.author)
    }

    /// Whose reads end with it: those of a user whom it shuts out, or whose key it replaces.
    pub fn ends_reads(&self) -> Option<PublicKey> {
        match &self.content {
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => {
                (certificate.number > 0).then_some(*user)
            }
            _ => self.shuts_out(),
        }
    }

    /// Whose home it changes, beside an author's own.
    pub fn rehomes(&self) -> Option<PublicKey> {
        if let Content::Rehome { user, .. } = self.content { Some(user) } else { None }
    }

    /// Whom it removes, or in whose name it closes a circle.
    pub fn shuts_out(&self) -> Option<PublicKey> {
        match self.content {
            Content::Close(closing) => Some(closing.user),
            _ => self.removes(),
        }
    }

    pub(crate) fn signer_fits(&self) -> bool {
        match &self.annex.signer {
            Signer::First => true,
            _ if self.version < FORMAT_3 || self.content.is_by_authority() => false,
            Signer::Appointing(_) => {
                matches!(self.content, Content::Create { .. } | Content::Join { .. })
            }
            Signer::Certified(certificate) => certificate.number > 0,
        }
    }
}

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
    /// All that is kept. A row lacks the recovery key of one who came back under their first key alone.
    pub fn keys(&self, user: &PublicKey) -> Keys {
        let shown = self.roster.get(user).map(|it| it.keys).filter(|it| it.recovery.is_some());
        shown.or_else(|| Some(self.turns.get(user)?.keys)).unwrap_or_default()
    }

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
