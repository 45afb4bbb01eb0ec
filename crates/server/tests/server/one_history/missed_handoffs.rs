//! A member who missed a handoff calls the former authority, which goes on as if there had been
//! none. Some other source knows better.

use guildhall_client::{Group, View};
use guildhall_protocol::Policy;

use crate::harness::*;

/// Hands the group on, and brings the first server back on its old disks `after` that long. The
/// `deaf` sites hear nothing from the second server.
async fn hand_off_and_pretend(scene: &Scene, after: Duration, deaf: &[&Site]) -> Site {
    scene.first.settle().await;
    let (before, second) = (scene.first.back_up(), scene.site("second").await);
    let cut_off =
        |far: &str| deaf.iter().for_each(|it| it.each(|node| scene.world.cut(far, node.address())));
    [&scene.first, &second].iter().for_each(|site| site.each(|node| cut_off(node.address())));
    cut_off("owner:0");
    scene.owner.hand_off(&second.hint()).await.unwrap();
    sleep(after).await;
    scene.first.restore_as_liar(&before).await;
    scene.world.heal();
    second.each(|node| cut_off(node.address()));
    second
}

async fn assert_saved(scene: &Scene, group: &Group) {
    let receipt = group.send_text(scene.stream, "saved").await.unwrap();
    assert!(ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id()));
}

#[test]
fn a_member_who_missed_a_handoff_gets_no_receipt_from_the_former_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let second = hand_off_and_pretend(&scene, seconds(600), &[]).await;
        member.group.add_hint(second.hint());
        assert_saved(&scene, &member.group).await;
    });
}

#[test]
fn nor_a_snapshot_or_a_place_by_an_old_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, mut link) = (scene.member().await, scene.link.clone());
        let second = hand_off_and_pretend(&scene, seconds(600), &[]).await;
        member.group.add_hint(second.hint());
        assert_eq!(member.group.snapshot().await.unwrap().statement().value.tenure, 1);

        // The hint is slower than the former authority.
        link.hints.push(second.hint());
        second.each(|node| scene.world.set_queue(node.address(), ms(50)));
        let session = scene.user().group.client().join(&link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn a_hint_that_knew_of_no_handoff_ten_seconds_ago_is_asked_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, other) = (scene.member().await, scene.home("other").await);
        scene.join(&scene.resident(&other).await).await;
        member.group.add_hint(other.hint());
        member.group.send_text(scene.stream, "before").await.unwrap();
        sleep(seconds(1)).await;
        let before = scene.first.back_up();
        let _second = scene.hand_off("second").await;
        // The first server would ask this home after its restart.
        scene.first.each(|node| scene.world.cut(node.address(), other.node(0).address()));
        sleep(seconds(5)).await;
        scene.first.restore(&before).await;
        sleep(seconds(5)).await;
        assert_saved(&scene, &member.group).await;
    });
}

#[test]
fn two_short_silences_an_hour_apart_are_not_taken_for_a_long_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (mut group, second) = (scene.member().await.group, scene.site("second").await);
        group.add_hint(second.hint());
        second.each(|node| node.pause());
        for gap in [HOUR, seconds(90), seconds(0)] {
            let silences = group.silences();
            group = group.client().restore(group.state());
            group.restore_silences(silences);
            let began = tokio::time::Instant::now();
            group.snapshot().await.unwrap();
            assert!(began.elapsed() >= seconds(1), "the hint was not waited for");
            sleep(gap).await;
        }
    });
}

#[test]
fn a_later_run_waits_for_a_silent_hint_only_once_it_may_be_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let second = hand_off_and_pretend(&scene, seconds(600), &[]).await;
        second.each(|node| node.pause());
        member.group.add_hint(second.hint());
        member.group.snapshot().await.unwrap();
        let (state, silences) = (member.group.state(), member.group.silences());
        let restore = || {
            let group = member.group.client().restore(state.clone());
            group.restore_silences(silences.clone());
            group
        };
        assert!(tokio::time::timeout(ms(500), restore().snapshot()).await.is_ok());
        sleep(seconds(20)).await;
        second.each(|node| node.resume());
        sleep(seconds(10)).await;
        second.each(|node| scene.world.set_queue(node.address(), ms(50)));
        let group = restore();
        assert_saved(&scene, &group).await;
        assert!(group.silences().is_empty());
    });
}

#[test]
fn a_hint_is_heard_although_the_home_has_missed_the_handoff_too() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        let second = hand_off_and_pretend(&scene, seconds(600), &[&home]).await;
        let (newcomer, mut link) = (scene.resident(&home).await, scene.link.clone());
        link.hints.push(second.hint());
        let images = home.back_up();
        let session = newcomer.group.client().join(&link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);

        // The newcomer has told the home.
        drop(session);
        home.restore(&images).await;
        user.group.add_hint(second.hint());
        assert_saved(&scene, &user.group).await;
    });
}

#[test]
fn a_hint_is_heard_although_two_others_are_dead_and_one_of_its_replicas_is() {
    for victim in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let second = hand_off_and_pretend(&scene, seconds(600), &[]).await;
            let (frozen, down) = (scene.home("frozen").await, scene.home("down").await);
            frozen.each(|node| node.pause());
            down.crash_all();
            second.node(victim).pause();
            [&frozen, &second, &down].iter().for_each(|site| member.group.add_hint(site.hint()));
            assert_saved(&scene, &member.group).await;
        });
    }
}

#[test]
fn a_silent_hint_costs_one_second_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, frozen) = (scene.member().await, scene.home("frozen").await);
        frozen.each(|node| node.pause());
        member.group.add_hint(frozen.hint());
        for expected_s in [1, 0, 0, 0] {
            let began = Instant::now();
            member.group.send_text(scene.stream, "hello").await.unwrap();
            assert_eq!(began.elapsed().as_secs(), expected_s);
            sleep(seconds(7)).await;
        }
    });
}

#[test]
fn a_hint_that_takes_no_connection_is_given_its_whole_second() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, dark) = (scene.member().await, scene.home("dark").await);
        scene.world.set_handshake_price(4);
        dark.each(|node| scene.world.isolate(node.address()));
        member.group.add_hint(dark.hint());
        let began = Instant::now();
        member.group.snapshot().await.unwrap();
        assert!((ms(1000)..ms(1100)).contains(&began.elapsed()), "{:?}", began.elapsed());
        assert_eq!(Vec::from_iter(member.group.silences().into_keys()), [dark.hint().server]);
    });
}

#[test]
fn a_far_hint_is_heard_although_one_of_its_replicas_takes_no_connection() {
    for victim in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let second = hand_off_and_pretend(&scene, seconds(600), &[]).await;
            scene.world.isolate(second.node(victim).address());
            sleep(seconds(10)).await;
            scene.world.set_handshake_price(4);
            scene.world.set_queue(member.node.address(), ms(80));
            member.group.add_hint(second.hint());
            assert_saved(&scene, &member.group).await;
        });
    }
}

#[test]
fn a_busy_writer_asks_a_hint_once_in_ten_seconds_and_through_a_home_once_in_ten_minutes() {
    for (has_home, expected) in [(false, 6), (true, 1)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, other) = (scene.home("home").await, scene.home("other").await);
            let user = if has_home { scene.resident(&home).await } else { scene.user() };
            scene.join(&user).await;
            user.group.add_hint(other.hint());
            let meter = other.meter();
            for _ in 0..58 {
                user.group.send_text(scene.stream, "hello").await.unwrap();
                sleep(seconds(1)).await;
            }
            assert_eq!(meter.calls(|it| it.caller.is_none()).len(), expected);
        });
    }
}
