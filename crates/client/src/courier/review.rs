//! Finding out what became of the writes that have left, before any leaves again.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::{VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{Content, Hash, StreamId, Window};

use super::Courier;
use crate::read::open::Opener;
use crate::record::kinds::Kind;
use crate::record::rules::{Fate, Step};
use crate::record::{Outgoing, Status};
use crate::{Direction, Error};

/// What a round may rely on.
#[derive(Default)]
pub(super) struct Review {
    /// The reader's. It all holds only until the next.
    pub breaks: u64,
    pub has_snapshot: bool,
    /// The author hashes of the writes that were searched for.
    searched: BTreeSet<Hash>,
    /// Those of the writes that leave for the first time.
    pub fresh: BTreeSet<Hash>,
    pub failure: Option<Error>,
}

impl Review {
    pub fn allows(&self, item: &Outgoing) -> bool {
        !item.is_moot && (item.landings.is_empty() || self.searched.contains(&item.author_hash))
    }
}

fn has_left(item: &Outgoing) -> bool {
    item.is_signed() || !item.landings.is_empty()
}

/// Whether the user may read all that follows `head`.
fn shows(stream: &VerifiedStream, head: u64) -> bool {
    stream.indexes().start <= stream.numbering().index(head + 1)
}

impl Courier<'_> {
    pub(super) async fn review(&self) -> Result<Review, Error> {
        let group = self.group;
        let mut review = Review { breaks: group.reader().breaks, ..Review::default() };
        if self.due().is_empty()
            && !self.is_unsure()
            && !self.queues().values().flatten().any(|it| has_left(it))
        {
            return Ok(review);
        }
        self.persist().await?;
        // A snapshot from before a loss says nothing of what is there now.
        let snapshot = loop {
            review.breaks = group.reader().breaks;
            let (snapshot, _) = Opener::bare().snapshot(group).await?;
            group.read_unfollowed(&snapshot).await?;
            if review.breaks == group.reader().breaks {
                break snapshot;
            }
        };
        review.has_snapshot = true;
        group.writes().reviewed = Some(review.breaks);
        self.due().iter().for_each(|it| self.take_up(it));
        group.with_record(|record, sight| record.settle(sight));
        for (stream, mut queue) in self.queues() {
            queue.retain(|it| has_left(it));
            match self.search(stream, &queue, &snapshot, review.breaks).await {
                Ok(()) => review.searched.extend(queue.iter().map(|it| it.author_hash)),
                Err(error) if error.is_passing() => return Err(error),
                Err(error) => review.failure = Some(error),
            }
        }
        Ok(review)
    }

    /// Has a lost erasure wait again. Any other write fails, unless the application has asked ahead.
    fn take_up(&self, item: &Arc<Outgoing>) {
        let is_asked = !self.group.client().options().asks_before_repeating;
        self.group.with_record(|record, sight| {
            let status = match sight.fate(item) {
                _ if item.is_erasure() || is_asked && item.meant().is_some() => Status::Waiting,
                Some((Fate::Doubtful, _)) => Status::Unknown,
                _ => Status::Lost,
            };
            record.change(item, |it| {
                (it.status, it.judged, it.is_told) = (status, sight.record(), false)
            });
        });
    }

    async fn search(
        &self,
        stream: StreamId,
        queue: &[Arc<Outgoing>],
        snapshot: &VerifiedSnapshot,
        breaks: u64,
    ) -> Result<(), Error> {
        let (group, mut shown) = (self.group, None);
        if !queue.is_empty()
            && (snapshot.stream(stream).is_some()
                || !snapshot.streams().is_empty() && group.read_channel(stream).await?.is_some())
        {
            self.read_for(stream, queue, breaks).await?;
            // Leaving and coming back meanwhile would have hidden pages without a word.
            shown = Some(group.read(stream, Window::NONE).await?.stream);
        }
        if breaks != group.reader().breaks {
            return Ok(());
        }
        let asks = group.client().options().asks_before_repeating;
        group.with_record(|record, sight| {
            record.settle(sight);
            for sought in queue {
                let latest = record.latest(sought).filter(|it| it.status == Status::Waiting);
                let Some(item) = latest.filter(|it| it.signings == sought.signings) else {
                    continue;
                };
                if item.is_moot || item.meant().is_none() {
                    record.change(&item, |it| (it.status, it.is_moot) = (Status::Lost, true));
                    continue;
                }
                // It may have landed, and the loss may have taken its purge too.
                let epoch = sight.chain.map(|it| it.epoch());
                let has_met_loss =
                    item.unanswered.is_some() && item.epoch().is_some_and(|it| Some(it) != epoch);
                if has_met_loss && asks && item.kind == Kind::Message && !sight.is_judged(&item) {
                    record.change(&item, |it| {
                        (it.status, it.judged) = (Status::Unknown, sight.record())
                    });
                    continue;
                }
                let is_whole = match (&shown, item.meant()) {
                    // To erase twice does no harm.
                    _ if item.is_erasure() && item.judged.is_some() => true,
                    (Some(shown), _) => item.unanswered.is_none_or(|head| shows(shown, head)),
                    // Their turns keep these from landing twice.
                    (None, _) if item.is_entrance() => true,
                    // Signed anew it is another circle, which only the outbox can put in its place.
                    (None, Some(Content::Create { .. })) => !item.is_plain,
                    (None, _) => {
                        item.unanswered.is_none()
                            && sight.fate(&item).is_some_and(|it| it.0 == Fate::Lost)
                    }
                };
                // Its salt names a size that the stream may no longer have, and landing twice does no harm.
                let is_outdated = item.meant().is_some_and(Content::tightens_history);
                let deadline = if is_outdated { 0 } else { item.deadline() };
                match Step::after_search(deadline, snapshot.time(), is_whole) {
                    Step::Sign => record.change(&item, |it| {
                        // Nothing was searched, so only its turn can show that it has not landed.
                        let unanswered =
                            it.unanswered.filter(|_| shown.is_none() && it.is_entrance());
                        it.unsign();
                        it.unanswered = unanswered;
                    }),
                    Step::Fail => record
                        .change(&item, |it| (it.status, it.is_told) = (Status::Unknown, false)),
                    _ => {}
                }
            }
        });
        Ok(())
    }

    /// Shows the record each commit that may be one of `queue`, or may purge one.
    async fn read_for(
        &self,
        stream: StreamId,
        queue: &[Arc<Outgoing>],
        breaks: u64,
    ) -> Result<(), Error> {
        let group = self.group;
        // One reading serves all that the user may go on to repeat.
        let mut sought = group.with_record(|record, sight| {
            let lost = record.all().iter().filter(|it| it.stream == stream && sight.is_due(it));
            Vec::from_iter(lost.filter(|_| queue.iter().any(|it| it.is_plain)).cloned())
        });
        sought.extend_from_slice(queue);
        let start = |it: &Arc<Outgoing>| {
            let writes = group.writes();
            // The text to retract may survive only where it landed with no receipt.
            let text = it
                .addressed
                .as_ref()
                .and_then(|it| writes.record.retracted_by(&it.entry)?.unanswered);
            match writes.searched.get(&it.author_hash) {
                Some(&(at, of, next)) if (at, of) == (breaks, stream) => next,
                _ => text.map_or(it.since, |head| head.min(it.since)),
            }
        };
        let mut next = sought.iter().map(start).min().unwrap_or(0);
        let has_landed = sought.iter().any(|it| !it.landings.is_empty());
        let latest = sought.iter().map(|it| it.deadline()).max().filter(|_| !has_landed);
        let mut pages = group.pages(stream, next..u64::MAX, Direction::Forwards, PAGE_SLOTS_MAX);
        if sought.iter().all(|it| it.kind == Kind::Message) {
            pages = pages.of_messages();
        }
        while let Some(page) = pages.next().await? {
            group.note_commits(breaks, &page);
            let Some(last) = page.last() else { continue };
            next = last.position() + 1;
            if latest.is_some_and(|it| last.header().time > it) {
                break;
            }
        }
        let writes = &mut *group.writes();
        writes.searched.retain(|hash, _| writes.record.find(*hash).is_some());
        let repeats = sought.iter().filter(|it| !it.landings.is_empty());
        writes.searched.extend(repeats.map(|it| (it.author_hash, (breaks, stream, next))));
        Ok(())
    }
}
