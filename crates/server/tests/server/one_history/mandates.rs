//! A target takes a group on its owner's own word: for one attempt, for a short time, and with all
//! that the owner has seen.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::{Error, Options};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::limits::{MANDATE_HEADS_MAX, MANDATE_S};
use guildhall_protocol::*;
use guildhall_server::Server;
use guildhall_server::peers::PeerRequest;

use crate::harness::*;
use crate::stage::*;

const STALLED: Error = Error::HandoffFailed(HandoffOutcome::Stalled);
const COPY_FAILED: Error = Error::HandoffFailed(HandoffOutcome::CopyFailed);

/// The owner's mandate for the group's chain as she knows it.
fn mandate(scene: &Scene, target: &Site, attempt: u64, heads: Option<Vec<Head>>) -> Mandate {
    let records = scene.owner.chain().unwrap().records().to_vec();
    let terms = heads.map(|heads| Terms { heads, ..Terms::default() });
    Mandate { server: target.key(), group: scene.owner.id(), records, attempt, terms }
}

async fn tell(scene: &Scene, target: &Site, signer: &str, mandate: Mandate) -> Frame {
    scene.wire(None).call((target, 0), &Request::Mandate(key_of(signer).sign(mandate))).await
}

#[test]
fn the_order_of_a_failed_handoff_is_of_no_use_an_hour_after_the_next() {
    for is_withdrawn in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let third = scene.site("third").await;
            part(&scene, &scene.first, &third);
            let wait = order(&scene, &third);
            sleep(seconds(1)).await;
            assert!(scene.first.is_in_phase("sending a copy"));
            let with_the_order = scene.first.back_up();
            if !is_withdrawn {
                third.each(|node| scene.world.cut("owner:0", node.address()));
            }
            assert_eq!(wait.await.unwrap(), Err(STALLED));
            assert!(!is_taken_late(&scene, &third, &with_the_order).await);
        });
    }
}

#[test]
fn a_target_drops_a_promised_copy_once_the_owner_is_told_that_it_has_failed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (third, wait, disks) = promise_and_part(&scene).await;
        assert_eq!(wait.await.unwrap(), Err(STALLED));
        assert!(!is_taken_late(&scene, &third, &disks).await);
    });
}

#[test]
fn a_target_drops_a_promised_copy_once_a_home_shows_that_the_group_has_gone_elsewhere() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, dead) = (scene.home("home").await, scene.home("dead").await);
        for home in [&home, &dead] {
            scene.join(&scene.resident(home).await).await;
        }
        sleep(seconds(60)).await;
        dead.crash_all();
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        sleep(seconds(60)).await;
        assert!(third.is_in_phase("promised"));
        assert!(!is_taken_late(&scene, &third, &disks).await);
    });
}

#[test]
fn a_target_asks_the_homes_again_before_an_activation_that_comes_long_after_its_promise() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        sleep(seconds(60)).await;
        // The home is silent to the target until the source calls that again.
        let has_seals = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
        let (noted, order) = (has_seals.clone(), std::sync::atomic::Ordering::Relaxed);
        third.alter(move |called, response| {
            noted.fetch_or(called.peer_request().is_some(), order);
            response
        });
        let target = third.key();
        home.alter(move |called, response| {
            match called.caller == Some(target) && !has_seals.load(order) {
                true => futures::stream::pending().boxed(),
                false => response,
            }
        });
        third.each(|node| scene.world.cut("owner:0", node.address()));
        assert!(!is_taken_late(&scene, &third, &disks).await);
        assert!(!third.is_in_phase("promised"));
    });
}

#[test]
fn a_mandate_is_good_for_its_attempt_and_its_time_until_it_is_withdrawn() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, declined) = (scene.site("second").await, Some(HandoffOutcome::Declined));
        let give = async |attempt, heads| {
            let word = mandate(&scene, &second, attempt, heads);
            assert_eq!(tell(&scene, &second, "owner", word).await, Frame::Done);
        };
        give(2, Some(Vec::new())).await;
        assert_eq!(scene.bare_order(&second, 1).await, declined);
        sleep(seconds(MANDATE_S.into())).await;
        assert_eq!(scene.bare_order(&second, 2).await, declined);
        give(3, Some(Vec::new())).await;
        give(3, None).await;
        assert_eq!(scene.bare_order(&second, 3).await, declined);

        // Another attempt's withdrawal, a checkpoint and a restart leave it alone.
        give(4, Some(Vec::new())).await;
        give(3, None).await;
        let own = scene.owner.client().found(&second.hint(), "Other", Policy::Full).await.unwrap();
        let typo = own.send_text(own.id().stream(), "typo").await.unwrap();
        own.retract(own.id().stream(), typo.position()).await.unwrap();
        sleep(seconds(40)).await;
        second.restore(&second.back_up()).await;
        assert_eq!(scene.bare_order(&second, 4).await, None);
    });
}

