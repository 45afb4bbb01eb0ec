//! What is erased can be read nowhere.

use guildhall_protocol::{Content, Policy, encode};

use crate::harness::*;
use crate::stage::*;

/// Snapshots of all three could be started as the server, so only one host's is asked to be mute.
#[test]
#[should_panic(expected = "K521: the volume's snapshot has the purged text")]
fn a_snapshot_of_one_replicas_volume_does_not_show_what_is_purged_later() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let position = scene.say("REGRETTED").await;
        sleep(seconds(1)).await;
        let snapshot = scene.first.node(0).disk().image();
        scene.owner.retract(scene.stream, position).await.unwrap();
        let is_erased = || scene.first.files_with(b"REGRETTED").is_empty();
        within(seconds(60), "the erasure", is_erased).await;
        let has_text = snapshot.contents().any(|(_, bytes)| contains(bytes, b"REGRETTED"));
        assert!(!has_text, "K521: the volume's snapshot has the purged text");
    });
}

/// Whether a circle's last member's signed leave is still on the authority's disks after 15 minutes.
async fn is_leave_kept(is_standby_away: bool) -> bool {
    let (scene, standby) = scene_with_standby_of(4096).await;
    let member = scene.member().await.group;
    let circle = member.create_circle("brief", Policy::Full).await.unwrap();
    sleep(seconds(2)).await;
    if is_standby_away {
        standby.crash_all();
    }
    let leave = member.sign(circle, Content::Leave).await.unwrap();
    let signature = encode(&leave.entry.signature);
    assert!(member.submit(vec![leave]).await.unwrap().results()[0].is_ok());
    let is_kept = || !scene.first.files_with(&signature).is_empty();
    assert!(is_kept());
    sleep(seconds(900)).await;
    is_kept()
}

#[test]
#[should_panic(expected = "K470: the authority still has who was in the circle")]
fn an_emptied_circles_members_go_on_time_while_the_standby_is_away() {
    assert!(!run(is_leave_kept(false)));
    assert!(!run(is_leave_kept(true)), "K470: the authority still has who was in the circle");
}
