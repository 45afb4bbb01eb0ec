//! A standby whose clocks differ from its source's.

use guildhall_client::{Error, View};
use guildhall_protocol::{HandoffOutcome, Refusal, Setting};

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

/// Time never falls, so whichever server is to be ahead has its clocks put forward.
async fn with_standby_ahead(lead_s: i64) -> Guarded {
    let it = Guarded::new().await;
    let site = if lead_s > 0 { &it.standby } else { &it.scene.first };
    site.each(|node| node.set_clock_offset(lead_s.abs()));
    sleep(seconds(15)).await;
    it.scene.owner.snapshot().await.unwrap();
    it
}

async fn has_fresh(scene: &Scene) -> bool {
    texts(&history(&scene.owner, scene.stream).await).iter().any(|it| it == "fresh")
}

#[test]
fn the_lag_is_the_true_one_whichever_clocks_are_ahead() {
    for lead_s in [-540, 0, 540] {
        run(async {
            let it = with_standby_ahead(lead_s).await;
            it.scene.say("seen").await;
            sleep(ms(500)).await;
            let lag_s = it.lag_s().await.unwrap();
            assert!(lag_s <= 2, "{lag_s} s, at a lead of {lead_s}");
            part(&it.scene, &it.scene.first, &it.standby);
            it.scene.say("unseen").await;
            sleep(seconds(45)).await;
            it.standby.crash_all();
            it.standby.start_all().await;
            let lag_s = it.lag_s().await.unwrap();
            assert!((45..55).contains(&lag_s), "{lag_s} s, at a lead of {lead_s}");
        });
    }
}

#[test]
fn the_lag_counts_the_time_that_a_cut_was_on_its_way() {
    run(async {
        let it = with_standby_ahead(-540).await;
        let scene = &it.scene;
        part(scene, &scene.first, &it.standby);
        let all = write_mb(scene, scene.stream, 3).await + 1;
        scene.world.set_uplink(&scene.first.config.replicas, link_of(1_000_000));
        scene.world.heal();
        let commits = || it.standby.status(0).unsettled[0].commits;
        let mut saved = Vec::new();
        // So the next cut is long on its way too, and has not come when the source is lost.
        let meanwhile = "meanwhile ".repeat(1000);
        let write = async {
            loop {
                sleep(seconds(1)).await;
                scene.say(&meanwhile).await;
                saved.push(Instant::now());
            }
        };
        let arrival = async {
            while commits() < all {
                sleep(ms(2)).await;
            }
        };
        tokio::select! {
            biased;
            arrived = timeout(seconds(120), arrival) => arrived.unwrap(),
            () = write => {}
        }
        scene.first.crash_all();
        let (lag_s, asked) = (it.lag_s().await.unwrap(), Instant::now());
        it.rescue().await;
        let kept = texts(&history(&scene.owner, scene.stream).await);
        let true_lag = asked - saved[kept.iter().filter(|it| **it == meanwhile).count()];
        assert!(
            seconds(3) < true_lag && true_lag < seconds(lag_s + 1),
            "{lag_s} s for {true_lag:?}"
        );
    });
}

#[test]
fn the_lag_counts_a_stop_of_the_standby_that_its_time_has_not_followed() {
    run(async {
        let it = Guarded::new().await;
        it.scene.first.crash_all();
        boot_with_clocks(&it.standby, 30 * DAY_S).await;
        assert!(it.lag_s().await >= Some(30 * DAY_S as u64));
    });
}

#[test]
fn a_rescue_purges_on_time_whichever_clocks_are_ahead() {
    for lead_s in [540, 0, -540] {
        run(async {
            let it = with_standby_ahead(lead_s).await;
            let scene = &it.scene;
            scene.owner.set(scene.stream, Setting::RetentionS(Some(300))).await.unwrap();
            scene.say("fresh").await;
            let sent = Instant::now();
            sleep(seconds(1)).await;
            scene.first.crash_all();
            sleep(seconds(200)).await;
            it.rescue().await;
            sleep(seconds(295) - sent.elapsed()).await;
            assert!(has_fresh(scene).await, "purged early at a lead of {lead_s}");
            sleep(seconds(70)).await;
            assert!(!has_fresh(scene).await, "purged late at a lead of {lead_s}");
        });
    }
}

#[test]
fn a_rescue_purges_nothing_by_a_leap_of_the_standby_after_its_last_cut() {
    for wait_s in [0, 200] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            scene.owner.set(scene.stream, Setting::RetentionS(Some(DAY_S as u32))).await.unwrap();
            scene.say("fresh").await;
            sleep(seconds(15)).await;
            scene.first.crash_all();
            boot_with_clocks(&it.standby, 6 * DAY_S).await;
            sleep(seconds(wait_s)).await;
            it.rescue().await;
            sleep(seconds(300)).await;
            assert!(has_fresh(scene).await, "{wait_s}");
        });
    }
}

