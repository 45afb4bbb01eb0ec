//! Holds all that clients saw against the final histories.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{
    Class, Content, Hash, Head, Header, PublicKey, Refusal, StreamId, TailMode, Window,
};
use guildhall_testhost::START_UNIX_SECONDS;

use crate::model::{Histories, History};
use crate::record::{Notes, Observation, Seen, Tick};
use crate::{Rule, Violation};

type Checked<T = ()> = Result<T, (Rule, String)>;

fn require(holds: bool, rule: Rule, detail: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err((rule, detail())) }
}

fn place(head: Head) -> String {
    format!("position {} of {:.6}", head.position, head.stream)
}

/// Finds two answers that give one position different commits, or one group different chains.
/// It needs no final history.
pub fn agreement(notes: &Notes) -> Vec<Violation> {
    let (mut ids, mut records, mut found) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for Observation { user, group, at, seen, .. } in &notes.observations {
        let mut differs = |rule, what: String| {
            let detail = format!("{at:?}: user {user:.6} got {what}, unlike an earlier answer");
            found.push(Violation { rule, detail });
        };
        for head in seen.heads() {
            let (id, rule) =
                ids.entry((head.stream, head.position)).or_insert((head.id, Rule::OneHistory));
            if *id != head.id {
                differs(*rule, place(head));
            } else if matches!(seen, Seen::Receipt(_)) {
                *rule = Rule::Saved;
            }
        }
        let Seen::Chain(chain) = seen else { continue };
        for (index, record) in chain.records().iter().enumerate() {
            if *records.entry((group, index)).or_insert(record) != record {
                differs(Rule::OneHistory, format!("record {index} of the chain"));
            }
        }
    }
    found
}

/// `readers` says for which users each watched address may be sent text.
pub fn promises(
    notes: &Notes,
    histories: &Histories,
    readers: &BTreeMap<String, Vec<PublicKey>>,
) -> Vec<Violation> {
    let checker = Checker::new(notes, histories);
    let observed = notes.observations.iter().map(|it| {
        let prefix = |(rule, detail)| (rule, format!("{:?}: user {:.6}: {detail}", it.at, it.user));
        checker.observation(it).map_err(prefix)
    });
    let results =
        observed.chain(histories.values().map(history)).chain([wires(notes, histories, readers)]);
    results.filter_map(Result::err).map(|(rule, detail)| Violation { rule, detail }).collect()
}

struct Checker<'a> {
    histories: &'a Histories,
    /// For each stream, each rise of the furthest position that anyone had seen.
    known: BTreeMap<StreamId, Vec<(Tick, u64)>>,
    /// When each entry's first receipt came.
    receipts: BTreeMap<Hash, Tick>,
    sent: &'a BTreeMap<Hash, Tick>,
}

impl<'a> Checker<'a> {
    fn new(notes: &'a Notes, histories: &'a Histories) -> Self {
        let (mut known, mut receipts) = (BTreeMap::<_, Vec<(Tick, u64)>>::new(), BTreeMap::new());
        for (tick, observation) in notes.observations.iter().enumerate() {
            for head in observation.seen.heads() {
                let rises = known.entry(head.stream).or_default();
                if rises.last().is_none_or(|(_, position)| *position < head.position) {
                    rises.push((tick, head.position));
                }
            }
            if let Seen::Receipt(header) = observation.seen {
                receipts.entry(header.entry).or_insert(tick);
            }
        }
        Self { histories, known, receipts, sent: &notes.sent }
    }

    /// The furthest position of `stream` that anyone had seen before `tick`.
    fn known(&self, stream: StreamId, tick: Tick) -> Option<u64> {
        let rises = self.known.get(&stream)?;
        rises[..rises.partition_point(|(at, _)| *at < tick)].last().map(|(_, position)| *position)
    }

