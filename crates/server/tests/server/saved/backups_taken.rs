//! Backups that are taken from a running server, checked and restored.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_host::Route;
use guildhall_protocol::{Content, Policy, encode_versioned};
use guildhall_server::Config;
use guildhall_server::backup::{BackupError, Summary};
use guildhall_server::peers::ReplicaRequest;
use guildhall_testhost::{Uplink, World, WriteFault};

use crate::harness::*;

async fn scene_and_keeper() -> (Scene, Keeper) {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let first = Site::new(&world, config("first", 3), false).await;
    let keeper = Keeper::new(&world, "keeper", &first);
    (Scene::on(world, first, Policy::Full).await, keeper)
}

/// Has the replicas store all that was said so far, and lets its deadlines pass.
async fn age(scene: &Scene) {
    scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
    sleep(seconds(400)).await;
    scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
    sleep(seconds(60)).await;
}

/// What a restored server holds. A backup of it links and refolds every commit, and must end settled.
async fn held_commits(scene: &Scene, name: &str) -> u64 {
    let site = &scene.first;
    assert!(
        site.statuses().iter().all(|it| it.unsettled.iter().any(|it| it.phase.starts_with("held")))
    );
    let backup = timeout(seconds(60), Keeper::new(&scene.world, name, site).back_up()).await;
    backup.expect("no withheld slot lacks its purge").unwrap().commits
}

fn bytes_sent(scene: &Scene) -> u64 {
    scene.world.uplink_bytes("keeper:0").into_iter().sum()
}

#[test]
fn a_backup_restores_on_any_of_the_replicas_and_each_time_as_another_history() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let member = scene.member().await;
        scene.repeat(scene.circle(&[&member]).await, &"long ".repeat(400), 300).await;
        let commits = scene.chatter(500).await + 1 + 303;
        let summary = keeper.back_up().await.unwrap();
        assert_eq!((summary.groups, summary.commits, summary.lost_blocks), (1, commits, 0));
        assert_eq!(keeper.check().await.unwrap(), summary);
        scene.say("LATER").await;
        let (files, mut stamps) = (keeper.node.disk().image().files, BTreeSet::new());
        for (round, replicas) in [&[2][..], &[0, 1], &[0, 1, 2], &[2]].into_iter().enumerate() {
            assert_eq!(keeper.restore(&scene.first, replicas).await, summary);
            assert_eq!(held_commits(&scene, &format!("witness-{round}")).await, commits);
            assert!(scene.owner.send_text(scene.stream, "refused").await.is_err());
            assert_eq!(scene.first.files_with(b"LATER"), []);
            let names = scene.first.back_up().remove(0).files.into_keys();
            stamps.extend(
                names.filter(|it| it.to_string_lossy().starts_with("/data/store-0/server-")),
            );
            assert_eq!(stamps.len(), round + 1, "{stamps:?}");
        }
        assert!(keeper.node.disk().image().files == files);
    });
}

#[test]
fn replicas_that_are_restored_from_two_moments_do_not_join() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, later) = (&scene.first, Keeper::new(&scene.world, "later", &scene.first));
        keeper.back_up().await.unwrap();
        scene.say("between").await;
        later.back_up().await.unwrap();
        site.crash_all();
        site.each(|node| node.disk().wipe());
        for (replica, keeper) in [&keeper, &keeper, &later].into_iter().enumerate() {
            keeper.lay_out((site, replica), false).await.unwrap();
            site.start(replica).await;
        }
        sleep(seconds(30)).await;
        assert!(site.statuses().iter().all(|status| !status.serving));
    });
}

