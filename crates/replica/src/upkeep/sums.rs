//! Brings the fellows' sums to a log's [agreement](crate::agreement).

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_log::REPLICAS_MAX;
use tokio::time::{sleep, timeout};

use crate::peer::{PeerFrame, ReplicaRequest, call_replica_on};
use crate::shard::Shard;

/// A fellow that says nothing for so long while a word is wanted is called anew.
const SILENCE_MAX: Duration = Duration::from_millis(500);

/// Keeps a call open to each fellow, from when its word is first wanted.
pub async fn listen(shard: Shard) {
    let fellows = (0..REPLICAS_MAX).filter(|it| *it != shard.state.config.replica);
    join_all(fellows.map(|fellow| listen_to(&shard, fellow))).await;
}

async fn listen_to(shard: &Shard, fellow: usize) {
    let (state, agreement) = (&shard.state, &shard.state.agreement);
    let (request, mut failures) = (ReplicaRequest::Sums { log: shard.log.status().number }, 0);
    loop {
        let changed = shard.log.membership_changed();
        if !shard.log.membership().members.contains_key(&fellow) {
            futures::future::select(pin!(changed), pin!(agreement.until_wanted_for(SILENCE_MAX)))
                .await;
            continue;
        }
        agreement.until_any_head().await;
        let mut frames =
            call_replica_on(&state.host, &state.config, (fellow, Lane::Live), &request);
        loop {
            tokio::select! {
                biased;
                frame = frames.next() => match frame {
                    Some(PeerFrame::Sums(sums)) => agreement.hear(sums),
                    _ => break,
                },
                () = agreement.until_wanted_for(SILENCE_MAX * (1 + failures.min(4))) => break,
            }
            failures = 0;
        }
        drop(frames);
        failures += 1;
        // It draws nothing, so that a dead fellow changes no other chance.
        let pause = backoff(failures, RETRY_MAX, u64::MAX);
        let wanted = async {
            sleep(pause).await;
            agreement.until_wanted().await;
        };
        _ = timeout(WAIT_LIMIT, wanted).await;
    }
}
