//! A full link, a far server or a clock that stands still misleads nobody.

use std::sync::Arc;

use guildhall_host::{Clock, Frames, Host, Task};
use guildhall_protocol::{Policy, TailMode};
use guildhall_server::{Config, Server};

use crate::harness::*;

fn fill_links(scene: &Scene, wait: Duration) {
    scene.first.each(|node| scene.world.set_queue(node.address(), wait));
}

/// The owner writes this often, without waiting for receipts.
fn keep_writing(scene: &Scene, pause: Duration) -> Task {
    let (owner, stream) = (scene.owner.clone(), scene.stream);
    Task::spawn(async move {
        loop {
            let owner = owner.clone();
            tokio::spawn(async move { owner.send_text(stream, "more").await });
            sleep(pause).await;
        }
    })
}

#[test]
fn users_stay_with_a_home_whose_authority_is_slow_for_everyone() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let early = scene.resident(&home).await;
        scene.join(&early).await;
        let _load = keep_writing(&scene, ms(100));
        fill_links(&scene, ms(250));
        sleep(seconds(10)).await;
        early.group.send_text(scene.stream, "slow").await.unwrap();
        for _ in 0..10 {
            let (user, began) = (scene.resident(&home).await, Instant::now());
            assert!(scene.join(&user).await.is_via_home());
            assert!(began.elapsed() > ms(1500), "{:?}", began.elapsed());
            assert!(!user.tap.has_called(scene.first.key()));
        }
    });
}

/// The home cannot tell this from an outage, so its user waits for most of their time limit.
#[test]
fn a_home_that_is_cut_off_from_the_authority_is_gone_around_within_the_time_limit() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        scene.first.each(|node| scene.world.cut(node.address(), home.node(0).address()));
        let began = Instant::now();
        user.group.send_text(scene.stream, "direct").await.unwrap();
        assert!(began.elapsed() < ms(17_100), "{:?}", began.elapsed());
        let began = Instant::now();
        user.group.send_text(scene.stream, "again").await.unwrap();
        assert!(began.elapsed() < ms(50), "{:?}", began.elapsed());
    });
}

#[test]
fn a_slow_authority_does_not_delay_a_homes_failover_at_another() {
    for paused in 0..3 {
        run(async {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (home, other) = (scene.home("home").await, scene.site("other").await);
            let user = scene.resident(&home).await;
            scene.join(&user).await;
            let client = user.group.client();
            let club = client.found(&other.hint(), "Club", Policy::Full).await.unwrap();
            club.send_text(club.id().stream(), "first").await.unwrap();
            fill_links(&scene, ms(250));
            sleep(seconds(10)).await;
            other.node(paused).pause();
            for _ in 0..20 {
                user.group.send_text(scene.stream, "slow").await.unwrap();
            }
            let began = Instant::now();
            club.send_text(club.id().stream(), "quick").await.unwrap();
            assert!(began.elapsed() < ms(450), "replica {paused}: {:?}", began.elapsed());
        });
    }
}

#[test]
fn a_busy_tail_is_written_to_once_a_tick() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let _load = keep_writing(&scene, ms(10));
        for user in [scene.user(), scene.resident(&home).await] {
            let mut session = scene.join(&user).await;
            let _reader =
                Task::spawn(async move { while session.next().await.unwrap().is_some() {} });
            sleep(seconds(5)).await;
            let began = Instant::now();
            sleep(seconds(6)).await;
            let bursts = user.tap.bursts_since(began);
            assert!((115..=125).contains(&bursts), "{bursts}");
        }
    });
}

struct Stuck(Duration);

impl Clock for Stuck {
    fn wall(&self) -> Duration {
        self.0
    }
}

/// A system clock that is set before 1970 reads as a constant.
#[test]
fn a_clock_that_stands_still_changes_nothing_in_an_idle_tail() {
    for stuck_ms in [0, 300, 2700] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            scene.first.crash(2);
            let (node, clock) = (scene.first.node(2), Arc::new(Stuck(ms(stuck_ms))));
            let host = Host { clock, ..node.start(Some(scene.first.key().0)) };
            let config = Config { replica: 2, ..scene.first.config.clone() };
            node.serve(Server::open(host, config).await.unwrap());
            sleep(seconds(2)).await;
            let wire = scene.wire(None);
            let ask = wire.ask(&key_of("owner"), open(Vec::new(), Some(TailMode::Full)));
            let reply = wire.begin((&scene.first, 2), &ask).await;
            let (mut frames, mut count) = (Frames::new(reply, 1 << 20), 0);
            let counting = async {
                while frames.next().await.unwrap().is_some() {
                    count += 1;
                }
            };
            assert!(timeout(seconds(65), counting).await.is_err());
            // The snapshot, and a status after 1, 7 and so on to 61 s.
            assert_eq!(count, 12, "{stuck_ms}");
        });
    }
}
