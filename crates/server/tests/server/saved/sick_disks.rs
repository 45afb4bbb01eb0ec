//! A history disk dies or hangs, and its replica's other disk lives.

use std::io::ErrorKind;

use guildhall_client::Options;
use guildhall_protocol::{Policy, Setting};
use guildhall_server::Unfit;

use crate::harness::*;

/// A group whose history is on the history disks and in no cache, and what makes each of those hang.
async fn scene() -> (Scene, [Hang; 3]) {
    let (scene, hangs) = (Scene::new(Policy::Full).await, <[Hang; 3]>::default());
    let site = &scene.first;
    // The retraction brings a checkpoint, and the last start has no recent entries to recall.
    scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
    sleep(seconds(400)).await;
    scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
    sleep(seconds(30)).await;
    site.crash_all();
    for (replica, hang) in hangs.iter().enumerate() {
        site.try_start_on(replica, |host| hang.put_under(host)).await.unwrap();
    }
    sleep(seconds(30)).await;
    (scene, hangs)
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dies,
    /// It takes writes, and gives nothing back.
    Unreadable,
    Hangs,
    /// Its files cannot be opened.
    Refuses(ErrorKind),
}

const FAULTS: [Fault; 5] = [
    Fault::Dies,
    Fault::Unreadable,
    Fault::Hangs,
    Fault::Refuses(ErrorKind::ReadOnlyFilesystem),
    Fault::Refuses(ErrorKind::PermissionDenied),
];

fn strike((scene, hangs): &(Scene, [Hang; 3]), replica: usize, fault: Fault) {
    let node = scene.first.node(replica);
    match fault {
        Fault::Hangs => hangs[replica].begin(),
        Fault::Refuses(why) => node.disk().refuse("/sealed", why),
        _ => node.disk().fail_reads(|path, _| path.starts_with("/sealed")),
    }
    if let Fault::Dies = fault {
        node.disk().forget_directory("/sealed/store-0");
    }
}

#[test]
fn messages_expire_whatever_happens_to_the_leaders_history_disk() {
    for fault in FAULTS {
        run(async {
            let stage = scene().await;
            let (scene, sick) = (&stage.0, stage.0.first.leader());
            strike(&stage, sick, fault);
            scene.owner.set(scene.stream, Setting::RetentionS(Some(1))).await.unwrap();
            sleep(seconds(20)).await;
            assert_eq!(texts(&history(&scene.owner, scene.stream).await).len(), 0, "{fault:?}");
            let leader = scene.first.leader();
            for _ in 0..100 {
                sleep(seconds(1)).await;
                assert!(scene.first.leader() == leader && leader != sick, "{fault:?}");
                assert!(!scene.first.status(sick).serving, "{fault:?}");
            }
        });
    }
}

#[test]
fn a_group_can_leave_whatever_happens_to_the_leaders_history_disk() {
    for fault in FAULTS {
        run(async {
            let stage = scene().await;
            let target = stage.0.site("second").await;
            strike(&stage, stage.0.first.leader(), fault);
            let handed = timeout(seconds(20), stage.0.owner.hand_off(&target.hint())).await;
            assert!(matches!(handed, Ok(Ok(_))), "{fault:?}: {handed:?}");
        });
    }
}

#[test]
fn readers_leave_a_replica_whose_history_disk_hangs() {
    for sick in 0..3 {
        run(async {
            let stage = scene().await;
            let (scene, home) = (&stage.0, stage.0.home("home").await);
            let resident = scene.resident(&home).await;
            scene.join(&resident).await;
            strike(&stage, sick, Fault::Hangs);
            let devices = (0..8).map(|_| scene.device(&key_of("owner"), Options::default()).group);
            let read = async |group| {
                let slots = timeout(seconds(6), history(&group, scene.stream)).await;
                assert_eq!(texts(&slots.expect("the read ends")).len(), 199);
            };
            futures::future::join_all(devices.chain([resident.group.clone()]).map(read)).await;
        });
    }
}

#[test]
fn a_replica_serves_and_leads_again_once_its_history_disk_is_back() {
    run(async {
        let stage = scene().await;
        let (scene, site, sick) = (&stage.0, &stage.0.first, stage.0.first.leader());
        strike(&stage, sick, Fault::Unreadable);
        scene.owner.set(scene.stream, Setting::RetentionS(Some(1))).await.unwrap();
        within(seconds(10), "it yields", || !site.status(sick).serving).await;
        assert_eq!(site.status(sick).unfit, Some(Unfit::DiskFails));
        sleep(seconds(10)).await;
        site.node(sick).disk().fail_reads(|_, _| false);
        within(seconds(30), "it serves", || site.status(sick).serving).await;
        sleep(seconds(40)).await;
        assert_eq!(site.leader(), sick);
    });
}

