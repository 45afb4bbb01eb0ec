//! A pass admits one key, once, until its deadline.

use guildhall_protocol::limits::PASS_S_MAX;
use guildhall_protocol::{Pass, Policy, Rule, Time};

use super::*;

impl Scene {
    async fn pass(&self, user: &User, lifetime_s: Time) -> InviteLink {
        let until = self.owner.time().await.unwrap() + lifetime_s;
        // As it would travel.
        self.link.pass_for(user.id, until).unwrap().to_string().parse().unwrap()
    }
}

#[test]
fn a_pass_admits_once_whatever_becomes_of_the_server() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ada = scene.resident(&scene.home("home").await).await;
        let pass = scene.pass(&ada, 3000).await;
        assert!(pass.invites.is_empty() && pass.pass_for(ada.id, Time::MAX).is_none());
        enter(&ada, &pass).await.unwrap();
        enter(&ada, &pass).await.expect("to join again is harmless");
        scene.owner.kick(scene.stream, ada.id).await.unwrap();
        let _last = scene
            .through_restarts_and_copies(async |after| {
                assert_eq!(enter(&ada, &pass).await, refused(Refusal::PassInvalid), "{after}");
            })
            .await;
        enter(&ada, &scene.pass(&ada, 60).await).await.unwrap();
        scene.audit().await;
    });
}

#[test]
fn a_pass_admits_no_other_key_and_nobody_late() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [ada, ben] = [scene.user(), scene.user()];
        let link = scene.pass(&ada, 10).await;
        let pass = link.pass.clone().unwrap();
        let changed = |pass| InviteLink { pass: Some(pass), ..link.clone() };
        assert_eq!(enter(&ben, &link).await, refused(Refusal::PassInvalid));
        let taken = changed(Pass { user: ben.id, ..pass.clone() });
        assert_eq!(enter(&ben, &taken).await, refused(Refusal::BadSignature));

        sleep(seconds(12)).await;
        assert_eq!(enter(&ada, &link).await, refused(Refusal::PassInvalid));
        let stretched = changed(Pass { until: pass.until + 3600, ..pass.clone() });
        assert_eq!(enter(&ada, &stretched).await, refused(Refusal::BadSignature));
        let bare = link.admissions(ada.id).unwrap()[0].1.join(<_>::default());
        assert_eq!(
            ada.group.write(scene.stream, bare).await.map(drop),
            refused(Refusal::BadSignature)
        );
        let far = scene.pass(&ada, PASS_S_MAX + 600).await;
        assert_eq!(enter(&ada, &far).await, refused(Refusal::PassInvalid));
        enter(&ada, &scene.pass(&ada, PASS_S_MAX).await).await.unwrap();
    });
}

#[test]
fn a_pass_goes_by_the_authoritys_clock_and_not_its_holders() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for offset_s in [-7200, 7200] {
            let [early, late] = [scene.user(), scene.user()];
            let passes = [scene.pass(&early, 30).await, scene.pass(&late, 30).await];
            [&early, &late].iter().for_each(|user| user.node.set_clock_offset(offset_s));
            enter(&early, &passes[0]).await.unwrap();
            sleep(seconds(40)).await;
            enter(&early, &passes[0]).await.expect("a member's join is harmless");
            assert_eq!(enter(&late, &passes[1]).await, refused(Refusal::PassInvalid));
        }
    });
}

#[test]
fn a_pass_covers_its_links_circles_and_ends_with_the_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, [ada, ben]) = (scene.circle(&[]).await, [scene.user(), scene.user()]);
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, None).await.unwrap();
        let until = scene.owner.time().await.unwrap() + 600;
        let [adas, bens] = [&ada, &ben].map(|it| link.pass_for(it.id, until).unwrap());
        enter(&ada, &adas).await.unwrap();
        ada.group.send_text(circle, "in").await.unwrap();
        scene.owner.kick(circle, ada.id).await.unwrap();
        assert!(
            ada.group
                .join(&adas, &View::default())
                .await
                .unwrap()
                .snapshot()
                .stream(circle)
                .is_none()
        );
        scene.owner.revoke(scene.stream, link.doors()[0].1).await.unwrap();
        assert_eq!(enter(&ben, &bens).await, refused(Refusal::InviteInvalid));
        scene.owner.audit(circle, 1, |_| {}).await.unwrap();
    });
}

/// The part of `link` that is for `stream`.
fn part(link: &InviteLink, stream: guildhall_protocol::StreamId) -> InviteLink {
    let mut part = link.clone();
    part.pass.as_mut().unwrap().proofs.retain(|it| it.stream == stream);
    part
}