#[test]
fn a_home_of_one_replica_is_restored_with_its_accounts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site_with(Config { logs: 3, ..config("home", 1) }).await;
        let (keeper, early) =
            (Keeper::new(&scene.world, "keeper", &home), scene.resident(&home).await);
        let mut backup = keeper.open().await.unwrap();
        assert_eq!(backup.update(seconds(20), &Arc::default()).await.unwrap().accounts, 1);
        scene.join(&early).await;
        let later = scene.resident(&home).await;
        assert_eq!(backup.update(seconds(20), &Arc::default()).await.unwrap().accounts, 2);
        assert_eq!(keeper.restore(&home, &[0]).await.accounts, 2);
        scene.first.each(|node| scene.world.cut(later.node.address(), node.address()));
        scene.join(&later).await;
        early.group.send_text(scene.stream, "back").await.unwrap();
    });
}

#[test]
fn a_later_backup_fetches_only_what_is_new_and_drops_what_was_purged_or_handed_away() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        scene.world.set_uplink(&["keeper:0"], Uplink::default());
        let old = scene.say("OLD SECRET").await;
        scene.repeat(scene.stream, &"long ".repeat(400), 1000).await;
        let recent = scene.say("NEW SECRET").await;
        let first = keeper.back_up().await.unwrap();
        // A block that is not full is kept twice.
        assert!(bytes_sent(&scene) > 2_000_000 && keeper.find(b"SECRET").len() == 3);
        for position in [old, recent] {
            scene.owner.retract(scene.stream, position).await.unwrap();
        }
        let before = bytes_sent(&scene);
        assert_eq!(keeper.back_up().await.unwrap().commits, first.commits + 2);
        assert!(bytes_sent(&scene) - before < 20_000, "{}", bytes_sent(&scene) - before);
        assert_eq!(keeper.find(b"SECRET"), []);
        // The copier stores a run as long as this one by itself, before the checkpoint.
        let mut backup = keeper.open().await.unwrap();
        let last = scene.say("LAST SECRET").await;
        backup.update(seconds(20), &Arc::default()).await.unwrap();
        scene.owner.retract(scene.stream, last).await.unwrap();
        scene.repeat(scene.stream, &"long ".repeat(400), 200).await;
        backup.update(seconds(20), &Arc::default()).await.unwrap();
        assert_eq!(keeper.find(b"SECRET"), []);
        let _second = scene.hand_off("second").await;
        sleep(seconds(30)).await;
        assert_eq!(backup.update(seconds(20), &Arc::default()).await.unwrap().groups, 0);
        assert_eq!(keeper.find(b"long long"), []);
        assert!(scene.first.secrets().iter().all(|key| keeper.find(key.seed()).is_empty()));
    });
}

#[test]
fn a_round_of_a_follower_costs_what_has_changed_and_outlasts_its_replica() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        scene.world.set_uplink(&["keeper:0"], Uplink::default());
        for number in 0..100 {
            let founder = scene.user().group.client().clone();
            founder.found(&scene.first.hint(), &format!("g{number}"), Policy::Full).await.unwrap();
        }
        let mut backup = keeper.open().await.unwrap();
        let mut update = async || backup.update(seconds(20), &Arc::default()).await;
        let (commits, whole) = (update().await.unwrap().commits, bytes_sent(&scene));
        scene.say("news").await;
        assert_eq!(update().await.unwrap().commits, commits + 1);
        assert!(bytes_sent(&scene) - whole < whole / 30, "{whole} {}", bytes_sent(&scene));
        for replica in scene.first.replicas() {
            scene.first.crash(replica);
            scene.say("meanwhile").await;
            assert_eq!(update().await.unwrap().commits, commits + 2 + replica as u64);
            scene.first.start_all().await;
        }
        scene.first.crash_all();
        assert!(matches!(update().await, Err(BackupError::Unreachable { .. })));
        scene.first.start_all().await;
        scene.owner.hand_off(&scene.first.hint()).await.ok();
        let last = update().await.unwrap();
        assert_eq!((last.groups, keeper.check().await.unwrap()), (101, last));
    });
}

