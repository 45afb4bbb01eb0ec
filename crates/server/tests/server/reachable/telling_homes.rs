//! Whatever has befallen a home, it hears where its users' groups have gone.

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_client::{Group, Options, View};
use guildhall_host::Route;
use guildhall_protocol::{
    Card, Content, Entry, Frame, GroupId, Hint, Policy, Problem, Profile, Request, encode_versioned,
};
use guildhall_server::Config;
use guildhall_server::peers::PeerRequest;
use guildhall_testhost::{Uplink, World};
use guildhall_trunk::Up;

use crate::harness::*;
use crate::reachable::moves::{fill, make_room, restored, retire, small_home};
use crate::stage::part;

const BRIEF: View = View { first_screen: 1, streams: None, tail: None };

/// The owner's client cannot call `home`, so only an authority can tell it of a handoff.
fn deafen_to_owners(home: &Site) {
    home.alter(|called, response| match called.request() {
        Some(Request::Endorse(_)) => stream::empty().boxed(),
        _ => response,
    });
}

/// Someone who joins through such a home, and stays away until its trunk has closed.
async fn visitor(scene: &Scene, home: &Site, user: User) -> User {
    deafen_to_owners(home);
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
fn a_home_that_has_lost_the_group_is_told_although_its_members_join_has_lost_its_name() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let options = Options { home: Some(home.hint()), name: "name".into(), ..<_>::default() };
        let member = scene.device(&key_of("member"), options);
        member.group.client().register("member").await.unwrap();
        let backup = home.back_up();
        let member = visitor(&scene, &home, member).await;
        let joined = member.group.snapshot().await.unwrap().streams()[0].member().joined;
        member.group.retract(scene.stream, joined).await.unwrap();
        scene.world.isolate(member.node.address());
        sleep(seconds(120)).await;
        let _second = retire(&scene).await;
        home.restore(&backup).await;
        sleep(seconds(300)).await;
        assert_eq!(records_at(&scene, &home, &scene.owner).await, 2);
        scene.world.heal();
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
        let filed = Frame::Chain(scene.owner.chain().unwrap().part(1, None));
        for (join, answer, records) in [
            (signed(&stranger, group), &unknown, 0),
            (Entry { author: user.id, ..signed(&stranger, group) }, &unknown, 0),
            (signed(&user, GroupId([7; 32])), &unknown, 0),
            (signed(&user, group), &filed, 1),
        ] {
            let chain = scene.owner.chain().unwrap().part(0, None);
            let request = Request::Tell { group, chain, joins: vec![join] };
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
        let calls = meter.calls(|it| !it.is_poll()).len();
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
        let card = Card {
            hint: home.hint(),
            serial: 1,
            name: "home".into(),
            web: None,
            extensions: <_>::default(),
        };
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

/// Someone who joins through `home` while the handoff to `target` gives notice, and goes away.
async fn latecomer(scene: &Scene, home: &Site, (target, meter): (&Site, Meter)) -> User {
    deafen_to_owners(home);
    let member = scene.resident(home).await;
    let join = async {
        let is_due = |it: &Called| matches!(it.peer_request(), Some(PeerRequest::Misdated { .. }));
        while meter.calls(is_due).is_empty() {
            sleep(ms(1)).await;
        }
        let session = member.group.join(&scene.link, &BRIEF).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 0);
    };
    let hint = target.hint();
    tokio::join!(biased; scene.owner.hand_off(&hint), join).0.unwrap();
    member
}

#[test]
fn a_home_that_came_during_the_notice_is_told_although_the_group_goes_on_at_once() {
    for is_renewed in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (early, home) = (scene.home("early").await, scene.home("home").await);
            visitor(&scene, &early, scene.resident(&early).await).await;
            let (second, third) = (scene.site("second").await, scene.site("third").await);
            let sites = [&scene.first, &second, &third];
            let meter = second.meter();
            second.crash((second.leader() + 1) % 3);
            let member = latecomer(&scene, &home, (&second, meter)).await;
            scene.first.crash_all();
            let next = if is_renewed { &second } else { &third };
            scene.owner.hand_off(&next.hint()).await.unwrap();
            second.start_all().await;
            scene.first.start_all().await;
            sleep(seconds(120)).await;
            let _last = scene.hand_off("last").await;
            sleep(seconds(5)).await;
            assert!(!sites.iter().any(|site| site.is_in_phase("")));
            sites.into_iter().for_each(Site::crash_all);
            assert_finds_the_group(&scene, &member, &home).await;
        });
    }
}

