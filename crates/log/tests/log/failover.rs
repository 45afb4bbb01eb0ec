//! Losing, keeping and passing on leadership.

use std::time::Duration;

use guildhall_log::Unavailable;
use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, REQUESTS, ms, seconds, until};

/// The longest time between two acknowledgements since `began`.
pub fn longest_pause(cluster: &Cluster, began: Instant) -> Duration {
    let record = cluster.record.lock();
    let times = record.acknowledged.iter().map(|(_, _, at)| *at).filter(|at| *at > began);
    let times: Vec<_> = [began].into_iter().chain(times).chain([Instant::now()]).collect();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn losing_the_leader_pauses_writes_for_under_500_ms_and_fails_no_follower() {
    let pauses = (0..300).map(|seed| {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.replicas().for_each(|r| cluster.node(r).set_disk_delay(ms(0), ms(5)));
            let _load = (seed % 3 == 0).then(|| cluster.load(ms(2)));
            if seed % 3 == 1 {
                // Long enough for the log to rest.
                sleep(ms(1000 + cluster.world.random().below(2000))).await;
            }
            sleep(ms(500 + cluster.world.random().below(100))).await;
            let began = Instant::now();
            match seed / 3 % 5 {
                0 => cluster.kill(0),
                1 => cluster.node(0).pause(),
                2 => cluster.world.isolate("r0"),
                3 => ["r1", "r2"].iter().for_each(|r| cluster.world.cut_one_way(r, "r0")),
                _ => cluster.node(0).disk().set_full(true),
            }
            let read = async {
                while began.elapsed() < seconds(1) {
                    cluster.confirm(2).await.unwrap();
                }
            };
            if seed % 2 == 0 {
                tokio::join!(cluster.write(1, 60), cluster.write(2, 60), read);
            } else {
                // The other follower has no caller to tell it that anything is wrong.
                tokio::join!(cluster.write(2, 60), read);
            }
            cluster.write(1, 1).await;
            let pause = match cluster
                .record
                .lock()
                .acknowledged
                .iter()
                .find(|(.., at)| *at > began + ms(50))
            {
                Some((.., at)) => *at - began,
                None => panic!("nothing was written"),
            };
            assert!(pause < ms(500), "seed {seed}: {pause:?}");
            assert_eq!(cluster.status(1).term, 2, "seed {seed}");
            pause
        })
    });
    let mut pauses: Vec<_> = pauses.collect();
    pauses.sort();
    println!("median {:?}, longest {:?}", pauses[150], pauses[299]);
}

#[test]
fn a_leader_whose_process_ends_is_replaced_without_waiting_for_silence() {
    let pauses = (0..100).map(|seed| {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.replicas().for_each(|r| cluster.node(r).set_disk_delay(ms(0), ms(5)));
            let _load = (seed % 2 == 0).then(|| cluster.load(ms(2)));
            sleep(ms(500 + cluster.world.random().below(2000))).await;
            let began = Instant::now();
            cluster.kill(0);
            cluster.write(1 + seed as usize / 2 % 2, 1).await;
            assert_eq!(cluster.status(1).term, 2, "seed {seed}");
            began.elapsed()
        })
    });
    let mut pauses: Vec<_> = pauses.collect();
    pauses.sort();
    println!("median {:?}, longest {:?}", pauses[50], pauses[99]);
    assert!(pauses[99] < ms(150), "{:?}", pauses[99]);
}

#[test]
fn a_cut_off_replica_turns_callers_away_and_disturbs_nobody() {
    for replica in [0, 1] {
        run(async {
            let cluster = Cluster::running(1).await;
            sleep(seconds(1)).await;
            cluster.world.isolate(&format!("r{replica}"));
            let began = Instant::now();
            let results = tokio::join!(cluster.propose(replica, b""), cluster.confirm(replica));
            assert_eq!(results, (Err(Unavailable), Err(Unavailable)));
            assert!((ms(350)..ms(470)).contains(&began.elapsed()), "{:?}", began.elapsed());
            assert!(!*cluster.log(replica).leads().borrow());
            sleep(seconds(5)).await;
            let (term, asked) = (cluster.status(2).term, Instant::now());
            assert_eq!(cluster.confirm(replica).await, Err(Unavailable));
            assert_eq!(asked.elapsed(), Duration::ZERO);
            cluster.world.heal();
            cluster.check().await;
            assert_eq!(cluster.status(replica).term, term);
        });
    }
}

#[test]
fn an_idle_log_rests_and_still_serves_at_once_and_replaces_a_lost_leader() {
    run(async {
        let cluster = Cluster::running(1).await;
        sleep(seconds(2)).await;
        let before = REQUESTS.get();
        sleep(seconds(60)).await;
        assert!(REQUESTS.get() - before <= 2 * 61, "{}", REQUESTS.get() - before);
        for replica in (0..3).cycle().take(30) {
            sleep(ms(1000 + cluster.world.random().below(3000))).await;
            assert!(*cluster.log(0).leads().borrow() && cluster.status(replica).available);
            let began = Instant::now();
            match cluster.world.random().below(2) {
                0 => cluster.write(replica, 1).await,
                _ => cluster.confirm(replica).await.unwrap(),
            }
            assert!(began.elapsed() <= ms(10), "{:?}", began.elapsed());
        }
        for follower in [1, 2] {
            sleep(seconds(3)).await;
            cluster.start(follower).await;
        }
        sleep(seconds(3)).await;
        assert_eq!(cluster.status(1).term, 1);
        cluster.world.isolate("r0");
        sleep(ms(1400)).await;
        assert!(!*cluster.log(0).leads().borrow() && *cluster.log(1).leads().borrow());
    });
}

