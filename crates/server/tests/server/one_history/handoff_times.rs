//! A handoff changes no deadline, and clocks that would make it do so stop it before the freeze.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Error, View};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    ClockFault, HandoffOutcome, Operation, Policy, Refusal, Setting, Verdict,
};
use guildhall_server::Server;
use guildhall_server::peers::{PeerFrame, PeerRequest};

use crate::harness::*;

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

async fn retaining(retention_s: i64) -> Scene {
    let scene = Scene::new(Policy::Full).await;
    scene.owner.set(scene.stream, Setting::RetentionS(Some(retention_s as u32))).await.unwrap();
    scene
}

async fn said(scene: &Scene) -> Vec<String> {
    texts(&history(&scene.owner, scene.stream).await)
}

/// Stops a server, and starts it with its clocks this far ahead of the world's.
async fn boot(site: &Site, offset_s: i64) {
    sleep(seconds(3)).await;
    site.crash_all();
    site.each(|node| node.set_clock_offset(offset_s));
    site.start_all().await;
}

/// The same, and waits until its time has followed them.
async fn boot_and_leap(site: &Site, offset_s: i64) {
    boot(site, offset_s).await;
    crate::stage::leap(site).await;
}

/// A new server whose clocks have always been this far ahead of the world's.
async fn site_at(scene: &Scene, name: &str, offset_s: i64) -> Site {
    let config = config(name, 3);
    config.replicas.iter().for_each(|it| scene.world.node(it).set_clock_offset(offset_s));
    scene.site_with(config).await
}

async fn confirm(site: &Site) {
    let claimed = site.status(0).logs[0].unconfirmed_time.unwrap();
    site.server(0).confirm_time(claimed).await.unwrap();
    sleep(seconds(1)).await;
}

/// Why a handoff to `target` fails. It must not freeze the group, nor leave a copy.
async fn fault(scene: &Scene, target: &Site) -> ClockFault {
    let hint = target.hint();
    let ended = tokio::select! {
        ended = scene.owner.hand_off(&hint) => ended,
        _ = within(seconds(30), "an outcome", || scene.first.is_in_phase("frozen")) => panic!("frozen"),
    };
    let Err(Error::HandoffFailed(HandoffOutcome::Clocks(fault))) = ended else {
        panic!("{ended:?}")
    };
    scene.say("served").await;
    within(seconds(5), "the copy goes", || !target.is_in_phase("")).await;
    fault
}

/// The one message is kept for `kept_s` more, and purged within `slack_s` of that.
async fn assert_purged_after(scene: &Scene, kept_s: u64, slack_s: u64) {
    sleep(seconds(kept_s)).await;
    assert_eq!(said(scene).await.len(), 1, "it was purged early");
    sleep(seconds(slack_s)).await;
    assert_eq!(said(scene).await.len(), 0, "it was kept late");
}

#[test]
fn what_was_written_before_a_confirmation_keeps_its_retention_through_handoffs() {
    run(async {
        let scene = retaining(200).await;
        scene.say("before the outage").await;
        sleep(seconds(30)).await;
        boot(&scene.first, 30 * DAY_S).await;
        sleep(seconds(30)).await;
        scene.say("dated a month early").await;
        let second = site_at(&scene, "second", 30 * DAY_S).await;
        let third = site_at(&scene, "third", 30 * DAY_S).await;
        // A renewal stays with the same clocks, so it need not wait for the operator.
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        confirm(&scene.first).await;
        for site in [&second, &second, &third] {
            scene.owner.hand_off(&site.hint()).await.unwrap();
        }
        boot(&third, 30 * DAY_S).await;
        sleep(seconds(170)).await;
        assert!(said(&scene).await.contains(&"dated a month early".into()));
        sleep(seconds(60)).await;
        assert_eq!(said(&scene).await.len(), 0);
    });
}

#[test]
fn a_target_that_is_a_little_ahead_purges_nothing_early_and_nor_does_the_next() {
    run(async {
        let scene = retaining(40).await;
        let (second, third) =
            (site_at(&scene, "second", 50).await, site_at(&scene, "third", 100).await);
        scene.say("fresh").await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.owner.hand_off(&third.hint()).await.unwrap();
        assert_purged_after(&scene, 36, 13).await;
        scene.say("dated here").await;
        assert_purged_after(&scene, 38, 11).await;
    });
}

#[test]
fn a_targets_own_leap_keeps_nothing_that_another_server_dated() {
    run(async {
        let scene = retaining(200).await;
        let second = site_at(&scene, "second", -30 * DAY_S).await;
        boot(&second, 0).await;
        scene.say("dated rightly").await;
        sleep(seconds(150)).await;
        confirm(&second).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        assert_purged_after(&scene, 40, 35).await;
    });
}

#[test]
fn time_goes_on_in_a_group_that_comes_from_a_server_that_is_ahead() {
    run(async {
        let scene = retaining(30).await;
        boot_and_leap(&scene.first, HOUR_S).await;
        // The owner's client learns the time from a read.
        said(&scene).await;
        scene.say("from the source").await;
        let second = scene.hand_off("second").await;
        let link = scene.owner.invite(&[scene.stream], seconds(20), None).await.unwrap();
        scene.user().group.join(&link, &View::default()).await.unwrap();
        assert_purged_after(&scene, 28, 10).await;
        let joined = scene.user().group.join(&link, &View::default()).await.map(drop);
        assert_eq!(joined, Err(Refusal::InviteInvalid.into()));

        // The purge has brought a checkpoint, from which the lead is read again.
        sleep(seconds(15)).await;
        boot(&second, 0).await;
        scene.say("at the target").await;
        assert_purged_after(&scene, 29, 9).await;
    });
}