#[test]
fn a_pass_that_let_a_member_into_a_circle_does_not_bring_them_back_to_the_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, ada, ben) =
            (scene.circle(&[]).await, scene.member().await, scene.member().await);
        scene.owner.write(scene.stream, Rule::Previewed(true).into()).await.unwrap();
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, None).await.unwrap();
        let until = scene.owner.time().await.unwrap() + 3000;
        let [adas, bens] = [&ada, &ben].map(|it| link.pass_for(it.id, until).unwrap());
        enter(&ada, &adas).await.unwrap();
        enter(&ben, &part(&bens, circle)).await.unwrap();
        for user in [&ada, &ben] {
            user.group.send_text(circle, "in").await.unwrap();
            scene.owner.kick(scene.stream, user.id).await.unwrap();
        }
        let _last = scene
            .through_restarts_and_copies(async |after| {
                for (user, pass) in [(&ada, &adas), (&ben, &bens)] {
                    assert_eq!(enter(user, pass).await, refused(Refusal::PassInvalid), "{after}");
                    let preview = user.group.client().preview(pass).await.map(drop);
                    assert_eq!(preview, refused(Refusal::PassInvalid), "{after}");
                }
            })
            .await;
        enter(&ada, &link.pass_for(ada.id, until + 1).unwrap()).await.unwrap();
        ada.group.send_text(circle, "by a new pass").await.unwrap();
    });
}

#[test]
fn a_pass_enters_its_circles_during_one_stay_and_none_that_it_found_its_user_in() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ada = scene.member().await;
        let (old, new) = (scene.circle(&[&ada]).await, scene.circle(&[]).await);
        let link = scene.owner.invite(&[scene.stream, old, new], HOUR, None).await.unwrap();
        let until = scene.owner.time().await.unwrap() + 3000;
        let is_in = async |user: &User, circle| {
            scene.owner.member(circle, user.id).await.unwrap().is_some()
        };

        let adas = link.pass_for(ada.id, until).unwrap();
        enter(&ada, &adas).await.unwrap();
        scene.owner.kick(old, ada.id).await.unwrap();
        enter(&ada, &adas).await.unwrap();
        assert_eq!([is_in(&ada, old).await, is_in(&ada, new).await], [false, true]);

        let ben = scene.user();
        let bens = link.pass_for(ben.id, until).unwrap();
        enter(&ben, &part(&bens, scene.stream)).await.unwrap();
        enter(&ben, &part(&bens, new)).await.unwrap();
        assert!(is_in(&ben, new).await);
        scene.owner.kick(scene.stream, ben.id).await.unwrap();
        enter(&ben, &scene.link).await.unwrap();
        enter(&ben, &bens).await.unwrap();
        assert_eq!([is_in(&ben, old).await, is_in(&ben, new).await], [false, false]);
    });
}

#[test]
fn a_pass_whose_join_is_lost_admits_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [ada, ben] = [scene.user(), scene.user()];
        let passes = [scene.pass(&ada, 3000).await, scene.pass(&ben, 3000).await];
        scene
            .losing(async {
                (enter(&ada, &passes[0]).await.unwrap(), enter(&ben, &passes[1]).await.unwrap())
            })
            .await;
        enter(&ada, &passes[0]).await.unwrap();
        crate::saved::repeats::repeat_all(&ben.group).await.unwrap();
        for (user, pass) in [&ada, &ben].into_iter().zip(&passes) {
            user.group.leave(scene.stream).await.unwrap();
            assert_eq!(enter(user, pass).await, refused(Refusal::PassInvalid));
        }
        scene.audit().await;
    });
}

#[test]
fn a_pass_that_may_have_ended_during_a_stop_neither_admits_nor_shows_a_preview() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let previewed = guildhall_protocol::Rule::Previewed(true);
        scene.owner.write(scene.stream, previewed.into()).await.unwrap();
        let link = scene.owner.invite(&[scene.stream], 72 * HOUR, None).await.unwrap();
        let (ada, now) = (scene.user(), scene.owner.time().await.unwrap());
        let [short, long] = [600, 36_000].map(|it| link.pass_for(ada.id, now + it).unwrap());
        crate::stage::boot_with_clocks(&scene.first, 7200).await;
        assert!(ada.group.client().preview(&short).await.is_err(), "K1860: the preview is shown");
        assert!(enter(&ada, &short).await.is_err(), "K1860: the pass admits");
        ada.group.client().preview(&long).await.unwrap();
        enter(&ada, &long).await.unwrap();
    });
}

#[test]
fn a_lost_join_is_repeated_by_its_pass_for_as_long_as_that_lasts() {
    for (lifetime_s, expected) in
        [(3000, Ok(())), (250, Ok(())), (100, refused(Refusal::PassInvalid))]
    {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let ada = scene.user();
            let pass = scene.pass(&ada, lifetime_s).await;
            scene.losing(enter(&ada, &pass)).await.unwrap();
            sleep(seconds(200)).await;
            assert_eq!(crate::saved::repeats::repeat_all(&ada.group).await, expected);
            assert_eq!(ada.group.snapshot().await.is_ok(), expected.is_ok());
        });
    }
}
