//! A small recorded history in which every gate is exercised and holds.
//!
//! One group has a `since_join` group-wide stream and one circle. In the run someone joins, a
//! causal pair and a state change are saved, a message is purged, a member is banned, a replica
//! is killed, and the group is handed off.

use std::ops::Range;

use crate::check::{Gates, check};
use crate::plan::{Plan, SECOND};
use crate::record::*;
use crate::report::Report;
use crate::scenario::Scenario;
use guildhall_judge::fold::State;

pub const GROUPWIDE: StreamNumber = 0;
pub const CIRCLE: StreamNumber = 1;
pub const TAIL: ReadKind = ReadKind::Tail(Mode::Full);
pub const JOINER: UserNumber = 1_000;
/// The starting length of both streams. Slots 0 to 3 make the invite and the members. The
/// rest are messages, of which 4 has expired.
const START: u64 = 10;
pub const INVITE: Key = [0x11; 32];
const SET: Fact = Fact::Set(Setting::Key { name: 7, value: Some(8) });
const TENURE_KEYS: [Digest; 2] = [0xa0, 0xa1];

const SCENARIO: &str = r#"
    schema = 1
    name = "planted"
    duration_s = 20
    drain_s = 5
    federation = { servers = 3, users = 2_000 }
    clients = { deadline_s = 2 }
    group = [{ name = "g", members = 3, authority = "server:1", circles = 1, circle_size = { max = 3, min = 3 } }]
    joins = [{ label = "rush", group = "g", shape = [] }]
    pagers = [{ group = "g", count = 1, to_s = 20, page_commits = 5 }]
    handoff = [{ group = "g", at_s = 12, to = "server:2" }]
    fault = [{ at_s = 9, for_s = 1, kind = "kill", target = "server:1", replica = "writer" }]
    budget = { join_p99_calm_ms = 50, recover_s = 1 }
"#;

pub struct History {
    pub plan: Plan,
    pub starting: Vec<StartingStream>,
    pub record: Record,
    pub owner: UserNumber,
    pub banned: UserNumber,
}

struct Numbered;

impl Names for Numbered {
    fn key(&self, user: UserNumber) -> Key {
        crate::plan::derive(0, "key", user.into())
    }
}

pub fn join(user: UserNumber) -> Fact {
    Fact::Join { user, invite: digest(&INVITE), profile: Stated::Blank, pass: None }
}

