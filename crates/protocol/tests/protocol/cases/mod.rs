//! Whole exchanges: honest ones, and for each check one that gets exactly that wrong.

mod chains;
mod door;
mod formats;
mod hindsight;
mod honest;
mod jumps;
mod keys;
pub mod later;
pub mod losses;
mod names;
mod pages;
mod rules;
mod skips;
mod snapshots;
mod statements;
mod tails;
mod warrants;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use guildhall_protocol::verify::Lie;
use guildhall_protocol::*;
use serde::Serialize;
use serde_json::Value;

use crate::authority::*;
use crate::reader::{Reader, name_of};

pub static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let mut cases = Cases(Vec::new());
    honest::add(&mut cases);
    chains::add(&mut cases);
    statements::add(&mut cases);
    snapshots::add(&mut cases);
    pages::add(&mut cases);
    tails::add(&mut cases);
    formats::add(&mut cases);
    hindsight::add(&mut cases);
    warrants::add(&mut cases);
    jumps::add(&mut cases);
    keys::add(&mut cases);
    later::add(&mut cases);
    losses::add(&mut cases);
    names::add(&mut cases);
    rules::add(&mut cases);
    skips::add(&mut cases);
    door::add(&mut cases);
    cases.0
});

/// Who made the last frame, by the keys that they hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum By {
    Honest,
    Relay,
    Authority,
    FormerAuthority,
}

pub struct Case {
    pub name: String,
    pub by: By,
    /// The name of the failure that the last frame must get.
    pub lie: Option<&'static str>,
    pub exchange: Exchange,
    pub frames: Vec<Vec<u8>>,
}

impl Case {
    pub fn reader(&self) -> Reader {
        let Exchange { chain, request, known, .. } = self.exchange.clone();
        Reader::new(chain, request, known)
    }

    /// What each frame verifies to, up to the first that does not.
    pub fn read(&self) -> (Vec<Value>, Option<Lie>) {
        let (mut reader, mut values) = (self.reader(), Vec::new());
        for frame in &self.frames {
            match reader.read(frame) {
                Ok(value) => values.push(value),
                Err(lie) => return (values, Some(lie)),
            }
        }
        (values, None)
    }
}

struct Cases(Vec<Case>);

impl Cases {
    fn add(&mut self, by: By, lie: Option<&'static str>, name: &str, exchange: Exchange) {
        let frames = exchange.frames.iter().map(encode).collect();
        self.0.push(Case { name: name.into(), by, lie, exchange, frames });
    }

    fn honest(&mut self, name: &str, exchange: Exchange) {
        self.add(By::Honest, None, name, exchange);
    }

    /// A relay changes the last frame of `base`.
    fn relay(
        &mut self,
        lie: &'static str,
        name: &str,
        base: &Exchange,
        change: impl FnOnce(&mut Exchange),
    ) {
        let mut exchange = base.clone();
        change(&mut exchange);
        self.add(By::Relay, Some(lie), name, exchange);
    }

    /// The authority signs `exchange` as it is.
    fn signed(&mut self, lie: &'static str, name: &str, exchange: Exchange) {
        self.authority(lie, name, &exchange, |_| {});
    }

    /// The authority changes the last frame of `base`, and signs it.
    fn authority(
        &mut self,
        lie: &'static str,
        name: &str,
        base: &Exchange,
        change: impl FnOnce(&mut Exchange),
    ) {
        let mut exchange = base.clone();
        change(&mut exchange);
        let tenure = exchange.statement().tenure;
        exchange.sign(&tenure_key(tenure));
        self.add(By::Authority, Some(lie), name, exchange);
    }

    /// Tenure 0 kept its key, and signs the last frame.
    fn former(&mut self, lie: &'static str, name: &str, mut exchange: Exchange) {
        exchange.statement().tenure = 0;
        exchange.sign(&tenure_key(0));
        self.add(By::FormerAuthority, Some(lie), name, exchange);
    }
}

/// What a reader holds, what they send and what comes back. Changes go to the last frame.
#[derive(Clone)]
pub struct Exchange {
    pub chain: Chain,
    pub request: Request,
    pub known: Vec<Head>,
    pub frames: Vec<Frame>,
}

impl Authority {
    pub fn exchange(&self, user: &str, operation: Operation) -> Exchange {
        let ask = self.ask(user, operation);
        let (chain, frames) = (self.chain.clone(), vec![self.answer(&ask.value)]);
        Exchange { chain, request: Request::Ask(ask), known: Vec::new(), frames }
    }

    /// Ada's snapshot, with no pages.
    fn open(&self, tail: Option<TailMode>) -> Exchange {
        self.exchange("ada", Operation::Open(Open { tail, ..Open::default() }))
    }

    fn read(&self, stream: StreamId, start: u64, count: u32) -> Exchange {
        let window = Window::From { start, count };
        self.exchange("ada", Operation::Read(Want { stream, known: None, window }))
    }

    /// Ada reads the newest slots of the group-wide stream.
    fn newest(&self, count: u32) -> Exchange {
        let want = Want { stream: self.main(), known: None, window: Window::newest(count) };
        self.exchange("ada", Operation::Read(want))
    }

