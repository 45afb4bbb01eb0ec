//! Tails, opens under way and unsaved writes each have a part of the memory, and stop there.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::{BoxFuture, join_all};
use guildhall_client::View;
use guildhall_host::{Host, Shortage, Threads};
use guildhall_protocol::{
    Content, Frame, Open, Operation, Policy, Problem, Request, StreamId, TailMode,
};
use guildhall_trunk::Up;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::bounded::growth::{other_group, shrink};
use crate::harness::*;

const MIB: u64 = 1 << 20;

type Job = Box<dyn FnOnce() + Send>;

async fn make_channels(scene: &Scene) -> Vec<StreamId> {
    let mut channels = Vec::new();
    for _ in 0..127 {
        channels.push(scene.owner.create_channel("news", Policy::Full).await.unwrap());
    }
    channels
}

/// The request with which `user` comes back to follow `channels`.
async fn return_of(user: &User, channels: &[StreamId]) -> Request {
    channels.iter().for_each(|channel| user.group.follow(*channel).unwrap());
    user.group.resume(&View::default()).await.unwrap();
    let has_tail = |it: &Request| matches!(it.ask().map(|ask| &ask.value.operation), Some(Operation::Open(open)) if open.tail.is_some());
    user.tap.requests().into_iter().rfind(has_tail).unwrap()
}

fn snapshot(wire: &Wire, user: &User, channels: &[StreamId]) -> Request {
    let mut channels = Vec::from_iter(channels.iter().map(|it| (*it, TailMode::Heads)));
    channels.sort_by_key(|(channel, _)| *channel);
    wire.ask(&user.key, Operation::Open(Open { channels, ..Open::default() }))
}

#[test]
fn tails_of_many_channels_stop_at_a_quarter_of_the_memory_and_leave_room_for_ordinary_ones() {
    lift_quotas();
    for has_home in [false, true] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (home, channels) = (scene.home("home").await, make_channels(&scene).await);
            let site = if has_home { &home } else { &scene.first };
            let user = if has_home { scene.resident(&home).await } else { scene.user() };
            scene.join(&user).await;
            *site.memory_bytes.lock() = [Some(8 * MIB); 3];
            site.crash_all();
            site.start_all().await;
            let (wire, at) = (scene.wire(None), (site, 0));
            let ordinary = return_of(&user, &channels[..30]).await;
            let wide = return_of(&user, &channels).await;
            sleep(seconds(1)).await;
            let mut tails = Vec::new();
            let refusal = loop {
                match wire.call(at, &wide).await {
                    Frame::Snapshot { .. } => tails.push(wire.begin(at, &wide).await),
                    refusal => break refusal,
                }
                sleep(ms(100)).await;
                // Each takes 80 KiB.
                assert!(tails.len() <= 26, "K2600: tails take more than their part");
            };
            assert!(tails.len() >= 20 && site.fired("tail_bytes") > 0, "{}", tails.len());
            match has_home {
                true => assert_eq!(refusal, Frame::Problem(Problem::Unavailable)),
                false => assert!(is_busy(&refusal)),
            }
            assert!(matches!(wire.call(at, &ordinary).await, Frame::Snapshot { .. }));
            tails.truncate(10);
            sleep(seconds(1)).await;
            assert!(matches!(wire.call(at, &wide).await, Frame::Snapshot { .. }));
        });
    }
}

#[test]
fn opens_of_many_channels_are_refused_while_others_fill_their_room() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channels, user) = (make_channels(&scene).await, scene.member().await);
        shrink(&scene.first, 16 * MIB).await;
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        let (wide, narrow) = (snapshot(&wire, &user, &channels), snapshot(&wire, &user, &[]));
        let requests = [&wide; 20].into_iter().chain([&narrow; 20]);
        let answers = join_all(requests.map(|it| wire.call(at, it))).await;
        let busy = |answers: &[Frame]| answers.iter().filter(|it| is_busy(it)).count();
        assert!((1..20).contains(&busy(&answers[..20])) && busy(&answers[20..]) == 0);
        assert!(scene.first.fired("open_bytes") > 0);
        assert!(matches!(wire.call(at, &wide).await, Frame::Snapshot { .. }));
    });
}

/// Keeps bulk jobs, checkpoints among them, while it has a list for them.
struct Stalling(Arc<dyn Threads>, Mutex<Option<Vec<Job>>>);

impl Threads for Stalling {
    fn spawn_blocking(&self, job: Job) {
        self.0.spawn_blocking(job);
    }

    fn spawn_read(&self, job: Job) {
        self.0.spawn_read(job);
    }

    fn spawn_bulk(&self, job: Job) {
        match &mut *self.1.lock() {
            Some(kept) => kept.push(job),
            None => self.0.spawn_bulk(job),
        }
    }

    fn spawn_background(&self, job: Job) {
        self.0.spawn_background(job);
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        self.0.spawn_history(task)
    }
}

