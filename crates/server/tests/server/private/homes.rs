//! A home carries its users' tails, and neither it nor they get more than is theirs.

use futures::future::join_all;
use guildhall_client::{Event, Options, Session, View};
use guildhall_host::Route;
use guildhall_protocol::{Content, Operation, Policy, Refusal, StreamId, TailMode};

use guildhall_trunk::{Change, Down};

use crate::harness::*;

fn next_position(session: &Session, stream: StreamId) -> u64 {
    session.follower(stream).unwrap().head().position + 1
}

/// Checks that the tail goes on to `last` with no gap, and returns its events.
async fn follow_to(session: &mut Session, stream: StreamId, last: u64) -> Vec<Event> {
    let start = next_position(session, stream);
    let events = reach(session, stream, last).await;
    assert_eq!(positions(&delivered(&events, stream)), span(start..=last));
    events
}

#[test]
fn an_insider_and_an_outsider_share_a_home_but_not_a_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let [insider, outsider, late] =
            [scene.resident(&home).await, scene.resident(&home).await, scene.resident(&home).await];
        let mut sessions =
            join_all([&insider, &outsider, &late].map(|user| scene.join(user))).await;
        let circle = scene.circle(&[&insider]).await;
        let say = async |body| scene.owner.send_text(circle, body).await.unwrap().position();
        reach(&mut sessions[0], circle, say("EARLY").await).await;
        history(&insider.group, circle).await;

        scene.admit(circle, &late).await;
        scene.owner.kick(circle, insider.id).await.unwrap();
        reach(&mut sessions[2], circle, say("LATER").await).await;
        for user in [&outsider, &insider] {
            let read = user.group.read(circle, whole(circle).window).await;
            assert_eq!(read.err(), Some(Refusal::NoAccess.into()));
        }
        assert_eq!(texts(&history(&late.group, circle).await), ["LATER"]);
        sleep(seconds(4)).await;
        let last = scene.say("for everyone").await;
        for session in &mut sessions {
            reach(session, scene.stream, last).await;
            assert!(session.is_via_home());
        }
        let seen =
            [insider, outsider, late].map(|it| ["EARLY", "LATER"].map(|m| it.tap.has_seen(m)));
        assert_eq!(seen, [[true, false], [false, false], [false, true]]);
    });
}

#[test]
fn a_home_follows_each_stream_once_however_many_users_it_has() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, mut sessions) = (scene.home("home").await, Vec::new());
        for _ in 0..30 {
            sessions.push(scene.join(&scene.resident(&home).await).await);
        }
        let last = scene.chatter(10).await;
        join_all(sessions.iter_mut().map(|session| follow_to(session, scene.stream, last))).await;
        let at_authority: usize = scene.first.statuses().iter().map(|it| it.open_trunks).sum();
        assert_eq!((at_authority, home.status(0).open_tails), (1, 30));
    });
}

#[test]
fn a_lagging_home_serves_no_stale_page_and_its_users_miss_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (stays, goes) = (scene.resident(&home).await, scene.resident(&home).await);
        let (mut session, _other) = (scene.join(&stays).await, scene.join(&goes).await);
        let secret = scene.say("PURGED").await;
        scene.chatter(200).await;
        history(&goes.group, scene.stream).await;
        let lag = || scene.first.each(|node| scene.world.cut(node.address(), "home:0"));

        lag();
        scene.owner.kick(scene.stream, goes.id).await.unwrap();
        scene.owner.retract(scene.stream, secret).await.unwrap();
        let mut wire = scene.wire(None);
        wire.via = Some(home.key());
        let reads =
            [&stays, &goes].map(|it| wire.ask(&it.key, Operation::Read(whole(scene.stream))));
        let (pages, ()) =
            tokio::join!(join_all(reads.iter().map(|read| wire.call((&home, 0), read))), async {
                sleep(seconds(2)).await;
                scene.world.heal();
            });
        let page = pages[0].to_bytes();
        assert!(contains(&page, b"chatter") && !contains(&page, b"PURGED"));
        assert_eq!(refusal(&pages[1]), Some(Refusal::NoAccess));
        follow_to(&mut session, scene.stream, scene.say("caught up").await).await;
        assert!(session.is_via_home());

        lag();
        until(&mut session, |event| matches!(event, Event::Reachable(false))).await;
        session.spot_check();
        follow_to(&mut session, scene.stream, scene.chatter(100).await).await;
        assert!(!session.is_via_home());
    });
}

