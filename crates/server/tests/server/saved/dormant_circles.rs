//! In a guarded group a moderator's kick destroys no circle.

use guildhall_client::{Error, Event, View};
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Content, Policy, Refusal, Role};

use crate::harness::*;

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
