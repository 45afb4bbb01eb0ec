//! Past a limit a request is refused whole, with a time to retry, and hurts nobody else.

use std::cell::Cell;

use futures::future::join_all;
use guildhall_client::Direction;
use guildhall_host::Route;
use guildhall_protocol::{
    Content, Frame, Open, Operation, Policy, Problem, Profile, Refusal, Request, TailMode, Token,
    Verdict, decode,
};
use guildhall_server::peers::{PeerRequest, TenureId, Then};

use crate::harness::*;

const OPENS_PER_GROUP: usize = 512;

fn join_request(scene: &Scene, wire: &Wire, number: usize) -> Request {
    let (key, invite) = (key_of(&format!("rush-{number}")), &scene.link.invites[0].1);
    let content = Content::join(wire.group, scene.stream, invite, key.public(), Profile::default());
    let joins = vec![wire.entry(&key, scene.stream, content)];
    wire.ask(&key, Operation::Open(Open { joins, ..Open::default() }))
}

/// The position of the commit that admitted the reader of a snapshot, and that of its head.
fn joined_and_head(snapshot: &Frame) -> (u64, u64) {
    let Frame::Snapshot { statement, streams } = snapshot else { panic!("{snapshot:?}") };
    let joined = streams[0].membership.0.iter().find_map(|token| match token {
        Token::Leaf(_, member) => Some(member.joined),
        _ => None,
    });
    (joined.unwrap(), statement.value.heads[0].position)
}

#[test]
fn forty_times_the_limit_of_joins_all_get_in_by_obeying_the_refusals() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (wire, at) = (&scene.wire(None), (&scene.first, 1));
        scene.first.each(|node| node.set_disk_delay(ms(100), ms(100)));
        let (members, refusals) = (Cell::new(1), Cell::new(0));
        let roster =
            async || scene.owner.snapshot().await.unwrap().streams()[0].tip().roots().members;
        let requests = (0..40 * OPENS_PER_GROUP).map(|number| join_request(&scene, wire, number));
        let (requests, latest_head) = (Vec::from_iter(requests), Cell::new(0));
        let try_once = async |request: &Request| {
            let head_before = latest_head.get();
            match wire.call(at, request).await {
                Frame::Problem(Problem::Busy { retry_after_ms }) => {
                    assert!(retry_after_ms > 0);
                    refusals.set(refusals.get() + 1);
                    Some(Instant::now() + ms(retry_after_ms.into()))
                }
                frame => {
                    assert_eq!(verdicts(&frame), [Verdict::Joined]);
                    // This try admitted them, and not an earlier one that was refused.
                    let (joined, head) = joined_and_head(&frame);
                    assert!(joined > head_before);
                    latest_head.set(head.max(latest_head.get()));
                    members.set(members.get() + 1);
                    None
                }
            }
        };
        let times = join_all(requests.iter().map(&try_once)).await;
        // Exactly those who were told that they are in, are in.
        assert_eq!(roster().await, members.get());
        assert_eq!(refusals.get(), 39 * OPENS_PER_GROUP as u64);
        let come_back = async |(request, mut time): (&Request, Option<Instant>)| {
            while let Some(due) = time {
                tokio::time::sleep_until(due).await;
                time = try_once(request).await;
            }
        };
        join_all(requests.iter().zip(times).map(come_back)).await;
        assert_eq!([roster().await, members.get()], [1 + requests.len() as u64; 2]);
        assert_eq!(scene.first.fired("opens_per_group"), refusals.get());
        // With one wait for all, each would be refused about twenty times.
        assert!(refusals.get() < 3 * requests.len() as u64, "{} refusals", refusals.get());
    });
}

#[test]
fn strangers_and_forgers_cannot_push_a_joiner_or_a_member_far_down_the_line() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, wire, at) = (scene.member().await, &scene.wire(None), (&scene.first, 1));
        scene.first.each(|node| node.set_disk_delay(seconds(2), seconds(2)));
        let crowd = (0..OPENS_PER_GROUP).map(|number| join_request(&scene, wire, number));
        let crowd = Vec::from_iter(crowd);
        let resume = |key| wire.ask(key, open(Vec::new(), None));
        let (stranger, own) = (key_of("stranger"), resume(&member.key));
        let signed = resume(&stranger);
        let forged = |user| {
            let Request::Ask(mut ask) = signed.clone() else { unreachable!() };
            ask.value.user = user;
            Request::Ask(ask)
        };
        let wait_ms = async |request: Request| match wire.call(at, &request).await {
            Frame::Problem(Problem::Busy { retry_after_ms }) => retry_after_ms,
            frame => panic!("{frame:?}"),
        };
        let knock = async {
            sleep(ms(50)).await;
            let names = (0..20_000).map(|number| key_of(&format!("junk-{number}")).public());
            join_all(names.map(forged).map(&wait_ms)).await;
            let joins = (1..=100).map(|late| join_request(&scene, wire, OPENS_PER_GROUP + late));
            assert!(join_all(joins.map(&wait_ms)).await.iter().all(|wait_ms| *wait_ms < 2100));
            // A forger does not learn who is a member.
            assert_eq!(wait_ms(forged(member.id)).await, wait_ms(signed.clone()).await);
            assert!(wait_ms(own).await < 2100);
        };
        tokio::join!(join_all(crowd.iter().map(|request| wire.call(at, request))), knock);
    });
}

