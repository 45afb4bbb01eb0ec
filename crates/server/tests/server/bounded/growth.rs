//! Nothing that users have a server store outgrows its memory, or takes the room of other groups.

use guildhall_client::{Group, GroupState, Options, View};
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{
    Addressed, Chain, Charter, Content, Frame, Genesis, GroupId, Policy, Problem, PublicKey, Quota,
    RECORD_VERSION, Record, Request, StreamId, Verdict,
};
use guildhall_testhost::World;

use crate::bounded::quotas::quota_met;
use crate::harness::*;
use crate::private::many_circles::make;
use crate::saved::full_disks::is_full;

const MIB: u64 = 1 << 20;

pub async fn shrink(site: &Site, memory_bytes: u64) {
    *site.memory_bytes.lock() = [Some(memory_bytes); 3];
    site.crash_all();
    site.start_all().await;
}

/// Another owner's group on the scene's server.
pub async fn other_group(scene: &Scene) -> Group {
    let founder = scene.device(&key_of("another owner"), Options::default());
    founder.group.client().found(&scene.first.hint(), "Other", Policy::Full).await.unwrap()
}

/// Whether all of `entries` are committed. If not, the server is full.
pub async fn are_taken(scene: &Scene, entries: Vec<Addressed>) -> bool {
    are_taken_at(scene, 0, entries).await
}

async fn are_taken_at(scene: &Scene, replica: usize, entries: Vec<Addressed>) -> bool {
    let wire = scene.wire(None);
    let answer = wire.call((&scene.first, replica), &wire.submit(entries)).await;
    answer != Frame::Problem(Problem::Full) && {
        assert!(verdicts(&answer).iter().all(|it| matches!(it, Verdict::Committed(_))));
        true
    }
}

pub fn circles(wire: &Wire, maker: &User, count: usize) -> Vec<Addressed> {
    let circle = |_| {
        let (name, history, profile) = ("new".into(), Policy::Full, <_>::default());
        let create = Content::Create { name, history, profile };
        let entry = wire.entry(&maker.key, StreamId::ZERO, create).entry;
        Addressed { stream: entry.circle(wire.group), entry }
    };
    (0..count).map(circle).collect()
}

#[test]
fn a_home_with_no_room_for_accounts_says_so_to_its_operator_and_to_a_newcomer() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        shrink(&home, MIB).await;
        let options = Options { home: Some(home.hint()), ..Options::default() };
        for number in 0..300 {
            let (handle, lacks) = (number.to_string(), home.status(0).lacks_room_for);
            let user = scene.device(&key_of(&handle), options.clone());
            if let Err(error) = user.group.client().register(&handle).await {
                assert!(error.to_string().ends_with("is full; ask its operator for more room"));
                return assert_eq!(lacks, ["accounts"]);
            }
            assert!(lacks.is_empty(), "{lacks:?}");
        }
        panic!("the home never filled");
    });
}

#[test]
fn a_group_cannot_grow_past_its_servers_memory_or_take_that_of_others() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 16 * MIB).await;
        // Until then a new circle begins with a jump, and is larger.
        sleep(seconds(DEADLINE_S_MAX.into())).await;
        let (other, member) = (other_group(&scene).await, scene.member().await);
        let mut pests = Vec::new();
        for _ in 0..4 {
            pests.push(scene.member().await);
        }
        let hidden = pests[0].group.create_circle("hidden", Policy::Full).await.unwrap();
        // Each key sends all of its requests at once.
        let (wire, mut made) = (scene.wire(None), 0);
        for pest in &pests {
            let requests = (0..40).map(|_| are_taken(&scene, circles(&wire, pest, 25)));
            let taken = futures::future::join_all(requests).await;
            made += 25 * taken.into_iter().filter(|it| *it).count() as u64;
        }
        assert!((4 * MIB..8 * MIB).contains(&(made * (7 << 10))), "{made} circles");
        assert!(scene.first.status(0).limits_fired["group_memory"] > 0);

        scene.first.crash_all();
        scene.first.start_all().await;
        assert!(is_full(&member.group.create_circle("more", Policy::Full).await));
        scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        for named in [hidden, StreamId([7; 32])] {
            assert!(is_full(&member.group.write(named, Content::Accept).await));
            assert!(is_full(&member.group.ban(named, pests[0].id).await));
        }
        scene.say("the group still talks").await;
        other.create_circle("others grow", Policy::Full).await.unwrap();
        other_group(&scene).await;

        for pest in &pests {
            scene.owner.ban(scene.stream, pest.id).await.unwrap();
        }
        sleep(seconds(360)).await;
        member.group.create_circle("the room is back", Policy::Full).await.unwrap();
    });
}

