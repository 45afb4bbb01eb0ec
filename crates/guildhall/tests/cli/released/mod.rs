//! What each release wrote opens whole. `fixtures/README.md` says what it holds.

mod restores;
pub mod servers;

use std::fs;
use std::time::SystemTime;

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use guildhall_client::{Client, Environment, Event, GroupState, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::decode;
use rustix::process::Signal;
use serde_json::Value;

use crate::backups::{config, destroy};
use crate::fixture::{PROGRAM, User, World, assert_consecutive, eventually, start, stop_all};

/// Runs the cases that hold for every format on one of them.
macro_rules! cases_of {
    ($module:ident, $format:literal) => {
        mod $module {
            cases_of!(@each $format:
                servers_hold_every_commit_and_state_also_after_a_restart,
                profiles_accounts_and_links_go_on_working,
                the_library_resumes_from_its_saved_state,
                old_history_takes_new_writes_and_is_handed_off,
                a_backup_of_the_upgraded_data_is_restored_whole_and_gets_a_standby,
                an_old_link_whose_maker_was_banned_admits_nobody,
                a_resume_shows_a_stay_that_ended_unread_under_the_release
            );
        }
    };
    (@each $format:literal: $($case:ident),*) => {$(
        #[test]
        fn $case() {
            super::$case(super::Released::start($format));
        }
    )*};
}

cases_of!(format_1, "1");
cases_of!(format_2, "2");
cases_of!(format_2b, "2b");
cases_of!(format_3, "3");
cases_of!(format_4, "4");
cases_of!(format_5, "5");

struct Released {
    ember: LocalServer,
    frost: LocalServer,
    hearth: LocalServer,
    world: World,
}

impl Released {
    /// The servers are up, and the members have been told their new addresses.
    fn start(format: &str) -> Self {
        let world = World::new();
        let [ember, frost, hearth] = servers::start(PROGRAM.as_ref(), format, world.path());
        for name in ["ada", "bob", "dee"] {
            world.user(name).ok(&format!("--direct group show Guild --server {}", frost.hint));
        }
        for group in ["Stays", "Leaving"] {
            world.user("ada").ok(&format!("group show {group} --server {}", ember.hint));
        }
        if format != "1" {
            for name in ["ada", "bob"] {
                world.user(name).ok(&format!("--direct group show Moved --server {}", frost.hint));
            }
        }
        if format >= "4" {
            for name in ["ada", "rex"] {
                world
                    .user(name)
                    .ok(&format!("--direct group show Rescued --server {}", frost.hint));
            }
        }
        Self { ember, frost, hearth, world }
    }

    /// The data is long past, and no group changes servers until their time is confirmed.
    fn confirm_time(&self) {
        let now = humantime::format_rfc3339_seconds(SystemTime::now());
        for config in [&self.ember, &self.frost].map(LocalServer::config_file) {
            let command = format!("server confirm-time {now} --config {}", config.display());
            self.world.user("ada").ok(&command);
        }
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.world.path().join(file)).unwrap()
    }

    /// The recorded commands: who ran each, its words, and its lines of JSON.
    fn recorded(&self) -> Vec<(String, String, Vec<Value>)> {
        let parse = |line| {
            let Ok(Value::Object(row)) = serde_json::from_str(line) else { panic!("{line}") };
            let text = |name: &str| row[name].as_str().unwrap().to_owned();
            (text("user"), text("command"), row["lines"].as_array().unwrap().clone())
        };
        self.read("recorded/answers.jsonl").lines().map(parse).collect()
    }

    /// Repeats the recorded commands that start with `prefix`. A history may have grown.
    fn assert_as_recorded(&self, prefix: &str) {
        let mut recorded = self.recorded();
        recorded.retain(|(_, command, _)| command.starts_with(prefix));
        assert!(!recorded.is_empty());
        for (user, command, then) in recorded {
            let mut now = self.world.user(&user).json(&format!("--direct {command}"));
            if command.starts_with("history") {
                now.truncate(then.len());
            }
            assert_eq!(now.len(), then.len(), "{user}: {command}");
            for (now, then) in now.iter().zip(&then) {
                assert!(includes(now, then), "{user}: {command}\nnow  {now}\nthen {then}");
            }
        }
    }

    /// The recorded ids of the group-wide stream's commits from `start` on.
    fn ids_from(&self, start: usize) -> Vec<Value> {
        let is_wanted = |(_, command, _): &(_, String, _)| command == "history Guild";
        let (.., lines) = self.recorded().into_iter().find(is_wanted).unwrap();
        lines[start..].iter().map(|line| line["id"].clone()).collect()
    }

    fn audit(&self) {
        for (user, command, _) in self.recorded() {
            if let Some(place) = command.strip_prefix("history ") {
                self.world.user(&user).ok(&format!("audit {place}"));
            }
        }
    }
}

