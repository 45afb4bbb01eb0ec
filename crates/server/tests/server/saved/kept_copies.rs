//! A copy with commits that no other has is neither passed over nor erased, and keeps no purged text.

use guildhall_client::Error;
use guildhall_protocol::*;

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::*;

fn holds(site: &Site, text: &str) -> bool {
    !site.files_with(text.as_bytes()).is_empty()
}

/// Restores the group's server from a backup that lacks a message in `stream`.
async fn restore_without(it: &Guarded, stream: StreamId) {
    let keeper = Keeper::new(&it.scene.world, "kept", &it.scene.first);
    keeper.back_up().await.unwrap();
    it.scene.owner.send_text(stream, "AFTER THE BACKUP").await.unwrap();
    sleep(seconds(5)).await;
    keeper.restore(&it.scene.first, &[0]).await;
}

#[test]
fn no_reopening_passes_over_a_standby_that_has_more_or_is_silent_unless_its_server_is_named() {
    run(async {
        let it = Guarded::new().await;
        let (scene, problem) = (&it.scene, Problem::OlderCopy);
        restore_without(&it, scene.stream).await;
        let refusal = Err(Error::Declined { server: scene.first.key(), problem });
        assert_eq!(scene.owner.reopen(None).await, refusal);
        it.standby.each(|node| node.pause());
        assert_eq!(scene.owner.reopen(None).await, refusal);
        assert_eq!(scene.first.status(0).kept_orders, []);
        it.standby.each(|node| node.resume());
        scene.owner.rescue(None).await.unwrap();
        let texts = texts(&history(&it.member.group, scene.stream).await);
        assert_eq!(texts.last().unwrap(), "AFTER THE BACKUP");
    });
}

#[test]
fn a_reopening_from_a_backup_leaves_the_standby_its_newer_copy_until_that_is_dropped() {
    for is_in_circle in [false, true] {
        run(async {
            let it = Guarded::new().await;
            let (scene, standby) = (&it.scene, &it.standby);
            let stream = if is_in_circle { scene.circle(&[]).await } else { scene.stream };
            let regretted = scene.owner.send_text(stream, "REGRETTED").await.unwrap().position();
            restore_without(&it, stream).await;
            scene.owner.reopen(Some(&scene.first.hint())).await.unwrap();
            scene.owner.retract(stream, regretted).await.unwrap();
            scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
            sleep(seconds(30)).await;
            standby.crash_all();
            standby.start_all().await;
            sleep(seconds(90)).await;
            assert!(holds(standby, "AFTER THE BACKUP") && !holds(standby, "REGRETTED"));
            assert_eq!(standby.status(0).superseded_groups, [scene.owner.id()]);
            standby.server(0).drop_stopped(scene.owner.id()).await.unwrap();
            sleep(seconds(60)).await;
            assert!(!holds(standby, "AFTER THE BACKUP"));
            it.rescue().await;
        });
    }
}

#[test]
fn a_standby_that_has_no_more_than_the_backup_erases_its_copy_circles_and_all() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        scene.owner.send_text(scene.circle(&[]).await, "IN BOTH").await.unwrap();
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen(None).await.unwrap();
        sleep(seconds(90)).await;
        assert!(!holds(standby, "IN BOTH"));
    });
}

#[test]
fn a_stopped_copy_erases_what_its_successor_purges_and_can_still_go_on() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner) = (&it.scene, &it.scene.owner);
        let (circle, left) = (scene.circle(&[]).await, scene.circle(&[]).await);
        let mut regrets = Vec::new();
        for stream in [scene.stream, circle] {
            regrets.push((stream, owner.send_text(stream, "REGRETTED").await.unwrap().position()));
            owner.send_text(stream, "kept").await.unwrap();
        }
        owner.send_text(left, "IN A SPENT CIRCLE").await.unwrap();
        scene.chatter(100).await;
        sleep(seconds(2)).await;
        part(scene, &scene.first, &it.standby);
        scene.say("only here").await;
        owner.rescue(None).await.unwrap();
        scene.world.heal();
        // This one's index is that of a commit which only the stopped copy has, or beyond.
        regrets.push((scene.stream, scene.say("later").await));
        for (stream, position) in regrets {
            owner.retract(stream, position).await.unwrap();
        }
        sleep(seconds(70)).await;
        assert!(!holds(&scene.first, "REGRETTED") && holds(&scene.first, "IN A SPENT CIRCLE"));
        owner.leave(left).await.unwrap();
        sleep(seconds(400)).await;
        assert!(!holds(&scene.first, "IN A SPENT CIRCLE"));

        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        it.standby.crash_all();
        keeper.restore(&scene.first, &[0]).await;
        owner.reopen(Some(&scene.first.hint())).await.unwrap();
        assert_eq!(texts(&history(owner, scene.stream).await).last().unwrap(), "only here");
        assert_eq!(texts(&history(owner, circle).await), ["kept"]);
        scene.audit().await;
    });
}

#[test]
fn a_rescue_that_has_lost_nothing_leaves_the_old_server_no_copy() {
    run(async {
        let it = Guarded::new().await;
        it.scene.owner.send_text(it.scene.circle(&[]).await, "IN BOTH").await.unwrap();
        sleep(seconds(12)).await;
        it.rescue().await;
        it.scene.first.start_all().await;
        sleep(seconds(90)).await;
        assert!(!holds(&it.scene.first, "IN BOTH"));
    });
}
