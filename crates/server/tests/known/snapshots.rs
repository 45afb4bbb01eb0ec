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
