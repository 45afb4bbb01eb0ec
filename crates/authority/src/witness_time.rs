//! A server whose time is in doubt asks its named witness, which is asked for no vouch unless it is a home.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;
use guildhall_host::Lane;
use guildhall_replica::lease_round::{Role, Round};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_tenure::lease::Reply;
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;

const PERIOD: Duration = Duration::from_secs(3);

pub async fn keep_asking(authority: Arc<Authority>) {
    let replica = &authority.replica;
    // The reply to any round has the witness's time, unless that is in doubt too.
    let (questions, subjects, ended) = Default::default();
    let round = Round { role: Role::Witness, since: None, questions, subjects, ended };
    let request = PeerRequest::Leases(round);
    loop {
        sleep(PERIOD).await;
        if replica.shards.iter().any(|it| it.log.unconfirmed_time().is_some())
            && let Some(witness) = authority.named_witness()
            && let Some(PeerFrame::Leases(Reply { time: Some(time), .. })) =
                Peer::new(replica, &witness).ask(&request, Lane::Live, WAIT_LIMIT).await
        {
            replica.shards.iter().for_each(|it| it.log.hear_witness(time));
        }
    }
}
