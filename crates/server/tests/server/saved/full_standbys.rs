//! What reaches a standby apart from the commits that it folds: purges, and waits.

use guildhall_protocol::{Content, Role, Rule, Setting};

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_standby_with_no_room_for_a_second_copy_takes_purges_after_a_burst() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(64).await;
        let secret = scene.say("SECRET").await;
        sleep(seconds(2)).await;
        part(&scene, &scene.first, &standby);
        sleep(seconds(60)).await;
        scene.repeat(scene.stream, &"x".repeat(50_000), 1000).await;
        scene.owner.retract(scene.stream, secret).await.unwrap();
        scene.world.heal();
        sleep(seconds(180)).await;
        assert_eq!(standby.files_with(b"SECRET"), []);
    });
}

#[test]
fn a_full_standby_follows_a_retention_that_is_set_afterwards() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(40).await;
        scene.say("SECRET").await;
        for _ in 0..35 {
            sleep(seconds(1)).await;
            scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
        }
        scene.owner.set(scene.stream, Setting::RetentionS(Some(10))).await.unwrap();
        sleep(seconds(240)).await;
        assert_eq!(scene.first.files_with(b"SECRET"), []);
        assert_eq!(standby.files_with(b"SECRET"), []);
    });
}

#[test]
fn the_wait_after_a_message_that_the_standby_never_had_outlasts_a_rescue() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        let home = scene.home("home").await;
        let (user, stream) = (scene.resident(&home).await, scene.stream);
        scene.join(&user).await;
        scene.owner.write(stream, Rule::SlowS(3600).into()).await.unwrap();
        standby.crash_all();
        let first = user.group.send_text(stream, "one").await.unwrap().position();
        user.group.retract(stream, first).await.unwrap();
        standby.start_all().await;
        sleep(seconds(60)).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
        assert!(user.group.send_text(stream, "two").await.is_err(), "the post is saved");
    });
}

#[test]
fn a_full_standby_takes_the_purge_of_a_moderator_who_has_joined_since() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(40).await;
        let secret = scene.say("SECRET").await;
        for _ in 0..35 {
            sleep(seconds(1)).await;
            scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
        }
        let user = scene.member().await;
        let role = Content::SetRole { user: user.id, role: Role::Moderator };
        scene.owner.write(scene.stream, role).await.unwrap();
        user.group.purge(scene.stream, Vec::from_iter(Some(secret..secret + 1))).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(standby.files_with(b"SECRET"), []);
    });
}

/// K2655
#[test]
fn a_standby_that_is_down_to_its_reserve_takes_the_owners_rescue() {
    run(async {
        let (scene, standby) = scene_with_standby_of(32).await;
        let _witness = crate::one_history::starts::add_witness(&scene, "home").await;
        sleep(seconds(30)).await;
        crate::reachable::moves::fill(&standby).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
    });
}
