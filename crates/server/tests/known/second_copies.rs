//! What still makes a standby need room for a second copy.

use guildhall_protocol::Setting;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K935: the standby stays behind")]
fn a_standby_with_room_for_one_copy_catches_up_with_a_topic_that_is_purged_much_later() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(112).await;
        let is_level = async || {
            scene.owner.standby().await.unwrap().unwrap().lag.is_some_and(|lag| lag < seconds(30))
        };
        let write = async |count| {
            for _ in 0..count {
                sleep(seconds(1)).await;
                write_mb(&scene, scene.stream, 1).await;
            }
        };
        write(30).await;
        sleep(seconds(60)).await;
        assert!(is_level().await);
        part(&scene, &scene.first, &standby);
        let topic = scene.owner.set(scene.stream, Setting::Topic("regretted".into())).await;
        write(18).await;
        scene.owner.retract(scene.stream, topic.unwrap().position()).await.unwrap();
        scene.world.heal();
        sleep(seconds(180)).await;
        assert!(is_level().await, "K935: the standby stays behind");
    });
}
