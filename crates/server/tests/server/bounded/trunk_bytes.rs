//! Measures what crosses a trunk in a model of `avalanche.toml`'s rush, on simulated time.
//!
//! The largest of its 400 homes and twelve median ones are real, 80 ms from the authority. The
//! other homes' joins, and all messages, are submitted directly.

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use guildhall_client::{Direction, View};
use guildhall_host::Response;
use guildhall_protocol::{
    Addressed, Content, Frame, InviteLink, Operation, Policy, Profile, PublicKey, SecretKey,
    Setting, StreamId,
};
use guildhall_trunk::{Dictionary, Down};

use crate::harness::*;

const CIRCLES: usize = 250;
const HOMES: usize = 400;
const MEDIAN_HOMES: usize = 12;
/// In each step of 8 ms: 625 joins, and 2,000 messages, a second.
const STEP: Duration = ms(8);
const JOINS: usize = 5;
const MESSAGES: usize = 16;
const TAIL_HOLD: Duration = seconds(5);
const MEASURED: Duration = seconds(10);

struct Rush {
    scene: Scene,
    wire: Wire,
    /// The group-wide stream and then the circles, largest first, each with its invite.
    invites: Vec<(StreamId, SecretKey)>,
    /// Some members of each.
    authors: Vec<Vec<SecretKey>>,
}

impl Rush {
    fn uniform(&self) -> f64 {
        self.scene.world.random().below(1 << 30) as f64 / f64::from(1 << 30)
    }

    fn zipf(&self, count: usize, exponent: f64) -> usize {
        let weight = |rank: usize| ((rank + 1) as f64).powf(-exponent);
        let mut left = self.uniform() * (0..count).map(weight).sum::<f64>();
        let is_reached = |rank: &usize| {
            left -= weight(*rank);
            left < 0.0
        };
        (0..count).find(is_reached).unwrap_or(0)
    }

    /// The group-wide stream, and two circles on average, drawn by their sizes.
    fn streams_of_joiner(&self) -> Vec<usize> {
        let circles =
            (0..100).filter(|_| self.uniform() < 0.02).map(|_| 1 + self.zipf(CIRCLES, 1.0));
        Vec::from_iter(std::collections::BTreeSet::from_iter(circles.chain([0])))
    }

    fn new_key(&self) -> SecretKey {
        key_of(&self.uniform().to_string())
    }

    fn join(&self, user: &SecretKey, stream: usize, home: PublicKey) -> Addressed {
        let (id, invite) = &self.invites[stream];
        let profile = Profile { name: format!("{:.8}", user.public()), home: Some(home) };
        let profile = if stream == 0 { profile } else { Profile::default() };
        let content = Content::join(self.wire.group, *id, invite, user.public(), profile);
        self.wire.entry(user, *id, content)
    }

    /// Bodies have a median of 60 bytes and a p99 of 600. One entry in fifty sets a key.
    fn post(&self, stream: usize) -> Addressed {
        let normal = (0..12).map(|_| self.uniform()).sum::<f64>() - 6.0;
        let body = vec![b'x'; (60.0 * normal.exp()).min(4000.0) as usize].into();
        let key = format!("k{}", (self.uniform() * 64.0) as u8);
        let content = match self.uniform() < 0.02 {
            true => Content::Set(Setting::Key { name: key, value: Some(vec![0; 8].into()) }),
            false => Content::Message { content_type: "b".into(), body },
        };
        let authors = &self.authors[stream];
        self.wire.entry(&authors[self.zipf(authors.len(), 1.0)], self.invites[stream].0, content)
    }

    async fn submit(&self, entries: Vec<Addressed>) {
        for entries in entries.chunks(256) {
            let frame =
                self.wire.call((&self.scene.first, 0), &self.wire.submit(entries.into())).await;
            assert!(matches!(frame, Frame::Verdicts(_)), "{frame:?}");
        }
    }

    async fn new() -> Self {
        let mut scene = Scene::new(Policy::Full).await;
        scene.first = scene.hand_off("second").await;
        let (mut wire, mut invites) = (scene.wire(None), scene.link.invites.clone());
        wire.tenure = 1;
        for circle in 0..CIRCLES {
            let policy = if circle % 2 == 0 { Policy::SinceJoin } else { Policy::Full };
            let id = scene.owner.create_circle("circle", policy).await.unwrap();
            invites.extend(scene.owner.invite(&[id], HOUR, None).await.unwrap().invites);
        }
        let mut rush = Self { scene, wire, invites, authors: Vec::new() };
        let members = Vec::from_iter((0..5000).map(|_| rush.new_key()));
        for stream in 0..=CIRCLES {
            rush.scene.owner.set(rush.invites[stream].0, Setting::KeysOpen(true)).await.unwrap();
            let count = 5000 / stream.max(1);
            let own = members.iter().cycle().skip(stream * 997).take(count);
            rush.authors.push(own.cloned().collect());
            let join = |user| rush.join(user, stream, PublicKey::ZERO);
            let set =
                |key| Setting::Key { name: format!("k{key}"), value: Some(vec![0; 8].into()) };
            let (owner, id) = (key_of("owner"), rush.invites[stream].0);
            let keys = (0..64).map(|key| rush.wire.entry(&owner, id, Content::Set(set(key))));
            let joins = rush.authors[stream].iter().map(join).chain(keys);
            rush.submit(joins.chain((0..64).map(|_| rush.post(stream))).collect()).await;
        }
        rush
    }

