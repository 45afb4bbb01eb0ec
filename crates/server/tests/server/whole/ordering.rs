//! Late, repeated and racing writes, and wrong clocks.

use futures::future::join_all;
use guildhall_client::{Error, View};
use guildhall_protocol::{
    Addressed, Content, Entry, Operation, Policy, Refusal, Request, Role, Setting,
};

use crate::harness::*;

const YEAR_S: i64 = 365 * 24 * 3600;

#[test]
fn requests_held_up_by_a_partition_are_judged_by_the_state_when_they_arrive() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, stream) = (scene.home("home").await, scene.stream);
        let [demoted, banned, latecomer] =
            [scene.resident(&home).await, scene.resident(&home).await, scene.resident(&home).await];
        let (mut old_hand, _) = (scene.join(&demoted).await, scene.join(&banned).await);
        scene.owner.set_role(stream, demoted.id, Role::Moderator).await.unwrap();
        for user in [&demoted, &banned, &latecomer] {
            user.group.time().await.unwrap();
            scene.first.each(|node| scene.world.cut(user.node.address(), node.address()));
        }
        scene.first.each(|node| scene.world.cut(home.node(0).address(), node.address()));

        let (view, rush) = (View::default(), [(); 20].map(|()| scene.user()));
        let (topic, message, joined, ()) = tokio::join!(
            demoted.group.set(stream, Setting::Topic("mine".into())),
            banned.group.send_text(stream, "late"),
            latecomer.group.join(&scene.link, &view),
            async {
                tokio::join!(join_all(rush.iter().map(|user| scene.join(user))), async {
                    scene.owner.set_role(stream, demoted.id, Role::Member).await.unwrap();
                    scene.owner.ban(stream, banned.id).await.unwrap();
                });
                scene.owner.revoke(stream, scene.link.invites[0].1.public()).await.unwrap();
                sleep(seconds(3)).await;
                scene.world.heal();
            }
        );
        assert_eq!(topic.err(), Some(Refusal::NotAllowed.into()));
        assert_eq!(message.err(), Some(Error::NotMember));
        assert_eq!(joined.err(), Some(Error::InviteInvalid));

        reach(&mut old_hand, stream, scene.say("the end").await).await;
        let replayed = scene.owner.audit(stream, 1, |_| {}).await.unwrap().state.roots();
        assert_eq!(old_hand.follower(stream).unwrap().tip().roots(), &replayed);
        assert_eq!(rush[0].group.snapshot().await.unwrap().streams()[0].tip().roots(), &replayed);
    });
}

#[test]
fn whatever_is_acknowledged_in_a_race_with_a_removal_verifies() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut outcomes = Vec::new();
        for head_start_ms in 0..16 {
            let user = scene.member().await;
            let (written, kicked) = tokio::join!(
                async {
                    sleep(ms(head_start_ms)).await;
                    user.group.send_text(scene.stream, "racing").await
                },
                async {
                    sleep(ms(8)).await;
                    scene.owner.kick(scene.stream, user.id).await.unwrap()
                }
            );
            match &written {
                Ok(receipt) => assert!(receipt.position() < kicked.position()),
                Err(error) => assert_eq!(*error, Error::NotMember),
            }
            outcomes.push(written.is_ok());
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
        scene.audit().await;
    });
}

#[test]
fn odd_entries_are_either_refused_or_verify_everywhere() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, owner, stream) = (scene.wire(None), key_of("owner"), scene.stream);
        let message = |content_type: &str, bytes| Content::Message {
            content_type: content_type.into(),
            body: vec![0xff; bytes].into(),
        };
        let (user, previous) = (owner.public(), guildhall_protocol::CommitId::ZERO);
        let cases = [
            (message("", 0), None),
            (message("\0\u{202e}\r\n", 60 << 10), None),
            (message("a", (60 << 10) + 1), Some(Refusal::TooLarge)),
            (message("a", 70_000), Some(Refusal::TooLarge)),
            (Content::Set(Setting::Name(String::new())), None),
            (Content::Set(Setting::Key { name: "absent".into(), value: None }), None),
            (Content::Set(Setting::RetentionS(Some(u32::MAX))), None),
            (Content::Set(Setting::RetentionS(Some(0))), Some(Refusal::Misplaced)),
            (Content::Ban { user: guildhall_protocol::PublicKey::ZERO }, None),
            (Content::Purge { ranges: vec![0..1, 1..2] }, None),
            (Content::Purge { ranges: vec![1..2, 0..1] }, Some(Refusal::Misplaced)),
            (Content::Purge { ranges: vec![0..1, 1..u64::MAX] }, Some(Refusal::NoSuchTarget)),
            (Content::Removal { user }, Some(Refusal::NoAccess)),
            (Content::Seal { position: 0, previous, server: user }, Some(Refusal::NoAccess)),
        ];
        for (content, expected) in cases {
            let request = wire.submit(vec![wire.entry(&owner, stream, content)]);
            assert_eq!(refusal(&wire.call((&scene.first, 0), &request).await), expected);
        }
        let _second = scene.hand_off("second").await;
        scene.audit().await;
        scene.member().await.group.audit(stream, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_retry_gets_the_first_receipt_after_a_failover_a_restart_a_purge_and_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let entry = scene.owner.sign(scene.stream, text("once")).await.unwrap();
        let first = scene.owner.commit(entry.clone()).await.unwrap();
        let retry = async || assert_eq!(scene.owner.commit(entry.clone()).await.unwrap(), first);
        scene.chatter(100).await;
        scene.first.crash(scene.first.leader());
        retry().await;
        scene.owner.retract(scene.stream, first.position()).await.unwrap();
        retry().await;
        // Long enough for a checkpoint, so that the index is rebuilt from withheld slots.
        sleep(seconds(20)).await;
        scene.first.crash_all();
        scene.first.start_all().await;
        retry().await;
        let _second = scene.hand_off("second").await;
        retry().await;
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["chatter"; 100]);

        sleep(seconds(120)).await;
        let late = scene.owner.commit(entry.clone()).await;
        assert!(matches!(late, Err(Error::OutcomeUnknown { .. })), "{late:?}");
    });
}

