//! A link that is stopped admits nobody to anything.
//!
//! Whoever stops it may not be in its circles, or know of them. So each later invite of a link
//! [names the first](guildhall_protocol::Entry::tie), and admits only while that does. No stream can
//! show that, so it is kept among the refusals like [a link's uses](crate::ties).

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Hash, Invite, InviteTag, PublicKey, State, StreamId, Tag, Time, hash,
    invite_tag,
};

use crate::refusals::OF_LINK;
use crate::{Group, Refused};

/// The first invite of a link.
#[derive(Clone, Copy)]
pub(crate) struct First {
    pub maker: PublicKey,
    pub tag: InviteTag,
    pub expires: Time,
}

impl First {
    /// Has a row for each later invite. It begins with the tag, which is thus found from the row.
    fn account(self) -> PublicKey {
        let mut account = hash(Tag::Server, &("first", self.maker, self.tag, self.expires)).0;
        account[..self.tag.len()].copy_from_slice(&self.tag);
        PublicKey(account)
    }

    fn row(self, entry: Hash) -> Refused {
        Refused { deadline: self.expires, entry, refusal: OF_LINK, account: self.account() }
    }

    /// A stream forgets a used-up invite as it does a revoked one. This tells them apart.
    fn used_up(self) -> Hash {
        hash(Tag::Server, &("used up", self.account()))
    }
}

fn later(maker: PublicKey, stream: StreamId, key: &PublicKey) -> Hash {
    hash(Tag::Server, &("later", maker, stream, key))
}

impl Group {
    /// The invite's row and its stream's state, in each of its maker's streams that has it.
    pub(crate) fn find_first(&self, first: First) -> impl Iterator<Item = (&State, Invite)> {
        let circles =
            self.circles_of(&first.maker).into_iter().filter_map(|id| self.streams.get(&id));
        self.group_wide().into_iter().chain(circles).filter_map(move |stream| {
            let invite = stream.state().invites.get_by_path(first.tag)?;
            let is_makers = invite.origin.is_some_and(|it| it.maker == first.maker);
            (is_makers && invite.expires == first.expires).then_some((stream.state(), invite))
        })
    }

    /// The maker and the row of a join's invite.
    fn invite_of<'a>(&'a self, sent: &'a Addressed) -> Option<(PublicKey, &'a PublicKey, Invite)> {
        let Content::Join { invite: key, .. } = &sent.entry.content else { return None };
        let invite = self.streams.get(&sent.stream)?.state().invites.get(key)?;
        Some((invite.origin?.maker, key, invite))
    }

    /// Names the link of the invite `key`, if that has other invites too.
    pub(crate) fn link_to_several(&self, stream: StreamId, key: &PublicKey) -> Option<PublicKey> {
        let Invite { origin, expires, .. } = self.streams.get(&stream)?.state().invites.get(key)?;
        let (maker, refusals) = (origin?.maker, &self.tenure.refusals);
        let own = First { maker, tag: invite_tag(key), expires }.account();
        let link =
            refusals.rows().get(&(expires, later(maker, stream, key))).map_or(own, |it| it.1);
        (refusals.count(&link) > 0).then_some(link)
    }

    /// Whether this is a newcomer's join of a circle, by a link whose first invite is paused, revoked or dead.
    pub(crate) fn is_stopped(&self, sent: &Addressed, time: Time) -> bool {
        let is_stopped = |(maker, key, Invite { expires, .. })| {
            let rows = self.tenure.refusals.rows();
            let (_, account) = rows.get(&(expires, later(maker, sent.stream, key)))?;
            let first = First { maker, tag: *account.0.first_chunk()?, expires };
            let is_open = match self.find_first(first).next() {
                Some((state, it)) => {
                    !it.gate.is_paused && it.is_live(time, state.roster.get(&maker).as_ref())
                }
                None => rows.contains_key(&(expires, first.used_up())),
            };
            Some(
                !is_open
                    && self.streams[&sent.stream].state().roster.get(&sent.entry.author).is_none(),
            )
        };
        sent.stream != self.id().group.stream()
            && self.invite_of(sent).and_then(is_stopped) == Some(true)
    }

    /// What follows if `sent` is committed.
    pub(crate) fn change_of_first(&self, sent: &Addressed) -> Option<FirstChange> {
        match sent.entry.content {
            Content::Invite { key, terms } if sent.stream != self.id().group.stream() => {
                let (maker, expires) = (sent.entry.author, terms.expires);
                let (first, row) = (
                    First { maker, tag: sent.entry.tie()?, expires },
                    later(maker, sent.stream, &key),
                );
                let kept = self.find_first(first).next().map(|_| first.row(row));
                Some(FirstChange { ended: Some((expires, row)), kept })
            }
            Content::Revoke { key } => {
                let invite = self.streams.get(&sent.stream)?.state().invites.get(&key)?;
                let row = later(invite.origin?.maker, sent.stream, &key);
                Some(FirstChange { ended: Some((invite.expires, row)), kept: None })
            }
            Content::Join { .. } => {
                let (maker, key, invite) =
                    self.invite_of(sent).filter(|it| it.2.uses == Some(1))?;
                let first = First { maker, tag: invite_tag(key), expires: invite.expires };
                let has_later = self.tenure.refusals.count(&first.account()) > 0;
                has_later
                    .then(|| FirstChange { ended: None, kept: Some(first.row(first.used_up())) })
            }
            _ => None,
        }
    }
}

/// What a commit does to those rows.
pub(crate) struct FirstChange {
    ended: Option<(Time, Hash)>,
    kept: Option<Refused>,
}

impl FirstChange {
    pub fn apply(self, group: &mut Group) {
        let refusals = &mut Arc::make_mut(&mut group.tenure).refusals;
        self.ended.into_iter().for_each(|row| refusals.remove(row));
        self.kept.into_iter().for_each(|row| refusals.insert(row));
    }
}
