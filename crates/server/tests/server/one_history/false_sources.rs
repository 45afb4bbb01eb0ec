//! The source of a handoff writes the history that it hands over, and knows all of it. Neither lets
//! it stop its honest successor, or have that sign what is not so.

use std::collections::BTreeMap;

use guildhall_host::Route;
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::*;
use guildhall_server::peers::{Foretold, Heard, NextStep, PeerFrame, PeerRequest, Run, TenureId};

use crate::harness::*;

/// A group that exists only at the server "source", which hands it to the scene's first server.
struct Source {
    scene: Scene,
    chain: Chain,
    streams: BTreeMap<StreamId, (Ledger, Vec<Slot>)>,
    /// Of the next commit.
    time: Time,
    /// Anyone, calling the tenure that follows.
    caller: Wire,
}

impl Source {
    /// Its owner began it `age_s` ago.
    async fn new(age_s: Time) -> Self {
        let scene = Scene::new(Policy::Full).await;
        let (owner, server) = (key_of("owner"), key_of("source"));
        let (version, salt) = (RECORD_VERSION, [0; 16]);
        let charter = Charter { version, owner: owner.public(), server: server.public(), salt };
        let genesis = Genesis::sign(owner.sign(charter), key_of("tenure").public(), &server);
        let (chain, mut caller) = (Chain::found(genesis).unwrap(), scene.wire(None));
        (caller.group, caller.tenure) = (chain.group(), 1);
        let time = caller.now() - age_s;
        let mut source = Self { scene, chain, streams: BTreeMap::new(), time, caller };
        source.commit("owner", source.wide(), creation());
        source
    }

    fn wide(&self) -> StreamId {
        self.chain.group().stream()
    }

    fn sign(&self, author: &str, stream: StreamId, content: Content) -> Addressed {
        let mut signed = self.caller.entry_until(&key_of(author), stream, content, self.time + 200);
        if stream == StreamId::ZERO {
            signed.stream = signed.entry.circle(self.chain.group());
        }
        signed
    }

    fn commit(&mut self, author: &str, stream: StreamId, content: Content) -> Addressed {
        self.append(self.sign(author, stream, content))
    }

    fn append(&mut self, signed: Addressed) -> Addressed {
        let group = self.chain.group();
        let Addressed { stream, entry } = signed.clone();
        let new = || (Ledger::start(group, stream, 0), Vec::new());
        let (ledger, slots) = self.streams.entry(stream).or_insert_with(new);
        let cited = entry.content.cited().map(|at| slots[at as usize].facts());
        let hashes = entry.hashes(group, stream);
        slots.push(ledger.commit(&self.chain, entry, &hashes, self.time, cited).unwrap().0);
        signed
    }

    /// Puts a withheld slot with this entry hash in the group-wide stream. It names "accomplice" as
    /// its author, who retracts it.
    fn plant(&mut self, entry: Hash) {
        let (wide, salt_hash) = (self.wide(), Hash([7; 32]));
        let (ledger, slots) = self.streams.get_mut(&wide).unwrap();
        let author = Entry::author_hash(key_of("accomplice").public(), salt_hash);
        let position = slots.len() as u64;
        slots.push(Slot::Withheld {
            time: self.time,
            author,
            entry,
            changes: vec![],
            purge: position + 1,
        });
        ledger.replay(&self.chain, &slots[position as usize], None).unwrap();
        self.commit("accomplice", wide, Content::Retract { position, salt_hash });
    }

    fn admit_accomplice(&mut self) {
        let (wide, invite) = (self.wide(), key_of("invite"));
        let terms = InviteTerms { expires: Time::MAX, uses: None };
        self.commit("owner", wide, Content::Invite { key: invite.public(), terms });
        let joiner = key_of("accomplice").public();
        let join = Content::join(self.chain.group(), wide, &invite, joiner, Profile::default());
        self.commit("accomplice", wide, join);
    }

    async fn step(&self, request: PeerRequest) -> PeerFrame {
        let wire = self.scene.wire(Some(key_of("source").public()));
        let answer = wire.raw((&self.scene.first, 0), Route::Server, request.to_bytes()).await;
        let Some(Heard::Peer(frame)) = Heard::from_prefixed(&answer) else { panic!("{answer:?}") };
        frame
    }

    /// Sends the last `count` slots of each stream.
    fn copy(&self, count: usize, then: NextStep) -> PeerRequest {
        let runs = self.streams.iter().map(|(&stream, (_, slots))| {
            let start = slots.len().saturating_sub(count);
            let slots = Slots::from_iter(&slots[start..]);
            (Run { stream, born: 0, start: start as u64, slots }, None)
        });
        let tenure = TenureId::current(&self.chain).next();
        PeerRequest::Copy { tenure, attempt: 1, refusals: Vec::new(), runs: runs.collect(), then }
    }