    fn history(&self, head: Head, rule: Rule) -> Checked<&'a History> {
        let holds = |history: &&History| {
            history.commits.get(head.position as usize).is_some_and(|commit| commit.id() == head.id)
        };
        self.histories
            .get(&head.stream)
            .filter(holds)
            .ok_or_else(|| (rule, format!("the commit at {} is gone", place(head))))
    }

    fn observation(&self, it: &Observation) -> Checked {
        match &it.seen {
            Seen::Receipt(header) => {
                self.history(header.head(), Rule::Saved).and_then(|_| timely(header, it))
            }
            Seen::Refusal { refusal: Refusal::DeadlinePassed, .. } | Seen::Chain(_) => Ok(()),
            Seen::Refusal { entry, refusal } => {
                let is_new = self.receipts.get(entry).is_none_or(|tick| *tick >= it.began);
                require(is_new, Rule::Once, || {
                    format!("an entry that had a receipt got {refusal:?}")
                })
            }
            Seen::Snapshot(streams) => self.snapshot(it, streams),
            Seen::Page { stream, window, commits } => self.page(it, stream, *window, commits),
            Seen::NoAccess(stream) => self.absent(it, *stream),
            Seen::Roster { head, members } => {
                let state = self.head(it, *head)?.state(head.position);
                require(state.roster == *members, Rule::Whole, || {
                    format!("a false roster at {}", place(*head))
                })
            }
            Seen::Delivery { mode, from, head, commits } => {
                self.delivery(it, *mode, *from, *head, commits)
            }
        }
    }

    /// A head that was signed as current for a member.
    fn head(&self, it: &Observation, head: Head) -> Checked<&'a History> {
        let history = self.history(head, Rule::OneHistory)?;
        let known = self.known(head.stream, it.began);
        require(known <= Some(head.position), Rule::Current, || {
            format!("got {} as the head, after {known:?} was seen", place(head))
        })?;
        let is_member = history.state(head.position).roster.contains_key(&it.user);
        require(is_member, Rule::Private, || format!("got {} as an outsider", place(head)))?;
        Ok(history)
    }

    fn stream(&self, it: &Observation, stream: &VerifiedStream) -> Checked<&'a History> {
        let (head, history) = (stream.head(), self.head(it, stream.head())?);
        let state = history.state(head.position);
        let is_fold =
            **stream.settings() == state.settings && *stream.member() == state.roster[&it.user];
        require(is_fold, Rule::Whole, || {
            format!("the values at {} are not the fold", place(head))
        })?;
        timely(stream.header(), it).map(|()| history)
    }

    fn absent(&self, it: &Observation, stream: StreamId) -> Checked {
        let (known, history) = (self.known(stream, it.began), self.histories.get(&stream));
        let is_member =
            known.zip(history).is_some_and(|(known, history)| history.stays_from(&it.user, known));
        require(!is_member, Rule::Current, || format!("was denied {stream:.6} as its member"))
    }

    fn snapshot(&self, it: &Observation, streams: &[VerifiedStream]) -> Checked {
        let shown = streams.iter().map(|stream| Ok((stream.head(), self.stream(it, stream)?)));
        let shown: Vec<_> = shown.collect::<Checked<_>>()?;
        for (id, _) in self.histories.iter().filter(|(_, history)| history.group == it.group) {
            if shown.iter().all(|(head, _)| head.stream != *id) {
                self.absent(it, *id)?;
            }
        }
        let Some((first, group_wide)) = shown.first() else { return Ok(()) };
        // Whatever was seen before a head's entry was sent is older than that head.
        let latest =
            streams.iter().filter_map(|stream| self.sent.get(&stream.header().entry)).max();
        let members = &group_wide.state(first.position).roster;
        for (head, history) in &shown {
            let known = latest.and_then(|tick| self.known(head.stream, *tick));
            require(known <= Some(head.position), Rule::Atomic, || {
                format!("got {} beside a head that came after {known:?}", place(*head))
            })?;
            let inside =
                history.state(head.position).roster.keys().all(|user| members.contains_key(user));
            require(inside, Rule::Atomic, || {
                format!("at {} a member is not in the group", place(*head))
            })?;
        }
        Ok(())
    }

    fn commit(&self, it: &Observation, commit: &Commit) -> Checked {
        let head = commit.header().head();
        let history = self.history(head, Rule::OneHistory)?;
        require(history.could_read(&it.user, head.position), Rule::Private, || {
            format!("was given {}", place(head))
        })?;
        let is_justified = commit.entry().is_some() || history.purged_by(head.position).is_some();
        require(is_justified, Rule::Whole, || format!("{} is withheld with no purge", place(head)))
    }

    fn page(
        &self,
        it: &Observation,
        stream: &VerifiedStream,
        window: Window,
        commits: &[Commit],
    ) -> Checked {
        let (head, history) = (stream.head(), self.stream(it, stream)?);
        let (floor, end) = (stream.member().floor, head.position + 1);
        let count = commits.len() as u64;
        let (wanted, available) = match window {
            Window::From { start, count: asked } => {
                (start.max(floor)..start.max(floor) + count, asked > 0 && start < end)
            }
            Window::Before { end: before, count: asked } => (
                before.min(end).saturating_sub(count)..before.min(end),
                asked > 0 && before > floor,
            ),
        };
        let is_wanted = commits.iter().map(Commit::position).eq(wanted) && available == (count > 0);
        require(is_wanted, Rule::Whole, || {
            format!("the page is not {window:?} at {}", place(head))
        })?;
        commits.iter().try_for_each(|commit| {
            self.commit(it, commit)?;
            let position = commit.position();
            require(position >= floor, Rule::Private, || {
                format!("got position {position}, below floor {floor}")
            })?;
            let is_purged = history.purged_by(position).is_some_and(|purge| purge < end);
            require(!is_purged || commit.entry().is_none(), Rule::Erased, || {
                format!("read purged position {position} at {}", place(head))
            })
        })
    }

    fn delivery(
        &self,
        it: &Observation,
        mode: TailMode,
        from: Option<u64>,
        head: Head,
        commits: &[Commit],
    ) -> Checked {
        let history = self.history(head, Rule::OneHistory)?;
        require(history.could_read(&it.user, head.position), Rule::Private, || {
            format!("followed up to {}", place(head))
        })?;
        commits.iter().try_for_each(|commit| self.commit(it, commit))?;
        let start = from.or(commits.first().map(Commit::position)).unwrap_or(head.position + 1);
        let mut delivered = commits.iter().map(Commit::position).peekable();
        for position in start..=head.position {
            let class = history.commits[position as usize].header().class;
            let is_due = mode == TailMode::Full
                || mode == TailMode::Messages && matches!(class, Class::Message | Class::Purge);
            let came = delivered.next_if_eq(&position).is_some();
            require(came || !is_due, Rule::Whole, || {
                format!("a {mode:?} tail left out {position} before {}", place(head))
            })?;
        }
        let is_new = delivered.next().is_none() && from.is_none_or(|from| from <= head.position);
        require(is_new, Rule::Whole, || {
            format!("a tail at {from:?} repeated itself up to {}", place(head))
        })
    }
}