    fn resume(&self, head: Head) -> Exchange {
        let window = Window::From { start: head.position + 1, count: 2 };
        let wants = vec![Want { stream: head.stream, known: Some(head.position), window }];
        let open = Operation::Open(Open { wants, ..Open::default() });
        Exchange { known: vec![head], ..self.exchange("ada", open) }
    }

    fn list(&self, map: MapName, from: Hash, rows: u32) -> Exchange {
        self.exchange("ada", Operation::List { stream: self.main(), map, from, rows })
    }

    fn submit(&mut self, contents: Vec<Content>) -> Exchange {
        let stream = self.main();
        let address =
            |content| Addressed { stream, entry: self.entry(&key("ada"), stream, content) };
        let entries = contents.into_iter().map(address).collect();
        let submit = Submit {
            group: self.group(),
            tenure: self.tenure(),
            record: None,
            nonce: [2; 16],
            entries,
            home: None,
            proof: None,
            sealed: None,
            extensions: <_>::default(),
        };
        let judge = |Addressed { entry, .. }: &Addressed| {
            self.commit(stream, entry.clone()).map_or_else(Verdict::Refused, Verdict::Committed)
        };
        let verdicts = submit.entries.iter().map(judge).collect();
        let frames = vec![Frame::Verdicts(self.statement(Some(submit.digest()), vec![], verdicts))];
        let chain = self.chain.clone();
        Exchange { chain, request: Request::Submit(submit), known: Vec::new(), frames }
    }
}

impl Exchange {
    fn then(mut self, frame: Frame) -> Self {
        self.frames.push(frame);
        self
    }

    fn last(&mut self) -> &mut Frame {
        self.frames.last_mut().unwrap()
    }

    fn statement(&mut self) -> &mut Statement {
        &mut crate::targets::statement_of(self.last()).unwrap().value
    }

    fn sign(&mut self, key: &SecretKey) {
        let signed = crate::targets::statement_of(self.last()).unwrap();
        signed.signature = key.sign_digest(&signed.value.digest());
    }

    /// The authority signs for the pages as they now are.
    fn sign_pages(&mut self) {
        let pages = Verdict::on_pages(self.parts());
        let statement = self.statement();
        statement.verdicts.retain(|verdict| !matches!(verdict, Verdict::Pages(_)));
        statement.verdicts.extend(pages);
        let key = tenure_key(statement.tenure);
        self.sign(&key);
    }

    fn parts(&mut self) -> &mut Vec<StreamSnapshot> {
        let Frame::Snapshot { streams, .. } = self.last() else { panic!("not a snapshot") };
        streams
    }

    fn head(&mut self) -> &mut HeadProof {
        self.part().head.as_mut().unwrap()
    }

    fn part(&mut self) -> &mut StreamSnapshot {
        &mut self.parts()[0]
    }

    fn page(&mut self) -> &mut Page {
        self.part().page.as_mut().unwrap()
    }

    fn steps(&mut self) -> &mut Vec<Step> {
        let Frame::Tail(tail) = self.last() else { panic!("not a tail") };
        &mut tail.steps
    }

    /// Changes the slots of the page, or of the first step.
    fn slots(&mut self, change: impl FnOnce(&mut Vec<Slot>)) {
        let packed = if matches!(self.last(), Frame::Tail(_)) {
            let Step::Slots(slots) = &mut self.steps()[0] else { panic!("not slots") };
            slots
        } else {
            &mut self.page().span.slots
        };
        let mut slots = packed.iter().map(Result::unwrap).collect();
        change(&mut slots);
        *packed = slots.iter().collect();
    }
}

fn entry_of(slot: &mut Slot) -> &mut Entry {
    let Slot::Full { entry, .. } = slot else { panic!("withheld") };
    entry
}

const JUNK: Hash = Hash([0x5a; 32]);

#[test]
fn honest_answers_verify_and_each_lie_gets_its_name() {
    let wrong = |case: &Case| {
        let (values, lie) = case.read();
        let found = (values.len(), lie.as_ref().map(name_of));
        let expected = (case.frames.len() - case.lie.iter().len(), case.lie.map(String::from));
        (found != expected).then(|| format!("{}: {found:?}, not {expected:?}", case.name))
    };
    let wrong: Vec<_> = CASES.iter().filter_map(wrong).collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
    let names: BTreeSet<_> = CASES.iter().map(|case| &case.name).collect();
    assert_eq!(names.len(), CASES.len(), "two cases share a name");
}

#[test]
fn a_lie_in_a_tail_leaves_the_reader_where_it_was() {
    let honest = CASES.iter().find(|case| case.name == "tail: Full").unwrap();
    let lies = CASES.iter().filter(|case| case.lie.is_some() && case.frames.len() == 2);
    let mut tried = 0;
    for case in lies.filter(|case| case.frames[0] == honest.frames[0]) {
        let mut reader = case.reader();
        reader.read(&case.frames[0]).unwrap();
        reader.read(&case.frames[1]).unwrap_err();
        assert_eq!(reader.read(&honest.frames[1]).unwrap(), honest.read().0[1], "{}", case.name);
        tried += 1;
    }
    assert!(tried >= 10);
}
