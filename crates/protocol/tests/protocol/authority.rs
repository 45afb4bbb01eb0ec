//! An authority in memory that keeps every version of every stream, and can be made to cheat.

use std::collections::BTreeMap;

use guildhall_protocol::tree::{self, Node};
use guildhall_protocol::*;

/// Each name stands for one key.
pub fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(hash(Tag::Server, name).0)
}

pub fn id(name: &str) -> PublicKey {
    key(name).public()
}

pub fn tenure_key(tenure: u32) -> SecretKey {
    key(&format!("tenure {tenure}"))
}

/// A subtree's hash, straight from its definition.
pub fn subtree(ids: &[Hash], Node { level, start }: Node) -> Hash {
    let Some(level) = level.checked_sub(1) else { return ids[start as usize] };
    let halves = [start, start + (1 << level)].map(|start| subtree(ids, Node { level, start }));
    hash(Tag::TreeNode, &halves)
}

#[derive(Clone)]
pub struct Stream {
    /// The tip before each position, and the one after the last.
    pub tips: Vec<Tip>,
    /// The state at each of `tips`.
    pub states: Vec<State>,
    pub slots: Vec<Slot>,
    pub headers: Vec<Header>,
    /// The purge of each slot that has lost its names.
    stripped: BTreeMap<u64, u64>,
}

impl Stream {
    pub fn size(&self) -> u64 {
        self.slots.len() as u64
    }

    pub fn tip(&self) -> &Tip {
        self.tips.last().unwrap()
    }

    pub fn state(&self) -> &State {
        self.states.last().unwrap()
    }

    pub fn header(&self) -> Header {
        *self.headers.last().unwrap()
    }

    fn push(&mut self, slot: Slot, state: State) {
        let mut tip = self.tip().clone();
        self.headers.push(tip.append(&slot).unwrap().0);
        self.tips.push(tip);
        self.states.push(state);
        self.slots.push(slot);
    }

    fn hashes(&self, nodes: impl Iterator<Item = Node>) -> Vec<Hash> {
        let ids: Vec<Hash> = self.headers.iter().map(|header| header.id().into()).collect();
        nodes.map(|node| subtree(&ids, node)).collect()
    }

    /// Puts another id at `position` in the tree, and keeps every id after it.
    pub fn swap_leaf(&mut self, position: usize) {
        self.headers[position].entry = Hash::ZERO;
        for at in position + 1..self.tips.len() {
            let tip = &self.tips[at];
            let opening =
                Opening { peaks: self.hashes(tree::cover(0, at as u64)), ..tip.opening() };
            self.tips[at] = Tip::open(tip.group(), tip.stream(), &opening).unwrap();
        }
    }

    /// The slot at `position`, withheld in the name of `purge`.
    pub fn withheld(&self, position: u64, purge: u64) -> Option<Slot> {
        self.slots[position as usize].withheld(self.tip().group(), self.tip().stream(), purge)
    }

    /// The slot at `position` as a reader may have it.
    pub fn served(&self, position: u64) -> Slot {
        // Under a loss number, cases withhold for themselves.
        let is_covered = |range: &Positions| {
            loss_of(range.start) == 0 && self.state().jumps().indexes_of(range).contains(&position)
        };
        let covers =
            |slot: &Slot| slot.entry().is_some_and(|it| it.content.named().iter().any(is_covered));
        let purge = self.slots.iter().position(covers);
        let withheld = purge.and_then(|purge| self.withheld(position, purge as u64));
        let stripped = || {
            self.stripped.get(&position).and_then(|at| self.slots[position as usize].stripped(*at))
        };
        withheld.or_else(stripped).unwrap_or_else(|| self.slots[position as usize].clone())
    }

    pub fn span(&self, positions: Positions) -> Span {
        let slots: Vec<_> = positions.clone().map(|position| self.served(position)).collect();
        Span {
            opening: self.tips[positions.start as usize].opening(),
            slots: slots.iter().collect(),
            closing: self.hashes(tree::closing(positions.end, self.size())),
        }
    }

    pub fn page(&self, positions: Positions) -> Page {
        self.page_of(&Vec::from_iter(positions))
    }