#[test]
fn a_user_who_is_refused_through_a_home_returns_to_the_replica_that_holds_their_place() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, direct, mut relayed) =
            (scene.home("home").await, scene.wire(None), scene.wire(None));
        relayed.via = Some(home.key());
        let users = join_all((0..12).map(|_| scene.resident(&home))).await;
        scene.join(&users[0]).await;
        scene.first.each(|node| node.set_disk_delay(seconds(2), seconds(2)));
        let crowd = (0..3 * OPENS_PER_GROUP).map(async |number| {
            direct.call((&scene.first, number % 3), &join_request(&scene, &direct, number)).await
        });
        let refusals = || {
            let fired =
                |replica| scene.first.status(replica).limits_fired.remove("opens_per_group");
            [0, 1, 2].map(fired)
        };
        let refuser = async |user: &User| {
            let (before, ask) = (refusals(), relayed.ask(&user.key, open(Vec::new(), None)));
            assert!(is_busy(&relayed.call((&home, 0), &ask).await));
            refusals().iter().zip(before).position(|(after, before)| *after > before).unwrap()
        };
        let knock = async {
            sleep(ms(50)).await;
            for user in &users {
                let first = refuser(user).await;
                for _ in 0..3 {
                    assert_eq!(refuser(user).await, first);
                }
            }
        };
        tokio::join!(join_all(crowd), knock);
    });
}

#[test]
fn a_busy_hidden_circle_refuses_only_its_own_members() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (outsider, circle) = (scene.member().await, scene.circle(&[]).await);
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        scene.first.each(|node| node.set_disk_delay(ms(100), ms(100)));
        let batch = |user: &_, stream, count| {
            wire.submit((0..count).map(|_| wire.entry(user, stream, text("busy"))).collect())
        };
        let flood: Vec<_> = (0..20).map(|_| batch(&key_of("owner"), circle, 256)).collect();
        let overheard = batch(&key_of("owner"), circle, 1);
        let receipt = wire.call(at, &overheard).await;
        let late = async |request| {
            sleep(ms(10)).await;
            wire.call(at, &request).await
        };
        let (flood, knock, post, replay) = tokio::join!(
            join_all(flood.iter().map(|request| wire.call(at, request))),
            late(batch(&outsider.key, circle, 1)),
            late(batch(&outsider.key, scene.stream, 1)),
            late(overheard),
        );
        assert_eq!(verdicts(&replay), verdicts(&receipt));
        assert_eq!(flood.iter().filter(|frame| is_busy(frame)).count(), 4);
        assert_eq!(history(&scene.owner, circle).await.len(), 2 + 16 * 256);
        assert_eq!((refusal(&knock), refusal(&post)), (Some(Refusal::NoAccess), None));
    });
}

#[test]
fn readers_who_loop_or_flood_use_up_only_their_own_share() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let last = scene.chatter(2000).await;
        let (greedy, deep, wire) = (scene.member().await, scene.member().await, scene.wire(None));
        let want = guildhall_protocol::Want { known: None, ..whole(scene.stream) };
        let (same_page, done) = (wire.ask(&greedy.key, Operation::Read(want)), Cell::new(false));
        let flood = async {
            while !done.get() {
                let calls = (0..120).map(|call| wire.call((&scene.first, call % 3), &same_page));
                assert!(join_all(calls).await.iter().any(is_busy));
            }
        };
        let others = async {
            let mut pages = deep.group.pages(scene.stream, 0..last, Direction::Backwards, 250);
            while pages.next().await.unwrap().is_some() {
                let began = Instant::now();
                assert_eq!(scene.member().await.group.counts().attempts, 1);
                assert!(began.elapsed() < ms(40));
            }
            done.set(true);
        };
        tokio::join!(flood, others);
        assert!(
            deep.group.take_incidents().is_empty() && scene.first.fired("pages_per_reader") > 0
        );
    });
}