#[test]
fn only_the_owner_gives_or_withdraws_a_mandate_and_only_to_the_server_that_it_names() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (third, _wait, _) = promise_and_part(&scene).await;
        let head = Head { stream: scene.stream, position: 0, id: CommitId::ZERO };
        for (signer, word) in [
            ("first", mandate(&scene, &third, 1, None)),
            ("first", mandate(&scene, &third, 2, Some(Vec::new()))),
            ("owner", mandate(&scene, &scene.first, 1, None)),
            ("owner", mandate(&scene, &third, 2, Some(vec![head; MANDATE_HEADS_MAX + 1]))),
        ] {
            let answer = tell(&scene, &third, signer, word).await;
            assert!(matches!(answer, Frame::Problem(Problem::BadRequest(_))), "{answer:?}");
        }
        assert_eq!(
            tell(&scene, &third, "owner", mandate(&scene, &third, 2, None)).await,
            Frame::Done
        );
        assert!(third.is_in_phase("promised"));
    });
}

#[test]
fn an_owner_hands_off_whatever_her_clock_says() {
    for offset_s in [-400 * 86_400, 400 * 86_400] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let owner = scene.device(&key_of("owner"), Options::default());
            owner.node.set_clock_offset(offset_s);
            let second = scene.site("second").await;
            assert_eq!(owner.group.hand_off(&second.hint()).await.unwrap().number, 1);
        });
    }
}

#[test]
fn an_owner_who_cannot_reach_the_target_is_told_that() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        second.each(|node| scene.world.cut("owner:0", node.address()));
        assert_eq!(scene.owner.hand_off(&second.hint()).await, Err(STALLED));
        scene.say("still here").await;
    });
}

#[test]
fn a_mandate_that_is_some_seconds_late_is_not_reported_as_declined() {
    for late_s in [4, 6, 9, 15] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let second = scene.site("second").await;
            second.each(|node| scene.world.cut("owner:0", node.address()));
            let wait = order(&scene, &second);
            sleep(seconds(late_s)).await;
            scene.world.heal();
            assert_eq!(wait.await.unwrap().unwrap().number, 1);
        });
    }
}

#[test]
fn a_stranger_who_pushes_out_each_mandate_before_its_offer_stops_no_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        let stranger = scene.device(&key_of("stranger"), Options::default()).group;
        let mut own =
            stranger.client().found(&scene.first.hint(), "Own", Policy::Full).await.unwrap();
        let config = config("second", 3);
        while config.log_of(own.id()) != config.log_of(scene.owner.id()) {
            own = own.client().found(&scene.first.hint(), "Own", Policy::Full).await.unwrap();
        }
        let flood = async {
            let head = Head { stream: own.id().stream(), position: 0, id: CommitId::ZERO };
            for attempt in 1.. {
                let word = mandate(&scene, &second, attempt, Some(vec![head; MANDATE_HEADS_MAX]));
                let (group, records) = (own.id(), own.chain().unwrap().records().to_vec());
                tell(&scene, &second, "stranger", Mandate { group, records, ..word }).await;
            }
        };
        let far = guildhall_testhost::Uplink { delay: ms(300), ..Default::default() };
        scene.world.set_uplink(&scene.first.config.replicas, far);
        tokio::select! {
            biased;
            ended = order(&scene, &second) => assert_eq!(ended.unwrap().unwrap().number, 1),
            () = flood => {}
        }
    });
}

#[test]
fn a_move_to_the_present_server_sends_no_order_that_could_be_carried_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let owner = scene.device(&key_of("owner"), Options::default());
        assert_eq!(owner.group.move_to(&scene.first.hint()).await.unwrap().number, 0);
        let requests = owner.tap.requests();
        let orders = requests.iter().filter_map(|request| match &request.ask()?.value.operation {
            Operation::HandOff { order, .. } => Some(order.clone()),
            _ => None,
        });
        let (chain, mut count) = (scene.owner.chain().unwrap(), 0);
        for order in orders {
            let succession =
                key_of("first").sign(Succession { order, key: key_of("rival").public() });
            let record = Handoff::release(succession, &scene.tenure_key(&scene.first, 0));
            assert!((*chain).clone().appended(&[Record::Handoff(record)]).is_err());
            count += 1;
        }
        assert!(count > 0);
    });
}

