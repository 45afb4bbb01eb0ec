//! What a home does with a request while it cannot simply pass it on. The users here are played by
//! hand, so that only the servers are tested.

use futures::future::join_all;
use guildhall_client::View;
use guildhall_host::Frames;
use guildhall_protocol::{
    Attestation, ChainPart, Frame, Hint, Lookup, Operation, Policy, Problem, Request, Status,
    TailMode, decode,
};
use guildhall_testhost::Uplink;
use guildhall_trunk::Up;

use crate::harness::*;

/// A member with no tail open, and a way to call as them.
async fn member_of(scene: &Scene, home: &Site) -> (User, Wire) {
    let (user, mut wire) = (scene.resident(home).await, scene.wire(None));
    user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    wire.via = Some(home.key());
    (user, wire)
}

fn cut_off(scene: &Scene, home: &Site) {
    home.each(|ours| scene.first.each(|theirs| scene.world.cut(ours.address(), theirs.address())));
}

/// Makes each check that the response asks for, until it says `last` or `limit` has passed.
/// Returns the statuses.
async fn obey(
    (scene, wire): (&Scene, &Wire),
    (at, frames): (At<'_>, &mut Frames),
    last: Status,
    limit: Duration,
) -> Vec<Status> {
    let mut statuses = Vec::new();
    let obeying = async {
        while statuses.last() != Some(&last) {
            let frame = decode(&frames.next().await.unwrap().expect("it stays open")).unwrap();
            let Frame::Status(status) = frame else { continue };
            statuses.push(status);
            if let Status::Check(Attestation { nonce, .. }) = status
                && let Frame::Attested(signed) =
                    wire.call((&scene.first, 0), &Request::Attest(nonce)).await
            {
                assert_eq!(wire.call(at, &Request::Reached(signed)).await, Frame::Done);
            }
        }
    };
    let _ = timeout(limit, obeying).await;
    statuses
}

fn is_check(status: &Status) -> bool {
    matches!(status, Status::Check(_))
}

/// TCP tries again at long intervals, so replicas do not come back from a cut at one moment.
#[test]
fn a_tail_stays_open_although_a_fellow_is_first_to_get_through_after_a_cut() {
    for replica in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let ((user, wire), at) = (member_of(&scene, &home).await, (&home, replica));
            let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
            let mut frames = Frames::new(wire.begin(at, &ask).await, 1 << 20);
            sleep(seconds(1)).await;
            cut_off(&scene, &home);
            let told = obey((&scene, &wire), (at, &mut frames), Status::CutOff, seconds(20)).await;
            assert_eq!(told.last(), Some(&Status::CutOff));
            sleep(ms(1750)).await;
            scene.world.heal();
            scene.first.each(|node| scene.world.cut(node.address(), home.node(replica).address()));
            sleep(ms(500)).await;
            scene.world.heal();
            let told = obey((&scene, &wire), (at, &mut frames), Status::Idle, seconds(3)).await;
            assert_eq!(told.last(), Some(&Status::Idle));
        });
    }
}

#[test]
fn a_home_that_alone_is_cut_off_says_so_within_three_seconds_at_any_replica() {
    for (replica, has_tail) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let ((user, wire), at) = (member_of(&scene, &home).await, (&home, replica));
            let far = Uplink { delay: ms(40), ..Uplink::default() };
            scene.world.set_uplink(&scene.first.config.replicas, far);
            scene.world.set_handshake_price(8);
            if !has_tail {
                cut_off(&scene, &home);
            }
            let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
            let mut frames = Frames::new(wire.begin(at, &ask).await, 1 << 20);
            if has_tail {
                sleep(seconds(1)).await;
                scene.say("busy").await;
                sleep(ms(200)).await;
                cut_off(&scene, &home);
            }
            let began = Instant::now();
            let told = obey((&scene, &wire), (at, &mut frames), Status::CutOff, seconds(3)).await;
            assert_eq!(told.last(), Some(&Status::CutOff), "{replica}, {has_tail}: {told:?}");
            println!("{replica}, {has_tail}: {:?}", began.elapsed());
            scene.world.heal();
            let told = obey((&scene, &wire), (at, &mut frames), Status::Idle, seconds(3)).await;
            assert_eq!(told.last(), Some(&Status::Idle));
        });
    }
}

