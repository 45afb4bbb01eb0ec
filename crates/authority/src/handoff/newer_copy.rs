//! A stopped server asks its standby for more, so that no reopening passes over a newer copy unasked.

use std::collections::BTreeSet;

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::Group;
use guildhall_machine::history::Reader;
use guildhall_protocol::{Chain, GroupId, Head, Hint, PublicKey};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load};

use crate::Authority;
use crate::peers::Peer;

impl Authority {
    /// Whether `chain` names no other server as its standby, or that says that it has no more than `copy`.
    /// It may be at `hint`.
    pub(crate) async fn is_newest(&self, copy: &Group, chain: &Chain, hint: Option<&Hint>) -> bool {
        let own = self.replica.config.key.public();
        let Some(standby) = chain.provisions().standby.filter(|it| *it != own) else { return true };
        let request = PeerRequest::HasMore { group: chain.group() };
        let ask =
            async |hint| Peer::new(&self.replica, hint).ask(&request, Lane::Live, WAIT_LIMIT).await;
        let hints = hint.into_iter().chain(copy.tenure.standby()).filter(|it| it.server == standby);
        let answers = join_all(BTreeSet::from_iter(hints).into_iter().map(ask)).await;
        let (answers, stream) =
            (Vec::from_iter(answers.into_iter().flatten()), copy.group_wide().cloned());
        let read = move |archive: &_, reach| {
            for answer in &answers {
                match (answer, &stream) {
                    (PeerFrame::No, _) => {}
                    (PeerFrame::MoreUnless(head), Some(stream))
                        if Reader::new(stream, archive, reach).has(head)? => {}
                    _ => return Ok(false),
                }
            }
            Ok(!answers.is_empty())
        };
        self.replica.shard(chain.group()).state.read_at_leisure(read).await.unwrap_or(false)
    }

    /// The standby's end. The owner hears the outcome, so no circle counts.
    pub(crate) async fn has_more(&self, caller: PublicKey, group: GroupId) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let shard = self.replica.shard(group);
        let view = shard.confirmed_view().await?;
        let copy = view.stopped(group).filter(|it| {
            it.tenure.last_cut().is_some()
                && it.tenure.chain.tenures().iter().any(|tenure| tenure.server == caller)
        });
        // A former server lacks a whole tenure, and is shown none of that.
        if copy.is_some_and(|it| it.tenure.chain.current().server != caller) {
            return Ok(PeerFrame::Yes);
        }
        let stream = copy.and_then(|it| it.group_wide().cloned()).ok_or(PeerFrame::No)?;
        let read = move |archive: &_, reach| {
            let reader = Reader::new(&stream, archive, reach);
            let position = reader.last_members_commit()?;
            Ok(Head { stream: group.stream(), position, id: reader.id(position)? })
        };
        Ok(PeerFrame::MoreUnless(shard.state.read_at_leisure(read).await?))
    }
}
