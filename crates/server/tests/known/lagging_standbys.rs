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
