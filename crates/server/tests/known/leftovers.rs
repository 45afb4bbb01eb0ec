//! Purged text must leave every file of a running replica within 35 s, plus the rewrite.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

const REGRET: &str = "REGRETTED TEXT";

async fn purge(scene: &Scene, position: u64) {
    scene.owner.purge(scene.stream, Vec::from_iter(Some(position..position + 1))).await.unwrap();
}

#[test]
#[should_panic(expected = "K49: a minute after its purge, the text is on the target's disks")]
fn text_that_is_purged_during_a_long_copy_does_not_stay_at_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (position, target) = (scene.say(REGRET).await, scene.site("second").await);
        write_mb(&scene, scene.stream, 6).await;
        scene.world.set_uplink(&target.config.replicas, link_of(400_000));
        let _order = order(&scene, &target);
        sleep(seconds(5)).await;
        purge(&scene, position).await;
        sleep(seconds(60)).await;
        assert!(target.is_in_phase("receiving"));
        let files = target.files_with(REGRET.as_bytes());
        assert!(
            files.is_empty(),
            "K49: a minute after its purge, the text is on the target's disks: {files:?}"
        );
    });
}
