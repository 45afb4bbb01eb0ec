//! The one visibility check.

use std::sync::Arc;

use guildhall_machine::Group;
use guildhall_machine::history::{Archive, Blanks, Reach, ReadError, Reader, Stream};
use guildhall_protocol::limits::{OFFERS_MAX, OWN_SLOTS, SNAPSHOT_STREAMS_MAX};
use guildhall_protocol::{
    Addressed, BelowFloor, Content, Due, Entry, Frame, Hash, Head, HeadProof, Invite, Listing,
    MapName, Offer, Page, Policy, Positions, PublicKey, Refusal, Signed, Statement, StreamId,
    StreamSnapshot, Time, Want, Window,
};

/// One group at one moment, permissions included.
#[derive(Clone)]
pub struct Cut {
    pub group: Arc<Group>,
    pub time: Time,
}

/// A member's right to read one stream of a cut, from their floor on.
#[derive(Clone)]
pub struct Grant {
    stream: Arc<Stream>,
    /// The group-wide stream, which may have a part of an heir's warrant.
    wide: Arc<Stream>,
    user: PublicKey,
    /// 0 in a channel. See [`Self::floor`].
    floor: u64,
    /// In a channel, that of the group-wide stream.
    joined: (Time, u64),
    due: Due,
}

impl Cut {
    /// `None` alike for a stream that is absent and for one that `user` is not in.
    pub fn grant(&self, user: PublicKey, stream: StreamId) -> Option<Grant> {
        if stream.is_channel() {
            let (own, wide) = (self.group.streams.get(&stream)?, self.group.id().group.stream());
            let due = Due::in_tail(self.group.id().group, stream);
            return Some(Grant { stream: own.clone(), floor: 0, due, ..self.grant(user, wide)? });
        }
        // The user's own list comes first, so that the time taken says nothing of the stream.
        let is_group_wide = stream == self.group.id().group.stream();
        if !is_group_wide && !self.group.circles.has(&user, &stream) {
            return None;
        }
        let (id, stream) = (stream, self.group.streams.get(&stream)?);
        let member = stream.state().roster.get(&user).filter(|_| !self.group.is_dormant(stream))?;
        Some(Grant {
            stream: stream.clone(),
            wide: self.group.group_wide()?.clone(),
            user,
            floor: member.floor,
            joined: (member.joined_at, member.joined),
            due: Due::at_floor(&self.group.tenure.chain, id, member.floor),
        })
    }

    /// The streams that `user` may see: the group-wide one, and then their circles in the order in
    /// which they entered them. Only format 1 let a member be in more than a snapshot lists.
    pub fn grants(&self, user: PublicKey) -> Vec<Grant> {
        let grant = |stream: &StreamId| self.grant(user, *stream);
        let mut circles = Vec::from_iter(self.group.circles_of(&user).iter().filter_map(grant));
        circles.sort_by_key(|grant| grant.joined.0);
        let streams = grant(&self.group.id().group.stream()).into_iter().chain(circles);
        streams.take(SNAPSHOT_STREAMS_MAX).collect()
    }

    /// The same, and then those of `channels` that exist.
    pub fn grants_with(&self, user: PublicKey, channels: &[StreamId]) -> Vec<Grant> {
        let channels = channels.iter().filter_map(|channel| self.grant(user, *channel));
        self.grants(user).into_iter().chain(channels).take(SNAPSHOT_STREAMS_MAX).collect()
    }

    /// What a home is told of all that `user` may see.
    pub fn terms(&self, user: PublicKey) -> Vec<guildhall_trunk::Grant> {
        let wide = self.group.group_wide().filter(|_| self.group.has_channels());
        let channels = wide.and_then(|wide| {
            let row = wide.state().roster.get(&user)?;
            let (stream, joined) =
                (guildhall_trunk::Grant::CHANNELS, row.joined.max(row.demoted.unwrap_or(0)));
            Some(guildhall_trunk::Grant { stream, floor: row.joined, joined, size: wide.size() })
        });
        self.grants(user).iter().map(Grant::terms).chain(channels).collect()
    }

    /// A page of the offers that `user` can accept. It is all that they see of those circles.
    pub fn offers(&self, user: PublicKey, after: StreamId) -> Vec<Offer> {
        let offer = |circle| {
            let state = self.group.streams.get(&circle)?.state();
            let Invite { expires, origin, .. } =
                self.group.standing_offer(circle, &user, self.time)?;
            Some(Offer { circle, name: state.settings.name.clone(), maker: origin?.maker, expires })
        };
        self.group.circles.offering(user, after).filter_map(offer).take(OFFERS_MAX).collect()
    }

    /// See [`Offer::digest`]. There is none if `user` has no offer.
    pub fn offers_digest(&self, user: PublicKey) -> Option<Hash> {
        let offers = self.offers(user, StreamId::ZERO);
        (!offers.is_empty()).then(|| Offer::digest(&offers))
    }

    /// Whether this is a join to the group that names a live invite. Signatures are not checked.
    pub fn is_invited(&self, Addressed { stream, entry }: &Addressed) -> bool {
        let Content::Join { invite, .. } = &entry.content else { return false };
        *stream == self.group.id().group.stream()
            && self
                .group
                .group_wide()
                .is_some_and(|held| held.state().live_invite(invite, self.time).is_some())
    }

