//! Gets purges to a standby that has no room for the commits before them.
//!
//! It erases nothing on its source's word, so it is sent each purge as it was signed, and judges that
//! by the state that it has.

use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, Sizes, weight};
use guildhall_machine::history::{Reader, Stream};
use guildhall_machine::{
    Command, FORETOLD_MAX, Foretold, Group, NextStep, Outcome, Run, TargetStep, footprint,
};
use guildhall_protocol::{Class, PublicKey, Slot, Slots};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, bad_request};

use super::courier::{Courier, Failure, Pace, again};
use super::import::{book_memory, receiving};
use super::target::{admit_piece, verify};
use crate::LocalTenure;

/// Purges in one request. Each may cost the standby a read.
const PURGES_MAX: usize = 64;

/// The source's end.
pub struct Relief<'a> {
    pub local: &'a LocalTenure,
    pub courier: &'a Courier,
    pub attempt: u64,
}

impl Relief<'_> {
    /// Sends the purges of `group` beyond `searched`, or else beyond what the standby has folded.
    pub async fn send(&self, group: &Group, searched: &mut Sizes) -> Result<(), Failure> {
        let new = group.streams.keys().filter(|stream| !searched.contains_key(stream));
        let questions =
            Vec::from_iter(new.map(|&stream| Foretold { stream, purge: 0, positions: 0..0 }));
        for rows in questions.chunks(FORETOLD_MAX) {
            let (tenure, attempt) = (self.local.id.next(), self.attempt);
            let request = PeerRequest::Foretold { tenure, attempt, rows: rows.to_vec() };
            let PeerFrame::Sizes(sizes) = self.courier.send(&request, Pace::Urgent).await? else {
                return Err(again("it no longer has the copy"));
            };
            searched.extend(rows.iter().map(|row| row.stream).zip(sizes));
        }
        for (id, start) in searched.iter_mut().filter(|(_, start)| **start > 0) {
            let Some(stream) = group.streams.get(id) else { continue };
            while *start < stream.size() && stream.purged_since(*start - 1) {
                *start = self.send_next(stream.clone(), *start).await?;
            }
        }
        Ok(())
    }

    /// Sends the purges among the first slots from `start` on, and returns where those end.
    async fn send_next(&self, held: Arc<Stream>, start: u64) -> Result<u64, Failure> {
        let (tenure, attempt, stream) = (self.local.id.next(), self.attempt, held.tip().stream());
        let read = move |archive: &_, reach| {
            let slots =
                Reader::new(&held, archive, reach).slots(start..held.size(), CHUNK_BYTES)?;
            let is_purge =
                |slot: &Slot| slot.entry().is_some_and(|it| it.content.class() == Class::Purge);
            let purges = slots.iter().flatten().zip(start..).filter(|(slot, _)| is_purge(slot));
            let run =
                |(slot, start)| Run { stream, born: 0, start, slots: Slots::from_iter([&slot]) };
            Ok((Vec::from_iter(purges.map(run)), start + slots.count()))
        };
        let (runs, end) = self.local.shard().state.read_for_copy(read).await.map_err(again)?;
        for runs in runs.chunks(PURGES_MAX) {
            self.courier.patience.note_progress();
            let request = PeerRequest::Purges { tenure, attempt, runs: runs.to_vec() };
            if !matches!(self.courier.send(&request, Pace::Urgent).await?, PeerFrame::Yes) {
                return Err(again("it takes no purges"));
            }
        }
        Ok(end)
    }
}

/// The standby's end. A purge that it cannot judge yet waits for its turn in the stream.
pub async fn take_purges(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    runs: Vec<Run>,
) -> Answer<PeerFrame> {
    if runs.len() > PURGES_MAX || runs.iter().any(|run| run.slots.count() != 1) {
        return Err(bad_request("too many purges"));
    }
    let parts = Vec::from_iter(runs.into_iter().map(|run| (run, None)));
    let _ticket = admit_piece(local, caller, attempt, weight(&parts)).await?;
    let purges = verify(local, parts, &NextStep::Wait).await.or(Err(PeerFrame::No))?;
    let copy = receiving(&local.shard().view(), local.id, attempt, caller).cloned();
    let copy = copy.ok_or(PeerFrame::No)?;
    let judge = move |archive: &_, reach| {
        let mut rows = Vec::new();
        for &Run { stream, start: purge, ref slots, .. } in purges.iter().map(|it| it.run()) {
            if let Some((held, slot)) = copy.streams.get(&stream).zip(slots.iter().flatten().next())
            {
                let ranges = held.purged_by(&copy.tenure.chain, &slot, archive, reach)?;
                let all = ranges.into_iter().map(|positions| Foretold { stream, purge, positions });
                rows.extend(all.filter(|row| held.news_in_purge(row).is_some()));
            }
        }
        Ok(rows)
    };
    let rows = local.shard().state.read_for_copy(judge).await?;
    if rows.is_empty() {
        return Ok(PeerFrame::Yes);
    }
    let _booking = local.replica().space.book(Floor::Moderators, size_of_val(&rows[..])).await?;
    let _memory = book_memory(local, footprint::of_refusals(rows.len())).await?;
    let command = Command::Target { tenure: local.id, attempt, step: TargetStep::Purged(rows) };
    let is_taken = matches!(local.shard().propose(&command).await?, Outcome::Done);
    Ok(if is_taken { PeerFrame::Yes } else { PeerFrame::No })
}
