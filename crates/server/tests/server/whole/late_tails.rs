//! Homes and tails that are not up to date when their authority goes down or changes.

use futures::{StreamExt, stream};
use guildhall_client::View;
use guildhall_host::{Reply, Response};
use guildhall_protocol::{Frame, Policy, Problem, Status, TailMode};
use guildhall_trunk::{Down, Up};

use crate::harness::*;

/// A tail that will need a backfill of `MEANWHILE` in about a second, and another at its home.
async fn a_tail_that_is_behind(scene: &Scene, home: &Site) -> [Reply; 2] {
    let (user, mut wire) = (scene.resident(home).await, scene.wire(None));
    user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    wire.via = Some(home.key());
    let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
    let mut following = wire.begin((home, 0), &ask).await;
    drain(&mut following, ms(200)).await;
    // The snapshot takes longer to send than the home holds a batch.
    home.alter(|_, response| {
        let next = |(mut response, is_sending): (Response, bool)| async move {
            if is_sending {
                sleep(seconds(12)).await;
            }
            let frame = response.next().await?;
            let is_snapshot = Frame::snapshot_heads(&frame).is_some();
            Some((frame, (response, is_snapshot)))
        };
        stream::unfold((response, false), next).boxed()
    });
    let mut late = wire.begin((home, 0), &ask).await;
    drain(&mut late, ms(200)).await;
    scene.say("MEANWHILE").await;
    sleep(seconds(11)).await;
    [late, following]
}

#[test]
fn a_tail_that_is_behind_is_told_of_an_outage_and_catches_up_after_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let [mut tail, _other] = a_tail_that_is_behind(&scene, &home).await;
        scene.first.crash_all();
        let (bytes, _) = drain(&mut tail, seconds(5)).await;
        assert!(contains(&bytes, &Frame::Status(Status::UpstreamDown).to_bytes()));
        scene.first.start_all().await;
        let (bytes, has_ended) = drain(&mut tail, seconds(10)).await;
        assert_eq!((contains(&bytes, b"MEANWHILE"), has_ended), (true, false));
    });
}

#[test]
fn a_tail_whose_backfill_all_replicas_refuse_for_a_while_catches_up_afterwards() {
    for problem in [Problem::Unavailable, Problem::Busy { retry_after_ms: 100 }] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let [mut tail, _other] = a_tail_that_is_behind(&scene, &home).await;
            let (until, refusal) =
                (Instant::now() + seconds(5), Frame::Problem(problem).to_bytes());
            scene.first.alter(move |called, response| match called.up() {
                Some(Up::Backfill { .. }) if called.at < until => {
                    stream::iter([refusal.clone()]).boxed()
                }
                _ => response,
            });
            let (bytes, has_ended) = drain(&mut tail, seconds(10)).await;
            assert_eq!((contains(&bytes, b"MEANWHILE"), has_ended), (true, false));
        });
    }
}

#[test]
fn a_tail_whose_backfill_meets_the_switch_goes_on_under_the_next_tenure() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let [mut tail, _other] = a_tail_that_is_behind(&scene, &home).await;
        // The backfill is answered after the release, and the next tenure's grants come later still.
        let after = |wait, response| {
            stream::once(sleep(wait)).flat_map(|()| stream::empty()).chain(response).boxed()
        };
        scene.first.alter(move |called, response| match called.up() {
            Some(Up::Backfill { .. }) => after(seconds(2), response),
            _ => response,
        });
        second.alter(move |called, response| match called.up() {
            Some(Up::Change { .. }) => after(seconds(2), response),
            _ => response,
        });
        sleep(seconds(1)).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let (bytes, has_ended) = drain(&mut tail, seconds(10)).await;
        assert_eq!((contains(&bytes, b"MEANWHILE"), has_ended), (true, false));
    });
}

#[test]
fn the_notice_of_a_handoff_goes_to_each_members_home_with_or_without_a_tail_and_to_no_other() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        let mut trunks = Vec::new();
        for replica in scene.first.replicas() {
            for server in [home.key(), key_of("stranger").public()] {
                let trunk = scene.wire(Some(server)).trunk((&scene.first, replica), 1, []).await;
                trunks.push((server == home.key(), trunk));
            }
        }
        scene.owner.hand_off(&second.hint()).await.unwrap();
        for (has_member, mut trunk) in trunks {
            let successor = match Down::from_prefixed(&drain(&mut trunk, ms(200)).await.0) {
                Some(Down::Flush(mut sections)) => sections.remove(0).successor,
                _ => None,
            };
            assert_eq!(successor.map(|it| it.value.hint.server), has_member.then(|| second.key()));
        }
    });
}
