//! Agreed time.

use std::sync::Arc;

use guildhall_testhost::{START_UNIX_SECONDS, run};
use tokio::time::{Instant, advance, sleep};

use crate::cluster::{Cluster, ms, seconds};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const YEAR: i64 = 365 * DAY;

#[test]
fn one_wrong_clock_neither_advances_nor_stops_time() {
    for (wrong, offset) in (0..3).flat_map(|r| [HOUR, -HOUR, YEAR, -YEAR].map(|offset| (r, offset)))
    {
        run(async {
            let (cluster, began) = (Cluster::new(1, 3, 0), Instant::now());
            let truth = || (START_UNIX_SECONDS + began.elapsed().as_secs()) as u32;
            cluster.node(wrong).set_clock_offset(offset);
            cluster.start_all().await;
            sleep(seconds(1)).await;
            let held = cluster.status(0).last_index;
            sleep(seconds(10)).await;
            assert_eq!(cluster.status(0).last_index, held);
            for replica in cluster.replicas() {
                assert!((truth() - 1..=truth()).contains(&cluster.log(replica).now()));
                let (_, time) = cluster.propose(replica, b"").await.unwrap();
                assert!((truth() - 1..=truth()).contains(&time));
            }
            let seen = cluster.status(0).clock_offsets_ms[wrong.max(1)].unwrap();
            assert!((seen.abs() - offset.abs() * 1000).abs() < 10);

            // With a right clock gone, time may stand still, but never runs ahead or back.
            let before = cluster.log(wrong).now();
            cluster.kill((wrong + 1) % 3);
            sleep(seconds(10)).await;
            let (_, time) = cluster.propose(wrong, b"").await.unwrap();
            assert!((before..=truth()).contains(&time));
            assert!(offset < 0 || time >= truth() - 1);
        });
    }
}

#[test]
fn time_does_not_fall_when_every_clock_does() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(2);
        cluster.write(0, 4).await;
        let (_, before) = cluster.propose(0, b"").await.unwrap();
        cluster.replicas().for_each(|replica| cluster.node(replica).set_clock_offset(-HOUR));
        cluster.start_all().await;
        cluster.check().await;
        assert_eq!(cluster.lines(1).last().unwrap().1, before);
    });
}

/// A log that has run for long enough to have saved its time.
struct Timed {
    cluster: Arc<Cluster>,
    began: Instant,
}

impl Timed {
    async fn new(replicas: usize) -> Self {
        let (cluster, began) = (Cluster::new(1, replicas, 0), Instant::now());
        cluster.start_all().await;
        sleep(seconds(3)).await;
        Self { cluster, began }
    }

    async fn set_clocks(&self, replicas: &[usize], offset: i64) {
        replicas.iter().for_each(|replica| self.cluster.node(*replica).set_clock_offset(offset));
        sleep(seconds(5)).await;
    }

    /// Stops every replica, and starts them with their clocks this far ahead.
    async fn switch_off(&self, offset: i64) {
        for replica in self.cluster.replicas() {
            self.cluster.node(replica).power_loss();
            self.cluster.node(replica).set_clock_offset(offset);
        }
        self.cluster.start_all().await;
        sleep(seconds(5)).await;
    }

    /// Checks how far each replica's time, and a command's, is from the time that has passed.
    async fn assert_time(&self, offsets: std::ops::RangeInclusive<i64>, unconfirmed: Option<i64>) {
        for replica in self.cluster.replicas() {
            let (_, stamped) = self.cluster.propose(replica, b"").await.unwrap();
            let truth = (START_UNIX_SECONDS + self.began.elapsed().as_secs()) as i64;
            let status = self.cluster.status(replica);
            for time in [stamped, status.time] {
                let offset = i64::from(time) - truth;
                assert!(offsets.contains(&offset), "replica {replica} is off by {offset}");
            }
            let claimed = status.unconfirmed_time.map(|time| i64::from(time) - truth);
            assert_eq!(claimed.map(|it| (it + 5) / 10 * 10), unconfirmed, "replica {replica}");
        }
    }
}