#[test]
fn a_target_takes_no_copy_without_a_ban_for_which_the_owner_has_a_receipt() {
    // The source ends before the ban, or has other commits in its place, in a whole block.
    for (is_in_circle, others) in [(false, 0), (false, 200), (true, 0), (true, 200)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (banned, second) = (scene.member().await, scene.site("second").await);
            let stream = if is_in_circle { scene.circle(&[&banned]).await } else { scene.stream };
            scene.first.settle().await;
            let before = scene.first.back_up();
            scene.owner.ban(stream, banned.id).await.unwrap();
            scene.first.restore(&before).await;
            for _ in 0..others {
                banned.group.send_text(stream, "still here").await.unwrap();
            }

            assert_eq!(scene.owner.move_to(&second.hint()).await, Err(COPY_FAILED));
            assert_eq!(second.status(second.leader()).groups, 0);
            assert_eq!(scene.owner.move_despite_loss(&second.hint()).await.unwrap().number, 1);
        });
    }
}

#[test]
fn heads_anywhere_in_a_long_history_are_found_although_some_are_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (last, second) = (scene.chatter(300).await, scene.site("second").await);
        scene.owner.purge(scene.stream, Vec::from_iter(Some(60..130))).await.unwrap();
        let commits = history(&scene.owner, scene.stream).await;
        let head = |position: u64| Head {
            stream: scene.stream,
            position,
            id: commits[position as usize].id(),
        };
        let heads = [0, 1, 63, 64, 100, 191, 200, 201, last + 1].map(head).into();
        tell(&scene, &second, "owner", mandate(&scene, &second, 1, Some(heads))).await;
        assert_eq!(scene.bare_order(&second, 1).await, None);
        scene.owner.add_hint(second.hint());
        assert_eq!(scene.audit().await, 70);
    });
}

#[test]
fn a_false_head_does_not_show_the_owner_whether_a_circle_exists() {
    for exists in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (member, second) = (scene.member().await, scene.site("second").await);
            let hidden = member.group.create_circle("hidden", Policy::Full).await.unwrap();
            let stream = if exists { hidden } else { StreamId([7; 32]) };
            let heads = [0, u64::MAX].map(|position| Head { stream, position, id: CommitId::ZERO });
            tell(&scene, &second, "owner", mandate(&scene, &second, 1, Some(heads.into()))).await;
            assert_eq!(scene.bare_order(&second, 1).await, None);
        });
    }
}

#[test]
fn a_circle_that_was_erased_unknown_to_the_owners_device_stops_no_handoff_once_she_says_so() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let circle = scene.circle(&[]).await;
        scene.owner.snapshot().await.unwrap();
        scene.device(&key_of("owner"), Options::default()).group.leave(circle).await.unwrap();
        scene.owner.leave(scene.circle(&[]).await).await.unwrap();
        // No snapshot lists a channel unasked.
        scene
            .owner
            .send_text(scene.owner.create_channel("news", Policy::Full).await.unwrap(), "hello")
            .await
            .unwrap();
        sleep(seconds(400)).await;
        let second = scene.site("second").await;
        let asked = scene.owner.hand_off(&second.hint()).await;
        assert_eq!(asked, Err(Error::CirclesMissing { circles: vec![circle] }));
        scene.owner.accept_missing(&[circle]);
        scene.owner.hand_off(&second.hint()).await.unwrap();
    });
}

/// Orders a handoff over a slow link, and stops waiting for it while the copy is under way.
async fn interrupt_mid_copy(scene: &Scene, target: &Site) {
    write_mb(scene, scene.stream, 3).await;
    scene.world.set_uplink(&scene.first.config.replicas, link_of(500_000));
    let wait = order(scene, target);
    within(seconds(30), "a copy", || target.is_in_phase("receiving")).await;
    sleep(seconds(2)).await;
    wait.abort();
}

#[test]
fn a_repeated_order_pins_a_ban_that_was_made_since_the_first() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (banned, second) = (scene.member().await, scene.site("second").await);
        interrupt_mid_copy(&scene, &second).await;
        let before = scene.first.back_up();
        scene.owner.ban(scene.stream, banned.id).await.unwrap();
        let wait = order(&scene, &second);
        sleep(seconds(4)).await;
        assert!(second.is_in_phase("receiving"));
        scene.first.restore(&before).await;

        match wait.await.unwrap() {
            Ok(_) => {
                if let Ok(receipt) = banned.group.send_text(scene.stream, "still here").await {
                    panic!(
                        "the repeated order succeeded, and the banned member wrote in tenure {}",
                        receipt.header().tenure
                    );
                }
            }
            Err(error) => assert_eq!(error, Error::HandoffFailed(HandoffOutcome::CopyFailed)),
        }
    });
}

