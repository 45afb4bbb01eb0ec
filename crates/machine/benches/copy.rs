//! What a handoff's copy costs the machine of each of the target's replicas, which folds it.
//! The group has the shape of `scenarios/full-house.toml`'s. An argument replaces its members.
//!
//! There is no signature, log, network or checkpoint.

#![allow(missing_docs)]

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_machine::fixture::{OWNER, SERVER, STRANGER, chain, key};
use guildhall_machine::history::{Archive, Reach};
use guildhall_machine::{
    Changes, Command, Hashed, Incoming, NextStep, Outcome, Run, TargetStep, TenureId, View,
};
use guildhall_protocol::{
    Annex, Chain, Content, Entry, Hint, InviteTerms, Ledger, Policy, Profile, PublicKey, Signature,
    Slots, StreamId, Succession, Tag, Time, hash,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBERS: u32 = 1_000_000;
const CIRCLES: u32 = 500;
const HOMES: u32 = 400;
const RUN_BYTES: usize = 500 << 10;
const THEN: Time = 1_000_000;
const NOW: Time = 2_000_000;

fn user(number: u32) -> PublicKey {
    PublicKey(hash(Tag::Server, &number).0)
}

struct Copy {
    chain: std::sync::Arc<Chain>,
    template: Entry,
    archive: Archive,
    target: View,
    /// The time that has passed, the log's thread's and all threads', by kind.
    costs: BTreeMap<&'static str, [Duration; 3]>,
}

impl Copy {
    fn entry(&self, author: PublicKey, content: Content) -> Entry {
        let (turn, covers) = (content.first_turn(), content.covers(|_| [7; 16]));
        let annex = Annex { turn, covers, ..Annex::default() };
        Entry { author, annex, content, ..self.template.clone() }
    }

    /// As in a replica, the last view is still shared while the next is made, and is freed elsewhere.
    #[inline(never)]
    fn apply(&mut self, step: TargetStep) -> [Duration; 3] {
        let tenure = TenureId::current(&self.chain).next();
        let command = Command::Target { tenure, attempt: 1, step }.encode();
        let clocks = [ClockId::Monotonic, ClockId::ThreadCPUTime, ClockId::ProcessCPUTime];
        let used = || clocks.map(|clock| Duration::try_from(clock_gettime(clock)).unwrap());
        let (before, published) = (used(), self.target.clone());
        let command = Command::decode(&command).unwrap().1;
        assert!(matches!(self.target.apply(NOW, command, &mut Changes::default()), Outcome::Done));
        let after = used();
        drop(published);
        std::array::from_fn(|clock| after[clock] - before[clock])
    }

    /// Commits `entries` at the source, and has the target import them.
    fn send(
        &mut self,
        kind: &'static str,
        ledger: &mut Ledger,
        entries: impl Iterator<Item = (PublicKey, Content)>,
    ) {
        let (group, stream, mut entries) =
            (self.chain.group(), ledger.tip().stream(), entries.peekable());
        while entries.peek().is_some() {
            let (start, mut packed, mut opening) = (ledger.tip().size(), Vec::new(), None);
            while let is_boundary = ledger.tip().size().is_multiple_of(64)
                && (packed.len() < RUN_BYTES || !is_boundary)
                && let Some((author, content)) = entries.next()
            {
                opening = opening.or_else(|| is_boundary.then(|| ledger.tip().opening()));
                let entry = self.entry(author, content);
                let hashes = entry.hashes(group, stream);
                let (slot, _) = ledger.commit(&self.chain, entry, &hashes, THEN, None).unwrap();
                Slots::pack(&mut packed, &slot);
            }
            let run = Run { stream, born: 0, start, slots: Slots(packed.into()) };
            let run =
                Hashed::trusted(group, run, opening).beyond(None, &self.archive, Reach::Memory);
            let took =
                self.apply(TargetStep::Import { runs: vec![run.unwrap()], then: NextStep::Wait });
            let cost = self.costs.entry(kind).or_default();
            cost.iter_mut().zip(took).for_each(|(sum, took)| *sum += took);
            let (id, copy) = self.target.groups.get_min().unwrap().clone();
            self.target.forget(&[(id, copy.streams[&stream].clone())]);
        }
    }

    /// The group-wide stream has rank 0. So many `messages` follow each join.
    fn stream(&mut self, rank: u32, users: &[PublicKey], messages: usize) {
        let (group, owner) = (self.chain.group(), key(OWNER).public());
        let (name, profile) = (rank.to_string(), Profile::default());
        let create = Content::Create { name, history: Policy::Full, profile };
        let id = if rank == 0 {
            group.stream()
        } else {
            self.entry(owner, create.clone()).circle(group)
        };
        let (ledger, terms) =
            (&mut Ledger::start(group, id, 0), InviteTerms { expires: Time::MAX, uses: None });
        let joins = users.iter().zip(0..).map(|(joiner, number)| {
            let profile = (rank == 0).then(|| Profile {
                name: format!("user {number}"),
                home: Some(user(number % HOMES)),
            });
            (
                *joiner,
                Content::Join {
                    invite: user(0),
                    proof: Signature::ZERO,
                    profile: profile.unwrap_or_default(),
                },
            )
        });
        let first = [create, Content::Invite { key: user(0), terms }].map(|it| (owner, it));
        let message =
            Content::Message { content_type: "text/plain".into(), body: vec![0; 100].into() };
        // Authors are drawn by Zipf's law, from those who have joined.
        let talk = |(join, number): (_, usize)| {
            let rank =
                move |turn| (number as f64 + 1.0).powf(turn as f64 * 0.618034 % 1.0) as usize;
            let turns = number * messages..(number + 1) * messages;
            let authors = turns.map(move |turn| users[rank(turn) - 1]);
            [join].into_iter().chain(authors.zip(std::iter::repeat(message.clone())))
        };
        let kind = if rank == 0 { "the group-wide stream" } else { "circles" };
        self.send(kind, ledger, first.into_iter().chain(joins.zip(0..).flat_map(talk)));
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (directory, chain) = (tempfile::tempdir()?, chain());
    let disk = std::sync::Arc::new(guildhall_host::SystemDisk);
    let store = guildhall_store::PackStore::open(disk, directory.path(), directory.path())?;
    let mut copy = Copy {
        template: Entry::sign(
            &key(OWNER),
            chain.group(),
            StreamId::ZERO,
            [0; 16],
            THEN,
            Content::Leave,
        ),
        chain: chain.clone(),
        archive: Archive::new(std::sync::Arc::new(store)),
        target: View::default(),
        costs: BTreeMap::new(),
    };
    let (server, next) = (key(SERVER), key(STRANGER));
    let order = key(OWNER).sign(chain.order(server.public()));
    let succession = server.sign(Succession { order, key: next.public() });
    let source = Hint { server: server.public(), addresses: Vec::new() };
    let incoming = Incoming { source, succession, ready: None };
    copy.apply(TargetStep::Accept { known: chain.into(), key: next, incoming });

    let members = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(MEMBERS);
    for rank in 0..=CIRCLES {
        let size = (members / 10).checked_div(rank).unwrap_or(members).max(2);
        let users =
            Vec::from_iter((0..size).map(|number| user((number + rank * 99_991) % members)));
        copy.stream(rank, &users, if rank == 0 { 1 } else { 6 });
    }
    for (kind, [took, own, all]) in copy.costs {
        println!("{kind}: {took:.2?}, with {own:.2?} on the log's thread and {all:.2?} on all");
    }
    Ok(())
}
