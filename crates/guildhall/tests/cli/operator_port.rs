//! `status` and `/health` must tell of the server that they were asked about.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use guildhall::fetch;
use guildhall::local::LocalServer;

use crate::fixture::{World, edit_config};

fn port(server: &LocalServer) -> SocketAddr {
    server.config.replicas[0].operator.as_ref().unwrap().0
}

#[test]
fn status_does_not_take_another_server_on_its_port_for_its_own() {
    let world = World::new();
    let (old, new) = (world.server("old", 1), world.stopped_server("new", 1));
    // `server init` gives every server the same operator ports.
    edit_config(&new, &port(&new).to_string(), &port(&old).to_string());
    let (code, ..) =
        world.user("operator").run("status --config new/guildhall.toml --wait 1s", b"");
    assert!(code == 3, "status exits {code} for a server that is not running");
    for (name, server, expected) in [("old", &old, 0), ("new", &new, 3)] {
        std::fs::remove_file(server.config.key_file()).unwrap();
        let status = format!("status --config {name}/guildhall.toml");
        assert_eq!(world.user("operator").run(&status, b"").0, expected, "with no key");
    }
}

#[test]
fn monitors_that_keep_their_connections_do_not_shut_the_operator_port() {
    let world = World::new();
    let server = world.server("hearth", 1);
    let monitor = |_| {
        let mut connection = TcpStream::connect(port(&server)).unwrap();
        connection.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        connection.read_exact(&mut [0]).unwrap();
        connection
    };
    let _monitors = Vec::from_iter((0..8).map(monitor));
    let _silent = Vec::from_iter((0..20).map(|_| TcpStream::connect(port(&server)).unwrap()));
    let health = fetch(port(&server), "/health");
    assert!(health.is_ok(), "beside idle callers, /health gives {health:?}");
}