/// Whether `now` has every field of `then`, with the same value. Output may gain fields.
fn includes(now: &Value, then: &Value) -> bool {
    match then.as_object() {
        Some(fields) => fields.iter().all(|(name, value)| includes(&now[name], value)),
        None => now == then,
    }
}

fn servers_hold_every_commit_and_state_also_after_a_restart(mut released: Released) {
    released.assert_as_recorded("");
    released.audit();
    let then: Value = serde_json::from_str(&released.read("recorded/group.json")).unwrap();
    let now = released.world.user("ada").json("group show Guild").remove(0);
    assert_eq!(
        (&now["owner"], &now["tenures"][1]["key"]),
        (&then["owner"], &then["tenures"][1]["key"])
    );

    for server in [&mut released.ember, &mut released.frost] {
        stop_all(server, Signal::KILL);
        start(server);
    }
    released.assert_as_recorded("");

    // Its warrant is the circle's creation, which the release did not index.
    released.world.user("ada").ok("purge Guild/Staff 0-1");
    let kinds = released.world.user("bob").column("--direct history Guild/Staff", "kind");
    assert_eq!(kinds.last().unwrap(), "purge");
}

fn a_backup_of_the_upgraded_data_is_restored_whole_and_gets_a_standby(mut released: Released) {
    let (ada, config) = (released.world.user("ada"), config(&released.frost));
    released.confirm_time();
    ada.ok(&format!("backup kept {config}"));
    ada.ok("--direct send Guild between-the-backups");
    ada.ok(&format!("backup kept {config}"));
    ada.ok("backup kept --check");
    destroy(&mut released.frost);
    ada.ok(&format!("restore kept {config} --replica 1"));
    start(&mut released.frost);
    // The witnesses have left their addresses.
    let owner = released.world.user("bob");
    let order = |command: &str, server: &LocalServer| {
        owner.fails(command, Kind::PartlyDone, "keeps your order");
        // Other owners' groups may stay held.
        ada.run(&format!("server reopen {} --anyway", self::config(server)), b"");
    };
    order("--direct group reopen Guild", &released.frost);
    released.assert_as_recorded("history Guild");
    assert!(ada.messages("Guild").contains(&"between-the-backups".into()));

    owner.ok(&format!("--direct standby name Guild {}", released.ember.hint));
    eventually("the copy is whole", || {
        !owner.json("--direct standby show Guild")[0]["lag_s"].is_null()
    });
    destroy(&mut released.frost);
    owner.fails("--direct rescue Guild", Kind::PartlyDone, "--risk-fork");
    owner.ok("--direct rescue Guild --risk-fork");
    for name in ["ada", "dee"] {
        released
            .world
            .user(name)
            .ok(&format!("--direct group show Guild --server {}", released.ember.hint));
    }
    released.assert_as_recorded("history Guild");
    ada.ok("audit Guild");
}

fn profiles_accounts_and_links_go_on_working(released: Released) {
    let Released { world, frost, hearth, .. } = &released;
    let resumed = world.user("dee").json("tail Guild --resume --no-follow");
    assert_consecutive(&resumed);
    assert_eq!(resumed[0]["kind"], "ownership", "the first commit after dee's last tail");
    let ids: Vec<_> = resumed.iter().filter_map(|line| line.get("id").cloned()).collect();
    assert!(ids.starts_with(&released.ids_from(resumed[0]["position"].as_u64().unwrap() as usize)));

    let register = format!("register {} bob", hearth.hint);
    world.user("thief").fails(&register, Kind::Refused, "handle is taken");
    world.user("bob").ok(&register);
    world.user("bob").ok("send Guild/Staff through the old home");

    // Every address in the links is stale, so the newcomers' home must know the way.
    let join = |name: &str, link: &str| {
        let user = world.user(name);
        user.ok(&format!("register {} {name}", frost.hint));
        (user, format!("join {}", released.read(&format!("links/{link}"))))
    };
    for link in ["before-handoff", "after-handoff", "circle"] {
        let (user, command) = join(link, link);
        user.ok(&command);
        assert!(user.messages("Guild").contains(&"message 1".into()));
    }
    assert_eq!(world.user("circle").messages("Guild/Staff")[0], "staff, before the handoff");
    let (spam, command) = join("spam", "after-handoff");
    spam.fails(&command, Kind::Refused, "banned");
}

