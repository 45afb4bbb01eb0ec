//! A stopped server asks its standby for more, so that no reopening passes over a newer copy unasked.

use std::collections::BTreeSet;

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::Group;
use guildhall_machine::history::Reader;
use guildhall_protocol::{Chain, GroupId, Hint, PublicKey};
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
        let size = copy.group_wide().map_or(0, |stream| stream.size());
        let request = PeerRequest::HasMore { group: chain.group(), size };
        let ask =
            async |hint| Peer::new(&self.replica, hint).ask(&request, Lane::Live, WAIT_LIMIT).await;
        let hints = hint.into_iter().chain(copy.tenure.standby()).filter(|it| it.server == standby);
        let answers = join_all(BTreeSet::from_iter(hints).into_iter().map(ask)).await;
        let mut answers = answers.iter().flatten().peekable();
        answers.peek().is_some() && answers.all(|it| matches!(it, PeerFrame::No))
    }

    /// The standby's end. The owner hears the answer, so no circle counts.
    pub(crate) async fn has_more(
        &self,
        caller: PublicKey,
        group: GroupId,
        size: u64,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let shard = self.replica.shard(group);
        let view = shard.confirmed_view().await?;
        let copy = view.stopped(group).filter(|it| {
            it.tenure.last_cut().is_some()
                && it.tenure.chain.tenures().iter().any(|tenure| tenure.server == caller)
        });
        let stream = copy.and_then(|it| it.group_wide().cloned()).ok_or(PeerFrame::No)?;
        let read = move |archive: &_, reach| {
            Reader::new(&stream, archive, reach).has_members_commit_from(size)
        };
        Ok(if shard.state.read_at_leisure(read).await? { PeerFrame::Yes } else { PeerFrame::No })
    }
}
