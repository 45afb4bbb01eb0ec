//! With voters voted out, a command is still on two disks, and in two zones.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_host::{Handler, Incoming, Response};
use guildhall_log::{Doubt, Phase};
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};
use crate::histories::{image, start_on, used};
use crate::members::{assert_serves_within, until_voters, voters};

/// A voter in the zone of each letter.
async fn zoned(seed: u64, zones: &'static str) -> Arc<Cluster> {
    let cluster = Cluster::new(seed, zones.len(), 0);
    *cluster.zones.lock() = zones;
    cluster.command_sets.lock().fill(3);
    cluster.start_all().await;
    cluster.check().await;
    assert_eq!(cluster.log(0).switch_on(3).await, Ok(true));
    cluster.until_all_vote().await;
    cluster
}

/// K2400
#[test]
fn the_last_voter_takes_no_command_until_a_second_has_caught_up() {
    for seed in 0..4 {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.kill(2);
            until_voters(&cluster, 0, &[0, 1]).await;
            cluster.kill(1);
            cluster.log(0).give_up(BTreeSet::from([1]));
            until_voters(&cluster, 0, &[0]).await;
            let time = cluster.log(0).now();
            cluster.node(0).set_clock_offset(500);
            sleep(seconds(5)).await;
            assert!(cluster.propose(0, b"").await.is_err(), "one disk has acknowledged a command");
            assert!(cluster.log(0).now() < time + 100, "one clock has moved the time");
            cluster.node(0).set_clock_offset(0);

            cluster.addresses.lock().push("r3".into());
            cluster.start(3).await;
            assert!(crate::members::arrange(&cluster, 0, &[0, 2, 3], &[]).await);
            assert_serves_within(&cluster, 0, 5000).await;
            assert_eq!(voters(&cluster, 0), [0, 3]);
            cluster.check().await;
        });
    }
}

/// K2401
#[test]
fn five_voters_that_stop_in_turn_lose_nothing_with_any_zone() {
    for seed in 0..40 {
        run(async {
            let cluster = zoned(seed, "aabbc").await;
            let (load, mut left) = (cluster.load(ms(20)), Vec::from_iter(cluster.replicas()));
            let mut last = 0;
            while !left.is_empty() {
                sleep(ms([300, 1500][seed as usize % 2])).await;
                last = left.remove(cluster.world.random().below(left.len() as u64) as usize);
                cluster.kill(last);
            }
            drop(load);
            let lost = BTreeSet::from_iter(cluster.replicas().filter(|it| it / 2 == last / 2));
            *cluster.is_attended.lock() = false;
            for replica in cluster.replicas().filter(|it| !lost.contains(it)) {
                cluster.start(replica).await;
                cluster.log(replica).give_up(lost.clone());
            }
            assert_eq!(cluster.violations().await, Vec::<String>::new(), "seed {seed}");
        });
    }
}

#[test]
fn five_go_on_through_a_zone_and_one_more_and_in_one_zone_only_on_the_operators_word() {
    for seed in 0..6 {
        run(async {
            let cluster = zoned(seed, "aabbc").await;
            [0, 1].into_iter().for_each(|it| cluster.kill(it));
            until_voters(&cluster, 4, &[2, 3, 4]).await;
            cluster.kill(2 + seed as usize % 2);
            assert_serves_within(&cluster, 4, 1000).await;
            cluster.start(2 + seed as usize % 2).await;
            sleep(seconds(5)).await;
            until_voters(&cluster, 2, &[2, 3, 4]).await;

            cluster.kill(4);
            sleep(seconds(5)).await;
            for replica in [2, 3] {
                assert!(cluster.propose(replica, b"").await.is_err(), "seed {seed}");
            }
            [2, 3].into_iter().for_each(|it| cluster.log(it).give_up(BTreeSet::from([0, 1, 4])));
            cluster.check().await;
        });
    }
}

#[test]
fn a_cut_between_two_zones_votes_nobody_out_so_either_may_then_be_lost() {
    for (seed, zones) in (0..4).flat_map(|seed| [(seed, "aabbc"), (seed, "abc")]) {
        run(async {
            let cluster = zoned(seed, zones).await;
            let (_load, last) = ((seed < 2).then(|| cluster.load(ms(50))), zones.len() - 1);
            let of = |zone| Vec::from_iter(zones.match_indices(zone).map(|it| it.0));
            for (near, far) in of('a').iter().flat_map(|a| of('b').into_iter().map(move |b| (a, b)))
            {
                cluster.world.cut(&format!("r{near}"), &format!("r{far}"));
            }
            sleep(seconds(20)).await;
            assert_eq!(voters(&cluster, last).len(), zones.len(), "seed {seed}");
            of(['a', 'b'][seed as usize % 2]).into_iter().for_each(|it| cluster.kill(it));
            assert_serves_within(&cluster, last, 2000).await;
        });
    }
}

/// K2416
#[test]
fn voters_that_have_yet_to_be_spread_over_zones_go_on_without_any_one_of_them() {
    run(async {
        let cluster = zoned(1, "aab").await;
        *cluster.zones.lock() = "aabc";
        cluster.addresses.lock().push("r3".into());
        assert!(crate::members::arrange(&cluster, 0, &[0, 2, 3], &[]).await);
        cluster.kill(2);
        assert_serves_within(&cluster, 0, 1000).await;
    });
}

struct Deaf;

impl Handler for Deaf {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        Box::pin(futures::stream::pending())
    }
}

/// K2417
#[test]
fn a_voter_that_calls_the_others_and_cannot_be_called_is_voted_out() {
    for zones in ["abc", "aabbc"] {
        run(async {
            let cluster = zoned(1, zones).await;
            cluster.node(2).serve(Arc::new(Deaf));
            until("its removal", || !voters(&cluster, 0).contains(&2)).await;
        });
    }
}

/// K2417
#[test]
fn a_voter_that_waits_at_its_gate_does_not_keep_its_dead_neighbour_voting() {
    for seed in 0..4 {
        run(async {
            let cluster = zoned(seed, "aabbc").await;
            [2, 3].into_iter().for_each(|it| cluster.node(it).pause());
            sleep(ms(500)).await;
            cluster.node(2).resume();
            cluster.start(2).await;
            until_voters(&cluster, 0, &[0, 1, 2, 4]).await;
        });
    }
}

/// K2402
#[test]
fn an_old_disk_of_one_of_the_last_two_voters_is_a_loss_beside_two_empty_ones() {
    for (seed, delay_s) in (0..4).flat_map(|seed| [(seed, 0), (seed, 10)]) {
        run(async {
            let cluster = used(seed).await;
            cluster.kill(2);
            until_voters(&cluster, 0, &[0, 1]).await;
            sleep(seconds(1)).await;
            let old = image(&cluster, 0);
            cluster.write(0, 3).await;
            cluster.replicas().for_each(|replica| cluster.kill(replica));
            [1, 2].into_iter().for_each(|replica| cluster.node(replica).disk().wipe());
            *cluster.is_attended.lock() = false;
            start_on(&cluster, 0, &old).await;
            cluster.start(1).await;
            sleep(seconds(delay_s)).await;
            cluster.start(2).await;
            sleep(seconds(5)).await;
            assert_eq!(cluster.status(0).phase, Phase::Empty { replicas: vec![1, 2] });

            cluster.record.lock().expects_loss = true;
            cluster.record.lock().forget_after(5);
            cluster.log(seed as usize % 3).settle(Doubt::Loss);
            until("the word", || cluster.status(0).phase == Phase::Ready).await;
            cluster.check().await;
        });
    }
}
