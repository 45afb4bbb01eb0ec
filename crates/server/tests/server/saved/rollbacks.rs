//! What a server cannot know by itself after a stop: whether its disks have gone back, and whether its
//! clocks are right. Its witnesses can tell it.

use guildhall_client::Error;
use guildhall_protocol::{Frame, Policy, Request, Setting, Tick};
use guildhall_server::Doubt;
use guildhall_testhost::Image;

use crate::harness::*;

const DAY_S: u32 = 24 * 3600;

async fn with_witness(replicas: usize) -> (Scene, Site) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.site_with(config("home", replicas)).await;
    scene.join(&scene.resident(&home).await).await;
    sleep(seconds(60)).await;
    (scene, home)
}

/// A snapshot of the first server, after which it has committed a message and run for `then`.
async fn snapshot_before_a_commit(scene: &Scene, then: Duration) -> Vec<Image> {
    let before = scene.first.back_up();
    scene.say("saved").await;
    sleep(then).await;
    before
}

async fn assert_held(scene: &Scene) {
    let joined = scene.user().group.join(&scene.link, &<_>::default()).await;
    assert_eq!(joined.err(), Some(Error::Stopped { server: scene.first.key() }));
    assert!(scene.first.is_in_phase("held"));
}

#[test]
fn three_disks_that_have_gone_back_sign_nothing_and_the_server_says_from_when() {
    for (replicas, lost_s) in [(1, 14), (1, 3600), (3, 30)] {
        run(async {
            let (scene, _home) = with_witness(replicas).await;
            let taken = scene.wire(None).now();
            let before = snapshot_before_a_commit(&scene, seconds(lost_s)).await;
            scene.first.restore(&before).await;
            assert_held(&scene).await;
            let since = scene.first.status(0).unsettled[0].copied.unwrap();
            assert!((taken - 11..=taken).contains(&since), "{since} for {taken}");
        });
    }
}

#[test]
fn so_does_a_lost_disk_beside_one_that_has_gone_back_to_when_the_third_went_down() {
    run(async {
        let (scene, _home) = with_witness(1).await;
        let site = &scene.first;
        site.crash(2);
        let before = snapshot_before_a_commit(&scene, seconds(30)).await;
        site.crash_all();
        let images = [Image::default(), before[1].clone(), site.back_up().remove(2)];
        for (replica, image) in images.iter().enumerate() {
            site.node(replica).disk().restore(image);
            site.start(replica).await;
        }
        sleep(seconds(30)).await;
        assert_held(&scene).await;
    });
}

/// A stated limit.
#[test]
fn disks_that_go_back_by_less_than_a_tick_serve_their_old_history_beside_a_witness() {
    run(async {
        let (scene, _home) = with_witness(1).await;
        let before = snapshot_before_a_commit(&scene, Duration::ZERO).await;
        scene.first.restore(&before).await;
        sleep(seconds(60)).await;
        assert!(texts(&history(&scene.member().await.group, scene.stream).await).is_empty());
    });
}

#[test]
fn a_witness_that_lost_power_too_shows_it_when_it_is_back() {
    run(async {
        let (scene, home) = with_witness(3).await;
        let before = snapshot_before_a_commit(&scene, seconds(30)).await;
        home.crash_all();
        scene.first.restore(&before).await;
        sleep(seconds(300)).await;
        assert!(!scene.first.is_in_phase("held"));
        home.start_all().await;
        sleep(seconds(75)).await;
        assert_held(&scene).await;
    });
}

#[test]
fn power_cuts_changes_of_leader_and_a_witnesss_own_old_disks_hold_nothing() {
    run(async {
        let (scene, home) = with_witness(1).await;
        let (site, old) = (&scene.first, home.back_up());
        for round in 0..12 {
            sleep(ms(2300) * round).await;
            match round % 3 {
                0 => site.crash_all(),
                1 => site.crash(site.leader()),
                _ => home.restore(&old).await,
            }
            sleep(seconds(5)).await;
            site.start_all().await;
            scene.say("served").await;
        }
    });
}

#[test]
fn a_witness_cannot_hold_a_server_with_a_tick_that_it_makes_up() {
    run(async {
        let (scene, home) = with_witness(1).await;
        let tick =
            Tick { server: scene.first.key(), run: 7, count: 7, time: u32::MAX, began: u32::MAX };
        let forged = home.config.key.sign(tick);
        home.alter(move |_, response| {
            let forged = forged.clone();
            let change =
                move |bytes: bytes::Bytes| match guildhall_protocol::decode_message(&bytes[4..]) {
                    Ok(Frame::Vouch { vouch, leaves, is_time_in_doubt, .. }) => Frame::Vouch {
                        vouch,
                        leaves,
                        ticks: vec![forged.clone()],
                        is_time_in_doubt,
                    }
                    .to_bytes(),
                    _ => bytes,
                };
            Box::pin(futures::StreamExt::map(response, change))
        });
        sleep(seconds(30)).await;
        scene.say("served").await;
    });
}

