//! A replica that has fallen behind must catch up, and say so until it has.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

fn follower(site: &Site) -> usize {
    (site.leader() + 1) % 3
}

/// Starts `replica`, and says whether it has applied within `limit` what the leader has now.
async fn catches_up(site: &Site, replica: usize, limit: Duration) -> bool {
    let applied = |replica| site.status(replica).logs[0].applied_index;
    let goal = applied(site.leader());
    site.start(replica).await;
    comes_true(limit, || site.status(replica).serving && applied(replica) >= goal).await
}

#[test]
fn a_replica_that_has_missed_12_mb_catches_up_at_8_mbit_a_second() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, behind) = (&scene.first, follower(&scene.first));
        site.crash(behind);
        write_mb(&scene, scene.stream, 12).await;
        scene.world.set_uplink(&[site.node(behind).address()], link_of(8_000_000));
        let has_caught_up = catches_up(site, behind, seconds(120)).await;
        let [_, bytes] = scene.world.uplink_bytes(site.node(behind).address());
        assert!(has_caught_up, "not caught up after two minutes, on {bytes} bytes");
    });
}

/// A withheld slot is most of a short message, so only removing the blocks makes room.
#[test]
fn a_replica_catches_up_beside_short_messages_that_the_others_have_erased() {
    run(async {
        let scene = scene_on_disks_of(4).await;
        let (site, behind) = (&scene.first, follower(&scene.first));
        let (old, new) = (scene.circle(&[]).await, scene.circle(&[]).await);
        // Each retraction brings a checkpoint, after which the log lets go of its copy.
        let fill = async |stream| {
            while site.status(site.leader()).disk.room_bytes > 500_000 {
                scene.repeat(stream, "hi", 768).await;
                scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
                sleep(seconds(30)).await;
            }
        };
        fill(old).await;
        site.crash(behind);
        scene.owner.leave(old).await.unwrap();
        sleep(seconds(360)).await;
        fill(new).await;
        assert!(catches_up(site, behind, seconds(120)).await);
    });
}

#[test]
fn a_damaged_store_that_takes_over_half_of_its_disk_is_refilled() {
    run(async {
        let scene = scene_on_disks_of(32).await;
        let (site, behind) = (&scene.first, follower(&scene.first));
        for _ in 0..6 {
            let last = write_mb(&scene, scene.stream, 3).await;
            scene.owner.retract(scene.stream, last).await.unwrap();
            sleep(seconds(30)).await;
        }
        site.crash(behind);
        let mut damaged = site.back_up().remove(behind);
        crate::saved::recovery::spoil_store(&mut damaged);
        site.node(behind).disk().restore(&damaged);
        assert!(catches_up(site, behind, seconds(120)).await);
    });
}
