//! Purging ranges of positions, which may span the holes that losses and jumps leave.

use futures::{FutureExt, StreamExt, TryStreamExt};
use guildhall_protocol::limits::{PAGE_SLOTS_MAX, READS_MAX};
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Content, Entry, Naming, Positions, Refusal, StreamId, Window};

use crate::{Direction, Error, Group, Writer};

impl Group {
    /// Purges the messages in ascending, disjoint `ranges`, which may span holes, and the names
    /// and topics there that are no longer in use. A range of one position also takes one that is.
    pub async fn purge(&self, stream: StreamId, ranges: Vec<Positions>) -> Result<Receipt, Error> {
        Content::Purge { ranges: ranges.clone() }.check_size()?;
        let position = ranges.last().map_or(0, |range| range.end.saturating_sub(1));
        let group = self.clone();
        let purging = Writer::ordered(self).hold(2, |mut place| async move {
            let singles = ranges.iter().filter(|it| it.end.checked_sub(it.start) == Some(1));
            let singles = Vec::from_iter(singles.cloned());
            // A purge is also the remedy for history that cannot be read.
            if let Ok(Some(position)) = group.first_lasting(stream, singles).await {
                return Err(Error::NotPurged { position });
            }
            let whole = Content::Purge { ranges: ranges.clone() };
            let mut outcome = place.write(stream, whole.clone()).await;
            // The fold takes no range that reaches into a hole, and a guard counts one that does as long.
            if matches!(outcome, Err(Error::Refused(Refusal::NoSuchTarget | Refusal::Guarded))) {
                group.read(stream, Window::NONE).await?;
                let survivors = group.survivors(stream, &ranges).await?;
                if survivors != ranges {
                    group.writes().record.note_purge(stream, &whole);
                    if survivors.is_empty() {
                        return outcome;
                    }
                    outcome = place.write(stream, Content::Purge { ranges: survivors }).await;
                }
            }
            outcome.map_err(|error| match error {
                // The fold has no other reason to refuse a purge that way.
                Error::Refused(Refusal::NoSuchTarget) => Error::PastHead { position },
                error => error,
            })
        });
        purging.await
    }

    /// The first readable position in `ranges` whose text no purge can take.
    pub async fn first_lasting(
        &self,
        stream: StreamId,
        ranges: Vec<Positions>,
    ) -> Result<Option<u64>, Error> {
        let search = |range| async move {
            let mut pages = self.pages(stream, range, Direction::Forwards, PAGE_SLOTS_MAX);
            while let Some(page) = pages.next().await? {
                if let Some(it) =
                    page.iter().find(|it| it.entry().is_some_and(Entry::has_lasting_text))
                {
                    return Ok(Some(it.position()));
                }
            }
            Ok::<_, Error>(None)
        };
        let searches = Vec::from_iter(ranges.into_iter().map(|it| search(it).boxed()));
        let found = futures::stream::iter(searches).buffered(READS_MAX / 2).boxed();
        Ok(found.try_collect::<Vec<_>>().await?.into_iter().flatten().min())
    }

    /// What takes the parts of `ranges` that the last snapshot of `stream` did not show to be in a hole,
    /// and no more. A range that is cut down to one position would also take a name that is in use.
    pub(crate) async fn survivors(
        &self,
        stream: StreamId,
        ranges: &[Positions],
    ) -> Result<Vec<Positions>, Error> {
        let numbering = self.reader().losses.numbering(stream);
        let mut parts = Vec::new();
        for range in ranges {
            for part in Vec::from_iter(numbering.survivors(range.clone())) {
                let is_narrowed = part.end - part.start == 1 && part != *range;
                if !(is_narrowed && self.may_be_in_use(stream, part.start).await?) {
                    parts.push(part);
                }
            }
        }
        Ok(parts)
    }

    async fn may_be_in_use(&self, stream: StreamId, position: u64) -> Result<bool, Error> {
        let read = self.read(stream, Window::From { start: position, count: 1 }).await?;
        let Some(commit) = read.page.first().filter(|it| it.position() == position) else {
            return Ok(position < read.stream.readable().start);
        };
        let is_at = |naming: Option<Naming>, at| naming.is_some_and(|it| it.position == at);
        if commit.entry().is_some_and(|it| matches!(it.content, Content::Channel(_))) {
            return Ok(self.channels().await?.iter().any(|(_, it)| is_at(it.naming, position)));
        }
        let author = match commit.entry().filter(|it| it.content.names_author()) {
            Some(entry) => self.member(stream, entry.author).await?,
            None => None,
        };
        Ok(read.stream.settings().namings.iter().any(|it| is_at(*it, commit.index().0))
            || author.is_some_and(|it| is_at(it.naming, position)))
    }
}