#[test]
fn a_later_backup_with_no_purge_rewrites_none_of_the_files_that_hold_the_groups() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        for number in 0..100 {
            let founder = scene.user().group.client().clone();
            founder.found(&scene.first.hint(), &format!("g{number}"), Policy::Full).await.unwrap();
        }
        let (first, old) = (keeper.back_up().await.unwrap(), keeper.node.disk().image().files);
        scene.say("news").await;
        keeper.back_up().await.unwrap();
        let files = keeper.node.disk().image().files;
        let written =
            files.iter().filter(|(path, _)| !old.contains_key(*path)).map(|it| it.1.len());
        assert!((1..first.bytes as usize / 20).contains(&written.sum()));
    });
}

#[test]
fn a_backup_that_a_purge_overtakes_goes_on_until_it_has_that_purge() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        scene.repeat(scene.stream, &"long ".repeat(400), 2000).await;
        let secret = scene.say("SECRET").await;
        age(&scene).await;
        let slow = Uplink { bits_per_s: Some(800_000), ..Uplink::default() };
        scene.world.set_uplink(&["keeper:0"], slow);
        let purge = async {
            sleep(seconds(1)).await;
            scene.owner.retract(scene.stream, secret).await.unwrap().position()
        };
        let (summary, purge) = tokio::join!(keeper.back_up(), purge);
        assert_eq!((summary.unwrap().commits, keeper.find(b"SECRET")), (purge + 1, Vec::new()));
    });
}

#[test]
fn a_backup_that_is_cut_short_at_any_write_leaves_one_that_is_whole() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let secret = scene.say("SECRET").await;
        scene.repeat(scene.stream, &"long ".repeat(400), 100).await;
        let (old, disk) = (keeper.back_up().await.unwrap(), keeper.node.disk());
        scene.owner.retract(scene.stream, secret).await.unwrap();
        let commits = scene.repeat(scene.stream, &"long ".repeat(400), 200).await + 1;
        let (image, mut kept_old) = (disk.image(), 0);
        for writes in 0.. {
            disk.restore(&image);
            disk.fail_writes(WriteFault::Lost, writes, u64::MAX);
            let is_done = keeper.back_up().await.is_ok();
            keeper.node.power_loss();
            disk.mend();
            let left = keeper.check().await.unwrap();
            assert!(left.commits == commits || !is_done && left == old, "{writes}: {left:?}");
            // Without its purge, the message must not be withheld.
            assert!(left != old || !keeper.find(b"SECRET").is_empty(), "{writes}");
            kept_old += u64::from(left == old);
            assert_eq!(keeper.back_up().await.unwrap().commits, commits);
            assert_eq!(keeper.find(b"SECRET"), [], "{writes}");
            if is_done {
                return assert!((5..writes).contains(&kept_old), "{kept_old} of {writes}");
            }
        }
    });
}

#[test]
fn a_restore_that_is_cut_short_starts_no_replica_and_can_be_repeated() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, commits) = (&scene.first, scene.chatter(200).await + 1);
        keeper.back_up().await.unwrap();
        site.crash_all();
        site.each(|node| node.disk().wipe());
        let node = site.node(0);
        for writes in 0.. {
            node.disk().fail_writes(WriteFault::Lost, writes, u64::MAX);
            let is_done = keeper.lay_out((site, 0), false).await.is_ok();
            node.power_loss();
            node.disk().mend();
            let files = node.disk().image().files;
            if is_done || !files.is_empty() && !files.keys().any(|it| it.ends_with("restoring")) {
                assert!(writes > 10);
                break;
            }
            if !files.is_empty() {
                let error = site.try_start(0).await.unwrap_err().to_string();
                assert!(error.contains("restore was cut short"), "{error}");
            }
        }
        site.start_all().await;
        assert_eq!(held_commits(&scene, "witness").await, commits);
    });
}

