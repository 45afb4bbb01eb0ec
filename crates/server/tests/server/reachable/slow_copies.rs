//! A copy on a slow, far or lossy link: it takes what the link has, sends nothing twice, and leaves
//! next to nothing for the freeze.

use std::cell::Cell;

use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;

const MESSAGE_BYTES: usize = 20_000;

fn far() -> Uplink {
    Uplink { delay: ms(40), ..Uplink::default() }
}

/// Hands so many bytes, all in one stream, to a server behind `uplink`. Returns how long that
/// took, and what it put on the link for each byte.
async fn hand_off(bytes: usize, uplink: Uplink) -> (Duration, f64) {
    let scene = Scene::new(Policy::Full).await;
    scene.repeat(scene.stream, &"x".repeat(MESSAGE_BYTES), bytes / MESSAGE_BYTES).await;
    let target = scene.site("second").await;
    scene.world.set_uplink(&target.config.replicas, uplink);
    let (began, hint) = (Instant::now(), target.hint());
    tokio::select! {
        handed = scene.owner.hand_off(&hint) => drop(handed),
        _ = within(HOUR, "an activation", || target.status(0).groups == 1) => {}
    }
    within(HOUR, "an end", || target.status(0).groups == 1 || !scene.first.is_in_phase("")).await;
    assert_eq!(target.status(target.leader()).groups, 1, "after {:?}", began.elapsed());
    let figures = (began.elapsed(), scene.world.uplink_bytes("second:0")[1] as f64 / bytes as f64);
    println!("{uplink:?}: {figures:?}");
    figures
}

#[test]
fn a_copy_takes_little_longer_than_a_slow_link_needs_and_sends_nothing_twice() {
    for (bytes, bits_per_s) in [(20_000_000, 10_000_000), (2_000_000, 200_000)] {
        let uplink = Uplink { bits_per_s: Some(bits_per_s), ..far() };
        let (took, cost) = run(hand_off(bytes, uplink));
        assert!(took < seconds(bytes as u64 * 8 / bits_per_s) * 3 / 2, "{took:?}");
        assert!(cost < 1.1, "{cost}");
    }
}

#[test]
fn one_stream_is_carried_by_many_connections_that_loss_keeps_slow() {
    let uplink = Uplink { connection_bytes_per_s: Some(200_000), loss_odds: Some(100), ..far() };
    let (took, cost) = run(hand_off(30_000_000, uplink));
    // Three connections would take 50 s.
    assert!(took < seconds(12) && cost < 1.1, "{took:?}, {cost}");
}

#[test]
fn a_streams_runs_do_not_each_wait_for_the_one_before_to_be_saved() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.repeat(scene.stream, &"x".repeat(MESSAGE_BYTES), 1250).await;
        let target = scene.site("second").await;
        target.each(|node| node.set_disk_delay(ms(50), ms(50)));
        let (began, hint) = (Instant::now(), target.hint());
        scene.owner.hand_off(&hint).await.unwrap();
        // One after another, its 50 runs would take 2.5 s for their syncs alone.
        println!("{:?}", began.elapsed());
        assert!(began.elapsed() < ms(2500), "{:?}", began.elapsed());
        scene.audit().await;
    });
}

/// Hands over six circles of 5 MB, by connections that carry 100 kB/s each, while `fault` befalls
/// a replica of the source that does not lead. Returns how long that took, and the bytes sent.
async fn hand_off_circles(fault: impl AsyncFnOnce(&Scene, usize)) -> (Duration, u64) {
    let scene = Scene::new(Policy::Full).await;
    for _ in 0..6 {
        scene.repeat(scene.circle(&[]).await, &"x".repeat(MESSAGE_BYTES), 250).await;
    }
    let target = scene.site("second").await;
    let uplink = Uplink { connection_bytes_per_s: Some(100_000), ..far() };
    scene.world.set_uplink(&target.config.replicas, uplink);
    let (began, hint, follower) = (Instant::now(), target.hint(), (scene.first.leader() + 1) % 3);
    let activation = within(seconds(60), "an activation", || target.status(0).groups == 1);
    let (handed, _, ()) =
        tokio::join!(scene.owner.hand_off(&hint), activation, fault(&scene, follower));
    let figures = (began.elapsed(), scene.world.uplink_bytes("second:0")[1]);
    println!("{figures:?}");
    handed.unwrap();
    scene.audit().await;
    figures
}

#[test]
fn all_of_the_sources_replicas_send_and_none_sends_what_another_does() {
    let (took, bytes) = run(hand_off_circles(async |_, _| {}));
    // One replica's connections would need 6.25 s for the bytes alone.
    assert!(took < seconds(6) && bytes < 33_000_000, "{took:?}, {bytes}");
}

#[test]
fn the_share_of_a_replica_that_dies_or_freezes_is_sent_by_the_others() {
    for (after, dies) in [(0, true), (2, true), (0, false), (2, false)] {
        let (took, _) = run(hand_off_circles(async |scene, follower| {
            sleep(seconds(after)).await;
            if dies { scene.first.crash(follower) } else { scene.first.node(follower).pause() }
        }));
        assert!(took < seconds(9), "{took:?}");
    }
}

#[test]
fn a_replica_that_falls_silent_during_the_copy_is_passed_over() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.repeat(scene.stream, &"x".repeat(MESSAGE_BYTES), 400).await;
        let target = scene.site("second").await;
        let uplink = Uplink { bits_per_s: Some(10_000_000), ..far() };
        scene.world.set_uplink(&target.config.replicas, uplink);
        let (began, hint) = (Instant::now(), target.hint());
        let (handed, ()) = tokio::join!(scene.owner.hand_off(&hint), async {
            sleep(seconds(2)).await;
            scene.world.isolate(target.node(target.leader()).address());
        });
        assert!(handed.is_ok() && began.elapsed() < seconds(12), "{:?}", began.elapsed());
    });
}

/// Writes go on at 400 kB/s, over a link that needs 40 ms for each 50 kB.
#[test]
fn writes_during_the_notice_do_not_lengthen_the_freeze() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, is_done) = (scene.site("second").await, Cell::new(false));
        let uplink = Uplink { bits_per_s: Some(10_000_000), ..far() };
        scene.world.set_uplink(&target.config.replicas, uplink);
        let (wire, owner, body) = (scene.wire(None), key_of("owner"), "x".repeat(4000));
        let write = async {
            while !is_done.get() {
                let request = wire.submit(vec![wire.entry(&owner, scene.stream, text(&body))]);
                let due = Instant::now() + ms(10);
                let _ = tokio::time::timeout_at(due, wire.call((&scene.first, 0), &request)).await;
                tokio::time::sleep_until(due).await;
            }
        };
        let time_the_freeze = async {
            while !scene.first.is_in_phase("frozen") {
                sleep(ms(1)).await;
            }
            let pause =
                within(seconds(3), "a release", || scene.first.is_in_phase("released")).await;
            is_done.set(true);
            pause
        };
        let hint = target.hint();
        let (handed, pause, ()) = tokio::join!(scene.owner.hand_off(&hint), time_the_freeze, write);
        assert!(handed.is_ok() && pause < ms(40), "{pause:?}");
    });
}
