//! Voters that come and go, by themselves and on the operator's word.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_log::planted::{self, Fault};
use guildhall_log::{Config, Doubt, Duty, Phase, Plan};
use guildhall_testhost::{Image, run};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, ms, seconds, until, within};

pub async fn running(seed: u64, replicas: usize, learners: &[usize]) -> Arc<Cluster> {
    let cluster = Cluster::new(seed, replicas, 0);
    cluster.learners.lock().extend(learners);
    cluster.start_all().await;
    cluster.check().await;
    cluster
}

pub fn voters(cluster: &Cluster, replica: usize) -> Vec<usize> {
    cluster.log(replica).committed_membership().voters.iter().copied().collect()
}

pub async fn until_voters(cluster: &Cluster, replica: usize, expected: &[usize]) {
    until(&format!("voters {expected:?}"), || voters(cluster, replica) == expected).await;
}

/// Records a plan through `replica`. Whoever is in neither list is to leave.
pub async fn arrange(
    cluster: &Cluster,
    replica: usize,
    voters: &[usize],
    learners: &[usize],
) -> bool {
    let Some(log) = cluster.process(replica).map(|it| it.log) else { return false };
    let mut members = cluster.config(replica).members;
    members.retain(|number, member| {
        member.duty = if voters.contains(number) { Duty::Voter } else { Duty::Learner };
        voters.contains(number) || learners.contains(number)
    });
    let revision = log.committed_membership().revision + 1;
    log.arrange(Plan { revision, members }).await.is_ok()
}

pub async fn assert_serves_within(cluster: &Cluster, replica: usize, limit_ms: u64) {
    let began = Instant::now();
    while cluster.propose(replica, b"").await.is_err() {
        assert!(began.elapsed() < ms(limit_ms), "{:?}", cluster.status(replica));
        sleep(ms(5)).await;
    }
    assert!(began.elapsed() < ms(limit_ms), "{:?}", began.elapsed());
}

