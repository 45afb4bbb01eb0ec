//! A pass admits once, whatever its streams.
//!
//! The fold counts a pass in the stream where it was used, and no other stream may show that use. So
//! the first use of a pass to several streams leaves a mark among the refusals, like
//! [a link's uses](crate::ties). The rest of the pass then lasts only for that stay in the group, and
//! never opens a stream that its user was found to be in.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Admission, Hash, PublicKey, Refusal, StreamId, Tag, Time, hash,
};

use crate::refusals::OF_LINK;
use crate::{Group, Refused, Write, Written};

/// One stream's part of a pass to several.
#[derive(Clone, Copy)]
pub(crate) struct PassPart {
    /// The same for all parts.
    pass: Hash,
    until: Time,
    user: PublicKey,
    stream: StreamId,
}

impl PassPart {
    /// Marks the pass as used during the user's present stay, if they are in the group.
    fn used(self, group: &Group) -> Refused {
        let stay = group.member(&self.user).map(|it| it.joined);
        self.row(self.pass, hash(Tag::Server, &("stay", self.pass, stay)))
    }

    /// Marks this part as spent, although it has admitted nobody.
    fn spent(self) -> Refused {
        let part = hash(Tag::Server, &("part", self.pass, self.stream));
        self.row(part, part)
    }

    fn row(self, entry: Hash, account: Hash) -> Refused {
        Refused { deadline: self.until, entry, refusal: OF_LINK, account: PublicKey(account.0) }
    }

    /// The account of the mark that is kept in the place of `row`.
    fn kept(row: Refused, group: &Group) -> Option<PublicKey> {
        group.tenure.refusals.rows().get(&(row.deadline, row.entry)).map(|it| it.1)
    }

    /// Only one who is outside the stream is refused, and a circle refuses as an absent one would.
    pub fn check(self, group: &Group) -> Result<(), Refusal> {
        let used = self.used(group);
        let is_spent = Self::kept(used, group).is_some_and(|stay| stay != used.account)
            || Self::kept(self.spent(), group).is_some();
        if !is_spent || group.streams[&self.stream].state().roster.contains(&self.user) {
            Ok(())
        } else if self.stream == group.id().group.stream() {
            Err(Refusal::PassInvalid)
        } else {
            Err(Refusal::InviteInvalid)
        }
    }

    /// Follows the commit of its join.
    pub fn note_use(self, group: &mut Group) {
        let used = self.used(group);
        Arc::make_mut(&mut group.tenure).refusals.insert(used);
    }
}

impl Group {
    pub(crate) fn pass_part(
        &self,
        stream: StreamId,
        (user, admission): (PublicKey, Admission),
    ) -> Option<PassPart> {
        let until = admission.pass?;
        let link = self.link_to_several(stream, &admission.invite)?;
        Some(PassPart { pass: hash(Tag::Server, &("pass", link, user)), until, user, stream })
    }

    pub(crate) fn pass_part_of(&self, Addressed { stream, entry }: &Addressed) -> Option<PassPart> {
        self.pass_part(*stream, (entry.author, entry.admission()?))
    }
}

/// The parts of passes in one request, each with its index there.
pub(crate) struct Passes(Vec<(usize, PassPart)>);

impl Passes {
    pub fn of(group: &Group, writes: &[Write]) -> Self {
        let parts = writes.iter().map(|write| group.pass_part_of(&write.addressed)).enumerate();
        Self(parts.filter_map(|(index, part)| Some((index, part?))).collect())
    }

    /// Spends each part of a used pass that has found its user in the circle already.
    pub fn spend(&self, group: &mut Group, written: &[Written]) {
        for &(index, part) in &self.0 {
            if matches!(written[index], Written::Refused(Refusal::AlreadyMember))
                && part.stream != group.id().group.stream()
                && PassPart::kept(part.used(group), group).is_some()
            {
                Arc::make_mut(&mut group.tenure).refusals.insert(part.spent());
            }
        }
    }
}
