//! A home's spot checks reach the authority together, and show the home no more for that.

use futures::future::join_all;
use guildhall_host::Route;
use guildhall_protocol::{
    Frame, Hash, Operation, Policy, Request, SecretKey, Signature, Tagged, decode_message,
    encode_versioned,
};
use guildhall_trunk::{Down, Up};

use crate::harness::*;

fn check() -> Operation {
    Operation::Check { held: Hash::ZERO, channels: Vec::new() }
}

#[test]
fn a_crowds_checks_take_a_few_requests_and_each_gets_its_own_answer() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, meter) = (scene.home("home").await, scene.first.meter());
        let users = join_all((0..100).map(|_| scene.resident(&home))).await;
        join_all(users.iter().map(|user| scene.join(user))).await;
        scene.circle(&[&users[70]]).await;
        let mut wire = scene.wire(None);
        wire.via = Some(home.key());
        let ask = async |(number, user): (usize, &User)| {
            sleep(ms(number as u64)).await;
            let request = wire.ask(&user.key, check());
            let Frame::Verdicts(answer) = wire.call((&home, 0), &request).await else { panic!() };
            assert_eq!(answer.value.request, Some(request.ask().unwrap().value.digest()));
            assert_eq!(answer.value.heads.len(), if number == 70 { 2 } else { 1 });
        };
        timeout(ms(1500), join_all(users.iter().enumerate().map(ask))).await.unwrap();
        let is_check = |it: &Called| matches!(it.operation(), Some(Operation::Check { .. }));
        assert_eq!(meter.calls(is_check).len(), 3);
    });
}

#[test]
fn a_check_that_its_user_has_not_signed_is_answered_only_to_the_home_that_may_follow_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, other) = (scene.home("home").await, scene.home("other").await);
        let [own, blocked] = [scene.resident(&home).await, scene.resident(&home).await];
        let (foreign, homeless) = (scene.resident(&other).await, scene.user());
        join_all([&own, &blocked, &foreign, &homeless].map(|user| scene.join(user))).await;
        let server = scene.first.server(0);
        let admin = server.admin().await.unwrap();
        admin.block_users(&[blocked.id.to_string()], Some(String::new())).await.unwrap();
        let mut wire = scene.wire(Some(home.key()));
        wire.via = Some(home.key());
        let unsigned = |user: &SecretKey| {
            let mut ask = wire.ask(user, check()).ask().unwrap().clone();
            ask.signature = Signature([0; 64]);
            passed(&Request::Ask(ask))
        };
        let more = [&blocked.key, &foreign.key, &homeless.key, &key_of("stranger")].map(unsigned);
        let up = Up::Pass {
            tenure: 0,
            record: None,
            time_left_ms: u32::MAX,
            request: unsigned(&own.key),
            held: None,
            opening: None,
            card: None,
            more: more.into(),
        };
        let answer = wire.raw((&scene.first, 0), Route::Trunk, encode_versioned(&up)).await;
        let Some(Down::Checked(frames)) = Down::from_prefixed(&answer) else { panic!() };
        let frames = Vec::from_iter(frames.iter().map(|it| decode_message(&it[4..]).unwrap()));
        assert!(matches!(&frames[0], Frame::Verdicts(it) if it.value.heads.len() == 1));
        assert!(is_bad_request(&frames[1]) && frames[2..].iter().all(|it| *it == frames[1]));
    });
}
