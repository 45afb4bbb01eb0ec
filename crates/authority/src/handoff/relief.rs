//! Gets purges to a standby that has no room for the commits before them, or has set its copy aside.
//!
//! It erases nothing on its source's word, so it is sent each purge as it was signed, and judges that
//! by the state that it has, and by the signed [grounds](super::grounds) that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, weight};
use guildhall_machine::history::{Archive, Reach, ReadError, Reader, Stream};
use guildhall_machine::{
    Command, FORETOLD_MAX, Foretold, Group, Hashed, NextStep, Outcome, Run, TargetStep, footprint,
};
use guildhall_protocol::{Class, PublicKey, Slot, Slots, StreamId};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, bad_request};

use super::courier::{Courier, Failure, Pace, again};
use super::grounds::{GROUNDS_MAX, Grounds, may_be_ground};
use super::import::{book_memory, receiving};
use super::target::{admit_piece, verify};
use crate::LocalTenure;

/// Purges in one request. Each may cost the standby a read.
const PURGES_MAX: usize = 64;

/// How far each stream's purges have been sent, and the grounds on the way there.
pub type Searched = BTreeMap<StreamId, (u64, Grounds)>;

/// The source's end.
pub struct Relief<'a> {
    pub local: &'a LocalTenure,
    pub courier: &'a Courier,
    pub attempt: u64,
}

impl Relief<'_> {
    /// Sends the purges of `group` beyond `searched`, or else beyond what the standby has folded.
    pub async fn send(&self, group: &Group, searched: &mut Searched) -> Result<(), Failure> {
        let new = group.streams.keys().filter(|stream| !searched.contains_key(stream));
        let questions =
            Vec::from_iter(new.map(|&stream| Foretold { stream, purge: 0, positions: 0..0 }));
        for rows in questions.chunks(FORETOLD_MAX) {
            let (tenure, attempt) = (self.local.id.next(), self.attempt);
            let request = PeerRequest::Foretold { tenure, attempt, rows: rows.to_vec() };
            let PeerFrame::Sizes(sizes) = self.courier.send(&request, Pace::Urgent).await? else {
                return Err(again("it no longer has the copy"));
            };
            let starts = sizes.into_iter().map(|size| (size, Grounds::default()));
            searched.extend(rows.iter().map(|row| row.stream).zip(starts));
        }
        for (id, stream) in &group.streams {
            let has_more =
                |start| (1..stream.size()).contains(&start) && stream.purged_since(start - 1);
            // After a failure the stream is searched anew.
            while searched.get(id).is_some_and(|it| has_more(it.0))
                && let Some(so_far) = searched.remove(id)
            {
                searched.insert(*id, self.send_next(stream.clone(), so_far).await?);
            }
        }
        Ok(())
    }

    /// Sends the purges among the first slots from `start` on, and returns where those end.
    async fn send_next(
        &self,
        held: Arc<Stream>,
        (start, mut grounds): (u64, Grounds),
    ) -> Result<(u64, Grounds), Failure> {
        let (tenure, attempt, stream) = (self.local.id.next(), self.attempt, held.tip().stream());
        let read = move |archive: &_, reach| {
            let (reader, mut purges) = (Reader::new(&held, archive, reach), Vec::new());
            let slots = reader.slots(start..held.size(), CHUNK_BYTES)?;
            for (position, slot) in (start..).zip(slots.iter().flatten()) {
                grounds.note(&slot, position);
                purges.extend(is_purge(&slot).then_some((position, slot)));
            }
            let run =
                |(start, slot)| Run { stream, born: 0, start, slots: Slots::from_iter([&slot]) };
            let mut requests = Vec::new();
            for purges in purges.chunks(PURGES_MAX) {
                let mut all = grounds.of(purges, &reader)?;
                all.extend(purges.iter().cloned());
                requests.push(Vec::from_iter(all.into_iter().map(run)));
            }
            Ok((requests, (start + slots.count(), grounds)))
        };
        let (requests, end) = self.local.shard().state.read_for_copy(read).await.map_err(again)?;
        for runs in requests {
            self.courier.patience.note_progress();
            let request = PeerRequest::Purges { tenure, attempt, runs };
            if !matches!(self.courier.send(&request, Pace::Urgent).await?, PeerFrame::Yes) {
                return Err(again("it takes no purges"));
            }
        }
        Ok(end)
    }
}

fn is_purge(slot: &Slot) -> bool {
    slot.entry().is_some_and(|it| it.content.class() == Class::Purge)
}

/// What the purges among `commits` would newly take from `copy`.
fn judge(
    copy: &Group,
    commits: &[Hashed],
    archive: &Archive,
    reach: Reach,
) -> Result<Vec<Foretold>, ReadError> {
    let (mut rows, mut grounds) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for &Run { stream, start: purge, ref slots, .. } in commits.iter().map(Hashed::run) {
        let held = copy.streams.get(&stream).filter(|held| held.size() <= purge);
        let Some((held, slot)) = held.zip(slots.iter().flatten().next()) else { continue };
        let grounds = grounds.entry(stream).or_default();
        let ranges = held.purged_by(
            (&copy.tenure.chain, copy.group_wide().map(|it| &**it)),
            (grounds, &slot),
            archive,
            reach,
        )?;
        let all = ranges.into_iter().map(|positions| Foretold { stream, purge, positions });
        rows.extend(all.filter(|row| held.news_in_purge(row).is_some()));
        grounds.extend(may_be_ground(&slot).then_some(slot));
    }
    Ok(rows)
}

/// The standby's end. A purge that it cannot judge yet waits for its turn in the stream.
pub async fn take_purges(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    runs: Vec<Run>,
) -> Answer<PeerFrame> {
    if runs.len() > PURGES_MAX + GROUNDS_MAX || runs.iter().any(|run| run.slots.count() != 1) {
        return Err(bad_request("too many purges"));
    }
    let parts = Vec::from_iter(runs.into_iter().map(|run| (run, None)));
    let _ticket = admit_piece(local, caller, attempt, weight(&parts)).await?;
    let commits = Arc::new(verify(local, parts, &NextStep::Wait).await.or(Err(PeerFrame::No))?);
    let copy = receiving(&local.shard().view(), local.id, attempt, caller).cloned();
    let spare = local.shard().view().groups.get(&local.id.spare()).cloned();
    for copy in spare.into_iter().chain([copy.ok_or(PeerFrame::No)?]) {
        let (tenure, commits) = (copy.id(), commits.clone());
        let judge = move |archive: &_, reach| judge(&copy, &commits, archive, reach);
        let rows = local.shard().state.read_for_copy(judge).await?;
        if rows.is_empty() {
            continue;
        }
        let _booking =
            local.replica().space.book(Floor::Moderators, size_of_val(&rows[..])).await?;
        let _memory = book_memory(local, footprint::of_refusals(rows.len())).await?;
        let command = match tenure == local.id {
            true => Command::Target { tenure, attempt, step: TargetStep::Purged(rows) },
            false => Command::Withhold { tenure, rows },
        };
        if !matches!(local.shard().propose(&command).await?, Outcome::Done) {
            return Ok(PeerFrame::No);
        }
    }
    Ok(PeerFrame::Yes)
}