#[test]
fn a_leap_of_two_clocks_or_a_lone_one_is_not_believed() {
    let cases: [(usize, &[usize]); 5] =
        [(1, &[0]), (3, &[0, 1]), (3, &[1, 2]), (3, &[0, 2]), (3, &[0, 1, 2])];
    for ((replicas, wrong), leap) in cases.into_iter().flat_map(|it| [(it, YEAR), (it, HOUR)]) {
        run(async {
            let log = Timed::new(replicas).await;
            log.set_clocks(wrong, leap).await;
            log.assert_time(-1..=0, Some(leap)).await;
            if replicas == 3 {
                // A replica that starts meanwhile goes by those that kept running.
                log.cluster.start(wrong[0]).await;
                log.cluster.check().await;
                log.cluster.node(wrong[1]).disk().wipe();
                log.cluster.start(wrong[1]).await;
                sleep(seconds(60)).await;
                log.assert_time(-1..=0, Some(leap)).await;
            }
            log.set_clocks(wrong, 0).await;
            log.assert_time(-1..=0, None).await;
        });
    }
}

#[test]
fn a_leap_is_not_believed_after_restarts_either() {
    for (replicas, all) in [(1, &[0][..]), (3, &[0, 1, 2])] {
        run(async {
            let log = Timed::new(replicas).await;
            for _ in 0..3 {
                log.switch_off(YEAR).await;
                log.assert_time(-20..=0, Some(YEAR)).await;
            }
            log.set_clocks(all, 0).await;
            log.assert_time(-1..=0, None).await;
        });
    }
}

#[test]
fn two_clocks_that_start_ahead_of_the_third_move_no_time() {
    for third in 0..3 {
        run(async {
            let (log, others) = (Timed::new(3).await, [(third + 1) % 3, (third + 2) % 3]);
            for _ in 0..2 {
                for replica in log.cluster.replicas() {
                    log.cluster.node(replica).power_loss();
                    let offset = if replica == third { 0 } else { 6 * DAY };
                    log.cluster.node(replica).set_clock_offset(offset);
                }
                log.cluster.start_all().await;
                sleep(seconds(HOUR as u64)).await;
                log.assert_time(-20..=0, Some(6 * DAY)).await;
            }
            log.set_clocks(&others, 0).await;
            log.assert_time(-1..=0, None).await;
        });
    }
}

#[test]
fn after_an_outage_the_operators_word_sets_the_time_although_one_clock_is_behind() {
    for (wrong, offset) in (0..3).flat_map(|it| [-YEAR, -HOUR, 0].map(|offset| (it, offset))) {
        run(async {
            let log = Timed::new(3).await;
            for replica in log.cluster.replicas() {
                log.cluster.node(replica).power_loss();
                let offset = if replica == wrong { offset } else { DAY };
                log.cluster.node(replica).set_clock_offset(offset);
            }
            log.cluster.start_all().await;
            sleep(seconds(5)).await;
            let told = log.cluster.log(1);
            assert!(told.confirm_time(told.unconfirmed_time().unwrap()));
            sleep(seconds(3)).await;
            log.assert_time(DAY - 1..=DAY, None).await;
        });
    }
}

/// The monotonic clocks leap on all three, since they are one here.
#[test]
fn a_host_whose_monotonic_clock_leaps_with_its_wall_clock_does_not_advance_time() {
    for (wrong, leap) in (0..3).flat_map(|it| [60, HOUR, 40 * DAY].map(|leap| (it, leap))) {
        run(async {
            let mut log = Timed::new(3).await;
            let _load = log.cluster.load(ms(100));
            let right = log.cluster.replicas().filter(|replica| *replica != wrong);
            right.for_each(|replica| log.cluster.node(replica).set_clock_offset(-leap));
            advance(seconds(leap as u64)).await;
            log.began += seconds(leap as u64);
            sleep(seconds(15)).await;
            log.assert_time(-1..=0, None).await;
            log.cluster.check().await;
        });
    }
}

