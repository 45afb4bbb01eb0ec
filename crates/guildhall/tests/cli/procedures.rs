//! The manual's procedures for replicas, in an order that is drawn from a seed. Nothing is restarted
//! but what a procedure names. After each, users are served, and `status` says so.
//!
//! `GUILDHALL_SEED` gives another order, and `GUILDHALL_ROUNDS` plays all of them so many times.

use std::collections::BTreeMap;
use std::path::PathBuf;

use guildhall::config::Config;
use guildhall::local::Port;
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{Running, User, World, eventually};

/// Enough for five voters and two learners, while the voters move.
const HOSTS: usize = 12;
const NUMBERS: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Procedure {
    MoveOne,
    MoveAllVoters,
    Resize,
    AddOrRemoveLearner,
    PromoteLearner,
    WithdrawMove,
    RestartInTurn,
    RestartAll,
    EmptyOneDisk,
    LoseOneVoter,
    LoseTheLastButOne,
}

#[derive(Clone, Copy, Debug)]
struct Table {
    host: usize,
    is_learner: bool,
}

/// A server, and what its operator does.
struct Operator {
    shell: User,
    file: PathBuf,
    /// All of the config but its replicas.
    rest: toml::Table,
    /// Each one's public port and operator port. The last is the front's.
    hosts: Vec<[Port; 2]>,
    tables: BTreeMap<usize, Table>,
    running: BTreeMap<usize, Running>,
    dice: u64,
}

impl Operator {
    fn new(world: &World, witness: &str, seed: u64) -> Self {
        let file = world.stopped_server("ember", 3).config_file();
        let mut rest: toml::Table = std::fs::read_to_string(&file).unwrap().parse().unwrap();
        rest.remove("web");
        rest.insert("witness".into(), witness.into());
        let hosts = (0..=HOSTS).map(|_| [(); 2].map(|()| Port::reserve().unwrap())).collect();
        let tables = (0..3).map(|host| (host, Table { host, is_learner: false })).collect();
        let shell = world.user("operator");
        Self { shell, file, rest, hosts, tables, running: BTreeMap::new(), dice: seed }
    }

