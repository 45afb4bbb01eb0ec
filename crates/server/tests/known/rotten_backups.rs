//! One bad block in the only copy must cost no more than that block.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K115: the refill from the backup never ended")]
fn a_server_comes_back_from_a_backup_with_a_rotten_block() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, backup) = (&scene.first, scene.backup_with_a_rotten_block().await);
        site.each(|node| node.disk().wipe());
        site.node(2).disk().restore(&backup);
        futures::future::join_all(site.replicas().map(|replica| site.start(replica))).await;
        sleep(seconds(120)).await;
        let is_back = site.statuses().iter().all(|status| status.serving);
        assert!(is_back || site.status(2).unreadable_values == 1, "the status names the cause");
        assert!(is_back, "K115: the refill from the backup never ended");
    });
}