#[test]
fn a_real_outage_sends_a_few_users_to_check_and_nobody_direct_not_even_at_its_end() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let members = join_all((0..60).map(|_| member_of(&scene, &home))).await;
        let address = |replica: usize| &scene.first.config.replicas[replica % 3];
        let wait = async |(turn, (user, wire)): (u64, &(User, Wire))| {
            // Half of them have a tail by then, and the others a request that waits.
            sleep(seconds(turn % 2 * 3)).await;
            let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
            let mut frames = Frames::new(wire.begin((&home, 0), &ask).await, 1 << 20);
            obey((&scene, wire), ((&home, 0), &mut frames), Status::CutOff, seconds(20)).await
        };
        let outage = async {
            sleep(seconds(1)).await;
            (0..3).for_each(|replica| scene.world.cut(address(replica), address(replica + 1)));
            sleep(seconds(12)).await;
            scene.world.heal();
        };
        let (told, ()) = tokio::join!(join_all((0..).zip(&members).map(wait)), outage);
        assert!(!told.concat().contains(&Status::CutOff));
        let checks = told.concat().into_iter().filter(is_check).count();
        assert!((5..=6).contains(&checks), "{checks}");
    });
}

/// As at the end of a pause, when every home and every user calls at once.
#[test]
fn an_authority_that_answers_a_user_before_it_answers_the_home_sends_nobody_direct() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let ((user, wire), at) = (member_of(&scene, &home).await, (&home, 0));
        cut_off(&scene, &home);
        let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
        let mut frames = Frames::new(wire.begin(at, &ask).await, 1 << 20);
        let meter = home.meter();
        let heal = async {
            scene.first.each(|node| node.pause());
            sleep(seconds(8)).await;
            scene.first.each(|node| node.resume());
            let is_proof = |it: &Called| matches!(it.request(), Some(Request::Reached(_)));
            within(seconds(12), "a proof", || !meter.calls(is_proof).is_empty()).await;
            sleep(seconds(5)).await;
            scene.world.heal();
        };
        let obeying = obey((&scene, &wire), (at, &mut frames), Status::Idle, seconds(30));
        let (told, ()) = tokio::join!(obeying, heal);
        assert!(told.ends_with(&[Status::Idle]) && !told.contains(&Status::CutOff), "{told:?}");
    });
}

#[test]
fn only_the_authoritys_signature_over_the_homes_nonce_counts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let ((user, wire), at) = (member_of(&scene, &home).await, (&home, 0));
        cut_off(&scene, &home);
        let mut frames =
            Frames::new(wire.begin(at, &wire.ask(&user.key, Operation::Heads)).await, 1 << 20);
        let (began, mut checks) = (Instant::now(), 0);
        while began.elapsed() < seconds(8) {
            let frame = decode(&frames.next().await.unwrap().unwrap()).unwrap();
            assert_ne!(frame, Frame::Status(Status::CutOff));
            let Frame::Status(Status::Check(check)) = frame else { continue };
            let other = scene.first.config.key.sign(Attestation { nonce: [0; 16], ..check });
            for false_proof in [user.key.sign(check), other] {
                wire.call(at, &Request::Reached(false_proof)).await;
            }
            checks += 1;
        }
        assert!(checks >= 3);
    });
}

#[test]
fn each_hop_passes_on_the_time_that_is_left_and_a_late_request_goes_no_further() {
    for (replica, outage_ms) in (0..3).flat_map(|it| [(it, 2000), (it, 4000)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let (user, wire) = member_of(&scene, &home).await;
            cut_off(&scene, &home);
            sleep(seconds(7)).await;
            let mut request = wire.submit(vec![wire.entry(&user.key, scene.stream, text("late"))]);
            let Request::ViaHome { time_left_ms, .. } = &mut request else { panic!() };
            *time_left_ms = 3000;
            let meter = scene.first.meter();
            let heal = async {
                sleep(ms(outage_ms)).await;
                scene.world.heal();
                sleep(seconds(3)).await;
            };
            let (answer, ()) = tokio::join!(wire.call((&home, replica), &request), heal);
            let left = meter.calls(|_| true).into_iter().filter_map(|it| it.up()?.time_left());
            match (outage_ms, &Vec::from_iter(left)[..]) {
                (2000, [left]) => assert!(answer.statement().is_some() && *left < ms(1010)),
                (4000, []) => assert_eq!(answer, Frame::Problem(Problem::Unavailable)),
                other => panic!("{other:?}"),
            }
        });
    }
}

