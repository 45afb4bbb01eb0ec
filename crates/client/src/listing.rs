//! Rosters, bans and invites.

use bytes::Bytes;
use guildhall_protocol::limits::{LISTING_ROWS_MAX, PAGE_SLOTS_MAX};
use guildhall_protocol::verify::{Commit, Lie, Rows, VerifiedListing, Verifier};
use guildhall_protocol::{
    Ask, Content, Frame, Hash, Head, MapName, Member, MerkleMap, Operation, Profile, PublicKey,
    Role, Settings, StreamId, Window,
};

use crate::ask::Asker;
use crate::question::{Manner, Question, Setback};
use crate::{Direction, Error, Group};

/// A walk through one of a stream's maps. Each page is proven at the head of its own moment.
pub struct Listings {
    group: Group,
    stream: StreamId,
    map: MapName,
    rows: u32,
    from: Option<Hash>,
}

/// All members of a stream at one head, checked as a whole against that head's root.
#[derive(Clone, Debug)]
pub struct Roster {
    /// The head.
    pub head: Head,
    /// The members.
    pub members: MerkleMap<Member>,
}

impl Listings {
    /// The next page, or `None` after the last. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<VerifiedListing>, Error> {
        let Self { stream, map, rows, from: Some(from), .. } = *self else { return Ok(None) };
        let known = self.group.knowledge().heads.proven.get(&stream).map(|known| known.head);
        let operation = Operation::List { stream, map, from, rows };
        let mut list = List { operation, known, asker: Asker::default() };
        let listing = self.group.exchange(&mut list).await?;
        self.from = listing.next();
        Ok(Some(listing))
    }
}

struct List {
    operation: Operation,
    known: Option<Head>,
    asker: Asker,
}

impl Question for List {
    type Sent = Ask;
    type Answer = VerifiedListing;

    fn manner(&self) -> Manner {
        Manner::History
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Bytes, Ask), Error> {
        Ok(self.asker.sign(group, tenure, via, self.operation.clone()))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<VerifiedListing, Setback> {
        if !matches!(frame, Frame::Listing { .. }) {
            return Err(self.asker.other(group, verifier, &ask, frame));
        }
        let listing = verifier.listing(&ask, &frame)?;
        match (self.known, listing.head()) {
            (Some(known), head) if head.position < known.position => Err(Lie::Rollback.into()),
            (Some(known), head) if head.position == known.position && head != known => {
                Err(Lie::Fork.into())
            }
            _ => Ok(listing),
        }
    }
}

impl Group {
    /// Walks a stream's roster, bans or invites in pages of up to `rows`.
    pub fn list(&self, stream: StreamId, map: MapName, rows: u32) -> Listings {
        let rows = rows.clamp(1, LISTING_ROWS_MAX);
        Listings { group: self.clone(), stream, map, rows, from: Some(Hash::ZERO) }
    }

    /// A stream's whole roster at one head, even while people come and go.
    ///
    /// The pages belong to different heads. Replaying the commits made meanwhile brings them all
    /// to the last page's, whose root the result must then have.
    pub async fn roster(&self, stream: StreamId) -> Result<Roster, Error> {
        let start = self.read(stream, Window::NONE).await?.stream;
        let (mut head, mut root) = (start.head(), start.tip().roots().roster);
        let mut members = MerkleMap::default();
        let mut listings = self.list(stream, MapName::Roster, LISTING_ROWS_MAX);
        while let Some(listing) = listings.next().await? {
            if let Rows::Roster(rows) = listing.rows() {
                rows.iter().for_each(|(user, member)| members.insert(*user, member.clone()));
            }
            (head, root) = (listing.head(), listing.roots().roster);
        }
        let mut settings = Settings::clone(start.settings());
        let meanwhile = start.readable().end..head.position + 1;
        let mut pages = self.pages(stream, meanwhile, Direction::Forwards, PAGE_SLOTS_MAX);
        while let Some(page) = pages.next().await? {
            page.iter().for_each(|commit| repeat(&mut members, &mut settings, commit));
        }
        if members.root() != root {
            return Err(self.authority_lied(Lie::Rows));
        }
        Ok(Roster { head, members })
    }

    pub(crate) fn authority_lied(&self, lie: Lie) -> Error {
        let server = self.chain().map_or(PublicKey::ZERO, |chain| chain.current().server);
        Error::Lied { server, lie }
    }
}

/// Repeats a commit's effect on a roster whose rows may show it already. The fold cannot do this:
/// it needs the exact state before the commit.
fn repeat(members: &mut MerkleMap<Member>, settings: &mut Settings, commit: &Commit) {
    let (Some(entry), joined) = (commit.entry(), commit.position()) else { return };
    if let Some(after) = settings.after(&entry.content, joined) {
        *settings = after;
    }
    if let Some(user) = entry.removes() {
        members.remove(&user);
    }
    if let Some(user) = entry.admits() {
        let (joined_at, floor) = (commit.header().time, settings.full_since.unwrap_or(joined));
        let profile = Profile::default();
        members.insert(user, Member { role: Role::Member, joined, joined_at, floor, profile });
    }
    match &entry.content {
        Content::Join { profile, .. } | Content::SetProfile(profile) => {
            members.update(&entry.author, |member| member.profile = profile.clone());
        }
        Content::SetRole { user, role } => members.update(user, |member| member.role = *role),
        Content::PassOwnership { user, .. } => {
            members.update(&entry.author, |member| member.role = Role::Moderator);
            members.update(user, |member| member.role = Role::Owner);
        }
        _ => {}
    }
}
