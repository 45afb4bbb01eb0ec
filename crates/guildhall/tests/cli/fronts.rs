//! Fronts as real processes, behind one address.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::balancer::balance;
use crate::fixture::{World, assert_consecutive, edit_config, eventually, start};

/// Adds a table to the config. Returns its address, and that for browsers.
pub fn add_front(server: &LocalServer) -> (SocketAddr, SocketAddr) {
    // No other test binds or calls from this address, so the ports stay free.
    let bound = [(); 3].map(|()| TcpListener::bind("127.0.7.1:0").unwrap());
    let [address, operator, web] = bound.map(|it| it.local_addr().unwrap());
    let mut config = std::fs::File::options().append(true).open(server.config_file()).unwrap();
    write!(config, "[[front]]\naddress = '{address}'\noperator = '{operator}'\nweb = '{web}'\n")
        .unwrap();
    (address, web)
}

#[test]
fn members_homes_and_handoffs_all_come_through_fronts_and_one_drains_unnoticed() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let (mut server, operator) = (world.stopped_server("ember", 3), world.user("operator"));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let public = listener.local_addr().unwrap();
    edit_config(&server, "# public_addresses", &format!("public_addresses = [\"{public}\"] #"));
    start(&mut server);
    // The replicas run on a config with no front.
    let addresses = [add_front(&server), add_front(&server)];
    runtime.spawn(balance(listener, addresses.iter().map(|it| it.0.to_string()).collect()));
    let config = format!("--config {}", server.config_file().display());
    let [first, _second] = [0, 1].map(|it| operator.spawn(&format!("serve {config} --front {it}")));
    let shown = operator.ok(&format!("status {config} --wait 30s"));
    assert!(shown.contains(&format!("front 1 at {}: serving", addresses[1].0)), "{shown}");
    server.hint = operator.ok(&format!("server show {config}")).trim().parse().unwrap();
    let about =
        ureq::get(format!("http://{}/v1/server", addresses[0].1)).config().proxy(None).build();
    let about = about.call().unwrap().body_mut().read_to_string().unwrap();
    assert!(about.contains(&public.to_string()), "{about}");

    let (other, (ada, link)) = (world.server("hearth", 3), world.guild(&server));
    let readers = [("near", &server), ("far", &other)].map(|(name, home)| {
        let user = world.user(name);
        user.ok("key new");
        user.ok(&format!("register {} {name}", home.hint));
        user.ok(&format!("join {link} --as {name}"));
        user
    });
    let direct = world.member("direct", &link);
    let tails = Vec::from_iter(readers.iter().chain([&direct]).map(|it| it.spawn("tail Guild")));
    let mut lines = vec![Vec::new(); tails.len()];
    let mut say = |text: &str| {
        ada.ok(&format!("send Guild {text}"));
        tails
            .iter()
            .zip(&mut lines)
            .for_each(|(tail, lines)| lines.extend(tail.until(|it| it["text"] == text)));
    };
    say("before");
    assert!(first.signal(Signal::TERM).success());
    say("drained");
    ada.ok(&format!("handoff Guild {}", other.hint));
    ada.ok(&format!("handoff Guild {}", server.hint));
    say("back");
    lines.iter().for_each(|lines| assert_consecutive(lines));
    let (phrase, laptop) = (readers[0].ok("key phrase"), world.user("laptop"));
    for line in [&format!("key restore {}", server.hint), "key replace", "--phrase unregister"] {
        let (code, _, errors) = laptop.run(line, phrase.as_bytes());
        assert_eq!(code, 0, "{line}: {errors}");
    }
    readers[0].fails("history Guild", Kind::Refused, "has been replaced");
    assert_eq!(tails.into_iter().next().unwrap().wait().code(), Some(Kind::Refused as i32));
    eventually("status misses the front", || {
        operator.run(&format!("status {config}"), b"").1.contains("no replica has heard from it")
    });
    operator.fails(&format!("status {config}"), Kind::Unreachable, "not every front is serving");
    operator.fails(&format!("status {config} --replica 0"), Kind::Unreachable, "not every front");
    operator.ok(&format!("status {config} --replica 0 --wait 30s"));
    operator.ok(&format!("status {config} --front 1"));
}

#[test]
fn a_front_with_a_bad_key_or_config_is_refused_with_the_cause() {
    let world = World::new();
    let (server, stranger) = (world.server("ember", 1), world.stopped_server("hearth", 1));
    let operator = world.user("operator");
    let serve = format!("serve --config {} --front 0", server.config_file().display());
    operator.fails(&serve, Kind::Usage, "the config has no front 0");
    let (address, _) = add_front(&server);
    let key = stranger.config_file().with_file_name("server.key");
    edit_config(&server, "\"server.key\"", &format!("{key:?}"));
    operator.fails(&serve, Kind::Local, "has another key than this front");
    edit_config(&server, &address.to_string(), "192.0.2.1:7420");
    operator.fails(&serve, Kind::Local, "front 0 is at 192.0.2.1:7420");
}
