//! A tail through a home stays open while its authority is in trouble, whatever other readers do.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use guildhall_client::{Event, View};
use guildhall_host::{Handler, Incoming, Reply, Response, Route};
use guildhall_protocol::{Policy, TailMode};
use guildhall_server::Server;
use guildhall_testhost::Uplink;
use guildhall_trunk::{CHANGES_MAX, Change, Down, End, Section, Up};

use crate::harness::*;
use crate::stage::*;

async fn quiet_resident(scene: &Scene, home: &Site) -> User {
    let user = scene.resident(home).await;
    user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    user
}

async fn open_tail(scene: &Scene, user: &User, home: &Site) -> Reply {
    let mut wire = scene.wire(None);
    wire.via = Some(home.key());
    let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
    let mut tail = wire.begin((home, 0), &ask).await;
    drain(&mut tail, ms(100)).await;
    tail
}

async fn assert_goes_on(scene: &Scene, tail: &mut Reply) {
    scene.say("AFTERWARDS").await;
    let (bytes, has_ended) = drain(tail, seconds(10)).await;
    assert_eq!((contains(&bytes, b"AFTERWARDS"), has_ended), (true, false));
}

/// Answers no fellow replica's call for some logs.
struct Deaf(Arc<Server>, Vec<usize>);

impl Handler for Deaf {
    fn handle(self: Arc<Self>, call: Incoming) -> Response {
        match call.route == Route::Log && self.1.contains(&call.body[0].into()) {
            true => stream::empty().boxed(),
            false => self.0.clone().handle(call),
        }
    }
}

fn deafen(site: &Site, replica: usize, logs: &[usize]) {
    site.node(replica).serve(Arc::new(Deaf(site.server(replica), logs.to_vec())));
}

/// A group on a server of three logs, and the number of its own.
async fn scene_of_three_logs() -> (Scene, usize) {
    let scene =
        scene_with(guildhall_server::Config { logs: 3, ..config("first", 3) }, |_| {}).await;
    let log = scene.first.config.log_of(scene.owner.id());
    (scene, log)
}

#[test]
fn a_tail_outlasts_an_outage_of_its_log_alone_and_the_trunk_stays() {
    run(async {
        let ((scene, log), spell) = (scene_of_three_logs().await, seconds(40));
        let (site, home) = (&scene.first, scene.home("home").await);
        let mut tail = open_tail(&scene, &quiet_resident(&scene, &home).await, &home).await;
        site.replicas().for_each(|replica| deafen(site, replica, &[log]));
        sleep(spell / 2).await;
        let trunks = || Vec::from_iter(site.statuses().iter().map(|status| status.open_trunks));
        assert_eq!(trunks().iter().sum::<usize>(), 1);
        sleep(spell / 2).await;
        site.replicas().for_each(|replica| deafen(site, replica, &[]));
        assert_goes_on(&scene, &mut tail).await;
    });
}

/// No replica yields, since none has a fellow that is fit.
#[test]
fn a_tail_goes_on_although_each_replica_has_lost_another_log() {
    for shift in 0..3 {
        run(async {
            let (scene, _) = scene_of_three_logs().await;
            let (site, home) = (&scene.first, scene.home("home").await);
            let mut tail = open_tail(&scene, &quiet_resident(&scene, &home).await, &home).await;
            site.replicas().for_each(|replica| deafen(site, replica, &[(replica + shift) % 3]));
            sleep(seconds(30)).await;
            assert_goes_on(&scene, &mut tail).await;
        });
    }
}

#[test]
fn a_new_tail_stays_open_although_the_homes_last_reader_has_just_been_removed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (last, next) =
            (quiet_resident(&scene, &home).await, quiet_resident(&scene, &home).await);
        // The authority hears of the first reader after their removal, and of the next later still.
        scene.first.alter(|called, response| match called.up() {
            Some(Up::Change { .. }) => {
                sleep(seconds(1)).map(|()| response).flatten_stream().boxed()
            }
            _ => response,
        });
        let _ended = open_tail(&scene, &last, &home).await;
        let mut tail = open_tail(&scene, &next, &home).await;
        last.group.leave(scene.stream).await.unwrap();
        sleep(seconds(1)).await;
        assert_goes_on(&scene, &mut tail).await;
    });
}

