//! What several of these tests do, beyond the harness.

use futures::StreamExt;
use guildhall_client::{Error, Options};
use guildhall_protocol::{Addressed, Content, Frame, Policy, StreamId, Tenure, Verdict};
use guildhall_server::Config;
use guildhall_testhost::{Image, Uplink, World};
use guildhall_trunk::Up;
use tokio::task::JoinHandle;

use crate::harness::*;

pub const MIB: u64 = 1 << 20;

/// A group on a server of `config`, whose machines `prepare` has seen to before they start.
pub async fn scene_with(config: Config, prepare: impl FnOnce(&World)) -> Scene {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    prepare(&world);
    let first = Site::new(&world, config, false).await;
    Scene::on(world, first, Policy::Full).await
}

/// A group on disks of so many MiB.
pub async fn scene_on_disks_of(mib: u64) -> Scene {
    let disks = |world: &World| {
        let replicas = config("first", 3).replicas;
        replicas.iter().for_each(|it| world.node(it).disk().set_capacity("/", mib * MIB));
    };
    scene_with(config("first", 3), disks).await
}

/// A group whose standby is whole, on disks of so many MiB.
pub async fn scene_with_standby_of(mib: u64) -> (Scene, Site) {
    let (scene, config) = (Scene::new(Policy::Full).await, config("standby", 3));
    config.replicas.iter().for_each(|it| scene.world.node(it).disk().set_capacity("/", mib << 20));
    let standby = scene.site_with(config).await;
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(2)).await;
    assert!(standby.is_in_phase("standby: following"));
    (scene, standby)
}

pub fn link_of(bits_per_s: u64) -> Uplink {
    Uplink { bits_per_s: Some(bits_per_s), ..Uplink::default() }
}

/// Holds up all traffic between two servers.
pub fn part(scene: &Scene, one: &Site, other: &Site) {
    one.each(|from| other.each(|to| scene.world.cut(from.address(), to.address())));
}

/// Whether `holds` comes true within `limit`.
pub async fn comes_true(limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let wait = async {
        while !holds() {
            sleep(ms(100)).await;
        }
    };
    timeout(limit, wait).await.is_ok()
}

/// The owner says so many MB in `stream`. Returns the last position.
pub async fn write_mb(scene: &Scene, stream: StreamId, count: usize) -> u64 {
    scene.repeat(stream, &"x".repeat(50_000), 20 * count).await
}

/// Has `user` make `count` circles, of which their client knows nothing. Returns whether all were made.
pub async fn make_circles(scene: &Scene, user: &User, count: usize) -> bool {
    let wire = scene.wire(None);
    let circles = (0..count).map(|_| {
        let (name, history, profile) = ("new".into(), Policy::Full, <_>::default());
        let create = Content::Create { name, history, profile };
        let entry = wire.entry(&user.key, StreamId::ZERO, create).entry;
        Addressed { stream: entry.circle(wire.group), entry }
    });
    let mut are_made = true;
    for circles in Vec::from_iter(circles).chunks(256) {
        let answer = wire.call((&scene.first, 0), &wire.submit(circles.to_vec())).await;
        are_made &= matches!(answer, Frame::Verdicts(_))
            && verdicts(&answer).iter().all(|it| matches!(it, Verdict::Committed(_)));
    }
    are_made
}

/// The owner orders a handoff, and waits for it in a task of its own.
pub fn order(scene: &Scene, target: &Site) -> JoinHandle<Result<Tenure, Error>> {
    let (owner, hint) = (scene.owner.clone(), target.hint());
    tokio::spawn(async move { owner.hand_off(&hint).await })
}

/// Hands the group to a far server, and has `strike` happen before the seals can arrive there.
pub async fn release(scene: &Scene, uplink: Uplink, strike: impl FnOnce(&Site)) -> Site {
    let target = scene.site("second").await;
    scene.world.set_uplink(&target.config.replicas, Uplink { delay: ms(40), ..uplink });
    order(scene, &target);
    let began = Instant::now();
    while !scene.first.is_in_phase("released") {
        assert!(began.elapsed() < seconds(300), "no release");
        sleep(ms(1)).await;
    }
    strike(&target);
    target
}

/// Whether the owner, who reaches both servers, can write within `limit`.
pub async fn is_served_within(scene: &Scene, limit: Duration) -> bool {
    let owner = scene.device(&key_of("owner"), Options::default()).group;
    let write = async {
        while owner.send_text(scene.stream, "anyone there?").await.is_err() {
            sleep(seconds(1)).await;
        }
    };
    timeout(limit, write).await.is_ok()
}

/// The owner orders a handoff to a new server, which promises to take the group and is then parted
/// from the source. Returns that server, the owner's wait, and the source's disks at that moment.
pub async fn promise_and_part(
    scene: &Scene,
) -> (Site, JoinHandle<Result<Tenure, Error>>, Vec<Image>) {
    let target = scene.site("third").await;
    let wait = order(scene, &target);
    within(seconds(10), "a promise", || target.is_in_phase("promised")).await;
    part(scene, &scene.first, &target);
    (target, wait, scene.first.back_up())
}

/// The group goes to a second server. An hour later the first goes on from `disks`, with the order
/// that they hold. Returns whether `target` then serves the group too.
pub async fn is_taken_late(scene: &Scene, target: &Site, disks: &[Image]) -> bool {
    let second = scene.hand_off("second").await;
    sleep(HOUR).await;
    scene.first.crash_all();
    scene.world.heal();
    // It listens to nobody who knows better.
    scene.first.each(|node| scene.world.cut("owner:0", node.address()));
    scene.first.each(|node| scene.world.cut("home:0", node.address()));
    part(scene, &scene.first, &second);
    part(scene, target, &second);
    let go_on = async |replica| {
        scene.first.node(replica).disk().restore(&disks[replica]);
        scene.first.start(replica).await;
        // With its time in doubt it would end the attempt itself.
        let now = scene.wire(None).now();
        while scene.first.server(replica).confirm_time(now).await.is_err() {
            sleep(ms(1)).await;
        }
    };
    futures::future::join_all(scene.first.replicas().map(go_on)).await;
    comes_true(seconds(60), || target.status(target.leader()).groups == 1).await
}

/// Holds each flush of the trunks that open from now on, but none of the answers beside them.
pub fn delay_flushes(site: &Site, delay: Duration) {
    site.alter(move |called, response| match called.up() {
        Some(Up::Open { .. }) => {
            let held = move |(index, frame)| async move {
                sleep(delay * u32::from(index > 0)).await;
                frame
            };
            response.enumerate().then(held).boxed()
        }
        _ => response,
    });
}

pub const DAY_S: i64 = 24 * 3600;

/// Has a server's time follow its clocks over a stop, on a witness's word and not the operator's.
pub async fn leap(site: &Site) {
    sleep(seconds(5)).await;
    for replica in site.replicas() {
        let claimed = site.status(replica).logs[0].unconfirmed_time;
        claimed.into_iter().for_each(|time| site.server(replica).hear_witness(time));
    }
    sleep(seconds(5)).await;
}

/// Cuts the power of all replicas, and starts them with their clocks this far ahead.
pub async fn boot_with_clocks(site: &Site, offset_s: i64) {
    site.crash_all();
    site.each(|node| node.set_clock_offset(offset_s));
    site.start_all().await;
}

/// How far a new commit's date is from the true time.
pub async fn dating_error_s(scene: &Scene) -> u32 {
    let receipt = scene.owner.send_text(scene.stream, "dated").await.unwrap();
    receipt.header().time.abs_diff(scene.wire(None).now())
}