#[test]
fn a_damaged_partial_or_foreign_backup_is_refused_and_changes_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = scene.site_with(Config { logs: 2, ..config("second", 3) }).await;
        let keeper = Keeper::new(&scene.world, "keeper", &site);
        scene.say("a message").await;
        scene.owner.hand_off(&site.hint()).await.unwrap();
        age(&scene).await;
        assert!(matches!(keeper.check().await, Err(BackupError::Absent(_))));
        keeper.back_up().await.unwrap();
        assert!(matches!(keeper.lay_out((&site, 0), false).await, Err(BackupError::NotEmpty(_))));
        for site in [&site, &scene.first] {
            site.crash_all();
            site.each(|node| node.disk().wipe());
        }
        let (disk, whole) = (keeper.node.disk(), keeper.node.disk().image());
        let refusal = async |site: &Site| {
            let error = keeper.lay_out((site, 0), false).await.unwrap_err().to_string();
            assert!(site.back_up()[0].files.is_empty());
            disk.restore(&whole);
            error
        };
        assert!(refusal(&scene.first).await.contains("foreign"));
        let other = Config { key: key_of("other"), ..site.config.clone() };
        let stranger = Keeper { node: keeper.node.clone(), config: other };
        assert!(matches!(stranger.back_up().await, Err(BackupError::Foreign { .. })));
        assert!(disk.image().files == whole.files);
        for (path, bytes) in &whole.files {
            for rest in [None, Some(&bytes[..bytes.len() - 1])] {
                let (mut less, name) = (whole.clone(), path.to_str().unwrap());
                less.files.remove(path);
                less.files.extend(rest.map(|rest| (path.clone(), rest.to_vec())));
                disk.restore(&less);
                assert!(keeper.check().await.unwrap_err().to_string().contains(name), "{name}");
                // Of every other file there is a copy.
                if name.ends_with("sealed.pack") {
                    assert!(refusal(&site).await.contains("damaged"), "{name}");
                }
            }
        }
        let mut half = whole.clone();
        half.files.retain(|path, _| !path.starts_with("/backup/backup-1-of-2"));
        disk.restore(&half);
        assert!(refusal(&site).await.contains("lost: all groups of log 1"));
        keeper.rot(b"a message");
        assert!(refusal(&site).await.contains("commits 0 to 63"));
        keeper.rot(b"a message");
        assert_eq!(keeper.lay_out((&site, 0), true).await.unwrap().lost_blocks, 1);
        site.start_all().await;
    });
}

#[test]
fn a_server_that_has_gone_back_does_not_overwrite_its_backup() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, early) = (&scene.first, scene.first.back_up());
        scene.say("only in the backup").await;
        let summary = keeper.back_up().await.unwrap();
        let assert_kept = async || {
            assert!(matches!(keeper.back_up().await, Err(BackupError::Parted { .. })));
            assert_eq!(keeper.check().await.unwrap(), summary);
        };
        site.restore(&early).await;
        assert_kept().await;
        // Now its stream is the longer one.
        let newcomer = scene.user().group;
        newcomer.join(&scene.link, &<_>::default()).await.unwrap();
        newcomer.send_text(scene.stream, "another past").await.unwrap();
        assert_kept().await;
        keeper.restore(site, &[0]).await;
        assert_kept().await;
    });
}

#[test]
fn a_server_that_has_gone_back_takes_no_group_circle_or_account_out_of_its_backup() {
    for lost in ["group", "circle", "account", "reopened"] {
        run(async {
            let (scene, keeper) = scene_and_keeper().await;
            let (site, home) = (&scene.first, scene.home("home").await);
            scene.join(&scene.resident(&home).await).await;
            sleep(seconds(30)).await;
            let early = site.back_up();
            match lost {
                "group" => drop(
                    scene
                        .user()
                        .group
                        .client()
                        .found(&site.hint(), "Late", Policy::Full)
                        .await
                        .unwrap(),
                ),
                "account" => drop(scene.resident(site).await),
                _ => drop(scene.circle(&[]).await),
            }
            let summary = keeper.back_up().await.unwrap();
            sleep(seconds(30)).await;
            site.restore(&early).await;
            sleep(seconds(30)).await;
            if lost == "reopened" {
                assert_eq!(site.server(0).reopen(false).await.unwrap().len(), 1);
            }
            let outcome = keeper.back_up().await;
            let Err(BackupError::Parted { reason, .. }) = outcome else {
                panic!("{lost}: {outcome:?}")
            };
            assert!(reason.starts_with("it lacks"), "{lost}: {reason}");
            let Summary { groups, commits, accounts, .. } = keeper.check().await.unwrap();
            assert_eq!(
                (groups, commits, accounts),
                (summary.groups, summary.commits, summary.accounts)
            );
        });
    }
}

