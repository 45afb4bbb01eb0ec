//! Counts the people whom a link's [tied](Entry::tie) invites admit, in whichever of its streams.
//!
//! No stream can show that count. So it is kept among the refusals until the link ends, like
//! [the uses of invites that are not tied](crate::links), and handoffs and standbys carry it.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Entry, Hash, InviteTag, PublicKey, StreamId, Tag, Time, hash, invite_tag,
};

use crate::refusals::{OF_LINK, Refusals};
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

/// The row of an invite whose first was not there. After a loss that may land later, and any salt may name one.
fn loose_tie(maker: PublicKey, invite: InviteTag) -> Hash {
    hash(Tag::Server, &("loose tie", maker, invite))
}

impl Link {
    fn new(first_tie: Hash, uses: u32, expires: Time) -> Self {
        let mut name = PublicKey(hash(Tag::Server, &("link", first_tie, expires)).0);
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

    fn drop_invite(&self, row: Hash, refusals: &mut Refusals) {
        refusals.remove((self.expires, row));
        if refusals.count(&self.name) == 0 {
            refusals.close(self.people(), self.expires);
        }
    }

    /// Whether as many people as it has uses have come by it, and `user` is not among them.
    pub fn is_shut_to(&self, user: PublicKey, group: &Group) -> bool {
        let (own, refusals) = (self.use_by(user), &group.tenure.refusals);
        refusals.find(own.deadline, own.entry).is_none()
            && refusals.count(&own.account) >= self.uses()
    }
}

/// What a commit does to a link.
pub(crate) struct LinkChange {
    /// The invites with these rows go.
    ended: Vec<(Link, Hash)>,
    kept: Vec<Refused>,
}

impl Group {
    /// The link of a join's invite, if that is or may be tied to others.
    pub(crate) fn link_of(&self, Addressed { stream, entry }: &Addressed) -> Option<Link> {
        let Content::Join { invite, .. } = &entry.content else { return None };
        let (maker, expires, _) = self.limited_invite(stream, invite)?;
        [tie, loose_tie]
            .into_iter()
            .find_map(|row| self.link_at(expires, row(maker, invite_tag(invite))))
    }

    /// Whether a join's invite is known to have others beside it.
    pub(crate) fn is_tied(&self, sent: &Addressed) -> bool {
        self.link_of(sent).is_some_and(|link| self.tenure.refusals.count(&link.name) > 1)
    }

    /// Its maker, its expiry and the uses left.
    fn limited_invite(&self, stream: &StreamId, key: &PublicKey) -> Option<(PublicKey, Time, u32)> {
        let invite = self.streams.get(stream)?.state().invites.get(key)?;
        Some((invite.origin?.maker, invite.expires, invite.uses?))
    }

    fn link_at(&self, expires: Time, row: Hash) -> Option<Link> {
        self.tenure.refusals.rows().get(&(expires, row)).map(|&(_, name)| Link { name, expires })
    }

    /// The uses left of the `maker`'s invite with this tag and expiry, if one of their streams has it.
    fn uses_left(&self, maker: PublicKey, tag: InviteTag, expires: Time) -> Option<u32> {
        let circles = self.circles_of(&maker).iter().filter_map(|id| self.streams.get(id));
        self.group_wide().into_iter().chain(circles).find_map(|stream| {
            let invite = stream.state().invites.get_by_path(tag)?;
            invite.uses.filter(|_| {
                invite.expires == expires && invite.origin.is_some_and(|it| it.maker == maker)
            })
        })
    }

    /// The rows that an invite brings.
    fn ties_of(&self, Addressed { stream, entry }: &Addressed) -> Option<Vec<Refused>> {
        let Entry { author, content: Content::Invite { key, terms }, .. } = entry else {
            return None;
        };
        let (uses, first, refusals) = (terms.uses?, entry.tie()?, &self.tenure.refusals);
        let ties = [first, invite_tag(key)].map(|invite| tie(*author, invite));
        let [named, own] = ties.map(|tie| Link::new(tie, uses, terms.expires));
        // A first that has been alone has only so many uses left to share.
        let begun = || {
            Some(Link::new(ties[0], self.uses_left(*author, first, terms.expires)?, terms.expires))
        };
        Some(if let Some(link) = self.link_at(terms.expires, ties[0]).or_else(begun) {
            ties.map(|tie| link.row(link.name, tie)).into()
        } else if refusals.count(&own.name) > 0 {
            vec![own.row(own.name, ties[1])]
        } else if *stream == self.id().group.stream() {
            // The group's invite is always the first.
            Vec::new()
        } else {
            vec![named.row(named.name, loose_tie(*author, invite_tag(key)))]
        })
    }

    /// What follows if `sent` is committed.
    pub(crate) fn change_of_link(&self, sent: &Addressed) -> Option<LinkChange> {
        let rows_of = |maker, key, expires| {
            let rows = [tie, loose_tie].map(|row| row(maker, invite_tag(key)));
            rows.into_iter().filter_map(move |row| Some((self.link_at(expires, row)?, row)))
        };
        let Addressed { stream, entry: Entry { author, content, .. } } = sent;
        let (ended, kept): (Vec<_>, _) = match content {
            Content::Invite { key, terms } => {
                // A key that is published again is another invite, unless others share its count.
                let is_alone = |link: &Link| self.tenure.refusals.count(&link.name) == 1;
                let ended = rows_of(*author, key, terms.expires).filter(|(link, _)| is_alone(link));
                (ended.collect(), self.ties_of(sent).unwrap_or_default())
            }
            Content::Revoke { key } => {
                let (maker, expires, _) = self.limited_invite(stream, key)?;
                (rows_of(maker, key, expires).collect(), Vec::new())
            }
            Content::Join { invite, .. } => {
                // The stream forgets a used-up invite, and the rest of its link may be yet to land.
                let (maker, expires, left) = self.limited_invite(stream, invite)?;
                let row = (left == 1).then(|| tie(maker, invite_tag(invite)));
                let spent = row.map(|row| (Link::new(row, 0, expires), row));
                let spent = spent.map(|(link, row)| link.row(link.name, row));
                let used = self.link_of(sent).map(|link| link.use_by(*author));
                (Vec::new(), spent.into_iter().chain(used).collect())
            }
            _ => return None,
        };
        (ended.len() + kept.len() > 0).then_some(LinkChange { ended, kept })
    }

    pub(crate) fn change_link(&mut self, LinkChange { ended, kept }: LinkChange) {
        let refusals = &mut Arc::make_mut(&mut self.tenure).refusals;
        ended.into_iter().for_each(|(link, row)| link.drop_invite(row, refusals));
        kept.into_iter().for_each(|row| refusals.insert(row));
    }
}
