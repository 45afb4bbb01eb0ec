//! Holding invites back, and clearing up after many people at once.
//!
//! Who came by an invite and who wrote what are read from verified history, so the authority keeps
//! no index for it, and people who have left are found like any others.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use guildhall_protocol::limits::{PURGE_POSITIONS_MAX, PURGE_RANGES_MAX, READS_MAX};
use guildhall_protocol::verify::{Commit, Receipt, VerifiedStream};
use guildhall_protocol::{
    Class, Content, Entry, Positions, PublicKey, Refusal, Role, Setting, StreamId, Time, Window,
};

use crate::error::refused;
use crate::{Error, Group};

/// Entries in each request of a bulk write. Bans are committed four at a time, so a full request of
/// them would be long in answering.
const REQUEST_ENTRIES: usize = 64;
/// Entries under way at once.
const WAVE_ENTRIES: usize = 8 * REQUEST_ENTRIES;
/// Streams that are cleared side by side. A group may have a thousand channels, most of them short.
pub(crate) const STREAMS_AT_ONCE: usize = READS_MAX / 4;

/// Everyone who has joined a stream by one invite since some time, unless they now have a role there.
#[derive(Clone, Debug)]
pub struct Raid {
    /// The stream of the invite.
    pub stream: StreamId,
    /// The invite's public half. It may have been revoked or used up.
    pub invite: PublicKey,
    /// By the authority's clock: see [`Group::time`].
    pub since: Time,
    /// Those who are known to be no raiders.
    pub spared: BTreeSet<PublicKey>,
}

/// One of a [`Raid`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raider {
    /// As they joined, unless that has been purged.
    pub name: String,
    /// Whether they are banned already. For the group's owner a moderator's ban does not count, since
    /// it leaves their circles waiting.
    pub is_banned: bool,
}

/// What [`Group::clear_raid`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cleared {
    /// How many it banned.
    pub banned: usize,
    /// How many messages and names it purged.
    pub purged: usize,
    /// The user's circles that it left alone, since they are no moderator there.
    pub unmoderated: Vec<StreamId>,
    /// The raiders whom the user may not ban, such as the owner of one of their circles.
    pub unbanned: Vec<PublicKey>,
    /// The streams in which the user may not purge all of it.
    pub unpurged: Vec<StreamId>,
    /// Their commits whose text [no purge can take](Entry::has_lasting_text).
    pub lasting: Vec<(StreamId, u64)>,
    /// The streams in which more of it may lie below the user's floor.
    pub unseen: Vec<StreamId>,
}

/// What some authors have left in a stream.
#[derive(Default)]
struct Traces {
    /// Positions, each with whether it holds a message.
    texts: Vec<(u64, bool)>,
    lasting: Vec<(StreamId, u64)>,
    /// What removes the application keys that still have their values.
    unsettings: Vec<Content>,
    /// See [`Start::is_cut`].
    is_cut: bool,
    /// All of them first entered the stream after the user last did, so no floor hides anything of theirs.
    are_newer: bool,
}

/// Where a stream is read from, to see all since some time.
struct Start {
    position: u64,
    /// Commits since then may lie below the user's floor.
    is_cut: bool,
}

impl Group {
    /// Has the invite whose public half is `key` admit nobody for now, or admit again.
    pub async fn pause_invite(
        &self,
        stream: StreamId,
        key: PublicKey,
        is_paused: bool,
    ) -> Result<Receipt, Error> {
        self.write(stream, Content::PauseInvite { key, is_paused }).await
    }

    /// Sets how many that invite admits in a minute, or lifts the limit.
    pub async fn rate_invite(
        &self,
        stream: StreamId,
        key: PublicKey,
        per_minute: Option<u32>,
    ) -> Result<Receipt, Error> {
        self.write(stream, Content::RateInvite { key, per_minute }).await
    }

