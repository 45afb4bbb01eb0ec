//! How a link chooses among replicas that are dead, silent, slow or unavailable.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, Lane, Response, Route};
use guildhall_link::{CallError, Hedge, Link, Observer};
use guildhall_protocol::{Frame, Hint, Problem, PublicKey};
use guildhall_testhost::{World, run};
use tokio::time::{Instant, sleep, timeout};

const KEY: [u8; 32] = [7; 32];
const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];

/// Answers after a delay, and is unavailable for a while at first.
struct Replica {
    delay_ms: AtomicU64,
    available_at: Instant,
}

impl Handler for Replica {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        let answer = async move {
            sleep(Duration::from_millis(self.delay_ms.load(Ordering::Relaxed))).await;
            match Instant::now() < self.available_at {
                true => Frame::Problem(Problem::Unavailable).to_bytes(),
                false => Frame::Done.to_bytes(),
            }
        };
        stream::once(answer).boxed()
    }
}

fn server(seed: u64, delay_ms: u64, unavailable_ms: u64) -> (World, Link, Arc<Replica>) {
    let world = World::new(seed);
    let available_at = Instant::now() + Duration::from_millis(unavailable_ms);
    let replica = Arc::new(Replica { delay_ms: delay_ms.into(), available_at });
    for address in ADDRESSES {
        world.node(address).start(Some(KEY));
        world.node(address).serve(replica.clone());
    }
    let host = world.node("user:1").start(None);
    let hint = Hint { server: PublicKey(KEY), addresses: ADDRESSES.map(String::from).into() };
    let link = Link::new(&hint, host.net, host.random.clone());
    (world, link, replica)
}

/// The milliseconds until an answer.
async fn call(link: &Link) -> Result<u128, CallError> {
    let began = Instant::now();
    let (frame, _) = link.call(Route::Client, Lane::Live, Bytes::new()).await?;
    assert_eq!(frame, Frame::Done.to_bytes());
    Ok(began.elapsed().as_millis())
}

#[test]
fn links_spread_over_replicas_and_each_stays_with_one() {
    run(async {
        let mut chosen = [0; 3];
        for seed in 0..60 {
            let (_world, link, _) = server(seed, 1, 0);
            let first = link.replica();
            for _ in 0..3 {
                call(&link).await.unwrap();
            }
            assert_eq!((link.replica(), link.sent()), (first, 3));
            chosen[first] += 1;
        }
        assert!(chosen.iter().all(|&count| count >= 10), "{chosen:?}");
    });
}

#[test]
fn a_dead_replica_costs_no_wait_and_is_not_asked_again() {
    run(async {
        let (world, link, _) = server(1, 0, 0);
        world.node(ADDRESSES[link.replica()]).kill();
        assert!(call(&link).await.unwrap() <= 2);
        call(&link).await.unwrap();
        assert_eq!(link.sent(), 3);
    });
}

#[test]
fn a_paused_replica_costs_one_wait() {
    run(async {
        let (world, link, _) = server(1, 0, 0);
        call(&link).await.unwrap();
        world.node(ADDRESSES[link.replica()]).pause();
        assert!((250..260).contains(&call(&link).await.unwrap()));
        assert!(call(&link).await.unwrap() <= 2);
    });
}

#[test]
fn an_election_behind_a_paused_replica_is_waited_out() {
    run(async {
        let (world, link, _) = server(1, 0, 500);
        world.node(ADDRESSES[link.replica()]).pause();
        let waited_ms = call(&link).await.unwrap();
        assert!((500..580).contains(&waited_ms), "{waited_ms}");
    });
}

#[test]
fn three_round_trips_of_a_long_link_are_not_hedged() {
    run(async {
        let (_world, link, _) = server(1, 3 * 80 + 30, 0);
        call(&link).await.unwrap();
        assert_eq!(link.sent(), 1);
    });
}

#[test]
fn a_replica_that_slows_down_under_load_is_not_sent_copies() {
    run(async {
        let (_world, link, replica) = server(1, 5, 0);
        let calls = (0..2000).map(|index| {
            let (link, replica) = (&link, &replica);
            async move {
                sleep(Duration::from_millis(2 * index)).await;
                replica.delay_ms.store(5 + index * 3 / 4, Ordering::Relaxed);
                call(link).await.unwrap()
            }
        });
        assert!(join_all(calls).await.into_iter().max() >= Some(1500));
        assert_eq!(link.sent(), 2000);
    });
}

#[test]
fn a_server_that_is_slow_from_the_start_is_soon_sent_no_copies() {
    run(async {
        let (_world, link, _) = server(1, 3000, 0);
        call(&link).await.unwrap();
        let first = link.sent();
        for _ in 0..10 {
            call(&link).await.unwrap();
        }
        assert!(link.sent() - first <= 11, "{}", link.sent() - first);
    });
}

