//! How the incoming server learns that a copy is no longer wanted.

use std::time::Duration;

use guildhall_flow::{UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::{Command, Known, TargetStep};
use guildhall_protocol::{Frame, Hint};
use guildhall_replica::Floor;
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use tokio::time::{Instant, sleep, timeout};

use crate::LocalTenure;

/// A copy that is not ready is dropped when its source has been silent for this long.
const ABANDONED: Duration = Duration::from_secs(600);

/// Keeps asking the source about an attempt, and drops the copy and its key once it is dead.
pub async fn await_fate(local: LocalTenure, attempt: u64, source: Hint) {
    let (authority, id) = (&local.authority, local.id);
    let link = Link::new(
        &source,
        authority.replica.host.net.clone(),
        authority.replica.host.random.clone(),
    );
    let mut heard = Instant::now();
    loop {
        sleep(UPKEEP_PERIOD).await;
        let request = PeerRequest::Fate { tenure: id, attempt }.to_bytes();
        let answer = timeout(WAIT_LIMIT, link.errand(Route::Server, Lane::Live, request)).await;
        let Some(tenure) = local.glance().map(|cut| cut.group.tenure.clone()) else { return };
        let (mut is_dead, mut shown) = (false, None);
        match answer.ok().and_then(Result::ok).and_then(|(frame, _)| Heard::from_prefixed(&frame)) {
            Some(Heard::Peer(PeerFrame::Yes)) => heard = Instant::now(),
            Some(Heard::Peer(PeerFrame::No)) => is_dead = true,
            Some(Heard::Client(Frame::Chain(part))) => {
                // The part continues the copy's chain, which is not in the directory.
                let ours = Known { chain: tenure.chain.clone(), card: None };
                let verify = move || Known::from_part(Some(&ours), id.group, &part);
                if let Some(known) = authority.replica.host.threads.bulk(verify).await {
                    authority.replica.learn(id.group, &known.chain.part(0, known.card));
                    shown = Some(known.chain);
                }
            }
            _ => {}
        }
        // Anyone can file a chain, and one that forks from the copy's says nothing of this attempt.
        let filed = authority.replica.known(id.group).map(|known| known.chain.clone());
        let chains = shown.into_iter().chain(filed);
        let named = chains
            .filter(|chain| chain.records().starts_with(tenure.chain.records()))
            .find_map(|chain| Some(chain.tenure(id.number)?.key));
        let even_ready = named.map_or(is_dead, |named| named != tenure.key.public());
        let is_in_the_way = !(authority.replica.space.has_room(Floor::Additions)
            && authority.replica.memory.has_room())
            && tenure.incoming().is_some_and(|copy| copy.ready.is_none());
        if even_ready || is_in_the_way || heard.elapsed() > ABANDONED {
            let step = TargetStep::Discard { even_ready };
            let _ = local.shard().propose(&Command::Target { tenure: id, attempt, step }).await;
            heard = Instant::now();
        }
    }
}
