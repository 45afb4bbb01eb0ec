//! Rosters, bans and invites.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::{LISTING_ROWS_MAX, PAGE_SLOTS_MAX, READS_MAX};
use guildhall_protocol::verify::{Commit, Lie, Rows, VerifiedListing, Verifier};
use guildhall_protocol::{
    Ask, Content, Frame, Hash, Head, MapName, Member, MerkleMap, Operation, Placed, Profile,
    PublicKey, Request, Role, Settings, StreamId, Window,
};

use crate::ask::Asker;
use crate::parallel::in_parallel;
use crate::question::{Question, Routing, Setback};
use crate::{Direction, Error, Group};

/// A whole roster is read in parts of about this many rows, side by side.
const PART_ROWS: u64 = 3800;
/// Hashed keys are spread evenly, so a page with this many more nearly always holds its part.
const PART_ROWS_SPARE: u64 = 200;
/// The count of members is only the authority's word. Past this, parts take several pages.
const PARTS_MAX: u64 = 4096;

/// A walk through one of a stream's maps. Each page is proven at the head of its own moment,
/// and that head to be part of the verified history.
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
    pub head: Placed<Head>,
    /// The members.
    pub members: Placed<MerkleMap<Member>>,
}

impl Listings {
    /// The same walk, from the row of `key` or where that would be.
    pub(crate) fn starting_at(self, key: &PublicKey) -> Self {
        Self { from: Some(guildhall_protocol::hash(guildhall_protocol::Tag::MapPath, key)), ..self }
    }

    /// The next page, or `None` after the last. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Placed<VerifiedListing>>, Error> {
        let group = &self.group;
        loop {
            let breaks = group.reader().breaks;
            let Some(listing) = self.stored_page().await? else { return Ok(None) };
            let mut numbering = group.reader().losses.numbering(self.stream);
            // Other settings may have more jumps.
            if group.reader().numbered.get(&self.stream) != Some(&listing.roots().settings) {
                numbering = group.read(self.stream, Window::NONE).await?.stream.numbering().clone();
            }
            // Rows from before a loss have no place in a later numbering.
            if breaks == group.reader().breaks {
                self.from = listing.next();
                return Ok(Some(numbering.place(listing)));
            }
        }
    }

    /// The page that is next, with its rows as they are stored.
    async fn stored_page(&self) -> Result<Option<VerifiedListing>, Error> {
        let Self { stream, map, rows, from: Some(from), .. } = *self else { return Ok(None) };
        let operation = Operation::List { stream, map, from, rows };
        let mut list = List { operation, stream, asker: Asker::default() };
        let listing = self.group.exchange(&mut list).await;
        let listing = listing.map_err(|error| self.group.or_disputed(stream, error))?;
        let position = listing.head().position;
        self.group.check_receipts_in(stream, position..position + 1).await?;
        Ok(Some(listing))
    }
}

struct List {
    operation: Operation,
    stream: StreamId,
    asker: Asker,
}

impl Question for List {
    type Sent = (Ask, Option<Head>);
    type Answer = VerifiedListing;

    fn routing(&self) -> Routing {
        Routing::History
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Self::Sent), Error> {
        // Anew for each try, since a loss may have set the last one's aside.
        let known = group.reader().heads.latest(self.stream);
        let (request, ask) = self.asker.sign(group, tenure, via, self.operation.clone());
        Ok((request, (ask, known)))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        (ask, known): Self::Sent,
        frame: Frame,
    ) -> Result<VerifiedListing, Setback> {
        let Frame::Listing { statement, header, .. } = &frame else {
            return Err(self.asker.other(group, verifier, &ask, frame));
        };
        let listing = verifier.listing(&ask, &frame)?;
        if known.is_some_and(|known| header.position < known.position) {
            return Err(Lie::Rollback.into());
        }
        // A listing has no proof of descent, so its head is checked as a receipt is.
        group.reader().heads.receive(verifier.chain, header, Arc::new(statement.clone()))?;
        Ok(listing)
    }
}

impl Group {
    /// Walks a stream's roster, bans or invites in pages of up to `rows`.
    pub fn list(&self, stream: StreamId, map: MapName, rows: u32) -> Listings {
        let rows = rows.clamp(1, LISTING_ROWS_MAX);
        Listings { group: self.clone(), stream, map, rows, from: Some(Hash::ZERO) }
    }

    /// One member's row at a current head, or `None` if they are proven not to be in the stream.
    /// It has positions, as a [`Placed`] row does.
    pub async fn member(&self, stream: StreamId, user: PublicKey) -> Result<Option<Member>, Error> {
        Ok(self.members(stream, &[user]).await?.remove(&user).map(Placed::into_inner))
    }

    /// A stream's whole roster at one head, even while people come and go.
    ///
    /// The pages belong to different heads. Replaying the commits made meanwhile brings them all
    /// to the latest of those, whose root the result must then have. A user who has left and come
    /// back meanwhile may no longer read those commits, and gets `NoAccess`.
    pub async fn roster(&self, stream: StreamId) -> Result<Roster, Error> {
        let stream = if stream.is_channel() { self.id().stream() } else { stream };
        loop {
            if let Some(roster) = self.roster_unless_lost(stream).await? {
                return Ok(roster);
            }
        }
    }

