//! A replica that may open few files.

use std::net::TcpStream;
use std::process::{Command, Stdio};

use guildhall::fetch;
use guildhall::local::LocalServer;

use crate::fixture::{PROGRAM, Running, World, eventually};

fn serve(server: &LocalServer, files_max: usize) -> Command {
    let script = format!("ulimit -n {files_max} && exec \"$@\" 2>\"$0\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(server.log_file(0)).arg(PROGRAM);
    command.args(["serve", "--exit-with-stdin", "--replica", "0", "--config"]);
    command.arg(server.config_file()).env("TOKIO_WORKER_THREADS", "2");
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

#[cfg(target_os = "linux")]
#[test]
fn full_listeners_leave_the_logs_and_stores_their_files() {
    let world = World::new();
    let server = world.stopped_server("hearth", 1);
    let replica = &server.config.replicas[0];
    let (operator, web) = (replica.operator.clone().unwrap().0, replica.web.clone().unwrap().0);
    let running = Running::spawn(serve(&server, 320));
    eventually("it serves", || fetch(operator, "/health").is_ok());
    let open_files = || std::fs::read_dir(format!("/proc/{}/fd", running.id())).unwrap().count();
    let idle = open_files();

    let crowd = |address| Vec::from_iter((0..300).map(|_| TcpStream::connect(address).unwrap()));
    let mut sockets = vec![crowd(web), crowd(replica.listener())];
    let metric = |name: &str| {
        let page = fetch(operator, "/metrics").unwrap();
        let rows = page.lines().filter(|row| row.starts_with(name));
        rows.map(|row| row.rsplit_once(' ').unwrap().1.parse::<usize>().unwrap()).sum::<usize>()
    };
    // Of 320, the logs and the rest have 152, the store 50, and calling out 60.
    eventually("the rest are refused", || {
        metric("guildhall_connections_refused_total") >= 600 - 58
    });
    assert!(metric("guildhall_connections ") <= 58);
    sockets.push(crowd(operator));
    assert!(open_files() <= idle + 58 + 8, "{} after {idle}", open_files());
    let log = std::fs::read_to_string(server.log_file(0)).unwrap();
    assert!(log.contains("the limit on connections") && !log.contains("Too many open"), "{log}");

    drop(sockets);
    let register = format!("register {} ada", server.hint);
    eventually("it takes users again", || world.user("ada").run(&register, b"").0 == 0);
}

#[test]
fn a_limit_that_leaves_no_room_for_callers_is_refused_at_the_start() {
    let world = World::new();
    let server = world.stopped_server("hearth", 1);
    assert!(!Running::spawn(serve(&server, 128)).wait().success());
    let log = std::fs::read_to_string(server.log_file(0)).unwrap();
    assert!(log.contains("128 open files are too few") && log.contains("ulimit -n"), "{log}");
}