#[test]
fn after_all_replicas_have_stalled_no_command_is_dated_early_unless_it_is_known() {
    for (replicas, stall) in [1, 3].into_iter().flat_map(|it| [(it, 500), (it, HOUR)]) {
        run(async {
            let log = Timed::new(replicas).await;
            log.cluster.write(0, 1).await;
            sleep(ms(10)).await;
            advance(seconds(stall as u64)).await;
            let leader = log.cluster.log(0);
            assert_eq!(leader.unconfirmed_time().is_some(), stall == HOUR);
            let (_, dated) = loop {
                match log.cluster.propose(0, b"").await {
                    Ok(line) => break line,
                    Err(_) => sleep(ms(1)).await,
                }
            };
            if let Some(claimed) = leader.unconfirmed_time() {
                assert!(leader.confirm_time(claimed));
            }
            sleep(seconds(3)).await;
            log.assert_time(-1..=0, None).await;
            assert!(
                leader.now() - dated < 10 || leader.leaps().iter().any(|it| it.contains(&dated))
            );
        });
    }
}

#[test]
fn short_outages_and_corrections_need_no_operator_even_on_an_idle_log() {
    run(async {
        let log = Timed::new(1).await;
        for outages in 1..=3 {
            sleep(seconds(3 * HOUR as u64)).await;
            log.switch_off(outages * 240).await;
        }
        log.set_clocks(&[0], 1020).await;
        log.assert_time(1019..=1020, None).await;
        let (now, leaps) = (log.cluster.log(0).now(), log.cluster.log(0).leaps());
        assert!(leaps.iter().all(|leap| leap.end <= now - 60), "{leaps:?} at {now}");
    });
}

#[test]
fn after_a_long_outage_it_serves_and_what_it_dated_too_early_does_not_age_by_the_leap() {
    for replicas in [1, 3] {
        run(async {
            let (log, outage) = (Timed::new(replicas).await, 30 * DAY);
            let (_, old) = log.cluster.propose(0, b"").await.unwrap();
            sleep(seconds(HOUR as u64 + 10)).await;
            log.switch_off(outage).await;
            log.assert_time(-20..=0, Some(outage)).await;
            let (_, new) = log.cluster.propose(0, b"").await.unwrap();

            let last = log.cluster.log(replicas - 1);
            let claimed = last.unconfirmed_time().unwrap();
            assert!(!last.confirm_time(claimed - DAY as u32) && last.confirm_time(claimed - 60));
            sleep(seconds(3)).await;
            log.assert_time(outage - 1..=outage, None).await;
            log.switch_off(outage).await;
            for replica in log.cluster.replicas() {
                let log = log.cluster.log(replica);
                let (now, leaps) = (log.now(), log.leaps());
                assert!(leaps.iter().all(|leap| leap.start > old));
                assert!(leaps.iter().any(|leap| leap.contains(&new) && leap.contains(&(now - 60))));
            }
            sleep(seconds(60)).await;
            let (now, leaps) = (log.cluster.log(0).now(), log.cluster.log(0).leaps());
            assert!(now - 60 > new && leaps.iter().all(|leap| leap.end <= now - 60));
        });
    }
}

#[test]
fn time_runs_on_when_the_clocks_go_back_and_meets_them_if_they_are_near() {
    run(async {
        let log = Timed::new(3).await;
        log.set_clocks(&[0, 1, 2], -YEAR).await;
        sleep(seconds(100)).await;
        log.assert_time(-1..=0, None).await;
        log.set_clocks(&[0, 1, 2], -10).await;
        sleep(seconds(80) - ms(1)).await;
        log.assert_time(-6..=-4, None).await;
        sleep(seconds(200)).await;
        log.assert_time(-11..=-10, None).await;
    });
}