    /// `None` if a loss is declared meanwhile.
    async fn roster_unless_lost(&self, stream: StreamId) -> Result<Option<Roster>, Error> {
        let start = self.read(stream, Window::NONE).await?.stream;
        let breaks = self.reader().breaks;
        let (mut head, mut root) = (start.signed_head(), start.tip().roots().roster);
        let mut members = MerkleMap::default();
        let count = start.tip().roots().members;
        let parts = count.div_ceil(PART_ROWS).clamp(1, PARTS_MAX);
        let reads = (0..parts).map(|index| self.clone().roster_part(stream, (index, parts), count));
        let mut reads = pin!(in_parallel(stream::iter(reads), READS_MAX));
        while let Some(part) = reads.next().await {
            let (rows, (part_head, part_root)) = part?;
            members.merge(rows);
            if part_head.position >= head.position {
                (head, root) = (part_head, part_root);
            }
        }
        let mut settings = Settings::clone(start.settings());
        let numbering = match head == start.signed_head() {
            true => start.numbering().clone(),
            false => self.read(stream, Window::NONE).await?.stream.numbering().clone(),
        };
        let meanwhile = start.readable().end..numbering.position(head.index() + 1);
        let pages = self.pages(stream, meanwhile, Direction::Forwards, PAGE_SLOTS_MAX);
        let commits = pages.all(head.index() + 1 - start.indexes().end).await;
        // Rows from before a loss may be of commits that no replay has.
        if breaks != self.reader().breaks {
            return Ok(None);
        }
        let commits = commits?;
        commits.iter().for_each(|commit| repeat(&mut members, &mut settings, commit));
        clear_purged_names(&mut members, &commits, &settings);
        if members.root() != root {
            // A later release's fold may do more to a row than is repeated here.
            let is_later = !settings.extensions.is_empty()
                || commits.iter().filter_map(Commit::entry).any(|it| it.is_later());
            return Err(self.authority_lied(if is_later { Lie::Later } else { Lie::Rows }));
        }
        Ok(Some(Roster { head: numbering.place(head), members: numbering.place(members) }))
    }

    /// The rows in one of `parts` equal ranges of hashed keys, and a few after it. Also the latest
    /// head that they came under, with its root.
    async fn roster_part(
        self,
        stream: StreamId,
        (index, parts): (u64, u64),
        members: u64,
    ) -> Result<(MerkleMap<Member>, (Head, Hash)), Error> {
        let start = |index: u64| {
            let mut path = Hash::ZERO;
            path.0[..8].copy_from_slice(&(u64::MAX / parts * index).to_be_bytes());
            path
        };
        let end = (index + 1 < parts).then(|| start(index + 1));
        let rows = (members / parts).saturating_add(PART_ROWS_SPARE).min(LISTING_ROWS_MAX.into());
        let first = self.list(stream, MapName::Roster, rows as u32);
        let mut listings = Listings { from: Some(start(index)), ..first };
        let (mut members, mut latest) = (MerkleMap::default(), None::<(Head, Hash)>);
        while let Some(listing) = listings.stored_page().await? {
            listings.from = listing.next();
            if let Rows::Roster(rows) = listing.rows() {
                members.merge(rows.iter().cloned().collect());
            }
            if latest.is_none_or(|(head, _)| head.position <= listing.head().position) {
                latest = Some((listing.head(), listing.roots().roster));
            }
            if end.is_some_and(|end| listing.next() >= Some(end)) {
                break;
            }
        }
        Ok((members, latest.expect("a walk has a first page")))
    }

    pub(crate) fn authority_lied(&self, lie: Lie) -> Error {
        let server = self.chain().map_or(PublicKey::ZERO, |chain| chain.current().server);
        Error::of_check(server, lie)
    }
}

fn clear_purged_names(members: &mut MerkleMap<Member>, commits: &[Commit], settings: &Settings) {
    let entries = commits.iter().filter_map(Commit::entry);
    let purged =
        BTreeSet::from_iter(entries.flat_map(|entry| entry.content.singles(&settings.jumps)));
    for (user, member) in members.clone().iter().take_while(|_| !purged.is_empty()) {
        if member.naming.is_some_and(|it| purged.contains(&it.position)) {
            members.update(&user, Member::clear_name);
        }
    }
}

/// Repeats a commit's effect on a roster whose rows may show it already. The fold cannot do this:
/// it needs the exact state before the commit.
fn repeat(members: &mut MerkleMap<Member>, settings: &mut Settings, commit: &Commit) {
    let (Some(entry), joined) = (commit.entry(), commit.index().0) else { return };
    if let Some(after) = settings.after(entry, joined) {
        *settings = after;
    }
    if let Some(user) = entry.removes() {
        members.remove(&user);
    }
    if let Some(user) = entry.admits() {
        let (joined_at, floor) = (commit.header().time, settings.full_since.unwrap_or(joined));
        let profile = Profile::default();
        members.insert(
            user,
            Member {
                role: Role::Member,
                joined,
                joined_at,
                floor,
                profile,
                demoted: None,
                naming: None,
                keys: entry.keys(),
                extensions: <_>::default(),
            },
        );
    }
    match &entry.content {
        content if content.changes_profile() || matches!(content, Content::Join { .. }) => {
            members.update(&entry.author, |member| member.take_on(entry, joined));
        }
        Content::Certify { user, certificate } | Content::CertifyAtHome { user, certificate } => {
            members.update(user, |member| {
                member.certify(certificate.keys(*user), &entry.content, joined)
            })
        }
        Content::Rehome { user, residence, .. } => {
            members.update(user, |member| member.profile.home = residence.server())
        }
        Content::Close(closing) => {
            members.update(&closing.user, |member| member.demoted = Some(joined))
        }
        Content::SetRole { user, role } => {
            members.update(user, |member| member.set_role(*role, entry, joined))
        }
        Content::PassOwnership { user, .. } => {
            members.update(&entry.author, |member| member.role = Role::Moderator);
            members.update(user, |member| member.role = Role::Owner);
        }
        _ => {}
    }
}