pub fn at(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn id(stream: StreamNumber, position: u64) -> Digest {
    stream * 1_000 + position as Digest
}

impl History {
    pub fn sound() -> Self {
        let plan = Plan::new(&Scenario::parse(SCENARIO).unwrap(), 1, false);
        let starting = Vec::from_iter([GROUPWIDE, CIRCLE].map(|stream| starting(&plan, stream)));
        let (owner, banned) = (plan.members(0)[0], plan.members(0)[2]);
        let mut history = Self { plan, starting, record: Record::default(), owner, banned };
        history.record.answers.final_streams =
            [GROUPWIDE, CIRCLE].map(|stream| FinalStream { stream, slots: Vec::new() }).into();
        history.write_all();
        history.read_all();
        history.operate();
        history
    }

    fn write_all(&mut self) {
        self.append(GROUPWIDE, join(JOINER)); // 10
        self.write(GROUPWIDE, 2.0, Motive::Traffic, Fact::Message); // 11
        self.write(CIRCLE, 2.01, Motive::After(GROUPWIDE, 11), Fact::Message); // 10
        self.write(GROUPWIDE, 3.0, Motive::Traffic, SET); // 12
        self.write(GROUPWIDE, 4.0, Motive::Control, Fact::Purge([5..7, 8..9].into())); // 13
        self.write(GROUPWIDE, 6.0, Motive::Control, Fact::Ban(self.banned)); // 14
        self.append(CIRCLE, Fact::Removal(self.banned)); // 11
        self.write(GROUPWIDE, 8.0, Motive::Traffic, Fact::Message); // 15
    }

    fn read_all(&mut self) {
        let (owner, banned) = (self.owner, self.banned);
        self.snapshot(JOINER, 1.0, 1.02, &[(GROUPWIDE, 10)]);
        self.snapshot(owner, 1.99, 2.03, &[(GROUPWIDE, 11), (CIRCLE, 10)]);
        self.snapshot(JOINER, 3.5, 3.52, &[(GROUPWIDE, 12)]);
        self.run(JOINER, ReadKind::Screen(Mode::Full, 50), 1.0, 10..11, &[]);
        self.run(JOINER, ReadKind::LastingTail(Mode::Full, at(20.0)), 1.0, 11..16, &[]);
        self.run(banned, TAIL, 0.0, 10..15, &[]);
        self.run(owner, ReadKind::Page, 1.0, 0..10, &[4]);
        self.run(owner, ReadKind::Page, 5.0, 0..10, &[4, 5, 6, 8]);
        let record = &mut self.record;
        let (began, ended, longest_wait) = (0, at(20.0), (at(1.0), at(1.1)));
        record.pagers.push(Pager { user: owner, group: 0, began, ended, longest_wait, slots: 20 });
        record.answers.sightings.push(Sighting {
            reader: banned,
            group: 0,
            at: 0,
            circles: vec![CIRCLE],
            are_offers: false,
        });
        let join = Purpose::Join { block: 0, cold: false, misled: false };
        record.visits.push(visit(JOINER, join, 1.0, Outcome::Finished));
        record.visits.push(visit(JOINER + 1, Purpose::BadInvite, 2.0, Outcome::Refused));
        record.visits.push(visit(banned, Purpose::BannedRejoin, 7.0, Outcome::Refused));
    }

    fn operate(&mut self) {
        let record = &mut self.record;
        let (ended, recovered) = (Some(at(10.0)), Some(at(10.5)));
        let (block, group, began) = (0, 0, at(9.0));
        record.faults.push(Fault {
            block,
            server: 0,
            whole_server: false,
            began,
            ended,
            recovered,
        });
        let (requested, ended) = (at(12.0), at(12.5));
        let handoff =
            Handoff { block, group, from: 0, to: 1, tenure: 0, requested, ended, done: true };
        record.handoffs.push(handoff);
        let (tenures, signers) = (Vec::from_iter((0..).zip(TENURE_KEYS)), vec![TENURE_KEYS[1]]);
        record.answers.final_groups.push(FinalGroup {
            group,
            tenures,
            signers,
            accepts_commits: true,
        });
    }

    /// Adds a slot to what the final check read, and returns its position.
    pub fn append(&mut self, stream: StreamNumber, fact: Fact) -> u64 {
        let slots = &mut self.record.answers.final_streams[stream as usize].slots;
        let position = START + slots.len() as u64;
        let id = id(stream, position);
        slots.push(Slot { author: None, id, entry: id.into(), time: 0, fact, cited: None });
        position
    }

    /// The owner saves an entry within 10 ms.
    pub fn write(&mut self, stream: StreamNumber, sent_s: f64, motive: Motive, fact: Fact) {
        let position = self.append(stream, fact.clone());
        let id = id(stream, position);
        self.record.answers.writes.push(Write {
            stream,
            author: self.owner,
            motive,
            fact,
            entry: id.into(),
            message_bytes: 0,
            scheduled: at(sent_s),
            sent: at(sent_s),
            answered: at(sent_s + 0.01),
            answer: Answer::Saved(Receipt { position, id, tenure: (sent_s > 12.2).into() }),
        });
    }

    /// What the fold gives `reader` at `head`.
    pub fn view(&self, reader: UserNumber, stream: StreamNumber, head: u64) -> View {
        let mut state = State::new(&Numbered);
        let slots = (START..=head).zip(&self.record.answers.final_streams[stream as usize].slots);
        let later = slots.map(|(position, slot)| (position, slot.time, slot.fact.clone()));
        for (position, time, fact) in self.starting[stream as usize].changes().chain(later) {
            state.apply(position, time, &fact);
        }
        let row = state.row(reader).unwrap();
        let (floor, row) = (row.floor, row.digest(&Numbered.key(reader)));
        View { stream, head, head_id: id(stream, head), floor, row, values: state.values() }
    }

    /// Each view is a stream and its head.
    pub fn snapshot(
        &mut self,
        reader: UserNumber,
        began_s: f64,
        received_s: f64,
        views: &[(u32, u64)],
    ) {
        let views = views.iter().map(|&(stream, head)| self.view(reader, stream, head)).collect();
        let attestation =
            Attestation { tenure: 0, signer: TENURE_KEYS[0], tenure_known: 0, is_own: true };
        self.record.answers.snapshots.push(Snapshot {
            reader,
            group: 0,
            asked: None,
            began: at(began_s),
            received: at(received_s),
            attestation: Some(attestation),
            views,
        });
    }

    /// A read of the group-wide stream that was to start where `positions` do.
    pub fn run(
        &mut self,
        reader: UserNumber,
        kind: ReadKind,
        began_s: f64,
        positions: Range<u64>,
        withheld: &[u64],
    ) {
        self.read((reader, GROUPWIDE), kind, began_s, &Vec::from_iter(positions), withheld);
    }

    pub fn read(
        &mut self,
        (reader, stream): (UserNumber, StreamNumber),
        kind: ReadKind,
        began_s: f64,
        positions: &[u64],
        withheld: &[u64],
    ) {
        let (expect, starting) = (Expect::StartsAt(positions[0]), &self.starting[stream as usize]);
        let mut run = RunBuilder::new(reader, stream, kind, expect, at(began_s));
        for position in positions {
            run.push(starting, *position, id(stream, *position), withheld.contains(position));
        }
        let lasts = matches!(kind, ReadKind::Tail(_) | ReadKind::LastingTail(..));
        self.record.answers.runs.extend(run.finish(at(began_s + if lasts { 19.0 } else { 0.01 })));
    }

    pub fn gates(&self) -> Gates {
        check(&self.plan, &Numbered, &self.starting, &self.record)
    }

    pub fn report(&self) -> Report {
        Report::new(&self.plan, &Numbered, &self.starting, &self.record)
    }
}

fn starting(plan: &Plan, stream: StreamNumber) -> StartingStream {
    let (mut starting, members) = (StartingStream::default(), &plan.stream(stream).members);
    let owner = members[0];
    let create =
        Fact::Create { owner, name: 0, full_history: false, format: 2, profile: Stated::Blank };
    let invite = Invite { key: INVITE, maker: owner, expires: 100, uses: None, tags: None };
    let first = [create, Fact::Invite(invite.into()), join(members[1]), join(members[2])];
    let facts = first.into_iter().chain(std::iter::repeat(Fact::Message));
    (0..START).zip(facts).for_each(|(position, fact)| starting.push(id(stream, position), 0, fact));
    starting.expired.insert(4);
    starting
}

/// A visit that takes 20 ms.
pub fn visit(user: UserNumber, purpose: Purpose, scheduled_s: f64, outcome: Outcome) -> Visit {
    Visit {
        steps: <_>::default(),
        user,
        group: 0,
        purpose,
        circles: Vec::new(),
        scheduled: at(scheduled_s),
        began: at(scheduled_s),
        ended: at(scheduled_s + 0.02),
        outcome,
        tenure: 0,
        attempts: 1,
        round_trips: 2,
        requests: 3,
        connections: 2,
        bytes: 5_000,
    }
}
