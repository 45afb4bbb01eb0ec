//! An authority that rebuilds the history from before its tenure, and the one user that it shows
//! this to.
//!
//! This historian has verified a head under an earlier tenure. The authority swaps a message at
//! or before it, computes every later id anew, and sets the true seals on that tree. Her client must
//! neither take that history, nor blame the servers that sealed the true one. The authority may
//! also keep her head as a leaf of that tree, or first sign that she has left.

use std::sync::Arc;

use guildhall_client::{Direction, Group, GroupState};
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::tree::Frontier;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Ask, Class, Content, Frame, Hash, Head, HeadProof, Header, Inclusion, Opening, Operation, Page,
    SecretKey, Signed, Slot, Slots, Span, Statement, StreamSnapshot, Tagged, Tip, Verdict, Window,
    tree,
};

use super::{Adversary, Liar, Move, Role, forgery};
use crate::cast::NO_TAIL;
use crate::{Cast, Rule};

/// How the authority gets around the head that she holds.
#[derive(Clone, Copy, PartialEq)]
enum Cover {
    /// The seals are true, as if their signers had left her head out.
    Seals,
    /// Her head keeps its place in the tree.
    Graft(Head),
    /// She is told that she has left, and then that she has not.
    Removal,
}

/// A group-wide stream with another past, up to the head of one true answer.
pub struct Rebuilt {
    key: SecretKey,
    /// That answer, whose state and time are kept.
    statement: Statement,
    part: StreamSnapshot,
    floor: u64,
    /// For each position. Pages hold one slot, so none crosses a seal.
    slots: Vec<(Opening, Slot)>,
    headers: Vec<Header>,
    ids: Vec<Hash>,
    head: HeadProof,
    cover: Cover,
    /// Whether opens are answered with no stream.
    is_removed: bool,
}

impl Rebuilt {
    /// `commits` lead up to the head of `answer`. The one at `swapped` is a message.
    fn new(
        key: SecretKey,
        answer: Frame,
        floor: u64,
        commits: &[Commit],
        (swapped, cover): (u64, Cover),
    ) -> Option<Self> {
        let Frame::Snapshot { statement, mut streams } = answer else { return None };
        let (group, stream) = (statement.value.group, statement.value.group.stream());
        let (mut tip, mut slots, mut ids) = (Tip::start(group, stream, 0), Vec::new(), Vec::new());
        let mut headers = Vec::new();
        for commit in commits {
            // What was purged is made up too, which spares the proofs of its purge.
            let slot = match commit.index().0 == swapped || commit.entry().is_none() {
                true => {
                    let body = b"swapped".to_vec().into();
                    let content = Content::Message { content_type: "text".into(), body };
                    forgery::slot(&key, (group, stream), commit.header().time, content)
                }
                false => commit.slot().clone(),
            };
            if commit.header().class == Class::Seal {
                let opening = Opening { previous: commit.header().previous, ..tip.opening() };
                tip = Tip::open(group, stream, &opening).ok()?;
            }
            let opening = tip.opening();
            let mut header = tip.append(&slot).ok()?.0;
            if cover == Cover::Graft(commit.header().head()) {
                header = *commit.header();
                let mut tree = Frontier::from_peaks(header.position, &opening.peaks)?;
                tree.push(header.id());
                let after = Opening { previous: header.id(), peaks: tree.peaks(), ..tip.opening() };
                tip = Tip::open(group, stream, &after).ok()?;
            }
            headers.push(header);
            ids.push(tip.previous().into());
            slots.push((opening, slot));
        }
        let peaks = slots.last()?.0.peaks.clone();
        let head = HeadProof { header: *headers.last()?, peaks, roots: *tip.roots() };
        let (statement, part) = (statement.value, streams.swap_remove(0));
        Some(Self {
            key,
            statement,
            part,
            floor,
            slots,
            headers,
            ids,
            head,
            cover,
            is_removed: false,
        })
    }

    fn closing(&self, end: u64) -> Vec<Hash> {
        let nodes = tree::closing(end, self.ids.len() as u64);
        nodes
            .map(|node| tree::subtree(&self.ids[node.start as usize..node.end() as usize]))
            .collect()
    }

    fn span(&self, position: u64) -> Span {
        let (opening, slot) = self.slots[position as usize].clone();
        Span { opening, slots: Slots::from_iter([&slot]), closing: self.closing(position + 1) }
    }

    fn answer(&self, ask: &Ask) -> Option<Frame> {
        let (want, seal) = match &ask.operation {
            Operation::Open(_) if self.is_removed => return Some(self.snapshot(ask, Vec::new())),
            Operation::Open(open) => (open.wants.first(), self.part.settings.seal),
            Operation::Read(want) => (Some(want), None),
            _ => return None,
        };
        let (known, window) = want.map_or((None, Window::NONE), |it| (it.known, it.window));
        let mut wanted = window.within(self.floor..self.ids.len() as u64);
        let near =
            if matches!(window, Window::From { .. }) { wanted.next() } else { wanted.last() };
        let inclusion = |at: u64| {
            let peaks = self.slots.get(at as usize)?.0.peaks.clone();
            Some(Inclusion {
                header: self.headers[at as usize],
                peaks,
                closing: self.closing(at + 1),
            })
        };
        let streams = vec![StreamSnapshot {
            below_floor: None,
            head: Some(self.head.clone()),
            seal: seal.map(|at| self.span(at)),
            known: known.and_then(inclusion),
            page: near.map(|at| Page {
                span: self.span(at),
                skips: <_>::default(),
                purges: Vec::new(),
            }),
            ..self.part.clone()
        }];
        Some(self.snapshot(ask, streams))
    }

