//! Clocks that leap together, and servers that were switched off for a long time.

use futures::FutureExt;
use guildhall_client::{Error, View};
use guildhall_protocol::{InviteLink, Policy, Refusal, Setting};
use guildhall_server::ConfirmTimeError;

use crate::harness::*;
use crate::stage::leap;

const DAY_S: i64 = 24 * 3600;

async fn invite(scene: &Scene, lifetime: Duration) -> InviteLink {
    scene.owner.invite(&[scene.stream], lifetime, None).await.unwrap()
}

async fn join(scene: &Scene, link: &InviteLink) -> Result<(), Error> {
    scene.user().group.join(link, &View::default()).await.map(drop)
}

async fn said(scene: &Scene) -> Vec<String> {
    texts(&history(&scene.owner, scene.stream).await)
}

#[test]
fn two_clocks_a_year_ahead_purge_nothing_and_do_not_stop_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, clock) = (&scene.first, scene.wire(None));
        scene.owner.set(scene.stream, Setting::RetentionS(Some(1800))).await.unwrap();
        let link = invite(&scene, seconds(60)).await;
        scene.say("retained").await;
        for offset_s in [365 * DAY_S, 0] {
            (0..2).for_each(|replica| site.node(replica).set_clock_offset(offset_s));
            sleep(seconds(20)).await;
            let receipt = scene.owner.send_text(scene.stream, "on time").await.unwrap();
            assert!(receipt.header().time.abs_diff(clock.now()) <= 1);
            for status in site.statuses() {
                assert_eq!(status.logs[0].unconfirmed_time.is_some(), offset_s > 0);
            }
        }
        assert_eq!(said(&scene).await, ["retained", "on time", "on time"]);
        join(&scene, &link).await.unwrap();
        sleep(seconds(30)).await;
        assert_eq!(join(&scene, &link).await, Err(Refusal::InviteInvalid.into()));
    });
}

#[test]
fn after_a_long_outage_it_serves_and_neither_admits_nor_purges_wrongly() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, day) = (&scene.first, seconds(DAY_S as u64));
        scene.owner.set(scene.stream, Setting::RetentionS(Some(7 * DAY_S as u32))).await.unwrap();
        let (expired, valid) = (invite(&scene, day).await, invite(&scene, 90 * day).await);
        sleep(seconds(60)).await;
        scene.say("old").await;
        // Past the grace that retention allows itself.
        sleep(seconds(70)).await;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(8 * DAY_S as u32))).await.unwrap();
        site.crash_all();
        site.each(|node| node.set_clock_offset(30 * DAY_S));
        site.start_all().await;

        scene.say("new").await;
        join(&scene, &valid).await.unwrap();
        assert!(join(&scene, &expired).await.is_err());
        assert_eq!(said(&scene).await, ["old", "new"]);

        let today = scene.wire(None).now() + 30 * DAY_S as u32;
        let wrong = site.server(1).confirm_time(today - DAY_S as u32).await;
        assert_eq!(wrong, Err(ConfirmTimeError::Differs));
        site.server(1).confirm_time(today).await.unwrap();
        sleep(seconds(70)).await;
        assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_none()));
        assert_eq!(join(&scene, &expired).await, Err(Refusal::InviteInvalid.into()));
        assert_eq!(said(&scene).await, ["new"]);
    });
}

#[test]
fn a_confirmation_outlasts_a_power_cut_at_once() {
    for (replica, writes) in (0..3).flat_map(|replica| [(replica, false), (replica, true)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            scene.owner.set(scene.stream, Setting::RetentionS(Some(DAY_S as u32))).await.unwrap();
            sleep(seconds(3)).await;
            site.crash_all();
            site.each(|node| node.set_clock_offset(30 * DAY_S));
            site.start_all().await;
            scene.say("new").await;

            let today = scene.wire(None).now() + 30 * DAY_S as u32;
            site.server(replica).confirm_time(today).await.unwrap();
            if writes {
                said(&scene).await;
                invite(&scene, seconds(60)).await;
            }
            site.crash_all();
            site.start_all().await;
            sleep(seconds(10)).await;
            assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_none()));
            assert_eq!(said(&scene).await, ["new"]);
        });
    }
}