    fn below(&mut self, count: usize) -> usize {
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.dice >> 33) as usize % count
    }

    fn pick(&mut self, from: Vec<usize>) -> usize {
        from[self.below(from.len())]
    }

    fn listed(&self, is_learner: bool) -> Vec<usize> {
        self.tables.iter().filter(|(_, it)| it.is_learner == is_learner).map(|it| *it.0).collect()
    }

    fn any(&mut self, is_learner: bool) -> usize {
        self.pick(self.listed(is_learner))
    }

    /// Lists one more. Numbers and addresses come round again, but not while their last owner is `taken`.
    fn add(&mut self, is_learner: bool, taken: &BTreeMap<usize, Table>) {
        let taken = Vec::from_iter(taken.iter().chain(&self.tables).map(|(it, at)| (*it, at.host)));
        let numbers = (0..NUMBERS).filter(|it| taken.iter().all(|taken| taken.0 != *it));
        let hosts = (0..HOSTS).filter(|it| taken.iter().all(|taken| taken.1 != *it));
        let (number, host) = (self.pick(numbers.collect()), self.pick(hosts.collect()));
        self.tables.insert(number, Table { host, is_learner });
    }

    fn replace(&mut self, numbers: &[usize]) {
        let before = self.tables.clone();
        for number in numbers {
            let old = self.tables.remove(number).unwrap();
            self.add(old.is_learner, &before);
        }
    }

    fn write_config(&self) {
        let ports = |host: usize| {
            let [address, operator] = self.hosts[host].each_ref().map(|it| it.address.to_string());
            toml::toml! { address = address operator = operator }
        };
        let table = |(number, Table { host, is_learner }): (&usize, &Table)| {
            let mut table = ports(*host);
            table.insert("number".into(), (*number as i64).into());
            table.insert("learner".into(), (*is_learner).into());
            table
        };
        let (mut config, draft) = (self.rest.clone(), self.file.with_extension("new"));
        config.insert("replica".into(), Vec::from_iter(self.tables.iter().map(table)).into());
        config.insert("front".into(), vec![ports(HOSTS)].into());
        std::fs::write(&draft, config.to_string()).unwrap();
        std::fs::rename(draft, &self.file).unwrap();
    }

    fn line(&self, words: &str) -> String {
        format!("{words} --config {}", self.file.display())
    }

    fn succeeds(&self, words: &str) -> bool {
        self.shell.run(&self.line(words), b"").0 == 0
    }

    fn serve(&self, process: &str) -> Running {
        Running::spawn(
            self.shell.command(&self.line(&format!("serve --exit-with-stdin {process}"))),
        )
    }

    /// Starts each listed replica that does not run.
    fn start(&mut self) {
        self.write_config();
        for number in Vec::from_iter(self.tables.keys().copied()) {
            if !self.running.contains_key(&number) {
                self.running.insert(number, self.serve(&format!("--replica {number}")));
            }
        }
    }

    fn stop(&mut self, number: usize, signal: Signal) {
        self.running.remove(&number).unwrap().signal(signal);
    }

    fn erase(&self, number: usize) {
        std::fs::remove_dir_all(Config::load(&self.file).unwrap().directory(number)).unwrap();
    }

    fn lose(&mut self, number: usize) {
        self.stop(number, Signal::KILL);
        self.erase(number);
        assert!(!self.succeeds("status"), "`status` passes without replica {number}");
    }

    /// On a busy machine the order may meet an election.
    fn arrange(&mut self, more: &str) {
        self.start();
        eventually("the order is done", || {
            self.succeeds(&format!("server replicas --wait 60s {more}"))
        });
    }

    fn stop_removed(&mut self) {
        for number in Vec::from_iter(self.running.keys().copied()) {
            if !self.tables.contains_key(&number) {
                self.stop(number, Signal::TERM);
                self.erase(number);
            }
        }
    }

    fn until_well(&self) {
        self.shell.ok(&self.line("status --wait 2m"));
        eventually("`status` passes", || self.succeeds("status"));
    }

    /// Whether each log at each running voter has voted `number` out.
    fn is_voted_out(&self, number: usize) -> bool {
        let is_out = |log: &Value| {
            let members = log["members"].as_array().unwrap();
            members.iter().any(|it| it["replica"] == number && it["votes"] == false)
        };
        let (_, shown, _) = self.shell.run(&self.line("--json status"), b"");
        let statuses = shown.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let logs = Vec::from_iter(statuses.filter_map(|it| it["logs"].as_array().cloned()));
        logs.len() == self.running.len() && logs.iter().flatten().all(is_out)
    }

    fn play(&mut self, procedure: Procedure) {
        let (voters, learners) = (self.listed(false), self.listed(true));
        match procedure {
            Procedure::MoveOne => {
                let number = self.pick([voters, learners].concat());
                self.replace(&[number]);
            }
            // The order goes to a replica that stays.
            Procedure::MoveAllVoters => self.replace(&voters[usize::from(learners.is_empty())..]),
            Procedure::Resize if voters.len() == 3 => {
                (0..2).for_each(|_| self.add(false, &BTreeMap::new()));
            }
            Procedure::Resize => {
                for _ in 0..2 {
                    let number = self.any(false);
                    self.tables.remove(&number);
                }
            }
            Procedure::AddOrRemoveLearner if learners.len() == 2 => {
                _ = self.tables.remove(&learners[0])
            }
            Procedure::AddOrRemoveLearner => self.add(true, &BTreeMap::new()),
            Procedure::PromoteLearner => {
                if learners.is_empty() {
                    self.play(Procedure::AddOrRemoveLearner);
                }
                for number in [self.any(false), self.any(true)] {
                    self.tables.entry(number).and_modify(|it| it.is_learner ^= true);
                }
            }
            Procedure::WithdrawMove => {
                let (before, number) = (self.tables.clone(), self.any(false));
                self.replace(&[number]);
                self.write_config();
                assert!(!self.succeeds("server replicas --wait 1s"), "its new replica never ran");
                self.tables = before;
            }
            Procedure::RestartInTurn => {
                for number in [voters, learners].concat() {
                    self.stop(number, Signal::TERM);
                    self.start();
                    self.until_well();
                }
            }
            Procedure::RestartAll => {
                let all = std::mem::take(&mut self.running).into_values();
                std::thread::scope(|scope| {
                    all.for_each(|replica| _ = scope.spawn(|| replica.signal(Signal::TERM)));
                });
                assert!(!self.succeeds("status"));
            }
            Procedure::EmptyOneDisk => {
                let number = self.any(false);
                self.lose(number);
            }
            Procedure::LoseOneVoter => {
                let number = self.any(false);
                self.lose(number);
                self.replace(&[number]);
            }
            Procedure::LoseTheLastButOne if voters.len() > 3 => {
                self.play(Procedure::Resize);
                self.stop_removed();
                self.until_well();
                self.play(procedure);
            }
            Procedure::LoseTheLastButOne => {
                self.lose(voters[0]);
                eventually("it is voted out", || self.is_voted_out(voters[0]));
                self.lose(voters[1]);
                let advice = || self.shell.run(&self.line("status"), b"").2;
                eventually("`status` names the command", || advice().contains("--lost"));
                self.replace(&voters[..2]);
                self.arrange(&format!("--lost {},{}", voters[0], voters[1]));
            }
        }
        self.arrange("");
    }
}

