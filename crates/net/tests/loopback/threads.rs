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

/// K1651.
#[tokio::test]
async fn a_copy_is_sent_while_the_live_threads_get_to_nothing() {
    let (started, address) = std::sync::mpsc::channel();
    let (_stop, stopped) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let server = Server::start(Limits::default());
            started.send(Call { lane: Lane::Copy, ..server.call("a fragment") }).unwrap();
            drop(stopped.await);
        })
    });
    let (call, host) = (address.recv().unwrap(), system_host(peer([2; 32])));
    let ((done, answer), net) = (std::sync::mpsc::channel(), host.net.clone());
    host.threads.spawn_copy(Box::pin(async move { _ = done.send(net.call(call).await.is_ok()) }));
    // This blocks the only live thread.
    assert_eq!(answer.recv_timeout(std::time::Duration::from_secs(60)), Ok(true));
}
