//! What a reopening does for a group that was released to a target which has not begun it.

use guildhall_client::{Error, Group, Options};
use guildhall_protocol::Policy;
use guildhall_server::Reopening;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::stage::*;

/// The least position after a loss.
const ONE: u64 = 1 << 40;

/// A group with a member whose home is its witness.
async fn witnessed() -> (Scene, Site) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    scene.join(&scene.resident(&home).await).await;
    (scene, home)
}

/// Strands the group, with an owner who has learnt of the release. Nobody can carry to the target.
async fn abandon(scene: &Scene) -> Site {
    let (target, wait) = strand(scene).await;
    wait.abort();
    for carrier in ["owner:0", "home:0"] {
        target.each(|node| scene.world.cut(carrier, node.address()));
    }
    assert!(scene.owner.locate().await.is_err());
    assert_eq!(scene.owner.chain().unwrap().current().server, target.key());
    target
}

/// The same, and the source is then restored from a backup that was taken before the order.
async fn abandon_and_restore(scene: &Scene) -> Site {
    scene.first.settle().await;
    let backup = vec![scene.first.back_up().remove(2); 3];
    let target = abandon(scene).await;
    scene.first.restore(&backup).await;
    target
}

async fn reopen_at_source(scene: &Scene, owner: &Group) {
    let tenure = owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
    assert_eq!(
        (tenure.number, tenure.copied.is_some(), tenure.server),
        (2, true, scene.first.key())
    );
}

#[test]
fn the_owner_reopens_it_at_the_source_with_nothing_lost_and_the_target_never_begins() {
    run(async {
        let (scene, _home) = witnessed().await;
        let before = scene.say("before").await;
        let target = abandon(&scene).await;
        reopen_at_source(&scene, &scene.owner).await;
        let after = scene.say("after").await;
        assert!(after > ONE + before);
        scene.world.heal();
        assert!(!comes_true(seconds(120), || target.status(0).groups > 0).await);
        assert_eq!(scene.say("still here").await, after + 1);
        scene.owner.snapshot().await.unwrap();
        assert_eq!(scene.owner.lost(), []);
        scene.audit().await;
    });
}

#[test]
fn with_no_witness_the_source_takes_its_group_back_only_at_the_owners_risk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let _target = abandon(&scene).await;
        let ordered = scene.owner.reopen(Some(&scene.first.hint())).await;
        assert_eq!(ordered, Err(Error::Stopped { server: scene.first.key() }));
        assert_eq!(scene.first.server(1).reopen(true).await, Ok(vec![]));
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert!(scene.say("after").await > ONE);
    });
}

#[test]
fn a_target_that_had_begun_unheard_shares_no_position_and_stands_down() {
    run(async {
        let (scene, _home) = witnessed().await;
        let (target, wait) = strand(&scene).await;
        wait.await.unwrap().unwrap();
        let lost = scene.say("at the target").await;
        target.crash_all();
        assert!(scene.first.is_in_phase("released"));
        reopen_at_source(&scene, &scene.owner).await;
        assert!(lost < ONE && scene.say("after").await > ONE);
        scene.owner.snapshot().await.unwrap();
        assert_eq!(Vec::from_iter(scene.owner.lost().iter().map(|it| it.position)), [lost]);
        target.start_all().await;
        within(seconds(30), "it stands down", || target.is_in_phase("stood down")).await;
    });
}

#[test]
fn the_owner_reopens_it_at_a_source_that_was_restored() {
    run(async {
        let (scene, _home) = witnessed().await;
        let _target = abandon_and_restore(&scene).await;
        reopen_at_source(&scene, &scene.owner).await;
        assert!(scene.say("after").await > ONE);
    });
}

#[test]
fn neither_operator_reopens_it_without_the_owner() {
    run(async {
        let (scene, _home) = witnessed().await;
        let target = abandon(&scene).await;
        for site in [&scene.first, &target] {
            assert_eq!(site.server(1).reopen(true).await, Ok(vec![]));
        }
    });
}

#[test]
fn an_owner_who_saw_the_release_goes_on_after_the_operator_has_reopened_a_restored_source() {
    run(async {
        let (scene, _home) = witnessed().await;
        let _target = abandon_and_restore(&scene).await;
        let outcomes = scene.first.server(1).reopen(false).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
        scene.world.heal();
        sleep(seconds(120)).await;
        let other = scene.device(&key_of("owner"), Options::default()).group;
        other.send_text(scene.stream, "from another device").await.unwrap();
        let also_saw = scene.owner.client().restore(scene.owner.state());
        let tenure = scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(
            (tenure.number, tenure.copied.is_some(), tenure.server),
            (2, true, scene.first.key())
        );
        assert!(tenure.loss > other.chain().unwrap().current().loss);
        for device in [&scene.owner, &also_saw, &other] {
            device.send_text(scene.stream, "after").await.unwrap();
            device.snapshot().await.unwrap();
            assert_eq!(device.lost(), []);
        }
        scene.audit().await;
    });
}

#[test]
fn the_target_erases_its_copy_of_a_group_that_was_reopened_at_the_source() {
    run(async {
        let (scene, _home) = witnessed().await;
        let target = abandon(&scene).await;
        reopen_at_source(&scene, &scene.owner).await;
        scene.world.heal();
        let is_erased = comes_true(seconds(300), || !target.is_in_phase("")).await;
        assert!(is_erased, "the target keeps its copy");
    });
}

#[test]
fn one_who_became_the_owner_after_the_backup_keeps_the_reopened_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (heir, member) = (scene.member().await, scene.member().await);
        scene.first.settle().await;
        let backup = vec![scene.first.back_up().remove(2); 3];
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        assert_eq!(heir.group.locate().await.unwrap().owner(), heir.id);
        scene.first.restore(&backup).await;
        scene.first.server(1).reopen(true).await.unwrap();
        member.group.send_text(scene.stream, "meanwhile").await.unwrap();
        let ordered = heir.group.reopen(Some(&scene.first.hint())).await;
        assert_eq!(ordered, Err(Error::Stopped { server: scene.first.key() }), "it has no witness");
        scene.first.server(1).reopen(true).await.unwrap();
        member.group.send_text(scene.stream, "after").await.unwrap();
        heir.group.set_standing_order(false).await.unwrap();
        assert_eq!(scene.owner.locate().await.unwrap().owner(), heir.id);
        assert_eq!(texts(&history(&heir.group, scene.stream).await), ["meanwhile", "after"]);
        scene.audit().await;
    });
}
