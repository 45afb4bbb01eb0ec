//! A spot check exposes a home that holds commits back, and never an honest one.

use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{StreamExt, stream};
use guildhall_client::{Event, Fault, Options, Session};
use guildhall_host::{Response, Task};
use guildhall_protocol::{Frame, Operation, Policy, Status, StreamId, decode_message};

use crate::harness::*;

/// The longest wait for a spot check, the time that the tail is then given, and the reopening.
const CAUGHT_WITHIN: Duration = seconds(120 + 10 + 1);

fn idle() -> Bytes {
    Frame::Status(Status::Idle).to_bytes()
}

fn stream_of(frame: &[u8]) -> Option<StreamId> {
    match decode_message(&frame[4..]) {
        Ok(Frame::Tail(tail)) => Some(tail.statement.value.heads[0].stream),
        _ => None,
    }
}

/// Each frame goes out `delay(its age)` after it was made. Ages count from the call.
fn delayed(mut response: Response, delay: fn(Duration, &[u8]) -> Duration) -> Response {
    let ((sender, receiver), began) = (mpsc::unbounded(), Instant::now());
    tokio::spawn(async move {
        while let Some(frame) = response.next().await
            && sender
                .unbounded_send((Instant::now() + delay(began.elapsed(), &frame), frame))
                .is_ok()
        {}
    });
    receiver.then(async |(due, frame)| (tokio::time::sleep_until(due).await, frame).1).boxed()
}

/// A resident of a home that passes tails through `alter`, and the circle that they are in.
async fn resident_of(alter: fn(Response) -> Response) -> (Scene, Site, User, StreamId, Session) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    let circle = scene.circle(&[&user]).await;
    home.alter(move |called, response| if called.is_open() { alter(response) } else { response });
    let mut session = user.group.resume(&Default::default()).await.unwrap();
    catch_up(&mut session).await;
    sleep(ms(100)).await;
    (scene, home, user, circle, session)
}

fn keep_writing(scene: &Scene, pause: Duration) -> Task {
    let (owner, stream) = (scene.owner.clone(), scene.stream);
    Task::spawn(async move {
        loop {
            owner.send_text(stream, "more").await.unwrap();
            sleep(pause).await;
        }
    })
}

fn faults(session: &Session) -> Vec<Fault> {
    session.group().take_incidents().into_iter().map(|incident| incident.fault).collect()
}

async fn assert_caught(session: &mut Session) {
    let reopened = async { while !matches!(session.next().await, Ok(Some(Event::Snapshot(_)))) {} };
    timeout(CAUGHT_WITHIN, reopened).await.expect("the home is caught");
    assert_eq!((session.is_via_home(), faults(session)), (false, vec![Fault::Withheld]));
}

async fn assert_trusted(session: &mut Session, spell: Duration) {
    let reading = async { while session.next().await.unwrap().is_some() {} };
    assert!(timeout(spell, reading).await.is_err());
    assert_eq!((session.is_via_home(), faults(session)), (true, vec![]));
}

#[test]
fn a_home_that_swallows_a_circles_messages_is_caught() {
    run(async {
        let swallow = |response: Response| {
            response.map(|frame| if contains(&frame, b"NEWS") { idle() } else { frame }).boxed()
        };
        let (scene, _home, _user, circle, mut session) = resident_of(swallow).await;
        let last = scene.owner.send_text(circle, "NEWS").await.unwrap().position();
        assert_caught(&mut session).await;
        assert_eq!(texts(&delivered(&reach(&mut session, circle, last).await, circle)), ["NEWS"]);
    });
}

#[test]
fn a_home_that_swallows_the_news_of_a_new_circle_is_caught() {
    run(async {
        let swallow = |response: Response| {
            let idling = stream::repeat(()).then(async |()| (sleep(ms(900)).await, idle()).1);
            let is_passed = |frame: &Bytes| std::future::ready(*frame != Frame::Renew.to_bytes());
            response.filter(is_passed).chain(idling).boxed()
        };
        let (scene, _home, user, _, mut session) = resident_of(swallow).await;
        let circle = scene.circle(&[&user]).await;
        assert_caught(&mut session).await;
        assert!(session.snapshot().stream(circle).is_some());
    });
}