#[test]
fn with_one_of_three_dark_another_restarts_and_serves_whatever_its_disk() {
    for seed in 0..27 {
        run(async {
            let (cluster, dark) = (running(seed, 3, &[]).await, seed as usize % 3);
            let (other, third) = ((dark + 1) % 3, (dark + 2) % 3);
            let old = cluster.node(other).disk().image();
            cluster.node(dark).pause();
            sleep(seconds(6)).await;
            cluster.write(other, 3).await;
            cluster.kill(other);
            match seed / 3 % 3 {
                0 => cluster.node(other).disk().restore(&old),
                1 => cluster.node(other).disk().restore(&Image::default()),
                _ => cluster.start(third).await,
            }
            cluster.start(other).await;
            assert_serves_within(&cluster, other, 1000).await;
            cluster.node(dark).resume();
            until_voters(&cluster, dark, &[0, 1, 2]).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_process_that_ends_is_voted_out_at_once_even_at_rest() {
    for seed in 0..9 {
        run(async {
            let (cluster, dead) = (running(seed, 3, &[]).await, seed as usize % 3);
            sleep(ms(6000 + 111 * seed)).await;
            cluster.kill(dead);
            within(ms(300), "the vote", || voters(&cluster, (dead + 1) % 3).len() == 2).await;
        });
    }
}

#[test]
fn a_leader_votes_the_silent_out_before_it_hands_the_log_back() {
    for lead_ms in (0..3000).step_by(500) {
        run(async {
            let cluster = running(lead_ms, 5, &[]).await;
            let _load = cluster.load(ms(200));
            cluster.kill(0);
            sleep(seconds(2)).await;
            cluster.start(0).await;
            until_voters(&cluster, 2, &[0, 1, 2, 3, 4]).await;
            sleep(ms(lead_ms)).await;
            [3, 4].into_iter().for_each(|dark| cluster.node(dark).pause());
            sleep(ms(3500)).await;
            assert_eq!(voters(&cluster, 2), [0, 1, 2], "after {lead_ms} ms");
            until("the first in line to lead", || cluster.status(2).leader == Some(0)).await;
        });
    }
}

#[test]
fn five_lose_two_and_a_restart_of_their_leader_is_only_an_election() {
    for seed in 0..10 {
        run(async {
            let cluster = running(seed, 5, &[]).await;
            let _load = cluster.load(ms(200));
            let dark = [seed as usize % 5, (seed as usize + 1 + seed as usize / 5) % 5];
            dark.iter().for_each(|it| cluster.node(*it).pause());
            let lit = Vec::from_iter((0..5).filter(|it| !dark.contains(it)));
            assert_serves_within(&cluster, lit[0], 800).await;
            sleep(seconds(20)).await;
            assert_eq!(voters(&cluster, lit[0]), lit);
            let leader = cluster.status(lit[0]).leader.unwrap();
            cluster.node(leader).power_loss();
            cluster.start(leader).await;
            assert_serves_within(&cluster, *lit.iter().find(|it| **it != leader).unwrap(), 500)
                .await;
            assert_serves_within(&cluster, leader, 1000).await;
            dark.iter().for_each(|it| cluster.node(*it).resume());
            until_voters(&cluster, 0, &[0, 1, 2, 3, 4]).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_planned_stop_just_after_a_fellow_fell_silent_first_has_that_voted_out() {
    for (seed, stopping) in (0..4).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        run(async {
            let cluster = running(seed, 3, &[]).await;
            sleep(seconds(seed * 2)).await;
            cluster.node(2).pause();
            cluster.log(stopping).prepare_stop().await;
            cluster.log(stopping).shutdown().await;
            cluster.start(stopping).await;
            assert_serves_within(&cluster, stopping, 1000).await;
        });
    }
}

#[test]
fn a_pause_or_a_slow_network_that_all_share_votes_nobody_out() {
    for seed in 0..10 {
        run(async {
            let cluster = running(seed, [3, 5][seed as usize % 2], &[]).await;
            let _load = cluster.load(ms(50));
            let is_whole = || cluster.replicas().eq(cluster.log(0).membership().voters);
            let faults = async {
                tokio::time::advance(seconds(20)).await;
                sleep(seconds(2)).await;
                cluster
                    .replicas()
                    .for_each(|it| cluster.world.set_queue(&format!("r{it}"), ms(400)));
                sleep(seconds(30)).await;
            };
            tokio::select! {
                () = faults => {}
                () = within(seconds(100), "ever", || !is_whole()) => panic!("seed {seed}"),
            }
        });
    }
}

#[test]
fn learners_serve_reads_and_writes_and_count_for_nothing() {
    run(async {
        let cluster = running(1, 5, &[3, 4]).await;
        assert_eq!(voters(&cluster, 4), [0, 1, 2]);
        let load = cluster.load(ms(5));
        cluster.write(3, 50).await;
        drop(load);
        for (near, far) in ["r0", "r3", "r4"].iter().flat_map(|it| [(it, "r1"), (it, "r2")]) {
            cluster.world.cut(near, far);
        }
        assert_serves_within(&cluster, 1, 1000).await;
        assert!(cluster.confirm(3).await.is_err() && cluster.propose(4, b"").await.is_err());
        cluster.world.heal();
        cluster.check().await;
    });
}

#[test]
fn a_log_grows_from_one_to_five_and_moves_to_other_replicas_under_load() {
    for seed in 0..6 {
        run(async {
            let cluster = running(seed, 1, &[]).await;
            cluster.set_checkpoint_every([5, 1000][seed as usize % 2]);
            cluster.write(0, 20).await;
            let load = cluster.load(ms(10));
            cluster.addresses.lock().extend((1..7).map(|it| format!("r{it}").into()));
            for replica in 1..7 {
                cluster.start(replica).await;
            }
            sleep(seconds(7)).await;
            assert_eq!(cluster.status(1).phase, Phase::Outside);
            let began = Instant::now();
            for plan in [&[0, 1, 2][..], &[0, 1, 2, 3, 4], &[0, 2, 3, 4, 5], &[4, 5, 6]] {
                assert!(arrange(&cluster, 0, plan, &[0]).await);
                until_voters(&cluster, 0, plan).await;
            }
            let pause = crate::failover::longest_pause(&cluster, began);
            assert!(pause < ms(100), "seed {seed}: {pause:?}");
            drop(load);
            assert!(arrange(&cluster, 4, &[4, 5, 6], &[]).await);
            until("the rest to go", || cluster.status(4).members.len() == 3).await;
            (0..7).for_each(|replica| cluster.kill(replica));
            for replica in 4..7 {
                cluster.start(replica).await;
            }
            cluster.check().await;
        });
    }
}

#[test]
fn a_plan_that_comes_before_the_first_leader_has_recorded_any_is_carried_out() {
    for seed in 0..6 {
        run(async {
            let cluster = Cluster::new(seed, 3, 0);
            cluster.start_all().await;
            cluster.addresses.lock().push("r3".into());
            let mut members = cluster.config(0).members;
            members.remove(&1);
            let plan = Plan { revision: 1, members: members.clone() };
            while cluster.log(0).arrange(plan.clone()).await.is_err() {
                sleep(ms(1)).await;
            }
            // As an operator writes it, the newcomer's config lacks the voter that it replaces.
            cluster.start_with(Config { members, ..cluster.config(3) }).await.unwrap();
            until_voters(&cluster, 0, &[0, 2, 3]).await;
        });
    }
}

#[test]
fn a_sole_voters_disk_from_before_the_growth_neither_serves_alone_nor_is_a_loss() {
    run(async {
        let cluster = running(1, 1, &[]).await;
        sleep(seconds(1)).await;
        let lone = cluster.node(0).disk().image().copied();
        cluster.addresses.lock().extend(["r1".into(), "r2".into()]);
        cluster.start_all().await;
        cluster.until_all_vote().await;
        cluster.write(1, 3).await;
        cluster.kill(0);
        cluster.node(0).disk().restore(&lone);
        cluster.world.isolate("r0");
        cluster.start(0).await;
        sleep(seconds(10)).await;
        assert!(cluster.confirm(0).await.is_err());
        cluster.world.heal();
        cluster.check().await;
    });
}

#[test]
fn if_one_of_the_last_two_is_lost_the_log_goes_on_once_the_operator_says_so() {
    for seed in 0..12 {
        run(async {
            let cluster = running(seed, 3, &[]).await;
            let (lost, kept) = (seed as usize % 2, 1 - seed as usize % 2);
            cluster.kill(2);
            until_voters(&cluster, kept, &[0, 1]).await;
            cluster.write(lost, 5).await;
            cluster.kill(lost);
            if seed / 2 % 2 == 0 {
                cluster.start(kept).await;
            }
            if seed / 4 > 0 {
                cluster.start(2).await;
            }
            sleep(seconds(seed % 3 * 5)).await;
            assert!(cluster.propose(kept, b"").await.is_err());
            cluster.log(kept).give_up(BTreeSet::from([lost]));
            if seed / 4 == 0 {
                sleep(seconds(5)).await;
                assert!(cluster.propose(kept, b"").await.is_err());
                cluster.start(2).await;
            }
            assert_serves_within(&cluster, kept, 5000).await;
            assert!(voters(&cluster, kept).contains(&2));
            cluster.check().await;
            // The word was wrong, and it comes back.
            cluster.start(lost).await;
            until_voters(&cluster, lost, &[0, 1, 2]).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_replica_that_missed_a_move_does_not_overrule_a_newcomer_with_more() {
    for seed in 0..4 {
        run(async {
            let cluster = running(seed, 3, &[]).await;
            cluster.until_all_vote().await;
            cluster.kill(2);
            cluster.addresses.lock().push("r3".into());
            cluster.start(3).await;
            assert!(arrange(&cluster, 0, &[0, 2, 3], &[]).await);
            until_voters(&cluster, 0, &[0, 1, 3]).await;
            cluster.kill(1);
            until_voters(&cluster, 3, &[0, 3]).await;
            cluster.write(0, 5).await;
            cluster.kill(0);
            cluster.start(2).await;
            for replica in [2, 3] {
                cluster.log(replica).give_up(BTreeSet::from([0, 1]));
                sleep(seconds(5)).await;
            }
            cluster.check().await;
        });
    }
}

#[test]
fn replicas_that_are_given_up_and_answer_all_the_same_count() {
    run(async {
        let cluster = running(1, 3, &[]).await;
        cluster.write(1, 3).await;
        cluster.replicas().for_each(|replica| cluster.kill(replica));
        cluster.start_all().await;
        cluster.log(0).give_up(BTreeSet::from([1, 2]));
        cluster.check().await;
    });
}

#[test]
fn if_all_voters_lose_their_disks_the_log_goes_on_from_a_learners_and_records_the_loss() {
    for seed in 0..8 {
        run(async {
            let cluster = running(seed, 4, &[3]).await;
            cluster.write(3, 5).await;
            *cluster.is_attended.lock() = false;
            cluster.record.lock().expects_loss = true;
            (0..3).for_each(|replica| cluster.kill(replica));
            for replica in 0..3 + seed as usize % 2 {
                (replica < 3).then(|| cluster.node(replica).disk().wipe());
                cluster.start(replica).await;
            }
            sleep(seconds(10)).await;
            assert_eq!(cluster.status(0).phase.doubt(), Some(Doubt::Loss));
            cluster.replicas().for_each(|replica| cluster.log(replica).settle(Doubt::Loss));
            cluster.check().await;
            until_voters(&cluster, 0, &[0, 1, 2]).await;
        });
    }
}

#[test]
fn a_set_of_commands_counts_once_every_member_has_it_and_no_longer_after_a_rollback() {
    run(async {
        let cluster = running(1, 4, &[3]).await;
        for (replica, own, common) in [(0, 2, 1), (1, 2, 1), (2, 2, 1), (3, 2, 2), (1, 1, 1)] {
            cluster.command_sets.lock()[replica] = own;
            cluster.start(replica).await;
            sleep(seconds(2)).await;
            assert_eq!(cluster.log(2).committed_membership().command_set(), common);
        }
    });
}

#[test]
fn a_set_of_commands_is_switched_on_only_once_every_member_answers_that_it_has_it() {
    run(async {
        let cluster = running(1, 4, &[3]).await;
        for replica in 0..4 {
            assert_eq!(cluster.log(1).switch_on(2).await, Ok(false));
            run_with(&cluster, replica, 2).await;
        }
        cluster.kill(3);
        assert_eq!(cluster.log(1).switch_on(2).await, Ok(false));
        run_with(&cluster, 3, 1).await;
        run_with(&cluster, 3, 2).await;
        assert_eq!(cluster.log(1).switch_on(3).await, Ok(false));
        assert_eq!(cluster.log(1).switch_on(2).await, Ok(true));
        sleep(seconds(2)).await;
        for replica in [0, 3] {
            assert_eq!(cluster.log(replica).committed_membership().switched_on, 2);
            cluster.command_sets.lock()[replica] = 1;
            let refusal = cluster.try_start(replica).await.unwrap_err().to_string();
            assert!(refusal.contains("run the newer release"), "{refusal}");
            run_with(&cluster, replica, 2).await;
        }
        cluster.check().await;
    });
}

async fn run_with(cluster: &Cluster, replica: usize, command_set: u32) {
    cluster.command_sets.lock()[replica] = command_set;
    cluster.start(replica).await;
    sleep(seconds(2)).await;
}

#[test]
fn an_older_release_on_an_empty_disk_stops_before_any_later_command() {
    // With frequent checkpoints it is sent a state, and otherwise the entries.
    for checkpoint_every in [1_000_000, 5] {
        run(async {
            let cluster = running(1, 3, &[]).await;
            cluster.set_checkpoint_every(checkpoint_every);
            for replica in 0..3 {
                run_with(&cluster, replica, 2).await;
            }
            assert_eq!(cluster.log(0).switch_on(2).await, Ok(true));
            let earlier = cluster.lines(0).len();
            cluster.kill(2);
            cluster.write(0, 100).await;
            sleep(seconds(60)).await;
            cluster.node(2).disk().wipe();
            run_with(&cluster, 2, 1).await;
            let failure =
                tokio::time::timeout(seconds(30), cluster.log(2).failure()).await.unwrap();
            assert!(failure.contains("run the newer release"), "{failure}");
            assert!(cluster.lines(2).len() <= earlier);
            cluster.write(0, 1).await;
            run_with(&cluster, 2, 2).await;
            cluster.check().await;
        });
    }
}

/// The story holds as it is, and loses a command once the rule is taken away. Raft may notice, and stop.
fn assert_needed<F: Future<Output = Arc<Cluster>>>(fault: Fault, story: impl Fn() -> F) {
    let violations = async || {
        let cluster = story().await;
        for replica in cluster.replicas().cycle().take(20) {
            let _ = (timeout(ms(300), cluster.propose(replica, b"")).await, sleep(ms(100)).await);
        }
        cluster.world.heal();
        cluster.violations().await.join("\n")
    };
    assert_eq!(run(violations()), "");
    planted::set(Some(fault));
    let found = run(violations());
    assert!(found.contains("lost") || found.contains("Stopped"), "{found}");
}

async fn until_just(holds: impl Fn() -> bool) {
    timeout(seconds(30), async {
        while !holds() {
            sleep(ms(1)).await;
        }
    })
    .await
    .unwrap();
}

#[test]
fn a_start_asks_a_voter_whose_removal_is_not_committed() {
    assert_needed(Fault::AskNewestVoters, async || {
        let cluster = running(1, 3, &[]).await;
        cluster.world.set_delay(ms(5), ms(5));
        cluster.world.cut("r0", "r2");
        until_just(|| cluster.log(0).membership().voters.len() == 2).await;
        cluster.world.cut("r0", "r1");
        assert_serves_within(&cluster, 1, 2000).await;
        cluster.kill(1);
        cluster.node(1).disk().wipe();
        cluster.world.heal();
        cluster.world.isolate("r2");
        cluster.start(1).await;
        cluster
    });
}

#[test]
fn a_start_asks_a_learner_that_is_joining() {
    assert_needed(Fault::AskNoJoiner, async || {
        let cluster = running(1, 3, &[]).await;
        cluster.kill(2);
        until_voters(&cluster, 1, &[0, 1]).await;
        cluster.world.set_delay(ms(5), ms(5));
        cluster.start(2).await;
        until_just(|| cluster.log(1).membership().joining.contains(&2)).await;
        ["r0", "r2"].into_iter().for_each(|it| cluster.world.cut_one_way(it, "r1"));
        until_voters(&cluster, 0, &[0, 1, 2]).await;
        cluster.write(0, 3).await;
        // What is held up on the way must not arrive after all.
        cluster.kill(0);
        cluster.start(1).await;
        cluster.node(0).disk().wipe();
        cluster.world.heal();
        cluster.world.isolate("r2");
        cluster.start(0).await;
        cluster
    });
}

#[test]
fn a_follower_of_five_does_not_commit_by_its_own_disk_and_its_leaders() {
    assert_needed(Fault::CommitByTwo, async || {
        let cluster = running(1, 5, &[]).await;
        for far in ["r2", "r3", "r4"] {
            ["r0", "r1"].into_iter().for_each(|near| cluster.world.cut(near, far));
        }
        let _ = timeout(ms(200), cluster.propose(1, b"")).await;
        assert_serves_within(&cluster, 2, 2000).await;
        (0..2).for_each(|replica| cluster.kill(replica));
        cluster
    });
}