    /// Joins through `home`, and keeps the tail open for `hold`.
    async fn visit(&self, home: &Site, hold: Duration) {
        let user = self.scene.settle_at(&self.new_key(), home).await;
        let invites = self.streams_of_joiner().into_iter().map(|it| self.invites[it].clone());
        let link = InviteLink { invites: invites.collect(), ..self.scene.link.clone() };
        let session = user.group.join(&link, &View::default()).await.unwrap();
        assert!(session.is_via_home());
        tokio::spawn(async move { (sleep(hold).await, drop((session, user))) });
    }

    async fn step(&self, homes: &[Site]) {
        let (mut entries, mut visits) = (Vec::new(), Vec::new());
        for _ in 0..JOINS {
            match self.zipf(HOMES, 0.8) {
                0 => visits.push(self.visit(&homes[0], TAIL_HOLD)),
                rank if (194..194 + MEDIAN_HOMES).contains(&rank) => {
                    visits.push(self.visit(&homes[rank - 193], TAIL_HOLD))
                }
                rank => {
                    let (user, home) = (self.new_key(), key_of(&format!("home {rank}")).public());
                    entries.extend(
                        self.streams_of_joiner().iter().map(|it| self.join(&user, *it, home)),
                    );
                }
            }
        }
        // How busy a circle is does not follow from its size.
        let busy = || 1 + (self.zipf(CIRCLES, 1.0) * 101 + 57) % CIRCLES;
        entries.extend(
            (0..MESSAGES).map(|_| self.post(if self.uniform() < 0.015 { 0 } else { busy() })),
        );
        tokio::join!(self.submit(entries), join_all(visits));
    }
}

/// The same response, with its call and each frame 40 ms on their way if it `is_far`.
fn far(is_far: bool, mut response: Response) -> Response {
    let (sender, frames) = futures::channel::mpsc::unbounded();
    let one_way = if is_far { ms(40) } else { ms(0) };
    tokio::spawn(async move {
        sleep(one_way).await;
        while let Some(frame) = response.next().await
            && sender.unbounded_send((Instant::now() + one_way, frame)).is_ok()
        {}
    });
    frames.then(|(due, frame)| tokio::time::sleep_until(due).map(|()| frame)).boxed()
}

fn report(name: &str, homes: &[Site], meter: &Meter, (group_wide, since): (StreamId, Instant)) {
    let (mut answers, mut total, mut slots, mut batches) = (Vec::new(), 0, [0; 2], 0);
    for home in homes {
        let mut dictionary = Dictionary::default();
        for (called, at, frame) in meter.frames_to(home.key()) {
            match Down::from_prefixed(&frame) {
                Some(Down::Flush(sections)) => {
                    let mut unpack = |it| dictionary.unpack(it, &mut (1 << 30)).unwrap();
                    let all =
                        Vec::from_iter(sections.into_iter().flat_map(|it| unpack(it).batches));
                    for batch in all.iter().filter(|_| at >= since) {
                        let is_circle = batch.stream != group_wide;
                        slots[usize::from(is_circle)] += batch.slots.0.len();
                        batches += 1;
                    }
                    total += if at >= since { frame.len() } else { 0 };
                }
                _ if called.is_open() && at >= since => answers.push(frame.len()),
                _ => {}
            }
        }
    }
    answers.sort();
    let (count, rate) = (answers.len(), |it: usize| it / homes.len() / MEASURED.as_secs() as usize);
    println!(
        "{name}: {count} answers of {} bytes on average, p50 {}, p90 {}, {}% within 14 kB",
        answers.iter().sum::<usize>() / count,
        answers[count / 2],
        answers[count * 9 / 10],
        100 * answers.partition_point(|bytes| *bytes <= 14_000) / count,
    );
    println!(
        "  each second: {} bytes of flushes, with {} batches, whose slots unpack to {} group-wide and {} of circles",
        rate(total),
        rate(batches),
        rate(slots[0]),
        rate(slots[1]),
    );
}

/// Prints the figures in journal/decisions/thin-answers.md.
#[test]
#[ignore = "a measurement: run it with --ignored and --nocapture"]
fn bytes_on_a_trunk() {
    run(async {
        let rush = Rush::new().await;
        let (scene, meter) = (&rush.scene, Meter::default());
        let counter = meter.clone();
        scene.first.alter(move |called, response| {
            far(called.caller.is_some(), counter.count(called, response))
        });
        let mut homes = vec![scene.site("largest").await];
        for home in 0..MEDIAN_HOMES {
            homes.push(scene.home(&format!("median-{home}")).await);
        }
        // Members who are online throughout.
        let online = (0..98).map(|_| &homes[0]).chain(&homes[1..]);
        join_all(online.map(|home| rush.visit(home, HOUR))).await;
        let absent = join_all(homes.iter().map(async |home| {
            let user = scene.resident(home).await;
            let last = scene.join(&user).await.snapshot().streams()[0].signed_head().position;
            (user, last)
        }));
        let (absent, since) = (absent.await, Instant::now() + TAIL_HOLD);
        let steps = (0..(TAIL_HOLD + MEASURED).div_duration_f64(STEP) as u32).map(async |step| {
            sleep(STEP * step).await;
            rush.step(&homes).await
        });
        join_all(steps).await;
        report("the largest home", &homes[..1], &meter, (scene.stream, since));
        report("a median home", &homes[1..], &meter, (scene.stream, since));

        let (began, mut missed) = (Instant::now(), 0);
        for (user, last) in &absent {
            let mut pages =
                user.group.pages(scene.stream, *last..u64::MAX, Direction::Forwards, 4096);
            while let Some(page) = pages.next().await.unwrap() {
                missed += page.len();
            }
        }
        let is_read = |called: &Called| matches!(called.operation(), Some(Operation::Read(_)));
        let (slots, bytes) =
            (missed / homes.len(), meter.bytes_since(began, is_read) / homes.len());
        println!("a member who comes back: {slots} slots, in {bytes} bytes");
    });
}
