//! What one user, home or authority can make a server hold is bounded, and leaves room for others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_client::{Options, View};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
use guildhall_protocol::{
    Card, Chain, Charter, CommitId, Frame, Genesis, GroupId, Head, Hint, Lookup, Operation, Policy,
    Problem, Request, Slots, Statement, StreamId, TailMode, Verdict, decode, encode_versioned,
};
use guildhall_server::peers::{NextStep, PeerRequest, Run, TenureId};
use guildhall_trunk::Up;

use crate::harness::*;

#[test]
fn a_home_has_twelve_trunks_and_a_further_one_closes_the_oldest() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, at) = (scene.wire(Some(key_of("fresh").public())), (&scene.first, 0));
        let mut trunks = Vec::new();
        for trunk in 0..20 {
            trunks.push(wire.trunk(at, trunk, []).await);
        }
        let ended = join_all(trunks.iter_mut().map(|trunk| drain(trunk, ms(100)))).await;
        assert_eq!(ended.iter().position(|(_, has_ended)| !has_ended), Some(8));
        assert_eq!(scene.first.status(0).open_trunks, 12);
    });
}

#[test]
fn a_home_has_only_its_share_of_the_pages_in_progress() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, at) = (key_of("fresh").public(), (&scene.first, 0));
        let mut wire = scene.wire(Some(home));
        (wire.via, wire.is_server) = (Some(home), true);
        let read = async |number| {
            let page = Operation::Read(whole(scene.stream));
            wire.call(at, &wire.ask(&key_of(&format!("reader-{number}")), page)).await
        };
        scene.world.set_delay(ms(20), ms(20));
        let answers = join_all((0..2000).map(read)).await;
        assert_eq!(answers.iter().filter(|answer| !is_busy(answer)).count(), 384);
        assert_eq!(scene.first.fired("homes_history_queue"), 0);
    });
}

#[test]
fn large_requests_that_wait_are_capped_and_hold_up_no_small_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, at) = (scene.wire(Some(key_of("fresh").public())), (&scene.first, 0));
        let (owner, body) = (key_of("owner"), "x".repeat(60_000));
        let entries = |count| (0..count).map(|_| wire.entry(&owner, scene.stream, text(&body)));
        let large = passed(&wire.submit(entries(17).collect()));
        let large = encode_versioned(&Up::Pass {
            tenure: 0,
            record: None,
            time_left_ms: u32::MAX,
            request: large,
            held: None,
            opening: None,
            more: Vec::new(),
            card: None,
        });
        // With no quorum, a request for a group that this replica does not hold waits.
        let (mut unknown, entries) = (scene.wire(None), Vec::from_iter(entries(17)));
        // No one group can fill the room.
        let waits = Vec::from_iter((0..300).map(|group| {
            unknown.group = GroupId(key_of(&group.to_string()).public().0);
            unknown.submit(entries.clone())
        }));
        scene.world.cut(scene.first.node(0).address(), scene.first.node(1).address());
        scene.world.cut(scene.first.node(0).address(), scene.first.node(2).address());
        let _waiting = join_all(waits.iter().map(|it| unknown.begin(at, it))).await;
        sleep(ms(20)).await;
        assert!(is_busy(&decode(&wire.raw(at, Route::Trunk, large).await[4..]).unwrap()));
        let small = Request::Chain { group: wire.group, known: 0, last: None };
        assert!(matches!(wire.call(at, &small).await, Frame::Chain(_)));
    });
}

#[test]
fn a_strangers_requests_count_as_what_they_take_in_memory_on_every_route() {
    let statement = |verdicts| {
        let head = Head { stream: StreamId::ZERO, position: 0, id: CommitId::ZERO };
        let verdicts = vec![Verdict::Joined; verdicts];
        key_of("fresh")
            .sign(Statement { verdicts, ..Statement::of_tail(GroupId::ZERO, 0, 0, head) })
    };
    let opening = |seen| encode_versioned(&Up::Open { trunk: 1, card: None, seen });
    let tenure = TenureId { group: GroupId::ZERO, number: 1 };
    let run_of =
        Run { stream: StreamId::ZERO, born: 0, start: 0, slots: Slots(vec![0; 1_000_000].into()) };
    let copy = PeerRequest::Copy {
        tenure,
        attempt: 1,
        refusals: Vec::new(),
        runs: vec![(run_of, None)],
        then: NextStep::Wait,
    };
    // The opening has under 1 kB on the wire.
    for (route, body, count) in [
        (Route::Trunk, opening(vec![statement(257); 2]), 2500),
        (Route::Server, copy.to_bytes(), 300),
    ] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (wire, at) = (scene.wire(Some(key_of("fresh").public())), (&scene.first, 0));
            let vast = wire.raw(at, Route::Trunk, opening(vec![statement(257); 2048])).await;
            assert!(is_bad_request(&decode(&vast[4..]).unwrap()));
            // With no quorum, they wait.
            scene.world.cut(scene.first.node(0).address(), scene.first.node(1).address());
            scene.world.cut(scene.first.node(0).address(), scene.first.node(2).address());
            let _waiting = join_all((0..count).map(|_| wire.send(at, route, body.clone()))).await;
            sleep(ms(20)).await;
            assert!(scene.first.fired("request_bytes") > 0, "{route:?}");
        });
    }
}