#[test]
fn a_home_gets_nothing_for_users_who_never_chose_it() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (chosen, at) = (scene.home("chosen").await, (&scene.first, 0));
        let (resident, homeless) = (scene.resident(&chosen).await, scene.member().await);
        scene.say("BELOW").await;
        let floor = scene.join(&resident).await.snapshot().streams()[0].member().floor;
        scene.say("SECRET").await;
        let follow = async |wire: &Wire, user, from| {
            wire.raw(at, Route::Trunk, wire.backfill(scene.stream, user, from)).await
        };
        let honest = scene.wire(Some(chosen.key()));
        assert!(contains(&follow(&honest, resident.id, floor).await, b"SECRET"));
        let nothing = follow(&honest, resident.id, floor - 1).await;
        assert_eq!(nothing.len(), 5);

        let mut claimant = scene.wire(Some(key_of("claimant").public()));
        let readers = [resident.id, homeless.id].map(Change::AddReader);
        let follow_it = Change::Follow { stream: scene.stream, from: floor, is_light: false };
        let mut trunk = claimant.trunk(at, 1, readers.into_iter().chain([follow_it])).await;
        let Some(Down::Flush(sections)) =
            Down::from_prefixed(&drain(&mut trunk, seconds(1)).await.0)
        else {
            panic!("not just one flush")
        };
        let is_bare = |it: &guildhall_trunk::Section<_>| {
            it.batches.is_empty() && it.grants.iter().all(|(_, grants)| grants.is_empty())
        };
        assert!(sections.iter().all(is_bare));
        for user in [&resident, &homeless] {
            assert_eq!(follow(&claimant, user.id, floor).await, nothing);
            // Nor does it help to hold a request that the user signed, for any route.
            for via in [None, Some(chosen.key()), Some(key_of("claimant").public())] {
                claimant.via = via;
                for read in every_read(scene.stream) {
                    let frame = claimant.call(at, &claimant.ask(&user.key, read)).await;
                    assert!(is_bad_request(&frame) || refusal(&frame) == Some(Refusal::WrongHome));
                }
            }
        }
    });
}

#[test]
fn a_user_who_moves_takes_the_right_to_read_with_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (old, new) = (scene.home("old").await, scene.home("new").await);
        let before = scene.resident(&old).await;
        let mut left_open = scene.join(&before).await;
        let circle = scene.circle(&[&before]).await;
        let wire = scene.wire(Some(old.key()));
        let changes = [
            Change::AddReader(before.id),
            Change::Follow { stream: circle, from: 2, is_light: false },
        ];
        let mut follows = [wire.trunk((&scene.first, 1), 1, changes).await];
        let (bytes, has_ended) = drain(&mut follows[0], ms(200)).await;
        assert!(contains(&bytes, &circle.0) && !has_ended);

        let after = scene.settle_at(&before.key, &new).await;
        after.group.set_profile(after.group.client().profile()).await.unwrap();
        let mut session = after.group.resume(&View::default()).await.unwrap();
        let last = scene.owner.send_text(circle, "MOVED").await.unwrap().position();
        let another = scene.circle(&[&after]).await;
        for follow in &mut follows {
            let (bytes, _) = drain(follow, seconds(2)).await;
            assert!(!contains(&bytes, b"MOVED") && !contains(&bytes, &another.0));
        }
        reach(&mut session, circle, last).await;
        reach(&mut left_open, circle, last).await;
        assert!(session.is_via_home() && !left_open.is_via_home());
    });
}

