//! `backup` and `restore`, as the manual gives them.

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::*;

pub fn config(server: &LocalServer) -> String {
    format!("--config {}", server.config_file().display())
}

/// Kills the server, and removes all of its data.
pub fn destroy(server: &mut LocalServer) {
    stop_all(server, Signal::KILL);
    for replica in 0..server.config.replicas.len() {
        std::fs::remove_dir_all(server.config.directory(replica)).unwrap();
    }
}

#[test]
fn a_backup_follows_a_server_and_is_restored_with_its_groups_held() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let ((ada, _), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    operator.fails("backup kept --check", Kind::Local, "holds no backup");
    let follower = operator.spawn(&format!("backup kept --follow {config}"));
    let commits = follower.until(|line| line["groups"] == 1)[0]["commits"].as_u64().unwrap();
    operator.fails(&format!("backup kept {config}"), Kind::Local, "another process is using");
    operator.fails("backup kept --check", Kind::Local, "another process is writing");
    server.stop(1, Signal::KILL).unwrap();
    ada.ok("send Guild followed");
    follower.until(|line| line["commits"] == commits + 1);
    assert!(follower.signal(Signal::TERM).success());
    assert_eq!(operator.column("backup kept --check", "commits"), [commits + 1]);

    let restore = format!("restore kept {config} --replica 2");
    operator.fails(&restore, Kind::Local, "another process is using");
    operator.fails(&format!("restore kept {config} --replica 1"), Kind::Local, "is not empty");
    start(&mut server);
    destroy(&mut server);
    let again = format!("backup kept {config}");
    operator.fails(
        &format!("{again} --timeout 1s"),
        Kind::Unreachable,
        "replica 2: cannot connect",
    );
    let other = self::config(&world.stopped_server("other", 3));
    operator.fails(&format!("restore kept {other} --replica 0"), Kind::Local, "is foreign");
    assert!(operator.ok(&restore).contains(" ago: "));
    server.start_all().unwrap();
    let status = format!("status {config}");
    eventually("the group is held", || operator.run(&status, b"").1.contains("held"));
    assert_eq!(ada.run("send Guild refused", b"").0, Kind::Refused as i32);
    operator.fails(&again, Kind::Local, "does not continue the backup");
}

#[test]
fn a_home_of_one_replica_is_backed_up_while_it_runs() {
    let world = World::new();
    let (mut home, ada, operator) = (world.server("home", 1), world.user("ada"), world.user("op"));
    ada.ok(&format!("register {} ada", home.hint));
    assert_eq!(operator.column(&format!("backup kept {}", config(&home)), "accounts"), [1]);
    destroy(&mut home);
    operator.ok(&format!("restore kept {}", config(&home)));
    start(&mut home);
    world.user("eve").fails(&format!("register {} ada", home.hint), Kind::Refused, "handle");
}

#[test]
fn a_follower_ends_once_its_directory_is_no_longer_at_its_path() {
    let world = World::new();
    let home = world.server("home", 1);
    let kept = home.config_file().with_file_name("kept");
    let command = format!("backup {} --follow {}", kept.display(), config(&home));
    let follower = world.user("op").spawn(&command);
    follower.until(|line| line["groups"] == 0);
    std::fs::rename(&kept, kept.with_extension("old")).unwrap();
    std::fs::create_dir(&kept).unwrap();
    assert_eq!(follower.wait().code(), Some(Kind::Local as i32));
}

#[test]
fn salvage_opens_a_damaged_log_and_says_what_is_lost() {
    let world = World::new();
    let mut server = world.server("home", 1);
    let (operator, salvage) = (world.user("op"), format!("server salvage {}", config(&server)));
    operator.fails(&salvage, Kind::Local, "another process is using");
    stop_all(&mut server, Signal::TERM);
    assert!(operator.column(&salvage, "finding").is_empty());
    let names = std::fs::read_dir(server.config.directory(0)).unwrap();
    let index = names.map(|it| it.unwrap().path().join("wal.index")).find(|it| it.exists());
    std::fs::write(index.unwrap(), "damaged").unwrap();
    assert_eq!(operator.column(&salvage, "finding"), ["cut_short"]);
    start(&mut server);
}
