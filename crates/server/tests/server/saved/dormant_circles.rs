//! In a guarded group a moderator's kick destroys no circle.

use guildhall_client::{Error, Event, View};
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Content, Policy, Refusal, Role, Rule, Setting};

use crate::harness::*;
use crate::stage::{DAY_S, boot_with_clocks};

const EMPTY_CIRCLES_GO: Duration = seconds(DEADLINE_S_MAX as u64 + 60);

#[test]
fn a_circle_waits_out_of_reach_for_the_member_whom_a_moderator_kicked() {
    for via_home in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, thief) = (scene.home("home").await, scene.member().await);
            scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
            let member = if via_home { scene.resident(&home).await } else { scene.user() };
            let mut session = scene.join(&member).await;
            let circle = member.group.create_circle("notes", Policy::SinceJoin).await.unwrap();
            let link = member.group.invite(&[circle], HOUR, None).await.unwrap();
            let said = member.group.send_text(circle, "kept").await.unwrap().position();
            reach(&mut session, circle, said).await;
            sleep(seconds(1)).await;

            thief.group.write(scene.stream, Content::Kick { user: member.id }).await.unwrap();
            until(&mut session, |it| matches!(it, Event::StreamRemoved(id) if *id == circle)).await;
            drop(session);
            assert!(member.group.send_text(circle, "outside").await.is_err());
            assert!(member.group.audit(circle, 1, |_| ()).await.is_err());
            let _ = thief.group.join(&link, &View::default()).await;
            assert_eq!(thief.group.snapshot().await.unwrap().streams().len(), 1);

            sleep(EMPTY_CIRCLES_GO).await;
            scene.first.crash_all();
            scene.first.start_all().await;
            scene.hand_off("second").await;
            let mut session = scene.join(&member).await;
            let back = member.group.send_text(circle, "back").await.unwrap().position();
            assert_eq!(
                texts(&delivered(&reach(&mut session, circle, back).await, circle)),
                ["back"]
            );
            // An audit needs a floor of 0.
            member.group.audit(circle, 1, |_| ()).await.unwrap();
            member.group.leave(circle).await.unwrap();
        });
    }
}

#[test]
fn only_the_owner_s_ban_erases_a_dormant_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, raider) = (scene.member().await, scene.member().await);
        scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
        let circle = raider.group.create_circle("den", Policy::Full).await.unwrap();
        raider.group.send_text(circle, "FLEETING").await.unwrap();
        for content in [Content::Kick { user: raider.id }, Content::Ban { user: raider.id }] {
            moderator.group.write(scene.stream, content).await.unwrap();
        }
        sleep(EMPTY_CIRCLES_GO).await;
        assert_ne!(scene.first.files_with(b"FLEETING"), []);
        scene.owner.ban(scene.stream, raider.id).await.unwrap();
        sleep(EMPTY_CIRCLES_GO).await;
        assert_eq!(scene.first.files_with(b"FLEETING"), []);
    });
}

#[test]
fn a_moderator_cannot_inherit_a_circle_by_kicking_its_owner() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (thief, member) = (scene.member().await, scene.member().await);
        scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
        let circle = member.group.create_circle("team", Policy::Full).await.unwrap();
        let link = member.group.invite(&[circle], HOUR, None).await.unwrap();
        thief.group.join(&link, &View::default()).await.unwrap();
        let kick = || thief.group.write(scene.stream, Content::Kick { user: member.id });
        assert!(matches!(kick().await, Err(Error::Refused(Refusal::Guarded))));
        thief.group.leave(circle).await.unwrap();
        kick().await.unwrap();
    });
}

#[test]
fn a_moderators_kick_gives_nobody_the_right_to_erase_a_circle_for_thirty_days() {
    for is_named in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (thief, member, heir) =
                (scene.member().await, scene.member().await, scene.member().await);
            scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
            let circle = member.group.create_circle("team", Policy::Full).await.unwrap();
            let old = member.group.send_text(circle, "PRECIOUS").await.unwrap().position();
            let link = member.group.invite(&[circle], HOUR, None).await.unwrap();
            heir.group.join(&link, &View::default()).await.unwrap();
            if is_named {
                member.group.write(circle, Rule::Heir(Some(heir.id)).into()).await.unwrap();
            }
            thief.group.write(scene.stream, Content::Kick { user: member.id }).await.unwrap();
            let second = scene.hand_off("second").await;
            let wait_until = async |days| {
                boot_with_clocks(&second, days * DAY_S).await;
                let today = scene.wire(None).now() + (days * DAY_S) as u32;
                second.server(0).confirm_time(today).await.unwrap();
                sleep(seconds(10)).await;
                heir.group.snapshot().await.unwrap();
            };
            let purge = async |start| {
                heir.group.purge(circle, Vec::from_iter(Some(start..start + 1))).await.map(drop)
            };
            let erasures = async || {
                let retention = heir.group.set(circle, Setting::RetentionS(Some(60))).await;
                [retention.map(drop), purge(old).await]
            };
            wait_until(29).await;
            purge(heir.group.send_text(circle, "spam").await.unwrap().position()).await.unwrap();
            if !is_named {
                assert_eq!(erasures().await, [(); 2].map(|()| Err(Refusal::Inherited.into())));
                assert_eq!(texts(&history(&heir.group, circle).await), ["PRECIOUS"]);
                wait_until(31).await;
            }
            assert_eq!(erasures().await, [Ok(()), Ok(())]);
        });
    }
}
