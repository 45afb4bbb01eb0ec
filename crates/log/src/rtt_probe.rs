//! Times the round trip to the nearest voter, for as long as calls are slow.
//!
//! All are asked, so one that is slow by itself stretches nobody's waits and loses its lead.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::{Instant, sleep_until};

use crate::replica::Replica;
use crate::timing::ROUND_TRIP_MAX;
use crate::wire::Request;

const EVERY: Duration = Duration::from_millis(250);

pub async fn run(replica: Arc<Replica>) {
    loop {
        replica.call_was_slow.notified().await;
        while is_worth_asking(&replica) {
            let began = Instant::now();
            let ping = |peer| replica.call(peer, Request::Ping, ROUND_TRIP_MAX).boxed();
            let pings = Vec::from_iter(replica.other_voters().into_iter().map(ping));
            let is_answered = !pings.is_empty() && select_ok(pings).await.is_ok();
            let took = if is_answered { began.elapsed() } else { Duration::ZERO };
            let is_slow = replica.state.lock().delays.note_round_trip(took);
            publish(&replica);
            let pause = replica.state.lock().delays.stretch_by_timers(EVERY);
            sleep_until(began + pause).await;
            if !is_slow {
                break;
            }
        }
        replica.state.lock().delays.forget_round_trip();
        publish(&replica);
    }
}

fn publish(replica: &Replica) {
    let queueing = replica.state.lock().delays.queueing();
    replica.queueing.send_if_modified(|old| std::mem::replace(old, queueing) != queueing);
}

/// Nobody waits for a log at rest. An idle log that does not rest still needs waits that fit the round
/// trip, or it would go on electing. So does one on a machine that runs late, whose link may be full too.
fn is_worth_asking(replica: &Replica) -> bool {
    let state = replica.state.lock();
    !(state.is_idle() && state.contact_at > Some(Instant::now()))
}
