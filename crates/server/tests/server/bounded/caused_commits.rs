//! What the authority commits because of a small request counts as what it is, and not as that request.

use futures::future::join_all;
use guildhall_client::{Error, Group};
use guildhall_machine::TenureId;
use guildhall_protocol::{
    Addressed, Card, Content, Frame, Hint, Keyring, Policy, Problem, Profile, Quota, Refusal,
    Request, Rule, Submit, Verdict,
};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Config, MemberQuotas};

use crate::bounded::growth::{are_taken, circles, other_group, shrink};
use crate::bounded::quotas::quota_met;
use crate::harness::*;

const MIB: u64 = 1 << 20;

async fn scene_with_small_quota() -> Scene {
    let quotas = MemberQuotas { bytes: MIB, ..MemberQuotas::default() };
    Scene::configured(1, Config { quotas, ..config("first", 3) }, Policy::Full).await
}

pub async fn member_with_circles(scene: &Scene, count: usize) -> User {
    let user = scene.member().await;
    assert!(are_taken(scene, circles(&scene.wire(None), &user, count)).await);
    user
}

/// The group as `user` has it under the key with this `number`.
pub fn under_key(scene: &Scene, user: &User, number: u32) -> Group {
    let keyring = Keyring::from(user.key.clone()).with_recovery([1; 16]).unwrap();
    user.group.client().with_keys(keyring.replacement(number - 1).unwrap()).invited(&scene.link)
}

async fn certify(scene: &Scene, user: &User, number: u32, replica: usize) -> bool {
    let wire = scene.wire(None);
    let request = wire.present(under_key(scene, user, number).client().keyring());
    match wire.call((&scene.first, replica), &request).await {
        Frame::Verdicts(_) => true,
        Frame::Problem(Problem::OverQuota(Quota::Bytes { retry_after_s: ..=300 })) => false,
        other => panic!("{other:?}"),
    }
}

async fn head(scene: &Scene) -> u64 {
    scene.owner.snapshot().await.unwrap().streams()[0].signed_head().position
}

#[test]
fn new_keys_in_many_circles_reach_the_disk_although_the_log_has_hardly_grown() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 16 * MIB).await;
        let user = member_with_circles(&scene, 40).await;
        let before = scene.first.disk_bytes();
        for number in 1..=192 {
            assert!(certify(&scene, &user, number, 0).await);
        }
        sleep(seconds(2)).await;
        let stored = (scene.first.disk_bytes() - before) / 3;
        assert!(stored > 40 * 128 * 300, "each replica has stored {stored} bytes");
    });
}

#[test]
fn renewals_and_new_keys_take_no_room_that_stays() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 2 * MIB).await;
        let (other, user) = (other_group(&scene).await, member_with_circles(&scene, 80).await);
        let before = scene.first.status(0).group_memory_bytes;
        for number in 1..=30 {
            scene.owner.hand_off(&scene.first.hint()).await.unwrap();
            under_key(&scene, &user, number).announce_keys().await.unwrap();
        }
        sleep(seconds(30)).await;
        let after = scene.first.status(0).group_memory_bytes;
        assert!(after < before + before / 3, "{before} bytes became {after}");
        other.create_circle("others grow", Policy::Full).await.unwrap();

        scene.first.crash_all();
        scene.first.start_all().await;
        let reader = under_key(&scene, &user, 30);
        let circle = reader.snapshot().await.unwrap().streams()[1].id();
        // It was made just after an unclean start, so its first renewal may have made it jump.
        let commits = history(&reader, circle).await;
        let contents = commits.iter().filter_map(|it| Some(&it.entry()?.content));
        let jumps = contents.filter(|it| matches!(it, Content::Jump { .. })).count();
        assert_eq!(commits.len(), 61 + jumps.min(1));
    });
}

#[test]
fn new_keys_count_against_the_quota_in_every_circle() {
    run(async {
        let scene = scene_with_small_quota().await;
        let user = member_with_circles(&scene, 100).await;
        let mut taken = 0;
        while certify(&scene, &user, taken + 1, taken as usize % 3).await {
            taken += 1;
            assert!(taken < 40, "nothing stops new keys");
        }
        assert!(taken > 16, "{taken}");
        assert!(certify(&scene, &user, taken, 0).await, "the present key is no news");
        sleep(seconds(300)).await;
        scene.say("time has passed").await;
        assert!(certify(&scene, &user, taken + 1, 0).await);
    });
}

#[test]
fn a_thief_who_has_spent_the_quota_is_still_shut_out() {
    run(async {
        let scene = scene_with_small_quota().await;
        let (thief, wire) = (member_with_circles(&scene, 100).await, scene.wire(None));
        let spam = || vec![wire.entry(&thief.key, scene.stream, text(&"x".repeat(4000)))];
        while quota_met(&scene, 0, spam()).await.is_none() {}
        let copies = join_all((0..40).map(|_| certify(&scene, &thief, 1, 0))).await;
        assert!(!copies.contains(&false));
        let read = thief.group.snapshot().await.map(drop);
        assert_eq!(read, Err(Error::Refused(Refusal::WrongKey(1))));
    });
}

/// Addresses of a home that never answers.
fn addresses(number: usize) -> Hint {
    Hint { server: key_of("home").public(), addresses: vec![format!("nowhere:{}", number + 1)] }
}

