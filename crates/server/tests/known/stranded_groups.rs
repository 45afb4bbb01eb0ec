//! A group that its source has released, and that its target does not serve yet.

use guildhall_client::{Options, View};
use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

/// Hands the group to a far server, and has `strike` happen before the seals can arrive there.
async fn release(scene: &Scene, uplink: Uplink, strike: impl FnOnce(&Site)) -> Site {
    let target = scene.site("second").await;
    scene.world.set_uplink(&target.config.replicas, Uplink { delay: ms(40), ..uplink });
    order(scene, &target);
    let began = Instant::now();
    while !scene.first.is_in_phase("released") {
        assert!(began.elapsed() < seconds(300), "no release");
        sleep(ms(1)).await;
    }
    strike(&target);
    target
}

/// Whether the owner, who reaches both servers, can write within `limit`.
async fn is_served_within(scene: &Scene, limit: Duration) -> bool {
    let owner = scene.device(&key_of("owner"), Options::default()).group;
    let write = async {
        while owner.send_text(scene.stream, "anyone there?").await.is_err() {
            sleep(seconds(1)).await;
        }
    };
    timeout(limit, write).await.is_ok()
}

#[test]
#[should_panic(expected = "K68: nobody served the group for two minutes")]
fn a_released_group_is_served_while_source_and_target_cannot_talk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target =
            release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target)).await;
        let was_served = is_served_within(&scene, seconds(120)).await;
        scene.world.heal();
        assert!(is_served_within(&scene, seconds(30)).await && target.status(0).groups == 1);
        assert!(was_served, "K68: nobody served the group for two minutes");
    });
}

#[test]
#[should_panic(expected = "K45: nobody served the group for two minutes")]
fn a_released_group_is_served_while_only_the_sources_leader_cannot_reach_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = release(&scene, Uplink::default(), |target| {
            let leader = scene.first.node(scene.first.leader());
            target.each(|node| scene.world.cut(leader.address(), node.address()));
        })
        .await;
        let was_served = is_served_within(&scene, seconds(120)).await;
        scene.world.heal();
        assert!(is_served_within(&scene, seconds(30)).await && target.status(0).groups == 1);
        assert!(was_served, "K45: nobody served the group for two minutes");
    });
}

#[test]
#[should_panic(expected = "K78: nobody served the group for two minutes")]
fn the_seals_of_many_circles_cross_a_slow_link_that_has_carried_the_copy() {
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
        let was_served = is_served_within(&scene, seconds(120)).await;
        assert!(was_served, "K78: nobody served the group for two minutes");
    });
}

#[test]
#[should_panic(expected = "K58: the home ended the tail")]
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
        assert!(opens == 1, "K58: the home ended the tail, which was opened {opens} times");
    });
}
