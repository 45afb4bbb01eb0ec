//! Disks that are rolled back block by block, which leaves the very files that the replicas wrote.

use guildhall_protocol::Policy;
use guildhall_testhost::Image;

use crate::harness::*;

/// Whether a newcomer is served a history that lacks the commit made between `before` and `after`.
async fn hides_a_commit(after: impl FnOnce(Vec<Image>, Vec<Image>) -> Vec<Image>) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let site = &scene.first;
    site.settle().await;
    let before = site.back_up();
    site.crash(2);
    let saved = scene.owner.send_text(scene.stream, "saved").await.unwrap();
    site.crash_all();
    for (replica, image) in after(before, site.back_up()).iter().enumerate() {
        site.node(replica).disk().restore(image);
        site.start(replica).await;
    }
    sleep(seconds(30)).await;
    let newcomer = scene.user().group;
    newcomer.join(&scene.link, &<_>::default()).await.is_ok()
        && !ids(&history(&newcomer, scene.stream).await).contains(&saved.id())
}

#[test]
#[should_panic(expected = "K6: three snapshots are served without a later commit")]
fn three_disks_that_are_rolled_back_to_snapshots_serve_no_old_history() {
    let is_hidden = run(hides_a_commit(|before, _| before));
    assert!(!is_hidden, "K6: three snapshots are served without a later commit");
}

#[test]
#[should_panic(expected = "K67: a commit that only those two held is gone")]
fn a_lost_disk_and_one_that_is_rolled_back_to_a_snapshot_serve_no_old_history() {
    let disks = |before: Vec<Image>, after: Vec<Image>| {
        vec![Image::default(), before[1].clone(), after[2].clone()]
    };
    assert!(!run(hides_a_commit(disks)), "K67: a commit that only those two held is gone");
}

#[test]
#[should_panic(expected = "K206: snapshots of two moments restore in neither order")]
fn snapshots_of_the_data_and_the_sealed_volume_restore_if_taken_in_the_right_order() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let snapshot = async || {
            scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
            sleep(seconds(60)).await;
            site.back_up().remove(2)
        };
        let (early, late) = (snapshot().await, snapshot().await);
        let restores = async |data: &Image, sealed: &Image| {
            let (mut both, mut packs) = (data.clone(), sealed.files.clone());
            both.files.retain(|path, _| !path.starts_with("/sealed"));
            packs.retain(|path, _| path.starts_with("/sealed"));
            both.files.extend(packs);
            site.crash_all();
            for replica in [0, 1] {
                site.node(replica).disk().wipe();
                site.start(replica).await;
            }
            site.node(2).disk().restore(&both);
            site.try_start(2).await.is_ok()
        };
        assert!(restores(&late, &late).await);
        let has_order = restores(&early, &late).await || restores(&late, &early).await;
        assert!(has_order, "K206: snapshots of two moments restore in neither order");
    });
}