/// A user's write for `home`, which knows nothing of the group.
async fn first_write(
    scene: &Scene,
    home: &Site,
    hints: Vec<Hint>,
    handed: Option<ChainPart>,
) -> (Wire, Request) {
    let (owner, mut wire) = (key_of("owner"), scene.wire(None));
    scene.settle_at(&owner, home).await;
    wire.via = Some(home.key());
    let mut request = wire.submit(vec![wire.entry(&owner, scene.stream, text("first"))]);
    let Request::ViaHome { lookup, chain, .. } = &mut request else { panic!() };
    *lookup = owner.sign(Lookup { user: owner.public(), hints, ..lookup.value.clone() });
    *chain = handed;
    (wire, request)
}

async fn chain_of(scene: &Scene) -> ChainPart {
    let home = scene.home("source").await;
    let (wire, request) = first_write(scene, &home, vec![scene.first.hint()], None).await;
    let Request::ViaHome { lookup, .. } = request else { panic!() };
    let lookup = key_of("owner").sign(Lookup { known: 0, ..lookup.value });
    let Frame::Chain(part) = wire.call((&home, 0), &Request::Lookup(lookup)).await else {
        panic!()
    };
    part
}

#[test]
fn a_chain_that_a_user_hands_in_saves_the_lookup_unless_it_is_false() {
    for is_false in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, mut chain) = (scene.site("home").await, chain_of(&scene).await);
            if is_false {
                chain.card = chain.card.map(|card| key_of("forger").sign(card.value));
            }
            let (wire, request) =
                first_write(&scene, &home, vec![scene.first.hint()], Some(chain)).await;
            let meter = scene.first.meter();
            assert!(wire.call((&home, 1), &request).await.statement().is_some());
            let lookups = meter.calls(|it| matches!(it.request(), Some(Request::Chain { .. })));
            assert_eq!(lookups.len(), usize::from(is_false));
        });
    }
}

#[test]
fn a_lookup_waits_for_a_hint_whose_answer_is_on_its_way() {
    for replica in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let (wire, request) = first_write(&scene, &home, vec![scene.first.hint()], None).await;
            let far = Uplink { delay: ms(250), ..Uplink::default() };
            scene.world.set_uplink(&scene.first.config.replicas, far);
            scene.world.set_handshake_price(8);
            assert!(wire.call((&home, replica), &request).await.statement().is_some());
        });
    }
}

#[test]
fn a_home_goes_on_asking_the_hints_where_a_group_has_gone() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, chain) = (scene.home("home").await, chain_of(&scene).await);
        let second = scene.hand_off("second").await;
        sleep(seconds(5)).await;
        scene.first.crash_all();
        second.crash_all();
        let (wire, request) = first_write(&scene, &home, vec![second.hint()], Some(chain)).await;
        let comeback = async {
            sleep(seconds(3)).await;
            second.start_all().await;
        };
        let answer = timeout(seconds(10), wire.call((&home, 0), &request));
        assert_eq!(tokio::join!(answer, comeback).0.unwrap().statement().unwrap().value.tenure, 1);
    });
}

#[test]
fn a_busy_home_uses_every_replica_of_the_authority_and_survives_the_death_of_any() {
    for victim in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let members = join_all((0..30).map(|_| member_of(&scene, &home))).await;
            let meter = scene.first.meter();
            let write = async |(user, _): &(User, Wire)| {
                for _ in 0..20 {
                    user.group.send_text(scene.stream, "busy").await.unwrap();
                }
            };
            let passed = |it: &Called| matches!(it.up(), Some(Up::Pass { .. }));
            let crash = async {
                within(seconds(5), "half the writes", || meter.calls(passed).len() >= 300).await;
                for replica in 0..3 {
                    assert!(meter.calls(|it| passed(it) && it.replica == replica).len() > 50);
                }
                scene.first.crash(victim);
            };
            tokio::join!(join_all(members.iter().map(write)), crash);
            assert!(meter.calls(passed).len() <= 600 + 30);
            assert_eq!(texts(&history(&scene.owner, scene.stream).await).len(), 600);
        });
    }
}
