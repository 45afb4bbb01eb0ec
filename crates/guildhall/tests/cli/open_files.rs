//! A replica that may open few files.

use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use guildhall::fetch;
use guildhall::local::LocalServer;
use guildhall_host::{Call, Lane, Net, Route, ServerKey};
use guildhall_net::{HttpNet, Identity, NetOptions};

use crate::fixture::{PROGRAM, Running, World, assert_consecutive, eventually};

fn serve(server: &LocalServer, replica: usize, files_max: usize) -> Command {
    let script = format!("ulimit -n {files_max} && exec \"$@\" 2>\"$0\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(server.log_file(replica)).arg(PROGRAM);
    command.args(["serve", "--exit-with-stdin", "--replica", &replica.to_string(), "--config"]);
    command.arg(server.config_file()).env("TOKIO_WORKER_THREADS", "2");
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

fn metric(operator: SocketAddr, name: &str) -> usize {
    let page = fetch(operator, "/metrics").unwrap();
    let rows = page.lines().filter(|row| row.starts_with(name));
    rows.map(|row| row.rsplit_once(' ').unwrap().1.parse::<usize>().unwrap()).sum()
}

#[cfg(target_os = "linux")]
#[test]
fn full_listeners_leave_the_logs_and_stores_their_files() {
    let world = World::new();
    let server = world.stopped_server("hearth", 1);
    let replica = &server.config.replicas[0];
    let (operator, web) = (replica.operator.clone().unwrap().0, replica.web.clone().unwrap().0);
    let running = Running::spawn(serve(&server, 0, 320));
    eventually("it serves", || fetch(operator, "/health").is_ok());
    let open_files = || std::fs::read_dir(format!("/proc/{}/fd", running.id())).unwrap().count();
    let idle = open_files();

    let crowd = |address| Vec::from_iter((0..300).map(|_| TcpStream::connect(address).unwrap()));
    let mut sockets = vec![crowd(web), crowd(replica.listener())];
    // Of 320, the logs and the rest have 152, the store 50, and calling out 60.
    eventually("the rest are refused", || {
        metric(operator, "guildhall_connections_refused_total") >= 600 - 58
    });
    assert!(metric(operator, "guildhall_connections ") <= 58);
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
    assert!(!Running::spawn(serve(&server, 0, 128)).wait().success());
    let log = std::fs::read_to_string(server.log_file(0)).unwrap();
    assert!(log.contains("128 open files are too few") && log.contains("ulimit -n"), "{log}");
}

/// Keeps one connection to `address`, as a bare socket, a user or a server with a fresh key by
/// `number`, and makes another whenever that is closed.
async fn stranger(server: ServerKey, address: SocketAddr, number: u8) {
    let identity = (number % 3 == 2).then(|| Identity::new(&[number; 32]));
    let net = HttpNet::new(NetOptions { identity, ..NetOptions::user() });
    let (lane, route, body) = (Lane::Live, Route::Client, "nonsense".into());
    let call = Call { server, address: address.to_string().into(), lane, route, body };
    loop {
        if !number.is_multiple_of(3) {
            drop(net.call(call.clone()).await);
        } else if let Ok(socket) = tokio::net::TcpStream::connect(address).await {
            drop(socket.peek(&mut [0]).await);
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_trunk_a_handoff_and_status_go_on_among_twice_as_many_strangers_as_fit() {
    guildhall_net::raise_open_file_limit();
    let world = World::new();
    let servers = ["ember", "frost"].map(|name| world.stopped_server(name, 3));
    // Each has room for 112 callers.
    let replicas = || servers.iter().flat_map(|server| (0..3).map(move |index| (server, index)));
    let _running =
        Vec::from_iter(replicas().map(|(it, index)| Running::spawn(serve(it, index, 400))));
    let operator = |(server, index): (&LocalServer, usize)| {
        server.config.replicas[index].operator.clone().unwrap().0
    };
    eventually("they serve", || replicas().all(|it| fetch(operator(it), "/health").is_ok()));
    let ([ember, frost], hearth) = (&servers, world.server("hearth", 1));
    let ada = world.user("ada");
    ada.ok(&format!("register {} ada", hearth.hint));
    ada.ok(&format!("group create Guild --history full --server {}", ember.hint));
    let (link, tail) = (ada.invite("Guild"), ada.spawn("tail Guild"));
    let mut lines = tail.until(|line| line["event"] == "caught_up");

    let strangers = tokio::runtime::Runtime::new().unwrap();
    for ((server, index), number) in replicas().flat_map(|it| (0..224).map(move |n| (it, n))) {
        let address = server.config.replicas[index].listener();
        strangers.spawn(stranger(server.hint.server.0, address, number));
    }
    let is_full = |it| metric(operator(it), "guildhall_connections_refused_total") > 224;
    eventually("every replica is at its limit", || replicas().all(is_full));
    ada.ok("send Guild before");
    assert_eq!(ada.column(&format!("handoff Guild {}", frost.hint), "tenure"), [1]);
    ada.ok("send Guild after");
    ada.ok(&format!("status --config {}", frost.config_file().display()));
    lines.extend(tail.until(|line| line["text"] == "after"));
    assert_consecutive(&lines);

    drop(strangers);
    assert_eq!(world.member("bob", &link).messages("Guild"), ["before", "after"]);
}