    async fn offer(&self) -> Signed<Succession> {
        let source = config("source", 1).hint();
        let order = key_of("owner").sign(self.chain.order(self.scene.first.key()));
        let records = self.chain.records().to_vec();
        self.scene.mandate(&self.chain, &self.scene.first, 1).await;
        let answer = self.step(PeerRequest::Offer { attempt: 1, records, order, source }).await;
        let PeerFrame::Accepted { succession, .. } = answer else { panic!("{answer:?}") };
        succession
    }

    /// Has the target take the copy. Returns the request that activates it, and the seals.
    async fn release(&mut self) -> (PeerRequest, Vec<Addressed>) {
        let (server, succession) = (self.scene.first.key(), self.offer().await);
        let tips = Vec::from_iter(self.streams.values().map(|(ledger, _)| ledger.tip().clone()));
        let heads = Vec::from_iter(tips.iter().map(Tip::previous));
        let heads = hash(Tag::Server, &("heads", self.chain.group(), heads));
        let answer = self.step(self.copy(usize::MAX, NextStep::Ready(heads))).await;
        assert!(matches!(answer, PeerFrame::Ready { .. }), "{answer:?}");
        let seals = Vec::from_iter(tips.iter().map(|tip| {
            self.time = self.caller.now().max(tip.time());
            let seal = Content::Seal { position: tip.size(), previous: tip.previous(), server };
            self.commit("tenure", tip.stream(), seal)
        }));
        (self.copy(1, NextStep::Activate(Handoff::release(succession, &key_of("tenure")))), seals)
    }

    /// Returns the seals.
    async fn hand_off(&mut self) -> Vec<Addressed> {
        let (activation, seals) = self.release().await;
        assert!(matches!(self.step(activation).await, PeerFrame::Yes));
        seals
    }

    async fn call(&self, request: &Request) -> Frame {
        self.caller.call((&self.scene.first, 0), request).await
    }

    async fn submit(&self, entry: Addressed) -> Frame {
        self.call(&self.caller.submit(vec![entry])).await
    }

    async fn show(&self, chain: ChainPart, statement: Signed<Statement>) {
        let (group, statement) = (self.chain.group(), Some(statement));
        self.call(&Request::Witness { group, chain, statement }).await;
    }

    async fn takes_writes(&self) -> bool {
        let answer =
            self.submit(self.caller.entry(&key_of("owner"), self.wide(), text("on"))).await;
        matches!(answer, Frame::Verdicts(_)) && matches!(verdicts(&answer), [Verdict::Committed(_)])
    }
}

fn creation() -> Content {
    Content::Create { name: "stream".into(), history: Policy::Full, profile: Profile::default() }
}

/// Hands over a circle that was closed so long ago that its successor soon erases it. Returns its seal.
async fn hand_off_spent_circle() -> (Source, Addressed) {
    let mut source = Source::new(DEADLINE_S_MAX + 100).await;
    let circle = source.commit("owner", StreamId::ZERO, creation()).stream;
    source.commit("owner", circle, Content::Leave);
    let closing = Closing { user: key_of("owner").public(), time: source.time };
    source.commit("tenure", circle, Content::Close(closing));
    let seal = source.hand_off().await.into_iter().find(|seal| seal.stream == circle).unwrap();
    (source, seal)
}

#[test]
fn a_copy_that_lacks_a_listed_channel_is_not_taken() {
    for sends_channel in [true, false] {
        run(async {
            let mut source = Source::new(10).await;
            let (group, change) = (
                source.chain.group(),
                ChannelChange::Create { name: "news".into(), history: Policy::Full },
            );
            let channel =
                source.commit("owner", source.wide(), change.into()).entry.channel(group).unwrap();
            if sends_channel {
                let (first, mut ledger) = (
                    source.sign("tenure", channel, Content::BeginChannel(Policy::Full)).entry,
                    Ledger::start(group, channel, 0),
                );
                let (basis, hashes) = (
                    (&source.chain, Some(&source.streams[&source.wide()].0)),
                    first.hashes(group, channel),
                );
                let (slot, _) =
                    ledger.commit_under(basis, first, &hashes, source.time, None).unwrap();
                source.streams.insert(channel, (ledger, vec![slot]));
            }
            source.offer().await;
            let heads = Vec::from_iter(source.streams.values().map(|it| it.0.tip().previous()));
            let ready = NextStep::Ready(hash(Tag::Server, &("heads", group, heads)));
            let answer = source.step(source.copy(usize::MAX, ready)).await;
            assert_eq!(matches!(answer, PeerFrame::Ready { .. }), sends_channel, "{answer:?}");
        });
    }
}