#[test]
fn of_three_dials_that_a_pause_held_up_one_carries_the_request() {
    struct Counting(AtomicU64);
    impl Handler for Counting {
        fn handle(self: Arc<Self>, _: Incoming) -> Response {
            self.0.fetch_add(1, Ordering::Relaxed);
            stream::once(sleep(Duration::from_millis(100))).map(|()| Frame::Done.to_bytes()).boxed()
        }
    }
    run(async {
        let ((world, link, _), handled) = (server(1, 0, 0), Arc::new(Counting(0.into())));
        world.set_handshake_price(12);
        world.set_delay(Duration::from_millis(5), Duration::from_millis(5));
        let nodes = ADDRESSES.map(|address| world.node(address));
        nodes.iter().for_each(|node| node.serve(handled.clone()));
        nodes.iter().for_each(|node| node.pause());
        let resume = async {
            sleep(Duration::from_secs(3)).await;
            nodes.iter().for_each(|node| node.resume());
        };
        tokio::join!(call(&link), resume).0.unwrap();
        assert_eq!((link.sent(), handled.0.load(Ordering::Relaxed)), (3, 1));
    });
}

#[test]
fn answers_from_two_replicas_leave_a_connection_to_one() {
    run(async {
        let (world, link, _) = server(1, 0, 0);
        world.set_handshake_price(12);
        ADDRESSES.iter().for_each(|address| world.set_capacity(address, 100_000));
        let first = link.replica();
        call(&link).await.unwrap();
        link.avoid(first);
        call(&link).await.unwrap();
        [first, link.replica()].into_iter().for_each(|answered| link.close(Some(answered)));
        call(&link).await.unwrap();
        assert_eq!(ADDRESSES.iter().map(|it| world.usage(it).handshakes).sum::<u64>(), 2);
    });
}

#[test]
fn a_call_fails_once_every_replica_has() {
    run(async {
        let (world, link, _) = server(1, 0, 10_000);
        world.node(ADDRESSES[0]).kill();
        assert_eq!(call(&link).await, Err(CallError::Unavailable));
        ADDRESSES.iter().for_each(|address| world.node(address).kill());
        assert!(call(&link).await.unwrap_err().is_unsent());
        assert_eq!(link.sent(), 6);
    });
}

#[test]
fn only_a_problem_is_taken_for_one() {
    let busy = Problem::Busy { retry_after_ms: 9 };
    assert_eq!(Frame::problem(&Frame::Problem(busy.clone()).to_bytes()), Some(busy));
    assert_eq!(Frame::problem(&Frame::Done.to_bytes()), None);
    assert_eq!(Frame::problem(&[1, 0]), None);
}

/// Begins to answer at one moment, with 100 kB in ten seconds, and counts the kB that it sends.
struct Slow(Instant, AtomicU64);

impl Handler for Slow {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        let frame = [&99_996_u32.to_le_bytes()[..], &[0x7f; 99_996]].concat();
        let chunks = Vec::from_iter(frame.chunks(1000).map(Bytes::copy_from_slice));
        let send = move |chunk| {
            let this = self.clone();
            async move {
                tokio::time::sleep_until(this.0.max(Instant::now() + Duration::from_millis(100)))
                    .await;
                this.1.fetch_add(1, Ordering::Relaxed);
                chunk
            }
        };
        stream::iter(chunks).then(send).boxed()
    }
}

#[test]
fn of_three_late_answers_one_crosses_the_link() {
    run(async {
        let (world, link, _) = server(1, 0, 0);
        let slow = Arc::new(Slow(Instant::now() + Duration::from_secs(8), 0.into()));
        ADDRESSES.iter().for_each(|address| world.node(address).serve(slow.clone()));
        let (frame, _) = link.call(Route::Client, Lane::Live, Bytes::new()).await.unwrap();
        assert_eq!((frame.len(), link.sent()), (100_000, 3));
        let sent_kb = slow.1.load(Ordering::Relaxed);
        assert!(sent_kb <= 112, "{sent_kb}");
    });
}

/// Sends the first half of a long frame, and no more.
struct Half;

impl Handler for Half {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        let frame = [&40_000_u32.to_le_bytes()[..], &[0; 20_000]].concat();
        stream::iter([frame.into()]).chain(stream::pending()).boxed()
    }
}

struct Heard(AtomicU64);

impl Observer for Heard {
    fn heard(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }
}

#[test]
fn the_caller_hears_at_once_that_a_long_answer_has_begun() {
    run(async {
        let (world, link, _) = server(1, 0, 0);
        ADDRESSES.iter().for_each(|address| world.node(address).serve(Arc::new(Half)));
        let heard = Heard(0.into());
        let call =
            link.call_with((Route::Client, Lane::History, Bytes::new()), Hedge::Late, &heard);
        assert!(timeout(Duration::from_millis(50), call).await.is_err());
        assert_eq!(heard.0.into_inner(), 20_004);
    });
}

#[test]
fn an_errands_answer_is_no_larger_than_a_chain() {
    struct Verbose(usize);
    impl Handler for Verbose {
        fn handle(self: Arc<Self>, _: Incoming) -> Response {
            stream::iter([Frame::prefixed(&Bytes::from(vec![0; self.0]), self.0)]).boxed()
        }
    }
    for (bytes, is_taken) in [(400 << 10, true), (1 << 20, false)] {
        run(async {
            let (world, link, _) = server(1, 1, 0);
            ADDRESSES.iter().for_each(|it| world.node(it).serve(Arc::new(Verbose(bytes))));
            assert_eq!(
                link.errand(Route::Client, Lane::Live, Bytes::new()).await.is_ok(),
                is_taken
            );
            assert!(link.call(Route::Client, Lane::Live, Bytes::new()).await.is_ok());
        });
    }
}
