//! Upkeep that keeps failing is named, with its cause, for as long as it does.

use guildhall_protocol::{Policy, Setting};

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::part;

fn failing(site: &Site) -> Vec<String> {
    let all = site.statuses().into_iter().flat_map(|status| status.failing_duties);
    all.map(|it| format!("{}: {}", it.duty, it.cause)).collect()
}

async fn is_named(site: &Site, duty: &str, cause: &str) {
    let is_it = |it: &String| it.starts_with(duty) && it.contains(cause);
    within(seconds(90), duty, || failing(site).iter().any(is_it)).await;
}

async fn is_mended(site: &Site) {
    within(seconds(90), "nothing fails", || failing(site).is_empty()).await;
}

/// A group whose first blocks are in the sealed directory alone.
async fn stored() -> Scene {
    let scene = Scene::new(Policy::Full).await;
    scene.chatter(300).await;
    sleep(seconds(700)).await;
    scene.trim().await;
    scene.first.crash_all();
    scene.first.start_all().await;
    scene
}

fn fail_reads(site: &Site, replica: usize) {
    site.node(replica).disk().fail_reads(|path, _| path.starts_with("/sealed"));
}

#[test]
fn a_feed_that_keeps_failing_is_named() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        assert_eq!(failing(&scene.first), [""; 0]);
        part(scene, &scene.first, standby);
        scene.say("not fed").await;
        is_named(&scene.first, "feed the standby", "does not answer").await;
        scene.world.heal();
        is_mended(&scene.first).await;

        part(scene, &scene.first, standby);
        scene.say("not fed").await;
        is_named(&scene.first, "feed the standby", "").await;
        scene.owner.set_standby(None).await.unwrap();
        is_mended(&scene.first).await;
    });
}

#[test]
fn a_retention_that_keeps_failing_is_named() {
    run(async {
        let scene = stored().await;
        let site = &scene.first;
        site.replicas().for_each(|replica| fail_reads(site, replica));
        scene.owner.set(scene.stream, Setting::RetentionS(Some(5))).await.unwrap();
        is_named(site, "purge expired messages", "cannot be read").await;
        site.each(|node| node.disk().mend());
        is_mended(site).await;
    });
}

#[test]
fn a_refill_that_keeps_failing_is_named() {
    run(async {
        let scene = stored().await;
        let site = &scene.first;
        site.crash(2);
        site.node(2).disk().wipe();
        (0..2).for_each(|replica| fail_reads(site, replica));
        site.start(2).await;
        is_named(site, "refill log 0", "did not send the history").await;
        site.each(|node| node.disk().mend());
        is_mended(site).await;
        site.settle().await;
    });
}

#[test]
fn an_erasure_that_keeps_failing_is_named() {
    run(async {
        let scene = stored().await;
        let site = &scene.first;
        site.node(2).disk().refuse("/sealed", std::io::ErrorKind::PermissionDenied);
        scene.owner.purge(scene.stream, super::one(5..9)).await.unwrap();
        is_named(site, "save a checkpoint, which erasure waits for", "").await;
        site.node(2).disk().mend();
        is_mended(site).await;
    });
}