#[test]
fn copies_sent_to_all_replicas_at_once_land_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let wire = scene.wire(None);
        let entry = wire.entry(&key_of("owner"), scene.stream, text("once"));
        let request = wire.submit(vec![entry.clone(), entry]);
        let calls = scene.first.replicas().map(|at| wire.call((&scene.first, at), &request));
        let receipts: Vec<_> = join_all(calls).await.iter().flat_map(verdicts).cloned().collect();
        assert_eq!(receipts, vec![receipts[0].clone(); 6]);
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["once"]);
    });
}

#[test]
fn a_reused_salt_swallows_neither_other_content_nor_another_members_message() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (ada, ben, stream) = (scene.member().await, scene.member().await, scene.stream);
        let deadline = scene.owner.time().await.unwrap() + 60;
        for (user, body) in [(&ada, "one"), (&ada, "two"), (&ben, "two")] {
            let entry =
                Entry::sign(&user.key, scene.owner.id(), stream, [7; 16], deadline, text(body));
            user.group.commit(Addressed { stream, entry }).await.unwrap();
        }
        assert_eq!(texts(&history(&scene.owner, stream).await), ["one", "two", "two"]);
    });
}

#[test]
fn one_wrong_clock_purges_nothing_and_blocks_nobody() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let clock = scene.wire(None);
        scene.owner.set(scene.stream, Setting::RetentionS(Some(1800))).await.unwrap();
        for offset_s in [3600, -3600, YEAR_S, -YEAR_S] {
            let user = scene.user();
            user.node.set_clock_offset(offset_s);
            scene.join(&user).await;
            user.group.send_text(scene.stream, "from a wrong client").await.unwrap();

            let leader = scene.first.node(scene.first.leader());
            for offset_s in [offset_s, 0] {
                leader.set_clock_offset(offset_s);
                sleep(seconds(12)).await;
                let receipt = scene.member().await.group.send_text(scene.stream, "on time").await;
                assert!(receipt.unwrap().header().time.abs_diff(clock.now()) <= 1);
            }
        }
        assert_eq!(scene.audit().await, 0);
    });
}

#[test]
fn a_handoff_to_a_server_whose_clocks_are_behind_blocks_no_write() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let user = scene.member().await;
        let circle = scene.circle(&[&user]).await;
        let second = scene.site("second").await;
        scene.first.each(|node| node.set_clock_offset(3600));
        sleep(seconds(2)).await;
        scene.first.server(0).confirm_time(scene.wire(None).now() + 3600).await.unwrap();
        sleep(seconds(59)).await;
        let before = scene.owner.send_text(circle, "early").await.unwrap();
        assert!(before.header().time >= scene.wire(None).now() + 3599);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let after = user.group.send_text(circle, "late").await.unwrap();
        assert!(after.header().time >= before.header().time);
        scene.owner.kick(scene.stream, user.id).await.unwrap();
        scene.owner.audit(circle, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn an_entry_that_was_refused_stays_refused_when_the_state_changes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, stream) = (scene.user(), scene.stream);
        let kick = scene.owner.sign(stream, Content::Kick { user: user.id }).await.unwrap();
        let refused = Some(Refusal::NoSuchTarget.into());
        assert_eq!(scene.owner.commit(kick.clone()).await.err(), refused);

        scene.join(&user).await;
        assert_eq!(scene.owner.commit(kick).await.err(), refused);
        scene.owner.kick(stream, user.id).await.unwrap();
    });
}

#[test]
fn an_order_that_begins_a_handoff_expires_by_the_authoritys_time() {
    for offset_s in [200, YEAR_S, -YEAR_S] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (second, owner) =
                (scene.site("second").await, scene.device(&key_of("owner"), <_>::default()));
            owner.node.set_clock_offset(offset_s);
            owner.group.hand_off(&second.hint()).await.unwrap();
            let (requests, now) = (owner.tap.requests(), scene.wire(None).now());
            let asks = requests.iter().filter_map(Request::ask).map(|ask| &ask.value);
            let orders = asks
                .filter(|ask| matches!(ask.operation, Operation::HandOff { attempt: Some(_), .. }));
            let ends = Vec::from_iter(orders.map(|ask| ask.expires));
            assert!(
                !ends.is_empty() && ends.iter().all(|end| (now..=now + 120).contains(end)),
                "{now}: {ends:?}"
            );
        });
    }
}