#[test]
fn a_reader_who_stops_reading_holds_nobody_up_and_resumes_with_no_gap() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire) = (scene.home("home").await, scene.wire(None));
        let mut asleep =
            [scene.join(&scene.user()).await, scene.join(&scene.resident(&home).await).await];
        let mut awake = scene.join(&scene.resident(&home).await).await;
        let tail = wire.ask(&key_of("owner"), open(Vec::new(), Some(TailMode::Full)));
        let never_read = wire.begin((&scene.first, 0), &tail).await;
        let mut last = 0;
        for _ in 0..60 {
            last = scene.chatter(20).await;
            let began = Instant::now();
            reach(&mut awake, scene.stream, last).await;
            assert!(began.elapsed() < ms(60));
            sleep(ms(500)).await;
        }
        scene.owner.purge(scene.stream, vec![0..1, 900..910]).await.unwrap();
        for session in &mut asleep {
            let start = session.follower(scene.stream).unwrap().head().position + 1;
            let tail =
                positions(&delivered(&reach(session, scene.stream, last).await, scene.stream));
            assert_eq!(tail[..=(last - start) as usize], span(start..=last));
        }
        drop((never_read, asleep, awake));
        let open =
            || scene.first.statuses().iter().chain(&home.statuses()).any(|it| it.open_tails > 0);
        within(seconds(10), "every tail is let go", || !open()).await;
    });
}

#[test]
fn a_source_may_have_only_so_many_pieces_of_a_copy_under_way() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wire) = (scene.site("second").await, scene.wire(Some(scene.first.key())));
        let (chain, at) = (scene.owner.locate().await.unwrap(), (&target, 0));
        let (order, source) = (key_of("owner").sign(chain.order(target.key())), scene.first.hint());
        let offer =
            PeerRequest::Offer { attempt: 1, records: chain.records().into(), order, source };
        wire.raw(at, Route::Server, offer.to_bytes()).await;
        target.each(|node| node.set_disk_delay(ms(50), ms(50)));
        let tenure = TenureId::current(&chain).next();
        let piece = PeerRequest::Copy { tenure, attempt: 1, runs: Vec::new(), then: Then::Wait };
        let is_refused = async |_| {
            let frame = wire.raw(at, Route::Server, piece.to_bytes()).await;
            decode(&frame[4..]).is_ok_and(|frame| is_busy(&frame))
        };
        for _ in 0..2 {
            let refused = join_all((0..100).map(&is_refused)).await;
            assert_eq!(refused.into_iter().filter(|refused| !refused).count(), 64);
        }
    });
}

#[test]
fn an_honest_copy_over_a_long_link_to_slow_disks_meets_no_limit() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 2000).await;
        let target = scene.site("second").await;
        scene.world.set_delay(ms(20), ms(40));
        target.each(|node| node.set_disk_delay(ms(20), ms(50)));
        scene.owner.hand_off(&target.hint()).await.unwrap();
        assert!(target.statuses().iter().all(|status| status.limits_fired.is_empty()));
    });
}

#[test]
fn large_snapshots_that_nobody_reads_are_capped_and_hold_up_no_small_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let readers = join_all((0..13).map(|_| scene.member())).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        let large = |user: &User| wire.ask(&user.key, open(vec![whole(scene.stream)], None));
        let mut unread = Vec::new();
        let mut hoard = async |user| {
            for _ in 0..30 {
                unread.push(wire.begin(at, &large(user)).await);
                sleep(ms(20)).await;
            }
        };
        hoard(&readers[0]).await;
        assert!(is_busy(&wire.call(at, &large(&readers[0])).await));
        assert!(!is_busy(&wire.call(at, &large(&readers[1])).await));
        for reader in &readers[1..12] {
            hoard(reader).await;
        }
        assert!(is_busy(&wire.call(at, &large(&readers[12])).await));
        assert!(!is_busy(&wire.call(at, &wire.ask(&readers[0].key, open(Vec::new(), None))).await));

        // A join that is refused for its snapshot's size goes through when there is room again.
        let (joiner, refused) = (scene.user(), scene.first.fired("snapshot_bytes"));
        (1..3)
            .for_each(|it| scene.world.cut(joiner.node.address(), scene.first.node(it).address()));
        tokio::join!(scene.join(&joiner), async {
            within(seconds(10), "a refusal", || scene.first.fired("snapshot_bytes") > refused)
                .await;
            drop(unread);
        });
    });
}

#[test]
fn a_home_caps_the_large_snapshots_that_it_passes_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let reader = scene.resident(&home).await;
        scene.join(&reader).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (mut wire, at) = (scene.wire(None), (&home, 0));
        wire.via = Some(home.key());
        let large = wire.ask(&reader.key, open(vec![whole(scene.stream)], None));
        let mut unread = Vec::new();
        for _ in 0..30 {
            unread.push(wire.begin(at, &large).await);
            sleep(ms(20)).await;
        }
        assert_eq!(wire.call(at, &large).await, Frame::Problem(Problem::Unavailable));
        assert!(home.fired("snapshot_bytes_per_reader") > 0);
        drop(unread);
        sleep(ms(20)).await;
        assert!(matches!(wire.call(at, &large).await, Frame::Snapshot { .. }));
    });
}
