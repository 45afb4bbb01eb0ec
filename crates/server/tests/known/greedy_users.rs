//! What one user does in their group must not be paid for by other groups.

use futures::future::join_all;
use guildhall_client::{Error, Group, Options};
use guildhall_protocol::{Content, Operation, Policy, Profile};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

/// Another owner's group on the same server, and where that owner is.
async fn other_group(scene: &Scene) -> (Group, String) {
    let founder = scene.device(&key_of("another owner"), Options::default());
    let group = founder.group.client().found(&scene.first.hint(), "Other", Policy::Full).await;
    (group.unwrap(), founder.node.address().into())
}

#[test]
#[should_panic(
    expected = "K57: after the ban and the purge, another group's write fails with Full"
)]
fn a_member_who_changes_their_name_without_end_leaves_other_groups_room() {
    run(async {
        let scene = scene_on_disks_of(4).await;
        let (pest, (other, _)) = (scene.member().await, other_group(&scene).await);
        let rename = Content::SetProfile(Profile { name: "x".repeat(64), home: None });
        for _ in 0..16 {
            join_all((0..1024).map(|_| pest.group.write(scene.stream, rename.clone()))).await;
            // A purge brings a checkpoint, so that what counts is history and not the log.
            scene.owner.purge(scene.stream, Vec::from_iter(Some(0..1))).await.unwrap();
            sleep(seconds(30)).await;
        }
        let end = scene.owner.ban(scene.stream, pest.id).await.unwrap().position();
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..end))).await.unwrap();
        sleep(seconds(600)).await;
        // A sixth of the room that there was.
        for _ in 0..10 {
            match other.send_text(other.id().stream(), &"x".repeat(50_000)).await {
                Ok(_) => sleep(seconds(2)).await,
                Err(Error::OutcomeUnknown { cause, .. }) => panic!(
                    "K57: after the ban and the purge, another group's write fails with {cause:?}"
                ),
                Err(error) => panic!("{error}"),
            }
        }
    });
}

#[test]
#[should_panic(expected = "K53: pages on a full link made a join over twice as slow")]
fn pages_give_way_to_a_join_on_a_full_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (pager, wire) = (scene.member().await, scene.wire(None));
        scene.repeat(scene.stream, &"x".repeat(1000), 2000).await;
        let link = Uplink { bits_per_s: Some(10_000_000), ..Uplink::default() };
        scene.world.set_uplink(&scene.first.config.replicas, link);
        let time_a_join = async || {
            let began = Instant::now();
            scene.join(&scene.user()).await;
            began.elapsed()
        };
        let calm = time_a_join().await;
        let page = wire.ask(&pager.key, Operation::Read(whole(scene.stream)));
        let paging = join_all((0..16).map(async |_| {
            let wire = scene.wire(None);
            loop {
                wire.call((&scene.first, 0), &page).await;
            }
        }));
        let beside_pages = tokio::select! {
            _ = paging => unreachable!(),
            took = async { (sleep(seconds(2)).await, time_a_join().await).1 } => took,
        };
        assert!(
            beside_pages < 2 * calm,
            "K53: pages on a full link made a join over twice as slow: {beside_pages:?} for {calm:?}"
        );
    });
}