    /// Whom [`Self::clear_raid`] would take for raiders. It finds no join below the user's floor.
    pub async fn raiders(&self, raid: &Raid) -> Result<BTreeMap<PublicKey, Raider>, Error> {
        let (mut raiders, mut trusted) = (BTreeMap::new(), BTreeSet::new());
        let role = self.read(raid.stream, Window::NONE).await?.stream.member().role;
        let is_owner = role == Role::Owner && raid.stream == self.id().stream();
        let owner = is_owner.then(|| self.client().user());
        let note = |_, entry: &Entry| {
            entry.removes().map(|user| trusted.remove(&user));
            match entry.content {
                Content::Join { invite, ref profile, .. } if invite == raid.invite => {
                    raiders.insert(
                        entry.author,
                        Raider { name: profile.name.clone(), is_banned: false },
                    );
                }
                Content::Ban { user } | Content::Unban { user } => {
                    let counts = owner.is_none_or(|owner| owner == entry.author);
                    let is_banned = entry.removes().is_some();
                    raiders
                        .entry(user)
                        .and_modify(|it| it.is_banned = is_banned && (counts || it.is_banned));
                }
                Content::SetRole { user, role: Role::Member } => _ = trusted.remove(&user),
                Content::SetRole { user, .. } | Content::PassOwnership { user, .. } => {
                    _ = trusted.insert(user)
                }
                _ => {}
            }
        };
        self.scan(raid.stream, raid.since, note).await?;
        raiders.retain(|user, _| !trusted.contains(user) && !raid.spared.contains(user));
        Ok(raiders)
    }

    /// Pauses the invite, bans its [raiders](Self::raiders), and purges their messages and names
    /// since that time. For a raid on the group it also purges in every channel, and each circle that the user
    /// moderates. It goes on past what the user may not do, and names that.
    /// After an error it can be repeated, and does what is left.
    pub async fn clear_raid(&self, raid: &Raid) -> Result<Cleared, Error> {
        match self.pause_invite(raid.stream, raid.invite, true).await {
            // Only a moderator is told that it is gone, and it then admits nobody.
            Ok(_) | Err(Error::Refused(Refusal::NoSuchTarget)) => {}
            Err(error) => return Err(error),
        }
        self.remove_raiders(raid).await.map_err(Error::after_change)
    }

    async fn remove_raiders(&self, raid: &Raid) -> Result<Cleared, Error> {
        let raiders = self.raiders(raid).await?;
        let unbanned = raiders.iter().filter(|(_, raider)| !raider.is_banned);
        let bans = Vec::from_iter(unbanned.map(|(&user, _)| Content::Ban { user }));
        let refused = self.write_allowed(raid.stream, &bans, is_beyond_rights).await?;
        let unbanned = Vec::from_iter(refused.iter().filter_map(Entry::removes));
        // They wrote until they were banned, so the history is read again.
        let (snapshot, is_group) = (self.snapshot().await?, raid.stream == self.id().stream());
        let streams = self.all_streams(&snapshot).await?;
        let (mut moderated, mut unmoderated) = (Vec::new(), Vec::new());
        for (stream, role) in streams.into_iter().filter(|it| is_group || it.0 == raid.stream) {
            if role == Role::Member { &mut unmoderated } else { &mut moderated }.push(stream);
        }
        let raiders = (&raiders.into_keys().collect(), raid.since);
        let mut cleared = self.clear_streams(&moderated, raiders, is_beyond_rights).await?;
        for &circle in &unmoderated {
            let Traces { texts, .. } = self.traces_of(circle, raiders.0, raid.since).await?;
            cleared.unpurged.extend(texts.first().map(|_| circle));
        }
        // Raiders whose joins are hidden were not found at all.
        if !cleared.unseen.contains(&raid.stream)
            && self.start_since(raid.stream, raid.since).await?.is_cut
        {
            cleared.unseen.push(raid.stream);
        }
        Ok(Cleared { banned: bans.len() - unbanned.len(), unbanned, unmoderated, ..cleared })
    }

    /// Purges the messages and names of `authors` from the time `since` and the user's floor on, and
    /// says how many. It removes the application keys that they set last. After an error it can be repeated.
    /// For the group-wide stream it does so in every channel too.
    pub async fn purge_authors(
        &self,
        stream: StreamId,
        authors: &BTreeSet<PublicKey>,
        since: Time,
    ) -> Result<usize, Error> {
        Ok(self.clear_authors(stream, authors, since).await?.purged)
    }

    /// The same, and it also names what lasts, and where it could not look.
    pub async fn clear_authors(
        &self,
        stream: StreamId,
        authors: &BTreeSet<PublicKey>,
        since: Time,
    ) -> Result<Cleared, Error> {
        self.clear_streams(&self.with_channels(stream).await?, (authors, since), |_| false).await
    }

