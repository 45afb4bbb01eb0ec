//! A start on directories that do not belong together, or to this server, removes nothing.

use std::path::Path;

use futures::future::join_all;
use guildhall_log::Phase;
use guildhall_protocol::Policy;
use guildhall_server::OpenError;
use guildhall_testhost::Image;

use crate::harness::*;

/// Has a checkpoint store some more blocks in the sealed directory.
async fn seal_more(scene: &Scene) {
    let last = scene.chatter(200).await;
    scene.owner.retract(scene.stream, last).await.unwrap();
    sleep(seconds(60)).await;
    scene.first.settle().await;
}

async fn sealed_scene() -> Scene {
    let scene = Scene::new(Policy::Full).await;
    seal_more(&scene).await;
    scene
}

/// Each of `images`, with `directory` as it is in `others`.
fn with(images: &[Image], directory: &str, others: &[Image]) -> Vec<Image> {
    let mix = |(image, other): (&Image, &Image)| {
        let (mut image, mut files) = (image.clone(), other.files.clone());
        image.files.retain(|path, _| !path.starts_with(directory));
        files.retain(|path, _| path.starts_with(directory));
        image.files.extend(files);
        image
    };
    images.iter().zip(others).map(mix).collect()
}

/// As they are before their first start has stamped them.
fn unstamped(mut images: Vec<Image>) -> Vec<Image> {
    let is_note = |path: &Path| path.to_string_lossy().contains("listed-");
    images
        .iter_mut()
        .for_each(|it| it.files.retain(|path, bytes| !bytes.is_empty() || is_note(path)));
    images
}

/// As the releases before the stamps left them.
fn unmarked(mut images: Vec<Image>) -> Vec<Image> {
    images.iter_mut().for_each(|image| image.files.retain(|_, bytes| !bytes.is_empty()));
    images
}

/// Starts all three on `images`, and checks that none does, and that no file changes.
async fn refusal(site: &Site, images: &[Image]) -> OpenError {
    site.crash_all();
    site.replicas().for_each(|replica| site.node(replica).disk().restore(&images[replica]));
    let started = join_all(site.replicas().map(|replica| site.try_start(replica))).await;
    assert!(site.back_up() == images, "files have changed");
    started.into_iter().map(Result::unwrap_err).last().unwrap()
}

#[test]
fn another_servers_data_or_sealed_directory_is_refused() {
    run(async {
        let scene = sealed_scene().await;
        let (site, other) = (&scene.first, scene.site("other").await);
        sleep(seconds(1)).await;
        let (ours, theirs) = (site.back_up(), other.back_up());
        let error = refusal(site, &with(&ours, "/data", &theirs)).await;
        assert!(matches!(error, OpenError::Log(guildhall_log::OpenError::Foreign { .. })));
        let error = refusal(&other, &with(&theirs, "/sealed", &ours)).await;
        assert!(matches!(error, OpenError::Foreign(path) if path == Path::new("/sealed/store-0")));
        let error = refusal(&other, &with(&theirs, "/sealed", &unmarked(ours.clone()))).await;
        assert!(matches!(error, OpenError::Unstamped(_)), "{error}");

        // Its own directories need no stamp, and get one.
        site.restore(&unstamped(ours)).await;
        assert_eq!(history(&scene.owner, scene.stream).await.len(), 203);
        let error = refusal(&other, &with(&theirs, "/sealed", &site.back_up())).await;
        assert!(matches!(error, OpenError::Foreign(_)), "{error}");
    });
}

#[test]
fn a_data_directory_that_began_empty_does_not_sweep_the_real_sealed_one() {
    run(async {
        let scene = sealed_scene().await;
        let (site, real) = (&scene.first, scene.first.back_up());
        site.restore(&vec![Image::default(); 3]).await;
        let error = refusal(site, &with(&site.back_up(), "/sealed", &real)).await;
        assert!(matches!(error, OpenError::Foreign(_)), "{error}");
    });
}

#[test]
fn an_older_data_directory_sweeps_the_sealed_one_only_if_both_others_are_whole() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, early) = (&scene.first, scene.first.back_up());
        seal_more(&scene).await;
        let (late, expected) = (site.back_up(), ids(&history(&scene.owner, scene.stream).await));
        let mixed = with(&early, "/sealed", &late);
        assert!(matches!(refusal(site, &mixed).await, OpenError::Damaged(_)));

        site.restore(&[mixed[0].clone(), late[1].clone(), late[2].clone()]).await;
        assert_eq!(ids(&history(&scene.through(site, 0), scene.stream).await), expected);
    });
}

