//! An authority whose link is full gets less to carry, not more.

use futures::StreamExt;
use futures::future::join_all;
use guildhall_host::Task;
use guildhall_protocol::{Policy, Request, TailMode};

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

#[test]
fn a_refusal_shows_a_crowded_authority_only_if_it_is_slow() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, wire) = (scene.home("home").await, scene.wire(None));
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        (1..3).for_each(|replica| scene.first.crash(replica));
        sleep(seconds(2)).await;
        for (wait, is_crowded) in [(ms(0), false), (ms(300), true)] {
            fill_links(&scene, wait);
            let _ = timeout(seconds(4), user.group.snapshot()).await;
            let answer = wire.call((&home, 0), &Request::Crowded { group: wire.group }).await;
            assert_eq!(is_busy(&answer), is_crowded, "{answer:?}");
        }
    });
}

#[test]
fn a_home_that_is_cut_off_from_the_authority_is_gone_around_as_soon_as_ever() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        scene.first.each(|node| scene.world.cut(node.address(), home.node(0).address()));
        let began = Instant::now();
        user.group.send_text(scene.stream, "direct").await.unwrap();
        assert!(began.elapsed() < ms(1600), "{:?}", began.elapsed());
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
fn a_tail_is_sent_less_often_while_the_log_lags() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let user = scene.user();
        let mut session = scene.join(&user).await;
        let _reader = Task::spawn(async move { while session.next().await.unwrap().is_some() {} });
        let _load = keep_writing(&scene, ms(10));
        let bursts = async |wait| {
            fill_links(&scene, wait);
            sleep(seconds(5)).await;
            let began = Instant::now();
            sleep(seconds(6)).await;
            user.tap.bursts_since(began)
        };
        let counts = [bursts(ms(0)).await, bursts(ms(40)).await, bursts(ms(0)).await];
        assert!(matches!(counts, [115..=125, 14..=18, 115..=125]), "{counts:?}");
    });
}

#[test]
fn thirty_idle_streams_beat_at_six_moments() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let first = scene.member().await;
        let mut sessions = Vec::new();
        // Each circle's feed begins at another time, with its own first reader.
        for _ in 0..30 {
            let reader = scene.member().await;
            scene.circle(&[&first, &reader]).await;
            sessions.push(reader.group.resume(&Default::default()).await.unwrap());
            sleep(ms(230)).await;
        }
        let mut session = first.group.resume(&Default::default()).await.unwrap();
        catch_up(&mut session).await;
        let began = Instant::now() + ms(1);
        assert!(timeout(seconds(9), session.next()).await.is_err());
        assert_eq!(first.tap.bursts_since(began), 3 * 6);
    });
}

#[test]
fn a_beat_waits_as_long_for_another_groups_readers_as_for_those_of_hidden_circles() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        scene.world.set_delay(ms(1), ms(1));
        let (outsider, mut wire) = (scene.member().await, scene.wire(None));
        scene.circle(&[&outsider]).await;
        let (at, follow) = ((&scene.first, 0), || open(Vec::new(), Some(TailMode::Full)));
        let mut tail = wire.begin(at, &wire.ask(&outsider.key, follow())).await;
        let (founder, server) = (scene.owner.client(), scene.first.hint());
        let other = founder.found(&server, "Other", Policy::Full).await.unwrap();
        let (began, mut beats_ms) = (Instant::now(), Vec::new());
        for group in [&scene.owner, &other] {
            for _ in 0..40 {
                group.create_circle("hidden", Policy::Full).await.unwrap();
            }
            wire.group = group.id();
            let request = wire.ask(&key_of("owner"), follow());
            let _readers = join_all((0..10).map(|_| wire.begin(at, &request))).await;
            let _ = timeout(seconds(7), async { while tail.next().await.is_some() {} }).await;
            tail.next().await.unwrap().unwrap();
            beats_ms.push(began.elapsed().as_millis() % 500);
        }
        assert_eq!(beats_ms[0], beats_ms[1]);
    });
}

#[test]
fn a_busy_home_follows_all_streams_at_one_replica() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        let members = [&user];
        join_all((0..40).map(|_| scene.circle(&members))).await;
        let mut session = user.group.resume(&Default::default()).await.unwrap();
        catch_up(&mut session).await;
        sleep(seconds(7)).await;
        let mut tails = Vec::from_iter(scene.first.statuses().iter().map(|it| it.open_tails));
        tails.sort();
        assert_eq!(tails, [0, 0, 41]);
    });
}