#[test]
fn two_clocks_that_start_days_ahead_of_the_third_purge_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(3 * DAY_S as u32))).await.unwrap();
        scene.say("fresh").await;
        site.crash_all();
        (0..2).for_each(|replica| site.node(replica).set_clock_offset(6 * DAY_S));
        site.start_all().await;
        sleep(seconds(300)).await;
        assert_eq!(said(&scene).await, ["fresh"]);
        assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_some()));
    });
}

#[test]
fn after_an_outage_one_slow_clock_expires_no_invite() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        sleep(seconds(3)).await;
        site.crash_all();
        // Two days pass, and the third clock resumes where it stopped.
        (0..2).for_each(|replica| site.node(replica).set_clock_offset(2 * DAY_S));
        site.start_all().await;
        // One that was dated by the slow clock would be dead as soon as the leap is followed.
        scene.owner.invite(&[scene.stream], seconds(DAY_S as u64), None).await.unwrap_err();
        scene.say("meanwhile").await;
        leap(site).await;
        said(&scene).await;
        let link = invite(&scene, seconds(DAY_S as u64)).await;
        join(&scene, &link).await.unwrap();
        site.node(2).set_clock_offset(2 * DAY_S);
        sleep(seconds(10)).await;
        join(&scene, &link).await.unwrap();
    });
}

#[test]
fn a_peers_short_start_does_not_stop_the_survivors_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        // Each peer was last measured just after its start.
        site.crash_all();
        site.start_all().await;
        sleep(seconds(3)).await;
        (0..2).for_each(|replica| site.crash(replica));
        sleep(seconds(60)).await;
        site.start(1).await;
        sleep(seconds(3)).await;
        site.crash(1);
        sleep(seconds(900)).await;
        futures::future::join_all([0, 1].map(|replica| site.start(replica))).await;
        sleep(seconds(10)).await;
        let dated = scene.owner.send_text(scene.stream, "on time").await.unwrap().header().time;
        let behind = scene.wire(None).now().saturating_sub(dated);
        assert!(behind <= 1, "the survivor's time stood still for {behind} s");
    });
}

#[test]
fn a_leap_of_two_clocks_ages_nothing_until_the_operator_agrees() {
    for (third, end) in (0..3).flat_map(|it| ["one", "two", "word"].map(|end| (it, end))) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, others) = (&scene.first, [(third + 1) % 3, (third + 2) % 3]);
            scene.owner.set(scene.stream, Setting::RetentionS(Some(300))).await.unwrap();
            scene.say("old").await;
            for wait in [seconds(122), seconds(5)] {
                site.crash_all();
                others.iter().for_each(|it| site.node(*it).set_clock_offset(2 * DAY_S));
                site.start_all().await;
                sleep(wait).await;
            }
            assert_eq!(said(&scene).await, ["old"]);
            scene.say("new").await;
            site.crash(third);
            sleep(seconds(20)).await;
            site.start(third).await;
            sleep(seconds(5)).await;
            assert_eq!(said(&scene).await, ["old", "new"]);

            match end {
                "one" => {
                    site.node(third).set_clock_offset(2 * DAY_S);
                    leap(site).await;
                }
                "two" => others.iter().for_each(|it| site.node(*it).set_clock_offset(0)),
                _ => {
                    let claimed = site.status(third).logs[0].unconfirmed_time.unwrap();
                    site.server(third).confirm_time(claimed).await.unwrap();
                }
            }
            for _ in 0..2 {
                sleep(seconds(10)).await;
                assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_none()));
                assert_eq!(
                    said(&scene).await,
                    ["old", "new"][usize::from(!["one", "two"].contains(&end))..]
                );
                site.crash_all();
                site.start_all().await;
            }
            sleep(seconds(360)).await;
            assert!(said(&scene).await.is_empty(), "{third}, {end}");
        });
    }
}

