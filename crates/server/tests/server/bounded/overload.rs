//! Past a limit a request is refused whole, with a time to retry, and hurts nobody else.

use std::cell::Cell;

use futures::future::{join, join_all};
use guildhall_client::{Direction, Group, View};
use guildhall_host::Route;
use guildhall_protocol::{Frame, Operation, Policy, Problem, Refusal, TailMode, decode_message};
use guildhall_server::peers::{NextStep, PeerRequest, TenureId};
use tokio::task::JoinSet;

use crate::harness::*;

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
        // The opening of the home's subscription is not what is timed.
        let mut last = scene.say("first").await;
        reach(&mut awake, scene.stream, last).await;
        for _ in 0..60 {
            last = scene.chatter(20).await;
            let began = Instant::now();
            reach(&mut awake, scene.stream, last).await;
            assert!(began.elapsed() < ms(60));
            sleep(ms(500)).await;
        }
        scene.owner.purge(scene.stream, vec![1..2, 900..910]).await.unwrap();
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
        scene.mandate(&chain, &target, 1).await;
        wire.raw(at, Route::Server, offer.to_bytes()).await;
        target.each(|node| node.set_disk_delay(ms(50), ms(50)));
        let tenure = TenureId::current(&chain).next();
        let piece = PeerRequest::Copy {
            tenure,
            attempt: 1,
            refusals: Vec::new(),
            runs: Vec::new(),
            then: NextStep::Wait,
        };
        let is_refused = async |_| {
            let frame = wire.raw(at, Route::Server, piece.to_bytes()).await;
            decode_message(&frame[4..]).is_ok_and(|frame| is_busy(&frame))
        };
        for _ in 0..2 {
            let refused = join_all((0..100).map(&is_refused)).await;
            assert_eq!(refused.into_iter().filter(|refused| !refused).count(), 64);
        }
    });
}

#[test]
fn an_honest_copy_over_a_long_link_to_slow_disks_meets_no_limit() {
    lift_quotas();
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
        let large = |user: &User| wire.ask(&user.key, open(vec![whole_screen(scene.stream)], None));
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
        let mut shortened = Vec::new();
        for _ in 0..30 {
            shortened.push(wire.begin(at, &large(&readers[12])).await);
        }
        let answer = wire.call(at, &large(&readers[12])).await;
        assert!(!is_busy(&answer) && answer.to_bytes().len() < 128 << 10);
        assert!(scene.first.fired("snapshot_bytes") > 0);
        assert!(!is_busy(&wire.call(at, &wire.ask(&readers[0].key, open(Vec::new(), None))).await));

        let joiner = scene.user();
        (1..3)
            .for_each(|it| scene.world.cut(joiner.node.address(), scene.first.node(it).address()));
        scene.join(&joiner).await;
        drop(unread);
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
        let large = wire.ask(&reader.key, open(vec![whole_screen(scene.stream)], None));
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

/// Starts a direct join every 50 ms for `spell`.
async fn direct_joins(scene: &Scene, spell: Duration) -> JoinSet<bool> {
    let (began, mut joins) = (Instant::now(), JoinSet::new());
    while began.elapsed() < spell {
        let (group, link) = (scene.user().group, scene.link.clone());
        let view = View { first_screen: 0, tail: None, ..View::default() };
        joins.spawn(async move { group.join(&link, &view).await.is_ok() });
        sleep(ms(50)).await;
    }
    joins
}

/// How many of 200 direct joins fail half a minute after a pause, on links of that capacity.
fn missed_after(pause: Duration, packets_per_s: u32) -> usize {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.each(|node| scene.world.set_capacity(node.address(), packets_per_s));
        scene.world.set_handshake_price(12);
        let calm = direct_joins(&scene, seconds(10)).await;
        assert!(calm.join_all().await.iter().all(|is_in| *is_in), "the load fits");
        site.each(|node| node.pause());
        let _during = direct_joins(&scene, pause).await;
        site.each(|node| node.resume());
        let _after = direct_joins(&scene, seconds(30)).await;
        let late = direct_joins(&scene, seconds(10)).await;
        let _later = direct_joins(&scene, seconds(20)).await;
        late.join_all().await.iter().filter(|is_in| !**is_in).count()
    })
}

#[test]
fn direct_joins_get_in_again_soon_after_a_pause() {
    // The load takes 60% of the leader's link, and 40% of the others'.
    assert_eq!(missed_after(seconds(12), 900), 0);
}

#[test]
fn direct_joins_that_nearly_fill_a_server_get_in_again_after_a_pause() {
    // The load takes 83% of the leader's link.
    assert_eq!([0, 11_000, 12_000, 12_500].map(|pause| missed_after(ms(pause), 650)), [0; 4]);
}

#[test]
fn a_retiring_server_that_is_swamped_and_loses_power_keeps_every_commit_with_a_receipt() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (source, target) = (&scene.first, scene.site("second").await);
        let (mut groups, mut receipts) = (Vec::new(), Vec::new());
        for _ in 0..20 {
            let client = scene.owner.client();
            groups.push(client.found(&source.hint(), "Guest", Policy::Full).await.unwrap());
            receipts.push(Vec::new());
        }
        for address in &source.hint().addresses {
            scene.world.set_capacity(address, 1500);
        }
        let mut watchers = JoinSet::new();
        for (turn, group) in (0..3000).zip(groups.iter().cycle()) {
            let watcher = scene.user().group.client().group(group.id(), &[source.hint()]);
            watchers.spawn(async move {
                sleep(ms(4 * turn)).await;
                loop {
                    let _ = watcher.locate().await;
                    sleep(seconds(1)).await;
                }
            });
        }
        let (hint, slowest) = (target.hint(), Cell::new(Duration::ZERO));
        let write = async |(group, receipts): (&Group, &mut Vec<_>)| loop {
            let began = Instant::now();
            receipts.extend(group.write(group.id().stream(), text("kept")).await);
            slowest.set(slowest.get().max(began.elapsed()));
            sleep(ms(200)).await;
        };
        let order = async |(turn, group): (u64, &Group)| {
            sleep(ms(500 * turn)).await;
            group.move_to(&hint).await
        };
        let writes = join_all(groups.iter().zip(&mut receipts).map(write));
        let orders = join_all((0..).zip(&groups).map(order));
        let _ = timeout(seconds(15), join(writes, orders)).await;
        assert!(slowest.get() > seconds(1), "the server was not swamped");
        assert!((1..groups.len()).contains(&target.status(0).groups), "none or all have moved");

        source.crash_all();
        target.crash_all();
        drop(watchers);
        join(source.start_all(), target.start_all()).await;
        for group in &groups {
            group.move_to(&hint).await.unwrap();
        }
        source.crash_all();
        for (group, receipts) in groups.iter().zip(receipts) {
            let kept = ids(&history(group, group.id().stream()).await);
            assert!(!receipts.is_empty());
            for receipt in receipts {
                assert_eq!(kept.get(receipt.position() as usize), Some(&receipt.id()));
            }
        }
    });
}