#[test]
fn a_new_circle_reaches_an_open_tail_even_across_a_failover() {
    for (via_home, victim) in
        [false, true].map(|it| [None, Some(0), Some(1), Some(2)].map(|v| (it, v))).concat()
    {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let user = if via_home { scene.resident(&home).await } else { scene.user() };
            let mut session = scene.join(&user).await;
            sleep(seconds(1)).await;
            victim.inspect(|&victim| scene.first.node(victim).pause());
            let circle = scene.circle(&[&user]).await;
            let last = scene.owner.send_text(circle, "welcome").await.unwrap().position();
            let began = Instant::now();
            let events = reach(&mut session, circle, last).await;
            assert!(events.iter().any(|it| matches!(it, Event::StreamAdded(id) if *id == circle)));
            assert_eq!(positions(&delivered(&events, circle)), [2, 3]);
            // An idle tail is promised a status only every half minute, and a trunk is pinged.
            let failover = if via_home { seconds(6) } else { seconds(33) };
            assert!(began.elapsed() < if victim.is_some() { failover } else { ms(100) });
            assert_eq!(session.is_via_home(), via_home);
        });
    }
}

#[test]
fn a_handoff_moves_a_homes_tails_with_no_gap_and_no_reconnect() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.site("home").await, scene.site("second").await);
        let mut users = Vec::new();
        for _ in 0..9 {
            users.push(scene.resident(&home).await);
            scene.join(users.last().unwrap()).await;
        }
        let circle = scene.circle(&users.iter().collect::<Vec<_>>()).await;
        let mut sessions = join_all(users.iter().map(|user| scene.join(user))).await;
        sleep(seconds(1)).await;
        for target in [second.hint(), home.hint(), scene.first.hint()] {
            let (handed, ()) = tokio::join!(scene.owner.hand_off(&target), async {
                for _ in 0..30 {
                    tokio::join!(scene.chatter(2), scene.repeat(circle, "aside", 1));
                }
            });
            handed.unwrap();
        }
        let last = scene.say("moved").await;
        for session in &mut sessions {
            let events = follow_to(session, scene.stream, last).await;
            let handoffs = events.iter().filter(|event| matches!(event, Event::Handoff(_)));
            assert_eq!((reconnects(&events), handoffs.count()), (0, 3));
            assert!(session.is_via_home());
        }
    });
}

#[test]
fn light_tails_skip_with_proof_and_still_end_at_a_removal() {
    for via_home in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, mut tails) = (scene.home("home").await, Vec::new());
            for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
                let user = if via_home { scene.resident(&home).await } else { scene.user() };
                let view = View { tail: Some(mode), ..View::default() };
                let mut session = user.group.join(&scene.link, &view).await.unwrap();
                catch_up(&mut session).await;
                tails.push((user, session));
            }
            sleep(seconds(1)).await;
            for body in ["FIRST", "SECOND"] {
                let options = || Options { name: "NEWCOMER".into(), ..Options::default() };
                let crowd =
                    (0..20).map(|it| scene.device(&key_of(&format!("{body}{it}")), options()));
                join_all(crowd.map(async |user| drop(scene.join(&user).await))).await;
                scene.say(body).await;
            }
            let (last, mut seen) =
                (scene.owner.retract(scene.stream, scene.say("oops").await).await, Vec::new());
            for (user, session) in &mut tails {
                reach(session, scene.stream, last.clone().unwrap().position()).await;
                seen.push(["NEWCOMER", "FIRST", "SECOND"].map(|marker| user.tap.has_seen(marker)));
                scene.owner.kick(scene.stream, user.id).await.unwrap();
                until(session, |event| matches!(event, Event::StreamRemoved(_))).await;
            }
            assert_eq!(seen, [[true; 3], [false, true, true], [false; 3]]);
        });
    }
}

