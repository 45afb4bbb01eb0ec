//! A replaced key stays out, whichever of a server and its witness goes back.

use guildhall_client::{Client, Environment, Group, Options, Recovered, View};
use guildhall_protocol::{Keyring, Policy};
use guildhall_server::Config;
use guildhall_testhost::World;

use crate::harness::*;
use crate::reachable::moves::small_home;

fn naming(name: &str, replicas: usize, witness: &Site) -> Config {
    Config { witness: Some(witness.hint()), ..config(name, replicas) }
}

async fn with_witness() -> (Scene, Site) {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let witness = Site::new(&world, config("witness", 1), false).await;
    let first = Site::new(&world, naming("first", 3, &witness), false).await;
    (Scene::on(world, first, Policy::Full).await, witness)
}

/// A device with Eve's first key and her phrase.
fn device(scene: &Scene, name: &str, home: Option<&Site>) -> Client {
    let environment = Environment::from(&scene.world.node(&format!("{name}:0")).start(None));
    let options = Options { home: home.map(Site::hint), ..Options::default() };
    Client::new(Keyring::generate([7; 16]), environment, options)
}

async fn replace(client: &Client, groups: &[Group]) {
    let Recovered { client, groups, .. } = client.replacement(groups).await.unwrap();
    client.announce_keys(&groups).await;
}

async fn member(scene: &Scene) -> Group {
    let session = device(scene, "eve", None).join(&scene.link, &View::default()).await;
    session.unwrap().group().clone()
}

async fn assert_out(scene: &Scene) {
    scene.say("served").await;
    let stolen = device(scene, "thief", None).invited(&scene.link);
    assert!(stolen.send_text(scene.stream, "stolen").await.is_err(), "the old key is back");
}

#[test]
fn a_restored_witness_is_given_the_keys_again() {
    run(async {
        let (scene, witness) = with_witness().await;
        let group = member(&scene).await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        let witness_keeper = Keeper::new(&scene.world, "witness-kept", &witness);
        keeper.back_up().await.unwrap();
        witness_keeper.back_up().await.unwrap();
        replace(group.client(), std::slice::from_ref(&group)).await;
        sleep(seconds(15)).await;
        witness_keeper.restore(&witness, &[0]).await;
        sleep(seconds(15)).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        assert_out(&scene).await;
    });
}

#[test]
fn a_restored_server_that_names_another_witness_takes_the_keys_from_the_former_one() {
    run(async {
        let (scene, _former) = with_witness().await;
        let (group, second) = (member(&scene).await, scene.home("second").await);
        sleep(seconds(15)).await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        replace(group.client(), std::slice::from_ref(&group)).await;
        scene.first.crash_all();
        scene.first.each(|node| node.disk().wipe());
        keeper.lay_out((&scene.first, 0), false).await.unwrap();
        let site = scene.site_with(naming("first", 3, &second)).await;
        site.server(0).reopen(true).await.unwrap();
        assert_out(&scene).await;
    });
}

#[test]
fn a_rollback_that_no_tick_shows_brings_no_key_back() {
    run(async {
        let (scene, witness) = with_witness().await;
        let group = member(&scene).await;
        sleep(seconds(15)).await;
        let disks = scene.first.back_up();
        replace(group.client(), std::slice::from_ref(&group)).await;
        witness.settle().await;
        scene.first.restore(&disks).await;
        sleep(seconds(1)).await;
        scene.first.server(0).reopen(true).await.unwrap();
        assert_out(&scene).await;
    });
}

#[test]
fn a_home_with_no_group_takes_its_keys_back() {
    for is_backup in [true, false] {
        run(async {
            let (scene, witness) = with_witness().await;
            let home = scene.site_with(naming("home", 1, &witness)).await;
            let eve = device(&scene, "eve", Some(&home));
            eve.register("eve").await.unwrap();
            eve.deposit("eve", &[]).await.unwrap();
            let keeper = Keeper::new(&scene.world, "kept", &home);
            keeper.back_up().await.unwrap();
            let disks = home.back_up();
            replace(&eve, &[]).await;
            match is_backup {
                true => drop(keeper.restore(&home, &[0]).await),
                false => home.restore(&disks).await,
            }
            sleep(seconds(1)).await;
            let thief = device(&scene, "thief", Some(&home));
            assert!(
                thief.join(&scene.link, &View::default()).await.is_err(),
                "the old key is back"
            );
        });
    }
}

async fn assert_cannot_join(scene: &Scene, home: &Site) {
    let joined = device(scene, "thief", Some(home)).join(&scene.link, &View::default()).await;
    assert!(joined.is_err(), "the old key joins");
}

async fn registered(scene: &Scene, home: &Site) -> Client {
    let eve = device(scene, "eve", Some(home));
    eve.register("eve").await.unwrap();
    eve.deposit("eve", &[]).await.unwrap();
    eve
}

/// K2653
#[test]
fn a_home_at_which_the_account_was_closed_still_ends_the_keys_that_name_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (former, next) = (scene.home("former").await, scene.home("next").await);
        registered(&scene, &former).await.unregister("eve").await.unwrap();
        let eve = registered(&scene, &next).await;
        let moved = Options { former_homes: vec![former.hint()], ..eve.options().clone() };
        assert_eq!(eve.with_options(moved).tell_former_homes().await, []);
        replace(&eve, &[]).await;
        assert_cannot_join(&scene, &former).await;
    });
}

/// Another program takes the disk just below its reserve.
async fn fill(site: &Site) {
    let disk = site.node(0).disk().mount();
    let ballast = disk.create("/ballast".as_ref()).unwrap();
    while !site.status(0).disk.is_full {
        ballast.append(&vec![0; 256 << 10]).unwrap();
        ballast.sync().and_then(|()| disk.sync_dir("/".as_ref())).unwrap();
        sleep(seconds(11)).await;
    }
}

/// K2654
#[test]
fn a_full_home_takes_a_replacement() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = small_home(&scene).await;
        let eve = registered(&scene, &home).await;
        fill(&home).await;
        let Recovered { client, groups, .. } = eve.replacement(&[]).await.unwrap();
        assert_eq!(client.announce_keys(&groups).await.home, None);
        assert_cannot_join(&scene, &home).await;
    });
}

/// K2654
#[test]
fn a_full_witness_keeps_a_replacement_and_a_full_home_takes_it_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for node in ["witness:0", "home:0"] {
            scene.world.node(node).disk().set_capacity("/", 32 << 20);
        }
        let witness = scene.home("witness").await;
        let home = scene.site_with(naming("home", 1, &witness)).await;
        let eve = registered(&scene, &home).await;
        fill(&home).await;
        fill(&witness).await;
        let disks = home.back_up();
        replace(&eve, &[]).await;
        sleep(seconds(11)).await;
        home.restore(&disks).await;
        sleep(seconds(11)).await;
        assert_cannot_join(&scene, &home).await;
    });
}

/// K2657
#[test]
fn a_founding_by_a_replaced_key_is_refused_for_good() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        replace(&registered(&scene, &home).await, &[]).await;
        let thief = device(&scene, "thief", Some(&home));
        let founded = thief.found(&scene.first.hint(), "Own", Policy::Full).await.err();
        assert!(matches!(founded, Some(guildhall_client::Error::Blocked { .. })), "{founded:?}");
    });
}
