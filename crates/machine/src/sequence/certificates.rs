//! How a user's certificate takes effect: in all their streams, in one command. The group-wide
//! stream alone says which key is theirs, so no answer about a key depends on a circle.

use guildhall_protocol::{
    Certificate, Content, Keys, Provision, PublicKey, Refusal, Salt, recovery_id,
};

use crate::{Changes, Group, Outcome, TenureId, View};

impl Group {
    /// Refuses a key of `user` that no longer signs for them here.
    pub fn check_key(&self, user: &PublicKey, shown: Keys) -> Result<(), Refusal> {
        self.group_wide().map_or(Ok(()), |stream| stream.state().check_key(user, shown))
    }

    /// Whether `certificate` is news that the group would commit.
    pub fn takes_certificate(&self, user: PublicKey, certificate: &Certificate) -> bool {
        self.group_wide().is_some_and(|it| it.state().takes_certificate(user, certificate))
    }

    /// Whether the tenure may witness `change`. A new owner's first key signs in the chain although
    /// a thief may have it. So it can make way only for the recovery key that the roster has, and
    /// once it is replaced it can do nothing else.
    pub fn may_amend(&self, change: Provision) -> bool {
        let (owner, provisions) = (self.tenure.chain.owner(), self.tenure.chain.provisions());
        let keys = self.member(&owner).map(|member| member.keys).unwrap_or_default();
        match change {
            Provision::OwnerKey(key) => keys.recovery == Some(recovery_id(owner, key)),
            _ => provisions.owner_key != owner || keys.number == 0,
        }
    }
}

impl View {
    pub(crate) fn certify(
        &mut self,
        id: TenureId,
        (user, certificate): (PublicKey, Box<Certificate>),
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let mut sequencer =
            self.sequencer(id, salt, changes).filter(|it| it.group.tenure.takes_writes())?;
        if sequencer.group.takes_certificate(user, &certificate) {
            let circles =
                if certificate.number > 0 { sequencer.group.circles_of(&user) } else { &[] };
            for stream in [&[id.group.stream()], circles].concat() {
                let content = Content::Certify { user, certificate: certificate.clone() };
                // Only a circle that has the certificate already refuses it.
                let _ = sequencer
                    .bring_up_to_date(stream)
                    .and_then(|()| sequencer.author(stream, content, None));
            }
            changes.readers.push((id, user));
        }
        Some(Outcome::Done)
    }
}
