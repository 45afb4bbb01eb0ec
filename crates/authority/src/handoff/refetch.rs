//! A block that no replica of a copy has is fetched from the server that the copy came from.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use guildhall_copy::{Found, Wanted};
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD};
use guildhall_host::Lane;
use guildhall_machine::{Group, TenureId};
use guildhall_protocol::{GroupId, PublicKey, StreamId};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, Replica, Shard};
use tokio::time::sleep;

use crate::peers::Peer;

/// A block may have 4 MiB.
const BLOCK_LIMIT: Duration = CALL_LIMIT.saturating_mul(12);

/// Runs on every replica, for one log. The repair then finds that the block is whole.
pub async fn refetch(replica: Arc<Replica>, shard: Shard) {
    loop {
        shard.state.until_uncopied().await;
        let mut unanswered = BTreeSet::new();
        // A block with no skeleton is proven by the next.
        for ((tenure, stream), index) in shard.state.uncopied_blocks().into_iter().rev() {
            if !unanswered.contains(&tenure)
                && fetch(&replica, tenure, stream, index).await.is_none()
            {
                unanswered.insert(tenure);
            }
        }
        sleep(UPKEEP_PERIOD).await;
    }
}

/// `None` if there is no such server, or it does not answer.
async fn fetch(replica: &Arc<Replica>, id: TenureId, stream: StreamId, index: u64) -> Option<()> {
    let state = replica.shard(id.group).state.clone();
    let tenure = state.view().groups.get(&id)?.tenure.clone();
    // A former server lacks the purges since.
    let holes = tenure.source().map(|_| state.archive.holes_written());
    let former = tenure.ancestry.keepers.last().map(|it| &it.hint);
    let source = tenure.counterpart().filter(|_| tenure.is_copy()).or(former)?;
    let source = Peer::new(replica, crate::leases::addresses_now(&state.view(), id.group, source));
    fetch_from(replica, (&source, holes), (id, stream), index).await
}

/// The same, from `source`. `holes` is as for [`guildhall_machine::history::Archive::mend_from`].
pub(super) async fn fetch_from(
    replica: &Arc<Replica>,
    (source, holes): (&Peer, Option<u64>),
    (id, stream): (TenureId, StreamId),
    index: u64,
) -> Option<()> {
    let state = replica.shard(id.group).state.clone();
    let request = PeerRequest::Block { group: id.group, stream, index };
    if let PeerFrame::Found(Found::Block(block)) =
        source.ask(&request, Lane::Copy, BLOCK_LIMIT).await?
    {
        let mend = move || {
            let latest = || state.view().groups.get(&id)?.streams.get(&stream).cloned();
            state.archive.mend_from(index, (&block, holes), latest)
        };
        if let Err(error) = replica.host.threads.bulk(mend).await {
            tracing::warn!(%error, "cannot store a block that a copy's source has sent again");
        }
    }
    Some(())
}

/// The other end. It answers only those whom it sends the whole group anyway, or from whom it has it.
pub async fn send_block(
    replica: &Replica,
    caller: PublicKey,
    (group, stream): (GroupId, StreamId),
    index: u64,
) -> Answer<PeerFrame> {
    let _ticket = replica.admission.admit(vec![Load::Errands])?;
    let is_sent = |Group { tenure, .. }: &Group| {
        let standby = tenure.standby().filter(|_| tenure.governs());
        let target = tenure.outgoing().map(|attempt| &attempt.target);
        let source = tenure.source().filter(|_| tenure.last_cut().is_some());
        standby.into_iter().chain(target).chain(source).any(|it| it.server == caller)
    };
    let shard = replica.shard(group);
    let copy = shard.confirmed_view().await?.held(group).find(|it| is_sent(it)).cloned();
    let stream = copy.and_then(|it| it.streams.get(&stream).cloned()).ok_or(PeerFrame::No)?;
    let read = move |archive: &_, _| Wanted::Block(index).read(&stream, archive);
    Ok(shard.state.read_for_copy(read).await?.map_or(PeerFrame::No, PeerFrame::Found))
}
