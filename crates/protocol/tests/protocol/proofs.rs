//! The tree and the map, against versions written straight from their definitions.

use std::collections::BTreeMap;

use guildhall_protocol::tree::{self, Frontier, Node};
use guildhall_protocol::*;
use proptest::prelude::*;

use crate::authority::subtree;

pub fn ids(count: u64) -> Vec<Hash> {
    (0..count).map(|index| hash(Tag::Commit, &index)).collect()
}

pub fn frontier(ids: &[Hash]) -> Frontier {
    let mut tree = Frontier::default();
    ids.iter().for_each(|&id| tree.push(id));
    tree
}

pub fn subtrees(ids: &[Hash], nodes: impl Iterator<Item = Node>) -> Vec<Hash> {
    nodes.map(|node| subtree(ids, node)).collect()
}

/// One peak for each bit of the size.
fn naive_peaks(ids: &[Hash]) -> Vec<Hash> {
    let size = ids.len() as u64;
    let levels = (0..32).rev().filter(|level| size >> level & 1 == 1);
    subtrees(ids, levels.map(|level| Node { level, start: size >> (level + 1) << (level + 1) }))
}

#[test]
fn every_small_tree_proves_its_prefixes_and_nothing_else() {
    let ids = ids(40);
    for size in 1..=ids.len() {
        let (tree, peaks) = (frontier(&ids[..size]), naive_peaks(&ids[..size]));
        let root = peaks.iter().fold(Hash::ZERO, |root, peak| hash(Tag::TreeRoot, &(root, peak)));
        assert_eq!((tree.peaks(), tree.root()), (peaks.clone(), root));
        assert_eq!(Frontier::from_peaks(size as u64, &peaks).as_ref(), Some(&tree));
        for length in 1..=ids.len() {
            let prefix = frontier(&ids[..length]);
            let closing = subtrees(&ids, tree::closing(length as u64, size as u64));
            assert_eq!(tree.descends_from(prefix.clone(), &closing), length <= size);
            assert!(!tree.descends_from(prefix.clone(), &[&closing[..], &[root]].concat()));
            let gap = subtrees(&ids, tree::cover(length as u64, size as u64));
            assert_eq!(prefix.filled(size as u64, &gap), (length <= size).then(|| tree.clone()));
            for altered in 0..length {
                let mut forked = ids[..length].to_vec();
                forked[altered] = root;
                assert!(!tree.descends_from(frontier(&forked), &closing));
            }
        }
    }
}

pub fn user(index: u8) -> PublicKey {
    PublicKey([index; 32])
}

pub fn path(key: &PublicKey) -> Hash {
    hash(Tag::MapPath, key)
}

fn naive_root(rows: &[(PublicKey, u64)], depth: usize) -> Hash {
    match rows {
        [] => Hash::ZERO,
        [row] => hash(Tag::MapLeaf, row),
        _ => {
            let left = |row: &&(PublicKey, u64)| path(&row.0).0[depth / 8] << (depth % 8) < 0x80;
            let (left, right): (Vec<_>, Vec<_>) = rows.iter().partition(left);
            hash(Tag::MapBranch, &[left, right].map(|half| naive_root(&half, depth + 1)))
        }
    }
}

/// A map after these writes and removals, and its rows in the order of their paths.
fn built(writes: &[(u8, Option<u64>)]) -> (MerkleMap<u64>, Vec<(PublicKey, u64)>) {
    let (mut map, mut model) = (MerkleMap::default(), BTreeMap::new());
    for &(index, value) in writes {
        let (key, before) = (user(index), map.clone());
        let old = match value {
            Some(value) => model.insert(path(&key), (key, value)),
            None => model.remove(&path(&key)),
        };
        match value {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        }
        assert_eq!(before.get(&key), old.as_ref().map(|row| row.1), "a clone changed");
    }
    (map, model.into_values().collect())
}

fn writes() -> impl Strategy<Value = Vec<(u8, Option<u64>)>> {
    prop::collection::vec((0u8..40, prop::option::weighted(0.7, any::<u64>())), 0..120)
}

