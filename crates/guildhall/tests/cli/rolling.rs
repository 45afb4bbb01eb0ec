//! A federation is upgraded one process at a time, under load, and rolled back until a new command is used.
//!
//! `$GUILDHALL_EARLIER` names the earlier program. Without it, this one stands in with its first set of commands.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{PROGRAM, User, World, assert_consecutive, eventually, start};
use crate::push_service::PushService;

#[derive(Clone, Copy, PartialEq)]
enum Release {
    Earlier,
    This,
}

fn earlier() -> Option<PathBuf> {
    std::env::var_os("GUILDHALL_EARLIER").map(Into::into)
}

fn install(server: &mut LocalServer, release: Release) {
    (server.program, server.arguments) = match (release, earlier()) {
        (Release::This, _) => (PROGRAM.into(), Vec::new()),
        (Release::Earlier, Some(program)) => (program, Vec::new()),
        (Release::Earlier, None) => (PROGRAM.into(), vec!["--command-set=1".into()]),
    };
}

fn earlier_app(world: &World, name: &str) -> User {
    let mut user = world.user(name);
    user.program = earlier().unwrap_or(user.program);
    user
}

/// Requests of one kind, one after another. None may fail.
#[derive(Default)]
struct Load {
    done: AtomicUsize,
    has_ended: AtomicBool,
}

impl Load {
    fn run(&self, is_over: &AtomicBool, request: impl Fn(usize)) {
        let _ending = OnDrop(&self.has_ended);
        while !is_over.load(SeqCst) {
            request(self.done.load(SeqCst));
            self.done.fetch_add(1, SeqCst);
        }
    }

    /// Until a request has begun and ended.
    fn wait(&self) {
        let before = self.done.load(SeqCst);
        eventually("the load goes on", || {
            assert!(!self.has_ended.load(SeqCst), "a request has failed");
            self.done.load(SeqCst) >= before + 2
        });
    }
}

struct OnDrop<'a>(&'a AtomicBool);

impl Drop for OnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn nothing_fails_while_a_release_rolls_in_and_out_and_its_first_new_command_ends_the_way_back() {
    let (world, service) = (World::new(), PushService::start());
    let [mut authority, mut home] = ["ember", "hearth"].map(|name| {
        let mut server = world.stopped_server(name, 3);
        install(&mut server, Release::Earlier);
        start(&mut server);
        server
    });
    let (ada, at_home) = (earlier_app(&world, "ada"), home.hint.clone());
    ada.ok(&format!("group create Guild --history full --as ada --server {}", authority.hint));
    let link = ada.invite("Guild");
    let settle = |user: User| {
        user.ok(&format!("register {at_home} {}", user.name));
        user.ok(&format!("join {link} --as {}", user.name));
        user
    };
    let (bob, cy) = (settle(earlier_app(&world, "bob")), settle(earlier_app(&world, "cy")));
    let (upgraded, dee) = (settle(world.user("upgraded")), earlier_app(&world, "dee"));
    dee.ok(&format!("join {link} --as dee"));
    let tails = [cy.spawn("tail Guild"), dee.spawn("tail Guild")];
    let wake = format!("wake on {} Guild", service.endpoint("phone"));

    let (loads, is_over) = (<[Load; 3]>::default(), AtomicBool::new(false));
    let restart = |server: &mut LocalServer, replica, release| {
        server.stop(replica, Signal::TERM).unwrap();
        install(server, release);
        start(server);
        loads.iter().for_each(Load::wait);
    };
    std::thread::scope(|scope| {
        let _ending = OnDrop(&is_over);
        scope.spawn(|| loads[0].run(&is_over, |n| drop(ada.ok(&format!("send Guild ada-{n}")))));
        scope.spawn(|| loads[1].run(&is_over, |n| drop(bob.ok(&format!("send Guild bob-{n}")))));
        scope.spawn(|| {
            loads[2].run(&is_over, |n| drop(settle(earlier_app(&world, &format!("new-{n}")))))
        });
        for release in [Release::This, Release::Earlier] {
            for server in [&mut authority, &mut home] {
                (0..3).for_each(|replica| restart(server, replica, release));
            }
        }
        service.list_at(&mut home);
        for replica in 0..3 {
            // Each goes to any replica. An upgraded one must refuse too, while another is not.
            for _ in 0..4 * replica + 1 {
                upgraded.fails(&wake, Kind::Refused, "its operator must upgrade it");
            }
            restart(&mut home, replica, Release::This);
        }
        let status = format!("status --config {}", home.config_file().display());
        let shows = |set: u32| {
            let line = format!("set {set} is switched on, and this build has set");
            eventually(&line, || upgraded.run(&status, b"").1.matches(&line).count() == 3);
        };
        shows(1);
        // The group's authority still runs the earlier release.
        upgraded.ok(&wake);
        service.next("phone");
        shows(2);

        home.stop(0, Signal::TERM).unwrap();
        let config = std::fs::read_to_string(home.config_file()).unwrap();
        std::fs::write(home.config_file(), config.rsplit_once("[push]").unwrap().0).unwrap();
        install(&mut home, Release::Earlier);
        home.start(0).unwrap();
        eventually("the earlier release refuses to start", || {
            home.is_ready().is_err_and(|it| it.cause.contains("run the newer release"))
        });
        std::fs::write(home.config_file(), config).unwrap();
        drop(home.stop(0, Signal::KILL));
        install(&mut home, Release::This);
        start(&mut home);
        (0..3).for_each(|replica| restart(&mut authority, replica, Release::This));
        upgraded.ok(&wake);
        service.next("phone");
    });

    ada.ok("send Guild last");
    for tail in tails {
        let lines = tail.until(|it| it["text"] == "last");
        assert_consecutive(&lines);
    }
    let texts = bob.messages("Guild");
    for (name, load) in ["ada", "bob"].into_iter().zip(&loads) {
        let own = texts.iter().filter(|it| it.as_str().is_some_and(|it| it.starts_with(name)));
        let sent = (0..load.done.load(SeqCst)).map(|n| Value::from(format!("{name}-{n}")));
        assert_eq!(Vec::from_iter(own.cloned()), Vec::from_iter(sent));
    }
    ada.ok("audit Guild");
    println!("requests: {:?}", loads.map(|it| it.done.into_inner()));
}
