//! What the joins of `scenarios/ceiling.toml` and the messages of `firehose.toml` cost one replica's
//! machine, with no signature, log or network. An argument replaces the number of members.
//!
//! With `$STORE` it only checkpoints the group's state in that directory, for the bench `start`. A second
//! argument then replaces each member's two circles.
//!
//! The figures are this thread's processor time. On a busy computer, run the builds to be compared
//! at once on one core, under `taskset -c`: they then meet the same noise.

#![allow(missing_docs)]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_host::SystemDisk;
use guildhall_machine::fixture::{OWNER, TENURE, chain, key};
use guildhall_machine::footprint::Footprint;
use guildhall_machine::history::{Archive, PAGE_BYTES_MAX, Reach, Reader};
use guildhall_machine::{Changes, Command, Known, Outcome, TenureId, View, Write, Written};
use guildhall_protocol::{
    Addressed, Annex, Contact, Content, Entry, Hint, InviteTerms, Policy, Profile, PublicKey,
    Signature, StreamId, Tag, Time, Window, hash,
};
use guildhall_store::PackStore;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBERS: u32 = 60_000;
const CIRCLES: usize = 250;
const HOMES: u32 = 400;
const JOINS: u32 = 24_000;
const JOINS_PER_S: u32 = 10_000;
const JOINS_PER_VIEW: u32 = 30;
const MESSAGES: u32 = 600_000;
const MESSAGES_PER_S: u32 = 200_000;
const MESSAGES_PER_COMMAND: u32 = 60;
const MESSAGES_PER_VIEW: u32 = 600;
/// Stands for a replica's other work, which empties the core's caches between views.
const OTHER_BYTES: usize = 2 << 20;

fn user(number: u32) -> PublicKey {
    PublicKey(hash(Tag::Server, &number).0)
}

/// Makes the commands.
struct Crowd {
    id: TenureId,
    now: Time,
    circles: Vec<StreamId>,
    random: StdRng,
    template: Entry,
}

impl Crowd {
    fn entry(&mut self, author: PublicKey, content: Content) -> Entry {
        let (salt, deadline) = (self.random.random(), self.now + 20);
        Entry {
            author,
            salt,
            deadline,
            annex: Annex {
                turn: content.first_turn(),
                covers: content.covers(|_| [7; 16]),
                ..Annex::default()
            },
            content,
            ..self.template.clone()
        }
    }

    fn writes(&self, entries: impl IntoIterator<Item = (StreamId, Entry)>) -> Vec<Write> {
        let write = |(stream, entry): (StreamId, Entry)| {
            let hashes = entry.hashes(self.id.group, stream);
            Write { addressed: Addressed { stream, entry }, hashes, cited: None }
        };
        entries.into_iter().map(write).collect()
    }

    fn command(&self, entries: impl IntoIterator<Item = (StreamId, Entry)>) -> Command {
        Command::Write { tenure: self.id, writes: self.writes(entries), salt: [0; 16] }
    }

    /// Creates the group-wide stream or else a circle, with an invite for everyone.
    fn create(&mut self, is_circle: bool) -> Command {
        let (owner, terms) = (key(OWNER).public(), InviteTerms { expires: Time::MAX, uses: None });
        let (name, profile) = (String::new(), Profile::default());
        let create = self.entry(owner, Content::Create { name, history: Policy::Full, profile });
        let stream = if is_circle { create.circle(self.id.group) } else { self.id.group.stream() };
        self.circles.extend(is_circle.then_some(stream));
        let invite = self.entry(owner, Content::Invite { key: user(0), terms });
        self.command([(stream, create), (stream, invite)])
    }

    /// Joins the group and so many circles, which are drawn by Zipf's law.
    fn join(&mut self, number: u32, circles: usize) -> Command {
        let mut streams = vec![self.id.group.stream()];
        while streams.len() <= circles {
            let rank = (CIRCLES as f64 + 1.0).powf(self.random.random()) as usize;
            streams.extend(self.circles.get(rank - 1).filter(|it| !streams.contains(it)));
        }
        let home = Hint { server: user(!(number % HOMES)), addresses: vec!["localhost:1".into()] };
        let mut profile = Profile { name: format!("user {number}"), home: Some(home.server) };
        let entries = Vec::from_iter(streams.into_iter().map(|stream| {
            let profile = std::mem::take(&mut profile);
            let join = Content::Join { invite: user(0), proof: Signature::ZERO, profile };
            (stream, self.entry(user(number), join))
        }));
        if number > HOMES {
            return self.command(entries);
        }
        let (writes, contact) = (self.writes(entries), Contact::Hint(home));
        Command::WriteWithContact { tenure: self.id, writes, contact, salt: [0; 16] }
    }

    /// Messages by any of the first `members`, each in one of their circles.
    fn talk(&mut self, view: &View, members: u32) -> Command {
        let entries = Vec::from_iter((0..MESSAGES_PER_COMMAND).map(|_| {
            let author = user(self.random.random_range(1..members));
            let circle = view.groups[&self.id].circles_of(&author)[self.random.random_range(0..2)];
            let message =
                Content::Message { content_type: "text/plain".into(), body: vec![0; 80].into() };
            (circle, self.entry(author, message))
        }));
        self.command(entries)
    }
}

fn decode(bytes: &Bytes) -> Command {
    Command::decode(bytes).expect("it was just encoded").1
}

