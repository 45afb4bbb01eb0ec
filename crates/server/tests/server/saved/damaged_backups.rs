//! Damage to a backup costs no more than it struck.

use guildhall_protocol::Policy;
use guildhall_server::backup::BackupError;

use crate::harness::*;

/// Takes a backup, damages `text` in it, and destroys the server.
async fn lose_all_but_a_rotten_backup(scene: &Scene, text: &[u8]) -> Keeper {
    let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
    keeper.back_up().await.unwrap();
    keeper.rot(text);
    scene.first.crash_all();
    scene.first.each(|node| node.disk().wipe());
    keeper
}

#[test]
fn a_restore_leaves_a_recent_block_out_and_none_of_its_entries_lands_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.chatter(70).await;
        let entry = scene.owner.sign(scene.stream, text("ROTTEN")).await.unwrap();
        scene.owner.commit(entry.clone()).await.unwrap();
        scene.chatter(200).await;
        let keeper = lose_all_but_a_rotten_backup(&scene, b"ROTTEN").await;
        assert!(matches!(keeper.check().await, Err(BackupError::DamagedHistory { .. })));
        let summary = keeper.lay_out((site, 0), true).await.unwrap();
        assert_eq!((summary.groups, summary.lost_blocks), (1, 1));
        site.start_all().await;
        site.server(1).reopen(true).await.unwrap();
        scene.say("after").await;
        let commits =
            async |name| Keeper::new(&scene.world, name, site).back_up().await.unwrap().commits;
        let before = commits("before").await;
        let _ = scene.owner.commit(entry).await;
        assert_eq!(commits("after").await, before);
        sleep(seconds(30)).await;
        assert!(site.statuses().iter().all(|status| status.serving));
    });
}

#[test]
fn a_group_whose_state_is_damaged_is_named_and_the_others_are_restored() {
    for padding in [0, 40_000] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
            scene.say(&format!("ROTTEN{}", " ".repeat(padding))).await;
            let keeper = lose_all_but_a_rotten_backup(&scene, b"ROTTEN").await;
            let refusal = keeper.lay_out((site, 0), false).await.unwrap_err().to_string();
            assert!(refusal.contains(&scene.owner.id().to_string()), "{refusal}");
            assert!(matches!(keeper.open().await, Err(BackupError::DamagedGroups { .. })));
            let summary = keeper.lay_out((site, 0), true).await.unwrap();
            assert_eq!((summary.groups, summary.lost_groups), (1, vec![scene.owner.id()]));
            site.start_all().await;
            assert!(site.is_in_phase("held"));
        });
    }
}