fn setting(name: &str) -> u64 {
    std::env::var(name).map_or(1, |it| it.parse().unwrap())
}

#[test]
fn users_are_served_and_status_agrees_after_each_procedure_in_any_order() {
    use Procedure::*;
    let world = World::new();
    let witness = world.server("witness", 1);
    let mut ember = Operator::new(&world, &witness.hint.to_string(), setting("GUILDHALL_SEED"));
    ember.start();
    let _front = ember.serve("--front 0");
    ember.until_well();

    // Ada calls the replicas, and Bob's home is the front.
    let (ada, bob) = (world.user("ada"), world.user("bob"));
    let hint = ember.shell.ok(&ember.line("server show"));
    let (key, _) = hint.split_once('@').unwrap();
    ada.ok(&format!("register {hint} ada"));
    ada.ok("group create Guild --history full --as ada");
    bob.ok(&format!("register {key}@{} bob", ember.hosts[HOSTS][0].address));
    bob.ok(&format!("join {} --as bob", ada.invite("Guild")));
    let tail = bob.spawn("tail Guild");
    let backup = ember.shell.spawn(&ember.line("backup backup --follow"));

    let mut said = Vec::new();
    for _ in 0..setting("GUILDHALL_ROUNDS") {
        let mut left = vec![
            MoveOne,
            MoveAllVoters,
            Resize,
            AddOrRemoveLearner,
            PromoteLearner,
            WithdrawMove,
            RestartInTurn,
            RestartAll,
            EmptyOneDisk,
            LoseOneVoter,
            LoseTheLastButOne,
        ];
        while !left.is_empty() {
            let procedure = left.swap_remove(ember.below(left.len()));
            println!("{procedure:?}, from {:?}", ember.tables);
            ember.play(procedure);
            // One who is offline learns of new addresses only at an old one.
            said.push(format!("step-{}", said.len()));
            ada.ok(&format!("send Guild {} --timeout 2m", said.last().unwrap()));
            ember.stop_removed();
            ember.until_well();

            said.push(format!("step-{}", said.len()));
            bob.ok(&format!("send Guild {} --timeout 2m", said.last().unwrap()));
            tail.until(|line| line["text"] == **said.last().unwrap());
            backup.until(|line| line["commits"].as_u64() > Some(said.len() as u64 + 1));
        }
    }
    assert_eq!(ada.messages("Guild"), said);
}