/// Such circles take less once they are loaded from a checkpoint, so a restart makes some room.
#[test]
fn circles_that_begin_with_a_jump_stop_at_the_same_limit() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, pest) = (scene.wire(None), scene.member().await);
        for _ in 0..2 {
            shrink(&scene.first, 16 * MIB).await;
            while are_taken(&scene, circles(&wire, &pest, 25)).await {}
            // Past 3/8 of the memory but for an edge, and short of 7/16, where messages stop.
            let held = scene.first.status(0).group_memory_bytes;
            assert!((6 * MIB - MIB / 4..7 * MIB).contains(&held), "{held} bytes");
            scene.say("the group still talks").await;
        }
    });
}

/// With no quotas, one key stands for a crowd that has waited for a day.
#[test]
fn members_who_fill_their_circles_keep_nobody_from_joining_or_talking() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 16 * MIB).await;
        let (other, wire, raider) =
            (other_group(&scene).await, scene.wire(None), scene.member().await);
        let own = make(&scene, &raider, 200, &[]).await;
        for _ in 0..2 {
            circles_until_full(&scene, &raider).await;
            sleep(seconds(200)).await;
        }
        let (long, mut filled) = (text(&"x".repeat(20_000)), 0);
        while are_taken(&scene, vec![wire.entry(&raider.key, own[filled], long.clone())]).await {
            filled += 1;
        }
        for _ in 0..2 {
            for _ in 0..20 {
                scene.user().group.join(&scene.link, &View::default()).await.unwrap();
            }
            scene.say("the group still talks").await;
            other.create_circle("others grow", Policy::Full).await.unwrap();
            scene.first.crash_all();
            scene.first.start_all().await;
        }
        let mut joined = 0;
        while !is_full(&scene.user().group.join(&scene.link, &View::default()).await) {
            joined += 1;
            assert!(joined < 4000, "any number of joins is taken");
        }
        other.create_circle("others still grow", Policy::Full).await.unwrap();
    });
}

#[test]
fn a_moderators_link_to_circles_works_although_members_have_filled_theirs() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 16 * MIB).await;
        let (other, raider) = (other_group(&scene).await, scene.member().await);
        let den = raider.group.create_circle("den", Policy::Full).await.unwrap();
        let to_den = raider.group.invite(&[den], HOUR, None).await.unwrap();
        let mut streams = vec![scene.stream];
        for _ in 0..8 {
            streams.push(scene.circle(&[]).await);
        }
        let link = scene.owner.invite(&streams, HOUR, None).await.unwrap();
        for _ in 0..2 {
            sleep(seconds(200)).await;
            // Each replica draws its own edge, and the guest may call any.
            let wire = scene.wire(None);
            for replica in 0..3 {
                while are_taken_at(&scene, replica, circles(&wire, &raider, 1)).await {}
            }
        }
        let guest = scene.user().group;
        guest.join(&link, &View::default()).await.unwrap();
        guest.send_text(streams[8], "let in").await.unwrap();
        assert!(is_full(&guest.join(&to_den, &View::default()).await));
        let mut joined = 0;
        while !is_full(&scene.user().group.join(&link, &View::default()).await) {
            joined += 1;
            assert!(joined < 1000, "any number of joins is taken");
        }
        other.create_circle("others still grow", Policy::Full).await.unwrap();
    });
}