#[test]
fn a_target_drops_an_unpromised_copy_once_a_home_shows_that_the_group_has_gone_elsewhere() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, third) = (scene.home("home").await, scene.site("third").await);
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        interrupt_mid_copy(&scene, &third).await;
        part(&scene, &scene.first, &third);
        let with_the_order = scene.first.back_up();
        scene.world.set_uplink(&scene.first.config.replicas, <_>::default());
        within(seconds(300), "a failure", || !scene.first.is_in_phase("sending a copy")).await;
        assert!(third.is_in_phase("receiving"));
        let second = scene.hand_off("second").await;
        sleep(seconds(60)).await;

        // The source goes on from its old disks, and listens to nobody who knows better.
        scene.first.crash_all();
        scene.world.heal();
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        part(&scene, &scene.first, &home);
        part(&scene, &scene.first, &second);
        scene.first.restore(&with_the_order).await;
        let is_taken = comes_true(seconds(60), || third.status(third.leader()).groups == 1).await;
        assert!(!is_taken, "a copy that was never promised serves a second tenure 1");
    });
}

#[test]
fn a_repeated_mandate_is_compared_with_what_has_been_copied_already() {
    for is_true in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let second = scene.site("second").await;
            let mut head =
                scene.owner.send_text(scene.stream, "early").await.unwrap().header().head();
            head.id.0[0] ^= u8::from(!is_true);
            interrupt_mid_copy(&scene, &second).await;
            let copied = || second.status(0).unsettled.first().map_or(0, |group| group.commits);
            within(seconds(60), "a start", || copied() > head.position).await;
            let word = mandate(&scene, &second, 1, Some(vec![head]));
            assert_eq!(tell(&scene, &second, "owner", word).await, Frame::Done);
            let ended = scene.owner.move_to(&second.hint()).await;
            assert_eq!(ended.err(), (!is_true).then_some(COPY_FAILED));
        });
    }
}

/// Its heads may be later than the source's request for the promise, which is on its way.
#[test]
fn an_order_that_is_repeated_at_any_moment_of_a_busy_groups_handoff_does_no_harm() {
    for after_ms in (0..3000).step_by(200) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let second = scene.site("second").await;
            for at in second.replicas() {
                second.node(at).serve(Arc::new(SlowCopies(second.server(at))));
            }
            let first = order(&scene, &second);
            sleep(ms(after_ms)).await;
            scene.circle(&[]).await;
            scene.say("meanwhile").await;
            assert_eq!(scene.owner.move_to(&second.hint()).await.unwrap().number, 1);
            assert_eq!(first.await.unwrap().unwrap().number, 1);
        });
    }
}

/// A target that each request of a copy takes a second to reach.
struct SlowCopies(Arc<Server>);

impl Handler for SlowCopies {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let is_copy = request.route == Route::Server
            && matches!(PeerRequest::from_bytes(&request.body), Ok(PeerRequest::Copy { .. }));
        if !is_copy {
            return self.0.clone().handle(request);
        }
        let late = async move {
            sleep(seconds(1)).await;
            self.0.clone().handle(request)
        };
        stream::once(late).flatten().boxed()
    }
}

#[test]
fn a_target_takes_no_copy_without_a_circle_that_the_owner_has_just_seen() {
    // She has a receipt in it, or has only read it.
    for is_hers in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let second = scene.site("second").await;
            let other = scene.device(&key_of("owner"), Options::default()).group;
            scene.first.settle().await;
            let before = scene.first.back_up();
            let circle = scene.circle(&[]).await;
            if !is_hers {
                sleep(seconds(600)).await;
                other.snapshot().await.unwrap();
            }
            scene.first.restore(&before).await;
            scene.first.server(0).confirm_time(scene.wire(None).now()).await.unwrap();
            sleep(seconds(1)).await;

            let owner = if is_hers { &scene.owner } else { &other };
            // An honest source would still have it.
            owner.accept_missing(&[circle]);
            assert_eq!(owner.move_to(&second.hint()).await, Err(COPY_FAILED));
            assert_eq!(owner.move_despite_loss(&second.hint()).await.unwrap().number, 1);
        });
    }
}

#[test]
fn an_old_or_forged_statement_does_not_show_the_owner_whether_a_circle_exists() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, second) = (scene.circle(&[]).await, scene.site("second").await);
        let wire = scene.wire(None);
        let heads =
            wire.call((&scene.first, 0), &wire.ask(&key_of("owner"), Operation::Heads)).await;
        let old = heads.statement().unwrap().clone();
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(400)).await;
        let mut forged = old.clone();
        forged.value.time += 400;
        for (statement, is_taken) in [(forged, false), (old, true)] {
            let terms = Some(Terms { statements: vec![statement], ..Terms::default() });
            let word = Mandate { terms, ..mandate(&scene, &second, 1, None) };
            assert_eq!(tell(&scene, &second, "owner", word).await == Frame::Done, is_taken);
        }
        assert_eq!(scene.bare_order(&second, 1).await, None);
    });
}

#[test]
fn a_target_drops_a_promised_copy_at_the_next_handoff_of_an_owner_who_had_stopped_waiting() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        sleep(seconds(60)).await;
        assert!(third.is_in_phase("promised"));
        assert!(!is_taken_late(&scene, &third, &disks).await);
    });
}
