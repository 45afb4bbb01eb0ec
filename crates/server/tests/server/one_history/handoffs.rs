//! A handoff either completes or leaves things as they were, and loses no commit in either case.

use std::cell::{Cell, RefCell};

use guildhall_client::Error;
use guildhall_protocol::{Content, HandoffOutcome, Hint, Operation, Policy, Refusal, Verdict};
use guildhall_server::{Allow, Config};

use crate::harness::*;

pub async fn abort_notices(scene: &Scene) -> usize {
    let commits = history(&scene.owner, scene.stream).await;
    let contents = commits.iter().filter_map(|commit| Some(&commit.entry()?.content));
    contents.filter(|content| matches!(content, Content::HandoffAborted { .. })).count()
}

#[test]
fn a_target_that_is_unreachable_unwilling_alone_or_full_gets_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let closed = Config { handoffs: Allow::Nobody, ..config("closed", 3) };
        let (closed, alone) = (scene.site_with(closed).await, scene.home("alone").await);
        let full = scene.site("full").await;
        full.each(|node| node.disk().set_full(true));
        let mut impostor = config("impostor", 3).hint();
        impostor.addresses = closed.hint().addresses;
        for (target, outcome) in [
            (config("nowhere", 3).hint(), HandoffOutcome::Stalled),
            (impostor, HandoffOutcome::Stalled),
            (closed.hint(), HandoffOutcome::Declined),
            (alone.hint(), HandoffOutcome::Declined),
            (full.hint(), HandoffOutcome::Stalled),
        ] {
            assert_eq!(scene.owner.hand_off(&target).await, Err(Error::HandoffFailed(outcome)));
            scene.say("still here").await;
        }
        assert_eq!(abort_notices(&scene).await, 0);
        full.each(|node| node.disk().mend());
        assert_eq!(scene.owner.hand_off(&full.hint()).await.unwrap().number, 1);
        scene.audit().await;
    });
}

#[test]
fn a_target_that_loses_part_of_its_copy_is_sent_it_again_or_given_up_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let last = scene.repeat(scene.stream, &"x".repeat(20_000), 600).await;
        let (second, target) = (scene.site("second").await, config("second", 3).hint());
        let copied = || second.status(0).unsettled.first().map_or(0, |group| group.commits);
        let (handed, ()) = tokio::join!(scene.owner.hand_off(&target), async {
            within(seconds(5), "a start", || copied() > 50).await;
            let early = second.back_up();
            within(seconds(5), "progress", || copied() > 300).await;
            assert!(copied() < last);
            second.restore(&early).await;
        });
        if handed.is_err() {
            scene.owner.hand_off(&target).await.unwrap();
        }
        assert_eq!(texts(&history(&scene.owner, scene.stream).await).len(), 600);
    });
}

/// Cuts the power of one side, or of its leader, as soon as either side reports `phase`.
async fn crash_during(phase: &str, source_crashes: bool, outage: Option<Duration>) {
    let scene = Scene::new(Policy::Full).await;
    let (second, writer) = (scene.site("second").await, scene.member().await);
    let (circle, target) = (scene.circle(&[&writer]).await, second.hint());
    scene.chatter(100).await;
    let (receipts, done) = (RefCell::new(Vec::new()), Cell::new(false));
    let write = async {
        for stream in [scene.stream, circle].into_iter().cycle().take_while(|_| !done.get()) {
            let receipt = writer.group.send_text(stream, "during").await;
            receipts.borrow_mut().extend(receipt);
            sleep(ms(if receipts.borrow().len() < 30 { 1 } else { 200 })).await;
        }
    };
    let crash = async {
        let reached = || scene.first.is_in_phase(phase) || second.is_in_phase(phase);
        // `within` looks ever more rarely, and some phases last only one entry of a log.
        let watch = async {
            while !reached() {
                sleep(ms(1)).await;
            }
        };
        timeout(seconds(5), watch).await.expect(phase);
        let site = if source_crashes { &scene.first } else { &second };
        match outage {
            Some(_) => site.crash_all(),
            None => site.crash(site.leader()),
        }
        sleep(outage.unwrap_or(seconds(2))).await;
        site.start_all().await;
        let settled = || !scene.first.is_in_phase("") && !second.is_in_phase("");
        within(seconds(30), "the attempt ends on both sides", settled).await;
        done.set(true);
    };
    let (handed, (), ()) = tokio::join!(scene.owner.hand_off(&target), write, crash);
    let governing = [&scene.first, &second].map(|site| site.status(0).groups);
    assert_eq!(governing.iter().sum::<usize>(), 1, "{phase}");
    assert!(handed.is_err() || governing == [0, 1]);
    if governing[0] == 1 {
        scene.owner.hand_off(&target).await.unwrap();
    }
    let mut saved = ids(&history(&scene.owner, scene.stream).await);
    saved.extend(ids(&history(&scene.owner, circle).await));
    assert!(receipts.borrow().iter().all(|receipt| saved.contains(&receipt.id())), "{phase}");
    scene.audit().await;
}