#[test]
fn one_user_has_only_so_many_tails_direct_or_at_their_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (greedy, other) = (scene.resident(&home).await, scene.resident(&home).await);
        drop((scene.join(&greedy).await, scene.join(&other).await));
        for (site, via) in [(&scene.first, None), (&home, Some(home.key()))] {
            let (mut wire, at) = (scene.wire(None), (site, 0));
            wire.via = via;
            let tail = |user: &User| wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
            let (request, mut tails) = (tail(&greedy), Vec::new());
            for _ in 0..9 {
                tails.extend(join_all((0..500).map(|_| wire.begin(at, &request))).await);
                sleep(ms(100)).await;
            }
            assert_eq!(site.status(0).open_tails, 4096);
            assert!(matches!(wire.call(at, &tail(&other)).await, Frame::Snapshot { .. }));
            drop(tails);
            sleep(ms(100)).await;
            assert!(matches!(wire.call(at, &request).await, Frame::Snapshot { .. }));
        }
    });
}

#[test]
fn an_answer_with_more_heads_than_a_snapshot_may_have_starts_no_follows() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let wire = scene.wire(None);
        let ask = wire.ask(&key_of("owner"), open(Vec::new(), None));
        let Frame::Snapshot { mut statement, streams } = wire.call((&scene.first, 0), &ask).await
        else {
            panic!("no snapshot")
        };
        let mut followed = |count| {
            statement.value.heads = vec![statement.value.heads[0]; count];
            let answer = Frame::Snapshot { statement: statement.clone(), streams: streams.clone() };
            Frame::snapshot_heads(&answer.to_bytes()).map(|heads| heads.len())
        };
        assert_eq!(followed(SNAPSHOT_STREAMS_MAX), Some(SNAPSHOT_STREAMS_MAX));
        assert_eq!(followed(SNAPSHOT_STREAMS_MAX + 1), None);
    });
}

/// Shows any of a list of chains, and is silent about other groups.
struct Founder(Hint, Vec<Chain>);

impl Handler for Founder {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let Ok(Request::Chain { group, .. }) = Request::from_bytes(&request.body) else { panic!() };
        let card = Card {
            hint: self.0.clone(),
            serial: 1,
            name: "founder".into(),
            web: None,
            extensions: <_>::default(),
        };
        let part = |chain: &Chain| chain.part(0, Some(key_of("founder").sign(card)));
        match self.1.iter().find(|chain| chain.group() == group).map(part) {
            Some(part) => stream::iter([Frame::Chain(part).to_bytes()]).boxed(),
            None => stream::pending().boxed(),
        }
    }
}

#[test]
fn one_user_has_a_home_look_up_and_file_only_so_many_chains() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, key) = (scene.home("home").await, key_of("founder"));
        let (greedy, other) = (scene.resident(&home).await, scene.resident(&home).await);
        let charter = scene.owner.locate().await.unwrap().charter().clone();
        let found = |number: usize| {
            let charter = key_of("owner").sign(Charter { server: key.public(), ..charter.clone() });
            let tenure = key_of(&format!("tenure-{number}")).public();
            Chain::found(Genesis::sign(charter, tenure, &key)).unwrap()
        };
        let hint = Hint { server: key.public(), addresses: vec!["founder:1".into()] };
        let founder = Arc::new(Founder(hint.clone(), (0..=2048).map(found).collect()));
        let node = scene.world.node("founder:1");
        node.start(Some(key.public().0));
        node.serve(founder.clone());
        let wire = scene.wire(None);
        let look_up = async |user: &User, group| {
            let (known, tenure, hints) = (0, 0, vec![hint.clone()]);
            let lookup = Lookup {
                user: user.id,
                home: home.key(),
                group,
                known,
                tenure,
                last: None,
                hints,
                certificate: None,
            };
            wire.call((&home, 0), &Request::Lookup(user.key.sign(lookup))).await
        };

        let unknown = join_all((0..200).map(|byte| look_up(&greedy, GroupId([byte; 32])))).await;
        assert_eq!(unknown.iter().filter(|answer| !is_busy(answer)).count(), 64);

        let (last, chains) = founder.1.split_last().unwrap();
        for chains in chains.chunks(64) {
            let answers = join_all(chains.iter().map(|it| look_up(&greedy, it.group()))).await;
            assert!(answers.iter().all(|answer| matches!(answer, Frame::Chain(_))));
        }
        assert_eq!(look_up(&greedy, last.group()).await, Frame::Problem(Problem::NotAllowed));
        assert!(matches!(look_up(&other, last.group()).await, Frame::Chain(_)));
        assert!(matches!(look_up(&greedy, last.group()).await, Frame::Chain(_)));
    });
}

