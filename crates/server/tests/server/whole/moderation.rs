//! Rules where replicas, or circles, must not differ.

use guildhall_client::Error;
use guildhall_protocol::{Content, Policy, Profile, Refusal, Role, Rule, StreamId};

use crate::harness::*;

#[test]
fn a_replica_that_is_refilled_or_restarted_counts_a_post_that_has_been_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, member, stream) = (&scene.first, scene.member().await, scene.stream);
        scene.owner.write(stream, Rule::SlowS(3600).into()).await.unwrap();
        site.settle().await;
        site.crash(2);
        let post = member.group.send_text(stream, "once").await.unwrap().position();
        member.group.retract(stream, post).await.unwrap();
        sleep(seconds(60)).await;
        site.start(2).await;
        within(seconds(60), "the refill", || site.status(2).serving).await;
        site.crash(1);
        site.start(1).await;
        site.settle().await;

        let again = member.group.send_text(stream, "twice").await;
        assert!(matches!(again, Err(Error::Refused(Refusal::SlowMode(_)))), "{again:?}");
        for replica in site.replicas() {
            let commits = history(&scene.through(site, replica), stream).await;
            assert_eq!(commits.len() as u64, post + 2, "replica {replica}");
        }
    });
}

#[test]
fn no_rule_tells_an_outsider_that_a_circle_exists() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [former, outsider] = [scene.member().await, scene.member().await];
        let (owner, circle) = (&scene.owner, scene.circle(&[]).await);
        let link = owner.invite(&[circle], HOUR, None).await.unwrap();
        let (invite, key) = (&link.invites[0].1, link.invites[0].1.public());
        owner.rate_invite(circle, key, Some(1)).await.unwrap();
        former.group.join(&link, &<_>::default()).await.unwrap();
        let own = former.group.sign(circle, text("mine")).await.unwrap();
        let position = former.group.commit(own.clone()).await.unwrap().position();
        former.group.leave(circle).await.unwrap();

        for (stream, rule) in [
            (circle, Rule::ReadOnly(true).into()),
            (circle, Content::PauseInvite { key, is_paused: true }),
            (scene.stream, Rule::Locked(true).into()),
            (scene.stream, Rule::Closed(true).into()),
        ] {
            owner.write(stream, rule).await.unwrap();
            for User { group, .. } in [&former, &outsider] {
                let answers = async |stream| {
                    let user = group.client().user();
                    let join = Content::join(group.id(), stream, invite, user, Profile::default());
                    let retraction =
                        Content::Retract { position, salt_hash: own.entry.salt_hash() };
                    let mut errors = vec![group.retract_all(stream).await.unwrap_err()];
                    for content in [join, text("knock"), retraction] {
                        errors.push(group.write(stream, content).await.unwrap_err());
                    }
                    errors
                };
                assert_eq!(answers(circle).await, answers(StreamId([9; 32])).await);
            }
        }
    });
}

#[test]
fn a_lockdown_holds_in_every_stream_for_all_but_the_groups_moderators_also_after_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [moderator, raider] = [scene.member().await, scene.member().await];
        scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
        let (shared, group) = (scene.circle(&[&moderator, &raider]).await, &raider.group);
        let own = group.create_circle("den", Policy::Full).await.unwrap();
        let channel = scene.owner.create_channel("general", Policy::Full).await.unwrap();
        let lock =
            async |is_on| moderator.group.write(scene.stream, Rule::Locked(is_on).into()).await;
        assert_eq!(
            group.write(own, Rule::Locked(true).into()).await.map(drop),
            Err(Refusal::Misplaced.into())
        );
        lock(true).await.unwrap();
        let _second = scene.hand_off("second").await;

        let locked = Err(Refusal::Locked.into());
        for stream in [scene.stream, shared, own, channel] {
            assert_eq!(group.send_text(stream, "spam").await.map(drop), locked);
        }
        assert_eq!(group.create_circle("more", Policy::Full).await.map(drop), locked);
        assert_eq!(group.write(own, Content::Offer { user: moderator.id }).await.map(drop), locked);
        assert_eq!(
            group.write(scene.stream, Content::SetName("spam".into())).await.map(drop),
            locked
        );
        assert_eq!(scene.user().group.join(&scene.link, &<_>::default()).await.map(drop), locked);
        moderator.group.send_text(shared, "hold on").await.unwrap();
        moderator.group.send_text(channel, "hold on").await.unwrap();
        group.leave(shared).await.unwrap();

        lock(false).await.unwrap();
        group.send_text(own, "sorry").await.unwrap();
        scene.audit().await;
    });
}
