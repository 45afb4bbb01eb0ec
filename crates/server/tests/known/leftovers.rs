//! Purged text must leave every file of a running replica within 35 s, plus the rewrite.

use guildhall_protocol::Policy;

use crate::harness::*;

const REGRET: &str = "REGRETTED TEXT";

async fn purge(scene: &Scene, position: u64) {
    scene.owner.purge(scene.stream, Vec::from_iter(Some(position..position + 1))).await.unwrap();
}

/// With a replica down, the second server cannot yet tell the first that it may erase its copy. It
/// is retired before the two can talk again, and no member has a home that could be asked.
#[test]
#[should_panic(expected = "K49: an hour after its purge, the text is on the first server's disks")]
fn a_source_whose_target_has_gone_keeps_no_purged_text_of_a_group_with_no_homes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (position, second) = (scene.say(REGRET).await, scene.site("second").await);
        second.crash((second.leader() + 1) % 3);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.first.each(|node| scene.world.isolate(node.address()));
        let third = scene.hand_off("third").await;
        let is_empty =
            || second.statuses().iter().all(|it| it.groups == 0 && it.unsettled.is_empty());
        within(seconds(60), "no groups and no handoffs", is_empty).await;
        second.crash_all();

        purge(&scene, position).await;
        scene.world.node("owner:0").kill();
        scene.world.heal();
        sleep(HOUR).await;
        assert_eq!(third.files_with(REGRET.as_bytes()), []);
        let files = scene.first.files_with(REGRET.as_bytes());
        assert!(
            files.is_empty(),
            "K49: an hour after its purge, the text is on the first server's disks: {files:?}"
        );
    });
}