#[test]
fn the_users_of_a_home_that_dies_and_returns_miss_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, mut sessions) = (scene.home("home").await, Vec::new());
        for _ in 0..10 {
            sessions.push(scene.join(&scene.resident(&home).await).await);
        }
        home.crash_all();
        scene.chatter(1500).await;
        home.start_all().await;
        let last = scene.say("back").await;
        join_all(sessions.iter_mut().map(|session| follow_to(session, scene.stream, last))).await;
        assert!(sessions.iter().all(Session::is_via_home));
    });
}

#[test]
fn light_tails_cost_a_fraction_of_a_full_one_in_a_rush() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, mut tails) = (scene.home("home").await, Vec::new());
        for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
            let (user, view) =
                (scene.resident(&home).await, View { tail: Some(mode), ..View::default() });
            tails.push((user.group.join(&scene.link, &view).await.unwrap(), user));
        }
        sleep(seconds(1)).await;
        let mut received = Vec::new();
        for (session, user) in &mut tails {
            catch_up(session).await;
            received.push(user.group.counts().received_bytes);
        }
        // A fifth of a second at 2,500 joins and 30 messages a second.
        let join = async |index: u64| {
            sleep(ms(index * 2 / 5)).await;
            let user = scene.user();
            drop(scene.join(&user).await);
        };
        let say = async |index: u64| {
            sleep(ms(index * 33)).await;
            scene.say("hello").await
        };
        tokio::join!(join_all((0..500).map(join)), join_all((0..6).map(say)));
        let last = scene.say("the end").await;
        for ((session, user), bytes) in tails.iter_mut().zip(&mut received) {
            reach(session, scene.stream, last).await;
            *bytes = user.group.counts().received_bytes - *bytes;
        }
        println!("bytes for a full, a messages and a heads tail: {received:?}");
        assert!(received[1] * 10 < received[0] && received[2] < received[1]);
    });
}

#[test]
fn a_tail_announces_its_readers_offers_and_nothing_else_of_the_circle() {
    async fn announced(session: &mut Session) -> usize {
        let mut count = 0;
        while let Ok(event) = timeout(seconds(3), session.next()).await {
            assert!(matches!(event, Ok(Some(Event::Offers))), "{event:?}");
            count += 1;
        }
        count
    }
    for replicas in [0, 1, 3] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site_with(config("home", replicas.max(1))).await;
            let user = if replicas == 0 { scene.user() } else { scene.resident(&home).await };
            let (other, circle) = (scene.member().await, scene.circle(&[]).await);
            let mut session = scene.join(&user).await;
            scene.owner.add(circle, other.id).await.unwrap();
            scene.owner.ban(circle, user.id).await.unwrap();
            scene.owner.write(circle, Content::Unban { user: user.id }).await.unwrap();
            assert_eq!(announced(&mut session).await, 0);

            scene.owner.add(circle, user.id).await.unwrap();
            assert_eq!(announced(&mut session).await, 1);
            assert_eq!(announced(&mut scene.join(&user).await).await, 1);
            assert_eq!(announced(&mut session).await, 0);
            scene.owner.revoke(circle, user.id).await.unwrap();
            assert_eq!(announced(&mut session).await, 1);

            // An offer that is declined and made again, with the same terms and in one step.
            let (wire, owner) = (scene.wire(None), key_of("owner"));
            let offer = || wire.entry(&owner, circle, Content::Offer { user: user.id });
            let again = vec![wire.entry(&user.key, circle, Content::Decline), offer()];
            let second = wire.now();
            within(seconds(2), "the next second", || wire.now() > second).await;
            sleep(ms(200)).await;
            for entries in [vec![offer()], again] {
                wire.call((&scene.first, 0), &wire.submit(entries)).await;
                let event = timeout(ms(200), session.next()).await;
                assert!(matches!(event, Ok(Ok(Some(Event::Offers)))), "{event:?}");
            }
        });
    }
}
