//! An invite that is the group's own.

use guildhall_client::{Group, Options};
use guildhall_protocol::{Keyring, Policy, Role};

use super::*;

/// The owner's group under her next key.
async fn replace_key(scene: &Scene) -> Group {
    let keys = Keyring::from(key_of("owner")).with_recovery([1; 16]).unwrap();
    let device = scene.device(&key_of("owner"), Options::default());
    let group = device.group.client().with_keys(keys.replacement(0).unwrap()).invited(&scene.link);
    group.send_text(scene.stream, "under my new key").await.unwrap();
    group
}

#[test]
fn a_lasting_link_outlasts_a_change_of_the_owners_key_and_no_other_does() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let lasting = scene.owner.lasting_invite(HOUR, None).await.unwrap();
        let owner = replace_key(&scene).await;
        assert_eq!(enter(&scene.user(), &scene.link).await, refused(Refusal::InviteInvalid));
        enter(&scene.user(), &lasting).await.unwrap();

        let [old, kept] = [&scene.link, &lasting].map(|it| it.doors()[0].1);
        assert_eq!(
            scene.owner.keep_invite(old, true).await.map(drop),
            refused(Refusal::WrongKey(1))
        );
        owner.keep_invite(old, true).await.unwrap();
        enter(&scene.user(), &scene.link).await.unwrap();
        owner.keep_invite(kept, false).await.unwrap();
        assert_eq!(enter(&scene.user(), &lasting).await, refused(Refusal::InviteInvalid));
        owner.audit(scene.stream, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn only_the_owner_keeps_an_invite_which_then_outlasts_its_maker_until_a_moderator_stops_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [moe, max] = [scene.member().await, scene.member().await];
        for user in [&moe, &max] {
            scene.owner.set_role(scene.stream, user.id, Role::Moderator).await.unwrap();
        }
        assert_eq!(
            moe.group.lasting_invite(HOUR, None).await.map(drop),
            refused(Refusal::NotAllowed)
        );
        let link = moe.group.invite(&[scene.stream], HOUR, None).await.unwrap();
        let key = link.doors()[0].1;
        assert_eq!(moe.group.keep_invite(key, true).await.map(drop), refused(Refusal::NotAllowed));
        scene.owner.keep_invite(key, true).await.unwrap();
        moe.group.leave(scene.stream).await.unwrap();
        let _last = scene
            .through_restarts_and_copies(async |after| {
                enter(&scene.user(), &link).await.expect(after)
            })
            .await;
        max.group.pause_invite(scene.stream, key, true).await.unwrap();
        assert_eq!(enter(&scene.user(), &link).await, refused(Refusal::InvitePaused));
        max.group.pause_invite(scene.stream, key, false).await.unwrap();
        enter(&scene.user(), &link).await.unwrap();
        max.group.revoke(scene.stream, key).await.unwrap();
        assert_eq!(enter(&scene.user(), &link).await, refused(Refusal::InviteInvalid));
    });
}

#[test]
fn a_lost_lasting_link_is_repeated_under_the_owners_next_key() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let lasting = scene.losing(scene.owner.lasting_invite(HOUR, None)).await.unwrap();
        let owner = replace_key(&scene).await.client().restore(scene.owner.state());
        crate::saved::repeats::repeat_all(&owner).await.unwrap();
        enter(&scene.user(), &lasting).await.unwrap();
    });
}