pub const PHASES: [&str; 7] =
    ["sending", "receiving", "promised", "frozen", "ready", "released, waiting", "released, kept"];
const OUTAGES: [Option<Duration>; 3] = [None, Some(seconds(1)), Some(seconds(40))];

#[test]
fn the_source_may_crash_at_any_step() {
    PHASES
        .iter()
        .for_each(|phase| OUTAGES.iter().for_each(|&it| run(crash_during(phase, true, it))));
}

#[test]
fn the_target_may_crash_at_any_step() {
    PHASES
        .iter()
        .for_each(|phase| OUTAGES.iter().for_each(|&it| run(crash_during(phase, false, it))));
}

#[test]
fn a_group_can_go_back_and_forth_and_stay_where_it_is() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, mut session) = (scene.site("second").await, scene.join(&scene.user()).await);
        let start = session.snapshot().streams()[0].signed_head().position + 1;
        for target in [&second, &scene.first, &scene.first, &second, &scene.first] {
            scene.owner.hand_off(&target.hint()).await.unwrap();
            scene.chatter(70).await;
        }
        let last = scene.say("home again").await;
        let tail = delivered(&reach(&mut session, scene.stream, last).await, scene.stream);
        assert_eq!(positions(&tail), span(start..=last));
        assert_eq!(scene.owner.chain().unwrap().current().number, 5);
        scene.audit().await;
    });
}

#[test]
fn a_late_copy_of_an_order_does_not_begin_again_after_its_abort() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wire, owner) = (scene.site("second").await, scene.wire(None), key_of("owner"));
        let order = owner.sign(scene.owner.locate().await.unwrap().order(target.key()));
        let request = wire.ask(
            &owner,
            guildhall_protocol::Operation::HandOff {
                order,
                target: target.hint(),
                attempt: Some(1),
            },
        );
        target.each(|node| scene.world.isolate(node.address()));
        let aborted = [guildhall_protocol::Verdict::Handoff(HandoffOutcome::Stalled)];
        assert_eq!(verdicts(&wire.call((&scene.first, 0), &request).await), aborted);

        scene.world.heal();
        assert_eq!(verdicts(&wire.call((&scene.first, 1), &request).await), aborted);
        assert_eq!(scene.owner.hand_off(&target.hint()).await.unwrap().number, 1);
    });
}

/// A home that has heard of the switch before the owner has sends her request to the new tenure.
#[test]
fn an_order_that_reaches_a_later_tenure_is_told_nothing_of_that_tenures_attempts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, mut wire, owner) =
            (scene.site("second").await, scene.wire(None), key_of("owner"));
        let order = owner.sign(scene.owner.locate().await.unwrap().order(second.key()));
        wire.tenure = scene.owner.hand_off(&second.hint()).await.unwrap().number;
        let stalled = Err(Error::HandoffFailed(HandoffOutcome::Stalled));
        assert_eq!(scene.owner.hand_off(&config("nowhere", 3).hint()).await, stalled);

        // In the new tenure, attempt 1 has failed, 2 is the next, and 3 lies beyond it.
        for attempt in [Some(3), Some(2), Some(1), None] {
            let (order, target) = (order.clone(), second.hint());
            let operation = guildhall_protocol::Operation::HandOff { order, target, attempt };
            let answer = wire.call((&second, 0), &wire.ask(&owner, operation)).await;
            let stale = [guildhall_protocol::Verdict::Refused(Refusal::StaleChain)];
            assert_eq!(verdicts(&answer), stale, "attempt {attempt:?}");
        }
    });
}

