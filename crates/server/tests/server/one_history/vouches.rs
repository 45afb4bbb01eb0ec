//! Hints' vouches come with an answer, so a join asks none of them.

use std::sync::Arc;

use guildhall_client::{Event, Options, View};
use guildhall_protocol::verify::AuthorCheck;
use guildhall_protocol::{Claim, Frame, InviteLink, Policy, PublicKey, Request};

use crate::harness::*;

/// A group with members at three homes, and a link that names them.
async fn with_witnesses() -> (Scene, [Site; 3], InviteLink) {
    let scene = Scene::new(Policy::Full).await;
    let homes = [scene.home("one").await, scene.site("two").await, scene.home("three").await];
    for home in &homes {
        scene.join(&scene.resident(home).await).await;
    }
    sleep(seconds(5)).await;
    let link = scene.owner.invite(&[scene.stream], 24 * HOUR, None).await.unwrap();
    assert_eq!(link.hints.len(), 4);
    (scene, homes, link)
}

/// The requests that a join by `link` makes, and the servers that it calls.
async fn cost_of_join(
    scene: &Scene,
    user: &User,
    link: &InviteLink,
    others: &[&Site],
) -> [usize; 2] {
    let before = user.tap.requests().len();
    user.group.client().join(link, &View::default()).await.unwrap();
    let called =
        others.iter().copied().chain([&scene.first]).filter(|it| user.tap.has_called(it.key()));
    [user.tap.requests().len() - before, called.count()]
}

#[test]
fn a_join_is_one_request_through_a_home_and_two_direct_however_long_the_group_has_been_quiet() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        let sites = Vec::from_iter(&homes);
        // Each replica of the authority gets some of them, at all points of the witnesses' period.
        for quiet_ms in [0, 600_000, 700, 700, 700, 700, 700, 31_000] {
            sleep(ms(quiet_ms)).await;
            for home in &homes[..2] {
                let resident = scene.resident(home).await;
                assert_eq!(cost_of_join(&scene, &resident, &link, &sites).await, [1, 1]);
            }
            // The first request brings the chain, on the same connection.
            assert_eq!(cost_of_join(&scene, &scene.user(), &link, &sites).await, [2, 1]);
        }
    });
}

#[test]
fn a_crowds_vouches_cross_the_trunk_once_and_every_joiner_gets_them() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        let (meter, sites) = (scene.first.meter(), Vec::from_iter(&homes));
        for _ in 0..40 {
            let resident = scene.resident(&homes[0]).await;
            assert_eq!(cost_of_join(&scene, &resident, &link, &sites).await, [1, 1]);
        }
        let frames = meter.frames_to(homes[0].key());
        let answers = frames.iter().filter(|(called, ..)| called.is_open());
        let (stapled, all) = answers.fold((0, 0), |(stapled, all), (.., frame)| {
            (stapled + usize::from(contains(frame, &homes[2].key().0)), all + 1)
        });
        assert!(all >= 40 && (1..=4).contains(&stapled), "{stapled} of {all}");
    });
}

#[test]
fn an_old_links_former_server_vouches_for_a_user_whose_home_is_the_authority() {
    for is_home in [true, false] {
        run(async {
            let (scene, homes, link) = with_witnesses().await;
            // Each of the others has more members, so the first server is not among the largest.
            let second = scene.site("second").await;
            let former = is_home.then_some(&scene.first);
            for site in homes.iter().chain([&second, &second]).chain(former) {
                scene.join(&scene.resident(site).await).await;
            }
            scene.owner.hand_off(&second.hint()).await.unwrap();
            for quiet_s in [0, 12, 12, 600] {
                sleep(seconds(quiet_s)).await;
                let (user, sites) = (scene.resident(&second).await, Vec::from_iter(&homes));
                assert_eq!(cost_of_join(&scene, &user, &link, &sites).await, [1, 0]);
            }
        });
    }
}

