//! What an audience that is online costs the next authority at a switch.

use futures::future::join_all;
use guildhall_client::{Session, View};
use guildhall_protocol::{Policy, TailMode};
use guildhall_testhost::Uplink;
use guildhall_trunk::{Change, Down, Up};

use crate::harness::*;

const READERS: usize = 60;

#[derive(Debug, Default, PartialEq)]
struct Cost {
    resumes: usize,
    readers_added: usize,
    readers_removed: usize,
    grants: usize,
}

async fn audience(scene: &Scene, resident: impl AsyncFn() -> User) -> Vec<Session> {
    let view = View { tail: Some(TailMode::Messages), ..View::default() };
    let join = async |_| resident().await.group.join(&scene.link, &view).await.unwrap();
    join_all((0..READERS).map(join)).await
}

/// Moves the group far away while residents write, so that their redirects overtake the seals.
/// Also returns the number of backfills.
async fn cost_of_switch(
    scene: &Scene,
    home: &Site,
    resident: impl AsyncFn() -> User,
) -> (Cost, usize) {
    let mut sessions = audience(scene, resident).await;
    let start = scene.say("welcome").await;
    join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, start))).await;
    let second = scene.site("second").await;
    scene.world.set_uplink(&second.config.replicas, Uplink { delay: ms(40), ..Uplink::default() });
    let (meter, target) = (second.meter(), second.hint());
    let write = async |session: &Session| loop {
        session.group().send_text(scene.stream, "chatter").await.unwrap();
    };
    tokio::select! {
        _ = join_all(sessions[..10].iter().map(write)) => {}
        done = scene.owner.hand_off(&target) => drop(done.unwrap()),
    }
    sleep(seconds(1)).await;
    let last = scene.say("still here").await;
    for events in join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await {
        // All but the seal.
        assert_eq!(texts(&delivered(&events, scene.stream)).len() as u64, last - start - 1);
    }

    let mut cost = Cost::default();
    for called in meter.calls(|called| called.caller == Some(home.key())) {
        cost.resumes += usize::from(called.is_open());
        let Some(Up::Change { changes, .. }) = called.up() else { continue };
        for (.., change) in changes {
            cost.readers_added += usize::from(matches!(change, Change::AddReader(_)));
            cost.readers_removed += usize::from(matches!(change, Change::RemoveReader(_)));
        }
    }
    for (.., frame) in meter.frames_to(home.key()) {
        let Some(Down::Flush(sections)) = Down::from_prefixed(&frame) else { continue };
        cost.grants += sections.iter().map(|section| section.grants.len()).sum::<usize>();
    }
    (cost, meter.calls(|called| matches!(called.up(), Some(Up::Backfill { .. }))).len())
}

const ONE_GRANT_EACH: Cost =
    Cost { resumes: 0, readers_added: READERS, readers_removed: 0, grants: READERS };

#[test]
fn a_fronts_reader_costs_one_grant_and_no_request() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let fronts = Fronts::new(&scene, &home, 3).await;
        let cost = cost_of_switch(&scene, &home, async || fronts.resident(&scene).await).await;
        assert_eq!(cost, (ONE_GRANT_EACH, 0));
    });
}

#[test]
fn so_does_a_reader_at_any_replica_of_a_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let cost = cost_of_switch(&scene, &home, async || scene.resident(&home).await).await;
        assert_eq!(cost, (ONE_GRANT_EACH, 0));
    });
}

#[test]
fn so_does_a_reader_whose_home_was_the_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = &scene.first;
        let cost = cost_of_switch(&scene, home, async || scene.resident(home).await).await;
        assert_eq!(cost, (ONE_GRANT_EACH, 0));
    });
}
