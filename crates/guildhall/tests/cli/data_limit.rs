//! A replica under `ulimit -d`, which counts memory that is only set aside.

use std::process::{Command, Stdio};

use guildhall::fetch;

use crate::fixture::{PROGRAM, Running, World, eventually};

const LIMIT_KIB: u64 = 512 << 10;

#[test]
fn a_replica_leaves_three_quarters_of_the_limit_for_what_is_in_use() {
    let world = World::new();
    let server = world.stopped_server("ember", 3);
    let replicas = ["0", "1", "2"].map(|replica| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -d {LIMIT_KIB} && exec \"$0\" \"$@\""), PROGRAM]);
        command.args(["serve", "--exit-with-stdin", "--replica", replica, "--config"]);
        command.arg(server.config_file()).env_remove("TOKIO_WORKER_THREADS");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        Running::spawn_to(command, Stdio::null())
    });
    for replica in &server.config.replicas {
        eventually("it serves", || fetch(replica.operator.clone().unwrap().0, "/health").is_ok());
    }
    let (ada, _) = world.guild(&server);
    for kilobytes in (5..=50).step_by(5) {
        ada.ok(&format!("send Guild {}", "x".repeat(kilobytes * 1000)));
    }
    for replica in &replicas {
        let status = std::fs::read_to_string(format!("/proc/{}/status", replica.id())).unwrap();
        let [counted, used] = ["VmData:", "RssAnon:"].map(|name| -> u64 {
            let row = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            row.trim().trim_end_matches(" kB").parse().unwrap()
        });
        assert!(counted < used + LIMIT_KIB / 4, "{counted} KiB count, and {used} are in use");
    }
}
