//! A light tail pays for what it reads, and not for others' joins.

use futures::{StreamExt, stream};
use guildhall_client::{Event, Session, View};
use guildhall_protocol::{Content, Frame, Policy, Problem, Profile, Setting, TailMode};
use guildhall_trunk::Up;

use crate::harness::*;

/// So many newcomers join, ten in each 10 ms.
async fn rush(scene: &Scene, count: usize) {
    let (wire, (stream, invite)) = (scene.wire(None), &scene.link.invites[0]);
    let join = |_| {
        let user = key_of(&scene.world.random().below(u64::MAX).to_string());
        let join = Content::join(wire.group, *stream, invite, user.public(), Profile::default());
        wire.entry(&user, *stream, join)
    };
    for _ in 0..count / 10 {
        let joins = wire.submit((0..10).map(join).collect());
        tokio::join!(wire.call((&scene.first, 0), &joins), sleep(ms(10)));
    }
}

/// A member's open tail, direct or through `home`.
async fn reader(scene: &Scene, home: Option<&Site>, mode: TailMode) -> (User, Session) {
    let user = match home {
        Some(home) => scene.resident(home).await,
        None => scene.user(),
    };
    drop(scene.join(&user).await);
    let mut session =
        user.group.resume(&View { tail: Some(mode), ..View::default() }).await.unwrap();
    catch_up(&mut session).await;
    (user, session)
}

fn frames(events: &[Event]) -> usize {
    events.iter().filter(|event| matches!(event, Event::Commits { .. })).count()
}

#[test]
fn a_rush_wakes_a_light_tail_once_in_a_few_seconds_and_its_spot_checks_pass() {
    for mode in [TailMode::Messages, TailMode::Heads] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            for home in [None, Some(&home)] {
                let (user, mut session) = reader(&scene, home, mode).await;
                let read = async {
                    let early = read_for(&mut session, seconds(1)).await;
                    session.spot_check();
                    (early, read_for(&mut session, seconds(15)).await)
                };
                let ((early, late), ()) = tokio::join!(read, rush(&scene, 4000));
                assert_eq!((frames(&early), frames(&late), reconnects(&late)), (0, 2, 0));
                let head = session.follower(scene.stream).unwrap().head();
                assert_eq!(head.position + 1, scene.say("after").await);
                assert!(user.group.take_incidents().is_empty());
            }
        });
    }
}

#[test]
fn a_message_a_purge_a_setting_and_the_readers_removal_are_not_held_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, stream) = (scene.site("home").await, scene.stream);
        for home in [None, Some(&home)] {
            let (user, mut session) = reader(&scene, home, TailMode::Messages).await;
            let (lurker, mut heads) = reader(&scene, home, TailMode::Heads).await;
            let purge = Content::Purge { ranges: Vec::from_iter(Some(0..2)) };
            let kick = Content::Kick { user: user.id };
            for content in
                [text("hello"), purge, Content::Set(Setting::KeysOpen(home.is_none())), kick]
            {
                rush(&scene, 30).await;
                let position = scene.owner.write(stream, content).await.unwrap().position();
                let began = Instant::now();
                let events = reach(&mut session, stream, position).await;
                assert!(began.elapsed() < ms(200), "{:?}: {events:?}", began.elapsed());
                assert_eq!((frames(&events), reconnects(&events)), (1, 0));
            }
            scene.owner.write(stream, Content::Kick { user: lurker.id }).await.unwrap();
            let removed = until(&mut heads, |event| matches!(event, Event::StreamRemoved(_)));
            assert_eq!(reconnects(&timeout(ms(200), removed).await.unwrap()), 0);
        }
    });
}

#[test]
fn a_full_tail_that_opens_at_a_light_home_in_a_rush_gets_every_commit() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, stream) = (scene.site("home").await, scene.stream);
        let (_user, mut light) = reader(&scene, Some(&home), TailMode::Messages).await;
        let come_and_go = async {
            for _ in 0..4 {
                sleep(ms(200)).await;
                let (_user, mut full) = reader(&scene, Some(&home), TailMode::Full).await;
                let head = full.follower(stream).unwrap().head().position;
                let events = read_for(&mut full, ms(500)).await;
                let got = positions(&delivered(&events, stream));
                assert_eq!(
                    (&got[..300], reconnects(&events)),
                    (&span(head + 1..=head + 300)[..], 0)
                );
            }
        };
        tokio::join!(come_and_go, rush(&scene, 4000));
        let events = reach(&mut light, stream, scene.say("after").await).await;
        assert_eq!(
            (texts(&delivered(&events, stream)), reconnects(&events)),
            (vec!["after".into()], 0)
        );
    });
}

