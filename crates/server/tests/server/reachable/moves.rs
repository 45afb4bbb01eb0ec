//! Servers change their addresses and members their homes, and nobody loses the way to a group.

use guildhall_client::{Group, Options};
use guildhall_protocol::{Card, Content, Frame, Policy, Problem, Profile, Window};
use guildhall_server::{Allow, Config};

use crate::harness::*;

/// The server of `site` with its replica `moved` at a new address, and all of them restarted.
async fn move_replica(scene: &Scene, site: &Site, moved: usize) -> Site {
    let mut config = site.config.clone();
    config.addresses[moved] = format!("moved-{}", config.addresses[moved]);
    config.replicas = config.addresses.clone();
    site.crash_all();
    scene.world.node(&config.replicas[moved]).disk().restore(&site.back_up()[moved]);
    scene.site_with(config).await
}

/// Moves the group's server one replica at a time, and calls `between` after the first two.
async fn move_server(scene: &mut Scene, between: impl AsyncFn(&Scene)) {
    for replica in 0..3 {
        scene.first = move_replica(scene, &scene.first, replica).await;
        if replica < 2 {
            sleep(seconds(3)).await;
            between(scene).await;
            sleep(seconds(7)).await;
        }
    }
}

/// The user's next run, with `home` as their home.
pub fn restored(scene: &Scene, user: &User, home: Option<&Site>) -> (User, Group) {
    let options = Options { home: home.map(Site::hint), ..Options::default() };
    let device = scene.device(&user.key, options);
    let group = device.group.client().restore(user.group.state());
    (device, group)
}

/// Keeps `user` from calling the group's server, wherever that moves.
fn confine(scene: &Scene, user: &User) {
    for address in &scene.first.config.addresses {
        scene.world.cut(user.node.address(), address);
        scene.world.cut(user.node.address(), &format!("moved-{address}"));
    }
}

pub async fn retire(scene: &Scene) -> Site {
    let second = scene.hand_off("second").await;
    sleep(seconds(5)).await;
    scene.first.crash_all();
    second
}

#[test]
fn a_tail_that_stays_open_learns_the_addresses_that_its_server_takes_while_it_runs() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let mut session = scene.join(&member).await;
        let mut config = scene.first.config.clone();
        config.addresses.push("later:0".into());
        let follow = async { while session.next().await.is_ok() {} };
        let reload = async {
            sleep(seconds(1)).await;
            for replica in scene.first.replicas() {
                scene.first.server(replica).reload(Config { replica, ..config.clone() });
            }
            sleep(seconds(3)).await;
        };
        tokio::select! {
            () = follow => panic!("the session has ended"),
            () = reload => {}
        }
        assert_eq!(member.group.card().unwrap().hint, config.hint());
    });
}

#[test]
fn a_member_who_has_changed_their_home_finds_the_group_after_a_retirement() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (old, new) = (scene.home("old").await, scene.home("new").await);
        let member = scene.resident(&old).await;
        scene.join(&member).await;
        let (_device, group) = restored(&scene, &member, Some(&new));
        group.client().register("ada").await.unwrap();
        // The new home is refused, so the change of profile goes direct.
        group.snapshot().await.unwrap();
        group.set_profile(group.client().profile()).await.unwrap();
        let (client, state) = (group.client().clone(), group.state());
        drop(group);
        old.crash_all();
        sleep(seconds(60)).await;

        let _second = retire(&scene).await;
        client.restore(state).send_text(scene.stream, "back").await.unwrap();
    });
}

#[test]
fn a_member_who_changes_their_home_after_a_retirement_finds_the_group_through_the_former() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (old, new) = (scene.home("old").await, scene.home("new").await);
        let member = scene.resident(&old).await;
        scene.join(&member).await;
        let (_device, group) = restored(&scene, &member, Some(&new));
        let _second = retire(&scene).await;

        group.client().register("ada").await.unwrap();
        group.set_profile(group.client().profile()).await.unwrap();
    });
}

#[test]
fn a_home_that_is_full_during_a_handoff_files_it_once_it_has_room() {
    for crashes in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = small_home(&scene).await;
            let (online, away) = (scene.resident(&home).await, scene.resident(&home).await);
            scene.join(&away).await;
            let session = scene.join(&online).await;
            fill(&home).await;
            let _second = retire(&scene).await;
            drop((session, online));
            if crashes {
                home.crash_all();
                home.start_all().await;
            }
            sleep(seconds(90)).await;
            make_room(&home);
            sleep(seconds(300)).await;
            home.crash_all();
            home.start_all().await;
            away.group.send_text(scene.stream, "back").await.unwrap();
        });
    }
}

#[test]
fn a_group_that_was_first_used_through_a_full_home_is_not_forgotten_there() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = small_home(&scene).await;
        let member = scene.resident(&home).await;
        fill(&home).await;
        scene.join(&member).await;
        sleep(seconds(90)).await;
        let _second = retire(&scene).await;
        make_room(&home);
        sleep(seconds(300)).await;
        member.group.send_text(scene.stream, "back").await.unwrap();
    });
}