#[test]
fn no_join_asks_a_hint_around_a_switch() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        scene.world.set_delay(ms(20), ms(21));
        let (second, mut residents) = (scene.site("second").await, Vec::new());
        for _ in 0..150 {
            residents.push(scene.resident(&homes[0]).await);
        }
        let joins = residents.iter().enumerate().map(async |(number, user)| {
            sleep(ms(100) * number as u32).await;
            let session = user.group.client().join(&link, &View::default()).await.unwrap();
            let requests = &user.tap.requests()[1..];
            assert!(
                matches!(requests, [Request::ViaHome { .. }]),
                "join {number}: {:?}",
                requests.last()
            );
            session.snapshot().statement().value.tenure
        });
        let hint = second.hint();
        let (tenures, handed) =
            tokio::join!(futures::future::join_all(joins), scene.owner.hand_off(&hint));
        handed.unwrap();
        // Those under the new tenure go on for longer than a vouch from before it lasts.
        assert_eq!((tenures[0], tenures[40]), (0, 1));
    });
}

/// K590
#[test]
fn no_join_at_the_targets_own_home_asks_the_source_although_its_link_does_not_name_that() {
    run(async {
        let (scene, _homes, mut link) = with_witnesses().await;
        link.hints.retain(|hint| hint.server != scene.first.key());
        let (second, mut residents) = (scene.site("second").await, Vec::new());
        scene.join(&scene.resident(&second).await).await;
        for _ in 0..150 {
            residents.push(scene.resident(&second).await);
        }
        scene.world.set_delay(ms(20), ms(21));
        let joins = residents.iter().zip(0..).map(async |(user, number)| {
            sleep(ms(30) * number).await;
            let session = user.group.client().join(&link, &View::default()).await.unwrap();
            assert!(!user.tap.has_called(scene.first.key()), "join {number}");
            session.snapshot().statement().value.tenure
        });
        let hint = second.hint();
        let (tenures, handed) =
            tokio::join!(futures::future::join_all(joins), scene.owner.hand_off(&hint));
        handed.unwrap();
        assert_eq!((tenures[0], tenures[149]), (0, 1));
    });
}

#[test]
fn a_hint_is_asked_if_its_vouch_is_old_if_the_users_clock_is_wrong_or_if_the_user_takes_none() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        let sites = Vec::from_iter(&homes);
        for offset_s in [-15, 15] {
            let user = scene.user();
            user.node.set_clock_offset(offset_s);
            assert_eq!(cost_of_join(&scene, &user, &link, &sites).await, [5, 4]);
        }
        let wary = scene.device(&key_of("wary"), Options { vouches: false, ..Options::default() });
        assert_eq!(cost_of_join(&scene, &wary, &link, &sites).await, [5, 4]);

        scene.first.each(|node| scene.world.cut(node.address(), homes[2].node(0).address()));
        sleep(seconds(10)).await;
        let user = scene.user();
        assert_eq!(cost_of_join(&scene, &user, &link, &sites).await, [3, 2]);
        assert!(user.tap.has_called(homes[2].key()));
    });
}

#[test]
fn a_replica_that_restarts_and_a_new_leader_have_vouches_within_a_period() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        for replica in scene.first.replicas() {
            scene.first.crash(replica);
            sleep(seconds(12)).await;
            scene.first.start_all().await;
            sleep(seconds(4)).await;
            for _ in 0..6 {
                let cost =
                    cost_of_join(&scene, &scene.user(), &link, &Vec::from_iter(&homes)).await;
                assert_eq!(cost, [2, 1]);
            }
        }
    });
}

#[test]
fn a_witness_that_comes_back_vouches_again_within_a_period() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        homes[2].crash_all();
        sleep(seconds(50)).await;
        homes[2].start_all().await;
        sleep(seconds(4)).await;
        let resident = scene.resident(&homes[0]).await;
        assert_eq!(cost_of_join(&scene, &resident, &link, &Vec::from_iter(&homes)).await, [1, 1]);
    });
}