#[test]
fn a_home_that_swallows_its_users_removal_is_caught() {
    run(async {
        let swallow = |response: Response| {
            response.map(|frame| if stream_of(&frame).is_some() { idle() } else { frame }).boxed()
        };
        let (scene, _home, user, circle, mut session) = resident_of(swallow).await;
        scene.owner.kick(circle, user.id).await.unwrap();
        assert_caught(&mut session).await;
        assert!(session.snapshot().stream(circle).is_none());
    });
}

/// When the session first says that it is not live, and when it has a new snapshot.
async fn told_and_left(session: &mut Session) -> [Duration; 2] {
    let (began, mut told) = (Instant::now(), None);
    loop {
        match timeout(CAUGHT_WITHIN, session.next()).await.unwrap() {
            Ok(Some(Event::Reachable(false))) => told = told.or(Some(began.elapsed())),
            Ok(Some(Event::Snapshot(_))) => return [told.unwrap(), began.elapsed()],
            _ => assert!(began.elapsed() < CAUGHT_WITHIN),
        }
    }
}

#[test]
fn a_home_that_passes_a_tail_on_at_a_quarter_of_its_speed_is_told_of_and_left() {
    run(async {
        let slow = |response| delayed(response, |age, _| age * 3);
        let (scene, _home, _user, _, mut session) = resident_of(slow).await;
        let _load = keep_writing(&scene, ms(200));
        let [told, left] = told_and_left(&mut session).await;
        assert!(told < seconds(41), "{told:?}, {left:?}");
        assert_eq!((session.is_via_home(), faults(&session)), (false, vec![Fault::Silent]));
    });
}

/// K2552.
#[test]
fn a_home_that_falls_twenty_seconds_behind_and_catches_up_keeps_its_reader() {
    run(async {
        let lag =
            |age: Duration, _: &[u8]| age.min(seconds(20)).min(seconds(90).saturating_sub(age) / 2);
        let (scene, home, user, _, _) = resident_of(|response| response).await;
        home.alter(move |called, it| if called.is_open() { delayed(it, lag) } else { it });
        let mut session = user.group.resume(&Default::default()).await.unwrap();
        let _load = keep_writing(&scene, ms(200));
        let events = read_for(&mut session, seconds(120)).await;
        let told = events.iter().filter_map(|it| match it {
            Event::Reachable(is_live) => Some(*is_live),
            _ => None,
        });
        let told = Vec::from_iter(told);
        assert_eq!((told.first(), told.last()), (Some(&false), Some(&true)));
        assert_eq!(
            (reconnects(&events), session.is_via_home(), faults(&session)),
            (1, true, vec![])
        );
    });
}

/// K2552.
#[test]
fn a_home_that_freezes_just_after_a_check_has_withheld_nothing() {
    run(async {
        let (scene, home, _user, _, mut session) = resident_of(muted).await;
        scene.say("on its way").await;
        read_for(&mut session, seconds(2)).await;
        session.spot_check();
        read_for(&mut session, ms(100)).await;
        // So that nothing finds the tail silent first.
        scene.first.each(|node| node.pause());
        home.each(|node| node.pause());
        let _ = timeout(seconds(15), async { while session.next().await.is_ok() {} }).await;
        assert!(!session.is_connected() && !faults(&session).contains(&Fault::Withheld));
    });
}