pub async fn small_home(scene: &Scene) -> Site {
    scene.world.node("home:0").disk().set_capacity("/", 32 << 20);
    scene.home("home").await
}

/// Another program takes the disk of `home` below its reserve.
pub async fn fill(home: &Site) {
    let bytes = (29 << 20) - home.disk_bytes() / home.replicas().len();
    home.each(|node| {
        let disk = node.disk().mount();
        let ballast = disk.create("/ballast".as_ref()).unwrap();
        ballast.append(&vec![0; bytes]).unwrap();
        ballast.sync().and_then(|()| disk.sync_dir("/".as_ref())).unwrap();
    });
    within(seconds(60), "the home is full", || home.status(0).disk.is_full).await;
}

pub fn make_room(home: &Site) {
    home.node(0).disk().mount().remove("/ballast".as_ref()).unwrap();
}

#[test]
fn a_home_keeps_new_addresses_for_all_groups_of_a_server_when_its_trunk_has_closed() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (writer, idle) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&writer).await;
        let other = idle.group.client().found(&scene.first.hint(), "Other", Policy::Full).await;
        let other = other.unwrap();
        let (_device, unaware) = restored(&scene, &writer, Some(&home));
        [&writer, &idle, &_device].into_iter().for_each(|user| confine(&scene, user));
        move_server(&mut scene, async |scene| {
            writer.group.send_text(scene.stream, "moved").await.unwrap();
        })
        .await;
        home.crash_all();
        home.start_all().await;

        other.send_text(other.id().stream(), "found").await.unwrap();
        unaware.send_text(scene.stream, "found").await.unwrap();
    });
}

#[test]
fn members_learn_new_addresses_by_whatever_they_do() {
    for (home, has_tail) in ["none", "first", "other"].map(|it| [(it, false), (it, true)]).concat()
    {
        run(async {
            let mut scene = Scene::new(Policy::Full).await;
            let other = scene.home("other").await;
            let member = match home {
                "none" => scene.user(),
                "first" => scene.resident(&scene.first).await,
                _ => scene.resident(&other).await,
            };
            let mut session = scene.join(&member).await;
            let _reader = has_tail.then(move || {
                guildhall_host::Task::spawn(async move {
                    while !matches!(session.next().await, Ok(None)) {}
                })
            });
            move_server(&mut scene, async |scene| match has_tail {
                // Long enough for a spot check, since a home's tails outlast the restarts.
                true => sleep(seconds(if home == "other" { 125 } else { 5 })).await,
                false => drop(member.group.send_text(scene.stream, "moved").await.unwrap()),
            })
            .await;

            let (_device, group) = restored(&scene, &member, None);
            // A server that has just started serves nobody until it has heard a witness.
            scene.through(&scene.first, 0).snapshot().await.unwrap();
            other.crash_all();
            let sent = group.send_text(scene.stream, "found").await;
            assert!(sent.is_ok(), "home {home}, tail {has_tail}: {sent:?}");
        });
    }
}

#[test]
fn a_member_who_only_writes_learns_new_addresses_while_their_home_is_down() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        home.crash_all();
        sleep(seconds(10)).await;
        scene.first.server(0).confirm_silence().await.unwrap();
        move_server(&mut scene, async |scene| {
            member.group.send_text(scene.stream, "moved").await.unwrap();
        })
        .await;
        member.group.send_text(scene.stream, "found").await.unwrap();
    });
}

#[test]
fn a_member_who_only_reads_learns_new_addresses_for_all_their_groups_at_that_server() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let client = member.group.client();
        let found = async || client.found(&scene.first.hint(), "Other", Policy::Full).await;
        let (open, saved, closed) =
            (found().await.unwrap(), found().await.unwrap(), found().await.unwrap().state());
        move_server(&mut scene, async |scene| {
            member.group.read(scene.stream, Window::newest(1)).await.unwrap();
        })
        .await;
        member.group.read(scene.stream, Window::newest(1)).await.unwrap();
        open.snapshot().await.unwrap();
        client.restore(closed).snapshot().await.unwrap();
        let (device, _) = restored(&scene, &member, None);
        device.group.client().restore(saved.state()).snapshot().await.unwrap();
    });
}

#[test]
fn a_server_that_is_restored_from_an_old_backup_signs_a_newer_card_once_its_time_is_confirmed() {
    run(async {
        const LATER_S: i64 = 30 * 24 * 3600;
        let scene = Scene::new(Policy::Full).await;
        sleep(seconds(60)).await;
        let (site, backup) = (&scene.first, scene.first.back_up());
        site.crash_all();
        site.each(|node| node.set_clock_offset(LATER_S / 10));
        site.start_all().await;
        sleep(seconds(1)).await;
        scene.owner.locate().await.unwrap();
        let before = scene.owner.card().unwrap().serial;

        site.crash_all();
        site.each(|node| node.set_clock_offset(LATER_S));
        site.restore(&backup).await;
        sleep(seconds(5)).await;
        site.server(0).confirm_time(scene.wire(None).now() + LATER_S as u32).await.unwrap();
        sleep(seconds(5)).await;
        for replica in site.replicas() {
            let group = scene.through(site, replica);
            group.locate().await.unwrap();
            assert!(group.card().unwrap().serial > before);
        }
    });
}