#[test]
fn a_rescue_at_a_slow_standby_revives_no_invite() {
    run(async {
        let it = with_standby_ahead(-540).await;
        let scene = &it.scene;
        let link = scene.owner.invite(&[scene.stream], seconds(60), None).await.unwrap();
        sleep(seconds(30)).await;
        scene.first.crash_all();
        sleep(seconds(40)).await;
        it.rescue().await;
        let joined = scene.user().group.join(&link, &View::default()).await.map(drop);
        assert_eq!(joined, Err(Refusal::InviteInvalid.into()));
    });
}

#[test]
fn a_rescue_purges_nothing_by_a_leap_that_the_source_made_during_the_feed() {
    run(async {
        let it = Guarded::new().await;
        let (scene, site) = (&it.scene, &it.scene.first);
        scene.owner.set(scene.stream, Setting::RetentionS(Some(1800))).await.unwrap();
        site.each(|node| node.set_clock_offset(3600));
        sleep(seconds(5)).await;
        scene.say("fresh").await;
        site.server(0).confirm_time(scene.wire(None).now() + 3600).await.unwrap();
        sleep(seconds(70)).await;
        it.rescue().await;
        sleep(seconds(90)).await;
        assert!(has_fresh(scene).await);
    });
}

#[test]
fn the_lag_counts_a_stop_during_which_the_standbys_clocks_were_set_back() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        standby.crash_all();
        scene.say("unseen").await;
        sleep(seconds(300)).await;
        scene.first.crash_all();
        boot_with_clocks(&standby, -300).await;
        let lag = scene.owner.standby().await.unwrap().unwrap().lag.unwrap();
        assert!(lag >= seconds(300), "the lag is too short");
    });
}

#[test]
fn a_rescue_at_a_standby_that_is_ahead_ends_no_invite() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        standby.each(|node| node.set_clock_offset(540));
        let link = scene.owner.invite(&[scene.stream], seconds(300), None).await.unwrap();
        sleep(seconds(15)).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
        let joined = scene.user().group.join(&link, &View::default()).await.map(drop);
        assert!(joined != Err(Refusal::InviteInvalid.into()), "the invite has ended");
        joined.unwrap();
    });
}

#[test]
fn a_group_that_gains_on_its_log_purges_nothing_early_after_a_handoff() {
    run(async {
        let it = with_standby_ahead(540).await;
        let scene = &it.scene;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(3600))).await.unwrap();
        scene.say("fresh").await;
        let sent = Instant::now();
        sleep(seconds(1)).await;
        scene.first.crash_all();
        it.rescue().await;
        sleep(seconds(3000)).await;
        let _third = scene.hand_off("third").await;
        sleep(seconds(3595) - sent.elapsed()).await;
        assert!(has_fresh(scene).await);
        sleep(seconds(130)).await;
        assert!(!has_fresh(scene).await);
    });
}

/// K1332. The source's clocks are slow by `gap_s`, and all others are right.
#[test]
fn a_group_that_was_rescued_from_a_slow_server_is_handed_off_and_takes_the_true_time() {
    for gap_s in [540, 3600, 2 * DAY_S] {
        run(async {
            let it = Guarded::new().await;
            let (scene, third) = (&it.scene, it.scene.site("third").await);
            let now = || scene.wire(None).now() + gap_s as u32;
            for site in [&it.standby, &it.home, &third] {
                site.each(|node| node.set_clock_offset(gap_s));
                sleep(seconds(5)).await;
                site.server(0).confirm_time(now()).await.unwrap();
            }
            scene.owner.set(scene.stream, Setting::RetentionS(Some(300))).await.unwrap();
            scene.say("fresh").await;
            let sent = Instant::now();
            sleep(seconds(15)).await;
            it.rescue().await;

            let write = async {
                for _ in 0..100 {
                    it.member.group.send_text(scene.stream, "meanwhile").await.unwrap();
                    sleep(ms(20)).await;
                }
            };
            futures::future::join(scene.owner.hand_off(&third.hint()), write).await.0.unwrap();
            let dated = scene.owner.send_text(scene.stream, "dated").await.unwrap();
            assert!(dated.header().time.abs_diff(now()) <= 1);
            sleep(seconds(295) - sent.elapsed()).await;
            let kept = texts(&history(&it.member.group, scene.stream).await);
            assert_eq!(kept.iter().filter(|it| *it == "meanwhile").count(), 100);
            assert!(has_fresh(scene).await, "purged early at a gap of {gap_s}");
            sleep(seconds(70)).await;
            assert!(!has_fresh(scene).await, "purged late at a gap of {gap_s}");
            scene.audit().await;
        });
    }
}

#[test]
fn a_target_that_is_ahead_of_a_rescued_group_and_of_its_server_is_refused() {
    run(async {
        let it = with_standby_ahead(300).await;
        let third = it.scene.site("third").await;
        third.each(|node| node.set_clock_offset(400));
        it.rescue().await;
        let handed = it.scene.owner.hand_off(&third.hint()).await;
        assert!(matches!(handed, Err(Error::HandoffFailed(HandoffOutcome::Clocks(_)))));
    });
}
