//! Whether a later authority's history descends from all that a stopped tenure holds. A server that
//! was rolled back may have given receipts before it stopped, and only it has those commits.

use std::sync::Arc;

use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::history::{ReadError, Reader, Stream};
use guildhall_machine::{Group, Known, TenureId};
use guildhall_protocol::{Head, PublicKey, Time};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};

use crate::LocalTenure;
use crate::peers::Peer;

/// Commits in one question. Each may cost the read of a block.
const COMMITS_MAX: usize = 256;

/// Which of `commits` are in the history, and when the tenure `earlier` was sealed. Anyone but that
/// tenure's server is told `No`, and a wrong id gets the same answer as an absent circle.
pub async fn has_commits(
    local: &LocalTenure,
    caller: PublicKey,
    earlier: u32,
    commits: Vec<Head>,
) -> Answer<PeerFrame> {
    let _ticket = local.replica().admission.admit(vec![Load::Errands])?;
    if commits.len() > COMMITS_MAX {
        return Err(bad_request("too many commits"));
    }
    let is_heir = |group: &Arc<Group>| {
        group.tenure.governs()
            && earlier < group.id().number
            && group.tenure.chain.tenure(earlier).is_some_and(|it| it.server == caller)
    };
    let group = local.shard().confirmed_view().await?.groups.get(&local.id).cloned();
    let group = group.filter(is_heir).ok_or(PeerFrame::No)?;
    let read = move |archive: &_, reach| {
        let has = |head: &Head| {
            let stream = group.streams.get(&head.stream).filter(|it| head.position < it.size());
            let id = stream.map(|stream| Reader::new(stream, archive, reach).id(head.position));
            Ok(id.transpose()? == Some(head.id))
        };
        let held = commits.iter().map(has).collect::<Result<_, ReadError>>()?;
        let Some(stream) = group.group_wide() else { return Ok(PeerFrame::No) };
        let reader = Reader::new(stream, archive, reach);
        let Some(seal) = reader.seal_of(earlier)? else { return Ok(PeerFrame::No) };
        Ok(PeerFrame::Commits { held, sealed: reader.header(seal)?.time })
    };
    Ok(local.shard().state.read_at_leisure(read).await?)
}

impl LocalTenure {
    /// Whether the last tenure of `known` has every commit of this one's. `None` if it has not said.
    pub(super) async fn is_continued_by(&self, known: &Known) -> Option<bool> {
        let group = self.glance()?.group;
        for streams in Vec::from_iter(group.streams.values()).chunks(COMMITS_MAX) {
            let heads = streams.iter().map(|stream| stream.head().head()).collect();
            let (held, sealed) = self.ask_for_commits(known, heads).await?;
            let missing = streams.iter().zip(held).filter(|(_, is_held)| !is_held);
            let missing = Vec::from_iter(missing.map(|(stream, _)| Arc::clone(stream)));
            // An empty circle from before the seal, of which nothing at all is there, has been erased.
            // One with members may instead have been lost before the handoff.
            let is_old = |it: &Arc<Stream>| it.state().roster.is_empty() && it.head().time < sealed;
            if !missing.iter().all(is_old) || self.has_any_of(known, missing).await? {
                return Some(false);
            }
        }
        Some(true)
    }

    async fn has_any_of(&self, known: &Known, circles: Vec<Arc<Stream>>) -> Option<bool> {
        if circles.is_empty() {
            return Some(false);
        }
        let read = move |archive: &_, reach| {
            let first = |it: &Arc<Stream>| Ok(Reader::new(it, archive, reach).header(0)?.head());
            circles.iter().map(first).collect()
        };
        let firsts = self.shard().state.read_at_leisure(read).await.ok()?;
        Some(self.ask_for_commits(known, firsts).await?.0.contains(&true))
    }

    /// An earlier release does not know the question, and so gives no answer.
    async fn ask_for_commits(
        &self,
        known: &Known,
        commits: Vec<Head>,
    ) -> Option<(Vec<bool>, Time)> {
        let (replica, TenureId { number: earlier, .. }) = (self.replica(), self.id);
        let (own, tenure, count) = (replica.config.key.public(), known.tenure(), commits.len());
        let answer = if known.chain.current().server == own {
            Heard::Peer(
                has_commits(&self.authority.tenure(tenure), own, earlier, commits).await.ok()?,
            )
        } else {
            let request = PeerRequest::HasCommits { tenure, earlier, commits };
            Heard::Peer(
                Peer::new(replica, known.hint()?).ask(&request, Lane::History, CALL_LIMIT).await?,
            )
        };
        match answer {
            Heard::Peer(PeerFrame::Commits { held, sealed }) if held.len() == count => {
                Some((held, sealed))
            }
            _ => None,
        }
    }
}
