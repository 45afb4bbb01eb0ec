//! The operator's word gets a log with no leader going again.

use std::collections::BTreeSet;

use guildhall_log::{Doubt, Phase, SavedTime};
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::cluster::{Cluster, seconds, until};
use crate::ledger;
use crate::members::{arrange, assert_serves_within, running, until_voters};

/// K2407
#[test]
fn one_process_takes_that_word_again_and_again() {
    run(async {
        let cluster = Cluster::running(1).await;
        for _ in 0..3 {
            cluster.kill(2);
            until_voters(&cluster, 0, &[0, 1]).await;
            cluster.kill(1);
            cluster.node(1).disk().wipe();
            cluster.start(2).await;
            cluster.log(0).give_up(BTreeSet::from([1]));
            assert_serves_within(&cluster, 0, 5000).await;
            cluster.start(1).await;
            cluster.until_all_vote().await;
            sleep(seconds(5)).await;
        }
        cluster.check().await;
    });
}

/// K2408
#[test]
fn a_backup_may_be_laid_out_at_learners() {
    for (seed, restored) in (0..3).flat_map(|seed| [(seed, 3..4), (seed, 3..5)]) {
        run(async {
            let cluster = Cluster::new(seed, 5, 0);
            cluster.learners.lock().extend([3, 4]);
            for replica in restored {
                let (disk, time) =
                    (cluster.node(replica).disk().mount(), SavedTime::new(1, &[], &[]));
                let mark =
                    guildhall_log::lay_out(&*disk, &cluster.config(replica), time, 7).unwrap();
                ledger::save(&*disk, &mark, &[(1000, 1)]).unwrap();
            }
            cluster.record.lock().expects_loss = true;
            cluster.start_all().await;
            cluster.check().await;
            until_voters(&cluster, 0, &[0, 1, 2]).await;
            assert_eq!(cluster.lines(0)[0], (1000, 1));
        });
    }
}

/// K2410
#[test]
fn a_growth_whose_newcomers_never_ran_holds_up_no_start_under_the_old_config() {
    run(async {
        let cluster = running(1, 1, &[]).await;
        cluster.addresses.lock().extend(["r1".into(), "r2".into()]);
        assert!(arrange(&cluster, 0, &[0, 1, 2], &[]).await);
        cluster.addresses.lock().truncate(1);
        cluster.start(0).await;
        assert_serves_within(&cluster, 0, 2000).await;
    });
}

/// K2411
#[test]
fn a_start_in_doubt_says_which_learner_it_waits_for() {
    for is_late in [false, true] {
        run(async {
            let cluster = running(1, 4, &[3]).await;
            *cluster.is_attended.lock() = false;
            cluster.replicas().for_each(|replica| cluster.kill(replica));
            (1..3).for_each(|replica| cluster.node(replica).disk().wipe());
            for replica in 0..3 + usize::from(is_late) {
                cluster.start(replica).await;
            }
            sleep(seconds(5)).await;
            cluster.kill(3);
            sleep(seconds(5)).await;
            assert_eq!(cluster.status(0).phase, Phase::Starting { waiting_for: vec![3] });
            cluster.start(3).await;
            until("the doubt", || cluster.status(0).phase.doubt() == Some(Doubt::Loss)).await;
        });
    }
}