#[test]
fn a_home_that_came_during_the_notice_is_told_while_a_replica_of_the_target_is_down() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (early, home) = (scene.home("early").await, scene.home("home").await);
        visitor(&scene, &early, scene.resident(&early).await).await;
        let second = scene.site("second").await;
        let meter = second.meter();
        second.crash((second.leader() + 1) % 3);
        let member = latecomer(&scene, &home, (&second, meter)).await;
        sleep(seconds(120)).await;
        scene.first.crash_all();
        let _third = scene.hand_off("third").await;
        sleep(seconds(5)).await;
        second.crash_all();
        assert_finds_the_group(&scene, &member, &home).await;
    });
}

/// Whether the home of someone who joins, and ends their client, is told. It is down for `outage`.
async fn is_told_after_a_join(outage: Duration, direct: bool) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let options = Options { home: Some(home.hint()), direct, ..Options::default() };
    let member = scene.device(&scene.resident(&home).await.key, options);
    home.crash_all();
    let join = async {
        let mut session = member.group.join(&scene.link, &BRIEF).await.unwrap();
        while session.next().await.unwrap().is_some() {}
        member.node.kill();
    };
    let restart = async {
        sleep(outage).await;
        home.start_all().await;
    };
    tokio::join!(biased; join, restart);
    deafen_to_owners(&home);
    sleep(seconds(120)).await;
    let _second = retire(&scene).await;
    records_at(&scene, &home, &scene.owner).await == 2
}

#[test]
fn a_home_that_was_restarting_at_the_join_is_told() {
    run(async { assert!(is_told_after_a_join(seconds(4), false).await) });
}

#[test]
fn a_home_that_was_down_until_the_joiner_had_gone_is_told() {
    run(async {
        assert!(is_told_after_a_join(seconds(60), false).await);
    });
}

#[test]
fn a_home_that_the_joiner_chose_to_leave_out_is_told() {
    run(async {
        assert!(is_told_after_a_join(Duration::ZERO, true).await);
    });
}

/// Whether each of a home's members, who are the first there to join their groups, has made it known.
/// They come while the link between two of the authority's replicas is cut, for `spell`.
async fn are_cards_kept_despite_a_cut(replica: usize, spell: Duration, moves: bool) -> bool {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let first = Site::new(&world, Config { logs: 3, ..config("first", 3) }, false).await;
    let scene = Scene::on(world, first, Policy::Full).await;
    sleep(seconds(30)).await;
    let (home, mut crowd) = (scene.home("home").await, Vec::new());
    for _ in 0..12 {
        let group = scene.owner.client().found(&scene.first.hint(), "Other", Policy::Full).await;
        let group = group.unwrap();
        let link = group.invite(&[group.id().stream()], HOUR, None).await.unwrap();
        crowd.push((group, link, scene.resident(&home).await));
    }
    scene.join(&scene.resident(&home).await).await;
    let second = if moves { Some(scene.site("second").await) } else { None };
    let replicas = &scene.first.config.replicas;
    scene.world.cut(&replicas[replica], &replicas[(replica + 1) % 3]);
    let joins = (0..).zip(&crowd).map(async |(turn, (group, link, user))| {
        sleep(ms(250 * turn)).await;
        replicas.iter().for_each(|replica| scene.world.cut(user.node.address(), replica));
        user.group.client().join(link, &BRIEF).await.unwrap();
        if let Some(second) = &second {
            sleep(seconds(1)).await;
            group.hand_off(&second.hint()).await.unwrap();
        }
    });
    let heal = async {
        sleep(spell).await;
        scene.world.heal();
    };
    tokio::join!(biased; join_all(joins), heal);
    sleep(seconds(30)).await;
    for (group, ..) in &crowd {
        let link = group.invite(&[group.id().stream()], HOUR, None).await.unwrap();
        if !link.hints.contains(&home.hint()) {
            return false;
        }
    }
    true
}

#[test]
fn a_card_is_kept_although_two_replicas_are_parted_at_the_join() {
    for (replica, spell_s) in (0..3).flat_map(|it| [(it, 15), (it, 300)]) {
        run(async {
            assert!(are_cards_kept_despite_a_cut(replica, seconds(spell_s), false).await)
        });
    }
}

#[test]
fn a_card_is_kept_although_the_group_moves_while_two_replicas_are_parted() {
    for replica in 0..3 {
        let are_kept = run(are_cards_kept_despite_a_cut(replica, seconds(15), true));
        assert!(are_kept);
    }
}

