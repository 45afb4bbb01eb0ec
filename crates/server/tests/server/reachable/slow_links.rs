//! A link that is full, far or lossy is not taken for a dead one, and one that dies costs little.

use futures::future::join_all;
use guildhall_client::{Event, GroupState, View};
use guildhall_protocol::{Operation, Policy, Request, Window};
use guildhall_testhost::Uplink;
use guildhall_trunk::Up;

use crate::harness::*;

/// Puts `home` and its `users` behind one link, 80 ms from everyone else.
fn set_apart(scene: &Scene, home: &Site, users: &[&User], bits_per_s: Option<u64>) {
    let users = users.iter().map(|user| user.node.address().to_owned());
    let site = Vec::from_iter(home.config.replicas.iter().cloned().chain(users));
    scene.world.set_uplink(&site, Uplink { bits_per_s, delay: ms(40), ..Uplink::default() });
    scene.world.set_handshake_price(8);
}

fn openings(meter: &Meter) -> usize {
    meter.calls(|it| matches!(it.up(), Some(Up::Open { .. }))).len()
}

fn is_undisturbed(events: &[Event]) -> bool {
    events.iter().all(|event| matches!(event, Event::Commits { .. }))
}

#[test]
fn forty_messages_of_50_kb_reach_a_home_behind_one_megabit_as_fast_as_its_link_allows() {
    for home_replicas in [1, 3] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site_with(config("home", home_replicas)).await;
            let user = scene.resident(&home).await;
            set_apart(&scene, &home, &[&user], Some(1_000_000));
            let mut session = scene.join(&user).await;
            reach(&mut session, scene.stream, scene.say("before").await).await;
            let (meter, began) = (scene.first.meter(), Instant::now());
            let last = scene.repeat(scene.stream, &"x".repeat(50_000), 40).await;
            let events = reach(&mut session, scene.stream, last).await;
            let took = began.elapsed();
            println!("{took:?}, {} openings", openings(&meter));
            assert!(took < seconds(16) * 3 / 2, "{took:?}");
            assert!(is_undisturbed(&events) && openings(&meter) == 0);
        });
    }
}

#[test]
fn a_hundred_first_screens_of_a_megabyte_cross_once_while_another_group_writes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let users = join_all((0..101).map(|_| scene.resident(&home))).await;
        set_apart(&scene, &home, &Vec::from_iter(&users), Some(100_000_000));
        let (writer, readers) = users.split_first().unwrap();
        let (client, authority) = (writer.group.client(), scene.first.hint());
        let club = client.found(&authority, "Club", Policy::Full).await.unwrap();
        let stream = club.id().stream();
        let mut session = club.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let bare = View { tail: None, first_screen: 0, ..View::default() };
        join_all(readers.iter().map(|it| it.group.join(&scene.link, &bare))).await;
        // With its cursor, a reader would ask for a gap instead.
        let chain = readers[0].group.chain().unwrap();
        let blank = || GroupState::from_chain((*chain).clone(), std::slice::from_ref(&authority));
        let readers = Vec::from_iter(readers.iter().map(|it| it.group.client().restore(blank())));
        scene.repeat(scene.stream, &"x".repeat(20_000), 50).await;
        // The estimate of the round trip settles.
        read_for(&mut session, seconds(120)).await;

        let (meter, began) = (scene.first.meter(), Instant::now());
        let opens = async {
            let view = View { tail: None, ..View::default() };
            let opens = readers.iter().map(|reader| reader.resume(&view));
            assert!(join_all(opens).await.iter().all(|session| session.is_ok()));
            began.elapsed()
        };
        let writes = async {
            let mut longest = Duration::ZERO;
            while began.elapsed() < seconds(8) {
                let sent = Instant::now();
                let position = club.send_text(stream, "meanwhile").await.unwrap().position();
                longest = longest.max(sent.elapsed());
                assert!(is_undisturbed(&reach(&mut session, stream, position).await));
            }
            longest
        };
        let (took, longest) = tokio::join!(opens, writes);
        let [_, bytes] = scene.world.uplink_bytes(home.node(0).address());
        println!(
            "{took:?}, longest write {longest:?}, {bytes} bytes, {} openings",
            openings(&meter)
        );
        assert!((99_000_000..105_000_000).contains(&bytes), "{bytes}");
        assert!(took < seconds(8) * 3 / 2 && longest < seconds(1), "{took:?}, {longest:?}");
        assert_eq!((meter.calls(Called::is_open).len(), openings(&meter)), (100, 0));
    });
}

#[test]
fn the_first_request_to_an_authority_300_ms_away_calls_one_replica() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        sleep(seconds(1)).await;
        home.crash_all();
        home.start_all().await;
        let far = Uplink { delay: ms(150), ..Uplink::default() };
        scene.world.set_uplink(&scene.first.config.replicas, far);
        scene.world.set_handshake_price(8);
        let meter = scene.first.meter();
        user.group.send_text(scene.stream, "far").await.unwrap();
        sleep(seconds(2)).await;
        let sends = meter.calls(|it| matches!(it.request(), Some(Request::Submit(_)))).len();
        assert_eq!((sends, openings(&meter)), (1, 1));
    });
}

