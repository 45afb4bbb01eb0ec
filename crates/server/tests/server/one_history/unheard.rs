//! The stated limits of a client or a server that hears from nobody who knows better.

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, Handoff, Policy, Record};
use guildhall_server::peers::PeerFrame;
use guildhall_testhost::Image;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K61: an old word of a hint stood")]
fn a_hint_that_was_asked_just_before_a_handoff_is_asked_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, second) = (scene.member().await, scene.site("second").await);
        member.group.add_hint(second.hint());
        member.group.send_text(scene.stream, "before").await.unwrap();
        sleep(seconds(1)).await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        // It does not listen to its successor, which would tell it.
        part(&scene, &scene.first, &second);
        scene.first.restore(&before).await;

        let receipt = member.group.send_text(scene.stream, "saved").await.unwrap();
        let saved = ids(&history(&scene.owner, scene.stream).await);
        assert!(saved.contains(&receipt.id()), "K61: an old word of a hint stood");
    });
}

/// The owner stopped waiting, orders the next handoff from another device, and no member has a home.
#[test]
fn a_promise_is_of_no_use_an_hour_after_the_next_handoff_from_another_device() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let other = scene.device(&key_of("owner"), <_>::default());
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        scene.owner = other.group.clone();
        sleep(seconds(60)).await;
        assert!(!is_taken_late(&scene, &third, &disks).await);
    });
}

/// The same, but the group's authority cannot reach the target either. A stated limit.
#[test]
fn a_target_that_nobody_tells_of_the_next_handoff_keeps_its_promise_an_hour_later() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let other = scene.device(&key_of("owner"), <_>::default());
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        scene.owner = other.group.clone();
        let successor = config("second", 3).replicas;
        third.each(|node| successor.iter().for_each(|it| scene.world.cut(it, node.address())));
        sleep(seconds(60)).await;
        assert!(is_taken_late(&scene, &third, &disks).await);
    });
}

/// A stated limit.
#[test]
#[should_panic(expected = "K60: the member is on the false branch")]
fn an_absent_member_takes_no_branch_that_a_source_and_a_target_sign_from_a_failed_order() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, chain) = (scene.member().await, scene.owner.chain().unwrap());
        let (target, outgoing) =
            (Mock::start(&scene, "mock", "mock:0"), scene.tenure_key(&scene.first, 0));
        assert!(scene.owner.hand_off(&target.hint).await.is_err());
        let _second = scene.hand_off("second").await;
        sleep(HOUR).await;

        let order = key_of("owner").sign(chain.order(target.hint.server));
        let PeerFrame::Accepted { succession, card, .. } = acceptance(order) else {
            unreachable!()
        };
        let record = Record::Handoff(Handoff::release(succession, &outgoing));
        let rival = (*chain).clone().appended(&[record]).unwrap();
        let shown = Frame::Chain(rival.part(0, Some(card))).to_bytes();
        scene.first.alter(move |_, _| stream::iter([shown.clone()]).boxed());
        let _ = member.group.snapshot().await;
        assert!(
            member.group.chain().as_deref() != Some(&rival),
            "K60: the member is on the false branch"
        );
    });
}

/// Whether a newcomer is served a history that lacks the commit made between `before` and `after`.
async fn hides_a_commit(after: impl FnOnce(Vec<Image>, Vec<Image>) -> Vec<Image>) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let site = &scene.first;
    site.settle().await;
    let before = site.back_up();
    site.crash(2);
    let saved = scene.owner.send_text(scene.stream, "saved").await.unwrap();
    site.crash_all();
    for (replica, image) in after(before, site.back_up()).iter().enumerate() {
        site.node(replica).disk().restore(image);
        site.start(replica).await;
    }
    sleep(seconds(30)).await;
    let newcomer = scene.user().group;
    newcomer.join(&scene.link, &<_>::default()).await.is_ok()
        && !ids(&history(&newcomer, scene.stream).await).contains(&saved.id())
}

#[test]
fn with_no_witness_three_disks_that_are_rolled_back_serve_their_old_history() {
    assert!(run(hides_a_commit(|before, _| before)));
}

#[test]
fn so_do_a_lost_disk_and_one_that_is_rolled_back_to_when_the_third_went_down() {
    let disks = |before: Vec<Image>, after: Vec<Image>| {
        vec![Image::default(), before[1].clone(), after[2].clone()]
    };
    assert!(run(hides_a_commit(disks)));
}

#[test]
fn and_the_server_says_that_all_is_well() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, reader) = (&scene.first, scene.member().await);
        scene.say("old").await;
        site.settle().await;
        let old = site.back_up();
        site.crash(2);
        scene.say("saved").await;

        site.crash_all();
        site.node(0).disk().wipe();
        site.node(1).disk().restore(&old[1]);
        for replica in site.replicas() {
            site.start(replica).await;
        }
        sleep(seconds(60)).await;
        assert!(site.statuses().iter().all(|it| it.serving && it.unsettled.is_empty()));
        assert_eq!(texts(&history(&reader.group, scene.stream).await), ["old"]);
    });
}
