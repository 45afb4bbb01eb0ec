//! Groups take turns at a disk that is busy.

use std::cell::Cell;
use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use guildhall_host::{Host, Threads};
use guildhall_protocol::{Frame, Policy, Want, Window};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;

use crate::harness::*;

const BLOCK_SLOTS: u64 = 64;
const OPENS: u64 = 40;

type Job = Box<dyn FnOnce() + Send>;

/// Reads for requests run in the order of their coming, as in the real pool, and take 10 ms each.
struct OneReader(Arc<dyn Threads>, Arc<Mutex<()>>);

impl Threads for OneReader {
    fn spawn_read(&self, job: Job) {
        let reader = self.1.clone();
        self.0.spawn_history(Box::pin(async move {
            let _turn = reader.lock().await;
            sleep(ms(10)).await;
            job();
        }));
    }

    fn spawn_blocking(&self, job: Job) {
        self.0.spawn_blocking(job);
    }

    fn spawn_bulk(&self, job: Job) {
        self.0.spawn_bulk(job);
    }

    fn spawn_background(&self, job: Job) {
        self.0.spawn_background(job);
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        self.0.spawn_history(task)
    }
}

/// The owner opens the group of `wire` with a screen from that block of its history.
async fn open_at(site: &Site, wire: &Wire, block: u64) {
    let window = Window::Before { end: block * BLOCK_SLOTS + 10, count: 5 };
    let want = Want { stream: wire.group.stream(), known: None, window };
    let answer = wire.call((site, 0), &wire.ask(&key_of("owner"), open(vec![want], None))).await;
    assert!(matches!(answer, Frame::Snapshot { .. }), "{answer:?}");
}

#[test]
fn a_groups_read_from_the_disk_waits_for_few_of_another_groups() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let quiet = scene.owner.client().found(&site.hint(), "Quiet", Policy::Full).await.unwrap();
        for _ in 0..4 * BLOCK_SLOTS {
            quiet.send_text(quiet.id().stream(), "old").await.unwrap();
        }
        scene.chatter(((OPENS + 4) * BLOCK_SLOTS) as usize).await;
        // An erasure brings a checkpoint, after which the history is only on disk.
        for group in [&scene.owner, &quiet] {
            let (stream, text) = (group.id().stream(), "regretted");
            group
                .retract(stream, group.send_text(stream, text).await.unwrap().position())
                .await
                .unwrap();
        }
        sleep(seconds(120)).await;
        site.stop_all().await;
        let slow = |host: Host| Host {
            threads: Arc::new(OneReader(host.threads.clone(), Arc::default())),
            ..host
        };
        let started = join_all(site.replicas().map(|it| site.try_start_on(it, slow))).await;
        started.into_iter().for_each(Result::unwrap);
        site.settle().await;
        sleep(seconds(10)).await;

        let (busy_wire, mut quiet_wire) = (scene.wire(None), scene.wire(None));
        (quiet_wire.group, quiet_wire.reader) = (quiet.id(), Some(quiet));
        let answered = Cell::new(0);
        let flood = join_all((0..OPENS).map(async |block| {
            open_at(site, &busy_wire, block).await;
            answered.set(answered.get() + 1);
        }));
        let single = async {
            sleep(ms(20)).await;
            open_at(site, &quiet_wire, 0).await;
            answered.get()
        };
        let began = Instant::now();
        let (_, ahead) = tokio::join!(flood, single);
        assert!(began.elapsed() >= ms(10 * OPENS), "the screens were in memory");
        assert!(
            ahead < OPENS / 2,
            "one group's read has waited for most of another's: {ahead} of {OPENS}"
        );
    });
}
