//! What a home has does not cross its trunk again, and its users cannot tell.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Session, View};
use guildhall_protocol::{Content, Policy, Setting};
use guildhall_trunk::Up;

use crate::harness::*;

/// Several keys, since which replicas a trunk joins follows from keys.
const SUCCESSORS: [&str; 4] = ["second", "third", "fourth", "fifth"];

/// A new resident of `home`, who stays, and the messages of their first screen.
async fn newcomer(scene: &Scene, home: &Site) -> (Session, Vec<String>) {
    let user = scene.resident(home).await;
    let mut session = user.group.join(&scene.link, &View::default()).await.unwrap();
    let screen = texts(&delivered(&catch_up(&mut session).await, scene.stream));
    assert!(session.is_via_home() && user.group.take_incidents().is_empty());
    (session, screen)
}

fn is_trunk(called: &Called) -> bool {
    matches!(called.up(), Some(Up::Open { .. }))
}

#[test]
fn a_first_screen_and_the_settings_cross_once_for_all_of_a_homes_replicas_and_over_a_handoff() {
    for successor in SUCCESSORS {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, second) = (scene.site("home").await, scene.site(successor).await);
            scene
                .owner
                .write(scene.stream, Content::Set(Setting::Topic("TOPIC".into())))
                .await
                .unwrap();
            scene.say("SCREEN").await;
            let (before, after, mut sessions) = (scene.first.meter(), second.meter(), Vec::new());
            let mut join_at_each_replica = async || {
                let had = home.statuses();
                while home
                    .statuses()
                    .iter()
                    .zip(&had)
                    .any(|(now, had)| now.open_tails == had.open_tails)
                {
                    let (session, screen) = newcomer(&scene, &home).await;
                    assert_eq!(screen, ["SCREEN"]);
                    assert_eq!(session.snapshot().streams()[0].settings().topic, "TOPIC");
                    sessions.push(session);
                    sleep(ms(20)).await;
                }
            };
            join_at_each_replica().await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            join_at_each_replica().await;
            let sent =
                |meter: &Meter| ["SCREEN", "TOPIC"].map(|it| meter.times_sent(home.key(), it));
            // The seal is part of the settings, so those change.
            assert_eq!((sent(&before), sent(&after)), ([1, 1], [0, 1]));
        });
    }
}

#[test]
fn the_settings_of_a_circle_cross_once_even_if_its_joiners_want_no_screen_of_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, circle) = (scene.home("home").await, scene.circle(&[]).await);
        scene.owner.set(circle, Setting::Topic("TOPIC".into())).await.unwrap();
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, None).await.unwrap();
        let view = View { streams: Some(vec![scene.stream]), ..View::default() };
        let (meter, mut sessions) = (scene.first.meter(), Vec::new());
        for _ in 0..3 {
            let session = scene.resident(&home).await.group.join(&link, &view).await.unwrap();
            assert_eq!(session.snapshot().streams()[1].settings().topic, "TOPIC");
            sessions.push(session);
        }
        assert_eq!(meter.times_sent(home.key(), "TOPIC"), 1);
    });
}

#[test]
fn a_home_keeps_no_screen_of_a_stream_that_it_no_longer_follows() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.home("home").await, scene.first.meter());
        scene.say("SCREEN").await;
        drop(newcomer(&scene, &home).await);
        sleep(seconds(2)).await;
        newcomer(&scene, &home).await;
        assert_eq!(meter.times_sent(home.key(), "SCREEN"), 2);
    });
}

/// A home whose flushes each take `lag` longer than its answers, and a member with a tail there.
/// A flush that arrives once `is_broken` is set ends its trunk, once.
async fn lagging(
    scene: &Scene,
    lag: Duration,
    is_broken: Arc<AtomicBool>,
) -> (Site, Session, Meter) {
    let (home, meter) = (scene.home("home").await, Meter::default());
    let counter = meter.clone();
    scene.first.alter(move |called, response| {
        let (is_trunk, is_broken) = (is_trunk(&called), is_broken.clone());
        let response = counter.count(called, response);
        let late = move |frame| {
            let is_broken = is_broken.clone();
            async move {
                sleep(lag).await;
                (!is_broken.swap(false, Ordering::Relaxed)).then_some(frame)
            }
        };
        match is_trunk {
            true => response.then(late).scan((), |(), it| std::future::ready(it)).boxed(),
            false => response,
        }
    });
    let (mut session, _) = newcomer(scene, &home).await;
    sleep(seconds(2)).await;
    newcomer(scene, &home).await;
    reach(&mut session, scene.stream, scene.say("OLD").await).await;
    sleep(seconds(2)).await;
    (home, session, meter)
}

#[test]
fn an_answer_waits_for_a_batch_that_is_on_its_way_and_is_asked_for_again_if_that_is_lost() {
    for is_lost in [false, true] {
        run(async {
            let (scene, is_broken) =
                (Scene::new(Policy::Full).await, Arc::new(AtomicBool::new(false)));
            let (home, _session, meter) = lagging(&scene, ms(120), is_broken.clone()).await;
            let asked = meter.calls(Called::is_open).len();
            scene.say("ON ITS WAY").await;
            is_broken.store(is_lost, Ordering::Relaxed);
            assert_eq!(newcomer(&scene, &home).await.1, ["OLD", "ON ITS WAY"]);
            assert_eq!(meter.calls(Called::is_open).len() - asked, 1 + usize::from(is_lost));
            assert!(is_lost || meter.times_sent(home.key(), "ON ITS WAY") == 1);
        });
    }
}

