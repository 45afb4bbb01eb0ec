//! A released group is served as soon as any of its source's replicas can get the seals across.

use guildhall_client::View;
use guildhall_protocol::{Hint, Policy};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_released_group_is_served_while_only_the_sources_leader_cannot_reach_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = release(&scene, Uplink::default(), |target| {
            let leader = scene.first.node(scene.first.leader());
            target.each(|node| scene.world.cut(leader.address(), node.address()));
        })
        .await;
        let was_served = is_served_within(&scene, seconds(5)).await;
        scene.world.heal();
        assert!(is_served_within(&scene, seconds(30)).await && target.status(0).groups == 1);
        assert!(was_served, "nobody served the group for 5 s");
    });
}

#[test]
fn a_group_leaves_although_the_sources_leader_never_reaches_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (source, target) = (&scene.first, scene.site("second").await);
        let leader = source.leader();
        write_mb(&scene, scene.stream, 2).await;
        target.each(|node| scene.world.cut(source.node(leader).address(), node.address()));
        scene.owner.hand_off(&target.hint()).await.unwrap();
        within(seconds(30), "the old copy goes", || !source.is_in_phase("")).await;
        assert_eq!(source.leader(), leader);
    });
}

#[test]
fn a_released_group_is_served_although_the_one_replica_that_the_order_names_is_gone() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        scene
            .world
            .set_uplink(&target.config.replicas, Uplink { delay: ms(40), ..Uplink::default() });
        let hint = Hint { addresses: target.hint().addresses[..1].to_vec(), ..target.hint() };
        let owner = scene.owner.clone();
        tokio::spawn(async move { owner.hand_off(&hint).await });
        while !scene.first.is_in_phase("released") {
            sleep(ms(1)).await;
        }
        target.crash(0);
        within(seconds(10), "the target serves", || target.status(1).groups == 1).await;
    });
}

#[test]
fn the_seals_of_many_circles_cross_a_slow_link_that_has_carried_the_copy() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for _ in 0..4 {
            assert!(make_circles(&scene, &scene.member().await, 1000).await);
        }
        let began = Instant::now();
        let _target =
            release(&scene, Uplink { bits_per_s: Some(300_000), ..Uplink::default() }, |_| {})
                .await;
        assert!(began.elapsed() < seconds(60), "the copy took {:?}", began.elapsed());
        let was_served = is_served_within(&scene, seconds(60)).await;
        assert!(was_served, "nobody served the group for a minute");
    });
}

#[test]
fn the_seals_of_fewer_circles_do_not_flood_a_very_slow_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        assert!(make_circles(&scene, &scene.member().await, 1000).await);
        let target = release(&scene, link_of(64_000), |_| {}).await;
        within(seconds(90), "the target serves", || target.status(0).groups == 1).await;
    });
}

#[test]
fn a_tail_through_a_home_stays_open_while_a_target_takes_long_to_activate() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        let meter = home.meter();
        let mut session = user.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let hand_off = async {
            let target =
                release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target))
                    .await;
            sleep(seconds(8)).await;
            scene.world.heal();
            target
        };
        let (_, _target) = tokio::join!(read_for(&mut session, seconds(20)), hand_off);
        reach(&mut session, scene.stream, scene.say("moved").await).await;
        let opens = meter.calls(Called::is_open).len();
        assert!(opens == 1, "the home ended the tail, which was opened {opens} times");
    });
}

/// A writer's longest wait during a handoff, once so many members have each made and left 1,000
/// circles. Signing takes no simulated time, so a slow link stands for the cost of a seal.
async fn longest_wait_in_a_handoff(makers: usize) -> Duration {
    let scene = Scene::new(Policy::Full).await;
    for _ in 0..makers {
        let maker = scene.member().await;
        assert!(make_circles(&scene, &maker, 1000).await);
        maker.group.leave(scene.stream).await.unwrap();
    }
    let (writer, target) = (scene.member().await, scene.site("second").await);
    scene.world.set_uplink(&target.config.replicas, link_of(1_000_000));
    let (handoff, mut longest) = (order(&scene, &target), Duration::ZERO);
    while !handoff.is_finished() {
        let began = Instant::now();
        writer.group.send_text(scene.stream, "hello").await.unwrap();
        longest = longest.max(began.elapsed());
        sleep(ms(200)).await;
    }
    handoff.await.unwrap().unwrap();
    longest
}

#[test]
fn emptied_circles_do_not_stretch_a_handoffs_pause() {
    let [calm, wait] = [0, 3].map(|makers| run(longest_wait_in_a_handoff(makers)));
    assert!(calm < seconds(1));
    assert!(
        wait <= seconds(3),
        "K57: emptied circles made a handoff pause writes for over 3 s: {wait:?} for {calm:?}"
    );
}
