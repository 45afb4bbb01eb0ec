//! Whatever has befallen a home, it hears where its users' groups have gone.

use futures::{StreamExt, stream};
use guildhall_client::{Group, Options, View};
use guildhall_host::Route;
use guildhall_protocol::{
    Card, Content, Entry, Frame, GroupId, Hint, Policy, Problem, Profile, Request, encode_versioned,
};
use guildhall_server::Config;
use guildhall_trunk::Up;

use crate::harness::*;
use crate::moves::{fill, make_room, restored, retire, small_home};

/// Someone who joins through `home`, and stays away until its trunk has closed. The owner's client
/// cannot call that home, so only an authority can tell it of a handoff.
async fn visitor(scene: &Scene, home: &Site, user: User) -> User {
    home.alter(|called, response| match called.request() {
        Some(Request::Endorse(_)) => stream::empty().boxed(),
        _ => response,
    });
    scene.join(&user).await;
    sleep(seconds(120)).await;
    user
}

async fn assert_finds_the_group(scene: &Scene, user: &User, home: &Site) {
    let (_device, group) = restored(scene, user, Some(home));
    group.send_text(scene.stream, "back").await.unwrap();
}

async fn records_at(scene: &Scene, home: &Site, group: &Group) -> usize {
    let request = Request::Chain { group: group.id(), known: 0, last: None };
    match scene.wire(None).call((home, 0), &request).await {
        Frame::Chain(part) => part.records.len(),
        _ => 0,
    }
}

/// A backup of `home`, started at other addresses for long enough to greet the authorities.
async fn twin(scene: &Scene, home: &Site, name: &str) -> Site {
    let twin = scene.site_with(Config { key: key_of("home"), ..config(name, 1) }).await;
    twin.restore(&home.back_up()).await;
    sleep(seconds(30)).await;
    twin
}

#[test]
fn a_home_whose_replicas_were_slow_to_file_the_chain_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        home.alter(|called, response| match called.request() {
            Some(Request::ViaHome { .. } | Request::Lookup(_)) => response,
            _ => stream::iter([Frame::Problem(Problem::UnknownGroup).to_bytes()]).boxed(),
        });
        scene.join(&member).await;
        sleep(seconds(2)).await;
        home.alter(|_, response| response);
        sleep(seconds(120)).await;
        let _second = retire(&scene).await;
        assert_finds_the_group(&scene, &member, &home).await;
    });
}

#[test]
fn a_home_that_was_full_at_the_join_and_has_restarted_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = small_home(&scene).await;
        let member = scene.resident(&home).await;
        fill(&home).await;
        let member = visitor(&scene, &home, member).await;
        home.crash_all();
        make_room(&home);
        home.start_all().await;
        let _second = retire(&scene).await;
        assert_finds_the_group(&scene, &member, &home).await;
    });
}

#[test]
fn a_home_that_is_put_back_to_before_the_join_is_told() {
    for is_after_the_handoff in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let member = scene.resident(&home).await;
            let backup = home.back_up();
            // The backup lacks their accounts.
            for _ in 0..5 {
                scene.join(&scene.resident(&home).await).await;
            }
            let member = visitor(&scene, &home, member).await;
            if !is_after_the_handoff {
                home.restore(&backup).await;
            }
            let _second = retire(&scene).await;
            if is_after_the_handoff {
                home.restore(&backup).await;
                sleep(seconds(300)).await;
            }
            assert_finds_the_group(&scene, &member, &home).await;
        });
    }
}

#[test]
fn a_home_takes_a_new_group_only_on_its_own_users_signature_for_that_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire) = (scene.home("home").await, scene.wire(None));
        let (user, stranger) = (scene.resident(&home).await, scene.user());
        let signed = |author: &User, group: GroupId| {
            let profile = Profile { name: "ada".into(), home: Some(home.key()) };
            let join = Content::join(group, group.stream(), &key_of("invite"), author.id, profile);
            Entry::sign(&author.key, group, group.stream(), [0; 16], 0, join)
        };
        let (group, unknown) = (wire.group, Frame::Problem(Problem::UnknownGroup));
        for (join, answer, records) in [
            (signed(&stranger, group), &unknown, 0),
            (Entry { author: user.id, ..signed(&stranger, group) }, &unknown, 0),
            (signed(&user, GroupId([7; 32])), &unknown, 0),
            (signed(&user, group), &Frame::Done, 1),
        ] {
            let chain = scene.owner.chain().unwrap().part(0, None);
            let request = Request::Introduce { group, chain, joins: vec![join] };
            assert_eq!(wire.call((&home, 0), &request).await, *answer);
            assert_eq!(records_at(&scene, &home, &scene.owner).await, records);
        }
    });
}