    /// With the slots at `sent`, and skips between them.
    pub fn page_of(&self, sent: &[u64]) -> Page {
        let (end, slots) = (sent[sent.len() - 1] + 1, sent.iter().map(|at| self.served(*at)));
        let span =
            Span { slots: Vec::from_iter(slots).iter().collect(), ..self.span(sent[0]..end) };
        let between = sent.windows(2).map(|pair| pair[0] + 1..pair[1]).filter(|it| !it.is_empty());
        let count = |size: u64| self.tips[size as usize].messages();
        let skip = |it: Positions| {
            self.pass(
                it.clone(),
                count(it.start) != count(it.end) || self.slots[it.end as usize].changes_settings(),
            )
        };
        let named = span.slots.encoded().filter_map(Slot::purge_of);
        let beyond: std::collections::BTreeSet<_> =
            named.filter(|purge| !sent.contains(purge)).collect();
        let purges = beyond.into_iter().map(|at| self.span(at..at + 1)).collect();
        Page { span, skips: Vec::from_iter(between.map(skip)).iter().collect(), purges }
    }

    pub fn pass(&self, Positions { start, end }: Positions, with_header: bool) -> Skip {
        let (header, roots) = (self.headers[end as usize - 1], |at| self.tips[at as usize].roots());
        Skip {
            positions: start..end,
            subtrees: self.hashes(tree::cover(start, end - 1)),
            last: if with_header { Last::Header(header.into()) } else { Last::Id(header.id()) },
            changes: roots(end).changes_from(roots(start)),
        }
    }

    /// The positions whose slots answer `window`.
    fn sent(&self, window: Window, readable: Positions) -> Vec<u64> {
        let Positions { start, end } = window.within(readable);
        let is_sent = |&at: &u64| {
            let count = |size: u64| {
                let counts = Counts(self.tips[size as usize].opening().messages);
                if window.skips_purges() { counts.less_purges() } else { counts.all() }
            };
            let is_due = count(at) != count(at + 1)
                || self.states[at as usize].settings != self.states[at as usize + 1].settings;
            is_due || !window.skips() || at == start || at + 1 == end
        };
        let mut sent = Vec::from_iter((start..end).filter(is_sent));
        if !window.is_forwards() {
            sent.reverse();
        }
        let is_message =
            |index: &usize| self.headers[sent[*index] as usize].class == Class::Message;
        let last =
            (0..sent.len()).filter(is_message).nth(window.count().saturating_sub(1) as usize);
        sent.truncate(last.map_or(usize::MAX, |last| last + 1));
        sent.sort_unstable();
        sent
    }

    pub fn inclusion(&self, position: u64) -> Inclusion {
        let Span { opening, closing, .. } = self.span(position..position + 1);
        Inclusion { header: self.headers[position as usize], peaks: opening.peaks, closing }
    }

    pub fn warrants<'a>(
        &self,
        (due, wide): (Due, &Self),
        slots: impl Iterator<Item = &'a Slots>,
    ) -> Vec<Entry> {
        let [own, wide] =
            [self, wide].map(|it| Warrants::among(it.slots.iter().filter_map(Slot::entry)));
        let Ok(entries) = due.select((&own, &wide), &due.rights_in(slots), u64::MAX);
        entries
    }

    pub fn part(
        &self,
        group: &Authority,
        user: &PublicKey,
        want: Option<&Want>,
        is_open: bool,
    ) -> StreamSnapshot {
        let state = self.state();
        let readable = state.roster.get(user).map_or(0, |member| member.floor)..self.size();
        let sent = self.sent(want.map_or(Window::NONE, |want| want.window), readable.clone());
        let known = want
            .and_then(|want| want.known)
            .filter(|known| (readable.start..readable.end - 1).contains(known));
        let peaks = self.tips[self.slots.len() - 1].tree().peaks();
        let in_page = is_open && sent.last() == Some(&(self.size() - 1));
        let with_seal = is_open && Want::needs_seal(want, self.tip().is_group_wide());
        let page = (!sent.is_empty()).then(|| self.page_of(&sent));
        let due = Due::at_floor(&group.chain, self.tip().stream(), readable.start);
        StreamSnapshot {
            warrants: self.warrants((due, group.wide()), page.iter().flat_map(Page::all_slots)),
            head: (!in_page).then(|| HeadProof {
                header: self.header(),
                peaks,
                roots: state.roots(),
            }),
            settings: state.settings.clone(),
            membership: state.roster.prove(user),
            seal: state.settings.seal.filter(|_| with_seal).map(|at| self.span(at..at + 1)),
            known: known.map(|position| self.inclusion(position)),
            page,
            below_floor: None,
        }
    }

    pub fn skip(&self, positions: Positions) -> Step {
        Step::Skip(self.pass(positions, true))
    }

    pub fn steps(&self, from: u64, mode: TailMode) -> Vec<Step> {
        let skipped = |header: &Header| match mode {
            _ if self.slots[header.position as usize].changes_settings() => false,
            TailMode::Full => false,
            TailMode::Messages => header.class == Class::State,
            TailMode::Heads => true,
        };
        let step = |run: &[Header]| {
            let positions = run[0].position..run[0].position + run.len() as u64;
            match skipped(&run[0]) {
                true => {
                    let next = self.slots.get(positions.end as usize);
                    let with_header =
                        mode == TailMode::Heads || next.is_none_or(Slot::changes_settings);
                    Step::Skip(self.pass(positions, with_header))
                }
                false => Step::Slots(self.span(positions).slots),
            }
        };
        let runs = self.headers[from as usize..].chunk_by(|a, b| skipped(a) == skipped(b));
        runs.map(step).collect()
    }
}

