//! A start removes from the sealed directory only what a write that was cut short has left there.

use std::path::{Path, PathBuf};

use futures::future::join_all;
use guildhall_log::Phase;
use guildhall_protocol::Policy;
use guildhall_server::OpenError;
use guildhall_testhost::Image;

use crate::harness::*;

fn is_sealed(path: &Path) -> bool {
    path.starts_with("/sealed")
}

/// Has a checkpoint seal some blocks with `text`. Returns the disks from just before it, and after.
async fn seal(scene: &Scene, text: &str) -> [Vec<Image>; 2] {
    scene.repeat(scene.stream, text, 200).await;
    let last = scene.chatter(200).await;
    scene.first.settle().await;
    let before = scene.first.back_up();
    scene.owner.retract(scene.stream, last).await.unwrap();
    sleep(seconds(60)).await;
    [before, scene.first.back_up()]
}

/// `early` with the sealed packs of `late` too.
fn mix(mut early: Vec<Image>, late: &[Image]) -> Vec<Image> {
    for (image, late) in early.iter_mut().zip(late) {
        let packs = late.contents().filter(|(path, _)| is_sealed(path));
        image.files.extend(packs.map(|(path, bytes)| (path.clone(), bytes.clone())));
    }
    early
}

/// As releases before 0.4.0 left a sealed directory.
fn unmark(image: &mut Image) {
    image.files.retain(|path, bytes| !(is_sealed(path) && bytes.is_empty()));
}

#[test]
fn older_data_that_passes_for_the_latest_leaves_an_earlier_releases_sealed_directory_alone() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let ([_, early], [_, late]) = (seal(&scene, "earlier").await, seal(&scene, "NEWER").await);
        let mut mixed = mix(early, &late);
        mixed.iter_mut().for_each(unmark);
        site.crash_all();
        site.replicas().for_each(|replica| site.node(replica).disk().restore(&mixed[replica]));
        let started = join_all(site.replicas().map(|replica| site.try_start(replica))).await;
        sleep(seconds(60)).await;
        assert!(site.back_up() == mixed, "files have changed");
        assert!(started.iter().all(|it| matches!(it, Err(OpenError::Unstamped(_)))));
    });
}

#[test]
fn packs_of_a_checkpoint_that_was_cut_short_on_all_three_stop_no_start_and_are_removed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, _) = (&scene.first, seal(&scene, "earlier").await);
        let secret = scene.say("SECRET").await;
        let [before, after] = seal(&scene, "later").await;
        let (cut_short, owner) = (mix(before, &after), scene.through(site, 0));
        site.restore(&cut_short).await;
        owner.retract(scene.stream, secret).await.unwrap();
        within(seconds(35), "erasure", || site.files_with(b"SECRET").is_empty()).await;
    });
}

#[test]
fn a_logs_first_sealed_write_that_was_cut_short_on_all_three_stops_no_start() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, secret) = (&scene.first, scene.say("SECRET").await);
        let [before, after] = seal(&scene, "first").await;
        site.restore(&mix(before, &after)).await;
        scene.through(site, 0).retract(scene.stream, secret).await.unwrap();
        within(seconds(35), "erasure", || site.files_with(b"SECRET").is_empty()).await;
    });
}

#[test]
fn a_first_sealed_write_that_was_cut_short_in_catching_up_stops_no_start() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.crash(2);
        let [behind, _] = seal(&scene, "missed").await;
        site.start_all().await;
        let (late, expected) = (site.back_up(), ids(&history(&scene.owner, scene.stream).await));
        site.restore(&[late[0].clone(), late[1].clone(), mix(behind, &late).remove(2)]).await;
        assert_eq!(ids(&history(&scene.through(site, 2), scene.stream).await), expected);
    });
}

#[test]
fn two_refills_that_were_cut_short_in_a_restore_stop_no_start() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, [_, whole]) = (&scene.first, seal(&scene, "RESTORED").await);
        site.crash_all();
        for replica in [1, 2] {
            site.node(replica).disk().wipe();
            site.start(replica).await;
            site.node(replica).set_disk_delay(seconds(1) / 20, seconds(1) / 20);
        }
        site.start(0).await;
        // Each disk as it last was before its first pack.
        let mut cut_short = site.back_up();
        let is_pack = |path: &PathBuf| path.extension().is_some_and(|it| it == "pack");
        for _ in 0..1000 {
            for (kept, now) in cut_short.iter_mut().zip(site.back_up()) {
                if !now.files.keys().any(is_pack) {
                    *kept = now;
                }
            }
            sleep(seconds(1) / 50).await;
        }
        cut_short[0] = site.back_up().remove(0);
        for replica in [1, 2] {
            let packs = whole[0].contents().filter(|(path, _)| is_sealed(path));
            let files = &mut cut_short[replica].files;
            files.extend(packs.map(|(path, bytes)| (path.clone(), bytes.clone())));
            files.insert("/sealed/store-0/listed-0".into(), Vec::new());
        }
        site.restore(&cut_short).await;
        let holders = site.files_with(b"RESTORED");
        assert!(site.replicas().all(|replica| holders.iter().any(|it| it.0 == replica)));
    });
}

#[test]
fn another_servers_packs_are_not_given_up_although_both_fellows_are_whole() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ([_, theirs], site) = (seal(&scene, "theirs").await, scene.site("other").await);
        site.crash(0);
        let mut mixed = mix(site.back_up(), &theirs).remove(0);
        unmark(&mut mixed);
        site.node(0).disk().restore(&mixed);
        assert!(site.try_start(0).await.is_err());
        assert!(site.back_up()[0] == mixed, "files have changed");
    });
}

#[test]
fn the_mark_of_a_trial_does_not_keep_the_originals_from_their_own_packs() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [_, mut originals] = seal(&scene, "sealed after the trial").await;
        let expected = ids(&history(&scene.owner, scene.stream).await);
        for image in &mut originals {
            image
                .files
                .retain(|path, bytes| !(path.starts_with("/data/store-0") && bytes.is_empty()));
        }
        scene.first.restore(&originals).await;
        assert_eq!(ids(&history(&scene.owner, scene.stream).await), expected);
    });
}

#[test]
fn a_start_on_unconfirmed_copies_leaves_an_earlier_releases_sealed_directory_unmarked() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.say("nothing is sealed yet").await;
        site.crash_all();
        for (replica, mut image) in site.back_up().into_iter().enumerate() {
            // Earlier releases left no marks in either of a store's directories.
            image.files.retain(|path, bytes| {
                !(is_sealed(path) || path.starts_with("/data/store-0") && bytes.is_empty())
            });
            site.node(replica).disk().restore(&image.copied());
            site.start(replica).await;
        }
        sleep(seconds(60)).await;
        for status in site.statuses() {
            assert!(matches!(status.logs[0].phase, Phase::Copies { .. }));
        }
        let files = site.back_up().into_iter().flat_map(|image| image.files.into_keys());
        let marks: Vec<_> = files.filter(|path| is_sealed(path)).collect();
        assert!(
            marks.is_empty(),
            "a refused start on copies marked the sealed directory: {marks:?}"
        );
    });
}