#[test]
fn slow_followers_and_disks_that_are_all_slow_cause_no_election() {
    for (seed, slow) in (1..3).flat_map(|seed| [1..2, 1..3, 0..3].map(|slow| (seed, slow))) {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.set_checkpoint_every(5);
            slow.for_each(|replica| cluster.node(replica).set_disk_delay(ms(100), ms(900)));
            let _load = cluster.load(ms(10));
            for replica in (0..3).cycle().take(20) {
                cluster.write(replica, 1).await;
            }
            assert!(cluster.replicas().all(|replica| cluster.status(replica).term == 1));
        });
    }
}

#[test]
fn an_election_ends_even_if_every_sync_is_slow() {
    for seed in 0..10 {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.replicas().for_each(|r| cluster.node(r).set_disk_delay(ms(300), ms(600)));
            cluster.kill(0);
            cluster.leader().await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_rolling_restart_hardly_pauses_writes_and_ends_with_the_preferred_leader() {
    for seed in 0..5 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let (_load, began) = (cluster.load(ms(5)), Instant::now());
            sleep(ms(200)).await;
            for replica in cluster.replicas() {
                cluster.log(replica).step_down().await;
                assert!(!*cluster.log(replica).leads().borrow());
                cluster.log(replica).shutdown().await;
                cluster.start(replica).await;
                until("service", || cluster.status(replica).available).await;
                sleep(ms(200)).await;
            }
            until("the preferred leader", || *cluster.log(0).leads().borrow()).await;
            assert!(
                longest_pause(&cluster, began) < ms(50),
                "{:?}",
                longest_pause(&cluster, began)
            );
            cluster.check().await;
        });
    }
}

#[test]
fn a_hand_over_to_a_replica_that_just_died_ends_in_an_election() {
    for successors in [vec![1], vec![2], vec![1, 2]] {
        run(async {
            let cluster = Cluster::running(1).await;
            sleep(seconds(1)).await;
            successors.iter().for_each(|replica| cluster.node(*replica).pause());
            cluster.log(0).step_down().await;
            cluster.node(1).resume();
            cluster.node(2).resume();
            cluster.check().await;
        });
    }
}

#[test]
fn writes_go_on_between_two_replicas_that_cannot_see_each_other() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.cut("r0", "r1");
        let (_load, began) = (cluster.load(ms(5)), Instant::now());
        sleep(seconds(15)).await;
        assert!(longest_pause(&cluster, began) < ms(50));
        assert_eq!(cluster.status(2).term, 1);
    });
}

/// Makes every timer and message late by 300 ms, again and again.
async fn starve(span: Duration) {
    let began = Instant::now();
    while began.elapsed() < span {
        tokio::time::advance(ms(300)).await;
        for _ in 0..200 {
            tokio::task::yield_now().await;
        }
    }
}

#[test]
fn starved_replicas_go_on_serving_under_one_leader_and_afterwards_replace_one_as_quickly() {
    for seed in 0..20 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(50));
            starve(seconds(10)).await;
            let term = cluster.status(1).term;
            tokio::join!(starve(seconds(60)), cluster.write(1, 10));
            assert_eq!(cluster.status(1).term, term, "seed {seed}");

            sleep(seconds(20)).await;
            let took = cluster.time_failover().await;
            assert!(took < ms(500), "seed {seed}: {took:?}");
        });
    }
}

#[test]
fn a_leader_that_stops_just_after_being_starved_still_hands_over() {
    for seed in 0..5 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(50));
            starve(seconds(10)).await;
            sleep(seconds(1)).await;
            let (leader, began) = (cluster.leader().await, Instant::now());
            cluster.log(leader).step_down().await;
            cluster.log(leader).shutdown().await;
            cluster.write((leader + 1) % 3, 1).await;
            assert!(began.elapsed() < ms(150), "seed {seed}: {:?}", began.elapsed());
        });
    }
}

#[test]
fn a_leader_that_cannot_hear_does_not_put_off_the_election_with_late_writes() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.write(0, 1).await;
        sleep(ms(10)).await;
        ["r1", "r2"].iter().for_each(|r| cluster.world.cut_one_way(r, "r0"));
        let began = Instant::now();
        let write_after = async |wait| {
            sleep(wait).await;
            let _ = cluster.propose(0, b"").await;
        };
        let elected = async {
            until("a new leader", || cluster.status(1).term > 1).await;
            began.elapsed()
        };
        let (.., took) = tokio::join!(write_after(ms(170)), write_after(ms(400)), elected);
        assert!(took < ms(500), "{took:?}");
    });
}

#[test]
fn followers_whose_trials_cross_do_not_split_the_vote() {
    for seed in 0..20 {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.world.set_delay(ms(2), ms(2));
            cluster.write(1, 1).await;
            cluster.world.isolate("r1");
            cluster.kill(0);
            sleep(ms(1000 + cluster.world.random().below(1000))).await;
            cluster.world.heal();
            assert_eq!((cluster.leader().await, cluster.status(1).term), (1, 2), "seed {seed}");
        });
    }
}