#[test]
fn groups_that_a_home_refuses_cost_few_calls_and_delay_no_other() {
    run(async {
        const REFUSED: usize = 40;
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        visitor(&scene, &home, scene.resident(&home).await).await;
        let backup = home.back_up();
        let (lost, founder) =
            (scene.resident(&home).await, scene.device(&key_of("founder"), Options::default()));
        let mut groups = Vec::new();
        for _ in 0..REFUSED {
            let client = founder.group.client();
            let group = client.found(&scene.first.hint(), "Other", Policy::Full).await.unwrap();
            let link = group.invite(&[group.id().stream()], HOUR, None).await.unwrap();
            lost.group.client().join(&link, &View::default()).await.unwrap();
            groups.push(group);
        }
        home.restore(&backup).await;
        for group in &groups {
            group.hand_off(&second.hint()).await.unwrap();
        }
        sleep(seconds(900)).await;
        let meter = home.meter();
        sleep(seconds(900)).await;
        let calls = meter.calls(|_| true).len();
        assert!((1..=400).contains(&calls), "{calls} calls");

        visitor(&scene, &home, scene.user()).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(seconds(1)).await;
        assert_eq!(records_at(&scene, &home, &scene.owner).await, 2);

        lost.group.client().register("again").await.unwrap();
        sleep(seconds(305)).await;
        for group in &groups {
            assert_eq!(records_at(&scene, &home, group).await, 2);
        }
    });
}

#[test]
fn a_trunks_card_outlasts_another_trunk_of_the_same_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let client = scene.resident(&home).await.group.client().clone();
        let lobby = client.found(&scene.first.hint(), "Lobby", Policy::Full).await.unwrap();
        let _tail = lobby.resume(&View::default()).await.unwrap();
        let card = Card { hint: home.hint(), serial: 1, name: "home".into(), web: None };
        let card = Some(Box::new(key_of("home").sign(card)));
        let open = encode_versioned(&Up::Open { trunk: 1, card, seen: Vec::new() });
        for replica in scene.first.replicas() {
            let sibling = scene.wire(Some(home.key()));
            sibling.raw((&scene.first, replica), Route::Trunk, open.clone()).await;
        }
        sleep(seconds(5)).await;

        let member = visitor(&scene, &home, scene.resident(&home).await).await;
        let _second = retire(&scene).await;
        assert_finds_the_group(&scene, &member, &home).await;
    });
}

#[test]
fn trials_of_a_homes_backup_do_not_take_its_place() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = visitor(&scene, &home, scene.resident(&home).await).await;
        for trial in 0..6 {
            twin(&scene, &home, &format!("trial-{trial}")).await.crash_all();
        }
        let link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        let leads_home = |hint: &Hint| hint.addresses.contains(&home.config.addresses[0]);
        assert!(link.hints.iter().any(leads_home));
        // The cards are in a checkpoint.
        scene.owner.retract(scene.stream, scene.say("aside").await).await.unwrap();
        sleep(seconds(60)).await;
        scene.first.crash_all();
        scene.first.start_all().await;

        let second = retire(&scene).await;
        assert_finds_the_group(&scene, &member, &home).await;
        sleep(seconds(120)).await;
        assert!(second.statuses().iter().all(|status| status.unreached.is_empty()));
        let link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
        assert_eq!(link.hints, [second.hint(), home.hint()]);
    });
}

#[test]
fn a_home_that_runs_twice_during_a_handoff_is_told_whichever_goes_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        visitor(&scene, &home, scene.resident(&home).await).await;
        let twin = twin(&scene, &home, "twin").await;
        let _second = retire(&scene).await;
        for site in [&home, &twin] {
            assert_eq!(records_at(&scene, site, &scene.owner).await, 2);
        }
    });
}
