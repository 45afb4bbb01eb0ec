//! Counts the people whom a link's [tied](Entry::tie) invites admit, in whichever of its streams.
//!
//! No stream can show that count. So it is kept among the refusals until the link ends, like
//! [the uses of invites that are not tied](crate::links), and handoffs and standbys carry it.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Entry, Hash, InviteTag, PublicKey, Role, StreamId, Tag, Time, hash,
    invite_tag,
};

use crate::format::{Rule, Rules};
use crate::refusals::{OF_LINK, Refusals};
use crate::stopped_links::First;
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

    /// One use lasts for one stay in the group. `None` if that has not begun.
    fn use_by(&self, user: PublicKey, group: &Group, rules: Rules) -> Option<Refused> {
        let account = self.people();
        let entry = match rules.has(Rule::UsesEndWithStays) {
            true => hash(Tag::Server, &("use", account, user, group.member(&user)?.joined)),
            false => hash(Tag::Server, &("use", account, user)),
        };
        Some(self.row(account, entry))
    }

    /// Ends the use of one who has been put out of a circle.
    fn end_of(&self, used: Refused) -> Refused {
        let account = PublicKey(hash(Tag::Server, &("ended", self.name)).0);
        self.row(account, hash(Tag::Server, &("ended", used.entry)))
    }

    fn drop_invite(&self, row: Hash, refusals: &mut Refusals) {
        refusals.remove((self.expires, row));
        if refusals.count(&self.name) == 0 {
            refusals.close(self.people(), self.expires);
        }
    }

    /// Whether as many people as it has uses have come by it, and `user` is not still among them.
    pub fn is_shut_to(&self, user: PublicKey, group: &Group, rules: Rules) -> bool {
        let refusals = &group.tenure.refusals;
        let has = |row: Refused| refusals.find(row.deadline, row.entry).is_some();
        refusals.count(&self.people()) >= self.uses()
            && !self
                .use_by(user, group, rules)
                .is_some_and(|own| has(own) && !has(self.end_of(own)))
    }
}

/// What a commit does to a link.
#[derive(Default)]
pub(crate) struct LinkChange {
    /// The invites with these rows go.
    ended: Vec<(Link, Hash)>,
    kept: Vec<Refused>,
    /// Whom it admits.
    used: Option<(Link, PublicKey)>,
}

impl Group {
    /// The link of a join's invite, if that is or may be tied to others.
    pub(crate) fn link_of(&self, Addressed { stream, entry }: &Addressed) -> Option<Link> {
        let Content::Join { invite, .. } = &entry.content else { return None };
        self.link_with(stream, invite)
    }

    pub(crate) fn link_with(&self, stream: &StreamId, invite: &PublicKey) -> Option<Link> {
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
            let (maker, expires) = (*author, terms.expires);
            let mut rows = self.find_first(First { maker, tag: first, expires });
            Some(Link::new(ties[0], rows.find_map(|(_, invite)| invite.uses)?, expires))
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
    pub(crate) fn change_of_link(&self, sent: &Addressed, rules: Rules) -> Option<LinkChange> {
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
                let (kept, used) = (Vec::from_iter(spent), self.link_of(sent).zip(Some(*author)));
                let is_any = !kept.is_empty() || used.is_some();
                return is_any.then(|| LinkChange { kept, used, ..LinkChange::default() });
            }
            Content::Kick { user } | Content::Ban { user }
                if *stream != self.id().group.stream() && rules.has(Rule::UsesEndWithStays) =>
            {
                // Only a moderator's entry may cost so much.
                let state = self.streams.get(stream)?.state();
                state.roster.get(author).filter(|it| it.role > Role::Member)?;
                let invites = state.invites.iter().filter(|(_, it)| !it.is_offer());
                let links = invites.filter_map(|(key, _)| self.link_with(stream, &key));
                let ends = links.filter_map(|link| {
                    let used = link.use_by(*user, self, rules)?;
                    self.tenure.refusals.find(used.deadline, used.entry).map(|_| link.end_of(used))
                });
                (Vec::new(), ends.collect())
            }
            _ => return None,
        };
        (ended.len() + kept.len() > 0).then_some(LinkChange { ended, kept, used: None })
    }

    pub(crate) fn change_link(
        &mut self,
        LinkChange { ended, mut kept, used }: LinkChange,
        rules: Rules,
    ) {
        kept.extend(used.and_then(|(link, user)| link.use_by(user, self, rules)));
        let refusals = &mut Arc::make_mut(&mut self.tenure).refusals;
        ended.into_iter().for_each(|(link, row)| link.drop_invite(row, refusals));
        kept.into_iter().for_each(|row| refusals.insert(row));
    }
}
