//! Every change to the disk, failed both ways and cut short by a crash.

use std::io::ErrorKind;

use guildhall_store::{Batch, PackStore, Store, StoreError};
use guildhall_testhost::{MemoryDisk, WriteFault};

use crate::fixture::*;

/// Seeds decide what a power loss keeps.
const SEEDS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Commit,
    CommitWith,
    Erase,
    Tidy,
}

/// Fills several packs, and makes others partly and wholly dead.
fn next_batch() -> Batch {
    let long = "fresh".repeat(20);
    batch(&[2], &[sealed(0, 3, &long), sealed(0, 1, &long), changing(3, 0, "fresh state")])
}

/// Too much to be gathered at once.
fn more_puts() -> Vec<Put> {
    (1..4).map(|index| changing(3, index, &"fresh".repeat(80))).collect()
}

impl Call {
    fn make(self, store: &PackStore) -> Result<(), StoreError> {
        match self {
            Self::Commit => store.commit(next_batch()),
            Self::CommitWith => store.commit_with(next_batch(), &mut more_puts().into_iter()),
            Self::Erase => store.erase(),
            Self::Tidy => store.tidy(),
        }
    }
}

/// A call that has just met a fault.
struct Case {
    name: String,
    call: Call,
    disk: MemoryDisk,
    sealed_directory: &'static str,
    store: PackStore,
    succeeded: bool,
    before: Model,
    after: Model,
}

/// Runs `attempt` with each change failing in turn, until it says that the fault was not reached.
fn each_step(mut attempt: impl FnMut(u64, WriteFault, u64) -> bool) {
    for seed in 0..SEEDS {
        for fault in [WriteFault::Lost, WriteFault::Kept] {
            let steps = (0..).take_while(|step| attempt(seed, fault, *step)).count();
            assert!(steps >= 5, "the call did next to nothing");
        }
    }
}

/// Makes each call with `failures` changes in a row failing, from each of its steps.
fn each_case(failures: u64, judge: impl Fn(Case)) {
    for call in [Call::Commit, Call::CommitWith, Call::Erase, Call::Tidy] {
        for sealed_directory in [MAIN, SEALED] {
            each_step(|seed, fault, step| {
                let disk = MemoryDisk::new(seed * 1000 + step);
                let (store, before) = used_store(&disk, sealed_directory);
                let mut after = before.clone();
                if matches!(call, Call::Commit | Call::CommitWith) {
                    after.apply(&next_batch());
                }
                if call == Call::CommitWith {
                    after.apply(&batch(&[], &more_puts()));
                }
                let start = disk.changes();
                disk.fail_writes(fault, step, failures);
                let result = call.make(&store);
                disk.mend();
                let reached = disk.changes() - start > step;
                let name =
                    format!("{call:?} in {sealed_directory}, {fault:?} at {step}, seed {seed}");
                assert!(matches!(result, Ok(()) | Err(StoreError::Io(_))), "{name}: {result:?}");
                let succeeded = result.is_ok();
                assert!(reached || succeeded, "{name}");
                assert_eq!(&contents(&store), if succeeded { &after } else { &before }, "{name}");
                judge(Case { name, call, disk, sealed_directory, store, succeeded, before, after });
                reached
            });
        }
    }
}

impl Case {
    /// What the call's result says that the store holds.
    fn reported(&self) -> &Model {
        if self.succeeded { &self.after } else { &self.before }
    }

    /// Opens the store again, and checks that no trace is left of what it does not hold.
    fn reopen(&self) -> Model {
        let store = open_in(self.disk.mount(), self.sealed_directory).expect(&self.name);
        let found = contents(&store);
        let name = &self.name;
        assert!(found == self.after || (found == self.before && !self.succeeded), "{name}");
        assert_eq!(on_disk(&self.disk, b"fresh"), found.holds(b"fresh"), "{name}");
        if self.call == Call::Erase && self.succeeded {
            assert!(!on_disk(&self.disk, b"dead"), "{name}");
        }
        found
    }
}

#[test]
fn a_call_that_fails_once_changes_nothing_even_after_a_power_loss() {
    each_case(1, |case| {
        case.disk.power_loss();
        assert_eq!(&case.reopen(), case.reported(), "{}", case.name);
    });
}

#[test]
fn a_failed_call_can_be_repeated() {
    for failures in [1, u64::MAX] {
        each_case(failures, |case| {
            case.call.make(&case.store).expect(&case.name);
            case.store.erase().expect(&case.name);
            case.disk.power_loss();
            assert!(!on_disk(&case.disk, b"dead"), "{}", case.name);
            assert_eq!(case.reopen(), case.after, "{}", case.name);
        });
    }
}

#[test]
fn erase_removes_what_a_failed_commit_wrote() {
    each_case(u64::MAX, |case| {
        case.store.erase().expect(&case.name);
        case.disk.power_loss();
        let committed = matches!(case.call, Call::Commit | Call::CommitWith) && case.succeeded;
        assert_eq!(on_disk(&case.disk, b"fresh"), committed, "{}", case.name);
        assert_eq!(&case.reopen(), case.reported(), "{}", case.name);
    });
}

#[test]
fn a_power_loss_at_any_step_leaves_the_state_before_or_after() {
    each_case(u64::MAX, |case| {
        case.disk.power_loss();
        case.reopen();
    });
}

#[test]
fn what_is_found_after_a_kill_survives_a_power_loss() {
    each_case(u64::MAX, |case| {
        let found = case.reopen();
        case.disk.power_loss();
        assert_eq!(case.reopen(), found, "{}", case.name);
    });
}

#[test]
fn a_crash_during_the_first_open_leaves_an_empty_store() {
    each_step(|seed, fault, step| {
        let disk = MemoryDisk::new(seed);
        disk.fail_writes(fault, step, u64::MAX);
        let failed = open(&disk).is_err();
        disk.mend();
        disk.power_loss();
        assert_eq!(contents(&open(&disk).unwrap()), Model::default());
        failed
    });
}

#[test]
fn a_crash_during_discard_never_leaves_part_of_a_store() {
    each_step(|seed, fault, step| {
        let disk = MemoryDisk::new(seed);
        let (_, model) = used_store(&disk, SEALED);
        disk.fail_writes(fault, step, u64::MAX);
        let failed = discard(&disk).is_err();
        disk.mend();
        disk.power_loss();
        match open(&disk).map(|store| contents(&store)) {
            Ok(found) => assert!(found == Model::default() || (failed && found == model)),
            Err(error) => assert!(failed && matches!(error, StoreError::Damaged(_))),
        }
        discard(&disk).unwrap();
        assert!(disk.image().files.is_empty());
        assert_eq!(contents(&open(&disk).unwrap()), Model::default());
        failed
    });
}

#[test]
fn a_full_disk_refuses_writes_cleanly_and_still_opens() {
    let disk = MemoryDisk::new(0);
    let (store, mut model) = used_store(&disk, SEALED);
    let image = disk.image();
    disk.set_full(true);
    for call in [Call::Commit, Call::CommitWith, Call::Erase, Call::Tidy] {
        let result = call.make(&store);
        assert!(
            matches!(result, Err(StoreError::Io(error)) if error.kind() == ErrorKind::StorageFull)
        );
        assert!(disk.image() == image);
    }
    assert_eq!(contents(&store), model);
    assert_eq!(contents(&open(&disk).unwrap()), model);

    disk.mend();
    model.commit(&store, next_batch());
    disk.power_loss();
    assert_eq!(contents(&open(&disk).unwrap()), model);
}
