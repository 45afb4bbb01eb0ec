//! A start of all replicas is recorded with the server's named witness before anything is signed.

use guildhall_client::Error;
use guildhall_protocol::Policy;
use guildhall_server::Config;
use guildhall_testhost::World;

use crate::harness::*;
use crate::stage::*;

pub fn naming(name: &str, witness: &str) -> Config {
    Config { witness: Some(config(witness, 1).hint()), ..config(name, 3) }
}

async fn with_witness() -> (Scene, Site) {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let witness = Site::new(&world, config("witness", 1), false).await;
    let first = Site::new(&world, naming("first", "witness"), false).await;
    (Scene::on(world, first, Policy::Full).await, witness)
}

async fn is_served(scene: &Scene) -> bool {
    scene.user().group.join(&scene.link, &<_>::default()).await.is_ok()
}

pub async fn assert_held(scene: &Scene) {
    let joined = scene.user().group.join(&scene.link, &<_>::default()).await;
    assert_eq!(joined.err(), Some(Error::Stopped { server: scene.first.key() }));
}

#[test]
fn a_copy_of_a_stopped_server_shows_however_briefly_the_server_has_run_since() {
    run(async {
        let (scene, witness) = with_witness().await;
        scene.first.stop_all().await;
        let disks = scene.first.back_up();
        scene.first.start_all().await;
        scene.say("saved").await;
        scene.first.crash_all();
        witness.crash_all();
        witness.start_all().await;
        scene.first.restore(&disks).await;
        assert_held(&scene).await;

        scene.first.server(0).reopen(true).await.unwrap();
        for _ in 0..2 {
            scene.say("reopened").await;
            sleep(seconds(30)).await;
            scene.first.crash_all();
            scene.first.start_all().await;
        }
        scene.say("not held twice").await;
    });
}

#[test]
fn so_does_a_copy_of_a_running_server_although_no_member_has_a_home() {
    run(async {
        let (scene, _witness) = with_witness().await;
        sleep(seconds(30)).await;
        let disks = scene.first.back_up();
        sleep(seconds(13)).await;
        scene.first.restore(&disks).await;
        assert_held(&scene).await;
    });
}

#[test]
fn power_cuts_hold_nothing_and_wait_for_no_dead_home() {
    run(async {
        let (scene, _witness) = with_witness().await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(30)).await;
        home.crash_all();
        for round in 0..8 {
            scene.first.crash_all();
            scene.first.start_all().await;
            if round % 2 == 0 {
                scene.say("served").await;
            }
            sleep(ms(1700) * round).await;
        }
        assert!(is_served(&scene).await);
    });
}

#[test]
fn a_dead_witness_holds_up_only_a_start_of_all_replicas_until_it_is_back_or_given_up() {
    for is_given_up in [false, true] {
        run(async {
            let (scene, witness) = with_witness().await;
            let site = &scene.first;
            witness.crash_all();
            for replica in site.replicas() {
                site.crash(replica);
                site.start_all().await;
                scene.through(site, replica).send_text(scene.stream, "served").await.unwrap();
            }
            site.crash_all();
            site.start_all().await;
            assert!(!is_served(&scene).await);
            assert!(site.statuses().iter().all(|it| it.unwitnessed_groups == [scene.owner.id()]));
            match is_given_up {
                true => site.server(1).confirm_silence().await.unwrap(),
                false => witness.start_all().await,
            }
            sleep(seconds(10)).await;
            for replica in site.replicas() {
                scene.through(site, replica).send_text(scene.stream, "served").await.unwrap();
            }
            assert!(site.statuses().iter().all(|it| it.unwitnessed_groups.is_empty()));
        });
    }
}

#[test]
fn a_former_witness_shows_disks_from_before_the_change_and_is_not_needed_after_it() {
    for goes_back in [false, true] {
        run(async {
            let (scene, former) = with_witness().await;
            let (site, _second) = (&scene.first, scene.home("second").await);
            sleep(seconds(15)).await;
            let disks = site.back_up();
            reload(site, &naming("first", "second"));
            sleep(seconds(15)).await;
            if goes_back {
                site.restore(&disks).await;
                return assert_held(&scene).await;
            }
            former.crash_all();
            site.crash_all();
            let _site = scene.site_with(naming("first", "second")).await;
            assert!(is_served(&scene).await);
        });
    }
}

#[test]
fn two_servers_that_name_each_other_start_together() {
    run(async {
        let world = World::new(1);
        let [one, other] = [config("first", 3), config("other", 3)];
        let first = Config { witness: Some(other.hint()), ..one.clone() };
        let other = Site::new(&world, Config { witness: Some(one.hint()), ..other }, false).await;
        let first = Site::new(&world, first, false).await;
        let scene = Scene::on(world, first, Policy::Full).await;
        let theirs =
            scene.owner.client().found(&other.hint(), "Other", Policy::Full).await.unwrap();
        [&scene.first, &other].iter().for_each(|site| site.crash_all());
        tokio::join!(scene.first.start_all(), other.start_all());
        assert!(is_served_within(&scene, seconds(20)).await);
        theirs.send_text(theirs.id().stream(), "served").await.unwrap();
    });
}