#[test]
fn the_data_directory_from_before_a_refill_does_not_sweep_the_sealed_one() {
    run(async {
        let scene = sealed_scene().await;
        let site = &scene.first;
        // Erasures raise the numbers of the packs past those that a refill will use.
        for position in 11..16 {
            scene.owner.retract(scene.stream, position).await.unwrap();
            sleep(seconds(60)).await;
        }
        // As if the server had had no sealed directory then.
        let mut early = site.back_up();
        for image in &mut early {
            let packs = image.files.clone().into_iter().filter_map(|(path, bytes)| {
                let name = path.strip_prefix("/sealed").ok()?;
                (name.extension()? == "pack").then(|| (Path::new("/data").join(name), bytes))
            });
            image.files.extend(packs);
        }
        for replica in site.replicas() {
            site.crash(replica);
            site.node(replica).disk().wipe();
            site.start_all().await;
            sleep(seconds(30)).await;
        }
        let mixed = with(&early, "/sealed", &site.back_up());
        assert!(matches!(refusal(site, &mixed).await, OpenError::Damaged(_)));
    });
}

#[test]
fn a_damaged_store_is_not_given_up_on_the_word_of_another_history() {
    for is_data_gone in [false, true] {
        run(async {
            let scene = sealed_scene().await;
            let (site, mut only) = (&scene.first, scene.first.back_up().remove(2));
            only.files.get_mut(Path::new("/data/store-0/manifest")).unwrap()[20] ^= 1;
            only.files.retain(|path, _| !(is_data_gone && path.starts_with("/data")));
            site.restore(&vec![Image::default(); 3]).await;
            site.crash(2);
            site.node(2).disk().restore(&only);
            assert!(matches!(site.try_start(2).await, Err(OpenError::Damaged(_))));
            assert!(site.back_up()[2] == only);
        });
    }
}

#[test]
fn a_damaged_store_is_not_given_up_on_the_word_of_copies() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, early) = (&scene.first, scene.first.back_up());
        seal_more(&scene).await;
        site.crash_all();
        let mut only = site.back_up().remove(0);
        only.files.retain(|path, _| !path.starts_with("/sealed"));
        site.node(0).disk().restore(&only);
        for replica in [1, 2] {
            site.node(replica).disk().restore(&early[replica].clone().copied());
            site.start(replica).await;
        }
        assert!(matches!(site.try_start(0).await, Err(OpenError::Damaged(_))));
        assert!(site.back_up()[0] == only);
    });
}

#[test]
fn a_log_that_is_gone_refills_although_its_checkpoint_is_from_before_a_restore() {
    run(async {
        let scene = sealed_scene().await;
        let (site, only) = (&scene.first, scene.first.back_up().remove(2));
        site.restore(&[Image::default(), Image::default(), only.clone()]).await;
        sleep(seconds(1)).await;
        site.crash(2);
        // Setting a log aside leaves as little of it.
        let mut now = site.back_up().remove(2);
        now.files.retain(|path, bytes| !path.starts_with("/data") || bytes.is_empty());
        let is_stored = |path: &Path| path.starts_with("/data/store-0");
        let checkpoint = only.contents().filter(|(path, _)| is_stored(path));
        now.files.extend(checkpoint.map(|(path, bytes)| (path.clone(), bytes.clone())));
        site.node(2).disk().restore(&now);
        site.start(2).await;
        within(seconds(30), "all serve", || site.statuses().iter().all(|it| it.serving)).await;
    });
}

/// A stopped server, and its disks from between a purge's checkpoint and its rewrite.
async fn before_a_rewrite() -> (Scene, Vec<Image>) {
    let scene = sealed_scene().await;
    let (site, secret) = (&scene.first, scene.say("SECRET").await);
    // The second purge comes while the first one's rewrite is still pausing.
    scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
    sleep(seconds(1)).await;
    scene.owner.retract(scene.stream, secret).await.unwrap();
    sleep(seconds(17)).await;
    site.crash_all();
    let holders = site.files_with(b"SECRET");
    assert!(holders.len() == 3 && holders.iter().all(|(_, path)| path.starts_with("/sealed")));
    let disks = site.back_up();
    (scene, disks)
}

