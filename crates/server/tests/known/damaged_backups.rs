//! A backup with a block of history that cannot be read.

use guildhall_protocol::Policy;
use guildhall_server::backup::BackupError;

use crate::harness::*;

#[test]
#[should_panic(expected = "K325: a damaged block of recent history stops the whole restore")]
fn a_restore_that_accepts_damage_leaves_a_recent_block_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
        scene.say("ROTTEN").await;
        scene.chatter(200).await;
        keeper.back_up().await.unwrap();
        keeper.rot(b"ROTTEN");
        site.crash_all();
        site.each(|node| node.disk().wipe());
        let restored = keeper.lay_out((site, 0), true).await;
        let is_refused = matches!(restored, Err(BackupError::Damaged { .. }));
        assert!(!is_refused, "K325: a damaged block of recent history stops the whole restore");
        assert_eq!(restored.unwrap().lost_blocks, 1);
    });
}
