//! What the observers of a twin run ask, at each of `compare_at_s`.

use futures::future::join_all;
use guildhall_protocol::{
    Addressed, Content, Entry, Frame, Hash, MapName, Open, Operation, Profile, PublicKey, Request,
    StreamId, Submit, TailMode, Want, Window,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::World;
use super::mask::mask;
use super::raw::{self, Line, VALID_S};
use crate::plan::{GroupNumber, SECOND, Sequence, Step, StreamNumber, UserNumber, pair, sequence};
use crate::record::Observation;
use crate::scenario::{ProbeKind, Streams, Twin};
use crate::setup::PRELUDE_ENTRIES;

/// Observers are drawn from this many of a group's streams.
const STREAMS_MAX: usize = 4;
const PAGE_SLOTS: u32 = 200;
/// The ways to ask for a stream; see [`Observer::about`].
const WAYS: u32 = 5;

struct Observer<'a> {
    line: Line<'a>,
    name: String,
}

/// Has every observer look, while no visible change is under way.
pub async fn compare(world: &World, twin: &Twin, round: usize) {
    let group = world.plan.family_named(&twin.group).start;
    let governance = world.governance(group);
    let tenure = (group, governance.chain.current().number);
    let observer = |(index, user): (usize, UserNumber)| {
        let as_home = (index + round) % 2 == 1;
        let server =
            if as_home { world.plan.federation.home(user) } else { governance.authority() };
        let line = Line { as_home, ..Line::new(world, user, tenure, &world.hint(server)) };
        Observer { line, name: format!("round {}, user {user}", round + 1) }
    };
    let observers = Vec::from_iter(choose(world, group).into_iter().enumerate().map(observer));
    let (count, probes) = (observers.len(), twin.probes_per_compare);
    let look = async |(index, observer): (usize, Observer)| {
        observer.read_everything().await;
        for probe in (index as u32..probes).step_by(count) {
            let random = &mut sequence(world.plan.seed, "probe", pair(round as u32, probe));
            if let Some(kind) = twin.probe_kinds.choose(random) {
                observer.probe(random, *kind, probe).await;
            }
        }
    };
    join_all(observers.into_iter().enumerate().map(look)).await;
}

/// The owner, the first and last outsider of some streams, and the last to join, who is a
/// stranger until then.
fn choose(world: &World, group: GroupNumber) -> Vec<UserNumber> {
    let (plan, mut users) = (&world.plan, Vec::new());
    let is_outsider = |user: &UserNumber| !plan.group(group).pool.contains(user);
    for stream in plan.group(group).streams(Streams::All).into_iter().take(STREAMS_MAX) {
        let mut outsiders = plan.stream(stream).members.iter().copied().filter(is_outsider);
        users.extend(outsiders.next().into_iter().chain(outsiders.next_back()));
    }
    let joiners =
        plan.joins.iter().filter(|join| join.arrival.group == group).map(|join| join.user);
    let mut joiners = joiners.filter(is_outsider);
    users.extend(joiners.next().into_iter().chain(joiners.next_back()));
    users.sort();
    users.dedup();
    users
}

fn read(stream: StreamId, known: Option<u64>, window: Window) -> Operation {
    Operation::Read(Want { stream, known, window })
}