#[test]
fn a_server_that_is_restored_from_an_old_backup_goes_by_its_clocks_once_the_operator_agrees() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        sleep(seconds(3)).await;
        site.crash_all();
        (0..2).for_each(|it| site.node(it).disk().wipe());
        site.each(|node| node.set_clock_offset(365 * DAY_S));
        site.start_all().await;
        sleep(seconds(10)).await;
        let (log, now) = (site.status(0).logs.remove(0), scene.wire(None).now());
        assert!(log.unconfirmed_time.is_some() && log.time <= now);

        site.server(0).confirm_time(now + 365 * DAY_S as u32).await.unwrap();
        let new = scene.owner.client().found(&site.hint(), "New", Policy::Full).await.unwrap();
        new.invite(&[new.id().stream()], seconds(60), None).await.unwrap();
        assert!(new.time().await.unwrap().abs_diff(now + 365 * DAY_S as u32) <= 2);
        assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_none()));
    });
}

#[test]
fn no_invite_is_made_that_the_confirmation_of_the_time_would_end() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, day) = (&scene.first, seconds(DAY_S as u64));
        sleep(seconds(3)).await;
        site.crash_all();
        site.each(|node| node.set_clock_offset(8 * DAY_S));
        site.start_all().await;
        assert!(scene.owner.invite(&[scene.stream], 7 * day, None).await.is_err());
        join(&scene, &invite(&scene, 90 * day).await).await.unwrap();
        site.server(1).confirm_time(scene.wire(None).now() + 8 * DAY_S as u32).await.unwrap();
        said(&scene).await;
        join(&scene, &invite(&scene, 7 * day).await).await.unwrap();
    });
}

#[test]
fn writes_land_once_and_in_order_while_the_time_catches_up_with_an_outage() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.crash_all();
        sleep(HOUR).await;
        scene.first.start_all().await;
        scene.world.set_delay(ms(50), ms(100));
        scene.owner.snapshot().await.unwrap();
        let texts = Vec::from_iter((0..600_u32).map(|number| number.to_string()));
        let send = async |(number, text): (u32, &String)| {
            sleep(ms(70) * number).await;
            scene.owner.send_text(scene.stream, text).await.unwrap().header().time
        };
        let sent = futures::future::join_all((0..).zip(&texts).map(send));
        let (times, ()) = futures::join!(sent, sleep(seconds(25)).then(|()| leap(&scene.first)));
        assert!(times[599] - times[0] > 3000, "the time has not leapt meanwhile");
        assert_eq!(said(&scene).await, texts);
    });
}

#[test]
fn an_outage_that_a_group_has_brought_along_is_shown_and_can_be_confirmed_by_its_new_server() {
    for is_rescued in [false, true] {
        run(async {
            let it = crate::saved::standbys::Guarded::new().await;
            let (scene, target) = (&it.scene, &it.standby);
            let retention = guildhall_protocol::Setting::RetentionS(Some(600));
            scene.owner.set(scene.stream, retention).await.unwrap();
            scene.say("THREE HOURS OLD").await;
            scene.first.stop_all().await;
            sleep(3 * HOUR).await;
            scene.first.start_all().await;
            sleep(seconds(30)).await;
            match is_rescued {
                true => drop(it.rescue().await),
                false => drop(scene.owner.hand_off(&target.hint()).await.unwrap()),
            }
            sleep(seconds(100)).await;
            let late_s = || target.status(0).logs[0].unconfirmed_outage_s;
            assert!(late_s() >= 3 * 3600 - 60 && !target.files_with(b"THREE HOURS OLD").is_empty());
            target.server(0).confirm_time(target.status(0).logs[0].time).await.unwrap();
            sleep(seconds(150)).await;
            assert_eq!((late_s(), target.files_with(b"THREE HOURS OLD")), (0, vec![]));
        });
    }
}
