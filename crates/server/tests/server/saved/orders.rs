//! A late copy of a ruling, a registration or a deletion undoes no later one.

use guildhall_protocol::{Frame, Policy, Problem, Registration, Request, Unregistration};
use guildhall_server::Config;
use guildhall_server::admin::{AdminError, token_digest};

use super::full_disks::fill;
use crate::harness::*;
use crate::stage::scene_on_disks_of;

#[test]
fn a_users_late_request_neither_closes_a_new_account_nor_opens_a_closed_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire) = (&scene.first, scene.wire(None));
        let User { key, id: user, group, .. } = scene.resident(site).await;
        let (client, home, name) = (group.client(), site.key(), format!("{user:.12}"));
        let arrives_late = async |request| {
            let answer = wire.call((site, 2), &request).await;
            assert!(matches!(answer, Frame::Problem(Problem::Overtaken { .. })), "{answer:?}");
            site.status(2).accounts
        };
        client.unregister(&name).await.unwrap();
        let first = Registration { user, home, handle: name.clone(), certificate: None, place: 0 };
        assert_eq!(arrives_late(Request::Register(key.sign(first))).await, 0);
        client.register(&name).await.unwrap();
        // The replicas store a checkpoint and start from it, and then one is refilled.
        scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
        sleep(seconds(60)).await;
        site.crash_all();
        site.node(2).disk().wipe();
        site.start_all().await;
        for place in 0..2 {
            let word = Unregistration { user, home, handle: name.clone(), place };
            assert_eq!(arrives_late(Request::Unregister(key.sign(word))).await, 1);
        }
        client.unregister(&name).await.unwrap();
    });
}

#[test]
fn an_operators_late_order_undoes_no_later_one_whether_or_not_it_was_carried_out() {
    for was_carried_out in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = scene.site_with(Config { logs: 3, ..config("second", 3) }).await;
            scene.owner.hand_off(&site.hint()).await.unwrap();
            let (pest, server) = (scene.resident(&site).await, site.server(0));
            scene.join(&pest).await;
            let (users, token) = ([pest.id.to_string()], token_digest("t"));
            let admin = async || server.admin().await.unwrap();
            let places = admin().await.places();
            let earlier_orders = async || {
                let admin = admin().await.at(places.clone());
                [
                    admin.block_group("Guild", None).await.err(),
                    admin.block_users(&users, None).await.err(),
                    admin.delete_accounts(&users).await.err(),
                    admin.add_token(token, (1, 9999), "".into()).await.err(),
                ]
            };
            for _ in (0..2).filter(|_| was_carried_out) {
                assert_eq!(earlier_orders().await, [const { None }; 4]);
            }
            pest.group.client().register(&format!("{:.12}", pest.id)).await.unwrap();
            admin().await.block_group("Guild", Some("abuse".into())).await.unwrap();
            admin().await.block_users(&users, Some("spam".into())).await.unwrap();
            admin().await.add_token(token, (1, 9999), "".into()).await.unwrap();
            admin().await.revoke_token(&token.to_string()).await.unwrap();

            assert_eq!(earlier_orders().await, [const { Some(AdminError::Overtaken) }; 4]);
            let row = admin().await.account(users[0].clone()).await.unwrap();
            assert!(row.handle.is_some() && row.blocked_since.is_some());
            assert!(admin().await.revoke_token(&token.to_string()).await.is_err());
            assert!(scene.owner.send_text(scene.stream, "blocked").await.is_err());
            admin().await.block_group("Guild", None).await.unwrap();
            assert!(pest.group.send_text(scene.stream, "blocked").await.is_err());
        });
    }
}

#[test]
fn a_closing_that_finds_no_account_shuts_out_an_earlier_registration() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire, key) = (&scene.first, scene.wire(None), key_of("late"));
        let (user, home) = (key.public(), site.key());
        let word = Unregistration { user, home, handle: "late".into(), place: 0 };
        assert_eq!(wire.call((site, 0), &Request::Unregister(key.sign(word))).await, Frame::Done);
        let first = Registration { user, home, handle: "late".into(), certificate: None, place: 0 };
        wire.call((site, 0), &Request::Register(key.sign(first))).await;
        assert!(site.status(0).accounts == 0, "a late registration has opened the account");
    });
}

#[test]
fn a_repeated_registration_on_a_full_disk_shuts_out_an_earlier_closing() {
    run(async {
        let scene = scene_on_disks_of(32).await;
        let (site, wire) = (&scene.first, scene.wire(None));
        let User { key, id: user, group, .. } = scene.resident(site).await;
        fill(&scene.owner, scene.stream, 4).await;
        assert!(site.statuses().iter().all(|status| status.disk.is_full));
        let handle = format!("{user:.12}");
        group.client().register(&handle).await.unwrap();
        let word = Unregistration { user, home: site.key(), handle, place: 1 };
        wire.call((site, 0), &Request::Unregister(key.sign(word))).await;
        assert_eq!(site.status(0).accounts, 1);
    });
}
