//! A server whose three machines are rolled back to before a release learns that it has handed off.

use guildhall_protocol::{Policy, Request};

use crate::harness::*;

/// A member who has heard nothing of the handoff writes, and it is in the true history.
async fn assert_saved(scene: &Scene, member: &User) {
    let receipt = member.group.send_text(scene.stream, "saved").await.unwrap();
    assert_eq!(receipt.header().tenure, 1);
    assert!(ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id()));
}

/// A group with a member at each of two homes, and one with no home.
async fn with_homes() -> (Scene, [Site; 2], User) {
    let scene = Scene::new(Policy::Full).await;
    let homes = [scene.home("near").await, scene.home("far").await];
    for home in &homes {
        scene.join(&scene.resident(home).await).await;
    }
    let member = scene.member().await;
    sleep(seconds(2)).await;
    (scene, homes, member)
}

fn silence(scene: &Scene, site: &Site) {
    scene.first.each(|from| site.each(|to| scene.world.cut(from.address(), to.address())));
}

#[test]
fn any_home_that_answers_in_time_shows_it_before_it_signs_anything() {
    for silent in [0, 1] {
        run(async {
            let (scene, homes, member) = with_homes().await;
            let before = scene.first.back_up();
            let _second = scene.hand_off("second").await;
            sleep(seconds(60)).await;
            silence(&scene, &homes[silent]);
            let far = guildhall_testhost::Uplink { delay: ms(150), ..<_>::default() };
            scene.world.set_uplink(&homes[1 - silent].config.replicas, far);
            scene.first.restore(&before).await;
            assert_saved(&scene, &member).await;
        });
    }
}

#[test]
fn the_target_shows_it_at_the_start_or_when_it_is_offered_the_group_again() {
    for silence_s in [0, 4] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (member, second) = (scene.member().await, scene.site("second").await);
            let hint = second.hint();
            let (handed, before) = tokio::join!(scene.owner.hand_off(&hint), async {
                within(seconds(5), "a promise", || second.is_in_phase("promised")).await;
                assert!(scene.first.is_in_phase("sending"));
                scene.first.back_up()
            });
            handed.unwrap();
            if silence_s > 0 {
                silence(&scene, &second);
            }
            scene.first.restore(&before).await;
            if silence_s > 0 {
                sleep(seconds(silence_s)).await;
                scene.world.heal();
                sleep(seconds(4)).await;
            }
            assert_saved(&scene, &member).await;
        });
    }
}

#[test]
fn a_silent_home_costs_two_seconds_after_a_power_cut_and_nothing_after_one_restart() {
    run(async {
        let (scene, homes, _) = with_homes().await;
        silence(&scene, &homes[0]);
        let (site, wire) = (&scene.first, scene.wire(None));
        let write = async || {
            let (began, entry) =
                (Instant::now(), wire.entry(&key_of("owner"), scene.stream, text("hi")));
            assert_eq!(verdicts(&wire.call((site, 0), &wire.submit(vec![entry])).await).len(), 1);
            began.elapsed()
        };
        site.crash_all();
        site.start_all().await;
        assert!(write().await < ms(2100));
        sleep(seconds(1)).await;
        site.crash(0);
        site.start_all().await;
        sleep(ms(300)).await;
        assert!(write().await < ms(100));
    });
}

#[test]
fn a_home_that_starts_late_shows_it_then_and_what_was_written_meanwhile_is_kept() {
    run(async {
        let (scene, homes, member) = with_homes().await;
        let (before, forgetful) = (scene.first.back_up(), scene.wire(None));
        let second = scene.hand_off("second").await;
        sleep(seconds(60)).await;
        homes.iter().for_each(Site::crash_all);
        crate::stage::part(&scene, &scene.first, &second);
        scene.first.restore(&before).await;
        scene.first.server(0).confirm_silence().await.unwrap();
        let entry = forgetful.entry(&key_of("owner"), scene.stream, text("ONLY HERE"));
        let answer = forgetful.call((&scene.first, 0), &forgetful.submit(vec![entry])).await;
        assert_eq!(verdicts(&answer).len(), 1);
        sleep(seconds(10)).await;
        homes[1].start_all().await;
        sleep(seconds(30)).await;
        assert_saved(&scene, &member).await;
        sleep(seconds(90)).await;
        assert_ne!(scene.first.files_with(b"ONLY HERE"), []);
    });
}

#[test]
fn commits_that_only_a_server_which_has_stood_down_has_are_kept() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, before, forgetful) = (&scene.first, scene.first.back_up(), scene.wire(None));
        let second = scene.hand_off("second").await;
        crate::stage::part(&scene, site, &second);
        site.restore(&before).await;
        let entry = forgetful.entry(&key_of("owner"), scene.stream, text("ONLY HERE"));
        assert_eq!(
            verdicts(&forgetful.call((site, 0), &forgetful.submit(vec![entry])).await).len(),
            1
        );
        let card = second.config.key.sign(scene.owner.card().unwrap());
        let chain = scene.owner.chain().unwrap().part(0, Some(card));
        let shown = Request::Witness { group: scene.owner.id(), chain, statement: None };
        forgetful.call((site, 0), &shown).await;
        scene.world.heal();
        sleep(seconds(90)).await;
        assert!(site.is_in_phase("stood down"));
        assert_ne!(site.files_with(b"ONLY HERE"), []);
    });
}

#[test]
fn only_one_connection_to_a_witness_is_kept_once_it_has_been_asked() {
    run(async {
        let (scene, homes, _) = with_homes().await;
        scene.first.crash_all();
        scene.first.start_all().await;
        sleep(seconds(5)).await;
        for home in &homes {
            let address = &home.config.replicas[0];
            let is_connected = |at: &usize| scene.first.node(*at).is_connected_to(address);
            assert_eq!(scene.first.replicas().filter(is_connected).count(), 1, "to {address}");
        }
    });
}
