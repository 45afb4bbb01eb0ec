//! State that can be large, stored so that a checkpoint writes only what changed.
//!
//! A table is one space of the store. Value 0 is a small header, which every save replaces.
//! The base follows, in [`Parts`]: all rows as of some checkpoint. Later values hold the rows that
//! later checkpoints changed. When those outweigh the base, the next save writes a new base. So the
//! bytes written, and the bytes read at a start, stay within a small multiple of what is needed.

use std::collections::BTreeMap;
use std::convert::identity;

use bytes::Bytes;
use guildhall_protocol::{decode, encode};
use guildhall_store::{Batch, Key, Life, Put, Space, Store, StoreError};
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
    let delta = old.map(|_| || changes(old).into());
    batch.puts.extend(puts(space, 0, [encode(header)]));
    if !save_delta((store, batch), space, delta, |_| true) {
        batch.puts.extend(puts(space, 1, changes(None).into().0));
    }
}

/// The part of [`save`] that adds rows to what is stored. Unless it returns true, a base must follow.
/// One that is due is put off unless `take_room` grants the most that it can take.
pub fn save_delta(
    (store, batch): (&dyn Store, &mut Batch),
    space: Space,
    delta: Option<impl FnOnce() -> Parts>,
    take_room: impl FnOnce(u64) -> bool,
) -> bool {
    let lengths = store.lengths(space, 1..u64::MAX);
    let base = lengths.iter().position(|length| (*length as usize) < PART_BYTES);
    let (base, deltas) = lengths.split_at(base.map_or(lengths.len(), |last| last + 1));
    let stored = |lengths: &[u32]| weight(lengths.iter().map(|length| *length as usize));
    if let Some(delta) = delta.filter(|_| !base.is_empty()).map(|delta| delta()) {
        if !delta.has_rows() {
            return true;
        }
        let changes = stored(deltas) + weight(delta.0.iter().map(Vec::len)) + VALUE_WEIGHT;
        // Each value is stored twice.
        if changes <= stored(base) || !take_room(2 * (stored(base) + changes) as u64) {
            batch.puts.extend(puts(space, 1 + lengths.len() as u64, delta.0));
            return true;
        }
    }
    batch.removals.push(space);
    false
}

/// Of `values`, from the index `first` on.
pub fn puts(
    space: Space,
    first: u64,
    values: impl IntoIterator<Item = Vec<u8>>,
) -> impl Iterator<Item = Put> {
    (first..).zip(values).map(move |(index, value)| {
        (Key { space, index }, Life::Changing, value.into_boxed_slice().into())
    })
}

fn weight(lengths: impl Iterator<Item = usize>) -> usize {
    lengths.map(|length| length + VALUE_WEIGHT).sum()
}

/// The header, and the base's parts followed by each later change.
pub fn load<Header: DeserializeOwned, Changes: DeserializeOwned + Send>(
    store: &dyn Store,
    space: Space,
) -> Result<(Header, Vec<Changes>), StoreError> {
    load_with(store, space, identity)
}

/// The same, with each value as `take` leaves it. A large table is never in memory as it is stored.
pub fn load_with<Header: DeserializeOwned, Changes: DeserializeOwned, Taken: Send>(
    store: &dyn Store,
    space: Space,
    take: impl Fn(Changes) -> Taken + Sync,
) -> Result<(Header, Vec<Taken>), StoreError> {
    let lengths = store.lengths(space, 0..u64::MAX);
    let (count, rows) = (lengths.len().max(2) as u64, rows_in(&lengths));
    let is_small = rows < PART_BYTES / STORED_ROW_BYTES;
    let together = is_small.then(|| store.get_run(space, 0..count).ok()).flatten();
    let read = |index: u64| -> Result<Bytes, StoreError> {
        let value = match &together {
            Some(values) => values[index as usize].clone(),
            None => seconds::get(store, Key { space, index })?,
        };
        value.ok_or_else(|| damaged("a part of the checkpoint is missing"))
    };
    let header = decode(&read(0)?).map_err(damaged)?;
    let taken = |index: &u64| decode(&read(*index)?).map(&take).map_err(damaged);
    let changes = parallel::map(rows, &Vec::from_iter(1..count), taken);
    Ok((header, changes.into_iter().collect::<Result<_, _>>()?))
}

/// About how many members would fill values of these `lengths`.
pub fn rows_in(lengths: &[u32]) -> usize {
    lengths.iter().map(|length| *length as usize / STORED_ROW_BYTES).sum()
}

/// The rows that are left after a base and its later changes.
pub fn fold<K: Ord, V>(changes: Vec<Rows<K, V>>) -> impl Iterator<Item = (K, V)> {
    let mut rows = BTreeMap::new();
    rows.extend(changes.into_iter().flatten());
    rows.into_iter().filter_map(|(key, value)| Some((key, value?)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use guildhall_host::SystemDisk;
    use guildhall_store::PackStore;

    use super::*;
    use crate::checkpoint::parts::list;

    type Map = OrdMap<u32, Bytes>;

    #[test]
    fn a_large_table_has_no_large_value_and_is_rewritten_once_its_changes_outweigh_it() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            PackStore::open(Arc::new(SystemDisk), directory.path(), directory.path()).unwrap();
        let (space, row) = ([1; 16], |byte| Bytes::from(vec![byte; 1 << 20]));
        let put = |old: Option<&Map>, new: &Map| {
            let (mut batch, empty) = (Batch::default(), Map::new());
            let changes = |old: Option<&Map>| Parts::of([list(rows(old.unwrap_or(&empty), new))]);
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