#[test]
fn a_copy_of_the_server_that_is_started_elsewhere_holds_itself_and_not_the_original() {
    run(async {
        let (scene, home) = with_witness(1).await;
        let before = snapshot_before_a_commit(&scene, seconds(60)).await;
        let mut elsewhere = config("copy", 3);
        elsewhere.key = scene.first.config.key.clone();
        let (copy, meter) = (scene.site_with(elsewhere).await, home.meter());
        copy.restore(&before).await;
        sleep(seconds(60)).await;
        assert!(copy.is_in_phase("held"));
        scene.say("served").await;
        let run = |called: &Called| match called.request()? {
            Request::Vouch { tick, .. } => Some(tick?.value.run),
            _ => None,
        };
        let runs =
            std::collections::BTreeSet::from_iter(meter.calls(|_| true).iter().filter_map(run));
        assert_eq!(runs.len(), 1);
    });
}

/// A message under a retention of three days, and then all clocks of the first server start six days on.
async fn restart_six_days_on(scene: &Scene) {
    scene.owner.set(scene.stream, Setting::RetentionS(Some(3 * DAY_S))).await.unwrap();
    scene.say("kept").await;
    for _ in 0..2 {
        scene.first.crash_all();
        scene.first.each(|node| node.set_clock_offset((6 * DAY_S).into()));
        scene.first.start_all().await;
        sleep(seconds(60)).await;
    }
}

async fn said(scene: &Scene) -> Vec<String> {
    texts(&history(&scene.owner, scene.stream).await)
}

#[test]
fn three_clocks_that_start_days_ahead_purge_nothing_although_a_witness_agrees() {
    run(async {
        let (scene, home) = with_witness(1).await;
        restart_six_days_on(&scene).await;
        assert_eq!(said(&scene).await, ["kept"]);
        assert!(scene.first.status(0).logs[0].unconfirmed_time.is_some());

        home.crash_all();
        home.each(|node| node.set_clock_offset((6 * DAY_S).into()));
        home.start_all().await;
        crate::stage::leap(&home).await;
        sleep(seconds(180)).await;
        assert_eq!(said(&scene).await, ["kept"]);
        for log in scene.first.statuses().iter().map(|it| &it.logs[0]) {
            assert!(log.unconfirmed_time.is_none() && log.unconfirmed_outage_s >= 6 * DAY_S - 600);
        }
    });
}

#[test]
fn three_clocks_that_start_days_ahead_purge_once_the_operator_agrees() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        restart_six_days_on(&scene).await;
        crate::stage::leap(&scene.first).await;
        assert_eq!(said(&scene).await, ["kept"]);
        assert!(scene.first.status(0).logs[0].unconfirmed_outage_s >= 6 * DAY_S);
        // Nothing else waits for that.
        scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        let now = scene.wire(None).now() + 6 * DAY_S;
        scene.first.server(1).confirm_time(now).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(said(&scene).await, [""; 0]);
    });
}

#[test]
fn a_witness_exposes_old_copies_that_the_operator_has_confirmed() {
    run(async {
        let (scene, _home) = with_witness(1).await;
        let (site, before) = (&scene.first, snapshot_before_a_commit(&scene, seconds(30)).await);
        site.crash_all();
        for (replica, image) in before.into_iter().enumerate() {
            site.node(replica).disk().restore(&image.copied());
            site.start(replica).await;
        }
        within(seconds(30), "it asks", || site.server(0).awaits(Doubt::Copies)).await;
        site.replicas().for_each(|replica| site.server(replica).settle(Doubt::Copies));
        site.settle().await;
        assert_held(&scene).await;
    });
}

/// K2414
#[test]
fn copies_that_nobody_has_synced_outlast_a_power_cut_once_they_are_served() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.trim_log().await;
        site.stop_all().await;
        for (replica, image) in site.back_up().into_iter().enumerate() {
            site.node(replica).disk().wipe();
            let disk = site.node(replica).disk().mount();
            for (path, bytes) in &image.files {
                disk.create_dir(path.parent().unwrap()).unwrap();
                disk.create(path).and_then(|file| file.append(bytes)).unwrap();
            }
            site.start(replica).await;
        }
        within(seconds(30), "it asks", || site.server(0).awaits(Doubt::Copies)).await;
        site.replicas().for_each(|replica| site.server(replica).settle(Doubt::Copies));
        let position = scene.say("saved").await;
        site.crash_all();
        site.start_all().await;
        assert!(positions(&history(&scene.owner, scene.stream).await).contains(&position));
    });
}
