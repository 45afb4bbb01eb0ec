//! What a kept copy shows of hidden circles. Expected failures: what a handoff and a shared limit do.

use futures::StreamExt;
use futures::future::join_all;
use guildhall_host::{Handler, Incoming, Route};
use guildhall_protocol::{CopyChoice, Frame, Policy, Problem};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::part;
use guildhall_server::Reopening;

/// How long the owner waits for a handoff at 10 Mbit/s, if a circle that they are not in has so many messages.
async fn handoff_time(messages: usize) -> Duration {
    let scene = Scene::new(Policy::Full).await;
    let member = scene.member().await;
    let hidden = member.group.create_circle("hidden", Policy::Full).await.unwrap();
    for _ in 0..messages {
        member.group.send_text(hidden, &"x".repeat(50_000)).await.unwrap();
    }
    let target = scene.site("second").await;
    let uplink = Uplink { bits_per_s: Some(10_000_000), ..Uplink::default() };
    scene.world.set_uplink(&target.config.replicas, uplink);
    let began = Instant::now();
    scene.owner.hand_off(&target.hint()).await.unwrap();
    began.elapsed()
}

#[test]
#[should_panic(expected = "K65: a handoff's duration weighed a hidden circle")]
fn a_handoffs_duration_does_not_tell_the_owner_how_busy_a_hidden_circle_is() {
    let (quiet, busy) = (run(handoff_time(0)), run(handoff_time(100)));
    assert!(
        busy <= 2 * quiet,
        "K65: a handoff's duration weighed a hidden circle: {quiet:?}, {busy:?}"
    );
}

/// Whether a member's long message gets `Busy`, just after so many requests to hidden circles.
async fn is_refused_behind(hidden_requests: usize, is_in_circle: bool) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let (site, wire, long) = (&scene.first, scene.wire(None), text(&"x".repeat(60_000)));
    let (member, insider) = (scene.member().await, scene.member().await);
    let hidden = insider.group.create_circle("hidden", Policy::Full).await.unwrap();
    let circle = member.group.create_circle("own", Policy::Full).await.unwrap();
    let link = Uplink { bits_per_s: Some(100_000_000), ..Uplink::default() };
    site.each(|node| scene.world.set_uplink(&[node.address()], link));
    let request =
        |user: &User, stream| wire.submit(vec![wire.entry(&user.key, stream, long.clone())]);
    let load = join_all((0..hidden_requests).map(|_| {
        let body = request(&insider, hidden).to_bytes();
        let call = Incoming { origin: None, probe: None, caller: None, route: Route::Client, body };
        site.server(site.leader()).handle(call).count()
    }));
    let own = request(&member, if is_in_circle { circle } else { scene.stream });
    tokio::select! {
        biased;
        never = async { (load.await, std::future::pending().await).1 } => never,
        answer = wire.call((site, site.leader()), &own) => {
            matches!(answer, Frame::Problem(Problem::Busy { .. }))
        }
    }
}

#[test]
fn no_refusal_in_the_group_shows_that_a_hidden_circle_has_filled_a_queue() {
    lift_quotas();
    assert!(!run(is_refused_behind(1200, false)), "K65: `Busy` showed a hidden circle's writes");
}

#[test]
#[should_panic(expected = "K65: `Busy` showed a hidden circle's writes")]
fn no_refusal_in_another_circle_shows_it() {
    lift_quotas();
    assert!(!run(is_refused_behind(0, true)));
    assert!(!run(is_refused_behind(1200, true)), "K65: `Busy` showed a hidden circle's writes");
}

/// Whether `site` says that the group cannot go on from a copy there.
async fn refuses_the_owners_order(scene: &Scene, site: &Site) -> bool {
    refuses_order_of(scene, &scene.owner, site).await
}

async fn refuses_order_of(scene: &Scene, owner: &guildhall_client::Group, site: &Site) -> bool {
    let chain = owner.chain().unwrap();
    let order = key_of("owner").sign(chain.loss_order(site.key()));
    let (chain, choice) = (chain.part(0, None), CopyChoice::Named);
    let request = reopening(chain, order, choice);
    scene.wire(None).call((site, 0), &request).await == Frame::Problem(Problem::NotAllowed)
}

#[test]
fn a_former_server_answers_the_owner_alike_whatever_a_hidden_circle_has_lost() {
    let [without, with] = [false, true].map(|has_circle| {
        run(async {
            let Guarded { scene, standby, member, .. } = &Guarded::new().await;
            sleep(seconds(12)).await;
            part(scene, &scene.first, standby);
            if has_circle {
                member.group.create_circle("hidden", Policy::Full).await.unwrap();
            }
            scene.owner.rescue(None).await.unwrap();
            scene.world.heal();
            sleep(seconds(90)).await;
            refuses_the_owners_order(scene, &scene.first).await
        })
    });
    assert!(without == with, "K1104: the owner told that a hidden circle had lost commits");
}

#[test]
fn a_former_standby_answers_the_owner_alike_whatever_a_hidden_circle_has_lost() {
    let [without, with] = [false, true].map(|has_circle| {
        run(async {
            let Guarded { scene, standby, member, .. } = &Guarded::new().await;
            let keeper = Keeper::new(&scene.world, "kept", &scene.first);
            keeper.back_up().await.unwrap();
            if has_circle {
                member.group.create_circle("hidden", Policy::Full).await.unwrap();
            }
            sleep(seconds(5)).await;
            keeper.restore(&scene.first, &[0]).await;
            scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
            sleep(seconds(90)).await;
            assert_eq!(standby.status(0).superseded_groups.len(), usize::from(has_circle));
            refuses_the_owners_order(scene, standby).await
        })
    });
    assert!(
        without == with,
        "K1104: a former standby showed that a hidden circle had lost commits"
    );
}

#[test]
fn so_does_one_whose_copy_is_of_a_beaten_branch() {
    let [without, with] = [false, true].map(|has_circle| {
        run(async {
            let Guarded { scene, standby, member, home } = &Guarded::new().await;
            let keeper = Keeper::new(&scene.world, "kept", &scene.first);
            keeper.back_up().await.unwrap();
            let owner = scene.owner.client().restore(scene.owner.state());
            scene.owner.set_standing_order(false).await.unwrap();
            if has_circle {
                member.group.create_circle("hidden", Policy::Full).await.unwrap();
            }
            sleep(seconds(5)).await;
            for site in [standby, home] {
                part(scene, &scene.first, site);
                site.each(|node| scene.world.cut("owner:0", node.address()));
            }
            keeper.restore(&scene.first, &[0]).await;
            // It has begun, but waits for its lease.
            owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap_err();
            scene.first.server(0).confirm_silence().await.unwrap();
            scene.world.heal();
            sleep(seconds(90)).await;
            owner.settle(&scene.first.hint()).await.unwrap();
            sleep(seconds(90)).await;
            assert_eq!(standby.status(0).superseded_groups.len(), usize::from(has_circle));
            scene.first.crash_all();
            let is_plain = refuses_order_of(scene, &owner, standby).await;
            let answer = owner.reopen_risking_fork(Some(&standby.hint())).await.map(drop);
            if has_circle {
                sleep(seconds(1)).await;
                let reopened = standby.server(0).reopen_group(owner.id(), true).await.unwrap();
                assert!(matches!(reopened[..], [(_, Reopening::Reopened { .. })]), "{reopened:?}");
            }
            (is_plain, answer)
        })
    });
    assert_eq!(without, with);
}
