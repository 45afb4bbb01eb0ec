//! What a lost decision had ended stays ended after the repeats, though a later one that the same
//! loss took had reversed the rest of it.

use guildhall_client::{Client, Environment, Error, Options, Status, View};
use guildhall_protocol::{Content, Keyring, Policy, Role, Setting};

use super::repeats::{Memory, repeat_all};
use crate::harness::*;

#[test]
fn a_lost_kick_and_return_that_are_repeated_leave_a_plain_member() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, owner) = (scene.member().await, &scene.owner);
        scene.circle(&[&member]).await;
        let role = Content::SetRole { user: member.id, role: Role::Moderator };
        owner.write(scene.stream, role).await.unwrap();
        let returned = async {
            owner.kick(scene.stream, member.id).await.unwrap();
            scene.join(&member).await;
            owner.resume(&View::default()).await.unwrap();
        };
        scene.losing(returned).await;
        for group in [owner, &member.group] {
            repeat_all(group).await.unwrap();
        }
        let snapshot = member.group.snapshot().await.unwrap();
        let roles = Vec::from_iter(snapshot.streams().iter().map(|it| it.member().role));
        assert_eq!(roles, [Role::Member]);
    });
}

#[test]
fn a_lost_tightening_still_hides_what_came_before_a_lost_loosening() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let set = |policy| scene.owner.set(scene.stream, Setting::History(policy));
        let strict = async {
            set(Policy::SinceJoin).await.unwrap();
            scene.say("strict").await;
            set(Policy::Full).await.unwrap();
            scene.say("open").await;
        };
        scene.losing(strict).await;
        repeat_all(&scene.owner).await.unwrap();
        assert_eq!(texts(&history(&scene.member().await.group, scene.stream).await), ["open"]);
    });
}

#[test]
fn a_lost_demotion_ends_its_links_although_a_promotion_follows() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, owner) = (scene.member().await, &scene.owner);
        let set = |role| owner.write(scene.stream, Content::SetRole { user: member.id, role });
        set(Role::Moderator).await.unwrap();
        let link = member.group.invite(&[scene.stream], seconds(9999), None).await.unwrap();
        let both = async {
            set(Role::Member).await.unwrap();
            set(Role::Moderator).await.unwrap();
        };
        scene.losing(both).await;
        repeat_all(owner).await.unwrap();
        let snapshot = member.group.snapshot().await.unwrap();
        assert_eq!(snapshot.streams()[0].member().role, Role::Moderator);
        let joined = scene.user().group.join(&link, &View::default()).await;
        assert!(joined.is_err());
    });
}

#[test]
fn an_outbox_does_not_bring_back_an_offer_that_it_withdrew() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, circle) = (scene.member().await, scene.circle(&[]).await);
        let outbox = scene.owner.outbox();
        let withdrawn = async {
            outbox.add("offer", circle, Content::Offer { user: member.id }).await.unwrap();
            outbox.add("revoke", circle, Content::Revoke { key: member.id }).await.unwrap();
            outbox.landed("revoke").await.unwrap();
        };
        scene.losing(withdrawn).await;
        repeat_all(&scene.owner).await.unwrap();
        sleep(seconds(30)).await;
        assert!(member.group.write(circle, Content::Accept).await.is_err());
    });
}

#[test]
fn a_program_that_ends_on_its_receipt_still_knows_of_a_lost_ban() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (pest, store) = (scene.member().await, Memory::of(&scene.owner));
        let ban = async { store.start(&scene.owner).await.ban(scene.stream, pest.id).await };
        scene.losing(ban).await.unwrap();
        let later = store.start(&scene.owner).await;
        assert_eq!(later.send_text(scene.stream, "later").await.err(), Some(Error::LostRemovals));
        repeat_all(&later).await.unwrap();
        assert!(pest.group.snapshot().await.is_err());
    });
}

#[test]
fn an_item_that_cannot_be_looked_for_is_not_called_lost() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let bot = scene.member().await;
        let (circle, outbox) = (scene.circle(&[&bot]).await, bot.group.outbox());
        outbox.add_text("item", circle, "saved").await.unwrap();
        outbox.landed("item").await.unwrap();
        scene.owner.kick(circle, bot.id).await.unwrap();
        scene.losing(async {}).await;
        bot.group.snapshot().await.unwrap();
        sleep(seconds(30)).await;
        assert_eq!(outbox.items()[0].status, Status::Unknown);
    });
}

#[test]
fn a_lost_ban_is_repeated_at_a_server_that_still_goes_by_its_backups_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (pest, keeper) =
            (scene.member().await, Keeper::new(&scene.world, "keeper", &scene.first));
        keeper.back_up().await.unwrap();
        sleep(seconds(3600)).await;
        let ban = Content::Ban { user: pest.id };
        scene.owner.write(scene.stream, ban).await.unwrap();
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        assert!(scene.owner.snapshot().await.unwrap().time() + 3000 < scene.wire(None).now());
        repeat_all(&scene.owner).await.unwrap();
        let sent = scene.owner.send_text(scene.stream, "this follows the ban").await;
        assert!(sent.is_ok(), "{sent:?}");
        assert!(pest.group.send_text(scene.stream, "banned").await.is_err());
    });
}

#[test]
fn a_new_key_does_not_sign_a_lost_link_of_the_old_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let environment = Environment::from(&scene.world.node("eve:0").start(None));
        let client = Client::new(Keyring::generate([1; 16]), environment, Options::default());
        let group = client.join(&scene.link, &View::default()).await.unwrap().group().clone();
        let role = Content::SetRole { user: client.user(), role: Role::Moderator };
        scene.owner.write(scene.stream, role).await.unwrap();
        let streams = [scene.stream];
        let link = scene.losing(group.invite(&streams, seconds(9999), None)).await.unwrap();
        let replaced = client.replacement(&[group]).await.unwrap();
        replaced.groups[0].send_text(scene.stream, "a new key").await.unwrap();
        repeat_all(&replaced.groups[0]).await.unwrap();
        assert!(scene.user().group.join(&link, &View::default()).await.is_err());
    });
}
