//! A group is handed away, and its old server is switched off five seconds later.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::{StreamExt, stream};
use guildhall_client::{Options, View};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    Card, Content, Frame, InviteLink, Policy, Problem, Profile, PublicKey, Request, SecretKey,
    encode_versioned,
};
use guildhall_server::Config;
use guildhall_server::peers::{PeerFrame, PeerRequest, TenureId};
use guildhall_trunk::Up;

use crate::harness::*;

/// A server that can answer nothing, and counts its calls.
#[derive(Default)]
struct Unwell(AtomicU32);

impl Handler for Unwell {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        self.0.fetch_add(1, Ordering::Relaxed);
        stream::iter([Frame::Problem(Problem::Unavailable).to_bytes()]).boxed()
    }
}

/// Someone who joins through `home` and goes away.
async fn visitor(scene: &Scene, home: &Site) -> User {
    let user = scene.resident(home).await;
    scene.join(&user).await;
    user
}

async fn retire(scene: &Scene, old: &Site, name: &str) -> Site {
    let new = scene.hand_off(name).await;
    sleep(seconds(5)).await;
    old.crash_all();
    new
}

async fn new_link(scene: &Scene) -> InviteLink {
    sleep(seconds(1)).await;
    scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap()
}

fn servers(link: &InviteLink) -> Vec<PublicKey> {
    link.hints.iter().map(|hint| hint.server).collect()
}

async fn tenure_found_by(user: &User) -> u32 {
    user.group.snapshot().await.unwrap().statement().value.tenure
}

#[test]
fn members_who_were_away_find_it_through_their_homes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let homes = [scene.home("small").await, scene.site("large").await];
        let members = [visitor(&scene, &homes[0]).await, visitor(&scene, &homes[1]).await];
        // Their trunks close, and the cards are in a checkpoint. One replica gets them by a refill.
        scene.owner.retract(scene.stream, scene.say("aside").await).await.unwrap();
        sleep(seconds(60)).await;
        scene.first.crash_all();
        scene.first.node(2).disk().wipe();
        scene.first.start_all().await;
        sleep(seconds(30)).await;
        assert!(scene.first.statuses().iter().all(|status| status.diverged_logs.is_empty()));

        // The second server never hears from these homes, and still passes their cards on.
        let second = retire(&scene, &scene.first, "second").await;
        let _third = retire(&scene, &second, "third").await;
        for member in &members {
            assert_eq!(tenure_found_by(member).await, 2);
        }
    });
}

#[test]
fn a_newcomer_with_an_old_link_finds_it_through_the_homes_that_the_link_names() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let (home, other) = (scene.home("home").await, scene.home("other").await);
        visitor(&scene, &home).await;
        scene.link = new_link(&scene).await;
        sleep(seconds(60)).await;
        let _second = retire(&scene, &scene.first, "second").await;
        for newcomer in [scene.user(), scene.resident(&other).await] {
            let session = newcomer.group.join(&scene.link, &View::default()).await.unwrap();
            assert_eq!(session.snapshot().statement().value.tenure, 1);
        }
    });
}

#[test]
fn a_home_that_was_down_is_told_when_it_returns_and_costs_few_calls_until_then() {
    for seed in 1..=8 {
        run(async {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let home = scene.home("home").await;
            let member = visitor(&scene, &home).await;
            sleep(seconds(1)).await;
            home.crash_all();
            let second = retire(&scene, &scene.first, "second").await;
            second.crash_all();
            second.start_all().await;

            let unwell = Arc::new(Unwell::default());
            home.node(0).start(Some(home.key().0));
            home.node(0).serve(unwell.clone());
            sleep(seconds(120)).await;
            let calls = unwell.0.load(Ordering::Relaxed);
            assert!((1..=20).contains(&calls), "{calls} calls");
            home.node(0).power_loss();
            home.start_all().await;
            sleep(seconds(300)).await;
            assert_eq!(tenure_found_by(&member).await, 1);
        });
    }
}

#[test]
fn a_home_that_has_moved_is_told_at_its_new_address() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = visitor(&scene, &home).await;
        sleep(seconds(2)).await;
        home.crash_all();
        let moved = Config { key: key_of("home"), ..config("moved", 1) };
        let moved = scene.site_with(moved).await;
        moved.restore(&home.back_up()).await;
        // Its trunk is opened for another group.
        let stranger = scene.resident(&moved).await;
        stranger.group.client().found(&scene.first.hint(), "Other", Policy::Full).await.unwrap();
        sleep(seconds(60)).await;

        let _second = retire(&scene, &scene.first, "second").await;
        let options = Options { home: Some(moved.hint()), ..Options::default() };
        assert_eq!(tenure_found_by(&scene.device(&member.key, options)).await, 1);
    });
}

