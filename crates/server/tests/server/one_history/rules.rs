//! All of a log's replicas apply each command by the same rules, also while a release rolls in.

use guildhall_server::Config;

use crate::harness::*;

fn switched_on(site: &Site) -> Vec<u32> {
    site.statuses().iter().map(|it| it.logs[0].command_set).collect()
}

async fn install(site: &mut Site, replica: usize, command_set: u32) {
    site.crash(replica);
    site.config.command_set = command_set;
    site.start_all().await;
}

#[test]
fn a_new_server_has_this_releases_rules_at_once() {
    run(async {
        let site = Site::new(&guildhall_testhost::World::new(1), config("new", 3), false).await;
        sleep(ms(100)).await;
        assert_eq!(switched_on(&site), [Config::COMMAND_SET; 3]);
    });
}

#[test]
fn an_upgraded_server_takes_them_ten_minutes_after_its_last_replica_and_can_go_back_until_then() {
    run(async {
        let (earlier, this) = (Config::COMMAND_SET - 1, Config::COMMAND_SET);
        let config = Config { command_set: earlier, ..config("old", 3) };
        let mut site = Site::new(&guildhall_testhost::World::new(1), config, false).await;
        for replica in [0, 1] {
            install(&mut site, replica, this).await;
        }
        sleep(seconds(700)).await;
        for set in [this, earlier, this] {
            install(&mut site, 2, set).await;
            sleep(seconds(580)).await;
            assert_eq!(switched_on(&site), [1; 3]);
        }
        sleep(seconds(40)).await;
        assert_eq!(switched_on(&site), [this; 3]);
    });
}

#[test]
fn a_replica_that_is_upgraded_on_an_empty_disk_leaves_the_way_back() {
    run(async {
        let config = Config { command_set: Config::COMMAND_SET - 1, ..config("old", 3) };
        let mut scene = Scene::configured(1, config, guildhall_protocol::Policy::Full).await;
        for replica in 0..3 {
            scene.first.crash(replica);
            scene.first.node(replica).disk().wipe();
            install(&mut scene.first, replica, Config::COMMAND_SET).await;
        }
        sleep(seconds(60)).await;
        assert_eq!(switched_on(&scene.first), [1; 3]);
    });
}
