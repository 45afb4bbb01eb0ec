//! An operator's blocks, where replicas lag, fronts stand between, or a handoff is under way.

use guildhall_client::{Error, Session};
use guildhall_protocol::{Blocked, Frame, Policy, Problem};
use guildhall_server::admin::{AdminError, token_digest};

use crate::harness::*;

async fn end_of(session: &mut Session) -> Blocked {
    loop {
        match timeout(seconds(20), session.next()).await.expect("the session goes on") {
            Ok(event) => assert!(!format!("{event:?}").contains("secret")),
            Err(Error::Blocked { block, .. }) => return block.what,
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn a_block_ends_tails_by_every_way() {
    for what in [Blocked::Group, Blocked::User] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (home, fronts) =
                (scene.home("home").await, Fronts::new(&scene, &scene.first, 1).await);
            let options =
                guildhall_client::Options { home: Some(fronts.hint.clone()), ..<_>::default() };
            let near = scene.device(&key_of("near"), options);
            near.group.client().register("near").await.unwrap();
            let users = [
                scene.user(),
                scene.resident(&home).await,
                scene.resident(&scene.first).await,
                near,
            ];
            let mut sessions =
                futures::future::join_all(users.iter().map(|it| scene.join(it))).await;
            let mut neighbour = scene.join(&scene.resident(&home).await).await;
            let (server, reason) = (scene.first.server(1), Some(String::new()));
            let admin = server.admin().await.unwrap();
            if what == Blocked::Group {
                admin.block_group("Guild", reason).await.unwrap();
            } else {
                admin
                    .block_users(&users.each_ref().map(|it| it.id.to_string()), reason)
                    .await
                    .unwrap();
                sleep(ms(200)).await;
                reach(&mut neighbour, scene.stream, scene.say("secret").await).await;
            }
            for session in &mut sessions {
                assert_eq!(end_of(session).await, what);
            }
        });
    }
}

#[test]
fn a_replica_that_has_missed_a_block_takes_no_write_and_answers_no_read() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (pest, wire, site) = (scene.member().await, scene.wire(None), &scene.first);
        let late = site.node(2);
        (0..2).for_each(|it| scene.world.cut(late.address(), site.node(it).address()));
        sleep(seconds(2)).await;
        let server = site.server(0);
        server
            .admin()
            .await
            .unwrap()
            .block_users(&[pest.id.to_string()], Some(String::new()))
            .await
            .unwrap();
        scene.world.heal();
        let write = wire.submit(vec![wire.entry(&pest.key, scene.stream, text("late"))]);
        let read = wire.ask(&pest.key, open(Vec::new(), None));
        let answers = futures::join!(wire.call((site, 2), &write), wire.call((site, 2), &read));
        for answer in [answers.0, answers.1] {
            assert!(
                matches!(answer, Frame::Problem(Problem::Blocked(_) | Problem::Unavailable)),
                "{answer:?}"
            );
        }
        sleep(seconds(5)).await;
        assert!(texts(&history(&scene.owner, scene.stream).await).is_empty());
    });
}

#[test]
fn a_group_is_not_deleted_in_the_middle_of_its_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, server) = (scene.site("second").await, scene.first.server(0));
        let admin = server.admin().await.unwrap();
        admin.block_group("Guild", Some(String::new())).await.unwrap();
        let (owner, hint) = (scene.owner.clone(), target.hint());
        let handoff = tokio::spawn(async move { owner.hand_off(&hint).await });
        within(seconds(5), "the copy begins", || scene.first.is_in_phase("sending a copy")).await;
        assert_eq!(admin.delete_group("Guild", false).await, Err(AdminError::InHandoff));
        handoff.await.unwrap().unwrap();
        scene.say("it goes on").await;
    });
}

#[test]
fn a_token_admits_no_more_than_its_uses_at_once_and_nobody_once_it_has_expired() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let server = scene.first.server(0);
        for token in ["raced", "late"] {
            server
                .admin()
                .await
                .unwrap()
                .add_token(token_digest(token), (3, 60), String::new())
                .await
                .unwrap();
        }
        let register = async |number: u32, token| {
            let options =
                guildhall_client::Options { home: Some(scene.first.hint()), ..<_>::default() };
            let user = scene.device(&key_of(&number.to_string()), options);
            user.group.client().register_with_token(&number.to_string(), token).await
        };
        let raced = futures::future::join_all((0..12).map(|it| register(it, "raced"))).await;
        assert_eq!(raced.iter().filter(|it| it.is_ok()).count(), 3);
        sleep(seconds(62)).await;
        let late = register(12, "late").await;
        assert!(matches!(late, Err(Error::Declined { problem: Problem::BadToken, .. })));
    });
}

#[test]
fn a_full_server_still_deletes_the_group_that_has_filled_it() {
    run(async {
        let scene = crate::stage::scene_on_disks_of(4).await;
        while scene.owner.send_text(scene.stream, &"x".repeat(30_000)).await.is_ok() {}
        assert!(scene.first.statuses().iter().any(|it| it.disk.is_full));
        let server = scene.first.server(0);
        let admin = server.admin().await.unwrap();
        admin.block_group("Guild", Some(String::new())).await.unwrap();
        admin.delete_group("Guild", false).await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(scene.first.files_with(&[b'x'; 100]), []);
        crate::bounded::growth::other_group(&scene).await;
    });
}