#[test]
fn bans_of_nobody_and_last_blocks_count_but_a_removal_is_never_refused() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 8 * MIB).await;
        let (other, wire) = (other_group(&scene).await, scene.wire(None));
        let (pest, guest) = (scene.member().await, scene.member().await);
        let own = make(&scene, &pest, 200, &[Content::Offer { user: guest.id }]).await;
        guest.group.write(own[0], Content::Accept).await.unwrap();
        let bans = |round: u8| {
            let user = |at| PublicKey(std::array::from_fn(|byte| [round, at][byte % 2]));
            (0..100)
                .map(|at| wire.entry(&pest.key, own[0], Content::Ban { user: user(at) }))
                .collect()
        };
        let mut round = 0;
        while are_taken(&scene, bans(round)).await {
            round += 1;
            assert!(round < 50, "any number of bans is taken");
        }
        let (long, mut filled) = (text(&"x".repeat(30_000)), 0);
        while are_taken(&scene, vec![wire.entry(&pest.key, own[filled], long.clone())]).await {
            filled += 1;
            assert!(filled < 100, "any number of last blocks is taken");
        }
        other.send_text(other.id().stream(), "others notice nothing").await.unwrap();
        pest.group.ban(own[0], guest.id).await.unwrap();
        pest.group.purge(own[0], Vec::from_iter(Some(0..1))).await.unwrap();
        pest.group.write(own[1], Content::Leave).await.unwrap();
        scene.owner.ban(scene.stream, key_of("not here").public()).await.unwrap();
        scene.hand_off("large").await;
    });
}

#[test]
fn refused_removals_count_but_members_can_still_leave_or_be_banned() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 2 * MIB).await;
        let (wire, mut pests) = (scene.wire(None), Vec::new());
        for _ in 0..8 {
            pests.push(scene.member().await);
        }
        let kept_bytes = async |deadline| {
            let (absent, mut bytes) = (StreamId([7; 32]), 0);
            for pest in pests.iter().cycle().take(8 * 7) {
                let leave = |_| wire.entry_until(&pest.key, absent, Content::Leave, deadline);
                let request = wire.submit((0..128).map(leave).collect());
                let answer = wire.call((&scene.first, 0), &request).await;
                bytes += if answer == Frame::Problem(Problem::Full) { 0 } else { 128 * 256 };
            }
            bytes
        };
        assert_eq!(kept_bytes(u32::MAX).await, 64 << 10);
        assert!((MIB / 2..MIB).contains(&kept_bytes(wire.now() + 120).await));
        pests[0].group.write(scene.stream, Content::Leave).await.unwrap();
        scene.owner.ban(scene.stream, pests[1].id).await.unwrap();
        sleep(seconds(200)).await;
        scene.say("the room is back").await;
    });
}

#[test]
fn a_group_that_a_burst_has_filled_takes_messages_again_by_itself() {
    for (bytes, count, wait_s) in [(1, 256, 140), (60_000, 1, 30)] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            shrink(&scene.first, MIB).await;
            let (wire, owner, said) = (scene.wire(None), key_of("owner"), text(&"x".repeat(bytes)));
            let burst = || (0..count).map(|_| wire.entry(&owner, scene.stream, said.clone()));
            while are_taken(&scene, burst().collect()).await {}
            sleep(seconds(wait_s)).await;
            assert!(are_taken(&scene, burst().collect()).await);
        });
    }
}

#[test]
fn foundings_and_accounts_stop_before_the_groups_that_are_here_do() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, MIB).await;
        let (hint, mut founded) = (scene.first.hint(), 0);
        while !is_full(&scene.owner.client().found(&hint, "more", Policy::Full).await) {
            founded += 1;
            assert!(founded < 64, "any number of groups is founded");
        }
        scene.say("still here").await;
        let register = async |number: u32| {
            let (name, home) = (format!("user-{number}"), Some(hint.clone()));
            let user = scene.device(&key_of(&name), Options { home, ..Options::default() });
            user.group.client().register(&name).await
        };
        for number in 0..256 {
            register(number).await.unwrap();
        }
        sleep(seconds(1)).await;
        assert!(is_full(&register(256).await));
        register(0).await.unwrap();
    });
}

