//! Purges and retractions are the only writes that are repeated unasked, since nothing reverses them.

use std::sync::Arc;

use futures::future::{BoxFuture, RemoteHandle};
use futures::{FutureExt, StreamExt, stream};
use guildhall_protocol::limits::{PAGE_SLOTS_MAX, READS_MAX};
use guildhall_protocol::verify::{Commit, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{Addressed, Class, Content, Entry, Hash, Refusal, Role, StreamId, Window};

use crate::courier::{Courier, Scope};
use crate::group::Knowledge;
use crate::parallel::spawn;
use crate::record::Erased;
use crate::record::item::UNSIGNED;
use crate::{Direction, Error, Group};

/// Ranges of a purge that lie closer together are read as one.
const SPAN_GAP_MAX: u64 = 16;

impl Group {
    /// Whether the chain has a loss, or a branch that had one was given up in this run.
    pub(crate) fn has_met_loss(&self) -> bool {
        self.chain().is_some_and(|it| it.current().loss > 0) || self.reader().breaks > 0
    }

    /// Repeats the erasures that a loss has undone, if there are any. Boxed, since few calls find any.
    pub(crate) fn repeat_erasures(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async {
            if (Courier { group: self, scope: Scope::Erasures }).work() == 0 {
                return Ok(());
            }
            let group = self.clone();
            let job = async move { Box::pin(group.run_rounds(Scope::Erasures)).await.map(drop) };
            let outcome = self.repeats().take(self.client().options().time_limit, job).await;
            // The caller's own write has not left.
            outcome.map_err(Error::cause)
        })
    }

    /// The same, and those that `snapshot` gives a reason for. A failure leaves them for the next.
    pub(crate) fn review_erasures<'a>(
        &'a self,
        snapshot: &'a VerifiedSnapshot,
    ) -> BoxFuture<'a, ()> {
        Box::pin(async {
            self.writes().erased.trim(snapshot.time());
            let channels = self.read_unfollowed(snapshot).await.unwrap_or_default();
            for shown in snapshot.streams().iter().chain(&channels) {
                self.revive_erasures(shown.id(), shown.stored_member().role);
            }
            let _ = self.repeat_erasures().await;
            for shown in snapshot.streams().iter().chain(&channels) {
                let _ = self.search_erased(shown).await;
            }
            let _ = self.repeat_erasures().await;
        })
    }

    /// The same beside a session, which need not wait for it.
    pub(crate) fn review_erasures_aside(
        &self,
        snapshot: Arc<VerifiedSnapshot>,
    ) -> Option<RemoteHandle<()>> {
        let group = self.clone();
        self.has_met_loss().then(|| spawn(async move { group.review_erasures(&snapshot).await }))
    }

    /// Reads the channels that `snapshot` lacks, if a loss may have changed what the user did there.
    pub(crate) async fn read_unfollowed(
        &self,
        snapshot: &VerifiedSnapshot,
    ) -> Result<Vec<VerifiedStream>, Error> {
        let mut wanted = self.with_record(|record, sight| record.in_doubt(sight));
        {
            let Knowledge { reader, writes, .. } = &*self.knowledge();
            wanted.extend(writes.erased.streams().filter(|it| {
                writes.erased.search_start(*it, &reader.losses.numbering(*it)).is_some()
            }));
        }
        let mut channels = Vec::new();
        let is_member = !snapshot.streams().is_empty();
        for stream in wanted.into_iter().filter(|it| is_member && snapshot.stream(*it).is_none()) {
            channels.extend(self.read_channel(stream).await?);
        }
        Ok(channels)
    }

    /// `None` unless it is a channel that the user can read.
    pub(crate) async fn read_channel(
        &self,
        stream: StreamId,
    ) -> Result<Option<VerifiedStream>, Error> {
        if !stream.is_channel() {
            return Ok(None);
        }
        match self.read(stream, Window::NONE).await {
            Err(Error::Refused(Refusal::NoAccess)) => Ok(None),
            reading => Ok(Some(reading?.stream)),
        }
    }

    /// Has the erasures be due again that were refused for want of what the user has now.
    fn revive_erasures(&self, stream: StreamId, role: Role) -> bool {
        self.with_record(|record, sight| {
            let mut thwarted = record.thwarted(stream, sight);
            thwarted.retain(|it| {
                role != Role::Member || matches!(it.meant(), Some(Content::Retract { .. }))
            });
            thwarted.iter().for_each(|item| record.change(item, |it| it.judged = None));
            !thwarted.is_empty()
        })
    }

    /// Reads what is new in a stream where an erased text may have come back.
    async fn search_erased(&self, shown: &VerifiedStream) -> Result<(), Error> {
        let (stream, numbering, end) = (shown.id(), shown.numbering(), shown.readable().end);
        let breaks = self.reader().breaks;
        let Some(start) = self.writes().erased.search_start(stream, numbering) else {
            return Ok(());
        };
        let mut pages =
            self.pages(stream, start..end, Direction::Forwards, PAGE_SLOTS_MAX).of_messages();
        while let Some(page) = pages.next().await? {
            self.note_commits(breaks, &page);
        }
        self.writes().erased.note_search(stream, numbering, end);
        Ok(())
    }

    /// Shows the record `commits`, which were read after so many `breaks`. Says whether they call for erasures.
    pub(crate) fn note_commits(&self, breaks: u64, commits: &[Commit]) -> bool {
        let (user, mut has_work) = (self.client().user(), false);
        let mut returned = Vec::new();
        {
            let Knowledge { finder, reader, writes } = &mut *self.knowledge();
            let chain = finder.directory.chain.as_deref().filter(|_| reader.breaks == breaks);
            for commit in commits {
                writes.record.note_commit(user, commit, chain);
                returned.extend(writes.erased.erasure_of(user, commit).map(|it| (commit, it)));
            }
        }
        for (commit, content) in returned {
            let draft = self.sign_until(commit.header().stream, content, UNSIGNED, None);
            has_work |= self.writes().record.erase_again(draft, commit.position());
        }
        for commit in commits {
            let role = match commit.entry() {
                Some(&Entry { content: Content::SetRole { user: it, role }, .. }) if it == user => {
                    role
                }
                Some(entry) if entry.admits() == Some(user) => Role::Member,
                _ => continue,
            };
            has_work |= self.revive_erasures(commit.header().stream, role);
        }
        has_work
    }

    /// The user's wish is enough, whatever becomes of a retraction.
    pub(crate) fn note_retracted(&self, Addressed { stream, entry }: &Addressed) {
        if let Content::Retract { position, salt_hash } = entry.content {
            self.note_erased(
                *stream,
                vec![(Entry::author_hash(entry.author, salt_hash), position)],
            );
        }
    }

    fn note_erased(&self, stream: StreamId, texts: Vec<(Hash, u64)>) {
        let (numbering, now) = ({ self.reader().losses.numbering(stream) }, self.guess_time());
        self.writes().erased.add((stream, numbering), texts, now);
    }

    /// Reads which messages the purges among `committed` have taken, the newest first. All share one
    /// room and one time limit. They are saved even if that fails.
    pub(crate) fn note_purged<'a>(&'a self, committed: &[&Addressed]) -> BoxFuture<'a, ()> {
        let mut named = Vec::new();
        for Addressed { stream, entry } in committed {
            if let Content::Purge { ranges } = &entry.content {
                named.extend(ranges.iter().map(|range| (*stream, range.clone())));
            }
        }
        named.sort_by_key(|(stream, range)| (*stream, range.start));
        let mut spans = named.clone();
        spans.dedup_by(|(stream, range), (of, last)| {
            let is_near = stream == of && range.start.saturating_sub(last.end) < SPAN_GAP_MAX;
            last.end = if is_near { last.end.max(range.end) } else { last.end };
            is_near
        });
        let (mut room, mut reads) = (Erased::TEXTS_MAX as u64, Vec::new());
        while let Some((stream, range)) = spans.pop().filter(|_| room > 0) {
            let count = (range.end - range.start).min(room) as u32;
            room -= u64::from(count);
            let mut pages = self.pages(stream, range, Direction::Backwards, count).of_messages();
            let read = async move {
                let mut all = Vec::new();
                while all.len() < count as usize
                    && let Ok(Some(page)) = pages.next().await
                {
                    all.extend(page);
                }
                (stream, all)
            };
            reads.push(read.boxed());
        }
        let reading = async move {
            let mut pages = stream::iter(reads).buffered(READS_MAX / 2);
            while let Some((stream, page)) = pages.next().await {
                let is_named = |at| named.iter().any(|(of, it)| *of == stream && it.contains(&at));
                let messages = page
                    .iter()
                    .filter(|it| it.header().class == Class::Message && is_named(it.position()));
                self.note_erased(
                    stream,
                    messages.map(|it| (it.header().author, it.position())).collect(),
                );
            }
        };
        Box::pin(tokio::time::timeout(self.client().options().outage_limit, reading).map(drop))
    }
}