fn apply(view: &mut View, now: Time, command: Command) {
    let outcome = view.apply(now, command, &mut Changes::default());
    let is_new = |written: &Written| matches!(written, Written::New(_));
    assert!(matches!(&outcome, Outcome::Written(all) if all.iter().all(is_new)), "{outcome:?}");
}

/// By itself in a profile.
#[inline(never)]
fn apply_joins(view: &mut View, now: Time, commands: &[Bytes]) {
    commands.iter().for_each(|bytes| apply(view, now, decode(bytes)));
}

/// Builds the first screen and the proof of membership of each of a joiner's streams.
fn answer(view: &View, archive: &Archive, id: TenureId, user: PublicKey) {
    let group = &view.groups[&id];
    for name in group.circles_of(&user).iter().chain([&id.group.stream()]) {
        let (stream, roster) = (&group.streams[name], &group.streams[name].state().roster);
        let floor = roster.get(&user).expect("they have joined").floor;
        let reader = Reader::new(stream, archive, Reach::Memory);
        let page = reader.page(Window::newest(50), floor, PAGE_BYTES_MAX).expect("it is in memory");
        black_box((page, roster.prove(&user)));
    }
}

fn timed(sum: &mut Duration, work: impl FnOnce()) {
    let used =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
    let before = used();
    work();
    *sum += used() - before;
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let kept = std::env::var_os("STORE").map(std::path::PathBuf::from);
    let path = kept.as_deref().unwrap_or(directory.path());
    let store = PackStore::open(Arc::new(SystemDisk), path, path)?;
    let (archive, id) = (Archive::new(Arc::new(store)), TenureId::current(&chain()));
    let template = Entry::sign(&key(OWNER), id.group, StreamId::ZERO, [0; 16], 0, Content::Leave);
    let (random, mut view) = (StdRng::seed_from_u64(1), View::default());
    let mut crowd = Crowd { id, now: 1_000_000, circles: Vec::new(), random, template };
    let found = Command::Found { known: Known::from(chain()), key: key(TENURE) };
    view.apply(crowd.now, found, &mut Changes::default());
    (0..=CIRCLES).for_each(|number| apply(&mut view, crowd.now, crowd.create(number > 0)));
    let mut numbers = std::env::args().filter_map(|it| it.parse().ok());
    let (members, circles) = (numbers.next().unwrap_or(MEMBERS), numbers.next().unwrap_or(2));
    let mut saved = View::default();
    for number in 1..members {
        crowd.now += u32::from(number % 1000 == 0);
        apply(&mut view, crowd.now, crowd.join(number, circles as usize));
        if number % 50_000 == 25_000 || kept.is_some() && number + 1 == members {
            let streams = view.groups[&id].streams.values().filter(|it| it.size() > 10_000);
            view.forget(&Vec::from_iter(streams.map(|it| (id, it.clone()))));
            if kept.is_some() {
                let streams =
                    guildhall_machine::save(&archive, &view, &saved, Vec::new(), false)?.streams;
                view.forget(&streams);
                saved = view.clone();
            }
        }
    }
    drop(saved);
    let status = std::fs::read_to_string("/proc/self/status")?;
    let resident = status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default();
    println!("{members} members count for {} kB. {resident}", view.groups[&id].footprint() >> 10);
    if kept.is_some() {
        return Ok(());
    }

    let (_checkpoint, mut published, began) = (view.clone(), view.clone(), crowd.now + 1000);
    let mut footprint = Footprint::default().after(&View::default(), &view);
    let (mut other, [mut applying, mut publishing, mut answering]) =
        (vec![0_u8; OTHER_BYTES], [Duration::ZERO; 3]);
    for first in (0..JOINS).step_by(JOINS_PER_VIEW as usize) {
        crowd.now = began + first / JOINS_PER_S;
        let joiners = members + first..members + first + JOINS_PER_VIEW;
        let commands = Vec::from_iter(joiners.clone().map(|it| crowd.join(it, 2).encode()));
        black_box(&mut other).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        timed(&mut applying, || {
            apply_joins(&mut view, crowd.now, &commands);
        });
        timed(&mut publishing, || {
            footprint = footprint.after(&published, &view);
            published = view.clone();
        });
        // Each of three replicas answers a third.
        timed(&mut answering, || {
            joiners.step_by(3).for_each(|it| answer(&published, &archive, id, user(it)));
        });
    }
    for (name, sum) in [("apply", applying), ("publish", publishing), ("answer", answering)] {
        println!(
            "{name:8} {:6.1} µs a join, over three replicas",
            (sum * 3 / JOINS).as_secs_f64() * 1e6
        );
    }
    let mut messaging = Duration::ZERO;
    for first in (0..MESSAGES).step_by(MESSAGES_PER_VIEW as usize) {
        crowd.now = began + 100 + first / MESSAGES_PER_S;
        let commands = (0..MESSAGES_PER_VIEW / MESSAGES_PER_COMMAND)
            .map(|_| crowd.talk(&view, members).encode());
        let commands = Vec::from_iter(commands);
        timed(&mut messaging, || {
            commands.iter().for_each(|bytes| apply(&mut view, crowd.now, decode(bytes)));
            footprint = footprint.after(&published, &view);
            published = view.clone();
        });
    }
    println!("message  {:6.1} µs on each replica", (messaging / MESSAGES).as_secs_f64() * 1e6);
    Ok(())
}