#[derive(Clone)]
pub struct Authority {
    pub chain: Chain,
    pub streams: BTreeMap<StreamId, Stream>,
    /// Ten seconds pass with each commit.
    pub time: Time,
    /// Of the entries that it makes.
    pub format: u8,
}

impl Authority {
    pub fn found(owner: &str) -> Self {
        Self::found_with(owner, [7; 16])
    }

    /// With a charter that names the first policy.
    pub fn found_for(owner: &str, history: Policy) -> Self {
        Self::found_with(owner, Charter::salt_for([7; 16], history))
    }

    fn found_with(owner: &str, salt: Salt) -> Self {
        let charter =
            Charter { version: RECORD_VERSION, owner: id(owner), server: id("server 0"), salt };
        let first = tenure_key(0).public();
        let genesis = Genesis::sign(key(owner).sign(charter), first, &key("server 0"));
        let chain = Chain::found(genesis).unwrap();
        Self { chain, streams: BTreeMap::new(), time: 1_800_000_000, format: FORMAT_VERSION }
    }

    pub fn group(&self) -> GroupId {
        self.chain.group()
    }

    pub fn main(&self) -> StreamId {
        self.group().stream()
    }

    pub fn tenure(&self) -> u32 {
        self.chain.current().number
    }

    pub fn entry(&self, author: &SecretKey, stream: StreamId, content: Content) -> Entry {
        let salt = *hash(Tag::Server, &self.time).0.first_chunk().unwrap();
        let (group, deadline) = (self.group(), self.time + 60);
        let mut entry = Entry::sign_in(self.format, author, group, stream, salt, deadline, content);
        if let (Some(turn), Some(held)) = (&mut entry.annex.turn, self.streams.get(&stream)) {
            *turn = held.state().turn(&entry.author);
        }
        let size = self.streams.get(&stream).map_or(0, Stream::size);
        entry.not_before(size).signed(author, group, stream)
    }

    fn stream_or_empty(&self, stream: StreamId) -> Stream {
        self.streams.get(&stream).cloned().unwrap_or_else(|| Stream {
            tips: vec![Tip::start(self.group(), stream, self.tenure())],
            states: vec![State::default()],
            slots: Vec::new(),
            headers: Vec::new(),
            stripped: BTreeMap::new(),
        })
    }

    pub fn commit(&mut self, id: StreamId, entry: Entry) -> Result<Header, Refusal> {
        let mut stream = self.stream_or_empty(id);
        let mut ledger = Ledger::restore(stream.tip().clone(), stream.state().clone()).unwrap();
        let cited = entry
            .content
            .cites(stream.state().jumps())
            .and_then(|at| stream.slots.get(at as usize));
        let hashes = entry.hashes(self.group(), id);
        let outcome = ledger.commit(&self.chain, entry, &hashes, self.time, cited.map(Slot::facts));
        let Ok((slot, header)) = outcome else {
            assert_eq!(ledger.tip(), stream.tip(), "a refusal moved the tip");
            assert_eq!(encode(ledger.state()), encode(stream.state()), "a refusal changed state");
            return outcome.map(|(_, header)| header);
        };
        stream.stripped.extend(ledger.take_stripped());
        stream.push(slot, ledger.state().clone());
        assert_eq!((stream.header(), stream.tip()), (header, ledger.tip()));
        self.streams.insert(id, stream);
        self.time += 10;
        Ok(header)
    }

    pub fn write(&mut self, author: &str, stream: StreamId, content: Content) -> Header {
        self.commit(stream, self.entry(&key(author), stream, content)).unwrap()
    }