#[test]
fn a_purge_that_has_yet_to_reach_the_home_is_obeyed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, _session, _) = lagging(&scene, ms(120), Arc::default()).await;
        let position = scene.say("PURGED").await;
        sleep(seconds(2)).await;
        let ranges = vec![1..2, position..position + 1];
        scene.owner.write(scene.stream, Content::Purge { ranges }).await.unwrap();
        let user = scene.resident(&home).await;
        assert!(scene.join(&user).await.is_via_home());
        assert_eq!((user.tap.has_seen("OLD"), user.tap.has_seen("PURGED")), (true, false));
    });
}

#[test]
fn a_newcomer_gets_nothing_that_the_home_keeps_from_below_their_floor() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, _session, _) = lagging(&scene, ms(1), Arc::default()).await;
        let user = scene.resident(&home).await;
        assert!(scene.join(&user).await.is_via_home() && !user.tap.has_seen("OLD"));
    });
}

#[test]
fn a_false_screen_from_a_former_authority_does_not_make_its_home_a_liar() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        scene.say("SCREEN").await;
        let (stayer, victim) = (scene.resident(&home).await, scene.resident(&home).await);
        let bare = View { first_screen: 0, ..View::default() };
        let _session = stayer.group.join(&scene.link, &bare).await.unwrap();
        scene.first.alter(|called, response| {
            let forge = |frame: Bytes| {
                let (mut frame, at) =
                    (frame.to_vec(), frame.windows(6).position(|it| it == b"SCREEN"));
                at.inspect(|at| frame[*at..*at + 6].copy_from_slice(b"FORGED"));
                frame.into()
            };
            if called.caller.is_some() && called.is_open() {
                response.map(forge).boxed()
            } else {
                response
            }
        });
        let _ = victim.group.join(&scene.link, &View::default()).await;
        assert!(victim.tap.has_seen("FORGED"));
        let _second = scene.hand_off("second").await;
        assert_eq!(newcomer(&scene, &home).await.1, ["SCREEN"]);
    });
}

#[test]
fn an_open_starts_its_streams_before_the_home_has_asked_for_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        scene.first.alter(|called, response| match called.up() {
            Some(Up::Change { .. }) => stream::pending().boxed(),
            _ => response,
        });
        let mut session = user.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let (position, began) = (scene.say("AT ONCE").await, Instant::now());
        assert_eq!(reconnects(&reach(&mut session, scene.stream, position).await), 0);
        assert!(session.is_via_home() && began.elapsed() < ms(100));
    });
}

#[test]
fn a_stream_that_an_open_started_stops_before_its_readers_removal() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, at) = (scene.home("home").await, (&scene.first, 0));
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        let (circle, mut wire) = (scene.circle(&[&user]).await, scene.wire(Some(home.key())));
        wire.via = Some(home.key());
        let mut trunk = wire.trunk(at, 1, []).await;
        let ask = wire.ask(&user.key, open(Vec::new(), View::default().tail));
        wire.raw(at, guildhall_host::Route::Trunk, wire.pass(&ask)).await;
        scene.owner.send_text(circle, "ALLOWED").await.unwrap();
        assert!(contains(&drain(&mut trunk, ms(200)).await.0, b"ALLOWED"));

        // They are let in again before the next batch is sent.
        let (direct, owner) = (scene.wire(None), key_of("owner"));
        let entries = [
            (&owner, Content::Kick { user: user.id }),
            (&owner, text("SECRET")),
            (&owner, Content::Offer { user: user.id }),
            (&user.key, Content::Accept),
        ];
        let entries = entries.map(|(author, content)| direct.entry(author, circle, content));
        direct.call(at, &direct.submit(entries.into())).await;
        assert!(!contains(&drain(&mut trunk, seconds(2)).await.0, b"SECRET"));
    });
}

#[test]
fn a_member_who_comes_back_is_sent_what_the_home_followed_meanwhile_unless_a_purge_ended_that() {
    for (successor, is_purged) in SUCCESSORS.into_iter().zip([true, false, false, false]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, second) = (scene.site("home").await, scene.site(successor).await);
            let (_online, _) = newcomer(&scene, &home).await;
            let mut absent = Vec::new();
            for _ in 0..4 {
                absent.push(scene.resident(&home).await);
                scene.join(&absent[absent.len() - 1]).await;
            }
            scene.chatter(64).await;
            let position = scene.say("MISSED").await;
            scene.chatter(300).await;
            if is_purged {
                scene
                    .owner
                    .purge(scene.stream, vec![1..2, position + 1..position + 2])
                    .await
                    .unwrap();
            }
            // Far longer than a page is kept for, and then over a handoff.
            for _ in 0..10 {
                sleep(seconds(10)).await;
                scene.chatter(1).await;
            }
            let meter = second.meter();
            scene.owner.hand_off(&second.hint()).await.unwrap();
            for user in absent {
                assert!(
                    texts(&history(&user.group, scene.stream).await).contains(&"MISSED".into())
                );
            }
            assert_eq!(meter.times_sent(home.key(), "MISSED"), usize::from(is_purged));
        });
    }
}

#[test]
fn a_screen_outlasts_a_handoff_whichever_replica_has_the_only_tail() {
    for replica in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, second) = (scene.site("home").await, scene.site("second").await);
            let (user, mut wire) = (scene.resident(&home).await, scene.wire(None));
            user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
            scene.say("SCREEN").await;
            wire.via = Some(home.key());
            let ask = wire.ask(&user.key, open(vec![whole(scene.stream)], View::default().tail));
            let mut tail = wire.begin((&home, replica), &ask).await;
            drain(&mut tail, seconds(2)).await;
            let meter = second.meter();
            scene.owner.hand_off(&second.hint()).await.unwrap();
            assert_eq!(newcomer(&scene, &home).await.1, ["SCREEN"]);
            assert_eq!(meter.times_sent(home.key(), "SCREEN"), 0, "replica {replica}");
        });
    }
}
