//! A join is small, lands once, and needs nobody but the authority.

use guildhall_client::{Error, View};
use guildhall_protocol::{Content, InviteTerms, Policy, Profile};

use crate::harness::*;

/// Admits members until there are `members`.
async fn grow(scene: &Scene, members: u64) {
    let (wire, invite) = (scene.wire(None), &scene.link.invites[0].1);
    let present = scene.owner.snapshot().await.unwrap().streams()[0].tip().roots().members;
    for crowd in (present..members).collect::<Vec<_>>().chunks(256) {
        let join = |number: &u64| {
            let (key, profile) = (key_of(&format!("crowd-{number}")), Profile::default());
            let content = Content::join(wire.group, scene.stream, invite, key.public(), profile);
            wire.entry(&key, scene.stream, content)
        };
        let verdicts = scene.owner.submit(crowd.iter().map(join).collect()).await.unwrap();
        assert!(verdicts.results().iter().all(Result::is_ok));
    }
}

#[test]
fn a_join_costs_about_the_same_in_a_group_a_hundred_times_the_size() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut costs = Vec::new();
        for members in [600, 6000, 60_000] {
            grow(&scene, members).await;
            let counts = scene.member().await.group.counts();
            assert_eq!(counts.round_trips, 2);
            costs.push(counts.received_bytes);
        }
        println!("bytes received: {costs:?}");
        assert!(costs[2] < costs[0] * 11 / 10 && costs[2] < 24 << 10);
    });
}

#[test]
fn a_join_that_is_cut_off_again_and_again_commits_once_at_its_first_floor() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (user, floor) = (scene.user(), scene.say("before").await + 1);
        scene.world.set_delay(ms(20), ms(40));
        user.tap.cut_after([0, 2, 4, 100, 500]);
        let (session, _) = tokio::join!(scene.join(&user), async {
            sleep(ms(300)).await;
            scene.chatter(5).await
        });
        assert_eq!(user.tap.cuts_left(), 0);
        assert_eq!(session.snapshot().streams()[0].member().floor, floor);
        let joins = history(&scene.owner, scene.stream).await;
        let own = joins.iter().filter(|commit| commit.entry().unwrap().author == user.id);
        assert_eq!(own.count(), 1);

        let reinstalled = scene.device(&user.key, <_>::default());
        let snapshot = reinstalled.group.snapshot().await.unwrap();
        assert_eq!(snapshot.streams()[0].member().floor, floor);
        assert_eq!(scene.user().group.snapshot().await.err(), Some(Error::NotMember));
    });
}

#[test]
fn a_join_does_not_wait_for_other_members_homes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (mut homes, mut sessions) = (Vec::new(), Vec::new());
        for name in ["ash", "birch", "cedar", "damson"] {
            let home = scene.home(name).await;
            let user = scene.resident(&home).await;
            sessions.push(scene.join(&user).await);
            user.group.send_text(scene.stream, name).await.unwrap();
            homes.push(home);
        }
        homes.iter().for_each(|home| home.node(0).pause());
        let newcomer = scene.resident(&scene.home("new").await).await;
        let began = Instant::now();
        let mut session = newcomer.group.join(&scene.link, &View::default()).await.unwrap();
        assert!(began.elapsed() < ms(40), "{:?}", began.elapsed());
        let screen = delivered(&catch_up(&mut session).await, scene.stream);
        assert_eq!(texts(&screen), ["ash", "birch", "cedar", "damson"]);
    });
}

#[test]
fn an_invite_works_while_any_source_leads_to_the_authority() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (inviters, bystanders) = (scene.home("inviters").await, scene.home("others").await);
        let inviter = scene.resident(&inviters).await;
        scene.join(&inviter).await;
        let role = guildhall_protocol::Role::Moderator;
        scene.owner.set_role(scene.stream, inviter.id, role).await.unwrap();
        let link = inviter.group.invite(&[scene.stream], HOUR, None).await.unwrap();
        let _second = scene.hand_off("second").await;
        let _bystander = scene.join(&scene.resident(&bystanders).await).await;

        let view = View::default();
        let join = async |user: User| user.group.client().join(&link, &view).await.map(drop);
        inviters.crash_all();
        assert_eq!(join(scene.user()).await, Ok(()));
        scene.first.crash_all();
        assert_eq!(join(scene.resident(&bystanders).await).await, Ok(()));

        let began = Instant::now();
        assert!(matches!(join(scene.user()).await, Err(Error::Unreachable { .. })));
        assert!(began.elapsed() < seconds(3));
        scene.owner.revoke(scene.stream, link.invites[0].1.public()).await.unwrap();
        assert_eq!(join(scene.resident(&bystanders).await).await, Err(Error::InviteInvalid));
    });
}

#[test]
fn an_invite_that_is_published_again_has_all_its_uses() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circle, view) = (scene.circle(&[]).await, View::default());
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, Some(1)).await.unwrap();
        scene.member().await.group.join(&link, &view).await.unwrap();
        let terms = InviteTerms { expires: scene.owner.time().await.unwrap() + 60, uses: Some(1) };
        for (stream, secret) in &link.invites {
            let invite = Content::Invite { key: secret.public(), terms };
            scene.owner.write(*stream, invite).await.unwrap();
        }
        scene.user().group.join(&link, &view).await.unwrap();
        assert!(scene.user().group.join(&link, &view).await.is_err());
    });
}