    fn snapshot(&self, ask: &Ask, streams: Vec<StreamSnapshot>) -> Frame {
        let statement = self.key.sign(Statement {
            request: Some(ask.digest()),
            heads: streams.iter().map(|_| self.head.header.head()).collect(),
            verdicts: Vec::from_iter(Verdict::on_pages(&streams)),
            ..self.statement.clone()
        });
        Frame::Snapshot { statement, streams }
    }
}

impl Liar {
    /// What to answer `ask` with, if it is hers and a history has been rebuilt for its tenure.
    pub(super) fn rebuilt_answer(&self, ask: &Ask) -> Option<Frame> {
        let is_hers = ask.user == self.adversary.historian.public();
        let memory = self.memory();
        let rebuilt = memory.rebuilt.get(&ask.group).filter(|_| is_hers)?;
        (rebuilt.statement.tenure == ask.tenure).then(|| rebuilt.answer(ask))?
    }
}

/// Joins, and comes back whenever the group has a new authority.
pub async fn run(cast: Arc<Cast>, group: usize) {
    let (guild, adversary, stage) = (&cast.groups[group], &cast.adversary, &cast.stage);
    let client = cast.client(&format!("historian{group}"), &adversary.historian, None, None);
    let handle = client.invited(&guild.link);
    while handle.join(&guild.link, &NO_TAIL).await.is_err() {
        stage.dice.pause(100..500).await;
    }
    let hints: Vec<_> = cast.operators.iter().map(|operator| operator.hint()).collect();
    hints.iter().for_each(|hint| handle.add_hint(hint.clone()));
    loop {
        stage.dice.pause(100..1000).await;
        let chain = handle.chain().expect("she has joined");
        let blank = client.restore(GroupState::from_chain((*chain).clone(), &hints));
        if let Some(rebuilt) = rebuild(&cast, group, &handle, &blank).await {
            let (false_head, cover) = (rebuilt.head.header.head(), rebuilt.cover);
            let chain = blank.chain().expect("it had one");
            let server = chain.tenures()[rebuilt.statement.tenure as usize].server;
            adversary.memory.lock().rebuilt.insert(guild.id, rebuilt);
            Liar { adversary: adversary.clone(), server }
                .count(Move::RebuildHistory, Role::Authority);
            let is_duped = match cover {
                Cover::Removal => gives_in_after_removal(&cast, &handle, false_head).await,
                _ => gives_in(&cast, &handle, false_head).await,
            };
            if is_duped {
                let detail = format!("a client gave up a true head for {false_head:?}");
                return stage.record.violate(Rule::OneHistory, detail);
            }
            adversary.memory.lock().rebuilt.remove(&guild.id);
        }
        let _ = stage.vet(&handle, handle.snapshot().await);
    }
}

/// Her client may refuse it once, and give in the next time.
async fn gives_in(cast: &Cast, handle: &Group, false_head: Head) -> bool {
    for _ in 0..2 {
        let outcome = cast.stage.vet(handle, handle.snapshot().await);
        let is_taken = outcome.is_ok_and(|it| it.streams()[0].signed_head() == false_head);
        if is_taken || !handle.rewinds().is_empty() {
            return true;
        }
    }
    false
}

/// On a device of its own, which is left with two signed heads that no history can have both of.
async fn gives_in_after_removal(cast: &Cast, handle: &Group, false_head: Head) -> bool {
    let device = handle.client().restore(handle.state());
    for is_removed in [true, false, false] {
        let mark = |it: &mut Rebuilt| it.is_removed = is_removed;
        cast.adversary.memory.lock().rebuilt.entry(handle.id()).and_modify(mark);
        if device.snapshot().await.is_ok_and(|it| it.streams()[0].signed_head() == false_head) {
            return true;
        }
    }
    false
}

/// `None` unless a dishonest server now governs, and her head is from before that.
async fn rebuild(cast: &Cast, group: usize, handle: &Group, blank: &Group) -> Option<Rebuilt> {
    let (guild, held) = (&cast.groups[group], handle.state().heads().next()?);
    let snapshot = blank.snapshot().await.ok()?;
    let now = snapshot.streams().first()?;
    now.seal().filter(|seal| held.position < seal.index().0)?;
    let (key, answer) = cast.adversary.kept(blank, snapshot.statement())?;
    // The authority has all of this on its disks. A keeper's client is the short way there.
    let keeper = guild.handles[0].client().restore(blank.state());
    let mut pages =
        keeper.pages(now.id(), 0..now.readable().end, Direction::Forwards, PAGE_SLOTS_MAX);
    let mut commits = Vec::new();
    while let Some(page) = pages.next().await.ok()? {
        commits.extend(page);
    }
    let messages = commits.iter().filter(|it| it.header().class == Class::Message);
    let earlier = Vec::from_iter(messages.map(|it| it.index().0).filter(|it| *it <= held.position));
    let swapped = *earlier.get(cast.stage.dice.index(earlier.len().max(1)))?;
    let covers = [Cover::Seals, Cover::Removal, Cover::Graft(held)];
    let cover = covers[cast.stage.dice.index(if swapped < held.position { 3 } else { 2 })];
    Rebuilt::new(key, answer, now.stored_member().floor, &commits, (swapped, cover))
}

impl Adversary {
    /// The key that signed `statement` for `reader`, and the answer that it came in.
    fn kept(&self, reader: &Group, statement: &Signed<Statement>) -> Option<(SecretKey, Frame)> {
        let (memory, tenure) = (self.memory.lock(), statement.value.tenure);
        let key = memory.keys.get(&reader.chain()?.tenure(tenure)?.key)?;
        let answer = memory.snapshots.get(&(reader.id(), tenure, reader.client().user()))?;
        (answer.statement() == Some(statement)).then(|| (key.clone(), answer.clone()))
    }
}