#[test]
fn a_link_names_the_three_largest_homes_in_the_roster_that_the_authority_could_call() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut homes = Vec::new();
        for (name, count) in [("a", 1), ("b", 4), ("c", 2), ("d", 3)] {
            let (home, mut members) = (scene.home(name).await, Vec::new());
            for _ in 0..count {
                members.push(visitor(&scene, &home).await);
            }
            homes.push((home, members));
        }
        // The largest gives an address at which it cannot be called.
        let hidden = Config { addresses: vec!["nowhere:0".into()], ..config("hidden", 1) };
        let hidden = scene.site_with(hidden).await;
        let home = Some(config("hidden", 1).hint());
        for seed in 0..5 {
            let options = Options { home: home.clone(), ..Options::default() };
            let user = scene.device(&SecretKey::from_seed([seed; 32]), options);
            user.group.client().register(&seed.to_string()).await.unwrap();
            scene.join(&user).await;
        }
        let [a, b, c, d] = [0, 1, 2, 3].map(|index| homes[index].0.key());
        assert_eq!(servers(&new_link(&scene).await), [scene.first.key(), b, d, c]);

        let (leaver, mover) = (&homes[2].1[0], &homes[2].1[1]);
        scene.owner.kick(scene.stream, leaver.id).await.unwrap();
        let profile = Profile { name: "moved".into(), home: Some(hidden.key()) };
        mover.group.write(scene.stream, Content::SetProfile(profile)).await.unwrap();
        assert_eq!(servers(&new_link(&scene).await), [scene.first.key(), b, d, a]);
        let second = scene.hand_off("second").await;
        assert_eq!(servers(&new_link(&scene).await), [second.key(), b, d, a]);
    });
}

#[test]
fn a_card_is_taken_only_from_its_own_server_and_only_for_the_roster() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, outsider) = (scene.home("home").await, scene.home("outsider").await);
        visitor(&scene, &home).await;
        // The outsider's user is refused, but their home has come to know the group.
        assert!(scene.resident(&outsider).await.group.snapshot().await.is_err());
        let second = scene.hand_off("second").await;
        let card = |signer: &str, hint| {
            key_of(signer).sign(Card {
                hint,
                serial: u64::MAX,
                name: "card".into(),
                web: None,
                extensions: <_>::default(),
            })
        };
        let elsewhere = Config { key: key_of("home"), ..config("elsewhere", 1) }.hint();

        let wire = scene.wire(Some(outsider.key()));
        let is_bad = |answer: &[u8]| matches!(Frame::problem(answer), Some(Problem::BadRequest(_)));
        let anothers = Some(Box::new(card("home", elsewhere.clone())));
        let open = Up::Open { trunk: 1, card: anothers, seen: Vec::new() };
        assert!(is_bad(&wire.raw((&second, 0), Route::Trunk, encode_versioned(&open)).await));
        let tenure = TenureId { group: scene.owner.id(), number: 1 };
        let announce = async |caller, card| {
            let request = PeerRequest::Card { tenure, card };
            scene.wire(Some(caller)).raw((&second, 0), Route::Server, request.to_bytes()).await
        };
        assert!(is_bad(&announce(outsider.key(), card("home", elsewhere.clone())).await));
        assert!(is_bad(&announce(scene.first.key(), card("home", elsewhere.clone())).await));
        assert!(is_bad(&announce(home.key(), card("first", elsewhere)).await));
        let unwanted = announce(outsider.key(), card("outsider", outsider.hint())).await;
        assert_eq!(unwanted, PeerFrame::Yes.to_bytes());
        assert_eq!(new_link(&scene).await.hints, [second.hint(), home.hint()]);
    });
}

#[test]
fn a_group_that_has_come_back_from_a_retired_server_leaves_no_old_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (position, second) = (scene.say("REGRETTED").await, scene.site("second").await);
        second.crash((second.leader() + 1) % 3);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        let is_empty =
            || second.statuses().iter().all(|it| it.groups == 0 && it.unsettled.is_empty());
        within(seconds(60), "no groups and no handoffs", is_empty).await;
        second.crash_all();

        scene.owner.retract(scene.stream, position).await.unwrap();
        sleep(seconds(35)).await;
        assert_eq!(scene.first.files_with(b"REGRETTED"), []);
    });
}

#[test]
fn a_renewal_leaves_no_old_copy_while_a_replica_is_down() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, down) = (&scene.first, (scene.first.leader() + 1) % 3);
        site.crash(down);
        let position = scene.say("REGRETTED").await;
        scene.owner.hand_off(&site.hint()).await.unwrap();
        scene.owner.retract(scene.stream, position).await.unwrap();
        sleep(seconds(35)).await;
        assert_eq!(site.files_with(b"REGRETTED"), []);
    });
}

#[test]
fn a_released_copy_is_kept_if_its_target_has_passed_the_group_to_a_server_that_is_lost() {
    for is_shown in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, second) = (&scene.first, scene.site("second").await);
            scene.say("PRECIOUS").await;
            second.crash((second.leader() + 1) % 3);
            scene.owner.hand_off(&second.hint()).await.unwrap();
            site.crash_all();
            let third = scene.hand_off("third").await;
            second.start_all().await;
            sleep(seconds(45)).await;
            assert_eq!(second.files_with(b"PRECIOUS"), []);
            third.crash_all();

            if is_shown {
                second.crash_all();
            }
            site.start_all().await;
            if is_shown {
                let card = third.config.key.sign(scene.owner.card().unwrap());
                let chain = scene.owner.chain().unwrap().part(0, Some(card));
                let shown = Request::Witness { group: scene.owner.id(), chain, statement: None };
                scene.wire(None).call((site, 0), &shown).await;
            }
            sleep(seconds(60)).await;
            assert_ne!(site.files_with(b"PRECIOUS"), [], "shown the chain: {is_shown}");
            third.start_all().await;
            sleep(seconds(60)).await;
            assert_eq!(site.files_with(b"PRECIOUS"), []);
        });
    }
}