#[test]
fn a_groups_time_meets_its_new_servers() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        boot(&scene.first, 20).await;
        let _second = scene.hand_off("second").await;
        for (wait_s, lead_s) in [(160, 10), (200, 0)] {
            sleep(seconds(wait_s)).await;
            let receipt = scene.owner.send_text(scene.stream, "dated").await.unwrap();
            assert!(receipt.header().time.abs_diff(scene.wire(None).now() + lead_s) <= 1);
        }
    });
}

#[test]
fn a_time_that_is_not_confirmed_stops_a_handoff_until_it_is() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        boot(&scene.first, 30 * DAY_S).await;
        boot(&second, 30 * DAY_S).await;
        assert_eq!(fault(&scene, &second).await, ClockFault::SourceUnconfirmed);
        confirm(&scene.first).await;
        assert_eq!(fault(&scene, &second).await, ClockFault::TargetUnconfirmed);
        confirm(&second).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
    });
}

#[test]
fn a_target_that_is_far_ahead_or_behind_is_not_given_the_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (ahead, behind) = (site_at(&scene, "ahead", 300).await, scene.site("behind").await);
        assert!(matches!(fault(&scene, &ahead).await, ClockFault::TargetAhead(299..=301)));
        boot_and_leap(&scene.first, 5 * HOUR_S).await;
        // At first only the seals would be too late, and then a commit is too.
        for _ in 0..2 {
            let fault = fault(&scene, &behind).await;
            assert!(matches!(fault, ClockFault::TargetBehind(17_990..=18_001)), "{fault:?}");
        }
    });
}

#[test]
fn a_source_whose_time_passes_the_targets_limit_during_the_freeze_does_not_release() {
    leap_during_the_freeze(5 * 3600, HandoffOutcome::Clocks(ClockFault::SourceUnconfirmed));
}

#[test]
fn a_source_whose_time_passes_the_wait_for_a_release_during_the_freeze_does_not_release() {
    leap_during_the_freeze(540, HandoffOutcome::Stalled);
}

fn leap_during_the_freeze(leap_s: i64, outcome: HandoffOutcome) {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        sleep(seconds(3)).await;
        let strike = async {
            let is_frozen = || {
                scene
                    .first
                    .statuses()
                    .iter()
                    .all(|it| it.unsettled.iter().any(|it| it.phase.starts_with("frozen")))
            };
            while !is_frozen() {
                sleep(ms(1)).await;
            }
            scene.first.crash_all();
            scene.first.each(|node| node.set_clock_offset(leap_s));
            scene.first.start_all().await;
        };
        // The promise does not cover so many seals, so the release waits for the far target.
        for _ in 0..2 {
            assert!(crate::stage::make_circles(&scene, &scene.member().await, 512).await);
        }
        let far = guildhall_testhost::Uplink { delay: ms(100), ..<_>::default() };
        scene.world.set_uplink(&second.config.replicas, far);
        let hint = second.hint();
        let order = scene.owner.hand_off(&hint);
        let (ended, ()) =
            timeout(seconds(60), async { tokio::join!(order, strike) }).await.unwrap();
        assert_eq!(ended, Err(Error::HandoffFailed(outcome)));
        scene.say("served").await;
    });
}

/// A replica that is never told of misdated commits, and gives the source this answer instead.
struct Untold(Arc<Server>, Bytes);

impl Handler for Untold {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        match PeerRequest::from_bytes(&request.body) {
            Ok(PeerRequest::Misdated { .. }) if request.route == Route::Server => {
                stream::iter([self.1.clone()]).boxed()
            }
            _ => self.0.clone().handle(request),
        }
    }
}

async fn untold_site_at(scene: &Scene, offset_s: i64, answer: Bytes) -> Site {
    let site = site_at(scene, "second", offset_s).await;
    for replica in site.replicas() {
        site.node(replica).serve(Arc::new(Untold(site.server(replica), answer.clone())));
    }
    site
}

#[test]
fn a_target_that_is_ahead_purges_nothing_early_although_its_source_says_nothing_of_dates() {
    run(async {
        let scene = retaining(40).await;
        let second = untold_site_at(&scene, 50, PeerFrame::Yes.to_bytes()).await;
        scene.say("fresh").await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        assert_purged_after(&scene, 36, 13).await;
    });
}

#[test]
fn a_fault_of_clocks_is_signed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wire) = (site_at(&scene, "ahead", 300).await, scene.wire(None));
        let (owner, chain) = (key_of("owner"), scene.owner.chain().unwrap());
        let order = owner.sign(chain.order(target.key()));
        let order = Operation::HandOff { order, target: target.hint(), attempt: Some(1) };
        let request = wire.ask(&owner, order);
        scene.mandate(&chain, &target, 1).await;
        let answer = wire.raw((&scene.first, 0), Route::Client, request.to_bytes()).await;
        let answer = guildhall_protocol::decode_message(&answer[4..]).unwrap();
        let [Verdict::Handoff(HandoffOutcome::Clocks(fault))] = verdicts(&answer)[..] else {
            panic!("{answer:?}")
        };
        assert!(matches!(fault, ClockFault::TargetAhead(299..=301)));
    });
}

#[test]
fn a_home_passes_a_fault_of_clocks_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, home) = (site_at(&scene, "ahead", 300).await, scene.home("home").await);
        let heir = scene.resident(&home).await;
        scene.join(&heir).await;
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        scene.first.each(|node| scene.world.cut(heir.node.address(), node.address()));
        heir.group.snapshot().await.unwrap();
        let ended = heir.group.hand_off(&target.hint()).await;
        let Err(Error::HandoffFailed(HandoffOutcome::Clocks(fault))) = ended else {
            panic!("{ended:?}")
        };
        assert!(matches!(fault, ClockFault::TargetAhead(299..=301)));
    });
}
