//! Counts the people whom a link's [tied](Entry::tie) invites admit, in whichever of its streams.
//!
//! No stream can show that count. So it is kept among the refusals until the link expires, like
//! [the uses of invites that are not tied](crate::links), and handoffs and standbys carry it.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Entry, Hash, InviteTag, PublicKey, Refusal, Tag, Time, hash, invite_tag,
};

use crate::{Group, Refused};

/// A link of limited uses. Each of its invites has a row in the account `name`.
pub(crate) struct Link {
    /// It ends with the number of uses.
    name: PublicKey,
    expires: Time,
}

fn tie(maker: PublicKey, invite: InviteTag) -> Hash {
    hash(Tag::Server, &("tie", maker, invite))
}

impl Link {
    fn new(first_tie: Hash, uses: u32, expires: Time) -> Self {
        let mut name = PublicKey(first_tie.0);
        name.0[28..].copy_from_slice(&uses.to_le_bytes());
        Self { name, expires }
    }

    fn uses(&self) -> u32 {
        u32::from_le_bytes(*self.name.0.last_chunk().expect("a key is longer"))
    }

    fn row(&self, account: PublicKey, entry: Hash) -> Refused {
        Refused { deadline: self.expires, entry, refusal: Refusal::InviteInvalid, account }
    }

    fn use_by(&self, user: PublicKey) -> Refused {
        let account = PublicKey(hash(Tag::Server, &("people", self.name)).0);
        self.row(account, hash(Tag::Server, &("use", account, user)))
    }

    /// Whether as many people as it has uses have come by it, and `user` is not among them.
    pub fn is_shut_to(&self, user: PublicKey, group: &Group) -> bool {
        let (own, refusals) = (self.use_by(user), &group.tenure.refusals);
        refusals.find(own.deadline, own.entry).is_none()
            && refusals.count(&own.account) >= self.uses()
    }
}

impl Group {
    /// The link of a join's invite, if that is tied to others.
    pub(crate) fn link_of(&self, Addressed { stream, entry }: &Addressed) -> Option<Link> {
        let Content::Join { invite: key, .. } = &entry.content else { return None };
        let invite = self.streams.get(stream)?.state().invites.get(key)?;
        let (maker, expires) = (invite.uses.and(invite.origin)?.maker, invite.expires);
        let (_, name) =
            *self.tenure.refusals.rows().get(&(expires, tie(maker, invite_tag(key))))?;
        Some(Link { name, expires })
    }

    /// What must be kept if `sent` is committed.
    pub(crate) fn rows_of_link(&self, sent: &Addressed) -> Option<Vec<Refused>> {
        let Entry { author, content, .. } = &sent.entry;
        let Content::Invite { key, terms } = content else {
            return Some(vec![self.link_of(sent)?.use_by(*author)]);
        };
        let ties = [sent.entry.tie()?, invite_tag(key)].map(|invite| tie(*author, invite));
        let link = Link::new(ties[0], terms.uses?, terms.expires);
        Some(ties.map(|tie| link.row(link.name, tie)).into())
    }

    pub(crate) fn keep_rows_of_link(&mut self, rows: Vec<Refused>) {
        let refusals = &mut Arc::make_mut(&mut self.tenure).refusals;
        rows.into_iter().for_each(|row| refusals.insert(row));
    }
}
