//! Entries that the disk does not give for a while are not damage, and are never copied as if they were.

use guildhall_log::Phase;
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::cluster::{Cluster, seconds, until};

/// Fails the reading of single records, and not that of whole files at a start.
fn fail_records(cluster: &Cluster, replica: usize) {
    let fails = |path: &std::path::Path, bytes: std::ops::Range<u64>| {
        bytes.start > 0 && path.starts_with("/log")
    };
    cluster.node(replica).disk().fail_reads(fails);
}

#[test]
fn logs_that_cannot_read_their_entries_for_a_while_go_on_afterwards() {
    for (replicas, failing) in [(3, 0..2), (3, 0..3), (1, 0..1)] {
        run(async {
            let cluster = Cluster::new(1, replicas, 0);
            cluster.start_all().await;
            cluster.write(cluster.leader().await, 5).await;
            failing.clone().for_each(|replica| fail_records(&cluster, replica));
            cluster.start_all().await;
            sleep(seconds(10)).await;
            assert!(!cluster.status(0).available);
            failing.for_each(|replica| cluster.node(replica).disk().mend());
            cluster.check().await;
        });
    }
}

#[test]
fn a_trim_during_a_read_error_loses_no_entry_and_is_made_up_for() {
    for (failing, is_restarted) in [(0..3, false), (0..3, true), (2..3, false)] {
        run(async {
            let cluster = Cluster::running(1).await;
            cluster.propose(0, b"a secret").await.unwrap();
            sleep(seconds(1)).await;
            // Entries that follow the checkpoint reach its segment before they can be applied.
            cluster.set_checkpoint_every(2);
            failing.clone().for_each(|replica| fail_records(&cluster, replica));
            let _ = tokio::join!(
                cluster.propose(0, b""),
                cluster.propose(1, b""),
                cluster.propose(2, b"")
            );
            let is_found = |replica| cluster.status(replica).damage_found.is_some();
            until("the error to show", || failing.clone().any(is_found)).await;
            sleep(seconds(10)).await;
            if failing.len() > 1 {
                failing.for_each(|replica| cluster.node(replica).disk().mend());
            }
            if is_restarted {
                cluster.start_all().await;
            }
            sleep(seconds(10)).await;
            for replica in cluster.replicas() {
                assert_eq!(cluster.status(replica).phase, Phase::Ready);
                let files = cluster.node(replica).disk().image().files;
                let logs = files.iter().filter(|(path, _)| path.starts_with("/log"));
                assert!(!logs.flat_map(|(_, it)| it.windows(8)).any(|it| it == b"a secret"));
                cluster.node(replica).disk().mend();
            }
            cluster.start_all().await;
            cluster.check().await;
        });
    }
}
