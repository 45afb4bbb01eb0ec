//! What still leaves a standby behind.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

async fn is_level(scene: &Scene) -> bool {
    scene.owner.standby().await.unwrap().unwrap().lag.is_some_and(|lag| lag < seconds(30))
}

#[test]
#[should_panic(expected = "K935: the standby stays behind")]
fn a_standby_with_room_for_one_copy_catches_up_after_a_burst_in_two_streams() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(112).await;
        for _ in 0..30 {
            sleep(seconds(1)).await;
            scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
        }
        sleep(seconds(60)).await;
        assert!(is_level(&scene).await);
        part(&scene, &scene.first, &standby);
        sleep(seconds(60)).await;
        let circle = scene.owner.create_circle("other", Policy::Full).await.unwrap();
        for stream in [scene.stream, circle].repeat(3) {
            scene.repeat(stream, &"x".repeat(50_000), 60).await;
        }
        scene.world.heal();
        sleep(seconds(180)).await;
        assert!(is_level(&scene).await, "K935: the standby stays behind");
    });
}

#[test]
#[should_panic(expected = "K1332: the commit is dated too early")]
fn a_group_that_was_rescued_from_a_slow_server_takes_the_true_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, home) = (scene.site("standby").await, scene.home("home").await);
        scene.join(&scene.resident(&home).await).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        [&standby, &home].iter().for_each(|site| site.each(|node| node.set_clock_offset(540)));
        sleep(seconds(30)).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
        sleep(seconds(30)).await;
        let date = scene.owner.send_text(scene.stream, "rescued").await.unwrap().header().time;
        let now = scene.wire(None).now() + 540;
        assert!(date + 60 >= now, "K1332: the commit is dated too early");
    });
}
