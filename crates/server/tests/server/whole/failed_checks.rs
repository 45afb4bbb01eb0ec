//! A check that fails or never ends is never taken for one that passed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Error, Event, Fault, Options, Session, View};
use guildhall_host::Response;
use guildhall_protocol::{
    Entry, Frame, Operation, Policy, Problem, Refusal, Slot, Slots, Statement, Status, Step,
    TailFrame, TailMode, decode_message,
};

use crate::harness::*;

/// The longest wait for a spot check, its time limit or the tail's grace, and the reopening.
const NOTICED_WITHIN: Duration = seconds(120 + 20 + 1);

fn status(status: Status) -> Bytes {
    Frame::Status(status).to_bytes()
}

fn repeating(frames: Vec<Bytes>) -> Response {
    stream::iter(frames).cycle().then(async |frame| (sleep(ms(900)).await, frame).1).boxed()
}

fn muted(response: Response) -> Response {
    let is_tail = |frame: &Bytes| matches!(decode_message(&frame[4..]), Ok(Frame::Tail(_)));
    response.map(move |frame| if is_tail(&frame) { status(Status::Idle) } else { frame }).boxed()
}

fn is_check(called: &Called) -> bool {
    matches!(called.operation(), Some(Operation::Check { .. }))
}

fn reachability(events: &[Event]) -> Vec<bool> {
    let told = |event: &Event| if let Event::Reachable(it) = event { Some(*it) } else { None };
    events.iter().filter_map(told).collect()
}

async fn resident() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    (scene, home, user)
}

async fn resumed(user: &User) -> Session {
    let mut session = user.group.resume(&View::default()).await.unwrap();
    catch_up(&mut session).await;
    session
}

/// The user can reach nobody but their home, as in a browser.
fn confine(scene: &Scene, user: &User) {
    scene.first.config.replicas.iter().for_each(|it| scene.world.cut(user.node.address(), it));
}

#[test]
fn a_muted_tail_does_not_outlast_a_spot_check_that_is_refused() {
    run(async {
        let (scene, home, user) = resident().await;
        let key = scene.tenure_key(&scene.first, 0);
        home.alter(move |called, response| match is_check(&called) {
            true => refusing(&key, &called, Refusal::BadSignature),
            false => muted(response),
        });
        let mut session = resumed(&user).await;
        scene.say("NEWS").await;
        let events = read_for(&mut session, NOTICED_WITHIN).await;
        assert_eq!(texts(&delivered(&events, scene.stream)), ["NEWS"]);
    });
}

#[test]
fn a_tail_whose_spot_checks_get_no_answer_is_not_shown_as_live() {
    let busy = Frame::Problem(Problem::Busy { retry_after_ms: 500 }).to_bytes();
    let (waiting, usual) = (status(Status::Waiting), Options::default().time_limit);
    for (answer, time_limit) in [(&busy, usual), (&waiting, usual), (&waiting, HOUR * 24)] {
        run(async {
            let (scene, home, user) = resident().await;
            let options = Options { home: Some(home.hint()), time_limit, ..Options::default() };
            let user = scene.device(&user.key, options);
            confine(&scene, &user);
            let (answer, is_lying) = (answer.clone(), Arc::new(AtomicBool::new(true)));
            let lies = is_lying.clone();
            home.alter(move |called, response| match is_check(&called) {
                true if lies.load(Ordering::Relaxed) => repeating(vec![answer.clone()]),
                _ => response,
            });
            let mut session = resumed(&user).await;
            assert_eq!(reachability(&read_for(&mut session, NOTICED_WITHIN * 2).await), [false]);
            is_lying.store(false, Ordering::Relaxed);
            assert_eq!(reachability(&read_for(&mut session, NOTICED_WITHIN * 4).await), [true]);
        });
    }
}

#[test]
fn a_home_cannot_talk_a_failed_spot_check_away() {
    run(async {
        let (scene, home, user) = resident().await;
        confine(&scene, &user);
        home.alter(|called, response| match is_check(&called) {
            true => repeating(vec![status(Status::Waiting)]),
            false => {
                let flapping = repeating(vec![status(Status::UpstreamDown), status(Status::Idle)]);
                stream::select(response, flapping).boxed()
            }
        });
        let mut session = resumed(&user).await;
        read_for(&mut session, NOTICED_WITHIN).await;
        assert_eq!(reachability(&read_for(&mut session, NOTICED_WITHIN).await), [false; 0]);
    });
}

#[test]
fn the_end_of_an_outage_that_failed_a_spot_check_is_soon_confirmed() {
    run(async {
        let (scene, _home, user) = resident().await;
        let mut session = resumed(&user).await;
        scene.first.crash_all();
        session.spot_check();
        assert_eq!(reachability(&read_for(&mut session, seconds(25)).await), [false]);
        scene.first.start_all().await;
        let events = read_for(&mut session, seconds(15)).await;
        assert_eq!((reachability(&events), reconnects(&events)), (vec![true], 0));
    });
}

#[test]
fn a_spot_check_does_not_fail_because_the_application_was_not_reading() {
    run(async {
        let (_scene, _home, user) = resident().await;
        let mut session = resumed(&user).await;
        session.spot_check();
        assert!(timeout(Duration::ZERO, session.next()).await.is_err());
        sleep(seconds(25)).await;
        assert_eq!(read_for(&mut session, seconds(20)).await.len(), 0);
    });
}