/// `user` plays the owner, the server and the tenure of a group that they make up, and has their
/// home learn of it. Then they show it a chain of so many `records`.
async fn make_up(scene: &Scene, (user, home): (&User, &Site), salt: u8, records: usize) -> GroupId {
    let (key, id) = (&user.key, user.id);
    let charter = Charter { version: RECORD_VERSION, owner: id, server: id, salt: [salt; 16] };
    let mut chain = Chain::found(Genesis::sign(key.sign(charter), id, key)).unwrap();
    let group = chain.group();
    let _ =
        user.group.client().restore(GroupState::from_chain(chain.clone(), &[])).snapshot().await;
    for _ in 1..records {
        let record = Record::owner(key.sign(chain.owner_change(id)), key);
        chain = chain.appended(&[record]).unwrap();
    }
    let witness = Request::Witness { group, chain: chain.part(0, None), statement: None };
    scene.wire(None).call((home, 0), &witness).await;
    group
}

async fn records_known(scene: &Scene, home: &Site, groups: &[GroupId]) -> u64 {
    let mut known = 0;
    for &group in groups {
        let request = Request::Chain { group, known: 0, last: None };
        if let Frame::Chain(part) = scene.wire(None).call((home, 0), &request).await {
            known += part.records.len() as u64;
        }
    }
    known
}

#[test]
fn one_users_chains_cannot_outgrow_their_homes_memory_or_keep_others_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        shrink(&home, 8 * MIB).await;
        let (user, mut groups) = (scene.resident(&home).await, Vec::new());
        for salt in 0..12 {
            groups.push(make_up(&scene, (&user, &home), salt, 1024).await);
        }
        sleep(seconds(5)).await;
        // A record counts as 1 KiB. One chain is filed, and one waits in memory.
        assert_eq!(records_known(&scene, &home, &groups).await, 2 * 1024 + 10);
        let honest = scene.resident(&home).await;
        let [short, medium, long] = [
            make_up(&scene, (&honest, &home), 0, 8).await,
            make_up(&scene, (&honest, &home), 1, 64).await,
            make_up(&scene, (&honest, &home), 2, 65).await,
        ];
        assert_eq!(records_known(&scene, &home, &[long]).await, 65);
        home.crash_all();
        home.start_all().await;
        assert_eq!(records_known(&scene, &home, &groups).await, 1024 + 11);
        assert_eq!(records_known(&scene, &home, &[short, medium]).await, 8 + 64);
    });
}

#[test]
fn a_home_that_is_full_of_chains_serves_a_new_group_and_files_an_old_ones_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        shrink(&home, MIB).await;
        let (user, mut groups) = (scene.resident(&home).await, Vec::new());
        scene.join(&user).await;
        for salt in 0..40 {
            groups.push(make_up(&scene, (&user, &home), salt, 1).await);
        }
        let other = other_group(&scene).await;
        let link = other.invite(&[other.id().stream()], seconds(600), None).await.unwrap();
        user.group.client().join(&link, &View::default()).await.unwrap();
        assert_eq!(records_known(&scene, &home, &[other.id()]).await, 1);
        let _second = scene.hand_off("second").await;
        sleep(seconds(30)).await;
        home.crash_all();
        home.start_all().await;
        assert!(records_known(&scene, &home, &groups).await < 40);
        assert_eq!(records_known(&scene, &home, &[scene.owner.id()]).await, 2);
    });
}

/// Compares six servers that have so many `hidden` circles with six that have none.
fn assert_that_the_room_tells_nothing(memory_bytes: u64, hidden: u64) {
    let room_beside = |hidden, seed| {
        run(async move {
            let world = World::new(seed);
            let first = Site::new(&world, config("first", 3), false).await;
            let scene = Scene::on(world, first, Policy::Full).await;
            shrink(&scene.first, memory_bytes).await;
            let (wire, alice) = (scene.wire(None), scene.member().await);
            for _ in 0..hidden {
                assert!(are_taken(&scene, circles(&wire, &alice, 1)).await);
            }
            circles_until_full(&scene, &scene.member().await).await
        })
    };
    let [none, some] = [0, hidden]
        .map(|hidden| Vec::from_iter((0..6).map(|seed| room_beside(hidden, hidden * 6 + seed))));
    assert!(!some.contains(&0));
    let is_told = some.iter().max() < none.iter().min();
    assert!(!is_told, "K119: a crowd of keys counted hidden circles: {none:?}, and then {some:?}");
}

#[test]
fn the_room_that_is_left_does_not_tell_of_fewer_circles_than_it_varies_by() {
    lift_quotas();
    assert_that_the_room_tells_nothing(8 * MIB, 3);
}