#[test]
fn a_new_tail_is_not_ended_by_grants_that_are_older_than_its_snapshot() {
    for has_left in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            delay_flushes(&scene.first, seconds(1));
            let user = quiet_resident(&scene, &home).await;
            let circle = scene.circle(&Vec::from_iter(has_left.then_some(&user))).await;
            let _earlier = open_tail(&scene, &user, &home).await;
            match has_left {
                true => drop(user.group.leave(circle).await.unwrap()),
                false => drop(scene.admit(circle, &user).await),
            }
            scene.say("meanwhile").await;
            let mut tail = open_tail(&scene, &user, &home).await;
            assert_goes_on(&scene, &mut tail).await;
        });
    }
}

/// Such grants look just like a removal from the circle.
#[test]
fn late_grants_in_a_quiet_group_do_not_end_a_new_tail() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        delay_flushes(&scene.first, seconds(1));
        let (user, circle) = (scene.resident(&home).await, scene.circle(&[]).await);
        let _earlier = scene.join(&user).await;
        sleep(ms(200)).await;
        scene.admit(circle, &user).await;
        let mut session = user.group.resume(&View::default()).await.unwrap();
        let mut events = Vec::new();
        let reading = async {
            while let Some(event) = session.next().await.unwrap() {
                events.push(event);
            }
        };
        assert!(tokio::time::timeout(seconds(5), reading).await.is_err());
        let last = scene.owner.send_text(circle, "later").await.unwrap().position();
        events.extend(reach(&mut session, circle, last).await);
        let snapshots = events.iter().filter(|it| matches!(it, Event::Snapshot(_))).count();
        assert!(snapshots == 1 && session.is_via_home(), "{snapshots} snapshots");
        assert_eq!(positions(&delivered(&events, circle)), span(last - 1..=last));
    });
}

/// The first grants lack the circle here too, but are newer than the snapshot.
#[test]
fn a_removal_between_the_snapshot_and_the_first_grants_still_ends_a_tail() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = quiet_resident(&scene, &home).await;
        let circle = scene.circle(&[&user]).await;
        // The home begins the tail only once the snapshot has been taken from it.
        home.alter(|_, mut response| {
            let tail = async move {
                let snapshot = response.next().await;
                let pause =
                    stream::once(async { sleep(seconds(1)).await }).filter_map(async |()| None);
                stream::iter(snapshot).chain(pause).chain(response)
            };
            stream::once(tail).flatten().boxed()
        });
        let mut tail = open_tail(&scene, &user, &home).await;
        scene.owner.kick(circle, user.id).await.unwrap();
        scene.owner.send_text(circle, "not for them").await.unwrap();
        let (frames, has_ended) = drain(&mut tail, seconds(3)).await;
        assert!(has_ended && !format!("{frames:?}").contains("not for them"), "{frames:?}");
    });
}

#[test]
fn an_authority_that_ends_every_subscription_is_not_sent_them_for_ever() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, group) = (scene.home("home").await, scene.owner.id());
        scene.first.alter(move |called, response| {
            let renew = move |()| {
                let section = Section { end: Some(End::Renew), ..Section::new(group, 0) };
                Down::Flush(guildhall_trunk::Dictionary::default().pack(vec![section])).to_bytes()
            };
            let endings = stream::repeat(()).then(|()| sleep(seconds(1))).map(renew);
            match called.up() {
                Some(Up::Open { .. }) => stream::select(response, endings).boxed(),
                _ => response,
            }
        });
        let mut tail = open_tail(&scene, &quiet_resident(&scene, &home).await, &home).await;
        assert!(drain(&mut tail, seconds(3)).await.1);
    });
}

#[test]
fn a_large_homes_subscriptions_wait_for_a_target_that_takes_long_to_activate() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target =
            release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target)).await;
        let mut home = scene.wire(Some(key_of("home").public()));
        home.tenure = 1;
        let reader = |number| Change::AddReader(key_of(&format!("user-{number}")).public());
        let mut trunk = home.trunk((&target, 0), 1, (0..CHANGES_MAX).map(reader)).await;
        let is_kept = timeout(seconds(8), trunk.next()).await.is_err();
        assert!(is_kept, "the target gave up the subscriptions of a large home");
        for _ in 0..3 {
            let more = home.change((&target, 0), 1, (0..CHANGES_MAX).map(reader));
            timeout(seconds(1), more).await.expect("they hold up no later change");
        }
        // The home states them again on its next trunk.
        scene.world.heal();
        assert_eq!(drain(&mut trunk, seconds(30)).await, (Vec::new(), true));
        assert_eq!(target.status(0).groups, 1);
    });
}
