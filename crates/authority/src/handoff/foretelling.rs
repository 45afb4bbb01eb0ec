//! Tells the target of purges while a long pass is under way. A pass reads one view to its end, and a
//! stream's commits arrive in order, so the purge itself comes long after the text.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use guildhall_copy::{CHUNK_BYTES, Sizes};
use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::history::{ReadError, Reader};
use guildhall_machine::{Command, FORETOLD_MAX, Foretold, Group, Outcome, TargetStep, footprint};
use guildhall_protocol::{Hint, PublicKey};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, Load, bad_request};
use tokio::time::sleep;

use super::import::{book_memory, receiving};
use crate::LocalTenure;
use crate::peers::Peer;

/// A pass that ends sooner needs none of this.
const PERIOD: Duration = Duration::from_secs(2);

/// The source's end.
#[derive(Default)]
pub struct Foreteller {
    /// How far each stream has been searched for purges.
    searched: Sizes,
    /// What the target may yet be sent with its text.
    rows: Vec<Foretold>,
    /// The least that the target has of each stream.
    sizes: Sizes,
}

impl Foreteller {
    /// For a first pass over `group`, to a target that has `held`. What that pass sends of a stream
    /// has the view's purges already.
    pub fn new(group: &Group, held: &Sizes) -> Self {
        let start = |(id, size)| (id, held.get(&id).copied().unwrap_or(size));
        let searched = group.streams.iter().map(|(id, stream)| (*id, stream.size())).map(start);
        Self { searched: searched.collect(), ..Self::default() }
    }

    /// It must be dropped before a view is taken for a promise, which fails if a purge is still owed.
    pub async fn run(&mut self, local: &LocalTenure, attempt: u64, target: &Hint) -> Infallible {
        let target = Peer::new(local.replica(), target);
        loop {
            sleep(PERIOD).await;
            // What fails is tried again.
            let _ = self.search(local).await;
            // Of those that begin beyond what it is known to have, one asks how much that is now.
            let size = |row: &Foretold| self.sizes.get(&row.stream).copied().unwrap_or(0);
            let (mut rows, beyond): (Vec<_>, Vec<_>) =
                self.rows.iter().cloned().partition(|row| row.positions.start < size(row));
            rows.extend(
                BTreeMap::from_iter(beyond.into_iter().map(|row| (row.stream, row))).into_values(),
            );
            for rows in rows.chunks(FORETOLD_MAX) {
                let request =
                    PeerRequest::Foretold { tenure: local.id.next(), attempt, rows: rows.to_vec() };
                match target.ask(&request, Lane::Live, CALL_LIMIT).await {
                    Some(PeerFrame::Sizes(sizes)) => self.note(rows, &sizes),
                    _ => break,
                }
            }
        }
    }

    async fn search(&mut self, local: &LocalTenure) -> Result<(), ReadError> {
        let group = local.glance().ok_or(ReadError::Stale)?.group;
        for (&id, stream) in &group.streams {
            let searched = self.searched.entry(id).or_default();
            while *searched < stream.size() && stream.purged_since(searched.saturating_sub(1)) {
                let (stream, start) = (stream.clone(), *searched);
                let read = move |archive: &_, reach| {
                    let reader = Reader::new(&stream, archive, reach);
                    reader.purges(start..stream.size(), CHUNK_BYTES)
                };
                let (purges, end) = local.shard().state.read_for_copy(read).await?;
                let row = |(purge, positions)| Foretold { stream: id, purge, positions };
                self.rows.extend(purges.into_iter().map(row));
                *searched = end;
            }
            *searched = stream.size().max(*searched);
        }
        Ok(())
    }

    /// The target has withheld `sent`, each at least as far as its one of `sizes`.
    fn note(&mut self, sent: &[Foretold], sizes: &[u64]) {
        let key = |row: &Foretold| (row.stream, row.purge, row.positions.end);
        let done = BTreeMap::from_iter(sent.iter().map(key).zip(sizes.iter().copied()));
        self.sizes.extend(done.iter().map(|((stream, ..), size)| (*stream, *size)));
        self.rows.retain_mut(|row| {
            row.positions.start =
                row.positions.start.max(done.get(&key(row)).copied().unwrap_or(0));
            !row.positions.is_empty()
        });
    }
}

/// The target's end. Answers with how much of each row's stream was here before. A row of no
/// positions asks where signed purges should begin, which is where a standby's spare ends.
pub async fn foretold(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    rows: Vec<Foretold>,
) -> Answer<PeerFrame> {
    if rows.len() > FORETOLD_MAX {
        return Err(bad_request("too many purges"));
    }
    let bytes = size_of_val(&rows[..]);
    let _ticket = local.replica().admission.admit(vec![Load::Errands])?;
    let view = local.shard().view();
    let group = receiving(&view, local.id, attempt, caller).ok_or(PeerFrame::No)?;
    let size = |row: &Foretold| {
        let spare = view.groups.get(&local.id.spare()).filter(|_| row.positions.is_empty());
        let held = spare.into_iter().chain([group]).find_map(|it| it.streams.get(&row.stream));
        held.map_or(0, |stream| stream.size())
    };
    let sizes = Vec::from_iter(rows.iter().map(size));
    drop(view);
    if rows.iter().zip(&sizes).any(|(row, size)| row.positions.start < *size && *size <= row.purge)
    {
        let _booking = local.replica().space.book(Floor::Copies, bytes).await?;
        let _memory = book_memory(local, footprint::of_refusals(rows.len())).await?;
        let step = TargetStep::Foretold(rows);
        let command = Command::Target { tenure: local.id, attempt, step };
        if !matches!(local.shard().propose(&command).await?, Outcome::Done) {
            return Ok(PeerFrame::No);
        }
    }
    Ok(PeerFrame::Sizes(sizes))
}
