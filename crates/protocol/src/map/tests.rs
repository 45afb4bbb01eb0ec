//! The map against a plain model: a sorted list, hashed as the protocol's specification says.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

/// Enough for pages at several depths.
const KEYS: u16 = 600;

/// A rank, and bytes that give rows different lengths.
type Value = (u8, Vec<u8>);

impl MapValue for Value {
    fn rank(&self) -> u64 {
        self.0.into()
    }
}

type Model = BTreeMap<Hash, (PublicKey, Value)>;

fn key(number: u16) -> PublicKey {
    PublicKey(hash(Tag::Server, &number).0)
}

fn halves<'a>(rows: &[(&'a Hash, &'a (PublicKey, Value))], depth: usize) -> [Vec<Pair<'a>>; 2] {
    rows.iter().partition(|(path, _)| path.0[depth / 8] & 0x80 >> (depth % 8) == 0).into()
}

type Pair<'a> = (&'a Hash, &'a (PublicKey, Value));

fn root(rows: &[Pair<'_>], depth: usize) -> Hash {
    match rows {
        [] => Hash::ZERO,
        [(_, row)] => hash(Tag::MapLeaf, row),
        _ => {
            let [left, right] = halves(rows, depth).map(|half| root(&half, depth + 1));
            hash(Tag::MapBranch, &(left, right))
        }
    }
}

fn edit(model: &mut Model, key: PublicKey, value: Option<Value>) {
    match value {
        Some(value) => model.insert(path_of(&key), (key, value)),
        None => model.remove(&path_of(&key)),
    };
}

fn assert_same(map: &MerkleMap<Value>, model: &Model) {
    let rows = Vec::from_iter(model.values().cloned());
    assert_eq!((map.root(), map.len()), (root(&Vec::from_iter(model), 0), rows.len() as u64));
    assert_eq!(Vec::from_iter(map.iter()), rows);
    assert_eq!(map.highest(), rows.iter().max_by_key(|(_, value)| value.0).cloned());
    for count in [1, 4, 64, 1024] {
        let shares = Share::all(count);
        let each = shares.iter().enumerate().flat_map(|(index, share)| {
            map.iter_in(*share).map(move |(key, value)| (index, key, value))
        });
        let placed = rows.iter().cloned();
        let placed = placed.map(|(key, it)| (Share::index(&shares, path_start(&key)), key, it));
        assert!(each.eq(placed));
    }
    let keys = Vec::from_iter((0..KEYS).map(key));
    let found = MerkleMap::count_found(keys.iter().map(|key| (map, key)), |_| true);
    assert_eq!(found, rows.len());
    for (at, key) in keys.iter().enumerate() {
        let row = model.get(&path_of(key)).cloned();
        assert_eq!(map.row_by_path(path_start(key)), row);
        assert_eq!(map.get(key), row.map(|it| it.1));
        if at % 16 == rows.len() % 16 {
            assert_eq!(map.prove(key).value(map.root(), key), Ok(map.get(key)));
            let (proof, last) = map.prove_from(path_of(key), 20);
            let listed = model.range(path_of(key)..).take(20).map(|(_, row)| row.clone());
            assert_eq!(proof.rows(map.root(), path_of(key)..=last), Ok(listed.collect()));
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Way {
    Singly,
    Merged,
    Deferred,
}

/// Some rounds only add, and some empty the map or large parts of it.
fn round() -> impl Strategy<Value = (Vec<(u16, Value)>, u8, Way)> {
    let value = (0..100_u8, prop_oneof![9 => vec(any::<u8>(), 0..2), 1 => Just(vec![7; 200])]);
    let edits = prop_oneof![vec((0..KEYS, value.clone()), 0..20), vec((0..KEYS, value), 0..1500)];
    let way = prop_oneof![Just(Way::Singly), Just(Way::Merged), Just(Way::Deferred)];
    (edits, prop_oneof![Just(0), 0..100_u8, Just(100)], way)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(384))]
    #[test]
    fn a_map_and_its_earlier_clones_are_as_their_models(rounds in vec(round(), 1..6)) {
        let (mut map, mut model) = (MerkleMap::default(), Model::new());
        for (edits, removed_below, way) in rounds {
            let (old, old_model) = (map.clone(), model.clone());
            let edits = Vec::from_iter(edits.into_iter().map(|(number, value)| {
                (key(number), Some(value).filter(|it| it.0 >= removed_below))
            }));
            match way {
                Way::Singly => edits.iter().for_each(|it| map.edit(it.0, it.1.clone())),
                Way::Merged => {
                    // Of rows with one key the first is kept.
                    let rows = edits.iter().rev().filter_map(|it| Some((it.0, it.1.clone()?)));
                    map.merge(rows.collect());
                }
                Way::Deferred => assert_deferred_as_single(&mut map, &edits),
            }
            let made = edits.into_iter().filter(|it| it.1.is_some() || !matches!(way, Way::Merged));
            made.for_each(|(key, value)| edit(&mut model, key, value));
            assert_same(&map, &model);
            prop_assert!(old.iter().eq(old_model.values().cloned()));

            // One that was built apart shares no page with the map.
            let mut apart = MerkleMap::default();
            old.iter().for_each(|(key, value)| apart.edit(key, Some(value)));
            for old in [old, apart] {
                let mut patched = old_model.clone();
                for (key, value) in map.changes_from(&old) {
                    prop_assert_ne!(patched.get(&path_of(&key)).map(|row| &row.1), value.as_ref());
                    edit(&mut patched, key, value);
                }
                prop_assert_eq!(&patched, &model);
            }
        }
    }
}

fn assert_deferred_as_single(map: &mut MerkleMap<Value>, edits: &[(PublicKey, Option<Value>)]) {
    let (before, mut plain, mut roots) = (map.clone(), map.clone(), vec![map.root()]);
    map.defer();
    for (key, value) in edits {
        map.expect_inserts(&[*key, PublicKey(key.0.map(|byte| !byte))]);
        assert_eq!(map.get(key), plain.get(key));
        map.edit(*key, value.clone());
        plain.edit(*key, value.clone());
        assert_eq!(map.len(), plain.len());
        let row = map.find_in(Share::at(&path_start(key)[..4]), |_| true);
        assert_eq!(row, value.clone().map(|it| (*key, it)));
        roots.push(plain.root());
    }
    let changes = Vec::from_iter(map.deferred_changes().filter(|(_, [old, new])| old != new));
    assert_eq!(changes.len(), plain.changes_from(&before).count());
    for (key, values) in changes {
        assert_eq!(values, [before.get(&key), plain.get(&key)]);
    }
    assert_eq!(map.settle(|left, right| (right(), left()).0), roots);
}