#[test]
fn a_home_that_swallows_messages_and_says_that_they_wait_is_left_as_soon() {
    run(async {
        let swallow = |response: Response| {
            let waiting = |_| Frame::Status(Status::Waiting).to_bytes();
            let is_held = |frame: &Bytes| Frame::is_status(frame) || stream_of(frame).is_some();
            response.map(move |it| if is_held(&it) { waiting(it) } else { it }).boxed()
        };
        let (scene, _home, _user, _, mut session) = resident_of(swallow).await;
        let last = scene.say("held back").await;
        let reached = timeout(seconds(41), reach(&mut session, scene.stream, last)).await;
        assert!(reached.is_ok() && !session.is_via_home());
    });
}

#[test]
fn an_honest_home_on_a_slow_link_is_not() {
    run(async {
        let (scene, home, _user, _, mut session) = resident_of(|response| response).await;
        let _load = keep_writing(&scene, ms(500));
        for wait_ms in [100, 200, 400] {
            scene.world.set_queue(home.node(0).address(), ms(wait_ms));
            assert_trusted(&mut session, CAUGHT_WITHIN).await;
        }
    });
}

#[test]
fn a_spot_check_that_a_snapshot_has_overtaken_blames_nobody() {
    run(async {
        let (scene, home, user, _, mut session) = resident_of(|response| response).await;
        home.alter(|called, response| match called.operation() {
            Some(Operation::Check { .. }) => delayed(response, |_, _| ms(140)),
            _ => response,
        });
        session.spot_check();
        let enter = async {
            sleep(ms(20)).await;
            scene.circle(&[&user]).await
        };
        tokio::join!(assert_trusted(&mut session, seconds(20)), enter);
    });
}

#[test]
fn the_time_after_an_application_gives_up_a_read_is_not_held_against_the_home() {
    run(async {
        let late =
            |response| delayed(response, |_, frame| stream_of(frame).map_or(ms(0), |_| ms(500)));
        let (scene, _home, _user, _, mut session) = resident_of(late).await;
        scene.say("on its way").await;
        session.spot_check();
        assert!(timeout(ms(200), session.next()).await.is_err());
        sleep(seconds(15)).await;
        assert_trusted(&mut session, seconds(20)).await;
    });
}

fn is_check(called: &Called) -> bool {
    matches!(called.operation(), Some(Operation::Check { .. }))
}

fn only_waiting() -> Response {
    let waiting = async |()| (sleep(ms(900)).await, Frame::Status(Status::Waiting).to_bytes()).1;
    stream::repeat(()).then(waiting).boxed()
}

fn muted(response: Response) -> Response {
    response.map(|frame| if stream_of(&frame).is_some() { idle() } else { frame }).boxed()
}

#[test]
fn a_spot_check_that_is_never_answered_holds_up_no_later_one() {
    run(async {
        let (scene, home, user, _, session) = resident_of(|response| response).await;
        drop(session);
        let checks = AtomicU32::new(0);
        home.alter(move |called, response| match is_check(&called) {
            true if checks.fetch_add(1, Ordering::Relaxed) < 3 => only_waiting(),
            _ => muted(response),
        });
        let (spot_check_after, time_limit) = (seconds(3), seconds(3600));
        let options =
            Options { home: Some(home.hint()), spot_check_after, time_limit, ..Options::default() };
        let mut session = scene.join(&scene.device(&user.key, options)).await;
        scene.say("held back").await;
        let began = Instant::now();
        assert_caught(&mut session).await;
        assert!(began.elapsed() < seconds(4 * 6 + 10 + 1), "{:?}", began.elapsed());
    });
}

#[test]
fn asking_for_spot_checks_often_does_not_let_a_home_hold_them_all() {
    run(async {
        let (scene, home, _user, _, mut session) = resident_of(muted).await;
        home.alter(|called, response| if is_check(&called) { only_waiting() } else { response });
        scene.say("held back").await;
        for _ in 0..4 {
            session.spot_check();
            let reading = async { while session.next().await.unwrap().is_some() {} };
            assert!(timeout(seconds(5), reading).await.is_err());
        }
        assert!(session.is_connected() && !session.is_via_home());
    });
}