#[test]
fn a_witness_that_is_restored_from_its_backup_still_shows_older_disks() {
    run(async {
        let (scene, witness) = with_witness().await;
        let keeper = Keeper::new(&scene.world, "kept", &witness);
        sleep(seconds(15)).await;
        keeper.back_up().await.unwrap();
        scene.first.stop_all().await;
        let disks = scene.first.back_up();
        scene.first.start_all().await;
        scene.say("saved").await;
        scene.first.stop_all().await;
        keeper.back_up().await.unwrap();
        keeper.restore(&witness, &[0]).await;
        scene.first.restore(&disks).await;
        assert_held(&scene).await;
    });
}

#[test]
fn a_second_rollback_shows_although_the_first_has_left_the_servers_time_behind() {
    for is_backup in [true, false] {
        run(async {
            let (scene, witness) = with_witness().await;
            let (site, keeper) = (&scene.first, Keeper::new(&scene.world, "kept", &scene.first));
            sleep(seconds(15)).await;
            keeper.back_up().await.unwrap();
            let disks = site.back_up();
            sleep(seconds(1500)).await;
            for _ in 0..3 {
                site.stop_all().await;
                site.start_all().await;
                scene.say("lost").await;
            }
            // Nobody can confirm the time, since every clock is as it was.
            [site, &witness].iter().for_each(|it| it.each(|node| node.set_clock_offset(-1500)));
            scene.world.node("owner:0").set_clock_offset(-1500);
            match is_backup {
                true => drop(keeper.restore(site, &[0]).await),
                false => site.restore(&disks).await,
            }
            assert_held(&scene).await;
            site.server(0).reopen(true).await.unwrap();
            sleep(seconds(30)).await;
            scene.say("reopened").await;

            let disks = site.back_up();
            scene.say("saved").await;
            sleep(seconds(25)).await;
            site.restore(&disks).await;
            assert_held(&scene).await;
        });
    }
}

fn reload(site: &Site, config: &Config) {
    site.replicas()
        .for_each(|replica| site.server(replica).reload(Config { replica, ..config.clone() }));
}

#[test]
fn a_new_witness_is_sent_runs_although_the_former_one_is_dead_and_the_status_says_so() {
    run(async {
        let (scene, former) = with_witness().await;
        let (site, _second) = (&scene.first, scene.home("second").await);
        sleep(seconds(15)).await;
        former.crash_all();
        reload(site, &naming("first", "second"));
        sleep(seconds(30)).await;
        let disks = site.back_up();
        scene.say("saved").await;
        sleep(seconds(25)).await;
        let statuses = site.statuses();

        site.crash_all();
        site.replicas().for_each(|replica| site.node(replica).disk().restore(&disks[replica]));
        let site = scene.site_with(naming("first", "second")).await;
        sleep(seconds(15)).await;
        assert!(site.is_in_phase("restored") || site.is_in_phase("held"), "{:?}", site.statuses());
        site.server(0).confirm_silence().await.unwrap();
        sleep(seconds(15)).await;
        assert_held(&scene).await;
        assert!(statuses.iter().any(|it| it.former_witnesses == [former.key()]));
        assert!(site.statuses().iter().all(|it| it.former_witnesses.is_empty()));
    });
}

#[test]
fn a_witness_that_has_moved_is_found_once_it_is_a_former_one() {
    run(async {
        let (scene, former) = with_witness().await;
        let (site, _second) = (&scene.first, scene.home("second").await);
        sleep(seconds(15)).await;
        former.crash_all();
        scene.world.node("moved:0").disk().restore(&former.back_up()[0]);
        let moved = scene.site_with(Config { key: key_of("witness"), ..config("moved", 1) }).await;
        reload(site, &Config { witness: Some(moved.hint()), ..config("first", 3) });
        sleep(seconds(25)).await;
        reload(site, &naming("first", "second"));
        sleep(seconds(25)).await;
        site.crash_all();
        let _site = scene.site_with(naming("first", "second")).await;
        assert!(is_served(&scene).await);
    });
}

#[test]
fn the_named_witness_confirms_the_time_after_an_outage_although_it_is_nobodys_home() {
    run(async {
        let (scene, _witness) = with_witness().await;
        sleep(seconds(15)).await;
        scene.first.stop_all().await;
        sleep(2 * HOUR).await;
        scene.first.start_all().await;
        sleep(seconds(10)).await;
        assert!(scene.first.statuses().iter().all(|it| it.logs[0].unconfirmed_time.is_none()));
    });
}
