//! A standby's feed, when links, disks or operators get in its way.

use guildhall_client::Error;
use guildhall_protocol::{HandoffOutcome, Policy};
use guildhall_testhost::Uplink;

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

fn has_text(site: &Site, text: &str) -> bool {
    !site.files_with(text.as_bytes()).is_empty()
}

fn is_failing(site: &Site) -> bool {
    site.statuses().iter().any(|it| !it.failing_duties.is_empty())
}

async fn block_group(scene: &Scene, site: &Site) {
    let (server, group) = (site.server(0), scene.owner.id().to_string());
    server.admin().await.unwrap().block_group(&group, Some(String::new())).await.unwrap();
}

#[test]
fn a_fellow_feeds_the_standby_while_the_leader_cannot_reach_it() {
    run(async {
        let it = Guarded::new().await;
        let (scene, leader) = (&it.scene, it.scene.first.leader());
        for replica in [leader, (leader + 1) % 3] {
            let cut_off = scene.first.node(replica);
            it.standby.each(|node| scene.world.cut(cut_off.address(), node.address()));
            sleep(seconds(60)).await;
            scene.say(&format!("past {replica}")).await;
            sleep(seconds(1)).await;
            assert!(has_text(&it.standby, &format!("past {replica}")));
            assert!(!is_failing(&scene.first));
        }
        scene.world.heal();
        sleep(seconds(30)).await;
        scene.say("healed").await;
        sleep(seconds(1)).await;
        assert!(has_text(&it.standby, "healed"));
        it.rescue().await;
    });
}

#[test]
fn both_servers_report_a_standby_that_is_not_fed_until_it_is() {
    run(async {
        let it = Guarded::new().await;
        let sites = [&it.scene.first, &it.standby];
        sleep(seconds(90)).await;
        assert_eq!(sites.map(is_failing), [false; 2]);
        part(&it.scene, sites[0], sites[1]);
        sleep(seconds(60)).await;
        assert_eq!(sites.map(is_failing), [true; 2]);
        it.scene.world.heal();
        sleep(seconds(30)).await;
        assert_eq!(sites.map(is_failing), [false; 2]);
    });
}

#[test]
fn a_standby_that_was_named_after_the_backup_erases_its_copy_after_the_reopening() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, standby) = (scene.home("home").await, scene.site("standby").await);
        scene.join(&scene.resident(&home).await).await;
        scene.say("a secret").await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(400)).await;
        assert!(has_text(&standby, "a secret"));
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen(None).await.unwrap();
        sleep(seconds(90)).await;
        assert!(!has_text(&standby, "a secret") && !is_failing(&standby));
    });
}

#[test]
fn a_restored_standby_hears_of_its_dismissal_although_it_was_cut_off_at_its_start() {
    run(async {
        let Guarded { scene, standby, home, .. } = &Guarded::new().await;
        let keeper = Keeper::new(&scene.world, "keeper", standby);
        keeper.back_up().await.unwrap();
        scene.owner.set_standby(None).await.unwrap();
        sleep(seconds(60)).await;
        scene.first.crash_all();
        home.crash_all();
        keeper.restore(standby, &[0]).await;
        sleep(seconds(30)).await;
        assert!(has_text(standby, "chatter"));
        home.start_all().await;
        sleep(seconds(90)).await;
        assert!(!has_text(standby, "chatter"));
    });
}

#[test]
fn a_standby_whose_disks_went_back_past_a_circles_erasure_catches_up() {
    run(async {
        let it = Guarded::new().await;
        let (scene, member) = (&it.scene, &it.member.group);
        let circle = member.create_circle("brief", Policy::Full).await.unwrap();
        member.send_text(circle, "a secret").await.unwrap();
        sleep(seconds(2)).await;
        let snapshot = it.standby.back_up();
        member.leave(circle).await.unwrap();
        sleep(seconds(360)).await;
        it.standby.restore(&snapshot).await;
        scene.say("saved since").await;
        sleep(seconds(90)).await;
        assert!(has_text(&it.standby, "saved since") && !has_text(&it.standby, "a secret"));
        it.rescue().await;
    });
}

#[test]
fn a_blocked_group_is_not_rescued_but_its_last_copy_can_be_reopened_and_handed_away() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        block_group(scene, standby).await;
        let refused = scene.owner.rescue(None).await;
        assert!(matches!(refused, Err(Error::Blocked { .. })), "{refused:?}");
        assert_eq!(standby.server(0).reopen(true).await, Ok(vec![]));
        scene.say("still served").await;

        scene.first.crash_all();
        scene.owner.reopen(Some(&standby.hint())).await.unwrap();
        let _third = scene.hand_off("third").await;
        scene.say("served again").await;
    });
}

#[test]
fn a_group_that_is_blocked_during_its_copy_is_not_handed_in() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        write_mb(&scene, scene.stream, 1).await;
        scene.world.set_uplink(&scene.first.config.replicas, link_of(2_000_000));
        let wait = order(&scene, &target);
        within(seconds(10), "a copy", || target.is_in_phase("receiving")).await;
        block_group(&scene, &target).await;
        assert_eq!(wait.await.unwrap(), Err(Error::HandoffFailed(HandoffOutcome::Declined)));
        scene.say("still served").await;
    });
}

#[test]
fn the_old_server_keeps_circles_that_a_standby_was_still_catching_up_with() {
    run(async {
        let it = Guarded::new().await;
        let (scene, circle) = (&it.scene, it.scene.circle(&[]).await);
        sleep(seconds(1)).await;
        it.standby.crash_all();
        scene.repeat(circle, &"filler ".repeat(8000), 80).await;
        scene.owner.send_text(circle, "only here").await.unwrap();
        scene.world.set_uplink(&scene.first.config.replicas, link_of(8_000_000));
        it.standby.start_all().await;
        within(seconds(60), "the feed resumes", || has_text(&it.standby, "filler")).await;
        it.rescue().await;
        assert!(!has_text(&it.standby, "only here"));
        scene.world.set_uplink(&scene.first.config.replicas, Uplink::default());
        scene.first.start_all().await;
        sleep(seconds(90)).await;
        assert!(has_text(&scene.first, "only here"));
    });
}

#[test]
fn after_a_rescue_a_released_copy_stays_only_if_it_has_more() {
    for has_more in [true, false] {
        run(async {
            let Guarded { scene, standby, .. } = &Guarded::new().await;
            let (site, target) = (&scene.first, scene.site("target").await);
            scene.circle(&[]).await;
            if has_more {
                standby.crash_all();
            }
            scene.say("a late word").await;
            target.crash(2);
            scene.owner.hand_off(&target.hint()).await.unwrap();
            sleep(seconds(5)).await;
            target.crash_all();
            standby.start_all().await;
            scene.owner.rescue(None).await.unwrap();
            sleep(seconds(150)).await;
            assert_eq!(has_text(site, "a late word"), has_more);
            assert_eq!(site.status(0).superseded_groups.len(), usize::from(has_more));
            assert_eq!(site.server(0).drop_stopped(scene.owner.id()).await.is_ok(), has_more);
        });
    }
}

#[test]
fn a_device_that_knows_only_a_standbys_old_addresses_finds_it() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        let device = scene.device(&key_of("owner"), <_>::default()).group;
        device.add_hint(guildhall_protocol::Hint {
            server: standby.key(),
            addresses: vec!["gone:1".into()],
        });
        assert_eq!(device.standby().await.unwrap().unwrap().server, standby.hint());
        scene.first.crash_all();
        device.rescue(None).await.unwrap();
    });
}