    /// Whether the server `relay`, if there is one, may be sent what `user` may see. This server's
    /// own fronts may, since direct users come through them.
    pub fn check_relay(&self, user: PublicKey, relay: Option<PublicKey>) -> Result<(), Refusal> {
        let foreign = relay.is_some()
            && relay != self.group.tenure.chain.tenure(self.group.id().number).map(|it| it.server)
            && self.group.member(&user).is_some_and(|member| member.profile.home != relay);
        if foreign { Err(Refusal::WrongHome) } else { Ok(()) }
    }
}

impl Grant {
    pub fn stream(&self) -> StreamId {
        self.stream.tip().stream()
    }

    /// The grant as a home is told it.
    pub fn terms(&self) -> guildhall_trunk::Grant {
        let (floor, joined, size) = (self.floor, self.joined.1, self.stream.size());
        guildhall_trunk::Grant { stream: self.stream(), floor, joined, size }
    }

    pub fn head(&self) -> Head {
        Head {
            stream: self.stream(),
            position: self.stream.size() - 1,
            id: self.stream.tip().previous(),
        }
    }

    /// Where the user's first stay began, or their floor, if they may read one before the present.
    pub fn earlier_stay(&self) -> Option<(StreamId, u64)> {
        let first = self.stream.first_stay(&self.user)?.max(self.floor);
        (first < self.joined.1).then(|| (self.stream(), first))
    }

    /// The least that the stream adds to a snapshot.
    pub fn state_bytes_min(&self) -> usize {
        /// Its head, the user's row, and the roots in its header or page.
        const FIXED_BYTES: usize = 256;
        FIXED_BYTES + self.stream.settings_bytes() + 3 * self.stream.state().settings.keys.len()
    }

    /// The hash of the stream's settings.
    pub fn settings_digest(&self) -> Hash {
        self.stream.tip().roots().settings
    }

    /// In a channel that shows a member only what follows their join: the index of that join.
    pub fn hidden_before(&self) -> Option<u64> {
        (self.stream().channel_policy() == Some(Policy::SinceJoin)).then_some(self.joined.1)
    }

    fn floor(&self, reader: &Reader<'_>) -> Result<u64, ReadError> {
        self.hidden_before().map_or(Ok(self.floor), |joined| reader.first_citing(joined))
    }

    /// The proof of a channel's `floor`, unless its head is proof enough.
    fn below_floor(
        &self,
        reader: &Reader<'_>,
        floor: u64,
    ) -> Result<Option<Box<BelowFloor>>, ReadError> {
        if self.hidden_before().is_none() || !(1..self.stream.size()).contains(&floor) {
            return Ok(None);
        }
        let (commit, roots) = (reader.inclusion(floor - 1)?, reader.opening(floor)?.roots);
        Ok(Some(Box::new(BelowFloor { commit, roots })))
    }

    /// The stream's part of an answer, with no commits.
    pub fn bare(&self, archive: &Archive) -> Result<StreamSnapshot, ReadError> {
        let part = self.snapshot(archive, Reach::Bulk, None, false, 0)?;
        Ok(StreamSnapshot { warrants: Vec::new(), ..part })
    }

    /// The stream, to a reader who starts at `position`, if that is readable or just past the head.
    /// It leaves [`Self::hidden_before`] to the caller.
    pub fn starting_at(&self, position: u64) -> Option<Arc<Stream>> {
        (self.floor..=self.stream.size()).contains(&position).then(|| self.stream.clone())
    }

    /// The stream's part of a snapshot, with a page of at most about `page_bytes`.
    pub fn snapshot(
        &self,
        archive: &Archive,
        reach: Reach,
        want: Option<&Want>,
        is_open: bool,
        page_bytes: usize,
    ) -> Result<StreamSnapshot, ReadError> {
        let (stream, state) = (&self.stream, self.stream.state());
        let reader = Reader::new(stream, archive, reach);
        let floor = self.floor(&reader)?;
        let known = want
            .and_then(|want| want.known)
            .filter(|known| (floor..stream.size() - 1).contains(known));
        let page = want.map(|want| reader.page(want.window, floor, page_bytes));
        let page = page.transpose()?.flatten();
        let end = page.as_ref().map(|page| page.positions().end);
        let (header, roots) = (*stream.head(), *stream.tip().roots());
        let peaks = (!is_open || end != Some(stream.size())).then(|| reader.head_peaks());
        let with_seal = is_open && Want::needs_seal(want, stream.tip().is_group_wide());
        Ok(StreamSnapshot {
            head: peaks.transpose()?.map(|peaks| HeadProof { header, peaks, roots }),
            settings: state.settings.clone(),
            membership: state.roster.prove(&self.user),
            seal: state
                .settings
                .seal
                .filter(|seal| with_seal && *seal >= floor)
                .map(|seal| reader.landmark(seal))
                .transpose()?,
            known: known.map(|known| reader.inclusion(known)).transpose()?,
            warrants: self.warrants(&reader, page.as_ref())?,
            below_floor: self.below_floor(&reader, floor)?,
            page,
        })
    }

