//! Rates, which no root covers, so that two servers may count differently.

use guildhall_protocol::{Content, Policy, Rule, Setting};

use super::one;
use crate::harness::*;
use crate::saved::standbys::Guarded;

#[test]
fn a_purge_of_what_is_recent_never_counts_as_old() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (owner, heir) = (&scene.owner, scene.member().await);
        let circle = scene.circle(&[&heir]).await;
        let last = scene.repeat(circle, "fresh", 1300).await;
        let purge = |range| Content::Purge { ranges: one(range) };
        let all_land = async |contents: Vec<Content>| {
            let mut entries = Vec::new();
            for content in contents {
                entries.push(owner.sign(circle, content).await.unwrap());
            }
            owner.submit(entries).await.unwrap().results().iter().for_each(|it| _ = it.unwrap());
        };
        // They are still the owner when these arrive.
        let passing = Content::PassOwnership { user: heir.id, record: None };
        all_land(vec![passing, purge(10..610), purge(610..1210)]).await;
        // And what these cite is not there yet.
        let purges = vec![purge(last + 4..last + 204); 6];
        all_land([vec![text("fresh"); 200], purges].concat()).await;
    });
}

#[test]
fn a_standby_takes_a_post_that_only_it_would_have_held_back() {
    run(async {
        let it = Guarded::new().await;
        let (scene, member, stream) = (&it.scene, &it.member.group, it.scene.stream);
        scene.owner.set(stream, Setting::Rule(Rule::SlowS(3600))).await.unwrap();
        let first = member.send_text(stream, "first").await.unwrap().position();
        sleep(seconds(2)).await;
        member.retract(stream, first).await.unwrap();
        let third = scene.hand_off("third").await;
        member.send_text(stream, "second").await.unwrap();
        sleep(seconds(20)).await;

        third.crash_all();
        scene.owner.rescue(None).await.unwrap();
        assert_eq!(texts(&history(&scene.owner, stream).await).last().unwrap(), "second");
        // An auditor counts from the second post, and so must the standby.
        let refused = member.send_text(stream, "third").await.unwrap_err();
        assert!(matches!(refused, guildhall_client::Error::Refused(_)), "{refused}");
        scene.audit().await;
    });
}