#[test]
fn a_join_does_not_wait_on_the_homes_link_behind_a_message_to_a_crowd() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        let crowd = (0..400).map(|_| reader(&scene, Some(&home), TailMode::Messages));
        let mut crowd = futures::future::join_all(crowd).await;
        let time_to_join = async |user: User| {
            let (view, began) = (View { first_screen: 0, ..View::default() }, Instant::now());
            user.group.join(&scene.link, &view).await.map(|_| began.elapsed()).unwrap()
        };
        let (first, second) = (scene.resident(&home).await, scene.resident(&home).await);
        // All of the crowd's frames take it 80 ms.
        scene.world.set_capacity(home.node(0).address(), 10_000);
        sleep(seconds(8)).await;
        let calm = time_to_join(first).await;
        sleep(ms(200)).await;
        let position = scene.say("to all").await;
        sleep(ms(20)).await;
        let in_burst = time_to_join(second).await;
        assert!(in_burst < calm + ms(20), "{in_burst:?}, against {calm:?}");
        for (_, session) in &mut crowd {
            assert_eq!(reconnects(&reach(session, scene.stream, position).await), 0);
        }
    });
}

#[test]
fn joins_cross_a_light_trunk_together() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.home("home").await, scene.first.meter());
        let (_user, mut session) = reader(&scene, Some(&home), TailMode::Heads).await;
        read_for(&mut session, seconds(5)).await;
        let began = Instant::now();
        for _ in 0..30 {
            tokio::join!(rush(&scene, 10), sleep(ms(200)));
        }
        read_for(&mut session, seconds(6)).await;
        let is_flush = |(called, at, frame): &(Called, Instant, bytes::Bytes)| {
            matches!(called.up(), Some(Up::Open { .. })) && *at >= began && frame.len() > 300
        };
        assert_eq!(meter.frames_to(home.key()).iter().filter(|it| is_flush(it)).count(), 4);
        let head = session.follower(scene.stream).unwrap().head();
        assert_eq!(head.position + 1, scene.say("after").await);
    });
}

#[test]
fn joins_cross_a_quiet_homes_trunk_as_subtrees_and_tails_that_begin_among_them_need_no_backfill() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.site("home").await, scene.first.meter());
        let mut sessions = vec![reader(&scene, Some(&home), TailMode::Messages).await];
        sleep(seconds(5)).await;
        let began = Instant::now();
        let come = async {
            for _ in 0..3 {
                sleep(ms(700)).await;
                let (user, tail) = (scene.resident(&home).await, Some(TailMode::Messages));
                let view = View { tail, ..View::default() };
                let mut session = user.group.join(&scene.link, &view).await.unwrap();
                catch_up(&mut session).await;
                sessions.push((user, session));
            }
        };
        tokio::join!(rush(&scene, 4000), come);
        let last = scene.say("after").await;
        for (_, session) in &mut sessions {
            assert_eq!(reconnects(&reach(session, scene.stream, last).await), 0);
        }
        let bytes = meter.bytes_since(began, |it| matches!(it.up(), Some(Up::Open { .. })));
        assert!(bytes < 4000 * 32 / 4, "{bytes}");
        assert_eq!(meter.calls(|it| matches!(it.up(), Some(Up::Backfill { .. }))).len(), 0);
    });
}

#[test]
fn a_tail_that_begins_inside_a_subtree_goes_on_by_a_backfill() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.home("home").await, scene.first.meter());
        let (user, _first) = reader(&scene, Some(&home), TailMode::Messages).await;
        sleep(seconds(5)).await;
        let trunks = meter.calls(|it| matches!(it.up(), Some(Up::Open { .. })));
        let (replica, counting) = (trunks[0].replica, meter.clone());
        // Another replica answers, so the trunk's does not know where the tail begins.
        scene.first.alter(move |called, response| {
            match called.is_open() && called.replica == replica {
                true => stream::iter([Frame::Problem(Problem::Unavailable).to_bytes()]).boxed(),
                false => counting.count(called, response),
            }
        });
        rush(&scene, 30).await;
        let view = View { tail: Some(TailMode::Messages), ..View::default() };
        let mut session = user.group.resume(&view).await.unwrap();
        catch_up(&mut session).await;
        rush(&scene, 30).await;
        let last = scene.say("after").await;
        assert_eq!(reconnects(&reach(&mut session, scene.stream, last).await), 0);
        assert_eq!(meter.calls(|it| matches!(it.up(), Some(Up::Backfill { .. }))).len(), 1);
    });
}