fn timely(header: &Header, it: &Observation) -> Checked {
    let now = START_UNIX_SECONDS + it.at.as_secs();
    let is_true = (START_UNIX_SECONDS..=now).contains(&header.time.into());
    require(is_true, Rule::Timely, || {
        format!("{} has time {} at {now}", place(header.head()), header.time)
    })
}

fn history(history: &History) -> Checked {
    let mut entries = BTreeSet::new();
    history.commits.iter().try_for_each(|commit| {
        let header = commit.header();
        require(entries.insert(header.entry), Rule::Once, || {
            format!("{} repeats an entry", place(header.head()))
        })?;
        let Some(&Content::Expire { before, .. }) = commit.entry().map(|entry| &entry.content)
        else {
            return Ok(());
        };
        let age_s = header.time - history.commits[before as usize - 1].header().time;
        let is_due = history
            .state(header.position)
            .settings
            .retention_s
            .is_some_and(|kept_s| age_s >= kept_s);
        require(is_due, Rule::Timely, || format!("{} expires messages early", place(header.head())))
    })
}

/// A client may drop what it should not have been sent, so this looks at the bytes themselves.
fn wires(
    notes: &Notes,
    histories: &Histories,
    readers: &BTreeMap<String, Vec<PublicKey>>,
) -> Checked {
    for history in histories.values() {
        for header in history.commits.iter().map(Commit::header) {
            let Some(marker) = notes.markers.get(&header.entry) else { continue };
            for (address, users) in readers {
                let got =
                    notes.received.get(address).is_some_and(|markers| markers.contains(marker));
                let may = || users.iter().any(|user| history.could_read(user, header.position));
                require(!got || may(), Rule::Private, || {
                    format!("{address} was sent the text at {}", place(header.head()))
                })?;
            }
        }
    }
    Ok(())
}
