//! States that only a very large source of a handoff brings about.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_log::Machine as _;
use guildhall_machine::history::{Archive, BLOCK_SLOTS};
use guildhall_machine::{Group, Incoming, Known, Phase, TargetStep, TenureState};
use guildhall_protocol::{Chain, Facts, Genesis, Hash, Slot, Slots, Succession, Time, encode};
use guildhall_store::PackStore;
use guildhall_testhost::{World, run};

use super::*;
use crate::fixture::*;
use crate::fold_mark::FoldMark;

const NOW: Time = 1_000_000;

fn view_of(group: Group) -> View {
    View { groups: [(group.id(), Arc::new(group))].into_iter().collect(), ..View::default() }
}

/// The machine of a handoff's target that has accepted the offer.
fn target(world: &World) -> (Machine, TenureId) {
    let config = config();
    let chain = chain();
    let order = key(OWNER).sign(chain.order(key(SERVER).public()));
    let succession = key(SERVER).sign(Succession { order, key: key(TENURE).public() });
    let phase = Phase::Incoming(Incoming { source: config.hint(), succession, ready: None });
    let id = TenureId::current(&chain).next();
    let view = view_of(Group::new(TenureState::new(id, 1, chain, key(TENURE), phase)));
    let (host, directory) = (world.node("target:0").start(None), Path::new("/data"));
    let store = PackStore::open(host.disk.clone(), directory, directory).unwrap();
    let fold_mark = FoldMark::open(host.disk.clone(), "/data/folding".into());
    let mut state = ShardState::new(
        host,
        Arc::new(config),
        Arc::new(guildhall_tail::Fanout::new(1)),
        Archive::new(Arc::new(store)),
        view,
    );
    state.fold_mark = fold_mark;
    (Machine::new(Arc::new(state), None), id)
}

fn copied_slots(machine: &Machine, tenure: TenureId) -> u64 {
    machine.view.groups[&tenure].group_wide().map_or(0, |held| held.size())
}

fn import_blocks(machine: &mut Machine, tenure: TenureId, count: u64) {
    let command = import(tenure, copied_slots(machine, tenure), count);
    assert!(matches!(machine.apply(NOW, command), Outcome::Done));
}

/// Imports purged messages, which are the smallest slots. The command is spelled out as the
/// first release logged it, so that such a log stays readable.
fn import(tenure: TenureId, start: u64, count: u64) -> Bytes {
    const TARGET: u8 = 7;
    const IMPORT_UNLINKED: u8 = 1;
    const WAIT: u8 = 0;
    let stream = tenure.group.stream();
    let slot = Slot::Withheld {
        time: 0,
        author: Hash::ZERO,
        entry: Hash::ZERO,
        changes: vec![],
        purge: 1 << 40,
    };
    let slots = Slots::from_iter((0..count * BLOCK_SLOTS).map(|_| &slot));
    let runs = vec![((stream, 0_u32, start, slots), BTreeMap::<u64, Facts>::new())];
    encode(&(TARGET, tenure, 1_u64, IMPORT_UNLINKED, runs, WAIT)).into()
}

/// A target that has found two runs of a copy in its log.
fn restarted_target() -> (Machine, TenureId) {
    restarted_in(&World::new(1))
}

fn restarted_in(world: &World) -> (Machine, TenureId) {
    let (mut machine, id) = target(world);
    [0, BLOCK_SLOTS].into_iter().for_each(|start| machine.replay(NOW, import(id, start, 1)));
    machine.apply(NOW + 1, Command::Tick.encode());
    assert_eq!(copied_slots(&machine, id), 0);
    machine.publish();
    assert_eq!(machine.state.view().unfolded_commits[&id], 2 * BLOCK_SLOTS);
    (machine, id)
}

fn step(tenure: TenureId, step: TargetStep) -> Bytes {
    Command::Target { tenure, attempt: 1, step }.encode()
}

#[test]
fn a_copy_that_is_dropped_after_a_start_is_never_folded() {
    run(async {
        let (mut machine, tenure) = restarted_target();
        let order = chain().order(key(SERVER).public());
        let (terms, missing, misdated, ancestry) = Default::default();
        for between in [
            TargetStep::Demand { order, terms, missing },
            TargetStep::Erased(Vec::new()),
            TargetStep::Foretold(Vec::new()),
            TargetStep::Misdated(Vec::new()),
            TargetStep::Inherit { misdated, ancestry },
            TargetStep::Waits(Vec::new()),
        ] {
            machine.replay(NOW + 1, step(tenure, between));
        }
        machine.apply(NOW + 1, step(tenure, TargetStep::Discard { even_ready: false }));
        assert!(machine.view.groups.is_empty() && machine.deferred.is_empty());
        assert!(machine.changes.streams.is_empty() && machine.view.unsaved_copies.is_empty());
    });
}

#[test]
fn another_groups_offer_leaves_a_copy_unfolded() {
    run(async {
        let (mut machine, tenure) = restarted_target();
        let charter = key(OWNER).sign(chain().charter().clone());
        let other = Chain::found(Genesis::sign(charter, key(OWNER).public(), &key(SERVER)));
        let known = Known::from(Arc::new(other.unwrap()));
        let order = key(OWNER).sign(known.chain.order(key(SERVER).public()));
        let succession = key(SERVER).sign(Succession { order, key: key(TENURE).public() });
        let incoming = Incoming { source: config().hint(), succession, ready: None };
        let id = known.tenure().next();
        machine.replay(NOW + 1, step(id, TargetStep::Accept { known, key: key(TENURE), incoming }));
        assert_eq!((machine.view.groups.len(), copied_slots(&machine, tenure)), (2, 0));
    });
}

