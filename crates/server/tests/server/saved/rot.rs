//! Bytes that change on a disk while nothing reads them.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
fn rot_in_logs_does_not_outlast_the_daily_check() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.say("a message").await;
        scene.chatter(100).await;
        site.settle().await;
        let expected = ids(&history(&scene.owner, scene.stream).await);
        site.replicas().for_each(|replica| site.rot(replica, b"a message"));
        sleep(seconds(640)).await;
        site.crash_all();
        site.start_all().await;
        assert_eq!(ids(&history(&scene.owner, scene.stream).await), expected);
    });
}

#[test]
fn rot_in_the_files_of_an_idle_log_does_not_outlast_the_daily_check() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.owner.retract(scene.stream, scene.say("empties the log").await).await.unwrap();
        sleep(seconds(60)).await;
        for (replica, image) in site.back_up().iter().enumerate() {
            let logs = image.contents().filter(|(path, _)| path.starts_with("/data/log-0-of-1"));
            assert!(logs.map(|(path, _)| site.node(replica).disk().flip_bit(path, 8)).count() > 1);
        }
        sleep(seconds(640)).await;
        site.crash_all();
        site.start_all().await;
        scene.say("all is well").await;
    });
}

#[test]
fn a_backup_with_a_rotten_block_brings_a_server_back_as_all_three_replicas() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let backup = scene.backup_with_a_rotten_block().await;
        scene.first.restore(&vec![backup; 3]).await;
        assert!(scene.first.is_in_phase("held"));
        scene.resident(&scene.first).await;
    });
}

#[test]
fn a_server_comes_back_from_a_backup_with_a_rotten_block() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, backup) = (&scene.first, scene.backup_with_a_rotten_block().await);
        site.each(|node| node.disk().wipe());
        site.node(2).disk().restore(&backup);
        futures::future::join_all(site.replicas().map(|replica| site.start(replica))).await;
        let is_back = || site.statuses().iter().all(|it| it.serving && it.unreadable_values == 1);
        within(seconds(120), "the refill from the backup", is_back).await;
        // The operator waits for this before the reopening.
        assert!(site.statuses().iter().all(|it| it.is_well()));
        scene.resident(site).await;

        site.crash(2);
        site.node(2).disk().wipe();
        site.start(2).await;
        within(seconds(120), "a refill from those that were refilled", is_back).await;
        site.restore(&site.back_up()).await;
        within(seconds(700), "the check after a start finds the hole", is_back).await;
    });
}

#[test]
fn a_refill_leaves_no_hole_for_a_block_that_the_disk_may_yet_give() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, backup) = (&scene.first, scene.backup_with_a_rotten_block().await);
        site.each(|node| node.disk().wipe());
        site.node(2).disk().restore(&backup);
        site.start(2).await;
        site.node(2).disk().fail_reads(|path, _| path.starts_with("/sealed"));
        futures::future::join_all([0, 1].map(|replica| site.start(replica))).await;
        sleep(seconds(60)).await;
        assert!(!site.status(0).serving && !site.status(1).serving);
        site.node(2).disk().mend();
        let is_back = || site.statuses().iter().all(|it| it.serving && it.unreadable_values == 1);
        within(seconds(120), "the refill", is_back).await;
    });
}

#[test]
fn one_damaged_block_has_the_others_found_before_any_reader_meets_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.say("the first").await;
        scene.chatter(300).await;
        let circle = scene.circle(&[]).await;
        scene.owner.send_text(circle, "an unread text").await.unwrap();
        scene.repeat(circle, "later", 300).await;
        scene.trim_log().await;
        scene.first.crash(1);
        scene.first.rot_each(1, b"the first");
        scene.first.rot_each(1, b"an unread text");
        scene.first.start_all().await;
        let is_mended = || scene.first.files_with(b"an unread text").iter().any(|it| it.0 == 1);
        sleep(seconds(10)).await;
        assert!(!is_mended(), "nothing has shown the damage yet");
        history(&scene.through(&scene.first, 1), scene.stream).await;
        within(seconds(10), "the block that nobody has read is mended", is_mended).await;
    });
}
