//! An operator's commands, where a replica is paused or an order arrives late.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::{Pid, Signal, kill_process};

use crate::administration::admin;
use crate::backups::config;
use crate::fixture::*;

#[test]
fn an_order_goes_around_a_paused_replica_and_keeps_to_the_timeout() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, _), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    let paused = Pid::from_raw(server.process_ids()[0] as i32).unwrap();
    kill_process(paused, Signal::STOP).unwrap();
    ada.ok("send Guild meanwhile");
    for line in ["server reopen", "admin group block Guild --reason spam"] {
        assert!(operator.spawn(&format!("{line} {config}")).wait().success(), "{line}");
    }
    kill_process(paused, Signal::CONT).unwrap();
    // This port shows life, and never answers an order.
    let (stuck, _orders) = stand_in(&server, true);
    for line in ["server reopen", "server retire", "admin group unblock Guild"] {
        let command = operator.spawn(&format!("{line} {stuck} --replica 0 --timeout 1s"));
        assert_eq!(command.wait().code(), Some(Kind::Unreachable as i32), "{line}");
    }
}

#[test]
fn an_unblocking_that_its_replica_gets_late_undoes_no_later_block() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let (stalling, orders) = stand_in(&server, false);
    world.user("op").ok(&format!("admin group unblock Guild {stalling}"));
    admin(&world, &server, "group block Guild --reason abuse");
    assert!(
        pass_on(&server.config.replicas[0].operator.as_ref().unwrap().0, &orders.recv().unwrap())
            .starts_with(b"HTTP/1.1 200")
    );
    assert!(ada.run("send Guild hello", b"").2.contains("blocked this group, and says \"abuse\""));
}

fn pass_on(port: &std::net::SocketAddr, request: &[u8]) -> Vec<u8> {
    let (mut replica, mut answer) = (TcpStream::connect(port).unwrap(), Vec::new());
    replica.write_all(request).unwrap();
    replica.read_to_end(&mut answer).unwrap();
    answer
}

/// Reads one request, whose body is JSON if it has any.
fn request_of(caller: &mut TcpStream) -> Option<String> {
    let (mut request, mut chunk) = (String::new(), [0; 4096]);
    loop {
        let count = caller.read(&mut chunk).ok().filter(|count| *count > 0)?;
        request += &String::from_utf8_lossy(&chunk[..count]);
        if let Some((head, body)) = request.split_once("\r\n\r\n")
            && (head.starts_with("GET") || body.parse::<serde_json::Value>().is_ok())
        {
            return Some(request);
        }
    }
}

/// The option for a config in which a proxy has replica 0's operator port, and the orders that it keeps
/// back. If it `is_stuck` it keeps all, and their callers wait. Otherwise it hangs up on changes.
fn stand_in(server: &LocalServer, is_stuck: bool) -> (String, Receiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, own) =
        (server.config.replicas[0].operator.as_ref().unwrap().0, listener.local_addr().unwrap());
    let (text, path) = (
        std::fs::read_to_string(server.config_file()).unwrap(),
        server.config_file().with_file_name("proxied.toml"),
    );
    std::fs::write(&path, text.replace(&format!("\"{port}\""), &format!("\"{own}\""))).unwrap();
    let (keep, orders) = channel();
    std::thread::spawn(move || {
        let mut waiting = Vec::new();
        for mut caller in listener.incoming().flatten() {
            let Some(request) = request_of(&mut caller) else { continue };
            if request.contains(if is_stuck { "POST" } else { "Change" }) {
                drop(keep.send(request.into_bytes()));
                waiting.extend(is_stuck.then_some(caller));
            } else {
                drop(caller.write_all(&pass_on(&port, request.as_bytes())));
            }
        }
    });
    (format!("--config {}", path.display()), orders)
}
