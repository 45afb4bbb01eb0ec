//! Counts the people whom a link's [tied](Entry::tie) invites admit, in whichever of its streams.
//!
//! No stream can show that count. So it is kept among the refusals until the link ends, like
//! [the uses of invites that are not tied](crate::links), and handoffs and standbys carry it.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Entry, Hash, InviteTag, PublicKey, StreamId, Tag, Time, hash, invite_tag,
};

use crate::refusals::OF_LINK;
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
        Refused { deadline: self.expires, entry, refusal: OF_LINK, account }
    }

    fn people(&self) -> PublicKey {
        PublicKey(hash(Tag::Server, &("people", self.name)).0)
    }

    fn use_by(&self, user: PublicKey) -> Refused {
        let account = self.people();
        self.row(account, hash(Tag::Server, &("use", account, user)))
    }

    /// Whether as many people as it has uses have come by it, and `user` is not among them.
    pub fn is_shut_to(&self, user: PublicKey, group: &Group) -> bool {
        let (own, refusals) = (self.use_by(user), &group.tenure.refusals);
        refusals.find(own.deadline, own.entry).is_none()
            && refusals.count(&own.account) >= self.uses()
    }
}

/// What a commit does to a link.
pub(crate) enum LinkChange {
    Keep(Vec<Refused>),
    /// The invite with this row goes.
    Revoke(Link, Hash),
}

impl Group {
    /// The link of a join's invite, if that is tied to others.
    pub(crate) fn link_of(&self, Addressed { stream, entry }: &Addressed) -> Option<Link> {
        let Content::Join { invite, .. } = &entry.content else { return None };
        Some(self.link_and_row(stream, invite)?.0)
    }

    fn link_and_row(&self, stream: &StreamId, key: &PublicKey) -> Option<(Link, Hash)> {
        let invite = self.streams.get(stream)?.state().invites.get(key)?;
        let (maker, expires) = (invite.uses.and(invite.origin)?.maker, invite.expires);
        let row = tie(maker, invite_tag(key));
        let (_, name) = *self.tenure.refusals.rows().get(&(expires, row))?;
        Some((Link { name, expires }, row))
    }

    /// Whether one of the `maker`'s streams has their invite with this tag and expiry.
    fn has_invite(&self, maker: PublicKey, tag: InviteTag, expires: Time) -> bool {
        let circles = self.circles_of(&maker).iter().filter_map(|id| self.streams.get(id));
        self.group_wide().into_iter().chain(circles).any(|stream| {
            stream.state().invites.get_by_path(tag).is_some_and(|invite| {
                invite.expires == expires
                    && invite.origin.is_some_and(|origin| origin.maker == maker)
            })
        })
    }

    /// What follows if `sent` is committed.
    pub(crate) fn change_of_link(&self, sent: &Addressed) -> Option<LinkChange> {
        let Entry { author, content, .. } = &sent.entry;
        Some(match content {
            Content::Invite { key, terms } => {
                let (uses, first) = (terms.uses?, sent.entry.tie()?);
                self.has_invite(*author, first, terms.expires).then_some(())?;
                let ties = [first, invite_tag(key)].map(|invite| tie(*author, invite));
                let link = Link::new(ties[0], uses, terms.expires);
                LinkChange::Keep(ties.map(|tie| link.row(link.name, tie)).into())
            }
            Content::Revoke { key } => {
                let (link, row) = self.link_and_row(&sent.stream, key)?;
                LinkChange::Revoke(link, row)
            }
            _ => LinkChange::Keep(vec![self.link_of(sent)?.use_by(*author)]),
        })
    }

    pub(crate) fn change_link(&mut self, change: LinkChange) {
        let refusals = &mut Arc::make_mut(&mut self.tenure).refusals;
        match change {
            LinkChange::Keep(rows) => rows.into_iter().for_each(|row| refusals.insert(row)),
            LinkChange::Revoke(link, row) => {
                refusals.remove((link.expires, row));
                if refusals.count(&link.name) == 0 {
                    refusals.close(link.people(), link.expires);
                }
            }
        }
    }
}
