//! A copy that has ended a replica's process does not end every start.

use std::path::Path;

use guildhall_protocol::Policy;
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn a_silent_sources_copy_is_given_up_only_if_the_last_process_ended_while_folding_it() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        for _ in 0..100 {
            scene.say(&"x".repeat(50_000)).await;
        }
        let (hint, copies) =
            (second.hint(), || second.statuses().into_iter().map(|it| it.unsettled));
        let has_begun = || copies().all(|it| it.first().is_some_and(|copy| copy.commits > 0));
        tokio::select! {
            _ = scene.owner.hand_off(&hint) => panic!("the copy was too quick"),
            () = async { while !has_begun() { sleep(ms(1)).await } } => {}
        }
        scene.first.crash_all();

        second.crash_all();
        second.start_all().await;
        sleep(ms(5_000)).await;
        assert!(has_begun());

        second.crash_all();
        let (disk, directory) = (second.node(0).disk().mount(), Path::new("/data"));
        for log in 0..3 {
            disk.create(&directory.join(format!("folding-{log}"))).unwrap();
        }
        disk.sync_dir(directory).unwrap();
        second.start_all().await;
        sleep(ms(5_000)).await;
        assert!(copies().all(|it| it.is_empty()));
    });
}