#[test]
fn a_home_that_swallows_the_news_of_a_circle_entered_again_is_caught() {
    run(async {
        let (scene, home, user) = resident().await;
        let circle = scene.circle(&[&user]).await;
        home.alter(|called, response| {
            let is_passed = |frame: &Bytes| std::future::ready(*frame != Frame::Renew.to_bytes());
            let idling = repeating(vec![status(Status::Idle)]);
            if called.is_open() {
                response.filter(is_passed).chain(idling).boxed()
            } else {
                response
            }
        });
        let mut session = resumed(&user).await;
        sleep(ms(100)).await;
        scene.owner.kick(circle, user.id).await.unwrap();
        until(&mut session, |event| matches!(event, Event::StreamRemoved(_))).await;
        scene.admit(circle, &user).await;
        scene.owner.send_text(circle, "NEWS").await.unwrap();
        let events = read_for(&mut session, NOTICED_WITHIN).await;
        assert_eq!(texts(&delivered(&events, circle)), ["NEWS"]);
        assert_eq!(Vec::from_iter(faults(&user)), [Fault::Withheld]);
    });
}

fn faults(user: &User) -> impl Iterator<Item = Fault> {
    user.group.take_incidents().into_iter().map(|incident| incident.fault)
}

#[test]
fn a_former_authoritys_commits_do_not_meet_a_spot_check_of_its_successor() {
    run(async {
        let (scene, home, user) = resident().await;
        let (sender, forged) = futures::channel::mpsc::unbounded();
        let forged = parking_lot::Mutex::new(Some(forged));
        // After its snapshot, the first tail carries only what the former authority gives the home.
        home.alter(move |called, response| match forged.lock().take_if(|_| called.is_open()) {
            Some(forged) => {
                let idling = repeating(vec![status(Status::Idle)]);
                let is_snapshot = |frame: &Bytes| {
                    std::future::ready(matches!(
                        decode_message(&frame[4..]),
                        Ok(Frame::Snapshot { .. })
                    ))
                };
                response.filter(is_snapshot).take(1).chain(stream::select(forged, idling)).boxed()
            }
            None => response,
        });
        let mut session = resumed(&user).await;
        let (group, id, key) = (scene.owner.id(), scene.stream, scene.tenure_key(&scene.first, 0));
        let _second = scene.hand_off("second").await;
        let last = scene.chatter(3).await;
        session.spot_check();
        read_for(&mut session, seconds(1)).await;
        let mut tip = session.follower(id).unwrap().tip().clone();
        while tip.size() <= last {
            let time = tip.time();
            let entry = Entry::sign(&key_of("puppet"), group, id, [9; 16], time, text("FALSE"));
            let slot = Slot::Full { time, entry, changes: Vec::new() };
            let head = tip.append(&slot).unwrap().0.head();
            let statement = key.sign(Statement::of_tail(group, 0, time, head));
            let steps = vec![Step::Slots(Slots::from_iter([&slot]))];
            sender
                .unbounded_send(
                    Frame::Tail(TailFrame { statement, steps, warrants: vec![] }).to_bytes(),
                )
                .unwrap();
        }
        let reading = async { while session.next().await.is_ok() {} };
        timeout(seconds(11), reading).await.expect("the fork is reported");
    });
}

#[test]
fn a_spot_check_shows_that_a_receipt_is_lost() {
    run(async {
        let (scene, home, user) = resident().await;
        let key = scene.tenure_key(&scene.first, 0);
        let heads = Vec::from_iter(user.group.state().heads());
        // The authority takes the write back before any tail has it.
        home.alter(move |called, response| match is_check(&called) {
            true => answering(&key, &called, heads.clone(), Vec::new()),
            false => muted(response),
        });
        let mut session = resumed(&user).await;
        user.group.send_text(scene.stream, "SAVED").await.unwrap();
        let events = read_for(&mut session, NOTICED_WITHIN).await;
        assert_eq!(texts(&delivered(&events, scene.stream)), ["SAVED"]);
    });
}

#[test]
fn a_receipt_is_not_given_up_because_its_check_is_refused() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        member.group.send_text(scene.stream, "SAVED").await.unwrap();
        scene.chatter(3).await;
        let key = scene.tenure_key(&scene.first, 0);
        scene.first.alter(move |called, response| match called.operation() {
            Some(Operation::Read(_)) => refusing(&key, &called, Refusal::NoAccess),
            _ => response,
        });
        let heads = View { tail: Some(TailMode::Heads), ..View::default() };
        let refused = Some(Error::Refused(Refusal::NoAccess));
        assert_eq!(member.group.snapshot().await.err(), refused);
        assert_eq!(member.group.resume(&heads).await.err(), refused);
    });
}

#[test]
fn a_second_source_is_asked_until_it_answers_and_is_never_the_authority() {
    run(async {
        let (scene, _home, user) = resident().await;
        let mut session = resumed(&user).await;
        read_for(&mut session, NOTICED_WITHIN).await;
        assert!(!user.tap.has_called(scene.first.key()));

        let other = scene.home("other").await;
        let (asked, part) =
            (Arc::new(AtomicU32::new(0)), scene.owner.chain().unwrap().part(0, None));
        let count = asked.clone();
        other.alter(move |_, response| match count.fetch_add(1, Ordering::Relaxed) {
            0 | 1 => response,
            _ => stream::iter([Frame::Chain(part.clone()).to_bytes()]).boxed(),
        });
        user.group.add_hint(other.hint());
        read_for(&mut session, HOUR / 6).await;
        assert_eq!(asked.load(Ordering::Relaxed), 3);
        // It is no witness, so it is asked again once its word is ten minutes old.
        read_for(&mut session, HOUR / 6).await;
        assert_eq!(asked.load(Ordering::Relaxed), 4);
        assert_eq!(Vec::from_iter(faults(&user)), [Fault::Problem(Problem::UnknownGroup)]);
    });
}
