//! The owner finishes a handoff whose two servers lose contact at the release.

use guildhall_client::Options;
use guildhall_protocol::*;
use guildhall_testhost::Uplink;
use tokio::task::JoinHandle;

use crate::harness::*;
use crate::stage::*;

type Wait = JoinHandle<Result<Tenure, guildhall_client::Error>>;

/// Parts the two servers as the source releases the group.
pub async fn strand(scene: &Scene) -> (Site, Wait) {
    let target = scene.site("second").await;
    scene.world.set_uplink(&target.config.replicas, Uplink { delay: ms(40), ..Uplink::default() });
    let (wait, began) = (order(scene, &target), Instant::now());
    while !scene.first.is_in_phase("released") {
        assert!(began.elapsed() < seconds(300), "no release");
        sleep(ms(1)).await;
    }
    part(scene, &scene.first, &target);
    (target, wait)
}

#[test]
fn a_released_group_is_served_while_source_and_target_cannot_talk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target =
            release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target)).await;
        assert!(is_served_within(&scene, seconds(30)).await && target.status(0).groups == 1);
        scene.world.heal();
        within(seconds(60), "the source's erasure", || !scene.first.is_in_phase("")).await;
    });
}

#[test]
fn the_owner_carries_the_last_commits_and_the_seals_of_any_number_of_hidden_circles() {
    for makers in [0, 3] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            for _ in 0..makers {
                assert!(make_circles(&scene, &scene.member().await, 700).await);
            }
            let writer = scene.member().await.group;
            let hidden = writer.create_circle("hidden", Policy::Full).await.unwrap();
            let mut receipts = Vec::new();
            let write = async {
                loop {
                    receipts.push(writer.send_text(hidden, "during").await.unwrap().id());
                }
            };
            let (_target, wait) = tokio::select! {
                biased;
                stranded = strand(&scene) => stranded,
                () = write => unreachable!(),
            };
            assert_eq!(timeout(seconds(60), wait).await.unwrap().unwrap().unwrap().number, 1);
            let saved = ids(&history(&writer, hidden).await);
            assert!(receipts.iter().all(|id| saved.contains(id)));
            scene.audit().await;
        });
    }
}

#[test]
fn an_owner_who_had_stopped_waiting_finishes_it_by_repeating_the_order_on_any_device() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        sleep(HOUR).await;
        let other = scene.device(&key_of("owner"), Options::default()).group;
        assert_eq!(other.move_to(&target.hint()).await.unwrap().number, 1);
        scene.say("served").await;
    });
}

#[test]
fn an_owner_who_has_learnt_of_the_release_still_carries() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_target, wait) = strand(&scene).await;
        assert!(scene.owner.locate().await.is_err());
        assert_eq!(scene.owner.chain().unwrap().current().number, 1);
        assert_eq!(timeout(seconds(15), wait).await.unwrap().unwrap().unwrap().number, 1);
        scene.say("served").await;
    });
}

/// K923: the source waits 5 s for the target before it gives a parcel, so the owner need not as well.
#[test]
fn an_owner_who_has_learnt_of_the_release_carries_at_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, _wait) = strand(&scene).await;
        assert!(scene.owner.locate().await.is_err());
        let began = Instant::now();
        within(seconds(30), "the new tenure", || target.status(0).groups == 1).await;
        scene.say("served").await;
        assert!(began.elapsed() < seconds(10), "{:?}", began.elapsed());
    });
}

#[test]
fn a_waiting_owner_still_carries_after_a_restart_of_the_source() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_target, wait) = strand(&scene).await;
        scene.first.crash_all();
        sleep(seconds(10)).await;
        scene.first.start_all().await;
        assert_eq!(timeout(seconds(30), wait).await.unwrap().unwrap().unwrap().number, 1);
        scene.say("served").await;
    });
}

#[test]
fn a_waiting_owner_outlasts_seals_that_take_longer_than_the_time_limit() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for _ in 0..4 {
            assert!(make_circles(&scene, &scene.member().await, 1000).await);
        }
        let target = scene.site("second").await;
        let slow = Uplink { bits_per_s: Some(300_000), delay: ms(40), ..Uplink::default() };
        scene.world.set_uplink(&target.config.replicas, slow);
        let options = Options { time_limit: seconds(5), ..Options::default() };
        let owner = scene.device(&key_of("owner"), options).group;
        assert_eq!(owner.move_to(&target.hint()).await.unwrap().number, 1);
    });
}

