//! What a link shows before a join.

use guildhall_protocol::{Admission, Operation, Policy, Role, Rule, Setting};

use super::*;

async fn shown(user: &User, link: &InviteLink) -> Result<(String, String, u64), Error> {
    user.group.client().preview(link).await.map(|it| (it.name, it.topic, it.members))
}

fn guild(topic: &str, members: u64) -> Result<(String, String, u64), Error> {
    Ok(("Guild".into(), topic.into(), members))
}

#[test]
fn a_link_shows_the_name_the_topic_and_the_size_only_while_the_owner_allows_it() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (moe, visitor) =
            (scene.member().await, scene.resident(&scene.home("home").await).await);
        let allow = async |group: &guildhall_client::Group, is_on| {
            group.write(scene.stream, Rule::Previewed(is_on).into()).await.map(drop)
        };
        scene.owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        assert_eq!(allow(&moe.group, true).await, refused(Refusal::NotAllowed));
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::NoPreview));
        allow(&scene.owner, true).await.unwrap();
        let topic = moe.group.set(scene.stream, Setting::Topic("Knights".into())).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, guild("Knights", 2));
        assert_eq!(scene.owner.member(scene.stream, visitor.id).await, Ok(None));

        scene.member().await;
        let _last = scene
            .through_restarts_and_copies(async |after| {
                assert_eq!(shown(&scene.user(), &scene.link).await, guild("Knights", 3), "{after}");
            })
            .await;
        moe.group.retract(scene.stream, topic.position()).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, guild("", 3));
        allow(&scene.owner, false).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::NoPreview));
    });
}

#[test]
fn a_preview_is_refused_as_a_join_would_be_and_holds_no_other_setting() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (visitor, owner, key) = (scene.user(), &scene.owner, scene.link.invites[0].1.public());
        owner.write(scene.stream, Rule::Previewed(true).into()).await.unwrap();
        let secret = Setting::Key { name: "webhook".into(), value: Some("members only".into()) };
        owner.set(scene.stream, secret).await.unwrap();

        let (wire, door) = (scene.wire(None), (owner.id(), scene.stream, visitor.id));
        let ask = async |it| {
            wire.call((&scene.first, 0), &wire.ask(&visitor.key, Operation::Preview(it))).await
        };
        let own = Admission::sign(&scene.link.invites[0].1, door, None);
        let answer = ask(own).await.to_bytes();
        assert!(contains(&answer, b"Guild") && !contains(&answer, b"webhook"));
        let others = Admission::sign(&scene.link.invites[0].1, (door.0, door.1, key), None);
        for wrong in [others, Admission { pass: Some(wire.now() + 60), ..own }] {
            assert_eq!(refusal(&ask(wrong).await), Some(Refusal::InviteInvalid));
        }

        let to_circle = owner.invite(&[scene.circle(&[]).await], HOUR, None).await.unwrap();
        assert_eq!(shown(&visitor, &to_circle).await, refused(Refusal::InviteInvalid));
        let pass = |until| scene.link.pass_for(visitor.id, until).unwrap();
        assert_eq!(shown(&visitor, &pass(wire.now() + 60)).await, guild("", 1));
        assert_eq!(shown(&visitor, &pass(wire.now() - 5)).await, refused(Refusal::PassInvalid));
        owner.pause_invite(scene.stream, key, true).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::InvitePaused));
        owner.write(scene.stream, Rule::Locked(true).into()).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::Locked));
        owner.ban(scene.stream, visitor.id).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::Banned));
        owner.revoke(scene.stream, key).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, refused(Refusal::InviteInvalid));
    });
}

#[test]
fn a_link_that_is_used_up_in_a_circle_or_over_its_rate_shows_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, member) = (scene.circle(&[]).await, scene.member().await);
        scene.owner.write(scene.stream, Rule::Previewed(true).into()).await.unwrap();
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, Some(1)).await.unwrap();
        let visitor = scene.user();
        assert_eq!(shown(&visitor, &link).await, guild("", 2));
        enter(&member, &link).await.unwrap();
        assert_eq!(shown(&visitor, &link).await, refused(Refusal::InviteInvalid));

        scene.owner.rate_invite(scene.stream, scene.link.doors()[0].1, Some(1)).await.unwrap();
        assert_eq!(shown(&visitor, &scene.link).await, guild("", 2));
        scene.member().await;
        let busy = shown(&visitor, &scene.link).await;
        assert!(matches!(busy, Err(Error::Refused(Refusal::InviteBusy(1..=60)))), "{busy:?}");
        assert_eq!(shown(&member, &scene.link).await, guild("", 3));
        sleep(seconds(61)).await;
        assert_eq!(shown(&visitor, &scene.link).await, guild("", 3));
    });
}

#[test]
fn a_blocked_group_shows_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.owner.write(scene.stream, Rule::Previewed(true).into()).await.unwrap();
        let server = scene.first.server(0);
        server.admin().await.unwrap().block_group("Guild", Some("why".into())).await.unwrap();
        let preview = shown(&scene.user(), &scene.link).await;
        assert!(matches!(preview, Err(Error::Blocked { .. })), "K2146: {preview:?}");
    });
}