#[test]
fn a_start_on_copies_that_are_not_confirmed_leaves_the_originals_whole() {
    run(async {
        let (scene, mut originals) = before_a_rewrite().await;
        let site = &scene.first;
        // A write that was cut short has left this. It is not for a copy to remove.
        for image in &mut originals {
            let packs = image.files.keys().filter(|path| path.starts_with("/sealed"));
            let pack = packs.filter(|path| path.extension().is_some_and(|it| it == "pack")).max();
            let name = pack.unwrap().to_str().unwrap().replacen("/00", "/01", 1);
            assert!(image.files.insert(name.into(), b"cut short".into()).is_none());
        }
        for replica in site.replicas() {
            site.node(replica).disk().restore(&originals[replica].clone().copied());
            site.start(replica).await;
        }
        sleep(seconds(700)).await;
        assert!(matches!(site.status(0).logs[0].phase, Phase::Copies { .. }));
        let after = site.back_up();
        assert!(with(&originals, "/sealed", &after) == originals, "sealed files have changed");
        assert!(with(&originals, "/data/store-0", &after) == originals, "the store has changed");

        site.restore(&originals).await;
        assert_eq!(texts(&history(&scene.owner, scene.stream).await).len(), 398);
        let is_gone = |text: &[u8]| site.files_with(text).is_empty();
        within(seconds(35), "erasure", || is_gone(b"SECRET") && is_gone(b"cut short")).await;
    });
}

#[test]
fn a_replica_that_differs_changes_no_file() {
    for is_stamped in [true, false] {
        run(async {
            let (scene, real) = before_a_rewrite().await;
            let (site, real) = (&scene.first, if is_stamped { real } else { unstamped(real) });
            site.restore(&vec![Image::default(); 3]).await;
            site.crash(2);
            site.node(2).disk().restore(&real[2]);
            site.start(2).await;
            sleep(seconds(700)).await;
            assert!(!site.status(2).logs[0].differences.is_empty());
            assert!(site.back_up()[2] == real[2], "files have changed");
        });
    }
}

#[test]
fn a_replica_that_is_kept_out_tells_nobody_that_their_group_is_stopped() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, real) = (&scene.first, scene.first.back_up());
        site.restore(&[real[0].clone(), Image::default(), Image::default()]).await;
        // Until a checkpoint has the hold.
        sleep(seconds(700)).await;
        let trial = site.back_up().remove(1);
        site.restore(&real).await;
        site.crash(1);
        site.node(1).disk().restore(&trial);
        site.start(1).await;
        let error = scene.through(site, 1).send_text(scene.stream, "lost").await.unwrap_err();
        assert!(!format!("{error:?}").contains("Stopped"), "{error}");
        scene.say("the others go on").await;
    });
}

#[test]
fn a_replica_that_only_waits_for_a_dead_fellow_erases_purged_text() {
    run(async {
        let (scene, disks) = before_a_rewrite().await;
        let site = &scene.first;
        site.node(0).disk().restore(&disks[0]);
        let has_secret = || site.files_with(b"SECRET").iter().any(|(replica, _)| *replica == 0);
        assert!(has_secret());
        site.start(0).await;
        within(seconds(35), "erasure", || !has_secret()).await;
    });
}

#[test]
fn an_older_copy_does_not_sweep_a_sealed_directory_that_an_earlier_release_wrote() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        // Whole blocks, so that the first pack stays listed.
        scene.repeat(scene.stream, &"x".repeat(30_000), 300).await;
        seal_more(&scene).await;
        let early = site.back_up();
        seal_more(&scene).await;
        let late = site.back_up();
        site.crash_all();
        let mut mixed = unmarked(with(&early, "/sealed", &late));
        for (replica, image) in mixed.iter_mut().enumerate() {
            let packs = early[replica].contents().filter(|(path, _)| path.starts_with("/sealed"));
            image.files.extend(packs.map(|(path, bytes)| (path.clone(), bytes.clone())));
            site.node(replica).disk().restore(&image.clone().copied());
            assert!(matches!(site.try_start(replica).await, Err(OpenError::Unstamped(_))));
        }
        sleep(seconds(60)).await;
        assert!(site.back_up().iter().zip(&mixed).all(|(now, then)| now.files == then.files));
    });
}

#[test]
fn a_group_that_came_while_the_volumes_were_not_mounted_is_brought_over_by_another_server() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = scene.site("second").await;
        let real = site.back_up();
        site.restore(&vec![Image::default(); 3]).await;
        scene.owner.hand_off(&site.hint()).await.unwrap();
        scene.say("meanwhile").await;
        within(seconds(30), "the old copy goes", || !scene.first.is_in_phase("")).await;
        let unwanted = site.back_up();
        site.restore(&real).await;
        sleep(seconds(10)).await;
        let real = site.back_up();

        site.restore(&unwanted).await;
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        site.restore(&real).await;
        scene.owner.hand_off(&site.hint()).await.unwrap();
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["meanwhile"]);
    });
}
