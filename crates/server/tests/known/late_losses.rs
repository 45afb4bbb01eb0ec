//! Declared losses that take more than their owner meant, and a write that meets a leap of time.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

/// A group with a whole standby, and two members' homes.
async fn guarded() -> (Scene, Site, [Site; 2]) {
    let scene = Scene::new(Policy::Full).await;
    let homes = [scene.home("home").await, scene.home("other").await];
    for home in &homes {
        scene.join(&scene.resident(home).await).await;
    }
    let standby = scene.site("standby").await;
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    (scene, standby, homes)
}

#[test]
#[should_panic(expected = "K927: the standby has erased the only newer copy")]
fn a_reopening_from_a_backup_leaves_the_standby_its_newer_copy() {
    run(async {
        let (scene, standby, _homes) = guarded().await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        scene.say("AFTER THE BACKUP").await;
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen(None).await.unwrap();
        sleep(seconds(120)).await;
        let files = standby.files_with(b"AFTER THE BACKUP");
        assert!(!files.is_empty(), "K927: the standby has erased the only newer copy");
    });
}

#[test]
#[should_panic(expected = "K925: the write failed at the leap")]
fn a_write_just_after_the_time_has_caught_up_with_an_outage_lands() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.crash_all();
        sleep(HOUR).await;
        scene.first.start_all().await;
        for _ in 0..20 {
            let sent = scene.owner.send_text(scene.stream, "steadily").await;
            assert!(sent.is_ok(), "K925: the write failed at the leap");
            sleep(seconds(10)).await;
        }
    });
}
