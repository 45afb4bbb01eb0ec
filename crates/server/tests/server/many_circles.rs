//! Anyone can add a member to circles. However many, a snapshot stays small enough to use.

use guildhall_client::{Event, View};
use guildhall_protocol::{Content, Policy, Setting, StreamId};

use crate::harness::*;

/// As the documents state it.
const SNAPSHOT_BYTES_MAX: u64 = 12 << 20;

/// Two pests add `victim` to `count` circles, and commit `contents` in each.
async fn pester(scene: &Scene, victim: &User, count: usize, contents: &[Content]) -> Vec<StreamId> {
    let (wire, mut circles) = (scene.wire(None), Vec::new());
    for pest in [scene.member().await, scene.member().await] {
        for _ in 0..count / 2 {
            let circle = pest.group.create_circle("noise", Policy::Full).await.unwrap();
            let all = [Content::Add { user: victim.id }].into_iter().chain(contents.to_vec());
            let entries = all.map(|content| wire.entry(&pest.key, circle, content)).collect();
            wire.call((&scene.first, 0), &wire.submit(entries)).await;
            circles.push(circle);
        }
    }
    circles
}

#[test]
fn pages_that_do_not_fit_in_a_snapshot_are_read_after_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let victim = scene.member().await;
        let circles = pester(&scene, &victim, 1600, &[text(&"x".repeat(32 << 10))]).await;
        let (gaps, screens) = circles.split_at(1500);
        gaps.iter().for_each(|circle| victim.group.set_cursor(*circle, Some(2)));
        let view = View { first_screen: 1, streams: Some(screens.into()), tail: None };
        let before = victim.group.counts().received_bytes;
        let mut session = victim.group.resume(&view).await.unwrap();
        assert!(victim.group.counts().received_bytes - before < SNAPSHOT_BYTES_MAX);
        let events = catch_up(&mut session).await;
        assert!(circles.iter().all(|circle| positions(&delivered(&events, *circle)) == [2]));
    });
}

#[test]
fn circles_with_the_largest_settings_push_out_no_other() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let victim = scene.resident(&home).await;
        scene.join(&victim).await;
        let earlier = scene.circle(&[&victim]).await;
        let key = |name| Setting::Key { name, value: Some(vec![0; 1023].into()) };
        let settings = Vec::from_iter((0..8).map(|name| Content::Set(key(name.to_string()))));
        let noise = pester(&scene, &victim, 2000, &settings).await;
        let later = scene.circle(&[&victim]).await;

        let before = victim.group.counts().received_bytes;
        let snapshot = victim.group.snapshot().await.unwrap();
        assert!(victim.group.counts().received_bytes - before < SNAPSHOT_BYTES_MAX);
        assert!([earlier, later].iter().all(|circle| snapshot.stream(*circle).is_some()));

        // The home hears of no stream that the snapshot lacks, so it does not renew the tail.
        let mut session = victim.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        while let Ok(event) = timeout(seconds(2), session.next()).await {
            assert!(!matches!(event.unwrap(), Some(Event::Snapshot(_))));
        }
        let sent = victim.group.send_text(later, "still here").await.unwrap();
        reach(&mut session, later, sent.position()).await;
        drop(session);

        // Leaving one that is listed makes room for one that was not.
        let listed = noise.iter().find(|circle| snapshot.stream(**circle).is_some()).unwrap();
        victim.group.leave(*listed).await.unwrap();
        let after = victim.group.snapshot().await.unwrap();
        assert!(after.streams().iter().any(|stream| snapshot.stream(stream.id()).is_none()));
    });
}

#[test]
fn new_circles_do_not_push_out_an_old_one_with_large_settings() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let victim = scene.member().await;
        let old = scene.circle(&[&victim]).await;
        for name in ["a", "b", "c"] {
            let key = Setting::Key { name: name.into(), value: Some(vec![0; 1000].into()) };
            scene.owner.set(old, key).await.unwrap();
        }
        sleep(seconds(2)).await;
        pester(&scene, &victim, 2048, &[]).await;
        let snapshot = victim.group.snapshot().await.unwrap();
        assert!(snapshot.streams().len() == 2048 && snapshot.stream(old).is_some());
    });
}