#[test]
fn a_reader_checks_vouches_itself_however_it_checks_authors() {
    #[derive(Default)]
    struct Signers(parking_lot::Mutex<Vec<PublicKey>>);
    impl AuthorCheck for Signers {
        fn check(&self, claims: &[Claim]) -> bool {
            self.0.lock().extend(claims.iter().map(|claim| claim.key));
            Claim::all_hold(claims)
        }
    }
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        let signers = Arc::<Signers>::default();
        let user =
            scene.device(&key_of("new"), Options { authors: signers.clone(), ..<_>::default() });
        assert_eq!(cost_of_join(&scene, &user, &link, &Vec::from_iter(&homes)).await, [2, 1]);
        let signers = signers.0.lock();
        assert!(!signers.is_empty() && homes.iter().all(|home| !signers.contains(&home.key())));
    });
}

#[test]
fn a_witness_is_called_once_in_three_seconds_for_any_number_of_groups_and_whatever_their_use() {
    run(async {
        let (scene, homes, _) = with_witnesses().await;
        let resident = scene.resident(&homes[0]).await;
        for number in 0..20 {
            let (client, name) = (resident.group.client(), format!("Group {number}"));
            client.found(&scene.first.hint(), &name, Policy::Full).await.unwrap();
        }
        let circle = scene.circle(&[]).await;
        sleep(seconds(60)).await;
        let mut costs = Vec::new();
        for is_used in [false, true] {
            let (meter, began) = (homes[0].meter(), Instant::now());
            for _ in 0..60 {
                if is_used {
                    scene.owner.send_text(circle, "hidden").await.unwrap();
                }
                sleep(seconds(1)).await;
            }
            let calls = meter.calls(|it| it.at < began + seconds(60) && it.caller.is_some());
            assert!(calls.iter().all(Called::is_poll));
            assert!((19..=20).contains(&calls.len()), "{} calls", calls.len());
            costs.push(
                meter.bytes_since(began, Called::is_poll) / meter.calls(Called::is_poll).len(),
            );
        }
        assert!(costs[0] == costs[1] && costs[0] < 512, "{costs:?}");
    });
}

#[test]
fn a_newcomer_whom_a_former_authority_takes_in_on_its_last_vouches_hears_within_seconds() {
    run(async {
        let (scene, homes, link) = with_witnesses().await;
        let newcomer = scene.user();
        let mut session = newcomer.group.client().join(&link, &View::default()).await.unwrap();
        assert!(homes.iter().all(|home| !newcomer.tap.has_called(home.key())));
        let began = Instant::now();
        // It goes on serving this tail, and says nothing of what the witnesses are told.
        scene.first.settle().await;
        let before = scene.first.back_up();
        let deaf = |site: &Site| {
            scene.first.each(|from| site.each(|to| scene.world.cut(from.address(), to.address())));
        };
        scene.first.each(|node| scene.world.cut(node.address(), newcomer.node.address()));
        let second = scene.hand_off("second").await;
        homes.iter().chain([&second]).for_each(deaf);
        scene.first.restore_as_liar(&before).await;
        scene.world.heal();
        homes.iter().chain([&second]).for_each(deaf);
        assert!(began.elapsed() < seconds(9), "the set-up has outlasted the vouches");
        while !matches!(session.next().await.unwrap(), Some(Event::Handoff(_))) {}
        assert!((10..12).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

#[test]
fn an_authority_that_has_lost_a_handoff_hears_of_it_once_a_witness_no_longer_vouches_for_it() {
    run(async {
        let (scene, homes, _) = with_witnesses().await;
        let before = scene.first.back_up();
        let second = scene.hand_off("second").await;
        sleep(seconds(5)).await;
        homes.iter().for_each(|home| home.each(|node| scene.world.isolate(node.address())));
        // Its successor would tell it too.
        crate::stage::part(&scene, &scene.first, &second);
        scene.first.restore(&before).await;
        sleep(seconds(600)).await;
        let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
        let records = async || match scene.wire(None).call((&scene.first, 0), &request).await {
            Frame::Chain(part) => part.records.len(),
            other => panic!("{other:?}"),
        };
        assert_eq!(records().await, 1);
        scene.world.heal();
        sleep(seconds(75)).await;
        assert_eq!(records().await, 2);
    });
}
