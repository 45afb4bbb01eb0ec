//! Any sequence of calls leaves the store equal to a plain map.

use bytes::Bytes;
use guildhall_store::{Batch, Life, Store};
use guildhall_testhost::{MemoryDisk, WriteFault};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::fixture::*;

#[derive(Clone, Debug)]
enum Step {
    /// Spaces and values to remove, and each put's space, index, life and padding.
    Commit(Vec<u8>, Vec<(u8, u64)>, Vec<(u8, u64, Life, usize)>),
    Erase,
    EraseSpace(u8),
    Tidy,
    Reopen,
    PowerLoss,
}

fn step() -> impl Strategy<Value = Step> {
    let life = prop_oneof![Just(Life::Sealed), Just(Life::Changing)];
    let padding = prop_oneof![9 => 0..20usize, 1 => 100..200usize];
    let removals = prop_oneof![5 => Just(Vec::new()), 1 => vec(0..SPACES, 1..3)];
    let deletions = vec((0..SPACES, 0..INDEXES), 0..6);
    let puts = vec((0..SPACES, 0..INDEXES, life, padding), 0..12);
    prop_oneof![
        10 => (removals, deletions, puts).prop_map(|it| Step::Commit(it.0, it.1, it.2)),
        1 => Just(Step::Erase),
        2 => (0..SPACES).prop_map(Step::EraseSpace),
        2 => Just(Step::Tidy),
        1 => Just(Step::Reopen),
        1 => Just(Step::PowerLoss),
    ]
}

/// One change to the disk that fails during a step: how, and after how many that pass.
fn fault() -> impl Strategy<Value = Option<(WriteFault, u64)>> {
    let kind = prop_oneof![Just(WriteFault::Lost), Just(WriteFault::Kept)];
    proptest::option::weighted(0.2, (kind, 0..30u64))
}

proptest! {
    #[test]
    fn the_store_acts_like_a_map(
        steps in vec((step(), fault()), 1..60),
        sealed_directory in prop_oneof![Just(MAIN), Just(SEALED)],
        seed: u64,
    ) {
        let disk = MemoryDisk::new(seed);
        let mut store = open_in(disk.mount(), sealed_directory).unwrap();
        let mut model = Model::default();
        let mut markers: Vec<String> = Vec::new();
        for (step, fault) in steps {
            if let Some((kind, after)) = fault {
                disk.fail_writes(kind, after, 1);
            }
            let result = match &step {
                Step::Commit(removals, deletions, puts) => {
                    let puts = puts.iter().map(|&(space, index, life, padding)| {
                        let marker = format!("<{space} value {}>", markers.len());
                        markers.push(marker.clone());
                        (key(space, index), life, Bytes::from(marker + &".".repeat(padding)))
                    });
                    let puts: Vec<_> = puts.collect();
                    let deletions = deletions.iter().map(|&(space, index)| key(space, index));
                    let all = || Batch { deletions: deletions.clone().collect(), ..batch(removals, &puts) };
                    store.commit(all()).map(|()| model.apply(&all()))
                }
                Step::Erase => store.erase(),
                Step::EraseSpace(space) => store.erase_spaces(&[[*space; 16]].into()),
                Step::Tidy => store.tidy(),
                Step::Reopen | Step::PowerLoss => {
                    disk.mend();
                    if matches!(step, Step::PowerLoss) {
                        disk.power_loss();
                    }
                    open_in(disk.mount(), sealed_directory).map(|opened| store = opened)
                }
            };
            disk.mend();
            prop_assert!(result.is_ok() || fault.is_some(), "{result:?}");
            prop_assert_eq!(&contents(&store), &model);
            let erased = match step {
                Step::Erase => Some("<".into()),
                Step::EraseSpace(space) => Some(format!("<{space} ")),
                _ => None,
            };
            if let Some(erased) = erased.filter(|_| result.is_ok()) {
                let files = disk.image().files.into_values().flatten().collect::<Vec<u8>>();
                for marker in markers.iter().filter(|it| it.starts_with(&erased)).map(String::as_bytes) {
                    prop_assert_eq!(contains(&files, marker), model.holds(marker));
                }
            }
        }
        prop_assert_eq!(store.check().unwrap(), []);
    }
}