async fn circles_until_over_quota(scene: &Scene, maker: &User) -> (u32, Quota) {
    let (wire, mut made) = (scene.wire(None), 0);
    loop {
        match quota_met(scene, 0, circles(&wire, maker, 1)).await {
            None => made += 1,
            Some(quota) => return (made, quota),
        }
    }
}

#[test]
fn the_room_that_is_left_does_not_tell_how_many_circles_are_hidden() {
    for (memory_mib, most) in [(2, 1), (64, 2), (512, 23)] {
        for makers in [0, 3, 20] {
            run(async move {
                let scene = Scene::seeded(makers, Policy::Full).await;
                shrink(&scene.first, memory_mib * MIB).await;
                for number in 0..20 {
                    let member = scene.member().await;
                    if number < makers {
                        circles_until_over_quota(&scene, &member).await;
                    }
                }
                let end = circles_until_over_quota(&scene, &scene.member().await).await;
                assert_eq!(end, (most, Quota::Circles { most }));
            });
        }
    }
}

/// With no quotas, one key stands for many. The circles take more than the edge of a refusal can
/// move, so no draw hides them.
#[test]
#[should_panic(expected = "K119: a crowd of keys counted hidden circles")]
fn enough_keys_to_fill_the_group_cannot_tell_how_much_is_hidden() {
    lift_quotas();
    assert_that_the_room_tells_nothing(2 * MIB, 12);
}

/// How many circles a new member makes to fill the group, and whether she then sees one of `alice` go.
async fn watch_at_the_limit(scene: &Scene, alice: &User) -> (u32, bool) {
    let mallory = scene.user();
    let link = scene.owner.invite(&[scene.stream], seconds(600), None).await.unwrap();
    mallory.group.join(&link, &View::default()).await.unwrap();
    let hidden = alice.group.create_circle("hidden", Policy::Full).await.unwrap();
    let count = circles_until_full(scene, &mallory).await;
    // The room of her retries comes back, and she takes that too.
    for _ in 0..3 {
        sleep(seconds(200)).await;
        circles_until_full(scene, &mallory).await;
    }
    alice.group.write(hidden, Content::Leave).await.unwrap();
    sleep(seconds(360)).await;
    let is_seen = circles_until_full(scene, &mallory).await > 0;
    mallory.group.write(scene.stream, Content::Leave).await.unwrap();
    sleep(seconds(360)).await;
    (count, is_seen)
}

/// At a sharp limit she sees every one. The edges leave her about one in fifty.
#[test]
fn a_member_cannot_keep_the_group_within_one_circle_of_its_limit() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 16 * MIB).await;
        let (alice, mut rounds) = (scene.member().await, Vec::new());
        for _ in 0..16 {
            rounds.push(watch_at_the_limit(&scene, &alice).await);
        }
        assert!(rounds.iter().filter(|it| it.1).count() < rounds.len() / 4, "{rounds:?}");
        assert!(rounds.iter().any(|it| it.0.abs_diff(rounds[0].0) > 3), "{rounds:?}");
    });
}

#[test]
#[should_panic(expected = "K119: she saw one circle go")]
fn a_member_who_keeps_the_group_at_its_limit_sees_no_hidden_circle_go() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, MIB).await;
        let alice = scene.member().await;
        for _ in 0..100 {
            assert!(!watch_at_the_limit(&scene, &alice).await.1, "K119: she saw one circle go");
        }
    });
}

async fn circles_until_full(scene: &Scene, maker: &User) -> u32 {
    let (wire, mut made) = (scene.wire(None), 0);
    while are_taken(scene, circles(&wire, maker, 1)).await {
        made += 1;
    }
    made
}

/// With no quotas, one key stands for many that have waited a day.
#[test]
#[should_panic(expected = "K510: others' circles kept a member from making one")]
fn a_member_can_make_a_circle_whatever_others_have_made() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 2 * MIB).await;
        let (member, raider) = (scene.member().await, scene.member().await);
        assert!(circles_until_full(&scene, &raider).await > 0);
        // At the same replica, since each draws its own edge.
        let made = circles_until_full(&scene, &member).await;
        assert!(made > 0, "K510: others' circles kept a member from making one");
    });
}
