//! Notices at once that a leader's process has ended, which silence shows only after a long wait.
//!
//! A follower keeps one call open to its leader. The leader's host breaks it when the process goes,
//! and refuses the next. That needs no timer, so a busy replica is as quick to act as an idle one.
//! A leader that is paused or cut off breaks nothing, and is left to the election timer. A mistake
//! costs nothing either: the other follower must have found the same before it grants a vote.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use crate::follower_commit;
use crate::replica::{Replica, Route, Service};
use crate::timing::HEARTBEAT;

pub async fn run(replica: Arc<Replica>) {
    loop {
        let other =
            |service: Service| service.route().filter(|it| it.leader != replica.config.replica);
        let service = replica.until_service(|service| other(service).is_some()).await;
        tokio::select! {
            biased;
            _ = replica.until_service(|now| now != service) => {}
            () = watch(&replica, other(service).expect("it was waited for")) => {}
        }
    }
}

async fn watch(replica: &Replica, route: Route) {
    let mut was_broken = false;
    loop {
        let starts = replica.state.lock().starts[route.leader];
        match replica.open_watch(route.leader).await {
            Ok(call) => {
                replica.state.lock().leader_gone_at = None;
                was_broken = follower_commit::follow(replica, route, starts, call).await.is_err();
                // A connection can also break by itself, so the leader is asked once more.
                if was_broken {
                    continue;
                }
            }
            Err(_) if was_broken => {
                replica.state.lock().leader_gone_at.get_or_insert_with(Instant::now);
                replica.reconsider.notify_one();
            }
            Err(_) => {}
        }
        sleep(HEARTBEAT).await;
    }
}
