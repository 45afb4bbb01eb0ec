//! How a user's certificate takes effect: in all their streams, in one command. The group-wide
//! stream alone says which key is theirs, so no answer about a key depends on a circle.

use guildhall_protocol::{
    Certificate, Content, GroupId, Keys, PublicKey, Refusal, Residence, Salt, StreamId,
};

use crate::{Caused, Changes, Group, LostKey, Outcome, TenureId, View};

/// How many of a former member's certificates format 4 took.
const FORMER_CERTIFICATES_MAX: u8 = 8;

impl Group {
    /// Refuses a key of `user` that no longer signs for them here.
    pub fn check_key(&self, user: &PublicKey, shown: Keys) -> Result<(), Refusal> {
        self.group_wide().map_or(Ok(()), |stream| stream.state().check_key(user, shown))
    }

    /// Whether `certificate` is news that the group would commit.
    pub fn takes_certificate(&self, user: PublicKey, certificate: &Certificate) -> bool {
        self.group_wide().is_some_and(|it| it.state().takes_certificate(user, certificate))
    }

    /// Whether it would commit `residence`.
    pub fn takes_residence(
        &self,
        user: PublicKey,
        recovery: PublicKey,
        residence: &Residence,
    ) -> bool {
        self.group_wide().is_some_and(|it| it.state().takes_residence(user, recovery, residence))
    }

    fn streams_for(&self, user: PublicKey, certificate: &Certificate) -> Vec<StreamId> {
        let circles = if certificate.number > 0 { self.circles_of(&user) } else { Vec::new() };
        [&[self.id().group.stream()], &circles[..]].concat()
    }

    /// What committing `certificate` counts for.
    pub fn caused_by(&self, user: PublicKey, certificate: &Certificate) -> Caused {
        let content = Content::Certify { user, certificate: certificate.clone().into() };
        Caused::key(self.id().group, user, &content, self.streams_for(user, certificate).len())
    }
}

impl View {
    /// See [`crate::Command::Certify`].
    pub(crate) fn certify(
        &mut self,
        id: TenureId,
        (user, certificate): (PublicKey, Box<Certificate>),
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let group = self.groups.get(&id).filter(|it| it.tenure.takes_writes())?;
        let had = group.group_wide().and_then(|it| Some(it.state().turns.get(&user)?.certificates));
        match group.member(&user).is_none() && had >= Some(FORMER_CERTIFICATES_MAX) {
            true => Some(Outcome::Done),
            false => self.certify_at(id, (user, certificate), None, salt, changes),
        }
    }

    /// In the command that begins a tenure by a loss, so that it never admits what they replace.
    pub(crate) fn certify_lost(
        &mut self,
        group: GroupId,
        keys: Vec<LostKey>,
        salt: Salt,
        changes: &mut Changes,
    ) {
        let Some(id) = self.held(group).find(|it| it.tenure.takes_writes()).map(|it| it.id())
        else {
            return;
        };
        for LostKey { user, certificate, home } in keys {
            self.certify_at(id, (user, certificate), home, salt, changes);
        }
    }

    pub(crate) fn certify_at(
        &mut self,
        id: TenureId,
        (user, certificate): (PublicKey, Box<Certificate>),
        home: Option<PublicKey>,
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let mut sequencer =
            self.sequencer(id, salt, changes).filter(|it| it.group.tenure.takes_writes())?;
        if sequencer.group.takes_certificate(user, &certificate) {
            sequencer.changes.caused.push(sequencer.group.caused_by(user, &certificate));
            let named = sequencer.group.member(&user).and_then(|it| it.profile.home);
            for stream in sequencer.group.streams_for(user, &certificate) {
                let certificate = certificate.clone();
                let content = match stream == id.group.stream() && home.is_some() && home == named {
                    true => Content::CertifyAtHome { user, certificate },
                    false => Content::Certify { user, certificate },
                };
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
