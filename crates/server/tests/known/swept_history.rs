//! A start on the wrong data directory must remove no history.

use guildhall_log::Phase;
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K116: newer sealed history was removed")]
fn older_data_that_passes_for_the_latest_leaves_an_earlier_releases_sealed_directory_alone() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let seal = async |text| {
            scene.repeat(scene.stream, text, 200).await;
            scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
            sleep(seconds(60)).await;
            site.back_up()
        };
        let (mut mixed, late) = (seal("earlier").await, seal("NEWER").await);
        for (image, late) in mixed.iter_mut().zip(late) {
            let is_sealed = |path: &std::path::PathBuf| path.starts_with("/sealed");
            image.files.extend(late.files.into_iter().filter(|(path, _)| is_sealed(path)));
            // Earlier releases left no marks there.
            image.files.retain(|path, bytes| !(is_sealed(path) && bytes.is_empty()));
        }
        site.crash_all();
        site.replicas().for_each(|replica| site.node(replica).disk().restore(&mixed[replica]));
        assert!(!site.files_with(b"NEWER").is_empty());
        futures::future::join_all(site.replicas().map(|replica| site.try_start(replica))).await;
        sleep(seconds(60)).await;
        assert!(!site.files_with(b"NEWER").is_empty(), "K116: newer sealed history was removed");
    });
}

#[test]
#[should_panic(expected = "K125: a refused start on copies marked the sealed directory")]
fn a_start_on_unconfirmed_copies_leaves_an_earlier_releases_sealed_directory_unmarked() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.say("nothing is sealed yet").await;
        site.crash_all();
        let is_sealed = |path: &std::path::PathBuf| path.starts_with("/sealed");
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
        let marks: Vec<_> = files.filter(is_sealed).collect();
        assert!(
            marks.is_empty(),
            "K125: a refused start on copies marked the sealed directory: {marks:?}"
        );
    });
}