    /// These are the only entries that a reader is shown from below their floor, but for seals.
    fn warrants(&self, reader: &Reader<'_>, page: Option<&Page>) -> Result<Vec<Entry>, ReadError> {
        reader.warrants(
            (self.due, &self.wide),
            page.into_iter().flat_map(Page::all_slots),
            self.stream.size(),
        )
    }

    /// The answer to a read, for a home that holds `runs`. See [`Reader::page_with_blanks`].
    pub fn page(
        &self,
        archive: &Archive,
        want: Want,
        page_bytes: usize,
        runs: &[Positions],
    ) -> Result<(StreamSnapshot, Blanks), ReadError> {
        let bare = Want { window: Window::NONE, ..want };
        let part = self.snapshot(archive, Reach::Bulk, Some(&bare), false, 0)?;
        // Members who return together all want the same few messages, each from a block of its own.
        let reach = if want.window.skips() { Reach::Disk } else { Reach::Bulk };
        let reader = Reader::new(&self.stream, archive, reach);
        let (page, blanks) =
            reader.page_with_blanks(want.window, self.floor(&reader)?, page_bytes, runs)?.unzip();
        let warrants = self.warrants(&reader, page.as_ref())?;
        Ok((StreamSnapshot { page, warrants, ..part }, blanks.unwrap_or_default()))
    }

    /// The answer to a read that also asks for the rows of `users`.
    pub fn members(
        &self,
        archive: &Archive,
        (want, users): (Want, &[PublicKey]),
        page_bytes: usize,
    ) -> Result<StreamSnapshot, ReadError> {
        let membership = self.stream.state().roster.prove_each(users.iter().chain([&self.user]));
        Ok(StreamSnapshot { membership, ..self.page(archive, want, page_bytes, &[])?.0 })
    }

    /// The entry that ended `tenure`, or else the creation of a circle that began after it. One from
    /// below the floor shows how long the stream was, so it is only for one who `has_head` of that tenure's,
    /// or first came under it.
    pub fn seal(
        &self,
        archive: &Archive,
        tenure: u32,
        has_head: bool,
    ) -> Result<Option<Entry>, ReadError> {
        let reader = Reader::new(&self.stream, archive, Reach::Bulk);
        let Some(seal) = reader.seal_of(tenure)? else {
            if !self.due.shows_creation() || tenure >= self.stream.tip().tenure() {
                return Ok(None);
            }
            return Ok(reader
                .slot(0)?
                .entry()
                .map(|it| it.stripped().unwrap_or_else(|| it.clone())));
        };
        if !has_head && seal < self.floor(&reader)? {
            // A client may have dropped the statement.
            let entered = if self.stream().is_channel() { &self.wide } else { &self.stream };
            let reader = Reader::new(entered, archive, Reach::Bulk);
            let first_stay = entered.first_stay(&self.user).map(|it| reader.header(it));
            if first_stay.transpose()?.is_none_or(|it| it.tenure != tenure) {
                return Ok(None);
            }
        }
        Ok(reader.slot(seal)?.entry().cloned())
    }

    /// The answer to [`guildhall_protocol::Operation::Own`]. It shows only what the user signed.
    pub fn own(&self, archive: &Archive, from: u64) -> Result<Vec<(u64, Hash)>, ReadError> {
        let [start, end] =
            [from, from.saturating_add(OWN_SLOTS as u64)].map(|it| it.min(self.stream.size()));
        let (mut own, mut indexes) = (Vec::new(), start..end);
        for piece in Reader::new(&self.stream, archive, Reach::Bulk).bare_pieces(start..end) {
            for (slot, index) in piece?.iter().zip(&mut indexes) {
                let slot = slot.or(Err(ReadError::Unreadable))?;
                let entry =
                    slot.entry().filter(|it| it.author == self.user && it.is_authors_text());
                own.extend(entry.map(|entry| (index, entry.salt_hash())));
            }
        }
        Ok(own)
    }

    pub fn listing(
        &self,
        statement: Signed<Statement>,
        map: MapName,
        from: Hash,
        rows: u32,
    ) -> Frame {
        let state = self.stream.state();
        let (rows, through) = match map {
            MapName::Roster => wrap(state.roster.prove_from(from, rows), Listing::Roster),
            MapName::Bans => wrap(state.bans.prove_from(from, rows), Listing::Bans),
            MapName::Invites => wrap(state.invites.prove_from(from, rows), Listing::Invites),
            MapName::Timeouts => wrap(state.timeouts.prove_from(from, rows), Listing::Timeouts),
            MapName::Channels => {
                wrap(state.channels.rows.prove_from(from, rows), Listing::Channels)
            }
        };
        Frame::Listing {
            statement,
            header: *self.stream.head(),
            roots: *self.stream.tip().roots(),
            through,
            rows,
        }
    }
}

fn wrap<P>((proof, through): (P, Hash), listing: fn(P) -> Listing) -> (Listing, Hash) {
    (listing(proof), through)
}