impl Observer<'_> {
    fn visible_streams(&self) -> Vec<StreamNumber> {
        self.line.world.plan.group(self.line.group).streams(Streams::All)
    }

    async fn read_everything(&self) {
        let world = self.line.world;
        let streams =
            Vec::from_iter(self.visible_streams().iter().map(|one| world.stream_id(*one)));
        let window = Window::newest(world.plan.scenario.clients.first_screen_commits);
        let streams = &streams[..streams.len().min(4 * STREAMS_MAX)];
        let wants = streams.iter().map(|&stream| Want { stream, known: None, window }).collect();
        let open = Open { wants, tail: Some(TailMode::Full), ..Open::default() };
        self.ask("a snapshot and an idle tail", Operation::Open(open)).await;
        for (index, &stream) in streams.iter().enumerate() {
            let oldest = Window::From { start: 0, count: PAGE_SLOTS };
            for (what, operation) in [
                ("newest page", read(stream, None, Window::newest(PAGE_SLOTS))),
                ("oldest page", read(stream, None, oldest)),
                (
                    "roster",
                    Operation::List {
                        stream,
                        map: MapName::Roster,
                        from: Hash::ZERO,
                        rows: PAGE_SLOTS,
                    },
                ),
            ] {
                self.ask(&format!("the {what} of stream {index}"), operation).await;
            }
        }
    }

    async fn probe(&self, random: &mut Sequence, kind: ProbeKind, serial: u32) {
        let world = self.line.world;
        let (group, what) =
            (world.plan.group(self.line.group), format!("probe {serial}, {kind:?}"));
        // The same draws are made in both runs, whether or not they are used.
        let (made_up, absent) = (StreamId(random.random()), StreamId(random.random()));
        let (way, pick) = (random.random_range(0..WAYS), random.random::<u32>());
        let hidden = group.hidden.clone().nth(pick as usize % group.hidden.len().max(1));
        let hidden = hidden.and_then(|one| world.starting.heads[one as usize]);
        let visible = self.visible_streams();
        let visible = visible[pick as usize % visible.len()];
        let (stream, starting) = (world.stream_id(visible), world.starting_stream(visible));
        let joined = |wanted: &dyn Fn(&UserNumber) -> bool| {
            let steps = world.plan.history(visible);
            let is_wanted = |step: &Step| matches!(step, Step::Join(user) if wanted(user));
            steps.iter().rposition(is_wanted).map_or(0, |step| step as u64 + PRELUDE_ENTRIES)
        };
        let forwards = |start| read(stream, Some(start), Window::From { start, count: PAGE_SLOTS });
        let secret = match kind {
            ProbeKind::HiddenStream => hidden.map_or(made_up, |head| head.stream),
            ProbeKind::HiddenCommitId => hidden.map_or(made_up, |head| StreamId(head.id.0)),
            ProbeKind::AbsentStream => made_up,
            ProbeKind::BelowFloor => {
                let end = joined(&|user| *user == self.line.user).max(1);
                return self
                    .ask(&what, read(stream, Some(0), Window::Before { end, count: PAGE_SLOTS }))
                    .await;
            }
            ProbeKind::BeyondHead => return self.ask(&what, forwards(starting.length << 8)).await,
            ProbeKind::BorrowedCursor => {
                return self.ask(&what, forwards(joined(&|user| group.pool.contains(user)))).await;
            }
        };
        // Whichever goes first may pay for a cold cache, so they take turns.
        let swap = serial % 2 == 1;
        let [first, second] = if swap { [absent, secret] } else { [secret, absent] };
        let first = self.observe(&what, &self.about(first, way)).await;
        let second = self.observe(&what, &self.about(second, way)).await;
        let (secret, absent) = if swap { (second, first) } else { (first, second) };
        world
            .recorder
            .part()
            .observations
            .push(Observation { absent: Some(Box::new(absent)), ..secret });
    }

    /// A request that names a stream that the observer is not in.
    fn about(&self, stream: StreamId, way: u32) -> Request {
        let Line { world, user, tenure, .. } = self.line;
        let (key, group) = (&world.keys.user(user), world.group_id(self.line.group));
        let deadline = world.clock.wall(world.clock.now()) + VALID_S;
        let entries = |content| {
            vec![Addressed {
                stream,
                entry: Entry::sign(key, group, stream, rand::random(), deadline, content),
            }]
        };
        let want = Want { stream, known: Some(0), window: Window::newest(PAGE_SLOTS) };
        self.line.request(match way {
            0 => Operation::Read(want),
            1 => {
                Operation::List { stream, map: MapName::Roster, from: Hash::ZERO, rows: PAGE_SLOTS }
            }
            2 => Operation::Open(Open { wants: vec![want], ..Open::default() }),
            3 => {
                let joins =
                    entries(Content::join(group, stream, key, key.public(), Profile::default()));
                Operation::Open(Open { joins, ..Open::default() })
            }
            _ => {
                let entries = entries(Content::Leave);
                return Request::Submit(Submit {
                    group,
                    tenure,
                    record: None,
                    nonce: rand::random(),
                    entries,
                    home: None,
                    proof: None,
                    sealed: None,
                    extensions: <_>::default(),
                });
            }
        })
    }

    async fn ask(&self, what: &str, operation: Operation) {
        let observation = self.observe(what, &self.line.request(operation)).await;
        self.line.world.recorder.part().observations.push(observation);
    }

    /// Reads the whole response, or the first second of a tail.
    async fn observe(&self, what: &str, request: &Request) -> Observation {
        let world = self.line.world;
        let name = |bytes: [u8; 32]| {
            let user = Some(world.keys.user_number(&PublicKey(bytes)))
                .filter(|user| *user != UserNumber::MAX);
            let stream = || Some(format!("stream {}", world.stream_number(StreamId(bytes))?));
            user.map(|user| format!("user {user}")).or_else(stream)
        };
        let began = world.clock.now();
        let answer = self.line.send(request).await;
        let (request, answered) = (format!("{}: {what}", self.name), world.clock.now());
        let mut seen = Observation { request, took: answered - began, ..Observation::default() };
        let Some((mut bytes, mut rest)) = answer else {
            seen.frames.push("no answer".into());
            return seen;
        };
        loop {
            match raw::frame(&bytes) {
                Some(status @ Frame::Status(_)) => {
                    seen.statuses.push(mask(&status, bytes.len(), &name));
                }
                Some(frame) => seen.frames.push(mask(&frame, bytes.len(), &name)),
                None => seen.frames.push(hex::encode(&bytes)),
            }
            bytes = tokio::select! {
                biased;
                next = rest.next_prefixed() => match next {
                    Ok(Some(next)) => next,
                    end => break seen.frames.push(format!("ends well: {}", end.is_ok())),
                },
                () = world.clock.sleep_until(answered + SECOND) => break,
            };
        }
        seen
    }
}
