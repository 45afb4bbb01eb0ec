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
fn a_server_that_was_rolled_back_keeps_no_purged_text_although_a_circle_was_erased_since() {
    assert!(!run(keeps_purged_text(true)));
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
            crate::stage::part(&scene, site, &second);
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
            scene.world.heal();
            show_chain(&scene, &second).await;
            sleep(seconds(90)).await;
            assert_ne!(site.files_with(b"ONLY HERE"), [], "{place:?}, held: {is_held}");
            assert!(site.is_in_phase(if is_held { "held" } else { "stood down" }));
        });
    }
}

#[test]
fn only_a_former_authority_can_ask_whether_the_history_goes_on_and_never_of_a_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, owner) = (scene.circle(&[]).await, &scene.owner);
        let mut heads = Vec::new();
        for stream in [scene.stream, circle] {
            heads.push(owner.send_text(stream, "hello").await.unwrap().header().head());
        }
        let second = scene.hand_off("second").await;
        let sealed = history(owner, scene.stream).await.last().unwrap().header().time;
        let later = owner.send_text(scene.stream, "later").await.unwrap().header().head();
        let tenure = TenureId { group: owner.id(), number: 1 };
        let ask = async |caller, head| {
            let request = PeerRequest::Continues { tenure, earlier: 0, head, run: None };
            scene.wire(Some(caller)).raw((&second, 0), Route::Server, request.to_bytes()).await
        };
        let answer = |sealed| PeerFrame::Continued { sealed, has_run: false }.to_bytes();
        assert_eq!(ask(key_of("stranger").public(), heads[0]).await, PeerFrame::No.to_bytes());
        for is_erased in [false, true] {
            if is_erased {
                owner.leave(circle).await.unwrap();
                sleep(seconds(360)).await;
            }
            for (head, sealed) in [(heads[0], Some(sealed)), (heads[1], None), (later, None)] {
                assert_eq!(ask(scene.first.key(), head).await, answer(sealed));
            }
        }
    });
}

#[test]
fn a_backup_is_erased_although_restarts_renewals_and_handoffs_have_followed_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, circle) = (&scene.first, scene.circle(&[]).await);
        scene.owner.send_text(circle, REGRET).await.unwrap();
        site.settle().await;
        let before = site.back_up();
        for _ in 0..3 {
            site.crash_all();
            site.start_all().await;
            scene.owner.send_text(circle, "later").await.unwrap();
        }
        scene.owner.hand_off(&site.hint()).await.unwrap();
        let second = scene.hand_off("second").await;
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(360)).await;
        second.crash_all();
        second.start_all().await;
        let third = scene.hand_off("third").await;
        site.restore(&before).await;
        show_chain(&scene, &third).await;
        sleep(seconds(60)).await;
        assert_eq!(site.files_with(REGRET.as_bytes()), []);
    });
}

#[test]
fn a_copy_with_commits_of_its_own_goes_only_on_the_operators_word_while_the_group_is_safe() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, circle, group) = (&scene.first, scene.circle(&[]).await, scene.owner.id());
        assert!(site.server(0).drop_stopped(group).await.is_err());
        let (before, forgetful) = (site.back_up(), scene.wire(None));
        // The true branch has more commits, and later ones.
        for _ in 0..3 {
            scene.owner.send_text(circle, "true").await.unwrap();
        }
        let after = site.back_up();
        site.restore(&before).await;
        let entry = forgetful.entry(&key_of("owner"), circle, text("ONLY HERE"));
        let answer = forgetful.call((site, 0), &forgetful.submit(vec![entry])).await;
        assert!(matches!(verdicts(&answer), [Verdict::Committed(_)]));
        let rival = site.back_up();
        site.restore(&after).await;
        let second = scene.hand_off("second").await;
        site.restore(&rival).await;
        show_chain(&scene, &second).await;
        sleep(seconds(90)).await;
        assert_eq!(site.status(0).superseded_groups, [group]);

        second.crash(0);
        assert!(site.server(0).drop_stopped(group).await.is_err());
        assert_ne!(site.files_with(b"ONLY HERE"), []);
        second.start_all().await;
        sleep(seconds(10)).await;
        site.server(0).drop_stopped(group).await.unwrap();
        sleep(seconds(35)).await;
        assert_eq!(
            (site.files_with(b"ONLY HERE"), site.status(0).superseded_groups),
            (vec![], vec![])
        );
    });
}

#[test]
fn a_former_server_is_called_no_more_once_it_has_erased_its_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let _second = scene.hand_off("second").await;
        sleep(seconds(30)).await;
        let meter = scene.first.meter();
        let _third = scene.hand_off("third").await;
        sleep(HOUR).await;
        let is_news = |it: &Called| matches!(it.peer_request(), Some(PeerRequest::News { .. }));
        assert_eq!(meter.calls(is_news).len(), 0);
    });
}

/// With a replica down, the second server cannot yet tell the first that it may erase its copy. It
/// is retired before the two can talk again. The first asks a home, or else is told by the third.
#[test]
fn a_source_whose_target_has_handed_the_group_on_and_gone_keeps_no_purged_text() {
    for (has_home, wait_s) in [(true, 150), (false, 345)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let member = scene.resident(&home).await;
            if has_home {
                drop(scene.join(&member).await);
            }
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
            sleep(seconds(wait_s)).await;
            assert_eq!(scene.first.files_with(REGRET.as_bytes()), []);
        });
    }
}