#[test]
fn a_server_that_has_gone_back_takes_no_circle_of_an_old_group_out_of_its_backup() {
    run(go_back_after(64, async |_| ()));
}

#[test]
fn a_server_that_has_gone_back_over_a_start_takes_no_circle_out_of_its_backup() {
    run(go_back_after(3, async |_| ()));
}

#[test]
fn no_number_of_starts_hides_a_rollback_from_a_backup() {
    run(go_back_after(0, async |scene| restart(scene, 70).await));
}

#[test]
fn no_renewal_or_handoff_hides_a_rollback_from_a_backup() {
    run(go_back_after(0, async |scene| {
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
    }));
    run(go_back_after(0, async |scene| {
        // The device that made the circle would ask the target for its head.
        let (second, owner) = (scene.site("second").await, scene.through(&scene.first, 0));
        owner.hand_off(&second.hint()).await.unwrap();
        sleep(seconds(60)).await;
    }));
}

/// Replicas that always draw the same names stand for processes that go back with their disks.
#[test]
fn no_process_that_goes_back_with_its_disks_hides_that_from_a_backup() {
    run(async {
        let world = guildhall_testhost::World::new(1);
        let predictable = Site::new(&world, config("first", 3), true).await;
        let scene = Scene::on(world, predictable, Policy::Full).await;
        let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "kept", &scene.first));
        keeper.back_up().await.unwrap();
        let early = site.back_up();
        scene.repeat(scene.circle(&[]).await, "ONLY HERE", 3).await;
        keeper.back_up().await.unwrap();
        site.restore(&early).await;
        for _ in 0..3 {
            for replica in site.replicas() {
                let owner = scene.through(site, replica);
                for _ in 0..10 {
                    owner.send_text(scene.stream, "catching up").await.unwrap();
                }
            }
            sleep(seconds(30)).await;
            assert!(matches!(keeper.back_up().await, Err(BackupError::Parted { .. })));
        }
        assert_ne!(keeper.find(b"ONLY HERE"), []);
    });
}

async fn restart(scene: &Scene, times: usize) {
    for _ in 0..times {
        scene.first.crash_all();
        scene.first.start_all().await;
        scene.say("another run").await;
    }
}

/// The `starts` all come before the snapshot, and one more between that and the first backup.
/// `then` comes between the rollback and the second backup.
async fn go_back_after(starts: usize, then: impl AsyncFnOnce(&Scene)) {
    let (scene, keeper) = scene_and_keeper().await;
    let site = &scene.first;
    restart(&scene, starts).await;
    sleep(seconds(30)).await;
    let early = site.back_up();
    site.crash_all();
    site.start_all().await;
    scene.repeat(scene.circle(&[]).await, "ONLY HERE", 3).await;
    keeper.back_up().await.unwrap();
    assert_ne!(keeper.find(b"ONLY HERE"), []);
    site.restore(&early).await;
    sleep(seconds(60)).await;
    scene.say("the log's time moves on").await;
    then(&scene).await;
    let outcome = keeper.back_up().await;
    assert!(
        !keeper.find(b"ONLY HERE").is_empty(),
        "the backup followed the rollback, and has lost the circle"
    );
    assert!(matches!(outcome, Err(BackupError::Parted { .. })), "{outcome:?}");
}