    /// Commits `entry` without asking the fold, with `effect` as its effect.
    pub fn force(&mut self, id: StreamId, entry: Entry, effect: impl FnOnce(&mut State)) {
        let mut stream = self.stream_or_empty(id);
        let mut state = stream.state().clone();
        effect(&mut state);
        let changes = state.roots().changes_from(stream.tip().roots());
        stream.push(Slot::Full { time: self.time, entry, changes }, state);
        self.streams.insert(id, stream);
        self.time += 10;
    }

    pub fn next_server(&self) -> String {
        format!("server {}", self.tenure() + 1)
    }

    pub fn seal(&self, stream: StreamId) -> Content {
        let tip = self.streams[&stream].tip();
        let server = id(&self.next_server());
        Content::Seal { position: tip.size(), previous: tip.previous(), server }
    }

    pub fn seal_all(&mut self) {
        for stream in self.streams.keys().copied().collect::<Vec<_>>() {
            self.write(&format!("tenure {}", self.tenure()), stream, self.seal(stream));
        }
    }

    /// The next handoff's record, signed by these three.
    pub fn handoff(&self, owner: &str, incoming: &str, outgoing: &SecretKey) -> Record {
        let order = key(owner).sign(self.chain.order(id(&self.next_server())));
        let succession = Succession { order, key: tenure_key(self.tenure() + 1).public() };
        Record::Handoff(Handoff::release(key(incoming).sign(succession), outgoing))
    }

    pub fn release(&mut self, owner: &str) {
        let record = self.handoff(owner, &self.next_server(), &tenure_key(self.tenure()));
        self.chain = self.chain.clone().appended(&[record]).unwrap();
    }

    pub fn statement(
        &self,
        request: Option<Hash>,
        heads: Vec<Head>,
        verdicts: Vec<Verdict>,
    ) -> Signed<Statement> {
        let (group, tenure, time) = (self.group(), self.tenure(), self.time);
        tenure_key(tenure).sign(Statement {
            group,
            tenure,
            time,
            request,
            heads,
            verdicts,
            extensions: <_>::default(),
        })
    }

    pub fn ask(&self, user: &str, operation: Operation) -> Signed<Ask> {
        let (group, tenure, expires) = (self.group(), self.tenure(), self.time + 60);
        let nonce = [1; 16];
        key(user).sign(Ask {
            group,
            tenure,
            record: Some(self.chain.current().record),
            user: id(user),
            via: None,
            nonce,
            expires,
            operation,
            certificate: None,
            extensions: <_>::default(),
        })
    }