#[test]
fn long_writes_are_refused_while_checkpoints_lag_and_all_else_goes_on() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, other, long) = (&scene.first, other_group(&scene).await, "x".repeat(60_000));
        let circle = scene.circle(&[]).await;
        *site.memory_bytes.lock() = [Some(32 * MIB); 3];
        site.crash_all();
        let all = Mutex::new(Vec::new());
        let stalling = |host: Host| {
            let threads = Arc::new(Stalling(host.threads.clone(), Mutex::default()));
            all.lock().push(threads.clone());
            Host { threads, ..host }
        };
        for started in join_all(site.replicas().map(|it| site.try_start_on(it, stalling))).await {
            started.unwrap();
        }
        site.settle().await;
        all.lock().iter().for_each(|it| *it.1.lock() = Some(Vec::new()));

        let (wire, mut taken) = (scene.wire(None), 0);
        let write = async |stream, body: &str| {
            let entry = wire.entry(&key_of("owner"), stream, text(body));
            wire.call((site, 0), &wire.submit(vec![entry])).await
        };
        while !is_busy(&write(circle, &long).await) {
            taken += long.len() as u64;
            assert!(taken < 5 * MIB, "K2601: writes pile up in memory");
        }
        assert!(taken > 3 * MIB && site.fired("unsaved_bytes") == 1, "{taken}");
        assert!(matches!(write(circle, "short").await, Frame::Verdicts(_)));
        assert!(matches!(write(scene.stream, &long).await, Frame::Verdicts(_)));
        other.send_text(other.id().stream(), &long).await.unwrap();
        scene.member().await;

        for threads in &*all.lock() {
            let kept = threads.1.lock().take();
            kept.into_iter().flatten().for_each(|job| threads.spawn_bulk(job));
        }
        sleep(seconds(1)).await;
        assert!(matches!(write(circle, &long).await, Frame::Verdicts(_)));
    });
}

/// Starts `site` again with 16 MiB, of which it uses as many hundredths as the result says.
async fn with_shortage(site: &Site) -> Arc<AtomicU64> {
    let percent = Arc::new(AtomicU64::new(0));
    *site.memory_bytes.lock() = [Some(16 * MIB); 3];
    site.crash_all();
    let adapt = |host: Host| {
        let percent = percent.clone();
        Host { shortage: Shortage::by(move || percent.load(Ordering::Relaxed)), ..host }
    };
    for started in join_all(site.replicas().map(|it| site.try_start_on(it, adapt))).await {
        started.unwrap();
    }
    site.settle().await;
    percent
}

#[test]
fn a_process_that_is_short_of_memory_takes_few_new_tails_and_serves_those_it_has() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, percent) = (scene.member().await, with_shortage(&scene.first).await);
        let mut session = user.group.resume(&View::default()).await.unwrap();
        let (wire, at, mut tails) = (scene.wire(None), (&scene.first, 0), Vec::new());
        let tail = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
        for _ in 0..40 {
            tails.push(wire.begin(at, &tail).await);
        }
        sleep(seconds(1)).await;
        percent.store(70, Ordering::Relaxed);
        assert!(is_busy(&wire.call(at, &tail).await), "K2605");
        let position = scene.say("still served").await;
        reach(&mut session, scene.stream, position).await;
        percent.store(60, Ordering::Relaxed);
        assert!(matches!(wire.call(at, &tail).await, Frame::Snapshot { .. }));
    });
}

#[test]
fn a_homes_feeds_together_keep_only_so_much_and_a_reader_who_is_behind_misses_nothing() {
    lift_quotas();
    // They may keep 16 MiB, or 2 in a shortage.
    for (count, percent, is_kept) in [(100, 0, true), (100, 70, false), (440, 0, false)] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let user = scene.resident(&home).await;
            with_shortage(&home).await.store(percent, Ordering::Relaxed);
            drop(scene.join(&user).await);
            let mut channels = Vec::new();
            for _ in 0..4 {
                channels.push(scene.owner.create_channel("news", Policy::Full).await.unwrap());
            }
            let (request, meter) = (return_of(&user, &channels).await, scene.first.meter());
            let wire = scene.wire(None);
            let mut slow = wire.begin((&home, 0), &request).await;
            drain(&mut slow, seconds(1)).await;
            let long = format!("unread{}", "x".repeat(50_000));
            for channel in channels.iter().cycle().take(count) {
                scene.owner.send_text(*channel, &long).await.unwrap();
            }
            sleep(ms(200)).await;
            let (read, _) = drain(&mut slow, seconds(2)).await;
            assert_eq!(read.windows(6).filter(|it| it == b"unread").count(), count);
            let backfills = meter.calls(|it| matches!(it.up(), Some(Up::Backfill { .. })));
            assert_eq!(backfills.is_empty(), is_kept, "K2606: {count}, {percent}");
        });
    }
}

#[test]
fn additions_trickle_while_a_shortage_is_severe_and_removals_do_not() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut members = Vec::new();
        for _ in 0..20 {
            members.push(scene.member().await);
        }
        let (percent, wire) = (with_shortage(&scene.first).await, scene.wire(None));
        let taken = async |content: &dyn Fn(&User) -> Content| {
            let entry = |it| wire.entry(&key_of("owner"), scene.stream, content(it));
            let requests = Vec::from_iter(members.iter().map(|it| wire.submit(vec![entry(it)])));
            let answers = join_all(requests.iter().map(|it| wire.call((&scene.first, 0), it)));
            answers.await.iter().filter(|it| !is_busy(it)).count()
        };
        percent.store(70, Ordering::Relaxed);
        assert_eq!(taken(&|_| text("hello")).await, 20);
        percent.store(80, Ordering::Relaxed);
        assert!((1..5).contains(&taken(&|_| text("hello")).await), "K2607");
        percent.store(90, Ordering::Relaxed);
        sleep(seconds(1)).await;
        assert_eq!(taken(&|_| text("hello")).await, 0);
        assert_eq!(taken(&|it| Content::Ban { user: it.id }).await, 20);
    });
}