#[test]
fn what_a_home_passes_on_leaves_its_user_the_whole_of_their_direct_share() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, at) = (scene.home("home").await, (&scene.first, 0));
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (mut relay, direct) = (scene.wire(Some(home.key())), scene.wire(None));
        relay.via = Some(home.key());
        let (all, screen) = (whole(scene.stream), whole_screen(scene.stream));
        let is_served_direct = async |operation| {
            let answer = direct.call(at, &direct.ask(&user.key, operation)).await;
            matches!(answer, Frame::Snapshot { .. })
        };

        let (ask, mut unread) = (relay.ask(&user.key, open(vec![screen], None)), Vec::new());
        for _ in 0..30 {
            unread.push(relay.send(at, Route::Trunk, relay.pass(&ask)).await.unwrap());
            sleep(ms(20)).await;
        }
        assert!(is_busy(&relay.call(at, &ask).await));
        let snapshot = is_served_direct(open(vec![screen], None)).await;

        scene.world.set_delay(ms(20), ms(20));
        let ask = relay.ask(&user.key, Operation::Read(all));
        let (copies, page) = tokio::join!(join_all((0..30).map(|_| relay.call(at, &ask))), async {
            sleep(ms(5)).await;
            is_served_direct(Operation::Read(all)).await
        });
        assert!(copies.iter().any(is_busy));
        assert_eq!((snapshot, page), (true, true));
    });
}

#[test]
fn answers_that_an_authority_never_ends_are_held_only_up_to_a_limit() {
    static PIECE: [u8; 1 << 20] = [0; 1 << 20];
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (pest, other) = (scene.resident(&home).await, scene.resident(&home).await);
        let (_, _) = (scene.join(&pest).await, scene.join(&other).await);
        // Each reply that the home has not given up holds a clone.
        let open = Arc::new(());
        let counted = open.clone();
        scene.first.alter(move |called, response| {
            let (counted, prefix) = (counted.clone(), (41_u32 << 20).to_le_bytes().to_vec());
            let pieces = stream::repeat(bytes::Bytes::from_static(&PIECE)).take(40);
            let endless = stream::iter([prefix.into()]).chain(pieces).chain(stream::pending());
            match called.operation() {
                Some(Operation::Heads) => endless.inspect(move |_| drop(counted.clone())).boxed(),
                _ => response,
            }
        });
        let (mut wire, at) = (scene.wire(None), (&home, 0));
        wire.via = Some(home.key());
        let check = wire.ask(&pest.key, Operation::Heads);
        let _waiting = join_all((0..6).map(|_| wire.begin(at, &check))).await;
        sleep(seconds(5)).await;
        assert!(Arc::strong_count(&open) - 2 <= 2 && home.fired("answer_bytes_per_reader") > 0);
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let page = wire.ask(&other.key, Operation::Read(whole(scene.stream)));
        assert!(matches!(wire.call(at, &page).await, Frame::Snapshot { .. }));
    });
}

#[test]
fn a_source_reads_no_long_answer_to_a_ping_or_a_piece_of_its_copy() {
    static PIECE: [u8; 1 << 20] = [0; 1 << 20];
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, read) = (scene.site("second").await, Arc::new(AtomicUsize::new(0)));
        let counted = read.clone();
        target.alter(move |called, response| {
            if matches!(called.peer_request(), None | Some(PeerRequest::Offer { .. })) {
                return response;
            }
            let (counted, prefix) = (counted.clone(), (41_u32 << 20).to_le_bytes().to_vec());
            // Only a call that the source still listens to gets this far.
            let piece = async move {
                sleep(seconds(1)).await;
                counted.fetch_add(1, Relaxed);
                bytes::Bytes::from_static(&PIECE)
            };
            stream::iter([prefix.into()]).chain(stream::once(piece)).boxed()
        });
        assert!(scene.owner.hand_off(&target.hint()).await.is_err());
        assert_eq!(read.load(Relaxed), 0);
        scene.say("still here").await;
    });
}

#[test]
fn tails_that_have_hung_up_delay_no_other_groups_tail() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (at, pest, wire) = ((&scene.first, 0), scene.member().await, scene.wire(None));
        let founder = scene.device(&key_of("another owner"), Options::default());
        let (client, address) = (founder.group.client(), founder.node.address());
        let other = client.found(&scene.first.hint(), "Other", Policy::Full).await.unwrap();
        (1..3).for_each(|replica| scene.world.cut(address, scene.first.node(replica).address()));
        let mut session = other.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;

        let request = wire.ask(&pest.key, open(vec![], Some(TailMode::Full)));
        for _ in 0..30 {
            let tails = join_all((0..256).map(|_| wire.begin(at, &request))).await;
            sleep(ms(100)).await;
            scene.repeat(scene.stream, &"x".repeat(60_000), 4).await;
            sleep(ms(100)).await;
            drop(tails);
        }
        sleep(seconds(3)).await;
        let stream = other.id().stream();
        let news = other.send_text(stream, "news").await.unwrap().position();
        let has_come = timeout(seconds(30), reach(&mut session, stream, news)).await.is_ok();
        assert!(has_come, "another group's tail stood still for over 30 s");
    });
}
