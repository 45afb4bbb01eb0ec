//! Quotas, on real processes.

use std::net::{SocketAddr, TcpStream};

use guildhall::failure::Kind;
use guildhall_protocol::{Frame, PublicKey, Registration, Request, SecretKey};
use rustix::process::Signal;

use crate::administration::admin;
use crate::backups::config;
use crate::fixture::*;
use crate::fronts::add_front;

/// Clients can reach one replica only, so the no is final however busy the machine.
#[test]
fn a_write_that_only_one_replica_has_turned_away_is_refused_for_certain() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    edit_config(&server, "# [quotas]", "[quotas]\nmember_circles = 1");
    let absent = world.stopped_server("absent", 3);
    server.hint.addresses[1..].clone_from_slice(&absent.hint.addresses[1..]);
    let rest = std::fs::read_to_string(server.config_file()).unwrap();
    let config = format!("public_addresses = {:?}\n{rest}", server.hint.addresses);
    std::fs::write(server.config_file(), config).unwrap();
    start(&mut server);
    let (ada, link) = world.guild(&server);
    let bot = world.member("bot", &link);
    bot.ok("circle create Guild One");
    bot.fails("circle create Guild Two", Kind::Refused, "as many circles as you may");
    admin(&world, &server, "group block Guild --reason unlawful");
    ada.fails("send Guild refused", Kind::Refused, "has blocked this group");
}

#[test]
fn a_members_quotas_hold_through_a_failover_until_they_are_exempt() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    edit_config(&server, "# [quotas]", "[quotas]\nmember_mib_per_hour = 1\nmember_circles = 1");
    start(&mut server);
    let ((ada, link), long) = (world.guild(&server), format!("send Guild {}", "x".repeat(60_000)));
    let bot = world.member("bot", &link);
    bot.ok("circle create Guild One");
    bot.is_turned_away("circle create Guild Two", "as many circles as you may");
    let sent = (0..25).take_while(|_| bot.run(&long, b"").0 == 0).count();
    assert!((17..20).contains(&sent), "{sent}");
    server.stop(0, Signal::KILL).unwrap();
    bot.is_turned_away(&long, "written all that you may");
    bot.ok("retract Guild --all");
    ada.ok(&long);
    admin(&world, &server, &format!("account exempt {}", bot.key()));
    bot.ok(&long);
    bot.ok("circle create Guild Three");
}

/// Whether the web listener at `web` registers a new user, who is said to be at `forwarded`.
fn registers(web: SocketAddr, home: PublicKey, seed: u8, forwarded: &str) -> bool {
    let key = SecretKey::from_seed([seed; 32]);
    let (user, handle) = (key.public(), seed.to_string());
    let request = Request::Register(key.sign(Registration {
        place: 0,
        user,
        home,
        handle,
        certificate: None,
    }));
    let post = ureq::post(format!("http://{web}/v1/client")).config().proxy(None).build();
    let mut answer =
        post.header("X-Forwarded-For", forwarded).send(&request.to_bytes()[..]).unwrap();
    answer.body_mut().read_to_vec().unwrap() == Frame::Done.to_bytes()
}

#[test]
fn registrations_behind_a_proxy_count_by_the_address_that_it_gives() {
    let world = World::new();
    let mut home = world.stopped_server("home", 1);
    edit_config(&home, "# [quotas]", "[quotas]\naddress_registrations_per_hour = 2");
    start(&mut home);
    let web = home.config.replicas[0].web.as_ref().unwrap().0;
    let callers = ["2001:db8::1", "2001:db8:0:1::2", "203.0.113.9, 2001:db8::3", "203.0.113.9"];
    let taken = (1..).zip(callers).map(|(seed, it)| registers(web, home.hint.server, seed, it));
    assert_eq!(Vec::from_iter(taken), [true, true, false, true]);
    // A request that must be signed again for a later place costs nothing.
    assert!((0..3).all(|_| !registers(web, home.hint.server, 4, callers[3])));
    assert!(registers(web, home.hint.server, 5, callers[3]));
    assert!(!registers(web, home.hint.server, 5, "[2001:db8::4]:50123"), "some proxies add a port");
    edit_config(&home, "_per_hour = 2", "_per_hour = 3");
    eventually("the quota is raised", || registers(web, home.hint.server, 3, "2001:db8::3"));
}

#[test]
fn an_address_has_so_many_registrations_and_connections_at_a_replica_and_at_a_front() {
    let world = World::new();
    let (mut home, operator) = (world.stopped_server("home", 1), world.user("op"));
    let quotas =
        "[quotas]\nproxies = []\naddress_registrations_per_hour = 2\naddress_connections = 8";
    edit_config(&home, "# [quotas]", quotas);
    start(&mut home);
    let (front, config, own) = (add_front(&home), config(&home), &home.config.replicas[0]);
    let _front = operator.spawn(&format!("serve {config} --front 0"));
    operator.ok(&format!("status {config} --wait 30s"));
    for (address, web) in [front, (own.listener(), own.web.as_ref().unwrap().0)] {
        let [ada, bob, eve] =
            ["ada", "bob", "eve"].map(|it| world.user(&format!("{it}{}", web.ip())));
        let register =
            |user: &User| format!("register {}@{address} {}", home.hint.server, user.name);
        ada.ok(&register(&ada));
        bob.ok(&register(&bob));
        eve.fails(&register(&eve), Kind::Refused, "your address has registered too often");
        assert!(
            !registers(web, home.hint.server, 1, "203.0.113.9"),
            "a stranger's header is believed"
        );
        let token = operator.ok(&format!("admin token create {config}"));
        let by_token = format!("{} --token {token}", register(&eve));
        eve.ok(&by_token);

        let mut held = Vec::from([(); 9].map(|()| TcpStream::connect(web).unwrap()));
        assert!(!matches!(held[8].peek(&mut [0]), Ok(1..)));
        // An earlier command's connection may have had one of the eight places until now.
        eventually("all places are held", || {
            held.push(TcpStream::connect(web).unwrap());
            eve.run(&format!("{by_token} --timeout 1s"), b"").0 == Kind::Unreachable as i32
        });
        drop(held);
        eventually("there is room again", || eve.run(&by_token, b"").0 == 0);
    }
}