#[tokio::main(flavor = "current_thread")]
async fn the_library_resumes_from_its_saved_state(released: Released) {
    let bytes = fs::read(released.world.path().join("libraries/rust.bcs")).unwrap();
    let json = serde_json::from_str(&released.read("libraries/rust.json")).unwrap();
    let states: [GroupState; 2] = [json, decode(&bytes).unwrap()];
    for state in states {
        let key = servers::read_key(&released.world.user("rusty").profile.join("user.key"));
        let host = system_host(NetOptions::user());
        let client = Client::new(key, Environment::from(&host), Options::default());
        let read_through = state.heads().next().unwrap().position as usize;
        let group = client.restore(state);
        group.add_hint(released.frost.hint.clone());
        let mut session = group.resume(&View { tail: None, ..View::default() }).await.unwrap();
        let mut ids = Vec::new();
        while let Some(event) = session.next().await.unwrap() {
            if let Event::Commits { commits, .. } = event {
                ids.extend(commits.iter().map(|commit| Value::from(commit.id().to_string())));
            }
        }
        assert!(ids.starts_with(&released.ids_from(read_through + 1)), "{ids:?}");
        group.send_text(group.id().stream(), "back again").await.unwrap();
    }
}

fn old_history_takes_new_writes_and_is_handed_off(released: Released) {
    let (ada, bob) = (released.world.user("ada"), released.world.user("bob"));
    for place in ["Guild", "Guild/Staff", "Guild/Orphaned", "Stays", "Leaving"] {
        ada.ok(&format!("send {place} before"));
    }
    released.confirm_time();
    ada.ok("channel create Guild news");
    bob.ok("--direct send Guild/news first");
    let newer = released.world.server("newer", 3);
    assert_eq!(bob.column(&format!("--direct handoff Guild {}", newer.hint), "tenure"), [2]);
    assert_eq!(ada.column(&format!("handoff Stays {}", released.frost.hint), "tenure"), [1]);
    released.assert_as_recorded("history");

    assert_eq!(ada.messages("Guild/news"), ["first"]);
    ada.ok("purge Guild 30");
    bob.ok("--direct retract Guild 31");
    ada.ok("send Guild/Staff after");
    assert!(ada.messages("Guild/Staff").ends_with(&["before".into(), "after".into()]));
    assert_eq!(ada.column("history Guild --from 30 --to 31", "kind"), ["withheld"; 2]);
    released.audit();
}

fn an_old_link_whose_maker_was_banned_admits_nobody(released: Released) {
    let user = released.world.user("disguised");
    user.ok(&format!("register {} disguised", released.frost.hint));
    let join = |link| format!("join {}", released.read(&format!("links/{link}")));
    // Nothing has been written since the upgrade, so rows of format 1 name no maker yet.
    for (place, count) in [("Guild", 4), ("Guild/Staff", 2)] {
        let mut listed = released.world.user("ada").json(&format!("invite list {place}"));
        listed.retain(|row| row["offer"] == false);
        assert_eq!(listed.len(), count);
        listed.retain(|row| row["live"] != true);
        assert_eq!(Vec::from_iter(listed.iter().map(|row| &row["live"])), [false]);
        assert!(listed[0]["maker"].is_string());
    }
    user.fails(&join("banned-maker"), Kind::InviteNotValid, "not valid");
    user.ok(&join("after-handoff"));
    user.fails(&join("banned-maker"), Kind::InviteNotValid, "not put you in");
    assert!(user.json("circle list Guild").is_empty());
    released.audit();
}

fn a_resume_shows_a_stay_that_ended_unread_under_the_release(released: Released) {
    let (ada, mal) = (released.world.user("ada"), released.world.user("mal"));
    let key = servers::read_key(&mal.profile.join("user.key")).public();
    released.confirm_time();
    ada.ok(&format!("unban Guild {key}"));
    let join = format!("join {}", released.read("links/after-handoff"));
    // Two devices, which have read the group and never the circle.
    let devices = ["phone", "laptop"].map(|name| {
        let device = released.world.user(name);
        fs::create_dir_all(&device.profile).unwrap();
        fs::copy(mal.profile.join("user.key"), device.profile.join("user.key")).unwrap();
        device.ok(&format!("register {} mal", released.frost.hint));
        drop((device.ok(&join), device.ok("tail Guild --resume --no-follow")));
        device
    });
    drop((ada.ok(&format!("add Guild/Staff {key}")), devices[0].ok("accept Guild/Staff")));
    let is_shown = |device: &User| {
        device.ok("tail Guild --resume --no-follow -n 1").contains("staff, before the handoff")
    };
    assert!(is_shown(&devices[0]), "by a server that loaded a checkpoint");
    released.world.user("bob").ok(&format!("--direct handoff Guild {}", released.ember.hint));
    assert!(is_shown(&devices[1]), "by a server that folded the stream");
}

