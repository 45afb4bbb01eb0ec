//! Purges of names, in the log and in a refill.

use guildhall_client::Error;
use guildhall_protocol::{Content, Policy, Refusal, Role, Setting};

use super::one;
use crate::harness::*;
use crate::stage::*;

#[test]
fn a_replica_that_was_refilled_while_a_topic_was_purged_can_catch_up_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, stream) = (&scene.first, scene.stream);
        write_mb(&scene, stream, 5).await;
        let topic = scene.owner.set(stream, Setting::Topic("TOPIC".into())).await;
        let topic = topic.unwrap().position();
        scene.trim().await;
        site.crash(2);
        site.node(2).disk().wipe();
        let owner = scene.through(site, 0);
        owner.snapshot().await.unwrap();
        scene.world.set_uplink(&[site.node(2).address()], link_of(8_000_000));
        site.start(2).await;
        sleep(ms(1500)).await;
        owner.purge(stream, one(topic..topic + 1)).await.unwrap();
        assert!(!site.status(2).serving);
        site.settle().await;

        owner.set(stream, Setting::RetentionS(Some(200))).await.unwrap();
        scene.trim().await;
        site.crash(2);
        sleep(seconds(300)).await;
        site.start_all().await;
    });
}

#[test]
fn no_moderator_purges_the_name_that_a_group_was_founded_with_while_it_is_in_use() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, stream) = (scene.member().await, scene.stream);
        let promotion = Content::SetRole { user: moderator.id, role: Role::Moderator };
        scene.owner.write(stream, promotion).await.unwrap();
        let purged = moderator.group.purge(stream, vec![0..1, 2..3]).await;
        assert_eq!(purged, Err(Error::Refused(Refusal::NotAllowed)));
        moderator.group.purge(stream, one(0..3)).await.unwrap();
        assert_eq!(scene.owner.snapshot().await.unwrap().streams()[0].settings().name, "Guild");

        scene.owner.set(stream, Setting::Name("Renamed".into())).await.unwrap();
        moderator.group.purge(stream, one(0..1)).await.unwrap();
        assert!(history(&scene.owner, stream).await[0].entry().unwrap().is_stripped());
    });
}

#[test]
fn no_purge_leaves_an_application_key_unsaid() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (rude, stream, owner) = (scene.member().await, scene.stream, &scene.owner);
        let key = |name: &str| Setting::Key { name: name.into(), value: Some("text".into()) };
        owner.set(stream, Setting::KeysOpen(true)).await.unwrap();
        let position = rude.group.set(stream, key("abuse")).await.unwrap().position();
        for author in [&rude.group, owner] {
            author.set(stream, key("mended")).await.unwrap();
        }
        let purged = owner.purge(stream, one(position..position + 1)).await;
        assert_eq!(purged, Err(Error::NotPurged { position }));
        let cleared = owner.clear_authors(stream, &[rude.id].into(), 0).await.unwrap();
        assert_eq!(cleared.lasting, [(stream, position), (stream, position + 1)]);
        assert!(owner.snapshot().await.unwrap().streams()[0].settings().keys.keys().eq(["mended"]));
    });
}

#[test]
fn an_owners_purge_of_the_first_position_leaves_the_groups_name() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let purge = || scene.owner.purge(scene.stream, Vec::from_iter(Some(0..1)));
        assert_eq!(purge().await.map(drop), Err(guildhall_protocol::Refusal::NotAllowed.into()));
        assert_ne!(scene.owner.snapshot().await.unwrap().streams()[0].settings().name, "");
        scene
            .owner
            .set(scene.stream, guildhall_protocol::Setting::Name("New".into()))
            .await
            .unwrap();
        purge().await.unwrap();
    });
}