    /// The answer to an ask whose joins have been committed.
    pub fn answer(&self, ask: &Ask) -> Frame {
        let sign = |heads, verdicts| self.statement(Some(ask.digest()), heads, verdicts);
        let (parts, joins): (Vec<_>, _) = match &ask.operation {
            Operation::Open(Open { wants, joins, .. }) => {
                let mut streams: Vec<_> = self.streams.iter().collect();
                streams.retain(|(_, stream)| stream.state().roster.get(&ask.user).is_some());
                streams.sort_by_key(|(id, _)| **id != self.main());
                let want = |id| wants.iter().find(|want| want.stream == id);
                let parts = streams
                    .iter()
                    .map(|(id, stream)| (**id, stream.part(self, &ask.user, want(**id), true)));
                (parts.collect(), joins.len())
            }
            Operation::Read(want) => (
                vec![(
                    want.stream,
                    self.streams[&want.stream].part(self, &ask.user, Some(want), false),
                )],
                0,
            ),
            Operation::Members { want, users } => {
                let stream = &self.streams[&want.stream];
                let membership = stream.state().roster.prove_each(users.iter().chain([&ask.user]));
                let part = stream.part(self, &ask.user, Some(want), false);
                (vec![(want.stream, StreamSnapshot { membership, ..part })], 0)
            }
            &Operation::List { stream, map, from, rows } => {
                let (header, state) =
                    (self.streams[&stream].header(), self.streams[&stream].state());
                let (rows, through) = list(state, map, from, rows);
                let statement = sign(vec![header.head()], vec![]);
                return Frame::Listing { statement, header, roots: state.roots(), through, rows };
            }
            &Operation::Offers { after } => {
                let offer = |(&circle, stream): (&StreamId, &Stream)| {
                    let (state, name) = (stream.state(), stream.state().settings.name.clone());
                    let Invite { expires, origin, .. } = state.live_invite(&ask.user, self.time)?;
                    (circle > after).then_some(Offer {
                        circle,
                        name,
                        maker: origin?.maker,
                        expires,
                    })
                };
                let offers = self.streams.iter().filter_map(offer).collect();
                return Frame::Verdicts(sign(vec![], vec![Verdict::Offers(offers)]));
            }
            &Operation::Own { stream, from } => {
                let held = &self.streams[&stream];
                let own = |index| {
                    let entry =
                        held.served(index).entry().cloned().filter(Entry::is_authors_text)?;
                    (entry.author == ask.user).then(|| (index, entry.salt_hash()))
                };
                let rows = (from..held.size()).filter_map(own).collect();
                return Frame::Verdicts(sign(vec![], vec![Verdict::Own(rows)]));
            }
            &Operation::Seal { stream, tenure, .. } => {
                let Stream { headers, slots, .. } = &self.streams[&stream];
                let at =
                    headers.iter().position(|it| it.class == Class::Seal && it.tenure == tenure);
                let entry = at.and_then(|at| slots[at].entry().cloned().map(Box::new));
                return Frame::Verdicts(sign(vec![], vec![Verdict::Seal(entry)]));
            }
            &Operation::Preview(admission) => {
                let wide = &self.streams[&self.main()];
                let ledger = Ledger::restore(wide.tip().clone(), wide.state().clone()).unwrap();
                return Frame::Verdicts(
                    match ledger.preview(wide.header(), (ask.user, admission), self.time) {
                        Ok(it) => sign(vec![it.header.head()], vec![Verdict::Preview(it.into())]),
                        Err(refusal) => sign(vec![], vec![Verdict::Refused(refusal)]),
                    },
                );
            }
            Operation::Withdraw(_) => {
                return Frame::Verdicts(sign(vec![], vec![Verdict::Refused(Refusal::Withdrawn)]));
            }
            Operation::Homes => {
                return Frame::Verdicts(sign(
                    vec![],
                    vec![Verdict::Homes { homes: vec![], last: Hash::ZERO }],
                ));
            }
            Operation::Heads | Operation::Check { .. } => {
                let is_own = |stream: &&Stream| stream.state().roster.get(&ask.user).is_some();
                let own = self.streams.values().filter(is_own);
                let mut heads = Vec::from_iter(own.map(|stream| stream.header().head()));
                heads.sort_by_key(|head| head.stream != self.main());
                return Frame::Verdicts(sign(heads, vec![]));
            }
            Operation::Later(_) => return Frame::Problem(Problem::Unsupported),
            Operation::HandOff { .. } => {
                let verdict = Verdict::Handoff(HandoffOutcome::Declined);
                return Frame::Verdicts(sign(vec![], vec![verdict]));
            }
        };
        let head = |(id, part)| (self.streams[&id].header().head(), part);
        let (heads, streams): (_, Vec<_>) = parts.into_iter().map(head).unzip();
        let mut verdicts = vec![Verdict::Joined; joins];
        verdicts.extend(Verdict::on_pages(&streams));
        Frame::Snapshot { statement: sign(heads, verdicts), streams }
    }

    pub fn tail(&self, stream: StreamId, from: u64, mode: TailMode) -> Frame {
        let stream = &self.streams[&stream];
        let statement = self.statement(None, vec![stream.header().head()], vec![]);
        let (steps, due) =
            (stream.steps(from, mode), Due::in_tail(self.group(), stream.tip().stream()));
        let slots =
            steps.iter().filter_map(|it| if let Step::Slots(it) = it { Some(it) } else { None });
        Frame::Tail(TailFrame {
            statement,
            warrants: stream.warrants((due, self.wide()), slots),
            steps,
        })
    }
}

fn list(state: &State, map: MapName, from: Hash, rows: u32) -> (Listing, Hash) {
    fn wrap<V>(page: (MapProof<V>, Hash), kind: fn(MapProof<V>) -> Listing) -> (Listing, Hash) {
        (kind(page.0), page.1)
    }
    match map {
        MapName::Roster => wrap(state.roster.prove_from(from, rows), Listing::Roster),
        MapName::Bans => wrap(state.bans.prove_from(from, rows), Listing::Bans),
        MapName::Invites => wrap(state.invites.prove_from(from, rows), Listing::Invites),
        MapName::Timeouts => wrap(state.timeouts.prove_from(from, rows), Listing::Timeouts),
        MapName::Channels => wrap(state.channels.rows.prove_from(from, rows), Listing::Channels),
    }
}
