//! What clients sent and were told, in the order in which it happened.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{Error, Group, Roster};
use guildhall_judge::Verdict;
use guildhall_judge::record::{self as shared, *};
use guildhall_judge::translate::{self, Numbering};
use guildhall_protocol::verify::{Commit, VerifiedPreview, VerifiedStream, VerifiedVerdicts};
use guildhall_protocol::{
    Addressed, Chain, Content, GroupId, Hash, Head, Member, PublicKey, Refusal, StreamId, TailMode,
    Window, encode,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::marker::Marker;
use crate::numbers::Numbers;
use crate::{Coverage, Report, Rule};

/// Microseconds since the start. No two are equal, so they order what happens in one instant too.
pub type Tick = Micros;

/// An answer that a client accepted.
pub enum Seen {
    /// All the user's streams, or none if they are not a member.
    Snapshot(Vec<VerifiedStream>),
    Page {
        stream: VerifiedStream,
        window: Window,
        commits: Vec<Commit>,
    },
    NoAccess(StreamId),
    Roster {
        head: Head,
        members: BTreeMap<PublicKey, Member>,
    },
    /// A session's next commits. `from` follows what it delivered before, if anything.
    Delivery {
        mode: TailMode,
        from: Option<u64>,
        head: Head,
        commits: Vec<Commit>,
    },
    Chain(Arc<Chain>),
    Preview(VerifiedPreview),
}

impl Seen {
    fn summary(&self) -> String {
        let (kind, heads) = match self {
            Self::NoAccess(_) => ("a refusal", Vec::new()),
            Self::Snapshot(all) => {
                ("a snapshot", all.iter().map(VerifiedStream::signed_head).collect())
            }
            Self::Page { stream, .. } => ("a page", vec![stream.signed_head()]),
            Self::Roster { head, .. } => ("a roster", vec![*head]),
            Self::Delivery { head, .. } => ("commits", vec![*head]),
            Self::Preview(it) => ("a preview", vec![it.head]),
            Self::Chain(_) => ("a chain", Vec::new()),
        };
        heads
            .iter()
            .fold(kind.into(), |text, it| format!("{text} {:.6}@{}", it.stream, it.position))
    }
}

#[derive(Default)]
pub struct Notes {
    pub answers: shared::Record,
    pub numbers: Numbers,
    pub verdict: Verdict,
    /// The marker in each message that was signed, by the entry's hash.
    pub markers: BTreeMap<Hash, Marker>,
    /// The first entry of each submission.
    pub entries: Vec<(GroupId, Addressed)>,
    /// The markers in all that each address was sent in replies.
    pub received: BTreeMap<String, BTreeSet<Marker>>,
    /// The same of the entries that came as warrants.
    pub warrants: BTreeMap<String, BTreeSet<(u64, bool)>>,
    /// Every draw of a key's size, so that tenure keys can be looked for on the disks.
    pub secrets: Vec<[u8; 32]>,
    /// As the last snapshot of each stream had it.
    numberings: BTreeMap<StreamId, guildhall_protocol::Numbering>,
    last_tick: Tick,
    coverage: Coverage,
    trace: DefaultHasher,
}

pub struct Record {
    began: Instant,
    notes: Mutex<Notes>,
}

impl Record {
    pub fn new() -> Self {
        Self { began: Instant::now(), notes: Mutex::default() }
    }

    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn tick(&self) -> Tick {
        let last = &mut self.notes().last_tick;
        *last = (*last + 1).max(self.elapsed().as_micros() as Tick);
        *last
    }

    /// Submits entries, and records what becomes of each. A caller that is dropped meanwhile leaves
    /// them unanswered.
    pub async fn submit(
        &self,
        handle: &Group,
        entries: &[Addressed],
    ) -> Result<VerifiedVerdicts, Error> {
        let (id, sent) = (handle.id(), self.tick());
        let first = {
            let Notes { answers, numbers, .. } = &mut *self.notes();
            numbers.group(id);
            answers.writes.extend(entries.iter().map(|Addressed { stream, entry }| Write {
                stream: numbers.stream(id, *stream),
                author: numbers.number(&entry.author),
                motive: Motive::Control,
                fact: translate::fact(numbers, *stream, Some(entry)),
                entry: long_digest(&entry.hashes(id, *stream).entry.0),
                message_bytes: 0,
                scheduled: sent,
                sent,
                answered: sent,
                answer: Answer::Unknown,
            }));
            answers.writes.len() - entries.len()
        };
        let verdicts = handle.submit(entries.to_vec()).await?;
        self.add("answers checked", entries.len() as u64);
        let answered = self.tick();
        let shared::Record { writes, claims, .. } = &mut self.notes().answers;
        for (write, result) in writes[first..].iter_mut().zip(verdicts.results()) {
            write.answered = answered;
            let placed = result.iter().filter(|it| !it.header().is_blank());
            claims.extend(placed.map(|it| (write.stream, it.position(), digest(&it.id().0))));
            write.answer = match result {
                Ok(receipt) => Answer::Saved(translate::receipt(receipt)),
                Err(Refusal::NotMember) => Answer::NotMember,
                Err(refusal) if !refusal.is_final() => Answer::Unknown,
                Err(_) => Answer::Refused,
            };
            tracing::debug!("an entry for stream {} gets {:?}", write.stream, write.answer);
        }
        Ok(verdicts)
    }

    /// Records an answer to a request that was made no earlier than `began`.
    pub fn see(&self, handle: &Group, began: Tick, seen: Seen) {
        let (key, id, received) = (handle.client().user(), handle.id(), self.tick());
        tracing::debug!("user {key:.6} sees {}", seen.summary());
        self.count("answers checked");
        let Notes { answers, numbers, numberings, coverage, .. } = &mut *self.notes();
        let (reader, group) = (numbers.number(&key), numbers.group(id));
        let mut number = |stream| numbers.stream(id, stream);
        if let Seen::Page { commits, .. } | Seen::Delivery { commits, .. } = &seen {
            for commit in commits {
                let stream = number(commit.header().stream);
                let is_news =
                    answers.claims.insert((stream, commit.position(), digest(&commit.id().0)));
                if is_news
                    && commit.entry().is_some_and(|it| matches!(it.content, Content::Jump { .. }))
                {
                    *coverage.entry("jumps".into()).or_default() += 1;
                }
            }
        }
        let snapshot = |asked, views| Snapshot {
            reader,
            group,
            asked,
            began,
            received,
            attestation: None,
            views,
        };
        let nothing = &StartingStream::default();
        match seen {
            Seen::Snapshot(streams) => {
                numberings.extend(streams.iter().map(|one| (one.id(), one.numbering().clone())));
                let views = streams.iter().map(|one| translate::view(&key, number(one.id()), one));
                answers.snapshots.push(snapshot(None, views.collect()));
            }
            Seen::NoAccess(stream) => {
                answers.snapshots.push(snapshot(Some(number(stream)), vec![]))
            }
            Seen::Page { stream, window, commits } => {
                let view = translate::view(&key, number(stream.id()), &stream);
                let (head, asked) = (view.head, window.count());
                let expect = match stream.numbering().window(window) {
                    Window::From { start, .. } | Window::MessagesFrom { start, .. } => {
                        Expect::StartsAt(start)
                    }
                    Window::Before { end, .. } | Window::MessagesBefore { end, .. } => {
                        Expect::EndsBefore(end)
                    }
                };
                let kind = match window.skips() {
                    true => ReadKind::Messages { head, asked },
                    false => ReadKind::Window { head, asked },
                };
                let mut run = RunBuilder::new(reader, view.stream, kind, expect, began);
                for (index, commit) in commits.iter().enumerate() {
                    if index > 0 {
                        run.skip_to(commit.index().0);
                    }
                    run.push_commit(nothing, commit);
                }
                answers.runs.extend(run.finish(received));
                answers.snapshots.push(snapshot(Some(view.stream), vec![view]));
            }
            Seen::Roster { head: Head { stream, position: head, id }, members } => {
                let (stream, head_id) = (number(stream), digest(&id.0));
                let roster = translate::roster(&members);
                answers.listings.push(Listing {
                    reader,
                    stream,
                    began,
                    received,
                    head,
                    head_id,
                    roster,
                });
            }
            Seen::Delivery { mode, from, head, commits } => {
                let start = from.or(commits.first().map(|it| it.index().0));
                let expect = Expect::StartsAt(start.unwrap_or(head.position + 1));
                let kind = ReadKind::Tail(translate::mode(mode));
                let mut run = RunBuilder::new(reader, number(head.stream), kind, expect, began);
                for commit in &commits {
                    run.skip_to(commit.index().0);
                    run.push_commit(nothing, commit);
                }
                // Nothing new at all is a repeat.
                let is_repeat = from == Some(head.position + 1);
                match is_repeat {
                    true => run.push(nothing, head.position, digest(&head.id.0), false),
                    false => run.reach(head.position, digest(&head.id.0)),
                }
                // A stream's first delivery may be a screen, which is read backwards.
                let expect = from.map_or(Expect::EndsBefore(head.position + 1), Expect::StartsAt);
                let first = answers.runs.len();
                answers.runs.extend(run.finish(received));
                answers.runs[first].expect = expect;
            }
            Seen::Preview(VerifiedPreview { head, members, .. }) => {
                let (stream, head_id) = (number(head.stream), digest(&head.id.0));
                let (head, members) = (head.position, members as u32);
                answers.previews.push(Preview {
                    reader,
                    stream,
                    began,
                    received,
                    head,
                    head_id,
                    members,
                });
            }
            Seen::Chain(chain) => {
                let records = chain.records().iter().map(|one| text_digest(&encode(one))).collect();
                answers.chains.push(shared::Chain { reader, group, at: received, records });
            }
        }
    }

    /// By which to choose positions that `stream` has.
    pub fn numbering(&self, stream: StreamId) -> guildhall_protocol::Numbering {
        self.notes().numberings.get(&stream).cloned().unwrap_or_default()
    }

    pub fn trace(&self, address: &str, bytes: &[u8]) {
        (self.elapsed(), address, bytes).hash(&mut self.notes().trace);
    }

    pub fn count(&self, what: &str) {
        self.add(what, 1);
    }

    pub fn add(&self, what: &str, count: u64) {
        *self.notes().coverage.entry(what.into()).or_default() += count;
    }

    /// Counts a breach of a rule that needs more than the record.
    pub fn violate(&self, rule: Rule, detail: String) {
        tracing::error!("{rule:?}: {detail}");
        self.notes().verdict.count(rule, false, || detail);
    }

    pub fn report(&self) -> Report {
        let Notes { verdict, coverage, trace, .. } = &*self.notes();
        let (violations, coverage) = (verdict.violations.clone(), coverage.clone());
        Report { violations, coverage, trace: trace.finish() }
    }
}

/// The head and the rows of `roster` as they are hashed, and as the judge counts.
pub async fn by_index(
    handle: &Group,
    roster: &Roster,
) -> Result<(Head, BTreeMap<PublicKey, Member>), Error> {
    let mut head = *roster.head;
    let numbering = match head.position < guildhall_protocol::limits::JUMP_POSITIONS.start {
        true => Default::default(),
        false => handle.read(head.stream, Window::NONE).await?.stream.numbering().clone(),
    };
    let mut members = BTreeMap::from_iter(roster.members.iter());
    let places = members.values_mut().flat_map(|row| {
        let named = row.naming.iter_mut().map(|it| &mut it.position);
        [&mut row.joined, &mut row.floor].into_iter().chain(&mut row.demoted).chain(named)
    });
    places.chain([&mut head.position]).for_each(|it| *it = numbering.index(*it).0);
    Ok((head, members))
}