#[test]
fn a_user_can_repeat_their_registration_when_the_home_takes_no_new_ones() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = small_home(&scene).await;
        let options = || Options { home: Some(home.hint()), ..Options::default() };
        let [ada, bob] = ["ada", "bob"].map(|name| scene.device(&key_of(name), options()));
        ada.group.client().register("ada").await.unwrap();
        fill(&home).await;
        ada.group.client().register("ada").await.unwrap();

        home.crash_all();
        let closed = Config { registrations: Allow::Nobody, ..home.config.clone() };
        let _closed = scene.site_with(closed).await;
        ada.group.client().register("ada").await.unwrap();
        for (user, handle) in [(&ada, "other"), (&bob, "ada"), (&bob, "bob")] {
            let error = user.group.client().register(handle).await.unwrap_err();
            assert!(error.to_string().contains("does not allow"), "{error}");
        }
    });
}

#[test]
fn a_home_that_moves_while_nobody_is_online_is_told_of_the_next_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        sleep(seconds(60)).await;
        let home = move_replica(&scene, &home, 0).await;
        sleep(seconds(60)).await;

        let _second = retire(&scene).await;
        let (_device, group) = restored(&scene, &member, Some(&home));
        group.send_text(scene.stream, "back").await.unwrap();
    });
}

#[test]
fn a_home_that_is_put_back_from_a_backup_is_told_of_a_handoff_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        sleep(seconds(60)).await;
        let backup = home.back_up();
        let _second = retire(&scene).await;
        home.restore(&backup).await;
        sleep(seconds(300)).await;
        member.group.send_text(scene.stream, "back").await.unwrap();
    });
}

#[test]
fn a_home_is_told_of_a_handoff_whichever_replica_took_its_request() {
    for replica in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, member) = (scene.home("home").await, scene.member().await);
            // The trunk opens, for someone whom the roster does not name.
            assert!(scene.resident(&home).await.group.snapshot().await.is_err());
            let mut wire = scene.wire(Some(home.key()));
            wire.is_server = true;
            let moved = Content::SetProfile(Profile { name: "ada".into(), home: Some(home.key()) });
            let request = wire.submit(vec![wire.entry(&member.key, scene.stream, moved)]);
            // Only the trunk's replica has the card. A home brings it to any other.
            if wire.call((&scene.first, replica), &request).await
                == Frame::Problem(Problem::Unavailable)
            {
                let card = Card {
                    hint: home.hint(),
                    serial: 1,
                    name: "home".into(),
                    web: None,
                    extensions: <_>::default(),
                };
                wire.card = Some(key_of("home").sign(card));
                wire.call((&scene.first, replica), &request).await;
            }
            sleep(seconds(60)).await;

            let _second = retire(&scene).await;
            let (_device, group) = restored(&scene, &member, Some(&home));
            assert!(group.snapshot().await.is_ok(), "by replica {replica}");
        });
    }
}

/// A group that was handed to a server which then moved while nobody used it. Also a member's
/// home, and the former server.
async fn moved_while_quiet() -> (Scene, User, [Site; 2]) {
    let mut scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let member = scene.resident(&home).await;
    drop(scene.join(&member).await);
    let second = scene.hand_off("second").await;
    let former = std::mem::replace(&mut scene.first, second);
    // By then the home has closed its trunk.
    sleep(seconds(200)).await;
    move_server(&mut scene, async |_| {}).await;
    sleep(seconds(30)).await;
    (scene, member, [home, former])
}

#[test]
fn a_home_follows_an_authority_that_moves_while_its_group_is_quiet() {
    run(async {
        let (scene, member, [home, _former]) = moved_while_quiet().await;
        let (device, group) = restored(&scene, &member, Some(&home));
        confine(&scene, &device);
        group.send_text(scene.stream, "found").await.unwrap();
    });
}

#[test]
fn an_old_link_leads_to_an_authority_that_has_moved_since_the_handoff() {
    run(async {
        let (scene, _, _sites) = moved_while_quiet().await;
        scene.user().group.join(&scene.link, &<_>::default()).await.unwrap();
    });
}

#[test]
fn a_standby_that_moves_is_still_fed() {
    run(async {
        let mut it = crate::saved::standbys::Guarded::new().await;
        for replica in 0..3 {
            it.standby = move_replica(&it.scene, &it.standby, replica).await;
            sleep(seconds(3)).await;
        }
        it.scene.say("after the move").await;
        sleep(seconds(10)).await;
        it.scene.first.crash_all();
        it.scene.owner.rescue(Some(&it.standby.hint())).await.unwrap();
        let kept = texts(&history(&it.scene.owner, it.scene.stream).await);
        assert_eq!(kept.last().unwrap(), "after the move");
    });
}
