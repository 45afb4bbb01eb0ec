//! A stopped server takes what only its standby has, before it goes on. To refuse the owner's order for
//! that would show her a hidden circle.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, Part, Pass, weight};
use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::history::Reader;
use guildhall_machine::{Command, Group, Hashed, NextStep, Outcome, TenureId};
use guildhall_protocol::{Hash, Head, Hint, Problem, PublicKey, StreamId};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, Load};

use super::import::book_memory;
use super::refetch::fetch_from;
use super::target::verify;
use crate::LocalTenure;
use crate::peers::Peer;

impl LocalTenure {
    /// Takes the commits and the texts that the `standby` has beyond this stopped tenure's. It takes no commit
    /// if their histories have parted. Safe to cancel, and to repeat.
    pub(super) async fn catch_up_with(&self, standby: &Hint) -> Answer<()> {
        let link = Peer::new(self.replica(), standby);
        while let Some(copy) = self.glance().map(|cut| cut.group).filter(|it| it.may_catch_up()) {
            let request = PeerRequest::Shortfall {
                tenure: self.id,
                record: copy.tenure.chain.current().record,
                heads: copy.streams.values().map(|it| it.head().head()).collect(),
                waiting: copy.tenure.backlog.ends().map(|(id, end)| (id, end.position)).collect(),
            };
            let (runs, is_whole) = match link.ask(&request, Lane::Copy, CALL_LIMIT).await {
                Some(PeerFrame::Shortfall { runs, is_whole }) => (runs, is_whole),
                Some(PeerFrame::No) => break,
                _ => return Err(Problem::OlderCopy.into()),
            };
            if !self.take_shortfall(copy, runs, is_whole).await? {
                break;
            }
        }
        let (state, streams) =
            (&self.shard().state, self.glance().map(|cut| cut.group.streams.clone()));
        let spaces = BTreeMap::from_iter(streams.iter().flatten().map(|(id, it)| (it.space, *id)));
        for key in state.archive.damaged() {
            let Some(stream) = spaces.get(&key.space) else { continue };
            let fetched = fetch_from(self.replica(), (&link, None), (self.id, *stream), key.index);
            fetched.await.ok_or(Problem::OlderCopy)?;
        }
        Ok(())
    }

    /// Returns whether more may follow.
    async fn take_shortfall(
        &self,
        copy: Arc<Group>,
        runs: Vec<Part>,
        is_whole: bool,
    ) -> Answer<bool> {
        let (shard, bytes) = (self.shard(), weight(&runs));
        let has_more =
            runs.iter().any(|(run, _)| run.start + run.slots.count() > copy.received(&run.stream));
        let hashed = verify(self, runs, &NextStep::Wait).await.ok();
        let Some(hashed) =
            hashed.filter(|_| has_more || is_whole && !copy.tenure.backlog.is_empty())
        else {
            return Ok(false);
        };
        let _booking = self.replica().space.book(Floor::Copies, bytes).await?;
        let _memory = book_memory(self, hashed.iter().map(Hashed::growth).sum()).await?;
        let read = move |archive: &_, reach| {
            hashed.iter().map(|it| copy.news_in(it, archive, reach)).collect::<Result<Vec<_>, _>>()
        };
        let mut runs = shard.state.read_for_copy(read).await?;
        runs.retain(|it| !it.run.slots.0.is_empty());
        match shard.propose(&Command::CatchUp { tenure: self.id, runs, is_whole }).await? {
            Outcome::Done => Ok(true),
            Outcome::Rejected => {
                tracing::warn!(group = %self.id.group, "what the standby has beyond this copy does not verify");
                Ok(false)
            }
            // Another call is doing the same.
            _ => Err(Problem::Unavailable.into()),
        }
    }

    /// The standby's end: the next runs after `heads` and those that are `waiting` for their cut's end.
    pub(crate) async fn shortfall(
        &self,
        (caller, record): (PublicKey, Hash),
        heads: Vec<Head>,
        waiting: Vec<(StreamId, u64)>,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica().admission.admit(vec![Load::Errands])?;
        let view = self.shard().confirmed_view().await?;
        let is_its = |it: &&Arc<Group>| {
            let tenure = it.tenure.chain.current();
            it.tenure.last_cut().is_some()
                && (tenure.server, tenure.record) == (caller, record)
                && TenureId::current(&it.tenure.chain) == self.id
        };
        let copy = view.stopped(self.id.group).filter(is_its).cloned().ok_or(PeerFrame::No)?;
        let waypoints = view.waypoints.clone();
        drop(view);
        let read = move |archive: &_, reach| {
            for head in &heads {
                if let Some(held) = copy.streams.get(&head.stream)
                    && !Reader::new(held, archive, reach).has(head)?
                {
                    return Ok(PeerFrame::No);
                }
            }
            let pass =
                Pass::new(copy, &heads.iter().map(|it| (it.stream, it.position + 1)).collect());
            let cut =
                pass.rest_of_cut(&waiting.into_iter().collect(), &waypoints, (archive, reach))?;
            // An answer is shorter than a request may be.
            let (runs, rest) = cut.next_within(CHUNK_BYTES / 2, archive, reach)?;
            Ok(PeerFrame::Shortfall { runs, is_whole: rest.is_done() })
        };
        Ok(self.shard().state.read_for_copy(read).await?)
    }
}