#[test]
fn no_request_of_an_order_that_has_ended_begins_another_attempt_by_any_clock() {
    for is_fast in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (second, third) = (scene.site("second").await, scene.site("third").await);
            let owner = scene.device(&key_of("owner"), Default::default());
            owner.node.set_clock_offset(if is_fast { 400 } else { 0 });
            for site in [&second, &third] {
                site.each(|node| scene.world.isolate(node.address()));
            }
            // Two attempts fail, and an order is refused during the first.
            let sites = [&second, &third];
            let (second, third) = (second.hint(), third.hint());
            let meanwhile = async {
                sleep(seconds(1)).await;
                owner.group.hand_off(&third).await
            };
            let (first, refused) = tokio::join!(owner.group.hand_off(&second), meanwhile);
            let stalled = Err(Error::HandoffFailed(HandoffOutcome::Stalled));
            assert_eq!((&first, refused), (&stalled, Err(Refusal::HandoffUnderWay.into())));
            assert_eq!(owner.group.hand_off(&second).await, stalled);

            scene.world.heal();
            let serves = |site: &&Site| site.statuses().iter().all(|status| status.serving);
            within(seconds(2), "the targets serve again", || sites.iter().all(serves)).await;
            let wire = scene.wire(None);
            for wait_s in [0, 300] {
                sleep(seconds(wait_s)).await;
                for site in sites {
                    scene.mandate(&scene.owner.chain().unwrap(), site, 3).await;
                }
                for request in owner.tap.requests() {
                    wire.call((&scene.first, 0), &request).await;
                }
            }
            assert_eq!(owner.group.locate().await.unwrap().current().number, 0);
            assert_eq!(owner.group.hand_off(&third).await.unwrap().number, 1);
        });
    }
}

#[test]
fn an_order_gets_its_own_outcome_and_never_that_of_another() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let closed = Config { handoffs: Allow::Nobody, ..config("closed", 3) };
        let (closed, open) = (scene.site_with(closed).await, scene.site("open").await);
        let (wire, owner, chain) =
            (scene.wire(None), key_of("owner"), scene.owner.chain().unwrap());
        let order = async |target: Hint, attempt| {
            let order = owner.sign(chain.order(target.server));
            let ask = wire.ask(&owner, Operation::HandOff { order, target, attempt });
            verdicts(&wire.call((&scene.first, 0), &ask).await)[0].clone()
        };
        // Another order takes the number that this one was told to name.
        assert_eq!(order(open.hint(), None).await, Verdict::Attempt(1));
        let declined = Verdict::Handoff(HandoffOutcome::Declined);
        assert_eq!(order(closed.hint(), Some(1)).await, declined);
        assert_eq!(order(open.hint(), Some(1)).await, Verdict::Refused(Refusal::HandoffUnderWay));

        open.crash_all();
        assert_eq!(order(open.hint(), Some(2)).await, Verdict::Handoff(HandoffOutcome::Stalled));
        assert_eq!(order(closed.hint(), Some(1)).await, declined);
    });
}

#[test]
fn an_owner_who_loses_the_target_during_a_handoff_is_told_that_it_has_happened() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, home) = (scene.site("second").await, scene.home("home").await);
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        let (hint, calls) = (second.hint(), home.meter());
        let (ended, ()) = tokio::join!(scene.owner.hand_off(&hint), async {
            within(seconds(5), "a copy", || second.is_in_phase("receiving")).await;
            second.each(|node| scene.world.cut("owner:0", node.address()));
        });
        let Err(Error::PartlyDone { cause }) = ended else { panic!("{ended:?}") };
        assert!(matches!(*cause, Error::Unreachable { .. }), "{cause}");
        assert_eq!(second.status(0).groups, 1);
        let is_word =
            |it: &Called| matches!(it.request(), Some(guildhall_protocol::Request::Endorse(_)));
        assert_eq!(calls.calls(is_word).len(), 1);
    });
}

#[test]
fn a_move_to_the_present_server_is_refused_while_the_group_is_leaving() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, here) = (scene.site("second").await, scene.first.hint());
        assert_eq!(scene.owner.move_to(&here).await.unwrap().number, 0);
        second.crash_all();
        let _ = timeout(seconds(2), scene.owner.move_to(&second.hint())).await;
        assert_eq!(scene.owner.move_to(&here).await, Err(Refusal::HandoffUnderWay.into()));
    });
}