    /// It ends with the first few streams among which one fails.
    async fn clear_streams(
        &self,
        streams: &[StreamId],
        (authors, since): (&BTreeSet<PublicKey>, Time),
        is_passed_over: fn(Refusal) -> bool,
    ) -> Result<Cleared, Error> {
        let clear = |&stream: &StreamId| async move {
            let traces = self.traces_of(stream, authors, since).await?;
            let contents = [purges(&traces.texts), traces.unsettings.clone()].concat();
            let refused = self.write_allowed(stream, &contents, is_passed_over).await?;
            let left = refused.iter().flat_map(|it| it.content.named().into_owned()).flatten();
            Ok::<_, Error>((stream, traces.texts.len() - left.count(), traces, refused.is_empty()))
        };
        let (mut cleared, wide, mut are_newer) = (Cleared::default(), self.id().stream(), None);
        for some in streams.chunks(STREAMS_AT_ONCE) {
            let mut failure = None;
            for outcome in join_all(Vec::from_iter(some.iter().map(clear))).await {
                match outcome {
                    Ok((stream, purged, traces, is_whole)) => {
                        cleared.purged += purged;
                        cleared.lasting.extend(traces.lasting);
                        cleared.unpurged.extend((!is_whole).then_some(stream));
                        cleared
                            .unseen
                            .extend((traces.is_cut && !traces.are_newer).then_some(stream));
                        are_newer = are_newer.or((stream == wide).then_some(traces.are_newer));
                    }
                    Err(error) => {
                        failure = failure.filter(|it: &Error| !it.is_refusal()).or(Some(error))
                    }
                }
            }
            if let Some(error) = failure {
                return Err(error.after_changes(cleared.purged));
            }
        }
        // People enter a channel by entering the group.
        if are_newer.is_none() && cleared.unseen.iter().any(StreamId::is_channel) {
            let traces = self.traces_of(wide, authors, since).await;
            are_newer = Some(traces.map_err(|it| it.after_changes(cleared.purged))?.are_newer);
        }
        cleared.unseen.retain(|it| !it.is_channel() || are_newer != Some(true));
        Ok(cleared)
    }

    async fn traces_of(
        &self,
        stream: StreamId,
        authors: &BTreeSet<PublicKey>,
        since: Time,
    ) -> Result<Traces, Error> {
        let (mut traces, mut keys) = (Traces::default(), BTreeSet::new());
        let (user, mut newer) = (self.client().user(), BTreeSet::new());
        let note = |position, entry: &Entry| {
            let is_theirs = authors.contains(&entry.author);
            match entry.admits() {
                Some(it) if it == user => newer.clear(),
                Some(it) if is_theirs && entry.annex.turn == Some(0) => _ = newer.insert(it),
                _ => {}
            }
            if is_theirs && entry.is_authors_text() {
                traces.texts.push((position, entry.content.class() == Class::Message));
            } else if is_theirs && entry.has_lasting_text() {
                traces.lasting.push((stream, position));
            }
            if let Content::Set(Setting::Key { name, value }) = &entry.content {
                keys.remove(name);
                keys.extend((is_theirs && value.is_some()).then(|| name.clone()));
            }
        };
        let Start { position, is_cut } = self.start_since(stream, since).await?;
        self.scan_from(stream, position, note).await?;
        let unset = |name| Content::Set(Setting::Key { name, value: None });
        let (unsettings, are_newer) = (keys.into_iter().map(unset).collect(), newer == *authors);
        Ok(Traces { unsettings, is_cut, are_newer, ..traces })
    }

    async fn start_since(&self, stream: StreamId, since: Time) -> Result<Start, Error> {
        let shown = self.read(stream, Window::NONE).await?.stream;
        let position = self.position_at(&shown, since).await?;
        // A channel's first commit is the authority's.
        let is_cut = shown.indexes().start.0 > u64::from(stream.is_channel())
            && position == shown.readable().start
            && since <= shown.member().joined_at.min(shown.header().time);
        Ok(Start { position, is_cut })
    }

    /// Shows `each` every readable entry from the time `since` to the head, in order, with its position.
    pub async fn scan(
        &self,
        stream: StreamId,
        since: Time,
        each: impl FnMut(u64, &Entry),
    ) -> Result<(), Error> {
        self.scan_from(stream, self.start_since(stream, since).await?.position, each).await
    }

    async fn scan_from(
        &self,
        stream: StreamId,
        start: u64,
        mut each: impl FnMut(u64, &Entry),
    ) -> Result<(), Error> {
        let pages = self
            .export(stream, start..u64::MAX, READS_MAX / 2, std::convert::identity::<Vec<Commit>>)
            .await?;
        let mut pages = pin!(pages);
        while let Some(page) = pages.try_next().await? {
            for commit in &page {
                commit.entry().inspect(|entry| each(commit.position(), entry));
            }
        }
        Ok(())
    }