#[test]
fn a_foretold_purge_that_waits_with_its_copy_is_erased_on_time() {
    run(async {
        let (mut machine, tenure) = restarted_target();
        machine.replay(NOW + 1, step(tenure, TargetStep::Foretold(Vec::new())));
        assert!(machine.awaits_erasure() && !machine.wants_checkpoint());
        tokio::time::sleep(SWEEP_PERIOD).await;
        assert!(machine.wants_checkpoint());
        machine.checkpoint(Vec::new()).await.unwrap();
        machine.checkpoint_saved();
        assert!(!machine.awaits_erasure());
    });
}

#[test]
#[should_panic(expected = "K524: a mandate of 0.4.0 has folded the copy")]
fn a_mandate_as_it_was_once_logged_leaves_a_copy_unfolded() {
    run(async {
        let (mut machine, tenure) = restarted_target();
        let (order, (terms, missing)) = (chain().order(key(SERVER).public()), Default::default());
        machine.replay(NOW + 1, step(tenure, TargetStep::Mandate { order, terms, missing }));
        let folded = copied_slots(&machine, tenure);
        assert!(folded == 0, "K524: a mandate of 0.4.0 has folded the copy");
    });
}

#[test]
fn a_copy_is_not_folded_again_after_a_process_that_ended_while_saving_it() {
    for is_saved in [true, false] {
        run(async move {
            let world = World::new(1);
            let (mut machine, _) = restarted_in(&world);
            let saving = machine.checkpoint(Vec::new());
            if is_saved {
                saving.await.unwrap();
            }
            let (mut machine, tenure) = restarted_in(&world);
            machine.replay(NOW + 1, step(tenure, TargetStep::Foretold(Vec::new())));
            tokio::time::sleep(SWEEP_PERIOD).await;
            assert_eq!(machine.wants_checkpoint(), is_saved);
        });
    }
}

#[test]
fn a_copy_is_whole_for_its_next_run_for_a_checkpoint_and_for_a_fellow() {
    run(async {
        let (mut machine, id) = restarted_target();
        let next = machine.apply(NOW + 1, import(id, 2 * BLOCK_SLOTS, 1));
        assert!(matches!(next, Outcome::Done) && copied_slots(&machine, id) == 3 * BLOCK_SLOTS);

        let (mut machine, id) = restarted_target();
        let manifest = machine.manifest();
        assert!(machine.wants_checkpoint());
        machine.checkpoint(Vec::new()).await.unwrap();
        assert_eq!((copied_slots(&machine, id), machine.view.time), (2 * BLOCK_SLOTS, NOW + 1));
        assert_eq!(manifest(), machine.manifest()());
    });
}

#[test]
fn a_copy_that_waits_for_a_checkpoint_gets_one_however_large_the_states_are() {
    run(async {
        let (mut machine, id) = target(&World::new(1));
        machine.state.checkpoints.state_bytes.store(2 * CHECKPOINT_BYTES, Ordering::Relaxed);
        let mut was_wanted = Vec::new();
        while !machine.state.copies_await_checkpoint(&machine.view) {
            was_wanted.push(machine.wants_checkpoint());
            import_blocks(&mut machine, id, 512);
        }
        was_wanted.dedup();
        assert!(was_wanted == [false, true] && machine.wants_checkpoint());
        assert!(!machine.state.promised_copies_await_checkpoint(&machine.view));
        machine.checkpoint(Vec::new()).await.unwrap();
        machine.checkpoint_saved();
        assert!(
            !machine.state.copies_await_checkpoint(&machine.view) && !machine.wants_checkpoint()
        );
    });
}

#[test]
fn what_a_failed_checkpoint_stored_of_a_copy_goes_with_that_copy() {
    run(async {
        let world = World::new(1);
        let (mut machine, id) = target(&world);
        let (node, store) = (world.node("target:0"), machine.state.archive.store.clone());
        let space = machine.view.groups[&id].tenure.space(id.group.stream());
        // Room for the first batch of blocks, and not for the second.
        node.disk().set_capacity("/data", 36 << 20);
        (0..18).for_each(|_| import_blocks(&mut machine, id, 512));
        assert!(machine.checkpoint(Vec::new()).await.is_err());
        assert!(store.spaces().contains(&space));

        machine.view.groups.clear();
        machine.checkpoint(Vec::new()).await.unwrap();
        machine.checkpoint_saved();
        machine.state.checkpoints.erase(&machine.state.archive).unwrap();
        assert!(!store.spaces().contains(&space) && store.size() < 1 << 10);
    });
}

#[test]
fn a_copy_that_takes_the_names_of_another_is_stored_whole() {
    run(async {
        let (mut machine, id) = target(&World::new(1));
        // As a stopped copy does when it is reopened under the number of an unfinished one.
        let mut other = Group::clone(&machine.view.groups[&id]);
        Arc::make_mut(&mut other.tenure).stored_as = (0, 0);
        machine.state.checkpoints.rewrite.store(true, Ordering::Relaxed);
        for _ in 0..2 {
            machine.checkpoint(Vec::new()).await.unwrap();
            machine.checkpoint_saved();
            machine.view.groups.insert(id, Arc::new(other.clone()));
        }
        let (loaded, _) = guildhall_machine::load(&machine.state.archive).unwrap();
        assert_eq!(loaded.groups[&id].tenure.stored_as, (0, 0));
    });
}