/// `lose` takes the source away for good, just after the release.
fn expect_report_of_a_lost_source(has_home: bool, lose: fn(&Site)) {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        if has_home {
            scene.owner = scene.settle_at(&key_of("owner"), &home).await.group;
        }
        let (_target, wait) = strand(&scene).await;
        lose(&scene.first);
        let ended = timeout(seconds(25), wait).await.expect("the wait ends at the time limit");
        assert!(matches!(ended.unwrap(), Err(guildhall_client::Error::HandoffUnknown { .. })));
    });
}

#[test]
fn a_waiting_owner_learns_that_the_source_is_gone() {
    expect_report_of_a_lost_source(false, Site::crash_all);
}

#[test]
fn a_waiting_owner_who_has_a_home_learns_that_the_source_is_gone() {
    expect_report_of_a_lost_source(true, Site::crash_all);
}

#[test]
fn a_waiting_owner_learns_that_the_source_is_silent() {
    expect_report_of_a_lost_source(false, |source| source.each(|node| node.pause()));
}

#[test]
fn a_waiting_owner_learns_that_the_source_is_silent_also_if_it_has_redirected_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_target, wait) = strand(&scene).await;
        sleep(seconds(3)).await;
        scene.first.each(|node| node.pause());
        let ended = timeout(seconds(25), wait).await.expect("the wait ends at the time limit");
        assert!(ended.unwrap().is_err());
    });
}

#[test]
fn an_owner_with_a_short_time_limit_carries() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        let options = Options { time_limit: seconds(3), ..Options::default() };
        let other = scene.device(&key_of("owner"), options).group;
        assert_eq!(other.move_to(&target.hint()).await.unwrap().number, 1);
    });
}

#[test]
fn a_source_gives_no_parcel_while_the_link_passes_pings() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        assert!(make_circles(&scene, &scene.member().await, 700).await);
        let (target, wait) = strand(&scene).await;
        wait.abort();
        sleep(HOUR).await;
        let deliver = async |site: &Site, tenure, parcel| {
            let word = Delivery {
                server: site.key(),
                group: scene.owner.id(),
                tenure,
                parcel,
                member: None,
            };
            scene.wire(None).call((site, 0), &Request::Deliver(key_of("owner").sign(word))).await
        };
        let Frame::Parcel(holdings) = deliver(&target, 1, None).await else { panic!() };
        let trickle = Uplink { connection_bytes_per_s: Some(5000), ..Uplink::default() };
        scene.world.set_uplink(&target.config.replicas, trickle);
        scene.world.heal();
        let answer = deliver(&scene.first, 0, Some(holdings)).await;
        assert_eq!(answer, Frame::Done);
    });
}

#[test]
fn with_its_owner_away_too_a_released_group_waits_until_its_servers_can_talk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        let is_served = || target.status(0).groups == 1;
        let was_served = comes_true(seconds(120), is_served).await;
        scene.world.heal();
        assert!(comes_true(seconds(30), is_served).await);
        assert!(!was_served);
    });
}

#[test]
fn no_stranger_gets_parcels_and_they_show_nothing_of_hidden_circles() {
    let lengths = parking_lot::Mutex::new(Vec::new());
    for circles in [0, 40] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            assert!(make_circles(&scene, &scene.member().await, circles).await);
            let (target, wait) = strand(&scene).await;
            wait.abort();
            let deliver = async |signer, tenure: u32, parcel| {
                let site = [&scene.first, &target][tenure as usize];
                let word = Delivery {
                    server: site.key(),
                    group: scene.owner.id(),
                    tenure,
                    parcel,
                    member: None,
                };
                scene.wire(None).call((site, 0), &Request::Deliver(key_of(signer).sign(word))).await
            };
            let (mut parcel, mut seen) = (None, Vec::new());
            for tenure in [1, 0].into_iter().cycle() {
                // The target takes the source's parcel from anyone.
                let brought = parcel.clone().filter(|_| tenure == 0);
                assert_eq!(deliver("stranger", tenure, brought).await, Frame::Done);
                let Frame::Parcel(next) = deliver("owner", tenure, parcel).await else { break };
                assert!(!contains(&encode(&next), &scene.stream.0));
                seen.push(encode(&next).len());
                parcel = Some(next);
                let returned = deliver("owner", tenure, parcel.clone()).await;
                assert!(matches!(returned, Frame::Problem(Problem::BadRequest(_))), "{returned:?}");
            }
            assert_eq!(target.status(0).groups, 1);
            lengths.lock().push(seen);
        });
    }
    let lengths = lengths.into_inner();
    assert_eq!(lengths[0], lengths[1]);
}
