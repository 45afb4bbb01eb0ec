//! State that can be large, stored so that a checkpoint writes only what changed.
//!
//! A table is one space of the store. Value 0 is a small header, which every save replaces.
//! Value 1, the base, holds all rows as of some checkpoint, and each later value holds the rows that
//! one checkpoint changed. When those outweigh the base, the next save writes a new base. So the
//! bytes written, and the bytes read at a start, stay within a small multiple of what is needed.

use std::collections::BTreeMap;

use guildhall_protocol::{decode, encode};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::damaged;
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
pub fn save<T: Copy>(
    (store, batch): (&dyn Store, &mut Batch),
    space: Space,
    header: &impl Serialize,
    old: Option<T>,
    changes: impl Fn(Option<T>) -> Vec<u8>,
) {
    let lengths = store.lengths(space, 0..u64::MAX);
    let (index, value) = match (old.map(|old| changes(Some(old))), &lengths[..]) {
        // Lists with no rows encode as zeros.
        (Some(delta), [_, _, ..]) if delta.iter().all(|byte| *byte == 0) => (0, None),
        (Some(delta), [_, base, deltas @ ..])
            if weight(deltas) + delta.len() + VALUE_WEIGHT <= *base as usize =>
        {
            (lengths.len() as u64, Some(delta))
        }
        _ => {
            batch.removals.push(space);
            (1, Some(changes(None)))
        }
    };
    let values = [(0, encode(header))].into_iter().chain(value.map(|value| (index, value)));
    let put = |(index, value): (u64, Vec<u8>)| {
        (Key { space, index }, Life::Changing, value.into_boxed_slice().into())
    };
    batch.puts.extend(values.map(put));
}

fn weight(lengths: &[u32]) -> usize {
    lengths.iter().map(|length| *length as usize + VALUE_WEIGHT).sum()
}

/// The header, and the base followed by each later change.
pub fn load<Header: DeserializeOwned, Changes: DeserializeOwned>(
    store: &dyn Store,
    space: Space,
) -> Result<(Header, Vec<Changes>), StoreError> {
    let count = store.lengths(space, 0..u64::MAX).len().max(2) as u64;
    let values = store.get_run(space, 0..count)?.into_iter().collect::<Option<Vec<_>>>();
    let values = values.ok_or_else(|| damaged("a part of the checkpoint is missing"))?;
    let changes = values[1..].iter().map(|value| decode(value)).collect::<Result<_, _>>();
    Ok((decode(&values[0]).map_err(damaged)?, changes.map_err(damaged)?))
}

/// The rows that are left after a base and its later changes, in no order.
pub fn fold<K: Ord + Sync, V: Sync>(changes: Vec<Rows<K, V>>) -> impl Iterator<Item = (K, V)> {
    settle(changes).into_iter().flatten().filter_map(|(key, value)| Some((key, value?)))
}

/// The same without a copy: what stands of the base, and the last change of each other key.
pub fn settle<K: Ord + Sync, V: Sync>(changes: Vec<Rows<K, V>>) -> [Rows<K, V>; 2] {
    let mut changes = changes.into_iter();
    let mut base = changes.next().unwrap_or_default();
    let mut later = BTreeMap::new();
    later.extend(changes.flatten());
    let search =
        |run: &[(K, _)]| Vec::from_iter(run.iter().map(|(key, _)| later.contains_key(key)));
    let mut are_changed = parallel::runs(base.len(), &base, search).into_iter().flatten();
    base.retain(|_| are_changed.next() == Some(false));
    [base, Vec::from_iter(later)]
}
