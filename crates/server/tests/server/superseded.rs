//! A server erases what it has of a group that is safe elsewhere, and nothing that only it has.

use guildhall_host::Route;
use guildhall_protocol::{Addressed, Content, Policy, Request, StreamId, Verdict};
use guildhall_server::peers::{PeerFrame, PeerRequest, TenureId};

use crate::harness::*;

const REGRET: &str = "REGRETTED TEXT";

/// Shows the first server the owner's chain, which ends at `last`.
async fn show_chain(scene: &Scene, last: &Site) {
    let card = last.config.key.sign(scene.owner.card().unwrap());
    let chain = scene.owner.chain().unwrap().part(0, Some(card));
    let shown = Request::Witness { group: scene.owner.id(), chain, statement: None };
    scene.wire(None).call((&scene.first, 0), &shown).await;
}

async fn keeps_purged_text(is_circle_erased: bool) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let (site, position) = (&scene.first, scene.say(REGRET).await);
    let circle = scene.circle(&[]).await;
    site.settle().await;
    sleep(seconds(2)).await;
    let before = site.back_up();
    let second = scene.hand_off("second").await;
    if is_circle_erased {
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(360)).await;
    }
    site.restore(&before).await;
    show_chain(&scene, &second).await;
    within(seconds(5), "it stands down", || site.is_in_phase("stood down")).await;
    scene.owner.retract(scene.stream, position).await.unwrap();
    sleep(seconds(45)).await;
    !site.files_with(REGRET.as_bytes()).is_empty()
}

#[test]
fn a_server_that_was_rolled_back_and_has_signed_nothing_since_keeps_no_purged_text() {
    assert!(!run(keeps_purged_text(false)));
}

#[test]
#[should_panic(expected = "K87: purged text is kept")]
fn a_server_that_was_rolled_back_keeps_no_purged_text_although_a_circle_was_erased_since() {
    assert!(!run(keeps_purged_text(true)), "K87: purged text is kept");
}

#[test]
fn a_circle_that_was_never_handed_on_is_kept() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, member) = (&scene.first, scene.member().await);
        let too_old = site.back_up();
        member.group.create_circle("ONLY HERE", Policy::Full).await.unwrap();
        drop(member);
        site.settle().await;
        sleep(seconds(2)).await;
        let later = site.back_up();
        site.restore(&too_old).await;
        let second = scene.hand_off("second").await;
        site.restore(&later).await;
        show_chain(&scene, &second).await;
        sleep(seconds(90)).await;
        assert_ne!(site.files_with(b"ONLY HERE"), []);
    });
}

#[derive(Clone, Copy, Debug)]
enum Place {
    Group,
    Circle,
    NewCircle,
}

#[test]
fn receipts_that_a_rolled_back_server_gave_are_kept_also_if_it_then_loses_two_replicas() {
    let places = [Place::Group, Place::Circle, Place::NewCircle];
    for (place, is_held) in places.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let circle = scene.circle(&[]).await;
            let (site, before, forgetful) = (&scene.first, scene.first.back_up(), scene.wire(None));
            let second = scene.hand_off("second").await;
            // The true history has other commits at the same positions.
            scene.chatter(3).await;
            site.restore(&before).await;
            let entry = |stream, content| forgetful.entry(&key_of("owner"), stream, content);
            let entry = match place {
                Place::Group => entry(scene.stream, text("ONLY HERE")),
                Place::Circle => entry(circle, text("ONLY HERE")),
                Place::NewCircle => {
                    let (name, history, profile) =
                        ("ONLY HERE".into(), Policy::Full, <_>::default());
                    let entry =
                        entry(StreamId::ZERO, Content::Create { name, history, profile }).entry;
                    Addressed { stream: entry.circle(forgetful.group), entry }
                }
            };
            let answer = forgetful.call((site, 0), &forgetful.submit(vec![entry])).await;
            assert!(matches!(verdicts(&answer), [Verdict::Committed(_)]));
            if is_held {
                site.settle().await;
                site.restore(&[site.back_up().remove(0), <_>::default(), <_>::default()]).await;
            }
            show_chain(&scene, &second).await;
            sleep(seconds(90)).await;
            assert_ne!(site.files_with(b"ONLY HERE"), [], "{place:?}, held: {is_held}");
            assert!(site.is_in_phase(if is_held { "held" } else { "stood down" }));
        });
    }
}

#[test]
fn only_a_former_authority_can_ask_whether_a_commit_is_in_the_history() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let receipt = scene.owner.send_text(scene.stream, "hello").await.unwrap();
        let second = scene.hand_off("second").await;
        let (tenure, head) =
            (TenureId { group: scene.owner.id(), number: 1 }, receipt.header().head());
        let ask = async |caller, count| {
            let request =
                PeerRequest::HasCommits { tenure, earlier: 0, commits: vec![head; count] };
            scene.wire(Some(caller)).raw((&second, 0), Route::Server, request.to_bytes()).await
        };
        let sealed = history(&scene.owner, scene.stream).await.last().unwrap().header().time;
        let held = PeerFrame::Commits { held: vec![true; 256], sealed };
        assert_eq!(ask(scene.first.key(), 256).await, held.to_bytes());
        assert!(contains(&ask(scene.first.key(), 257).await, b"too many commits"));
        assert_eq!(ask(key_of("stranger").public(), 1).await, PeerFrame::No.to_bytes());
    });
}

/// With a replica down, the second server cannot yet tell the first that it may erase its copy. It
/// is retired before the two can talk again.
#[test]
fn a_source_whose_target_has_handed_the_group_on_and_gone_keeps_no_purged_text() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        drop(scene.join(&member).await);
        let (position, second) = (scene.say(REGRET).await, scene.site("second").await);
        sleep(seconds(60)).await;
        second.crash((second.leader() + 1) % 3);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.first.each(|node| scene.world.isolate(node.address()));
        let _third = scene.hand_off("third").await;
        let is_empty =
            || second.statuses().iter().all(|it| it.groups == 0 && it.unsettled.is_empty());
        within(seconds(60), "no groups and no handoffs", is_empty).await;
        second.crash_all();

        scene.owner.retract(scene.stream, position).await.unwrap();
        scene.world.node("owner:0").kill();
        scene.world.heal();
        sleep(seconds(150)).await;
        assert_eq!(scene.first.files_with(REGRET.as_bytes()), []);
    });
}
