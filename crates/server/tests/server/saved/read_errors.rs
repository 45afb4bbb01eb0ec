//! Reads that fail for a while, or for good, cost no history.

use std::path::Path;

use guildhall_protocol::Policy;

use crate::harness::*;

const KEPT: &str = "KEPT beside the purged";

/// Several blocks in one pack. Returns the position of a message in each, whose text is its index.
async fn with_shared_pack() -> (Scene, Vec<u64>) {
    let scene = Scene::new(Policy::Full).await;
    let mut positions = Vec::new();
    for index in 0..4 {
        positions.push(scene.say(&format!("PURGED {index}")).await);
        scene.repeat(scene.stream, KEPT, 70).await;
    }
    let decoy = scene.say("decoy").await;
    scene.owner.retract(scene.stream, decoy).await.unwrap();
    sleep(seconds(60)).await;
    (scene, positions)
}

fn sealed_packs(site: &Site, replica: usize) -> Vec<std::path::PathBuf> {
    let paths = site.node(replica).disk().image().files.into_keys();
    paths.filter(|path| path.to_string_lossy().ends_with("sealed.pack")).collect()
}

/// Fails reads of the present packs past their first third, which has the blocks to be purged.
fn spoil_reads(site: &Site, replica: usize) {
    let (packs, files) = (sealed_packs(site, replica), site.node(replica).disk().image().files);
    let fails = move |path: &Path, bytes: std::ops::Range<u64>| {
        packs.iter().any(|pack| pack == path) && bytes.start > files[path].len() as u64 / 3
    };
    site.node(replica).disk().fail_reads(fails);
}

async fn assert_each_has_all(scene: &Scene) {
    let site = &scene.first;
    for replica in site.replicas() {
        let has_text = site.files_with(KEPT.as_bytes()).iter().any(|(of, _)| *of == replica);
        let texts = texts(&history(&scene.through(site, replica), scene.stream).await);
        assert!(has_text && texts.iter().filter(|text| *text == KEPT).count() == 280);
    }
}

#[test]
fn reads_that_fail_on_all_three_during_a_rewrite_delay_the_erasure_and_lose_nothing() {
    run(async {
        let (scene, positions) = with_shared_pack().await;
        let site = &scene.first;
        site.replicas().for_each(|replica| spoil_reads(site, replica));
        scene.owner.retract(scene.stream, positions[0]).await.unwrap();
        sleep(seconds(60)).await;
        assert!(site.statuses().iter().all(|status| status.damaged_values > 0));
        site.each(|node| node.disk().mend());
        within(seconds(35), "erasure", || site.files_with(b"PURGED 0").is_empty()).await;
        assert!(site.statuses().iter().all(|status| status.damaged_values == 0));
        site.crash_all();
        site.start_all().await;
        assert_each_has_all(&scene).await;
    });
}

#[test]
fn what_a_rewrite_cannot_ever_read_comes_from_a_peer_before_the_next_one_fails() {
    run(async {
        let (scene, positions) = with_shared_pack().await;
        let site = &scene.first;
        site.replicas().for_each(|replica| assert_eq!(sealed_packs(site, replica).len(), 1));
        spoil_reads(site, 1);
        scene.owner.retract(scene.stream, positions[0]).await.unwrap();
        within(seconds(60), "erasure", || site.files_with(b"PURGED 0").is_empty()).await;
        // Nobody has read that history, and now only this replica has it.
        for replica in [0, 2] {
            site.node(replica).disk().fail_reads(|path, _| path.starts_with("/sealed"));
        }
        let texts = texts(&history(&scene.through(site, 1), scene.stream).await);
        assert_eq!(texts.iter().filter(|text| *text == KEPT).count(), 280);
    });
}

#[test]
fn rotten_tables_on_two_replicas_are_mended_before_the_next_start() {
    run(async {
        let (scene, _) = with_shared_pack().await;
        let site = &scene.first;
        for replica in [0, 1] {
            site.node(replica).disk().flip_bit(&sealed_packs(site, replica)[0], 200);
        }
        sleep(seconds(660)).await;
        site.crash_all();
        for replica in site.replicas() {
            site.start(replica).await;
        }
        within(seconds(30), "all serve", || site.statuses().iter().all(|it| it.serving)).await;
        assert_each_has_all(&scene).await;
    });
}

/// Fails each read of the start of a file whose name ends in `ending`, as it is now.
fn spoil_first_sector(site: &Site, replica: usize, ending: &'static str) {
    let disk = site.node(replica).disk().clone();
    let mut paths = disk.image().files.into_keys();
    let bad = paths.rfind(|path| path.to_string_lossy().ends_with(ending)).unwrap();
    disk.fail_reads(move |path, bytes| path == bad && bytes.start < 512);
}

const OPENED_FILES: [&str; 4] = [".wal", "wal.index", "manifest", "changing.pack"];

#[test]
fn a_replica_with_a_bad_sector_in_a_file_that_a_start_reads_is_refilled() {
    for ending in OPENED_FILES {
        run(async {
            let (scene, _) = with_shared_pack().await;
            let site = &scene.first;
            site.crash(2);
            spoil_first_sector(site, 2, ending);
            // The sector goes with the file, and not with its name.
            let mend = async {
                let is_aside =
                    |path: &std::path::PathBuf| path.to_string_lossy().contains(".damaged-");
                while !site.node(2).disk().image().files.keys().any(is_aside) {
                    sleep(ms(1)).await;
                }
                site.node(2).disk().mend();
            };
            site.node(2).set_disk_delay(ms(5), ms(5));
            timeout(seconds(30), async { tokio::join!(site.start_all(), mend) }).await.unwrap();
            sleep(seconds(1)).await;
            assert_each_has_all(&scene).await;
        });
    }
}

#[test]
fn reads_that_fail_for_a_while_at_a_start_set_nothing_aside() {
    for (failing, span) in [(2..3, seconds(2)), (0..2, seconds(30)), (0..3, seconds(30))] {
        for ending in OPENED_FILES {
            run(async {
                let (scene, _) = with_shared_pack().await;
                let (site, packs) = (&scene.first, sealed_packs(&scene.first, 2));
                site.crash_all();
                failing.clone().for_each(|replica| spoil_first_sector(site, replica, ending));
                let mend = async {
                    sleep(span).await;
                    site.each(|node| node.disk().mend());
                };
                tokio::join!(site.start_all(), mend);
                assert!(site.statuses().iter().all(|it| it.logs[0].damage_found.is_none()));
                assert_eq!(sealed_packs(site, 2), packs);
                assert_each_has_all(&scene).await;
            });
        }
    }
}
