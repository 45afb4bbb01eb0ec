//! Rules where replicas, or circles, must not differ.

use guildhall_client::Error;
use guildhall_protocol::{Content, Policy, Profile, Refusal, Rule, StreamId};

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