#[test]
fn writes_go_on_within_half_a_second_of_the_death_of_any_replica_of_the_authority() {
    // A home's key picks its trunk's replica, which is the leader for some of these.
    let homes = [("home", 0), ("hearth", 20), ("den", 40), ("lodge", 60)];
    for (victim, (name, phase_ms)) in (0..3).flat_map(|it| homes.map(|home| (it, home))) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home(name).await;
            let user = scene.resident(&home).await;
            set_apart(&scene, &home, &[&user], None);
            let _session = scene.join(&user).await;
            for _ in 0..10 {
                user.group.send_text(scene.stream, "before").await.unwrap();
            }
            sleep(ms(phase_ms)).await;
            let (began, is_leader) = (Instant::now(), scene.first.leader() == victim);
            scene.first.crash(victim);
            user.group.send_text(scene.stream, "after").await.unwrap();
            println!("{victim}, {is_leader}: {:?}", began.elapsed());
            assert!(began.elapsed() < ms(500), "{victim}, {is_leader}: {:?}", began.elapsed());
        });
    }
}

#[test]
fn a_slow_join_that_a_handoff_overtakes_does_not_wait_behind_the_tail_that_it_dropped() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        let screen = async || scene.repeat(scene.stream, &"x".repeat(800), 50).await;
        screen().await;
        let phone = Uplink { bits_per_s: Some(150_000), ..Uplink::default() };
        scene.world.set_uplink(&[user.node.address()], phone);
        let (view, began) = (View::default(), Instant::now());
        // All this happens while the first snapshot is on its way.
        let overtake = async {
            sleep(ms(300)).await;
            scene.repeat(scene.stream, &"x".repeat(50_000), 5).await;
            screen().await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            user.group.locate().await.unwrap();
        };
        let join = async { (user.group.join(&scene.link, &view).await.unwrap(), began.elapsed()) };
        let ((session, took), ()) = tokio::join!(join, overtake);
        assert_eq!(session.snapshot().statement().value.tenure, 1);
        assert!(took < seconds(12), "{took:?}");
    });
}

#[test]
fn a_join_that_is_sent_again_for_a_handoff_does_not_share_the_connection_of_its_first_call() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.site_with(config("home", 1)).await, scene.site("second").await);
        let user = scene.resident(&home).await;
        user.group.add_hint(second.hint());
        user.group.time().await.unwrap();
        let address = &home.config.replicas[0];
        scene.first.each(|node| scene.world.cut(node.address(), address));
        second.each(|node| scene.world.cut(node.address(), address));
        scene.world.set_capacity(address, 100_000);
        scene.world.set_handshake_price(8);
        let overtake = async {
            sleep(ms(300)).await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            scene.first.crash_all();
            let (before, meter) = (scene.world.usage(address).handshakes, home.meter());
            let is_relayed = |it: &Called| matches!(it.request(), Some(Request::ViaHome { .. }));
            within(seconds(20), "a second call", || !meter.calls(is_relayed).is_empty()).await;
            // Once the join is in, the authority dials the home too.
            assert_eq!(scene.world.usage(address).handshakes - before, 1);
        };
        tokio::join!(scene.join(&user), overtake);
    });
}

/// K391.
#[test]
fn a_page_that_is_asked_for_again_has_the_time_that_its_first_answer_earned() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        drop(scene.join(&user).await);
        let last = scene.repeat(scene.stream, &"x".repeat(50_000), 10).await;
        let phone = [user.node.address()];
        let link = |bits_per_s| Uplink { bits_per_s: Some(bits_per_s), ..Uplink::default() };
        scene.world.set_uplink(&phone, link(170_000));
        second.each(|node| scene.world.cut(node.address(), phone[0]));
        let (limit, began) = (user.group.client().options().time_limit, Instant::now());
        let overtake = async {
            sleep(seconds(1)).await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            user.group.locate().await.unwrap();
            let meter = home.meter();
            let time_left = |it: &Called| match it.request()? {
                Request::ViaHome { time_left_ms, .. } => Some(ms(time_left_ms.into())),
                _ => None,
            };
            let reads = || meter.calls(|it| matches!(it.operation(), Some(Operation::Read(_))));
            within(limit * 2, "a second read", || !reads().is_empty()).await;
            let (spent, left) = (began.elapsed(), time_left(&reads()[0]).unwrap());
            assert!(spent > limit && left > limit / 2, "{spent:?}, {left:?}");
            scene.world.set_uplink(&phone, link(10_000_000));
        };
        let read = user.group.read(scene.stream, Window::From { start: last - 9, count: 10 });
        assert_eq!(tokio::join!(read, overtake).0.unwrap().page.len(), 10);
    });
}

#[test]
fn a_slow_return_that_a_handoff_overtakes_does_not_wait_for_its_gap_twice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        drop(scene.join(&user).await);
        let last = scene.repeat(scene.stream, &"x".repeat(1500), 120).await;
        let phone = Uplink { bits_per_s: Some(150_000), ..Uplink::default() };
        scene.world.set_uplink(&[user.node.address()], phone);
        let (view, began) = (View::default(), Instant::now());
        let overtake = async {
            sleep(seconds(1)).await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            user.group.locate().await.unwrap();
        };
        let meter = home.meter();
        let resume = async { (user.group.resume(&view).await.unwrap(), began.elapsed()) };
        let ((mut session, took), ()) = tokio::join!(resume, overtake);
        assert_eq!(session.snapshot().statement().value.tenure, 1);
        let count = |it: &Called| match it.operation()? {
            Operation::Open(open) => Some(open.wants.first()?.window.count()),
            _ => None,
        };
        let counts = Vec::from_iter(meter.calls(|_| true).iter().filter_map(count));
        assert!(counts == [128, 0] && took < seconds(15), "{counts:?}, {took:?}");
        let events = reach(&mut session, scene.stream, last).await;
        assert_eq!(texts(&delivered(&events, scene.stream)).len(), 120);
    });
}
