//! Two faults at once may cost service, but nothing may go missing without a sign.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = r#"K67: the server says that all is well, and serves ["old"]"#)]
fn an_empty_disk_beside_an_old_one_loses_no_commit_unnoticed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, reader) = (&scene.first, scene.member().await);
        scene.say("old").await;
        site.settle().await;
        let old = site.back_up();
        site.crash(2);
        scene.say("saved").await;

        site.crash_all();
        site.node(0).disk().wipe();
        site.node(1).disk().restore(&old[1]);
        for replica in site.replicas() {
            site.start(replica).await;
        }
        sleep(seconds(60)).await;
        let is_well = site.statuses().iter().all(|it| it.serving && it.unsettled.is_empty());
        if is_well {
            let said = texts(&history(&reader.group, scene.stream).await);
            assert!(
                said == ["old", "saved"],
                "K67: the server says that all is well, and serves {said:?}"
            );
        }
    });
}
