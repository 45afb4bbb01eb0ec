//! Bursts, sleeps and slow links cost time, and fail nothing.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use guildhall_client::{Client, Environment, Group, Options};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Policy, StreamId};
use guildhall_testhost::{Node, Uplink, run};
use tokio::time::{Instant, sleep};

use crate::federation::*;

/// Another device of `user`, on a slow link. Nothing holds its frames back until they are whole.
fn on_slow_link(world: &Federation, user: &User, bits_per_s: u64) -> Group {
    let uplink = Uplink { bits_per_s: Some(bits_per_s), ..<_>::default() };
    let node = world.world.node("far:0");
    world.world.set_uplink(&[node.address()], uplink);
    let environment = Environment::from(&node.start(None));
    Client::new(user.key.clone(), environment, Options::default()).invited(&world.link)
}

/// A member with no session, whose signed time is fresh.
async fn writer(world: &Federation) -> (User, Group) {
    let (user, session) = world.member(false).await;
    (user, session.group().clone())
}

/// The number of commits in each part.
async fn export(group: &Group, stream: StreamId) -> Vec<usize> {
    let convert = |commits: Vec<Commit>| Vec::from_iter(commits.iter().map(Commit::position));
    let parts = pin!(group.export(stream, 0..u64::MAX, 16, convert).await.unwrap());
    let parts: Vec<_> = parts.try_collect().await.unwrap();
    assert!(parts.iter().flatten().zip(0..).all(|(position, due)| *position == due));
    parts.iter().map(Vec::len).collect()
}

#[test]
fn the_first_write_after_a_suspend_is_saved() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, group) = writer(&world).await;
        // Every wall clock moves on, and the clock that the user's timers follow does not.
        world.each_replica(&world.first, |node| node.set_clock_offset(200));
        user.node.set_clock_offset(200);
        sleep(Duration::from_secs(10)).await;
        group.send_text(world.stream, "awake").await.unwrap();
    });
}

#[test]
fn a_burst_after_a_quiet_minute_asks_for_the_time_once() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, group) = writer(&world).await;
        sleep(Duration::from_secs(100)).await;
        let before = group.counts().attempts;
        let sent = join_all((0..500).map(|_| group.send_text(world.stream, "burst"))).await;
        let requests = group.counts().attempts - before;
        assert!(sent.iter().all(Result::is_ok) && requests < 30, "{requests} requests");
    });
}

#[test]
fn calls_that_wait_for_a_check_of_receipts_keep_to_their_own_time_limits() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, group) = writer(&world).await;
        world.post(1).await;
        for _ in 0..32 {
            group.send_text(world.stream, "unchecked").await.unwrap();
            world.post(1).await;
        }
        world.each_replica(&world.first, Node::pause);
        let began = Instant::now();
        let submit = async |after_s| {
            let content = Content::Message { content_type: "".into(), body: "".into() };
            let entry = group.sign(world.stream, content).await.unwrap();
            sleep(Duration::from_secs(after_s)).await;
            (group.submit(vec![entry]).await.is_ok(), began.elapsed().as_secs())
        };
        let mend = async {
            sleep(Duration::from_secs(28)).await;
            world.each_replica(&world.first, Node::resume);
        };
        let (ends, ()) = tokio::join!(join_all([0, 0, 0, 5, 18].map(submit)), mend);
        assert_eq!(ends[..4], [(false, 20), (false, 20), (false, 20), (false, 25)]);
        assert!(ends[4].0);
    });
}

#[test]
fn writes_that_wait_minutes_for_the_link_are_saved() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = on_slow_link(&world, &writer(&world).await.0, 200_000);
        let (text, began) = ("x".repeat(50_000), Instant::now());
        let sent = join_all((0..80).map(|_| group.send_text(world.stream, &text))).await;
        let positions = Vec::from_iter(sent.into_iter().map(|it| it.unwrap().position()));
        assert!(positions.is_sorted() && began.elapsed().as_secs() > 150);
    });
}

#[test]
fn an_export_and_an_audit_keep_to_the_pace_of_a_slow_link() {
    for is_audit in [false, true] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let group = on_slow_link(&world, &writer(&world).await.0, 300_000);
            let last = world.post_sized(world.stream, 9000, 700).await;
            let count = match is_audit {
                true => group.audit(world.stream, 16, |_| {}).await.unwrap().progress.commits,
                false => export(&group, world.stream).await.iter().sum::<usize>() as u64,
            };
            assert_eq!(count, last + 1);
        });
    }
}

#[test]
fn an_export_of_large_messages_holds_a_page_at_a_time() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.post_sized(world.stream, 100, 60_000).await;
        let parts = export(&world.owner, world.stream).await;
        assert!(parts.iter().all(|commits| *commits < 25), "{parts:?}");
    });
}

#[test]
fn a_link_too_slow_for_a_whole_page_gets_smaller_ones() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = on_slow_link(&world, &writer(&world).await.0, 120_000);
        let last = world.post_sized(world.stream, 40, 60_000).await;
        assert_eq!(export(&group, world.stream).await.iter().sum::<usize>() as u64, last + 1);
    });
}

#[test]
fn a_link_too_slow_for_a_snapshot_with_pages_gets_one_without() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = on_slow_link(&world, &writer(&world).await.0, 120_000);
        let last = world.post_sized(world.stream, 18, 60_000).await;
        let mut session = group.resume(&<_>::default()).await.unwrap();
        assert_eq!(positions(&catch_up(&mut session).await, world.stream), span(0..=last));
    });
}