/// Sends a join that brings the `home`, in the user's present turn.
async fn join_with(scene: &Scene, user: &User, home: Hint) -> Frame {
    let (wire, mut turn) = (scene.wire(None), 0);
    let profile = Profile { home: Some(home.server), name: home.addresses[0].clone() };
    let join = Content::join(wire.group, scene.stream, &scene.link.invites[0].1, user.id, profile);
    loop {
        let Addressed { stream, mut entry } = wire.entry(&user.key, scene.stream, join.clone());
        entry.annex.turn = Some(turn);
        let entry = Keyring::from(user.key.clone()).sign_entry(entry, wire.group, stream);
        let request = wire.submit(vec![Addressed { stream, entry }]);
        let Request::Submit(submit) = request else { unreachable!() };
        let request = Request::Submit(Submit { home: Some(home.clone()), ..submit });
        let answer = wire.call((&scene.first, 0), &request).await;
        match matches!(answer, Frame::Verdicts(_)).then(|| verdicts(&answer)[0].clone()) {
            Some(Verdict::Refused(Refusal::WrongTurn(present))) => turn = present,
            _ => return answer,
        }
    }
}

#[test]
fn a_refused_join_commits_no_addresses() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        let user = scene.user();
        join_with(&scene, &user, addresses(0)).await;
        let before = head(&scene).await;
        for number in 1..5 {
            let answer = join_with(&scene, &user, addresses(number)).await;
            assert!(matches!(verdicts(&answer), [Verdict::Refused(_)]), "{answer:?}");
        }
        assert_eq!(head(&scene).await, before);
    });
}

#[test]
fn leaving_and_joining_with_ever_new_addresses_meets_the_quota_and_a_plain_join_does_not() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        let user = scene.user();
        for number in 0.. {
            match join_with(&scene, &user, addresses(number)).await {
                Frame::Problem(Problem::OverQuota(_)) if number > 16 => break,
                answer => assert!(matches!(verdicts(&answer), [Verdict::Committed(_)])),
            }
            assert!(number < 400, "nothing stops new addresses");
            user.group.leave(scene.stream).await.unwrap();
        }
        scene.join(&user).await;
    });
}

#[test]
fn a_home_cannot_fill_a_group_with_its_cards() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        join_with(&scene, &scene.user(), addresses(0)).await;
        let announce = async |serial: usize| {
            let (hint, serial) = (addresses(serial), serial as u64);
            let card = key_of("home").sign(Card {
                hint,
                serial,
                name: "home".into(),
                web: None,
                extensions: <_>::default(),
            });
            let tenure = TenureId { group: scene.owner.id(), number: 0 };
            let request = PeerRequest::Card { tenure, card }.to_bytes();
            let wire = scene.wire(Some(key_of("home").public()));
            wire.raw((&scene.first, 0), guildhall_host::Route::Server, request).await
                == PeerFrame::Yes.to_bytes()
        };
        let before = head(&scene).await;
        for serial in 1..100 {
            announce(serial).await;
        }
        assert_eq!(head(&scene).await - before, 16);
        sleep(seconds(300)).await;
        scene.say("time has passed").await;
        assert!(announce(100).await);
    });
}

#[test]
fn an_entry_enters_the_log_once_however_often_it_is_sent() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        let (user, wire) = (scene.member().await, scene.wire(None));
        let send = async |entry: &Addressed| {
            let request = wire.submit(vec![entry.clone(); 4]);
            verdicts(&wire.call((&scene.first, 0), &request).await).to_vec()
        };
        for is_refused in [false, true] {
            scene.owner.write(scene.stream, Rule::ReadOnly(is_refused).into()).await.unwrap();
            let entry = wire.entry(&user.key, scene.stream, text(&"x".repeat(60_000)));
            let before = scene.first.disk_bytes();
            let mut answers = join_all((0..5).map(|_| send(&entry))).await.concat();
            for _ in 0..5 {
                answers.extend(send(&entry).await);
            }
            answers.dedup();
            assert_eq!(answers.len(), 1);
            assert_eq!(answers[0] == Verdict::Refused(Refusal::ReadOnly), is_refused);
            let logged = (scene.first.disk_bytes() - before) / 3;
            assert!(logged < 120_000, "each replica has logged {logged} bytes");
        }
    });
}

#[test]
fn refusals_count_also_once_no_more_are_kept() {
    run(async {
        let scene = scene_with_small_quota().await;
        let (user, wire) = (scene.member().await, scene.wire(None));
        scene.owner.write(scene.stream, Rule::ReadOnly(true).into()).await.unwrap();
        let entry = |bytes| wire.entry(&user.key, scene.stream, text(&"x".repeat(bytes)));
        for _ in 0..4 {
            assert_eq!(quota_met(&scene, 0, (0..256).map(|_| entry(1)).collect()).await, None);
        }
        let mut taken = 0;
        while quota_met(&scene, 0, vec![entry(60_000)]).await.is_none() {
            taken += 1;
            assert!(taken < 20, "nothing stops refused entries");
        }
    });
}

#[test]
fn nobody_spends_anothers_quota_by_sending_their_entry_to_the_wrong_circle() {
    run(async {
        let scene = scene_with_small_quota().await;
        let (user, wire) = (scene.member().await, scene.wire(None));
        let mut creation = circles(&wire, &user, 1);
        creation[0].stream.0[0] ^= 1;
        for _ in 0..200 {
            quota_met(&scene, 0, creation.clone()).await;
        }
        let own = vec![wire.entry(&user.key, scene.stream, text(&"x".repeat(60_000)))];
        assert_eq!(quota_met(&scene, 0, own).await, None);
    });
}

#[test]
fn a_blocked_group_can_leave_but_not_be_renewed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (server, before) = (scene.first.server(0), head(&scene).await);
        server.admin().await.unwrap().block_group("Guild", Some(String::new())).await.unwrap();
        let renewal = scene.owner.hand_off(&scene.first.hint()).await.map(drop);
        assert!(format!("{renewal:?}").contains("Blocked"), "{renewal:?}");
        assert_eq!(head(&scene).await, before);
        scene.hand_off("second").await;
    });
}
