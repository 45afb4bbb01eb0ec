//! A group that has reached its share of the disk must stay there.

use guildhall_client::Options;
use guildhall_protocol::Policy;
use guildhall_testhost::World;

use crate::harness::*;
use crate::stage::*;

/// Writes until a checkpoint makes no more room. Returns how many messages were taken.
async fn flood(scene: &Scene) -> usize {
    let (long, mut taken) = ("x".repeat(60_000), 0);
    loop {
        let before = taken;
        while scene.owner.send_text(scene.stream, &long).await.is_ok() {
            taken += 1;
        }
        // A purge brings a checkpoint, so that what counts is history and not the log.
        scene.owner.purge(scene.stream, Vec::from_iter(Some(1..2))).await.unwrap();
        sleep(seconds(30)).await;
        if taken == before {
            return taken;
        }
    }
}

/// Of the 24 MiB above the reserve of `volume`, about an eighth is due to the quiet group.
async fn assert_room_is_left(volume: &str) {
    let disks = |world: &World| {
        for replica in config("first", 3).replicas {
            world.node(&replica).disk().set_capacity(volume, 32 << 20);
        }
    };
    let scene = scene_with(config("first", 3), disks).await;
    let (quiet, hint) = (scene.device(&key_of("quiet"), Options::default()), scene.first.hint());
    quiet.group.client().found(&hint, "Quiet", Policy::Full).await.unwrap();
    assert!(flood(&scene).await > 200);
    for _ in 0..64 {
        if !scene.first.status(0).disk.is_full {
            scene.owner.hand_off(&hint).await.unwrap();
        }
    }
    flood(&scene).await;
    let room = scene.first.status(0).disk.room_bytes;
    assert!(room > 2 << 20, "the group has gone past its share: {room} bytes are left");
}

#[test]
fn purges_and_renewals_take_no_group_past_its_share_of_a_single_volume() {
    run(assert_room_is_left("/"));
}

#[test]
fn purges_and_renewals_take_no_group_past_its_share_of_a_sealed_volume() {
    run(assert_room_is_left("/sealed"));
}
