//! The owner reopens a handoff's copy at its target, once the source is lost with no backup.

use guildhall_client::Error;
use guildhall_protocol::{Frame, Policy, Problem};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::stage::*;

/// The least position after a loss.
const ONE: u64 = 1 << 40;

/// A group, and a member whose home is its witness.
async fn witnessed() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let member = scene.resident(&home).await;
    scene.join(&member).await;
    (scene, home, member)
}

/// Kills the source of a handoff as it comes to `phase`. Returns the target.
async fn lose_source(scene: &Scene, phase: &str) -> Site {
    let target = scene.site("second").await;
    let far = Uplink { delay: ms(40), ..Uplink::default() };
    scene.world.set_uplink(&scene.first.config.replicas, far);
    let wait = order(scene, &target);
    while !target.is_in_phase("promised") {
        sleep(ms(1)).await;
    }
    // The notice lasts for eight round trips.
    sleep(ms(300)).await;
    while !scene.first.is_in_phase(phase) {
        sleep(ms(1)).await;
    }
    wait.abort();
    part(scene, &scene.first, &target);
    scene.first.crash_all();
    target
}

#[test]
fn a_promised_copy_is_reopened_although_no_release_is_known() {
    for phase in ["sending", "released"] {
        run(async {
            let (scene, _home, member) = witnessed().await;
            let hidden = member.group.create_circle("hidden", Policy::Full).await.unwrap();
            member.group.send_text(hidden, "before").await.unwrap();
            let target = lose_source(&scene, phase).await;

            let tenure = scene.owner.reopen_risking_fork(Some(&target.hint())).await.unwrap();
            assert_eq!(
                (tenure.number, tenure.copied.is_some(), tenure.server),
                (1, true, target.key())
            );
            member.group.send_text(hidden, "after").await.unwrap();
            assert_eq!(texts(&history(&member.group, hidden).await), ["before", "after"]);
            let after = scene.say("after").await;
            assert!(after > ONE);

            scene.world.heal();
            scene.first.start_all().await;
            let has_let_go =
                || scene.first.status(0).groups == 0 && !scene.first.is_in_phase(phase);
            within(seconds(120), "the source lets go", has_let_go).await;
            assert_eq!(scene.say("still here").await, after + 1);
            scene.member().await;
            scene.audit().await;
        });
    }
}

#[test]
fn a_released_copy_is_reopened_with_all_but_its_remainder() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let mut receipts = Vec::new();
        let write = async {
            loop {
                receipts.push(member.group.send_text(scene.stream, "during").await.unwrap().id());
                sleep(ms(10)).await;
            }
        };
        let (target, wait) = tokio::select! {
            biased;
            stranded = strand(&scene) => stranded,
            () = write => unreachable!(),
        };
        wait.abort();
        assert!(scene.owner.locate().await.is_err());
        scene.first.crash_all();

        let tenure = scene.owner.reopen(None).await.unwrap();
        assert_eq!(
            (tenure.number, tenure.copied.is_some(), tenure.server),
            (2, true, target.key())
        );
        let saved = ids(&history(&member.group, scene.stream).await);
        let kept = receipts.iter().take_while(|id| saved.contains(id)).count();
        assert!(kept > 0 && receipts.len() - kept < 20, "{kept} of {}", receipts.len());
        scene.audit().await;
    });
}

#[test]
fn a_target_takes_no_group_from_a_source_that_may_still_serve_but_at_the_owners_risk() {
    run(async {
        let (scene, home, _member) = witnessed().await;
        let target = lose_source(&scene, "sending").await;
        part(&scene, &scene.first, &home);
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.first.start_all().await;
        let ordered = scene.owner.reopen(Some(&target.hint())).await;
        assert_eq!(ordered, Err(Error::Stopped { server: target.key() }));
        // Nor does the order fire later.
        assert_eq!(target.server(1).reopen(true).await, Ok(vec![]));
        assert_eq!(target.status(0).groups, 0);

        [&scene.first, &home].into_iter().for_each(Site::crash_all);
        scene.owner.reopen_risking_fork(Some(&target.hint())).await.unwrap();
        assert!(scene.say("after").await > ONE);
    });
}

#[test]
fn a_promised_copy_is_reopened_from_the_targets_own_backup() {
    run(async {
        let (scene, _home, _member) = witnessed().await;
        let target = lose_source(&scene, "sending").await;
        target.settle().await;
        target.restore(&vec![target.back_up().remove(2); 3]).await;
        assert_eq!(scene.owner.reopen_risking_fork(Some(&target.hint())).await.unwrap().number, 1);
        assert!(scene.say("after").await > ONE);
    });
}

#[test]
fn only_the_owner_has_a_promised_copy_reopened() {
    run(async {
        let (scene, _home, _member) = witnessed().await;
        let target = lose_source(&scene, "sending").await;
        let chain = scene.owner.chain().unwrap();
        let order = key_of("stranger").sign(chain.loss_order(target.key()));
        let request = reopening(chain.part(0, None), order, guildhall_protocol::CopyChoice::Named);
        let answer = scene.wire(None).call((&target, 0), &request).await;
        assert_eq!(answer, Frame::Problem(Problem::NotAllowed));
        assert!(target.is_in_phase("promised"));
    });
}
