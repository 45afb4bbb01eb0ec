//! One backup, taken under load, restores a server twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall::failure::Kind;
use serde_json::Value;

use crate::backups::{config, destroy};
use crate::fixture::*;

/// Every commit that anyone was given, by its position: its id, and who had a receipt for it.
#[derive(Default)]
struct Record(Mutex<BTreeMap<u64, (Value, Option<String>)>>);

impl Record {
    fn note(&self, commit: &Value, author: Option<&User>) -> u64 {
        let (mut all, position) = (self.0.lock().unwrap(), commit["position"].as_u64().unwrap());
        let (id, by) = all.entry(position).or_insert((commit["id"].clone(), None));
        assert!(id.is_string() && *id == commit["id"], "position {position} is used twice");
        *by = by.take().or(author.map(|user| user.name.clone()));
        position
    }

    fn write(&self, user: &User, line: &str) -> u64 {
        self.note(&user.json(line)[0], Some(user))
    }

    /// The positions in the history that `reader` verifies.
    fn read(&self, reader: &User) -> BTreeSet<u64> {
        reader.json("history Guild").iter().map(|commit| self.note(commit, None)).collect()
    }

    fn receipts(&self, user: &User) -> BTreeSet<u64> {
        let all = self.0.lock().unwrap();
        all.iter().filter(|(_, (_, by))| by.as_ref() == Some(&user.name)).map(|it| *it.0).collect()
    }

    fn len(&self) -> usize {
        self.0.lock().unwrap().len()
    }
}

fn lost(user: &User) -> BTreeSet<u64> {
    user.column("lost Guild", "position").iter().map(|it| it.as_u64().unwrap()).collect()
}

#[test]
fn the_group_goes_on_each_client_is_told_what_it_lost_and_no_position_is_used_twice() {
    let world = World::new();
    let (mut server, home) = (world.server("ember", 3), world.server("hearth", 1));
    let ((ada, link), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    // Bob's home is the witness, so no reopening needs `--anyway`.
    let bob = world.user("bob");
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link} --as bob"));
    let (cyd, eve) = (world.member("cyd", &link), world.member("eve", &link));
    let (record, is_over) = (Record::default(), AtomicBool::new(false));
    let spam = record.write(&eve, "send Guild spam");

    // These are repeated unasked, and so are not listed.
    let erasures = Mutex::new(BTreeSet::new());
    let erase = |user, command: String| {
        let position = record.write(user, &command);
        erasures.lock().unwrap().insert(position);
    };

    let saved_before = std::thread::scope(|scope| {
        for user in [&bob, &cyd] {
            let (record, is_over, erase) = (&record, &is_over, &erase);
            // A profile remembers its last 256 commits.
            scope.spawn(move || {
                for _ in (0..100).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                    // A message that its author has retracted is never offered again.
                    let position = record.note(&user.json("send Guild typo")[0], None);
                    erase(user, format!("retract Guild {position}"));
                }
            });
        }
        eventually("some load", || record.len() > 10);
        let saved_before = BTreeSet::from_iter(record.0.lock().unwrap().keys().copied());
        operator.ok(&format!("backup kept {config}"));
        is_over.store(true, Ordering::Relaxed);
        saved_before
    });

    let mut number = 0;
    for (loss, replicas) in [(1_u64, 0..1), (2, 0..3)] {
        for user in [&bob, &cyd] {
            record.write(user, &format!("send Guild later-{loss}"));
        }
        if loss == 1 {
            erase(&ada, format!("purge Guild {spam}"));
            record.write(&ada, "ban Guild eve");
        }
        [&ada, &bob, &cyd].into_iter().for_each(|reader| _ = record.read(reader));

        destroy(&mut server);
        replicas.for_each(|at| _ = operator.ok(&format!("restore kept {config} --replica {at}")));
        start(&mut server);
        let drawn =
            operator.column(&format!("server reopen {config}"), "loss")[0].as_u64().unwrap();
        let before = std::mem::replace(&mut number, drawn);
        assert!(number > before);
        operator.ok(&format!("status {config}"));

        let kept = record.read(&bob);
        assert!(kept.is_superset(&saved_before) && cyd.messages("Guild").contains(&"spam".into()));
        for user in [&ada, &bob, &cyd] {
            let told = lost(user);
            assert!(!told.is_empty() && told.is_disjoint(&kept), "{}: {told:?}", user.name);
            // What was lost the first time has been repeated, and is no longer listed.
            let mut due = &record.receipts(user) - &kept;
            due.retain(|position| {
                position >> 40 == before && !erasures.lock().unwrap().contains(position)
            });
            assert_eq!(told, due, "{}, loss {loss}", user.name);
        }
        assert_eq!(record.write(&eve, "send Guild back") >> 40, number);
        for user in [&ada, &bob, &cyd] {
            let repeated = user.column("lost Guild --repeat", "repeated");
            repeated
                .iter()
                .filter(|it| !it.is_null())
                .for_each(|it| _ = record.note(it, Some(user)));
            assert_eq!(lost(user), BTreeSet::new());
        }
        assert_eq!(eve.run("send Guild again", b"").0, Kind::Refused as i32);
        let texts = cyd.messages("Guild");
        let count = |text: &str| texts.iter().filter(|it| **it == text).count();
        assert_eq!([count("spam"), count("later-1"), count(&format!("later-{loss}"))], [0, 2, 2]);
        bob.ok("audit Guild");
    }
}