proptest! {
    #![proptest_config(crate::seeded(300))]

    #[test]
    fn covers_tile_any_range_with_few_aligned_subtrees(a in 0..tree::SIZE_MAX, b in 0..tree::SIZE_MAX) {
        let (mut at, end) = (a.min(b), a.max(b));
        prop_assert!(tree::cover(at, end).count() <= 2 * 53);
        for node in tree::cover(at, end) {
            prop_assert!(node.start == at && at % (1 << node.level) == 0);
            at = node.end();
        }
        prop_assert_eq!(at, end);
    }

    #[test]
    fn a_map_depends_only_on_its_rows_and_proves_each_key(writes in writes()) {
        let (map, rows) = built(&writes);
        prop_assert_eq!((map.root(), map.len()), (naive_root(&rows, 0), rows.len() as u64));
        prop_assert_eq!(encode(&map), encode(&rows));
        prop_assert_eq!(decode::<MerkleMap<u64>>(&encode(&map)).unwrap().root(), map.root());
        for key in (0..41).map(user) {
            let value = rows.iter().find(|row| row.0 == key).map(|row| row.1);
            prop_assert_eq!(map.prove(&key).value(map.root(), &key), Ok(value));
        }
    }

    #[test]
    fn the_highest_row_is_the_one_that_a_scan_finds(first in writes(), second in writes()) {
        #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        struct Ranked(u64);
        impl guildhall_protocol::MapValue for Ranked {
            fn rank(&self) -> u64 {
                self.0 % 16
            }
        }
        let check = |map: &MerkleMap<Ranked>| {
            assert_eq!(map.highest(), map.iter().max_by_key(|(_, value)| value.0 % 16));
        };
        let mut map = MerkleMap::default();
        for (index, value) in first {
            match value {
                Some(value) => map.insert(user(index), Ranked(value)),
                None => map.remove(&user(index)),
            }
            check(&map);
        }
        map.merge(built(&second).1.into_iter().map(|(key, value)| (key, Ranked(value))).collect());
        check(&map);
    }

    #[test]
    fn a_page_of_a_map_is_the_next_rows(writes in writes(), from in any::<[u8; 32]>(), count in 1u32..9) {
        let ((map, mut rows), from) = (built(&writes), Hash(from));
        rows.retain(|row| path(&row.0) >= from);
        rows.truncate(count as usize);
        let (proof, through) = map.prove_from(from, count);
        prop_assert_eq!(through == Hash([0xff; 32]), rows.len() < count as usize);
        prop_assert_eq!(proof.rows(map.root(), from..=through), Ok(rows));
    }

    #[test]
    fn a_proof_for_one_range_never_proves_wrong_rows_of_another(
        writes in writes(),
        (proven, count) in (0u8..40, 1u32..20),
        asked in [0u8..40, 0u8..40],
    ) {
        let (map, mut rows) = built(&writes);
        let [a, b] = asked.map(|index| path(&user(index)));
        let paths = a.min(b)..=a.max(b);
        rows.retain(|row| paths.contains(&path(&row.0)));
        if let Ok(found) = map.prove_from(path(&user(proven)), count).0.rows(map.root(), paths) {
            prop_assert_eq!(found, rows);
        }
    }
}

#[test]
fn maps_that_are_collected_and_merged_equal_one_that_was_inserted_into() {
    let row = |number: u64, value: u64| (PublicKey(hash(Tag::Server, &number).0), value);
    for (first, second) in [(0, 0..0), (0, 0..5), (1, 0..2), (1, 1..2), (9, 8..9), (300, 200..700)]
    {
        let first = Vec::from_iter((0..first).map(|number| row(number, 1)));
        let second = Vec::from_iter(second.map(|number| row(number, 2)));
        let mut inserted = MerkleMap::default();
        first.iter().chain(&second).for_each(|(key, value)| inserted.insert(*key, *value));
        let mut merged = MerkleMap::from_iter(first.iter().chain(&first).copied());
        merged.merge(MerkleMap::from_iter(second));
        assert_eq!((merged.root(), merged.len()), (inserted.root(), inserted.len()));
    }
}