#[test]
fn an_authoritys_own_entry_gets_no_receipt() {
    run(async {
        let (source, seal) = hand_off_spent_circle().await;
        assert_eq!(refusal(&source.submit(seal).await), Some(Refusal::NoAccess));
    });
}

#[test]
fn a_receipt_for_an_earlier_tenures_commit_in_an_erased_circle_stops_nothing() {
    run(async {
        let (source, seal) = hand_off_spent_circle().await;
        let (group, (ledger, slots)) = (source.chain.group(), &source.streams[&seal.stream]);
        let mut tip = Tip::start(group, seal.stream, 0);
        let header = slots.iter().map(|slot| tip.append(slot).unwrap().0).last().unwrap();
        assert_eq!(header.id(), ledger.tip().previous());
        // The last release signed such receipts.
        let Frame::Verdicts(answer) = source.submit(seal).await else { panic!() };
        let is_signer = |key: &SecretKey| answer.claim(key.public()).holds();
        let key = source.scene.first.secrets().into_iter().find(is_signer).unwrap();
        let verdicts = vec![Verdict::Committed(header)];
        sleep(seconds(30)).await;
        source
            .show(source.chain.part(0, None), key.sign(Statement { verdicts, ..answer.value }))
            .await;
        assert!(source.takes_writes().await);
    });
}

#[test]
fn a_head_that_a_rival_tenure_signed_stops_nothing() {
    run(async {
        let mut source = Source::new(0).await;
        let (group, server) = (source.chain.group(), key_of("source"));
        // The target knows the group, as the home of any of its members does.
        let member = source.scene.resident(&source.scene.first).await;
        let mut homeward = source.scene.wire(None);
        (homeward.group, homeward.via) = (group, Some(source.scene.first.key()));
        let mut introduction = homeward.ask(&member.key, Operation::Heads);
        let Request::ViaHome { chain, .. } = &mut introduction else { unreachable!() };
        *chain = Some(source.chain.part(0, None));
        homeward.call((&source.scene.first, 0), &introduction).await;

        let (activation, _) = source.release().await;
        let order = key_of("owner").sign(source.chain.order(server.public()));
        let renewal = server.sign(Succession { order, key: key_of("rival").public() });
        let record = Record::Handoff(Handoff::release(renewal, &key_of("tenure")));
        let rival = source.chain.clone().appended(&[record]).unwrap();
        let head = Head { stream: source.wide(), position: 1000, id: CommitId::ZERO };
        let head = key_of("rival").sign(Statement::of_tail(group, 1, source.time, head));
        // A newer card makes each wait for the log, between reading the chain and checking the head.
        let witnesses = (1..200).map(async |serial| {
            sleep(ms(serial)).await;
            let hint = config("source", 1).hint();
            let card = server.sign(Card {
                hint,
                serial,
                name: "source".into(),
                web: None,
                extensions: <_>::default(),
            });
            source.show(rival.part(0, Some(card)), head.clone()).await;
        });
        let activated = async {
            sleep(ms(50)).await;
            source.step(activation).await
        };
        tokio::join!(futures::future::join_all(witnesses), activated);
        assert!(source.takes_writes().await);
    });
}

#[test]
fn a_withheld_slot_that_names_another_entrys_hash_does_not_answer_for_it() {
    let ban = Content::Ban { user: key_of("accomplice").public() };
    for (content, bytes_alike) in [(ban.clone(), 32), (ban, 16), (text("hers"), 32)] {
        run(async {
            let mut source = Source::new(0).await;
            source.admit_accomplice();
            let kept_back = source.sign("owner", source.wide(), content);
            let hashes = kept_back.entry.hashes(source.chain.group(), source.wide());
            let mut planted = hashes.entry;
            planted.0[bytes_alike..].fill(0);
            source.plant(planted);
            source.hand_off().await;

            let class = kept_back.entry.content.class();
            let answer = source.submit(kept_back).await;
            let [Verdict::Committed(header)] = verdicts(&answer) else { panic!("{answer:?}") };
            assert_eq!((header.tenure, header.class), (1, class));
            assert_eq!((header.entry, header.author), (hashes.entry, hashes.author));
        });
    }
}