#[test]
fn a_handoff_that_only_the_logs_hold_stands_and_so_does_an_open_offer() {
    ["2", "2b", "3", "4", "5"]
        .into_iter()
        .map(Released::start)
        .for_each(assert_handoff_and_offer_stand);
}

fn assert_handoff_and_offer_stand(released: Released) {
    let Released { world, ember, frost, .. } = &released;
    let (ada, dee, newcomer) = (world.user("ada"), world.user("dee"), world.user("newcomer"));
    assert_eq!(ada.column("send Moved/Along at the target", "tenure"), [1]);
    newcomer.ok(&format!("register {} newcomer", frost.hint));
    newcomer.ok(&format!("join {}", released.read("links/moved")));
    assert_eq!(newcomer.messages("Moved"), ["after a handoff that only the log holds"]);
    assert!(dee.ok("offers Guild").contains("Staff"));
    dee.ok("decline Guild/Staff");
    assert!(dee.json("offers Guild").is_empty());
    released.confirm_time();
    assert_eq!(ada.column(&format!("handoff Moved {}", ember.hint), "tenure"), [2]);
    released.audit();
}

#[test]
fn cards_that_were_kept_beside_the_stream_follow_a_handoff_with_no_write_before_it() {
    for format in ["2", "2b", "3", "4", "5"] {
        let mut released = Released::start(format);
        stop_all(&mut released.hearth, Signal::KILL);
        released.confirm_time();
        let Released { world, ember, frost, hearth } = &released;
        let bob = world.user("bob");
        bob.ok(&format!("--direct handoff Guild {}", ember.hint));
        let mut addresses =
            bob.json("--direct history Guild").into_iter().map(|it| it["addresses"].clone());
        assert!(addresses.any(|it| it[0] == "127.71.0.1:17420"), "{format}");
        // The target has folded them, and says whom it cannot tell.
        let retire = format!("server retire --config {}", frost.config_file().display());
        let untold = format!("home {}, which has not been told at 127.", hearth.hint.server);
        eventually("the home is listed", || bob.run(&retire, b"").1.contains(&untold));
    }
}

#[test]
fn a_replaced_key_its_vault_and_a_block_stand() {
    let Released { world, ember, frost, hearth } = &Released::start("4");
    let (first, phone) = (world.user("first"), world.user("phone"));
    fs::create_dir_all(&first.profile).unwrap();
    let phrase = fs::read(world.path().join("recorded/rex.phrase")).unwrap();
    let restored = phone.run(&format!("key restore {}", hearth.hint), &phrase);
    assert_eq!(phone.column("key show", "number"), [1], "{restored:?}");
    first.run("key restore", &phrase);
    let show = format!(
        "--direct group show {} --server {}",
        world.user("ada").column("--direct group show Rescued", "group")[0].as_str().unwrap(),
        frost.hint
    );
    phone.ok(&show);
    first.fails(&show, Kind::Refused, "replaced");
    // That release marked no vault that was restored, full or left behind.
    let (code, _, errors) = phone.run("key replace", &phrase);
    assert!(code != 0 && errors.contains("may not be whole"), "K1211: {errors}");
    let vouched = phone.run("key replace --all-listed", &phrase);
    assert_eq!(vouched.0, 0, "{vouched:?}");
    assert!(
        phone.ok(&format!("admin account list --marked {}", config(ember))).contains("BLOCKED")
    );
}

#[test]
fn a_backup_that_the_release_wrote_is_restored_whole() {
    let mut released = Released::start("4");
    let (ada, config) = (released.world.user("ada"), config(&released.frost));
    ada.ok("backup backups/frost --check");
    destroy(&mut released.frost);
    ada.ok(&format!("restore backups/frost {config} --replica 1"));
    start(&mut released.frost);
    // `Rescued` has a standby, and stays held.
    ada.run(&format!("server reopen {config} --anyway"), b"");
    for place in ["Guild", "Moved"] {
        released.assert_as_recorded(&format!("history {place}"));
        ada.ok(&format!("--direct audit {place}"));
    }
}
