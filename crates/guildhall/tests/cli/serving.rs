//! One `serve` process, seen from outside.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};

use guildhall::failure::Kind;
use guildhall::fetch;
use rustix::process::Signal;

use crate::fixture::{World, edit_config, eventually, start, stop_all};

#[test]
fn the_operator_port_tells_health_status_and_metrics() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    let port = server.config.replicas[0].operator.clone().unwrap().0;
    server.start(0).unwrap();
    eventually("it reports waiting", || {
        fetch(port, "/status").is_ok_and(|text| text.contains("waiting_for"))
    });
    assert!(matches!(fetch(port, "/health"), Err(ureq::Error::StatusCode(503))));

    start(&mut server);
    world.guild(&server);
    eventually("it counts the group", || {
        fetch(port, "/metrics").unwrap().contains("\nguildhall_groups 1\n")
    });
    assert!(fetch(port, "/metrics").unwrap().contains("\nguildhall_serving 1\n"));
    let web = server.config.replicas[0].web.clone().unwrap().0;
    assert!(fetch(web, "/").unwrap().contains("Guildhall"));
    assert!(fetch(web, "/status").is_err());
}

#[test]
fn a_data_directory_has_one_user() {
    let world = World::new();
    let _running = world.server("hearth", 1);
    world.user("operator").fails(
        "serve --config hearth/guildhall.toml",
        Kind::Local,
        "another process is using",
    );
}

#[test]
fn logs_hold_no_message_and_no_secret() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    server.log_filter = Some("trace".into());
    start(&mut server);
    let (ada, link) = world.guild(&server);
    world.member("bob", &link).ok("send Guild marker-of-a-message");
    ada.ok("handoff Guild --renew");
    stop_all(&mut server, Signal::TERM);

    let key = fs::read_to_string(server.config.key_file()).unwrap();
    let as_bytes = format!("{:?}", b"marker-of");
    for replica in 0..3 {
        let log = fs::read_to_string(server.log_file(replica)).unwrap();
        assert!(log.contains("started") && log.contains("stopped"));
        for secret in ["marker-of", as_bytes.trim_matches(['[', ']']), key.trim(), &link] {
            assert!(!log.contains(secret), "{secret} is in the log");
        }
    }
}

#[test]
fn a_server_with_a_public_address_does_not_call_loopback() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let mut hearth = world.stopped_server("hearth", 1);
    edit_config(&hearth, "url = \"http://127.0.0.1", "url = \"https://chat.invalid");
    start(&mut hearth);
    let (_, link) = world.guild(&ember);
    let bob = world.user("bob");
    bob.ok(&format!("register {} bob", hearth.hint));
    let home_finds_group = || bob.json(&format!("invite diagnose {link}"))[0]["fault"].is_null();
    assert!(!home_finds_group());

    hearth.stop(0, Signal::TERM).unwrap();
    edit_config(&hearth, "# allow_private_addresses", "allow_private_addresses");
    start(&mut hearth);
    assert!(home_finds_group());
}

/// Kills its process when the test ends.
struct Owned(Child);

impl Drop for Owned {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

#[test]
fn a_replica_whose_log_nobody_reads_serves_and_stops() {
    let world = World::new();
    let server = world.stopped_server("hearth", 1);
    let (_unread, output) = std::io::pipe().unwrap();
    let mut filler = output.try_clone().unwrap();
    // This ends with the test, when the reading end closes.
    std::thread::spawn(move || while filler.write_all(&[b'x'; 1 << 20]).is_ok() {});
    let mut serve = world.user("operator").command("serve --config hearth/guildhall.toml");
    serve.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
    let mut replica = Owned(serve.spawn().unwrap());

    let port = server.config.replicas[0].operator.clone().unwrap().0;
    eventually("it serves", || fetch(port, "/health").is_ok());
    world.user("ada").ok(&format!("register {} ada", server.hint));
    rustix::process::kill_process(rustix::process::Pid::from_child(&replica.0), Signal::TERM)
        .unwrap();
    eventually("it ends", || replica.0.try_wait().unwrap().is_some());
    assert!(replica.0.wait().unwrap().success());
}

#[test]
fn a_stranger_cannot_write_to_the_log() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0the last";
    const PONG: &[u8] = b"\0\0\x08\x06\x01\0\0\0\0unasked!";
    let world = World::new();
    let mut server = world.server("hearth", 1);
    let mut socket = TcpStream::connect(server.config.replicas[0].web.clone().unwrap().0).unwrap();
    socket.write_all(&[PREFACE, &PONG.repeat(1000), PING].concat()).unwrap();
    let mut heard = Vec::new();
    while !heard.ends_with(b"the last") {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        heard.extend(byte);
    }
    drop(socket);
    stop_all(&mut server, Signal::TERM);
    let log = fs::read_to_string(server.log_file(0)).unwrap();
    assert!(log.lines().count() < 20 && log.contains("stopped"), "{log:.2000}");
}

#[test]
fn a_directory_that_cannot_be_locked_is_named_with_the_cause() {
    let world = World::new();
    let server = world.stopped_server("hearth", 1);
    fs::create_dir_all(server.config.directory(0).join("lock")).unwrap();
    let serve = "serve --config hearth/guildhall.toml";
    world.user("operator").fails(serve, Kind::Local, "Is a directory");
}