#[test]
fn disks_that_hang_at_all_three_take_none_of_them_out() {
    run(async {
        let stage = scene().await;
        let (scene, site) = (&stage.0, &stage.0.first);
        site.replicas().for_each(|replica| strike(&stage, replica, Fault::Hangs));
        let read = async |replica| {
            let owner = scene.through(site, replica);
            assert!(timeout(seconds(10), history(&owner, scene.stream)).await.is_err());
        };
        futures::future::join_all(site.replicas().map(read)).await;
        let term = site.status(0).logs[0].term;
        for _ in 0..30 {
            scene.say("still here").await;
            for status in site.statuses() {
                assert_eq!((status.serving, status.unfit), (true, Some(Unfit::DiskHangs)));
                assert_eq!(status.logs[0].term, term);
            }
            sleep(seconds(1)).await;
        }
    });
}

/// Each is found slow only when it is read, so the others always seem fit.
#[test]
fn disks_that_are_all_slow_do_not_pass_a_read_round_for_ever() {
    run(async {
        let (scene, hangs) = scene().await;
        let site = &scene.first;
        let mut served = Vec::new();
        for replica in [0, 1, 2, 0, 1, 2] {
            hangs[replica].begin();
            let owner = scene.through(site, replica);
            let is_hung = || site.status(replica).unfit == Some(Unfit::DiskHangs);
            tokio::select! {
                biased;
                _ = within(seconds(5), "it is found slow", is_hung) => {}
                _ = history(&owner, scene.stream) => panic!("the read did not reach the disk"),
            }
            sleep(ms(500)).await;
            served.push(site.status(replica).serving);
            hangs[replica].end();
            sleep(seconds(2)).await;
        }
        assert_eq!(served, [false, false, true, true, true, true]);
    });
}

#[test]
fn a_disk_that_stays_hung_after_a_stall_of_all_three_yields() {
    run(async {
        let (scene, hangs) = scene().await;
        let (site, sick) = (&scene.first, scene.first.leader());
        hangs.iter().for_each(Hang::begin);
        let read = async |replica| {
            let owner = scene.through(site, replica);
            assert!(timeout(seconds(5), history(&owner, scene.stream)).await.is_err());
        };
        futures::future::join_all(site.replicas().map(read)).await;
        site.replicas().filter(|replica| *replica != sick).for_each(|it| hangs[it].end());
        within(seconds(10), "it yields", || !site.status(sick).serving).await;
        sleep(seconds(2)).await;
        assert_ne!(site.leader(), sick);
    });
}

#[test]
fn a_replica_is_not_well_while_no_disk_gives_its_history() {
    for fault in [Fault::Unreadable, Fault::Hangs] {
        run(async {
            let stage = scene().await;
            let (scene, site) = (&stage.0, &stage.0.first);
            site.replicas().for_each(|replica| strike(&stage, replica, fault));
            let owners = Vec::from_iter(site.replicas().map(|it| scene.through(site, it)));
            let read = |owner| timeout(seconds(5), history(owner, scene.stream));
            let reads = futures::future::join_all(owners.iter().map(read)).await;
            assert!(reads.iter().all(Result::is_err));
            assert!(site.statuses().iter().all(|it| it.serving && !it.is_well()), "{fault:?}");

            site.each(|node| node.disk().mend());
            stage.1.iter().for_each(Hang::end);
            within(seconds(5), "all are well", || site.statuses().iter().all(|it| it.is_well()))
                .await;
        });
    }
}

#[test]
fn a_history_disk_that_goes_read_only_is_noticed_while_nothing_uses_it() {
    run(async {
        let stage = scene().await;
        let (site, sick) = (&stage.0.first, stage.0.first.leader());
        strike(&stage, sick, Fault::Refuses(ErrorKind::ReadOnlyFilesystem));
        within(seconds(10), "it yields", || !site.status(sick).serving).await;
        assert_eq!(site.status(sick).unfit, Some(Unfit::DiskFails));
        site.node(sick).disk().mend();
        within(seconds(10), "it serves", || site.status(sick).serving).await;
    });
}

#[test]
fn a_replica_that_cannot_erase_purged_text_is_unfit_until_it_has() {
    run(async {
        let stage = scene().await;
        let (scene, site) = (&stage.0, &stage.0.first);
        // Its packs are open from here on, so no read fails.
        history(&scene.through(site, 1), scene.stream).await;
        let packs = || site.node(1).disk().image().files.into_keys();
        let pack = packs()
            .find(|it| it.starts_with("/sealed") && it.extension().is_some_and(|it| it == "pack"))
            .unwrap();
        site.node(1).disk().refuse(&pack, ErrorKind::PermissionDenied);
        let _second = scene.hand_off("second").await;
        let is_unfit = || site.status(1).unfit == Some(Unfit::DiskFails);
        within(seconds(60), "it is unfit", is_unfit).await;
        site.node(1).disk().mend();
        within(seconds(30), "it is fit", || !is_unfit()).await;
        assert!(packs().all(|it| it != pack));
    });
}