#[test]
fn a_withheld_slot_answers_the_retry_of_a_message_and_of_nothing_else() {
    let ban = Content::Ban { user: key_of("accomplice").public() };
    for (content, tenure) in [(text("purged"), 0), (ban, 1)] {
        run(async {
            let mut source = Source::new(0).await;
            let (wide, time) = (source.wide(), source.time);
            let sent = source.sign("owner", wide, content);
            let EntryHashes { entry, author, .. } = sent.entry.hashes(source.chain.group(), wide);
            let (ledger, slots) = source.streams.get_mut(&wide).unwrap();
            slots.push(Slot::Withheld { time, author, entry, changes: vec![], purge: 2 });
            ledger.replay(&source.chain, &slots[1], None).unwrap();
            source.commit("owner", wide, Content::Purge { ranges: Vec::from_iter(Some(1..2)) });
            source.hand_off().await;

            let answer = source.submit(sent).await;
            let [Verdict::Committed(header)] = verdicts(&answer) else { panic!("{answer:?}") };
            assert_eq!(header.tenure, tenure);
        });
    }
}

#[test]
fn a_copy_is_refused_if_a_purge_that_was_foretold_does_not_come() {
    // That commit purges the message, is another message, or is never sent.
    for (is_purge, purge) in [(true, 2), (false, 2), (true, 9)] {
        run(async {
            let mut source = Source::new(0).await;
            let (stream, tenure) = (source.wide(), TenureId::current(&source.chain).next());
            source.commit("owner", stream, text("wanted"));
            source.offer().await;
            source.step(source.copy(usize::MAX, NextStep::Wait)).await;
            let rows = vec![Foretold { stream, purge, positions: 1..2 }];
            let answer = source.step(PeerRequest::Foretold { tenure, attempt: 1, rows }).await;
            assert!(matches!(answer, PeerFrame::Sizes(sizes) if sizes == [2]));

            let ranges = Vec::from_iter(Some(1..2));
            source.commit(
                "owner",
                stream,
                if is_purge { Content::Purge { ranges } } else { text("more") },
            );
            let heads = vec![source.streams[&stream].0.tip().previous()];
            let heads = hash(Tag::Server, &("heads", source.chain.group(), heads));
            let answer = source.step(source.copy(1, NextStep::Ready(heads))).await;
            assert_eq!(
                matches!(answer, PeerFrame::Ready { .. }),
                is_purge && purge == 2,
                "{answer:?}"
            );
        });
    }
}

/// The two are in requests of their own, and their deadline has long passed.
#[test]
fn a_target_takes_no_copy_that_has_an_entry_twice() {
    for meanwhile in ["nothing", "a purge", "a restart", "a refill", "the owner accepts a loss"] {
        run(async {
            let mut source = Source::new(10 * DEADLINE_S_MAX).await;
            let (wide, is_accepted) = (source.wide(), meanwhile == "the owner accepts a loss");
            let entry = source.commit("owner", wide, text("once"));
            if meanwhile == "a purge" {
                let EntryHashes { entry, author, .. } =
                    entry.entry.hashes(source.chain.group(), wide);
                source.commit("owner", wide, Content::Purge { ranges: Vec::from_iter(Some(1..2)) });
                source.streams.get_mut(&wide).unwrap().1[1] =
                    Slot::Withheld { time: source.time, author, entry, changes: vec![], purge: 2 };
            }
            source.offer().await;
            let tip = source.streams[&wide].0.tip();
            let head = Head { stream: wide, position: tip.size() - 1, id: tip.previous() };
            let terms =
                Terms { heads: Vec::from_iter((!is_accepted).then_some(head)), ..Terms::default() };
            let (server, records) = (source.scene.first.key(), source.chain.records().to_vec());
            let mandate = Mandate {
                server,
                group: source.chain.group(),
                records,
                attempt: 1,
                terms: Some(terms),
            };
            let mandate = Request::Mandate(key_of("owner").sign(mandate));
            assert!(matches!(
                source.caller.call((&source.scene.first, 0), &mandate).await,
                Frame::Done
            ));
            source.step(source.copy(usize::MAX, NextStep::Wait)).await;
            let target = &source.scene.first;
            if matches!(meanwhile, "a restart" | "a refill") {
                sleep(seconds(70)).await;
                target.crash(0);
                if meanwhile == "a refill" {
                    target.node(0).disk().wipe();
                }
                target.start(0).await;
                target.settle().await;
            }
            source.commit("owner", wide, text("between"));
            let answer = source.step(source.copy(1, NextStep::Wait)).await;
            assert!(!matches!(answer, PeerFrame::No), "{meanwhile}");
            source.append(entry);
            let answer = source.step(source.copy(1, NextStep::Wait)).await;
            assert_eq!(!matches!(answer, PeerFrame::No), is_accepted, "{meanwhile}: {answer:?}");
        });
    }
}

