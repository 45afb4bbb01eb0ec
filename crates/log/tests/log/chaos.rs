//! Random faults under load. `SEEDS=100..5000` runs other seeds.

use std::cell::Cell;
use std::sync::Arc;

use guildhall_log::{Phase, REPLICAS_MAX};
use guildhall_testhost::{Image, WriteFault, run};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, ms};
use crate::members::arrange;

struct Chaos {
    cluster: Arc<Cluster>,
    backups: [Image; REPLICAS_MAX],
    /// The replica whose disk was lost, until it has caught up. The promise covers one at a time.
    amnesiac: Option<usize>,
}

impl Chaos {
    async fn step(&mut self) {
        let cluster = self.cluster.clone();
        let below = |bound: u64| cluster.world.random().below(bound);
        let is_ready = |replica: usize| {
            cluster.process(replica).is_some_and(|p| p.log.status().phase == Phase::Ready)
        };
        self.amnesiac = self.amnesiac.filter(|replica| !is_ready(*replica));
        let count = cluster.replicas().len();
        let replica = below(count as u64) as usize;
        let other = cluster.node((replica + 1 + below(count as u64 - 1) as usize) % count);
        let node = cluster.node(replica);
        match below(if count > 3 { 26 } else { 22 }) {
            0 => cluster.kill(replica),
            1 | 2 => {
                node.power_loss();
                cluster.start(replica).await;
            }
            3 => node.pause(),
            4 => cluster.world.isolate(node.address()),
            5 => cluster.world.cut_one_way(node.address(), other.address()),
            6 => cluster.world.cut(node.address(), other.address()),
            7 => node.disk().set_full(true),
            8 => {
                let fault = [WriteFault::Lost, WriteFault::Kept][below(2) as usize];
                node.disk().fail_writes(fault, below(30), 1 + below(4));
            }
            9 => node.set_disk_delay(ms(0), ms(below(80))),
            10 => cluster.world.set_delay(ms(0), ms(below(30))),
            11 | 12 => self.backups[replica] = node.disk().image(),
            13..=15 if self.amnesiac.is_none_or(|amnesiac| amnesiac == replica) => {
                self.lose_disk(replica).await;
            }
            16 => {
                if let Some(process) = cluster.process(replica) {
                    process.log.step_down().await;
                }
            }
            17 if below(3) == 0 => {
                cluster.replicas().for_each(|replica| cluster.node(replica).power_loss());
                cluster.start_all().await;
            }
            22.. => {
                let mut all = Vec::from_iter(cluster.replicas());
                all.sort_by_cached_key(|_| below(1000));
                let (voters, others) = all.split_at([3, 5][below(2) as usize]);
                let learners = &others[below(others.len() as u64 + 1) as usize..];
                let _ = timeout(ms(200), arrange(&cluster, replica, voters, learners)).await;
            }
            _ => self.mend().await,
        }
        let pause_ms_max = [10, 300, 1500][below(3) as usize];
        sleep(ms(below(pause_ms_max))).await;
    }

    async fn lose_disk(&mut self, replica: usize) {
        let (node, random) = (self.cluster.node(replica), self.cluster.world.random());
        self.cluster.kill(replica);
        let mut image = node.disk().image();
        let logs = image
            .files
            .iter_mut()
            .filter(|(path, bytes)| path.starts_with("/log") && !bytes.is_empty());
        let mut files: Vec<_> = logs.map(|(_, bytes)| bytes).collect();
        let chosen = random.below(files.len() as u64) as usize;
        match (random.below(4), files.get_mut(chosen)) {
            (0, Some(bytes)) => {
                let at = random.below(bytes.len() as u64) as usize;
                bytes[at] ^= 1 << random.below(8);
            }
            (1, Some(bytes)) => bytes.truncate(random.below(bytes.len() as u64) as usize),
            (2, _) => image = self.backups[replica].clone(),
            _ => image = Image::default(),
        }
        node.disk().restore(&image);
        self.amnesiac = Some(replica);
        self.cluster.start(replica).await;
    }

    async fn mend(&self) {
        self.cluster.world.heal();
        self.cluster.world.set_delay(ms(0), ms(2));
        for replica in self.cluster.replicas() {
            let node = self.cluster.node(replica);
            node.resume();
            node.disk().mend();
            node.set_disk_delay(ms(0), ms(1));
            if self.cluster.process(replica).is_none() {
                self.cluster.start(replica).await;
            }
        }
    }
}

/// What went wrong, and a fingerprint of the run.
pub fn campaign(seed: u64) -> (Vec<String>, (usize, u32)) {
    campaign_of(3, seed)
}

/// With more than three `replicas`, the operator changes the plan too.
fn campaign_of(replicas: usize, seed: u64) -> (Vec<String>, (usize, u32)) {
    run(async {
        let cluster = Cluster::new(seed, replicas, seed as u8 % 3);
        cluster.learners.lock().extend([3, 5][seed as usize % 2]..replicas);
        cluster.set_checkpoint_every([10, 100, 100_000][(seed / 3 % 3) as usize]);
        cluster.start_all().await;
        // The slow load lets the log rest between calls.
        let load = cluster.load(ms(if seed % 4 == 3 { 2500 } else { 25 }));
        let mut chaos = Chaos { cluster, backups: Default::default(), amnesiac: None };
        for _ in 0..80 {
            chaos.step().await;
        }
        chaos.mend().await;
        drop(load);
        // All become members again, so that each is checked.
        for replica in chaos.cluster.replicas().cycle().take(if replicas > 3 { 600 } else { 0 }) {
            if arrange(&chaos.cluster, replica, &[0, 1, 2, 3, 4], &[5]).await {
                break;
            }
            sleep(ms(100)).await;
        }
        let violations = chaos.cluster.violations().await;
        let lines = chaos.cluster.lines(0);
        (violations, (lines.len(), crc32fast::hash(&bcs::to_bytes(&lines).unwrap())))
    })
}

#[test]
fn no_acknowledged_command_is_lost_and_no_read_is_stale() {
    sweep(3, "0..18");
}

#[test]
fn nor_while_voters_are_added_removed_and_moved() {
    sweep(6, "0..8");
}

fn sweep(replicas: usize, seeds: &str) {
    let seeds = std::env::var("SEEDS").unwrap_or(seeds.into());
    let (first, end) = seeds.split_once("..").unwrap();
    // The log restarts a Raft that panicked, which would hide a broken assertion in it.
    thread_local!(static PANICS: Cell<usize> = const { Cell::new(0) });
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.set(PANICS.get() + 1);
        report(panic);
    }));
    let (mut commands, seeds) = (0, first.parse::<u64>().unwrap()..end.parse().unwrap());
    for seed in seeds.clone() {
        let (violations, (count, _)) = campaign_of(replicas, seed);
        assert!(violations.is_empty(), "seed {seed}: {}", violations.join("\n"));
        assert_eq!(PANICS.get(), 0, "seed {seed}: a task panicked");
        commands += count;
    }
    println!("{commands} commands");
    assert!(commands > 100 * seeds.count(), "the faults left too little to check");
}

/// Only with this flag can tokio be told in which order to wake the waiters of a watch channel.
#[cfg(tokio_unstable)]
#[test]
fn a_seed_repeats_its_run() {
    for seed in 0..10 {
        assert_eq!(campaign(seed), campaign(seed));
    }
}
