//! A dormant circle waits 30 days that have really passed, whatever the time does meanwhile.

use guildhall_protocol::{Content, Policy, Role, StreamId};

use crate::harness::*;
use crate::stage::{DAY_S, boot_with_clocks, leap};

/// A member with a circle of their own, and a moderator.
struct Cast {
    member: User,
    circle: StreamId,
    moderator: User,
}

impl Cast {
    async fn of(scene: &Scene) -> Self {
        let (member, moderator) = (scene.member().await, scene.member().await);
        scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
        let circle = member.group.create_circle("notes", Policy::Full).await.unwrap();
        member.group.send_text(circle, "PRECIOUS").await.unwrap();
        sleep(seconds(3)).await;
        Self { member, circle, moderator }
    }

    async fn kick(&self, scene: &Scene) {
        let kick = Content::Kick { user: self.member.id };
        self.moderator.group.write(scene.stream, kick).await.unwrap();
        sleep(seconds(3)).await;
    }

    async fn assert_return(&self, scene: &Scene) {
        sleep(seconds(120)).await;
        let link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        self.member.group.join(&link, &<_>::default()).await.unwrap();
        assert_eq!(self.member.group.snapshot().await.unwrap().streams().len(), 2, "it is gone");
        assert_eq!(texts(&history(&self.member.group, self.circle).await), ["PRECIOUS"]);
    }
}

async fn confirm(scene: &Scene, days: i64) {
    let today = scene.wire(None).now() + (days * DAY_S) as u32;
    scene.first.server(0).confirm_time(today).await.unwrap();
}

#[test]
fn a_kick_before_the_time_is_confirmed_counts_from_the_confirmation() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let cast = Cast::of(&scene).await;
        boot_with_clocks(&scene.first, 35 * DAY_S).await;
        cast.kick(&scene).await;
        confirm(&scene, 35).await;
        cast.assert_return(&scene).await;
    });
}

#[test]
fn only_a_leap_that_the_operator_confirms_ends_the_wait() {
    for is_confirmed in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let cast = Cast::of(&scene).await;
            cast.kick(&scene).await;
            boot_with_clocks(&scene.first, 25 * DAY_S).await;
            confirm(&scene, 25).await;
            boot_with_clocks(&scene.first, 31 * DAY_S).await;
            leap(&scene.first).await;
            if is_confirmed {
                confirm(&scene, 31).await;
                sleep(seconds(120)).await;
                assert_eq!(scene.first.files_with(b"PRECIOUS"), []);
            } else {
                cast.assert_return(&scene).await;
            }
        });
    }
}

#[test]
fn only_a_leap_that_the_operator_confirms_ends_an_heirs_wait() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (cast, heir) = (Cast::of(&scene).await, scene.member().await);
        let link = cast.member.group.invite(&[cast.circle], HOUR, None).await.unwrap();
        heir.group.join(&link, &<_>::default()).await.unwrap();
        cast.kick(&scene).await;
        boot_with_clocks(&scene.first, 31 * DAY_S).await;
        leap(&scene.first).await;
        let erase = async || {
            heir.group.snapshot().await.unwrap();
            heir.group.set(cast.circle, guildhall_protocol::Setting::RetentionS(Some(60))).await
        };
        assert!(erase().await.is_err(), "a witness's word has ended the wait");
        confirm(&scene, 31).await;
        erase().await.unwrap();
    });
}