#[test]
#[should_panic(expected = "K62: the target cannot call that home")]
fn a_target_takes_no_copy_without_the_address_of_a_members_home() {
    run(async {
        let mut source = Source::new(0).await;
        source.commit("owner", source.wide(), Content::SetHome(Some(key_of("home").public())));
        let hint = Hint { server: key_of("home").public(), addresses: vec!["nowhere:1".into()] };
        let made_up = Content::Home { home: hint.server, contacts: vec![Contact::Hint(hint)] };
        source.commit("tenure", source.wide(), made_up);
        source.offer().await;
        let heads = vec![source.streams[&source.wide()].0.tip().previous()];
        let heads = hash(Tag::Server, &("heads", source.chain.group(), heads));
        let answer = source.step(source.copy(usize::MAX, NextStep::Ready(heads))).await;
        assert!(
            !matches!(answer, PeerFrame::Ready { .. }),
            "K62: the target cannot call that home"
        );
    });
}

#[test]
fn a_copy_is_refused_if_it_has_a_card_that_its_home_has_not_signed() {
    for signer in ["home", "source"] {
        run(async {
            let mut source = Source::new(0).await;
            let (wide, hint) = (source.wide(), config("home", 1).hint());
            source.commit("owner", wide, Content::SetHome(Some(hint.server)));
            // No true card could ever replace it.
            let card = Card {
                hint: hint.clone(),
                serial: u64::MAX,
                name: String::new(),
                web: None,
                extensions: <_>::default(),
            };
            let contacts = vec![Contact::Card(key_of(signer).sign(card))];
            source.commit("tenure", wide, Content::Home { home: hint.server, contacts });
            source.offer().await;
            let answer = source.step(source.copy(usize::MAX, NextStep::Wait)).await;
            assert_eq!(matches!(answer, PeerFrame::No), signer == "source", "{answer:?}");
        });
    }
}

/// Readers would give up the heads of the honest tenures in between, and blame them.
#[test]
fn no_history_has_a_circle_that_names_a_later_tenure_and_no_date_stands_for_one() {
    run(async {
        let mut source = Source::new(0).await;
        source.time += 3600;
        let (group, owner, time) = (source.chain.group(), key_of("owner"), source.time);
        let [own, later] = [0, 2].map(|tenure| {
            let mut entry = Entry::unsigned(&owner, [7; 16], time, creation());
            entry.annex.turn = Some(tenure);
            let entry = entry.signed(&owner, group, StreamId::ZERO);
            Addressed { stream: entry.circle(group), entry }
        });
        let (hashes, mut ledger) =
            (later.entry.hashes(group, later.stream), Ledger::start(group, later.stream, 0));
        let folded = ledger.commit(&source.chain, later.entry, &hashes, time, None);
        assert_eq!(folded.err(), Some(Refusal::StaleChain));

        let stream = source.append(own).stream;
        source.hand_off().await;
        let scene = &source.scene;
        let reader = scene.owner.client().group(group, &[scene.first.hint()]);
        let creation = history(&reader, stream).await.remove(0);
        assert_eq!(creation.entry().unwrap().first_tenure(), Some(0));
    });
}

#[test]
fn replicas_agree_after_a_crash_that_follows_a_false_copy() {
    run(async {
        let mut source = Source::new(0).await;
        source.admit_accomplice();
        source.offer().await;
        let (_, slots) = source.streams.values_mut().next().unwrap();
        let Slot::Full { changes, .. } = &mut slots[1] else { unreachable!() };
        changes.clear();
        let answer = source.step(source.copy(usize::MAX, NextStep::Wait)).await;
        assert!(!matches!(answer, PeerFrame::Yes), "{answer:?}");
        let site = &source.scene.first;
        source.scene.chatter(5).await;
        sleep(seconds(2)).await;
        // These two replay the run, and the third has a checkpoint from after it.
        [0, 1].into_iter().for_each(|it| site.crash(it));
        sleep(seconds(40)).await;
        site.crash(2);
        site.start_all().await;
        // Replicas compare their states only once they have folded it.
        source.scene.trim_log().await;
        let differ = Vec::from_iter(site.statuses().into_iter().flat_map(|it| it.diverged_logs));
        assert!(differ.is_empty(), "K2354: a replica's state differs");
    });
}
