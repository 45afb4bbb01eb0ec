//! Backups that release 0.3.0 wrote do not say which files they were.

use std::fs;

use rustix::process::Signal;

use crate::fixture::{PROGRAM, World, eventually, stop_all};
use crate::servers;

#[test]
#[should_panic(expected = "K6: three backups of 0.3.0 are served without a later commit")]
fn three_backups_from_before_the_upgrade_are_not_served_as_the_latest() {
    let (world, backups) = (World::new(), World::new());
    let [_ember, mut frost, _hearth] = servers::start(PROGRAM.as_ref(), "2b", world.path());
    let (ada, dee) = (world.user("ada"), world.user("dee"));
    for user in [&ada, &dee] {
        user.ok(&format!("--direct group show Guild --server {}", frost.hint));
    }
    ada.ok("--direct send Guild saved");

    stop_all(&mut frost, Signal::TERM);
    servers::unpack("2b", backups.path());
    let data = frost.config.directory(0).parent().unwrap().to_owned();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backups.path().join("servers/frost/data"), data).unwrap();
    frost.start_all().unwrap();
    let status = format!("status --config {}", frost.config_file().display());
    let is_shut = || ada.run(&status, b"").1.contains("COPIES NOT CONFIRMED");
    eventually("it serves, or says why not", || frost.is_ready().unwrap() || is_shut());
    assert!(
        is_shut() || dee.column("--direct history Guild", "text").contains(&"saved".into()),
        "K6: three backups of 0.3.0 are served without a later commit"
    );
}