#[test]
fn a_card_is_kept_although_a_renewal_comes_right_behind_the_join() {
    for delay_ms in (0..200).step_by(10) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, hint) = (scene.home("home").await, scene.first.hint());
            let member = scene.resident(&home).await;
            scene.first.each(|node| node.set_disk_delay(ms(20), ms(20)));
            let join = async {
                sleep(ms(delay_ms)).await;
                member.group.join(&scene.link, &BRIEF).await.unwrap();
            };
            tokio::join!(biased; scene.owner.hand_off(&hint), join).0.unwrap();
            sleep(seconds(5)).await;
            let link = scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
            assert!(link.hints.contains(&home.hint()), "{delay_ms} ms");
        });
    }
}

/// Whether the group has the card if its server loses power right after its answer to the join.
async fn is_card_kept_despite_a_crash(sync: Duration) -> bool {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let member = scene.resident(&home).await;
    scene.first.each(|node| scene.world.cut(member.node.address(), node.address()));
    scene.first.each(|node| node.set_disk_delay(sync, sync));
    member.group.join(&scene.link, &BRIEF).await.unwrap();
    scene.first.crash_all();
    scene.first.each(|node| node.set_disk_delay(ms(0), ms(0)));
    scene.first.start_all().await;
    sleep(seconds(5)).await;
    is_in_links(&scene, &home).await
}

#[test]
fn a_card_is_kept_although_the_authority_ends_as_it_answers_the_join() {
    run(async { assert!(is_card_kept_despite_a_crash(ms(50)).await) });
}

#[test]
fn a_card_is_kept_although_an_authority_with_very_slow_disks_ends_as_it_answers() {
    run(async { assert!(is_card_kept_despite_a_crash(ms(700)).await) });
}

async fn is_in_links(scene: &Scene, home: &Site) -> bool {
    scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap().hints.contains(&home.hint())
}

#[test]
fn a_late_card_follows_a_carried_handoff_once_the_servers_talk_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (early, home) = (scene.home("early").await, scene.home("home").await);
        visitor(&scene, &early, scene.resident(&early).await).await;
        let second = scene.site("second").await;
        let far = Uplink { delay: ms(40), ..Uplink::default() };
        scene.world.set_uplink(&second.config.replicas, far);
        let parting = async {
            while !scene.first.is_in_phase("released") {
                sleep(ms(1)).await;
            }
            part(&scene, &scene.first, &second);
            sleep(seconds(1)).await;
            assert_eq!(second.status(0).groups, 0, "there is nothing to carry");
        };
        tokio::join!(biased; latecomer(&scene, &home, (&second, second.meter())), parting);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(seconds(120)).await;
        assert!(scene.first.is_in_phase("released"), "the source looks ready to be retired");
        scene.world.heal();
        within(seconds(120), "the source's erasure", || !scene.first.is_in_phase("")).await;
        sleep(seconds(5)).await;
        assert!(is_in_links(&scene, &home).await);
    });
}

#[test]
fn a_late_card_is_kept_although_the_target_has_no_room_until_the_source_has_erased() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let meter = Meter::default();
        let counter = meter.clone();
        // It takes no card by itself, as if it were full.
        second.alter(move |called, response| match called.peer_request() {
            Some(PeerRequest::Card { .. }) => {
                stream::iter([Frame::Problem(Problem::Full).to_bytes()]).boxed()
            }
            _ => counter.count(called, response),
        });
        latecomer(&scene, &home, (&second, meter)).await;
        sleep(seconds(60)).await;
        assert!(is_in_links(&scene, &home).await);
    });
}

#[test]
fn a_small_home_hears_of_a_handoff_although_the_source_goes_on_as_if_there_were_none() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut large = Vec::new();
        for name in ["one", "two", "three"] {
            large.push(scene.home(name).await);
            for _ in 0..2 {
                scene.join(&scene.resident(&large[large.len() - 1]).await).await;
            }
        }
        let (small, second) = (scene.home("small").await, scene.site("second").await);
        let user = scene.resident(&small).await;
        scene.join(&user).await;
        sleep(seconds(120)).await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        // The source listens to nobody who knows better.
        large.iter().for_each(|home| part(&scene, &scene.first, home));
        scene.first.restore(&before).await;
        sleep(seconds(120)).await;
        assert_eq!(user.group.send_text(scene.stream, "saved").await.unwrap().header().tenure, 1);
    });
}
