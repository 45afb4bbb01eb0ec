//! Entries that the disk does not give for a while are not damage, and are never copied as if they were.

use std::ops::Range;
use std::sync::Arc;

use guildhall_log::Phase;
use guildhall_testhost::run;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, seconds, until};

/// Fails the reading of single records, and not that of whole files at a start. Tells of each failure.
fn fail_records(cluster: &Cluster, replicas: Range<usize>) -> Arc<Notify> {
    let failed = Arc::new(Notify::new());
    for replica in replicas {
        let failed = failed.clone();
        cluster.node(replica).disk().fail_reads(move |path, bytes| {
            let fails = bytes.start > 0 && path.starts_with("/log");
            if fails {
                failed.notify_one();
            }
            fails
        });
    }
    failed
}

#[test]
fn logs_that_cannot_read_their_entries_for_a_while_go_on_afterwards() {
    for (replicas, failing) in [(3, 0..2), (3, 0..3), (1, 0..1)] {
        run(async {
            let cluster = Cluster::new(1, replicas, 0);
            cluster.start_all().await;
            cluster.write(cluster.leader().await, 5).await;
            fail_records(&cluster, failing.clone());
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
        let meets_error = async |seed| {
            let cluster = Cluster::running(seed).await;
            cluster.propose(0, b"a secret").await.unwrap();
            sleep(seconds(1)).await;
            // Entries that follow the checkpoint reach its segment before they can be applied.
            cluster.set_checkpoint_every(2);
            let failed = fail_records(&cluster, failing.clone());
            let _ = tokio::join!(
                cluster.propose(0, b""),
                cluster.propose(1, b""),
                cluster.propose(2, b"")
            );
            // If they were applied together, the checkpoint has them all, and the trim reads nothing.
            if timeout(seconds(30), failed.notified()).await.is_err() {
                return false;
            }
            let is_found = |replica| cluster.status(replica).damage_found.is_some();
            until("the error to show", || failing.clone().any(is_found)).await;
            sleep(seconds(10)).await;
            if failing.len() > 1 {
                failing.clone().for_each(|replica| cluster.node(replica).disk().mend());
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
            true
        };
        assert_ne!(
            (1..=16).filter(|&seed| run(meets_error(seed))).count(),
            0,
            "no trim read a record"
        );
    }
}
