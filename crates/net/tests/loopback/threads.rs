//! Which threads do what.

use guildhall_host::{Call, Lane};
use guildhall_net::{Limits, NetOptions, system_host};

use crate::fixture::*;

#[tokio::test]
async fn only_the_history_lane_is_answered_on_history_threads() {
    let server = Server::start(Limits::default());
    for net in [user(), guildhall_net::HttpNet::new(peer([2; 32]))] {
        for (lane, thread) in [
            (Lane::Live, thread_name()),
            (Lane::Copy, thread_name()),
            (Lane::History, "history".into()),
        ] {
            assert_eq!(
                fetch(&net, Call { lane, ..server.call("thread") }).await,
                Ok(thread.into())
            );
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn priority_follows_the_job_and_not_whoever_asked_for_it() {
    fn niceness() -> i32 {
        rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap()
    }
    let threads = system_host(NetOptions::user()).threads;
    let (live, low) = (niceness(), (niceness() + 10).min(19));
    let inner = threads.clone();
    let from_history = threads.history(async move {
        let others = (inner.blocking(niceness).await, inner.bulk(niceness).await);
        (niceness(), others, inner.background(niceness).await)
    });
    assert_eq!(soon(from_history).await, (low, (live, live), low));
    assert_eq!(soon(threads.blocking(niceness)).await, live);
}
