//! Damage to a backup costs no more than it struck.

use guildhall_protocol::Policy;
use guildhall_server::Config;
use guildhall_server::backup::{BackupError, Summary};
use guildhall_testhost::{Image, World};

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
        assert!(matches!(keeper.check().await, Err(BackupError::PartlyDamaged(_))));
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
fn a_group_whose_state_is_damaged_in_both_copies_is_named_and_the_others_are_restored() {
    for padding in [0, 40_000] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
            scene.say(&format!("ROTTEN{}", " ".repeat(padding))).await;
            let keeper = lose_all_but_a_rotten_backup(&scene, b"ROTTEN").await;
            let refusal = keeper.lay_out((site, 0), false).await.unwrap_err().to_string();
            assert!(refusal.contains(&scene.owner.id().to_string()), "{refusal}");
            let summary = keeper.lay_out((site, 0), true).await.unwrap();
            // A long message is stored as a block, whose loss does not cost its group.
            let left = if padding == 0 { (1, vec![scene.owner.id()], 0) } else { (2, vec![], 1) };
            assert_eq!((summary.groups, summary.damage.lost_groups, summary.lost_blocks), left);
            site.start_all().await;
            assert!(site.is_in_phase("held"));
        });
    }
}

/// A server of two logs with an account, two groups, a circle and old history, after two runs.
async fn scene_and_keeper() -> (Scene, Keeper) {
    let world = World::new(1);
    let first = Site::new(&world, Config { logs: 2, ..config("first", 3) }, false).await;
    let keeper = Keeper::new(&world, "keeper", &first);
    let scene = Scene::on(world, first, Policy::Full).await;
    scene.owner.client().found(&scene.first.hint(), "Other", Policy::Full).await.unwrap();
    scene.repeat(scene.circle(&[]).await, &"unfinished ".repeat(2000), 2).await;
    for _ in 0..2 {
        scene.resident(&scene.first).await;
        scene.chatter(130).await;
        keeper.back_up().await.unwrap();
    }
    (scene, keeper)
}

/// Each file of `whole`: missing, cut in half, and with a bit changed here and there.
fn each_damage(whole: &Image) -> impl Iterator<Item = (String, Image)> {
    whole.files.iter().flat_map(move |(path, bytes)| {
        let places =
            [8, bytes.len() - 1].into_iter().chain((1..12).map(|it| bytes.len() * it / 12));
        let changed = places.map(|at| {
            let mut bytes = bytes.clone();
            bytes[at] ^= 1;
            (format!("changed at {at}"), Some(bytes))
        });
        let half = bytes[..bytes.len() / 2].to_vec();
        changed.chain([("missing".into(), None), ("cut".into(), Some(half))]).map(
            move |(how, bytes)| {
                let mut image = whole.clone();
                image.files.remove(path);
                image.files.extend(bytes.map(|bytes| (path.clone(), bytes)));
                (format!("{} {how}", path.display()), image)
            },
        )
    })
}

#[test]
fn damage_to_any_one_file_costs_at_most_the_full_blocks_that_it_struck() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, disk, sound) = (&scene.first, keeper.node.disk(), keeper.check().await.unwrap());
        site.crash_all();
        for (what, image) in each_damage(&disk.image()) {
            disk.restore(&image);
            site.node(0).disk().wipe();
            let left =
                keeper.lay_out((site, 0), true).await.unwrap_or_else(|it| panic!("{what}: {it}"));
            let counts = |it: &Summary| (it.groups, it.commits, it.accounts);
            assert_eq!(counts(&left), counts(&sound), "{what}");
            let lost = match what.split_once("sealed.pack ").map(|it| it.1) {
                None | Some("changed at 8") => 0..=0,
                Some("missing") => 2..=2,
                Some("cut") => 1..=2,
                Some(_) => 1..=1,
            };
            assert!(lost.contains(&left.lost_blocks), "{what}: {left:?}");
            site.node(0).disk().wipe();
            let unasked = keeper.lay_out((site, 0), false).await;
            assert_eq!(unasked.is_ok(), left.lost_blocks == 0, "{what}");
            if ["missing", "changed at 8"].iter().any(|it| what.ends_with(it)) || unasked.is_err() {
                let report = keeper.check().await.expect_err(&what).to_string();
                assert!(report.contains(what.split(' ').next().unwrap()), "{what}: {report}");
                assert_eq!(report.contains(&scene.owner.id().to_string()), unasked.is_err());
            }
            assert!(disk.image().files == image.files, "{what}");
        }
    });
}

#[test]
fn the_next_run_mends_damage_to_any_file_to_both_copies_or_to_a_whole_log() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (disk, sound) = (keeper.node.disk(), keeper.check().await.unwrap());
        scene.owner.retract(scene.stream, 5).await.unwrap();
        let whole = disk.image();
        let without =
            ["sealed", "changing", "manifest", "backup-0-of", "backup-1-of"].map(|name| {
                let mut image = whole.clone();
                let is_lost = |path: &str| {
                    path.contains(name)
                        && (name.ends_with("of") || name == "sealed" || !path.contains("1-of"))
                };
                image.files.retain(|path, _| !is_lost(&path.to_string_lossy()));
                (name.to_owned(), image)
            });
        for (what, image) in each_damage(&whole).chain(without) {
            disk.restore(&image);
            keeper.back_up().await.unwrap_or_else(|it| panic!("{what}: {it}"));
            let left = keeper.check().await.unwrap_or_else(|it| panic!("{what}: {it}"));
            let counts = (left.groups, left.commits, left.accounts, left.lost_blocks);
            assert_eq!(counts, (sound.groups, sound.commits + 1, sound.accounts, 0), "{what}");
        }
    });
}

#[test]
fn a_log_that_is_lost_whole_is_named_and_the_other_is_restored() {
    run(async {
        let (scene, keeper) = scene_and_keeper().await;
        let (site, mut image) = (&scene.first, keeper.node.disk().image());
        let lost = 1 - site.config.log_of(scene.owner.id());
        image.files.retain(|path, _| !path.starts_with(format!("/backup/backup-{lost}-of-2")));
        keeper.node.disk().restore(&image);
        site.crash_all();
        site.each(|node| node.disk().wipe());
        keeper.lay_out((site, 0), true).await.unwrap();
        let report = keeper.check().await.unwrap_err().to_string();
        assert!(report.contains(&format!("all groups of log {lost}")), "{report}");
        site.start_all().await;
        site.server(0).reopen(true).await.unwrap();
        assert!(scene.say("after").await > 260);
    });
}
