//! State that can be large, stored so that a checkpoint writes only what changed.
//!
//! A table is one space of the store. Value 0 is a small header, which every save replaces.
//! The base follows, in [`Parts`]: all rows as of some checkpoint. Later values hold the rows that
//! later checkpoints changed. When those outweigh the base, the next save writes a new base. So the
//! bytes written, and the bytes read at a start, stay within a small multiple of what is needed.

use std::collections::BTreeMap;

use guildhall_protocol::{PublicKey, Tag, decode, encode, hash};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::parts::{PART_BYTES, Parts};
use super::{STORED_ROW_BYTES, damaged, seconds};
use crate::{diff, parallel};

/// What a value weighs beyond its length, so that many tiny ones also lead to a new base.
const VALUE_WEIGHT: usize = 256;

/// Keys with their new values, or `None` for those that were removed.
pub type Rows<K, V> = Vec<(K, Option<V>)>;

pub fn rows<'a, K: Ord, V: PartialEq>(
    old: &'a OrdMap<K, V>,
    new: &'a OrdMap<K, V>,
) -> Rows<&'a K, &'a V> {
    diff(old, new).map(|(key, _, new)| (key, new)).collect()
}

/// Adds a table's changes to `batch`. `old` is what the store holds, if that is to be built on.
/// `changes` encodes the rows that differ from an earlier value, or all of them.
pub fn save<T: Copy, Changes: Into<Parts>>(
    (store, batch): (&dyn Store, &mut Batch),
    space: Space,
    header: &impl Serialize,
    old: Option<T>,
    changes: impl Fn(Option<T>) -> Changes,
) {
    let lengths = store.lengths(space, 1..u64::MAX);
    let base = lengths.iter().position(|length| (*length as usize) < PART_BYTES);
    let (base, deltas) = lengths.split_at(base.map_or(lengths.len(), |last| last + 1));
    let stored = |lengths: &[u32]| weight(lengths.iter().map(|length| *length as usize));
    let (first, values) = match old.filter(|_| !base.is_empty()).map(|it| changes(Some(it)).into())
    {
        Some(delta) if !delta.has_rows() => (1, Vec::new()),
        Some(Parts(delta))
            if stored(deltas) + weight(delta.iter().map(Vec::len)) + VALUE_WEIGHT
                <= stored(base) =>
        {
            (1 + lengths.len() as u64, delta)
        }
        _ => {
            batch.removals.push(space);
            (1, changes(None).into().0)
        }
    };
    let values = [(0, encode(header))].into_iter().chain((first..).zip(values));
    let put = |(index, value): (u64, Vec<u8>)| {
        (Key { space, index }, Life::Changing, value.into_boxed_slice().into())
    };
    batch.puts.extend(values.map(put));
}

fn weight(lengths: impl Iterator<Item = usize>) -> usize {
    lengths.map(|length| length + VALUE_WEIGHT).sum()
}

/// The header, and the base's parts followed by each later change.
pub fn load<Header: DeserializeOwned, Changes: DeserializeOwned + Send>(
    store: &dyn Store,
    space: Space,
) -> Result<(Header, Vec<Changes>), StoreError> {
    let count = store.lengths(space, 0..u64::MAX).len().max(2) as u64;
    let each = |_| (0..count).map(|index| seconds::get(store, Key { space, index })).collect();
    let values: Result<_, StoreError> = store.get_run(space, 0..count).or_else(each);
    let values = values?.into_iter().collect::<Option<Vec<_>>>();
    let values = values.ok_or_else(|| damaged("a part of the checkpoint is missing"))?;
    let rows = values.iter().map(|value| value.len() / STORED_ROW_BYTES).sum();
    let changes = parallel::map(rows, &values[1..], |value| decode(value).map_err(damaged));
    Ok((decode(&values[0]).map_err(damaged)?, changes.into_iter().collect::<Result<_, _>>()?))
}

/// The rows that are left after a base and its later changes.
pub fn fold<K: Ord, V>(changes: Vec<Rows<K, V>>) -> impl Iterator<Item = (K, V)> {
    let mut rows = BTreeMap::new();
    rows.extend(changes.into_iter().flatten());
    rows.into_iter().filter_map(|(key, value)| Some((key, value?)))
}

/// The same without a copy, and in the order of a Merkle map, so that maps of its runs merge at once.
pub fn in_map_order<V: Sync>(changes: &[Rows<PublicKey, V>]) -> Vec<(&PublicKey, &V)> {
    let mut rows = Vec::from_iter(changes.iter().flatten());
    parallel::sort_by_key(&mut rows, |(key, _)| hash(Tag::MapPath, key));
    let last = rows.chunk_by(|one, other| one.0 == other.0).filter_map(<[_]>::last);
    last.filter_map(|(key, value)| Some((key, value.as_ref()?))).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use guildhall_host::SystemDisk;
    use guildhall_store::PackStore;

    use super::*;

    type Map = OrdMap<u32, Bytes>;

    #[test]
    fn a_large_table_has_no_large_value_and_is_rewritten_once_its_changes_outweigh_it() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            PackStore::open(Arc::new(SystemDisk), directory.path(), directory.path()).unwrap();
        let (space, row) = ([1; 16], |byte| Bytes::from(vec![byte; 1 << 20]));
        let put = |old: Option<&Map>, new: &Map| {
            let (mut batch, empty) = (Batch::default(), Map::new());
            let changes = |old: Option<&Map>| Parts::of(&[&rows(old.unwrap_or(&empty), new)]);
            save((&store, &mut batch), space, &(), old, changes);
            assert!(batch.puts.iter().all(|it| it.2.len() < PART_BYTES + (1 << 20)));
            let is_rewritten = !batch.removals.is_empty();
            store.commit(batch).unwrap();
            let ((), changes) = load::<(), Rows<u32, Bytes>>(&store, space).unwrap();
            assert!(Map::from_iter(fold(changes)) == *new);
            is_rewritten
        };
        let mut map = Map::from_iter((0..14_u32).map(|key| (key, row(0))));
        assert!(put(None, &map));
        let rewrites = [1, 2, 3, 4].map(|round| {
            let old = map.clone();
            map.extend((0..6_u32).map(|key| (key, row(round))));
            put(Some(&old), &map)
        });
        assert_eq!(rewrites, [false, false, true, false]);
    }
}
