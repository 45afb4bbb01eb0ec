//! A backup moves on in all its logs or in none, and only to a server that continues it.

use std::sync::Arc;

use guildhall_protocol::Policy;
use guildhall_server::Config;
use guildhall_server::admin::token_digest;
use guildhall_server::backup::BackupError;
use guildhall_testhost::{World, WriteFault};

use crate::harness::*;

/// A server of three logs, whose group is not in the log of the accounts.
async fn scene_and_keeper() -> (Scene, Keeper) {
    for seed in 1.. {
        let world = World::new(seed);
        let first = Site::new(&world, Config { logs: 3, ..config("first", 3) }, false).await;
        let keeper = Keeper::new(&world, "keeper", &first);
        let scene = Scene::on(world, first, Policy::Full).await;
        if scene.first.config.log_of(scene.owner.id()) != 0 {
            return (scene, keeper);
        }
        scene.first.crash_all();
    }
    unreachable!("there are more seeds than tries")
}

#[test]
fn a_run_that_is_cut_short_at_any_write_publishes_all_logs_or_none() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (old, disk) = (keeper.back_up().await.unwrap(), keeper.node.disk());
        scene.resident(&scene.first).await;
        let commits = scene.repeat(scene.stream, &"long ".repeat(400), 100).await + 1;
        let (image, cuts) =
            (disk.image(), [(old.accounts, old.commits), (old.accounts + 1, commits)]);
        for fault in [WriteFault::Lost, WriteFault::Kept] {
            for writes in 0.. {
                disk.restore(&image);
                disk.fail_writes(fault, writes, u64::MAX);
                let is_done = keeper.back_up().await.is_ok();
                keeper.node.power_loss();
                disk.mend();
                let left = keeper.check().await.unwrap();
                assert!(
                    cuts[usize::from(is_done)..].contains(&(left.accounts, left.commits)),
                    "{writes}: {left:?}"
                );
                if is_done {
                    break;
                }
            }
        }
    });
}

#[test]
fn a_home_that_has_lost_any_change_is_refused_for_good_and_its_backup_stays_as_it_was() {
    for lost in ["revocation", "block"] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site_with(Config { logs: 3, ..config("home", 1) }).await;
            let (keeper, token) = (Keeper::new(&scene.world, "keeper", &home), token_digest("t"));
            let users = [scene.resident(&home).await.id.to_string()];
            home.server(0)
                .admin()
                .await
                .unwrap()
                .add_token(token, (9, 9999), "".into())
                .await
                .unwrap();
            let (early, server) = (home.back_up(), home.server(0));
            sleep(seconds(5)).await;
            let admin = server.admin().await.unwrap();
            match lost {
                "block" => drop(admin.block_users(&users, Some("spam".into())).await.unwrap()),
                _ => drop(admin.revoke_token(&token.to_string()).await.unwrap()),
            }
            keeper.back_up().await.unwrap();
            let files = keeper.node.disk().image().files;
            home.restore(&early).await;
            scene.resident(&home).await;
            for _ in 0..3 {
                let outcome = keeper.back_up().await;
                assert!(matches!(outcome, Err(BackupError::Parted { .. })), "{lost}: {outcome:?}");
                assert!(keeper.node.disk().image().files == files, "{lost}");
                // Every log moves on.
                sleep(seconds(5)).await;
                home.server(0).admin().await.unwrap().exempt_users(&users, true).await.unwrap();
            }
        });
    }
}

#[test]
fn a_restored_server_blocks_just_those_that_it_lists() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, user) = (&scene.first, scene.member().await);
        scene.world.set_delay(ms(10), ms(10));
        let (server, users) = (site.server(0), [user.id.to_string()]);
        let admin = server.admin().await.unwrap();
        // The backup's cuts fall between the logs that take the block.
        let mut block = Box::pin(admin.block_users(&users, Some("spam".into())));
        while user.group.send_text(scene.stream, "hello").await.is_ok() {
            assert!(futures::poll!(&mut block).is_pending());
            sleep(seconds(1)).await;
        }
        drop(block);
        keeper.back_up().await.unwrap();
        keeper.restore(site, &[0]).await;
        let server = site.server(0);
        server.reopen(true).await.unwrap();
        let row = server.admin().await.unwrap().account(user.id.to_string()).await.unwrap();
        assert_eq!(row.blocked_since, None);
        user.group.send_text(scene.stream, "not blocked").await.unwrap();
    });
}

#[test]
fn a_run_that_fills_the_disk_gives_the_room_back_and_leaves_enough_for_erasure() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (disk, long) = (keeper.node.disk(), "long ".repeat(400));
        disk.set_capacity("/backup", 4 << 20);
        let secret = scene.say("SECRET").await;
        let mut files = disk.image().files;
        let last = loop {
            let count = if files.is_empty() { 1200 } else { 128 };
            let last = scene.repeat(scene.stream, &long, count).await;
            match keeper.back_up().await {
                Err(BackupError::Disk { .. }) => break last,
                other => drop(other.unwrap()),
            }
            files = disk.image().files;
        };
        assert!(disk.image().files == files && !keeper.find(b"SECRET").is_empty());
        scene
            .owner
            .purge(scene.stream, vec![secret..secret + 1, last - 200..last + 1])
            .await
            .unwrap();
        assert_eq!(keeper.back_up().await.unwrap().commits, last + 2);
        assert_eq!(keeper.find(b"SECRET"), []);
    });
}

#[test]
fn what_a_killed_run_has_left_does_not_keep_the_next_from_its_room() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let disk = keeper.node.disk();
        disk.set_capacity("/backup", 4 << 20);
        keeper.back_up().await.unwrap();
        let mut image = disk.image();
        let stray = "/backup/backup-1-of-3/000000000099-sealed.pack";
        image.files.insert(stray.into(), vec![0; 4 << 20]);
        disk.restore(&image);
        let last = scene.say("news").await;
        assert_eq!(keeper.back_up().await.unwrap().commits, last + 1);
    });
}

#[test]
fn a_follower_whose_files_are_taken_away_has_them_again_before_it_reports() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        scene.chatter(200).await;
        let mut backup = keeper.open().await.unwrap();
        backup.update(seconds(20), &Arc::default()).await.unwrap();
        let disk = keeper.node.disk();
        for path in disk.image().files.keys().filter(|it| it.to_string_lossy().contains("sealed")) {
            disk.mount().remove(path).unwrap();
        }
        let summary = backup.update(seconds(20), &Arc::default()).await.unwrap();
        assert_eq!(keeper.check().await.unwrap().commits, summary.commits);
    });
}

#[test]
fn a_restore_that_is_cut_short_while_it_reads_starts_no_replica() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let site = &scene.first;
        keeper.back_up().await.unwrap();
        site.crash_all();
        site.each(|node| node.disk().wipe());
        keeper.node.set_disk_delay(seconds(1), seconds(1));
        assert!(timeout(ms(1500), keeper.lay_out((site, 0), false)).await.is_err());
        let error = site.try_start(0).await.expect_err("it starts empty").to_string();
        assert!(error.contains("restore was cut short"), "{error}");
        keeper.lay_out((site, 0), false).await.unwrap();
    });
}
