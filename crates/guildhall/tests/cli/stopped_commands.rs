//! A command that is stopped keeps no other of its profile past `--timeout`.

use std::fs::File;

use guildhall::failure::Kind;

use crate::fixture::*;

#[test]
fn no_command_waits_for_a_lock_past_its_time_limit() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let join = format!("join {link}");
    for (name, line, code) in
        [("lock", "send Guild hello", 0), ("home.lock", &join, Kind::Local as i32)]
    {
        let held = File::open(ada.profile.join(name)).unwrap();
        held.lock().unwrap();
        assert_eq!(ada.spawn(&format!("{line} --timeout 3s")).wait().code(), Some(code));
    }
    assert_eq!(ada.messages("Guild"), ["hello"]);
}
