//! Processes that are gone or frozen, as an operator and a member meet them.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{World, eventually, start};

pub fn signal(process: u32, signal: Signal) {
    kill_process(Pid::from_raw(process as i32).unwrap(), signal).unwrap();
}

#[test]
fn status_and_the_log_say_why_a_replica_cannot_be_called_until_it_can() {
    let world = World::new();
    let (mut server, operator) = (world.server("ember", 3), world.user("operator"));
    let status = format!("status --replica 0 --config {}", server.config_file().display());
    let failed = format!("could not call {}", server.hint.addresses[2]);
    let says = |why| {
        operator.run(&status, b"").1.lines().any(|it| it.contains(&failed) && it.contains(why))
    };
    signal(server.process_ids()[2], Signal::STOP);
    eventually("it is frozen", || says("its host answers, but not the process"));
    server.stop(2, Signal::KILL).unwrap();
    eventually("it is gone", || says("refused"));
    let log = || std::fs::read_to_string(server.log_file(0)).unwrap();
    eventually("the log says so", || log().contains("cannot call a replica"));
    start(&mut server);
    eventually("it is back", || !says(""));
}

#[test]
fn a_silent_server_costs_a_change_of_home_one_time_out_for_all_its_groups() {
    const SILENT: usize = 20;
    let world = World::new();
    let (gone, healthy) = (world.server("gone", 3), world.server("healthy", 3));
    let (ada, _) = world.guild(&healthy);
    for number in 0..SILENT {
        ada.ok(&format!("group create G{number} --server {}", gone.hint));
    }
    gone.process_ids().into_iter().for_each(|process| signal(process, Signal::STOP));
    let change = format!("home change {} --handle ada", healthy.hint);
    let began = Instant::now();
    let (code, _, errors) = ada.run(&format!("--timeout 5s {change}"), b"");
    assert!(began.elapsed() < Duration::from_secs(5) * SILENT as u32 / 2, "each waited its turn");
    assert!(code != 0 && errors.matches("was not told: ").count() == SILENT, "{errors}");
    assert!(ada.column("history Guild", "kind").contains(&"profile".into()));
    gone.process_ids().into_iter().for_each(|process| signal(process, Signal::CONT));
    ada.ok(&change);
    let names = ada.column("group list", "name");
    assert!((0..SILENT).all(|number| names.contains(&format!("G{number}").into())), "{names:?}");
}

#[test]
fn a_change_of_home_that_waits_for_a_silent_server_holds_up_no_join() {
    let world = World::new();
    let (gone, healthy) = (world.server("gone", 3), world.server("healthy", 3));
    let ((_, link), bo) = (world.guild(&healthy), world.user("bo"));
    bo.ok(&format!("group create Silent --server {}", gone.hint));
    gone.process_ids().into_iter().for_each(|process| signal(process, Signal::STOP));
    let changing = bo.spawn(&format!("--timeout 10m home change {} --handle bo", healthy.hint));
    eventually("the profile has moved", || bo.column("home show", "handle") == ["bo"]);
    bo.ok(&format!("join {link}"));
    gone.process_ids().into_iter().for_each(|process| signal(process, Signal::CONT));
    assert!(changing.wait().success());
}
