//! State that can be large, stored so that a checkpoint writes only what changed.
//!
//! A table is one space of the store. Value 0 is a small header, which every save replaces.
//! Value 1, the base, holds all rows as of some checkpoint, and each later value holds the rows that
//! one checkpoint changed. When those outweigh the base, the next save writes a new base. So the
//! bytes written, and the bytes read at a start, stay within a small multiple of what is needed.

use std::collections::BTreeMap;

use guildhall_protocol::{PublicKey, Tag, decode, encode, hash};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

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
