//! An idle tail soon notices that its replica is gone, also one of a release that says `Idle` rarely.

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, Policy, Request, Status};

use crate::harness::*;

/// Has `site` say `Idle` only as often as it must.
fn make_sparing(site: &Site) {
    site.alter(|_, response| {
        let (mut last, idle) = (None::<Instant>, Frame::Status(Status::Idle).to_bytes());
        let pass = move |frame: bytes::Bytes| {
            let is_early = frame == idle && last.is_some_and(|at| at.elapsed() < seconds(29));
            if !is_early {
                last = (frame == idle).then(Instant::now);
            }
            stream::iter((!is_early).then_some(frame))
        };
        response.flat_map(pass).boxed()
    });
}

#[test]
fn an_idle_tail_soon_leaves_a_replica_that_freezes() {
    for (is_sparing, idle_s) in [(false, 5), (false, 8), (true, 5), (true, 16)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, user) = (&scene.first, scene.user());
            is_sparing.then(|| make_sparing(site));
            let mut session = scene.join(&user).await;
            read_for(&mut session, seconds(idle_s)).await;
            let followed = site.replicas().find(|&it| site.status(it).open_tails == 1).unwrap();
            site.node(followed).pause();
            let frozen = Instant::now();
            let last = scene.say("news").await;
            reach(&mut session, scene.stream, last).await;
            assert!(frozen.elapsed() < seconds(10), "{:?}", frozen.elapsed());
        });
    }
}

#[test]
fn it_stays_with_one_that_works_and_asks_only_one_that_says_little() {
    for is_sparing in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let user = scene.user();
            is_sparing.then(|| make_sparing(&scene.first));
            let mut session = scene.join(&user).await;
            read_for(&mut session, seconds(5)).await;
            let before = user.tap.requests().len();
            assert_eq!(reconnects(&read_for(&mut session, seconds(50)).await), 0);
            let asked = user.tap.requests().split_off(before);
            assert!(asked.iter().all(|it| matches!(it, Request::Chain { .. })), "{asked:?}");
            assert_eq!(asked.len(), if is_sparing { 7 } else { 0 });
        });
    }
}