    /// That of the first readable commit from `time` on. A stream's time never falls.
    pub(crate) async fn position_at(
        &self,
        shown: &VerifiedStream,
        time: Time,
    ) -> Result<u64, Error> {
        let (stream, mut left) = (shown.id(), shown.indexes());
        // Most often it is the first, or there is none.
        if shown.header().time < time {
            left.start = left.end;
        }
        let mut start = left.start;
        while time > 0 && !left.is_empty() {
            let page =
                self.read_indexes(stream, Window::From { start: start.0, count: 1 }).await?.page;
            match page.first().is_some_and(|commit| commit.header().time < time) {
                true => left.start = start + 1,
                false => left.end = start,
            }
            start = left.start.midpoint(left.end);
        }
        Ok(shown.numbering().position(left.start))
    }

    /// Commits any number of entries that take no turn, roughly in their order. It ends with the
    /// first wave in which one fails.
    pub(crate) async fn write_all(
        &self,
        stream: StreamId,
        contents: &[Content],
    ) -> Result<(), Error> {
        self.write_allowed(stream, contents, |_| false).await.map(drop)
    }

    /// The same, but it goes on past the refusals that `is_passed_over`, and returns their entries.
    async fn write_allowed(
        &self,
        stream: StreamId,
        contents: &[Content],
        is_passed_over: fn(Refusal) -> bool,
    ) -> Result<Vec<Entry>, Error> {
        let mut passed_over = Vec::new();
        for (done, wave) in contents.chunks(WAVE_ENTRIES).enumerate() {
            let write = |some| self.write_some(stream, some, is_passed_over);
            let mut results = join_all(wave.chunks(REQUEST_ENTRIES).map(write)).await;
            results.iter_mut().flatten().for_each(|some| passed_over.append(some));
            Error::of_all(results).map_err(|it| it.after_changes(done))?;
        }
        Ok(passed_over)
    }

    async fn write_some(
        &self,
        stream: StreamId,
        contents: &[Content],
        is_passed_over: fn(Refusal) -> bool,
    ) -> Result<Vec<Entry>, Error> {
        let entries = try_join_all(contents.iter().map(|it| self.sign(stream, it.clone()))).await?;
        let verdicts = self.submit(entries.clone()).await?;
        let (passed_over, rest): (Vec<_>, Vec<_>) = (entries.iter().zip(verdicts.results()))
            .partition(|(_, result)| result.is_err_and(is_passed_over));
        Error::of_all(rest.iter().map(|(entry, result)| result.map_err(|it| refused(entry, it))))?;
        Ok(passed_over.iter().map(|(sent, _)| sent.entry.clone()).collect())
    }
}

/// Whether only someone of a higher role could have written it.
fn is_beyond_rights(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::Guarded | Refusal::NotAllowed)
}

/// Purges of a moderator's size for ascending positions, each with whether it holds a message. A
/// name is named singly, so that it goes although it is in use. The newest come first, since a
/// guarded stream may refuse the oldest.
fn purges(texts: &[(u64, bool)]) -> Vec<Content> {
    let purge = |ranges: &[Positions]| Content::Purge { ranges: ranges.to_vec() };
    let of_some = |texts: &[(u64, bool)]| {
        let runs = texts.chunk_by(|earlier, later| earlier.1 && *later == (earlier.0 + 1, true));
        let ranges = Vec::from_iter(runs.map(|run| run[0].0..run[0].0 + run.len() as u64));
        Vec::from_iter(ranges.rchunks(PURGE_RANGES_MAX).map(purge))
    };
    texts.rchunks(PURGE_POSITIONS_MAX as usize).flat_map(of_some).collect()
}

#[test]
fn purges_take_exactly_the_texts_and_each_is_within_a_moderators_rights() {
    let scattered = (0..3000).step_by(2).map(|position| (position, true));
    let texts = Vec::from_iter(scattered.chain((3000..6000).map(|at| (at, at != 4000))));
    let all = purges(&texts);
    assert!(all.iter().all(|purge| purge.check_size().is_ok() && !purge.erases_much()));
    let purged = all.iter().rev().flat_map(|purge| purge.named().into_owned()).flatten();
    assert!(purged.eq(texts.iter().map(|(position, _)| *position)));
    assert!(all.iter().any(|purge| purge.named_singly().contains(&4000)) && all.len() < 12);
}