#[test]
fn erased_circles_restarts_renewals_and_a_handoff_there_and_back_continue_a_backup() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, circle) = (&scene.first, scene.circle(&[]).await);
        scene.repeat(circle, "ERASED", 3).await;
        keeper.back_up().await.unwrap();
        scene.owner.write(circle, Content::Leave).await.unwrap();
        sleep(seconds(600)).await;
        keeper.back_up().await.unwrap();
        assert!(keeper.find(b"ERASED").is_empty());
        restart(&scene, 70).await;
        keeper.back_up().await.unwrap();
        scene.owner.hand_off(&site.hint()).await.unwrap();
        keeper.back_up().await.unwrap();
        let _second = scene.hand_off("second").await;
        scene.owner.hand_off(&site.hint()).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(keeper.back_up().await.unwrap().groups, 1);
    });
}

#[test]
fn only_the_servers_own_key_is_given_a_cut() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let seen = guildhall_machine::Lineage::default().seen_by([0; 8]);
        let request = ReplicaRequest::Cut { log: 0, logs: 1, since: None, seen };
        let body = encode_versioned(&request);
        let wire = scene.wire(Some(key_of("stranger").public()));
        for route in [Route::Client, Route::Server, Route::Trunk] {
            let answer = wire.raw((&scene.first, 0), route, body.clone()).await;
            assert!(guildhall_protocol::Frame::problem(&answer).is_some(), "{route:?}");
        }
        let (config, host) = (scene.first.config.clone(), scene.world.node("thief:0"));
        let host = host.start(Some(key_of("stranger").public().0));
        let backup =
            guildhall_server::backup::Backup::open(&host, config, "/b".as_ref(), None).await;
        let taken = backup.unwrap().update(seconds(5), &Arc::default()).await;
        assert!(matches!(taken, Err(BackupError::Unreachable { .. })), "{taken:?}");
    });
}

#[test]
fn a_restored_target_never_activates_on_an_old_promise() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        let keeper = Keeper::new(&scene.world, "keeper", &target);
        let hint = target.hint();
        let back_up = async {
            within(seconds(30), "a promise", || target.is_in_phase("promised")).await;
            assert_eq!(keeper.back_up().await.unwrap().groups, 1);
            assert!(target.is_in_phase("promised"));
            // The source then keeps sending its seals, since not all three have the group.
            target.crash((target.leader() + 1) % 3);
        };
        tokio::join!(scene.owner.hand_off(&hint), back_up).0.unwrap();
        scene.say("signed by the new tenure").await;
        keeper.restore(&target, &[0]).await;
        sleep(seconds(60)).await;
        assert!(scene.first.is_in_phase("released") || scene.first.is_in_phase("activated"));
        assert!(target.is_in_phase("held"));
        let newcomer = scene.user().group;
        assert!(newcomer.join(&scene.link, &<_>::default()).await.is_err());
    });
}

#[test]
fn a_block_that_is_lost_on_all_three_replicas_stops_no_purge_and_no_backup() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, secret) = (&scene.first, scene.say("LOST SECRET").await);
        scene.say("a message").await;
        age(&scene).await;
        site.replicas().for_each(|replica| site.rot(replica, b"a message"));
        let last = scene.say("OTHER SECRET").await;
        scene.owner.purge(scene.stream, vec![secret..secret + 1, last..last + 1]).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(site.files_with(b"SECRET"), []);
        let summary = keeper.back_up().await.unwrap();
        assert_eq!((summary.commits, summary.lost_blocks), (last + 2, 1));
        scene.say("more").await;
        assert_eq!(keeper.back_up().await.unwrap().commits, last + 3);
        assert_eq!(keeper.restore(site, &[1]).await.lost_blocks, 1);
    });
}

#[test]
fn a_purge_of_a_block_that_one_replica_has_lost_is_not_undone_by_its_repair() {
    run(async {
        let (scene, _) = scene_and_keeper().await;
        let (site, secret) = (&scene.first, scene.say("SECRET").await);
        scene.say("a message").await;
        age(&scene).await;
        site.rot(2, b"a message");
        scene.owner.retract(scene.stream, secret).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(site.files_with(b"SECRET"), []);
        assert!(site.files_with(b"a message").iter().any(|(replica, _)| *replica == 2));
    });
}
