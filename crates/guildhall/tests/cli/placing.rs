//! `server replicas`: a running server gets other replicas.

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{World, eventually};

/// Five tables, of which the config lists some.
struct Tables(LocalServer, toml::Table);

impl Tables {
    fn new(world: &World) -> Self {
        let server = world.stopped_server("ember", 5);
        let all = std::fs::read_to_string(server.config_file()).unwrap().parse().unwrap();
        Self(server, all)
    }

    /// Each by its number and its zone, which is in capitals for a learner.
    fn list(&self, listed: &[(usize, &str)]) {
        let table = |(number, zone): &(usize, &str)| {
            let mut table = self.1["replica"][*number].as_table().unwrap().clone();
            table.insert("number".into(), (*number as i64).into());
            table.insert("zone".into(), zone.to_lowercase().into());
            table.insert("learner".into(), (**zone != zone.to_lowercase()).into());
            table
        };
        let mut config = self.1.clone();
        config["replica"] = Vec::from_iter(listed.iter().map(table)).into();
        std::fs::write(self.0.config_file(), config.to_string()).unwrap();
    }

    fn start(&mut self, replicas: &[usize]) {
        replicas.iter().for_each(|replica| self.0.start(*replica).unwrap());
    }

    fn until_ready(&mut self) {
        eventually("the server serves", || self.0.is_ready().unwrap());
    }

    fn command(&self, words: &str) -> String {
        format!("{words} --config {}", self.0.config_file().display())
    }
}

#[test]
fn a_server_grows_to_five_and_moves_to_other_hosts_while_a_tail_stays_open() {
    let world = World::new();
    let mut ember = Tables::new(&world);
    ember.list(&[(0, "a"), (1, "a"), (2, "b")]);
    ember.start(&[0, 1, 2]);
    ember.until_ready();
    let (ada, link) = world.guild(&ember.0);
    let (bob, arrange) = (world.member("bob", &link), ember.command("server replicas"));
    let (tail, status) = (bob.spawn("tail Guild"), ember.command("status --wait 30s"));
    assert!(ada.ok(&status).contains("BAD PLACEMENT: the loss of zone a"));

    ember.list(&[(0, "a"), (1, "a"), (2, "b"), (3, "B"), (4, "C")]);
    ember.start(&[3, 4]);
    let shown = || ada.run(&ember.command("status"), b"").1;
    eventually("they say what they lack", || shown().contains("not a member"));
    assert!(shown().contains("THE CONFIG DIFFERS"));
    ada.ok(&arrange);
    assert!(
        ada.ok(&status)
            .contains("replicas: 0 in a, 1 in a, 2 in b, 3 in b (learner), 4 in c (learner)")
    );

    ember.list(&[(0, "a"), (1, "a"), (2, "b"), (3, "b"), (4, "c")]);
    ada.ok(&arrange);
    assert!(!ada.ok(&status).contains("BAD PLACEMENT"));
    ada.ok("send Guild five");

    ember.list(&[(1, "a"), (3, "b"), (4, "c")]);
    ada.ok(&arrange);
    [0, 2].into_iter().for_each(|replica| _ = ember.0.stop(replica, Signal::KILL).unwrap());
    ember.0.stop(1, Signal::TERM).unwrap();
    ada.ok("send Guild moved");
    tail.until(|line| line["text"] == "moved");
    ember.start(&[1]);
    assert_eq!(ada.column(&status, "groups"), [1, 1, 1]);
    assert_eq!(bob.messages("Guild"), ["five", "moved"]);
}

#[test]
fn a_change_that_is_a_slip_is_refused_and_one_that_waits_says_for_what() {
    let world = World::new();
    let mut ember = Tables::new(&world);
    ember.list(&[(0, "a"), (1, "b"), (2, "c")]);
    ember.start(&[0, 1, 2]);
    ember.until_ready();
    let (ada, arrange) = (world.user("ada"), ember.command("server replicas"));
    ada.fails(&format!("{arrange} --lost 1"), Kind::Usage, "still lists replica 1");
    ember.list(&[(0, "a"), (1, "b"), (2, "c"), (3, "c")]);
    ada.fails(&arrange, Kind::Local, "three or five, not 4");
    ember.list(&[(0, "a"), (2, "c"), (3, "b")]);
    crate::fixture::edit_config(&ember.0, "number = 2", "number = 1");
    ada.fails(&arrange, Kind::Refused, "is replica 2, and would become replica 1");
    ada.fails(&arrange, Kind::Refused, "keeps its number, and starts on an empty disk");
    ember.list(&[(0, "a"), (2, "c"), (3, "b")]);
    ada.fails(&format!("{arrange} --wait 1s"), Kind::Unreachable, "replica 3 has yet to answer");
    ember.start(&[3]);
    ada.ok(&arrange);
}

#[test]
fn after_one_of_the_last_two_is_lost_the_server_goes_on_with_all_that_was_saved() {
    let world = World::new();
    let mut ember = Tables::new(&world);
    ember.list(&[(0, "a"), (1, "b"), (2, "c")]);
    ember.start(&[0, 1, 2]);
    ember.until_ready();
    let (ada, _) = world.guild(&ember.0);
    ember.0.stop(2, Signal::KILL).unwrap();
    let votes = |log: &serde_json::Value| log["members"][2]["votes"] == true;
    let is_out = |replica| {
        let logs = ada.column(&ember.command(&format!("status --replica {replica}")), "logs");
        !logs[0].as_array().unwrap().iter().any(votes)
    };
    ada.ok("send Guild saved");
    eventually("it is voted out", || is_out(0) && is_out(1));
    ember.0.stop(1, Signal::KILL).unwrap();

    ember.list(&[(0, "a"), (3, "b"), (4, "c")]);
    ember.start(&[3, 4]);
    ada.fails(&ember.command("server replicas"), Kind::Refused, "--lost");
    ada.ok(&ember.command("server replicas --lost 1,2"));
    ada.ok("send Guild again");
    assert_eq!(ada.messages("Guild"), ["saved", "again"]);
    ada.ok(&ember.command("status --wait 30s"));
}

#[test]
fn a_user_follows_a_home_that_moves_one_replica_at_a_time() {
    let world = World::new();
    let mut home = Tables::new(&world);
    home.list(&[(0, "a"), (1, "b"), (2, "c")]);
    home.start(&[0, 1, 2]);
    home.until_ready();
    let (bob, mut hint) = (world.user("bob"), home.0.hint.clone());
    hint.addresses.truncate(3);
    bob.ok(&format!("register {hint} bob"));
    for old in 0..2 {
        home.list(&[(old + 1, "a"), (old + 2, "b"), (old + 3, "c")]);
        home.start(&[old + 3]);
        bob.ok(&home.command("server replicas"));
        home.0.stop(old, Signal::TERM).unwrap();
        bob.ok("key sync");
    }
    home.0.stop(2, Signal::TERM).unwrap();
    assert_eq!(bob.run("key sync", b"").0, 0, "K1942: the user has lost their home");
}
