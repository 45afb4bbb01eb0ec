//! Clocks that are wrong at a start, at a restore, or after a long stop.

use guildhall_client::{Error, Options, View};
use guildhall_protocol::{InviteLink, Policy, Problem, Refusal, Setting};
use guildhall_server::admin::token_digest;

use crate::harness::*;
use crate::stage::{DAY_S, boot_with_clocks, dating_error_s};

async fn invite(scene: &Scene, days: i64) -> Result<InviteLink, Error> {
    scene.owner.invite(&[scene.stream], seconds((days * DAY_S) as u64), None).await
}

async fn join(scene: &Scene, link: &InviteLink) -> Result<(), Error> {
    scene.user().group.join(link, &View::default()).await.map(drop)
}

fn is_unconfirmed(site: &Site) -> bool {
    site.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_some())
}

async fn with_retention(days: i64) -> Scene {
    let scene = Scene::new(Policy::Full).await;
    scene.owner.set(scene.stream, Setting::RetentionS(Some((days * DAY_S) as u32))).await.unwrap();
    sleep(seconds(3)).await;
    scene
}

#[test]
fn a_restored_server_does_not_believe_clocks_that_are_far_ahead() {
    run(async {
        let scene = with_retention(30).await;
        let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
        scene.say("fresh").await;
        keeper.back_up().await.unwrap();
        (0..2).for_each(|replica| site.node(replica).set_clock_offset(60 * DAY_S));
        keeper.restore(site, &[0]).await;
        site.server(0).reopen(true).await.unwrap();
        sleep(seconds(300)).await;
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["fresh"]);
        assert!(is_unconfirmed(site));
        site.each(|node| node.set_clock_offset(0));
        sleep(seconds(5)).await;
        assert!(dating_error_s(&scene).await <= 1);
    });
}

#[test]
fn what_a_backup_has_from_a_time_in_doubt_does_not_age_by_the_confirmation() {
    for is_confirmed_before in [false, true] {
        run(async {
            let scene = with_retention(7).await;
            let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
            let today = || scene.wire(None).now() + 30 * DAY_S as u32;
            boot_with_clocks(site, 30 * DAY_S).await;
            scene.say("fresh").await;
            sleep(seconds(5)).await;
            if is_confirmed_before {
                site.server(0).confirm_time(today()).await.unwrap();
            }
            keeper.back_up().await.unwrap();
            keeper.restore(site, &[1]).await;
            site.server(0).confirm_time(today()).await.unwrap();
            site.server(0).reopen(true).await.unwrap();
            sleep(seconds(300)).await;
            assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["fresh"]);
        });
    }
}

#[test]
fn a_wrong_boot_leaves_no_harm_if_it_is_short_or_a_witness_answers() {
    for (has_witness, wrong_s) in [(false, 100), (true, 1800)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, home) = (&scene.first, scene.home("home").await);
            if has_witness {
                scene.join(&scene.resident(&home).await).await;
            }
            let link = invite(&scene, 5).await.unwrap();
            boot_with_clocks(site, 6 * DAY_S).await;
            sleep(seconds(10)).await;
            home.crash_all();
            site.crash(1);
            site.start_all().await;
            sleep(seconds(wrong_s - 10)).await;
            assert!(is_unconfirmed(site) && dating_error_s(&scene).await <= 2);

            boot_with_clocks(site, 0).await;
            site.server(0).confirm_silence().await.unwrap();
            join(&scene, &link).await.unwrap();
            let _second = scene.hand_off("second").await;
            scene.owner.hand_off(&site.hint()).await.unwrap();
        });
    }
}

#[test]
fn after_a_real_outage_the_time_is_right_once_a_witness_answers_or_the_operator_agrees() {
    for (home_is, wait_s) in [("up", 5), ("stopped too", 125), ("gone", 125)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, home) = (&scene.first, scene.home("home").await);
            scene.join(&scene.resident(&home).await).await;
            sleep(seconds(10)).await;
            site.crash_all();
            if home_is != "up" {
                home.crash_all();
            }
            sleep(2 * HOUR).await;
            if home_is != "gone" {
                home.start_all().await;
            }
            site.start_all().await;
            if home_is == "gone" {
                site.server(0).confirm_silence().await.unwrap();
            }
            let began = Instant::now();
            assert!(join(&scene, &scene.link).await.is_err());
            let short = scene.owner.invite(&[scene.stream], HOUR, None).await;
            assert_eq!(short.is_ok(), home_is == "up");
            scene.say("meanwhile").await;
            sleep(seconds(wait_s).saturating_sub(began.elapsed())).await;
            if home_is != "up" {
                assert!(is_unconfirmed(site));
                site.server(0).confirm_time(scene.wire(None).now()).await.unwrap();
            }
            scene.owner.snapshot().await.unwrap();
            assert!(dating_error_s(&scene).await <= 1, "the home is {home_is}");
            assert_eq!(join(&scene, &scene.link).await, Err(Refusal::InviteInvalid.into()));
            join(&scene, &invite(&scene, 1).await.unwrap()).await.unwrap();
        });
    }
}

#[test]
fn a_quick_reboot_of_an_idle_server_leaves_no_doubt() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        sleep(seconds(3500)).await;
        boot_with_clocks(&scene.first, 240).await;
        assert!(!is_unconfirmed(&scene.first));
    });
}

#[test]
fn a_token_that_may_have_ended_during_a_stop_registers_nobody() {
    for days in [8, 1] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let add = async |token, life_s| {
                let (server, digest) = (home.server(0), token_digest(token));
                server.admin().await.unwrap().add_token(digest, (1, life_s), String::new()).await
            };
            let register = async |token| {
                let options = Options { home: Some(home.hint()), ..Options::default() };
                let user = scene.device(&key_of(token), options);
                user.group.client().register_with_token(token, token).await
            };
            add("short", 3600).await.unwrap();
            add("long", 30 * DAY_S as u32).await.unwrap();
            boot_with_clocks(&home, days * DAY_S).await;
            assert!(register("short").await.is_err());
            assert!(add("new", 3600).await.is_err());
            register("long").await.unwrap();

            crate::stage::leap(&home).await;
            let refused = Error::Declined { server: home.key(), problem: Problem::BadToken };
            assert!(register("short").await.is_err_and(|it| it != refused), "it is not due");
            let today = scene.wire(None).now() + (days * DAY_S) as u32;
            home.server(0).confirm_time(today).await.unwrap();
            assert_eq!(register("short").await, Err(refused));
        });
    }
}

#[test]
fn a_leap_that_a_witness_agrees_to_purges_nothing_until_the_operator_does() {
    run(async {
        let scene = with_retention(3).await;
        let (site, home) = (&scene.first, scene.home("home").await);
        scene.join(&scene.resident(&home).await).await;
        scene.say("fresh").await;
        site.crash_all();
        boot_with_clocks(&home, 6 * DAY_S).await;
        crate::stage::leap(&home).await;
        (0..2).for_each(|replica| site.node(replica).set_clock_offset(6 * DAY_S));
        site.start_all().await;
        sleep(seconds(300)).await;
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["fresh"]);
        assert!(site.statuses().iter().all(|it| it.logs[0].unconfirmed_outage_s > 0));

        site.server(0).confirm_time(scene.wire(None).now() + 6 * DAY_S as u32).await.unwrap();
        sleep(seconds(10)).await;
        assert!(texts(&history(&scene.owner, scene.stream).await).is_empty());
    });
}
