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

#[test]
fn an_order_whose_replica_hangs_up_is_not_said_to_have_done_nothing() {
    let world = World::new();
    let server = world.server("ember", 3);
    world.guild(&server);
    let (stalling, _orders) = stand_in(&server, false);
    let line = format!("admin group unblock Guild {stalling} --replica 0");
    world.user("op").fails(&line, Kind::Unreachable, "may have been carried out");
}

#[test]
fn a_start_that_waits_for_silent_witnesses_shows_everywhere_until_their_silence_is_confirmed() {
    let world = World::new();
    let [former, named] = ["former", "named"].map(|name| world.server(name, 1));
    let witness = (3, Some(former.hint.clone()));
    let mut server =
        LocalServer::create_with_witness(PROGRAM.as_ref(), world.path(), "ember", witness).unwrap();
    start(&mut server);
    let ((ada, _), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    // This start is recorded before the message is taken.
    stop_all(&mut server, Signal::TERM);
    start(&mut server);
    ada.ok("send Guild recorded --timeout 2m");
    stop_all(&mut server, Signal::TERM);
    edit_config(&server, &former.hint.to_string(), &named.hint.to_string());
    for id in [former.process_ids(), named.process_ids()].concat() {
        kill_process(Pid::from_raw(id as i32).unwrap(), Signal::STOP).unwrap();
    }
    start(&mut server);

    let port = server.config.replicas[0].operator.as_ref().unwrap().0;
    let status = || operator.run(&format!("status --replica 0 {config}"), b"");
    eventually("`status` says so", || status().1.contains("up, but NO GROUP IS SERVED"));
    assert_ne!(status().0, 0);
    assert!(guildhall::fetch(port, "/health").is_err());
    assert!(guildhall::fetch(port, "/metrics").unwrap().contains("guildhall_waiting_groups 1"));
    operator.ok(&format!("server confirm silence {config}"));
    ada.ok("send Guild served --timeout 2m");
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
