//! The retry indexes of one tenure's streams, stored so that a start needs no history for them.
//!
//! Rows are never changed, and soon expire. So each checkpoint writes one value with its new rows, in
//! the place of one whose rows have all expired. Value 0 says when each of the others expires.

use std::collections::BTreeMap;

use guildhall_protocol::{StreamId, Time, decode, encode};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use imbl::OrdMap;

use super::damaged;
use crate::history::{Retries, Retry};
use crate::{Group, diff};

type Added = Vec<(StreamId, Vec<Retry>)>;

/// Zero stands for a value that is empty.
fn expiries(store: &dyn Store, space: Space) -> Result<Vec<Time>, StoreError> {
    let value = store.get(Key { space, index: 0 })?;
    value.map_or(Ok(Vec::new()), |value| decode(&value).map_err(damaged))
}

/// Adds to `batch` the rows that `new` has and `old`, which is stored, lacks.
pub fn save(
    (store, batch): (&dyn Store, &mut Batch),
    space: Space,
    (old, new): (Option<&Group>, &Group),
    now: Time,
) {
    let (empty, none) = (OrdMap::new(), Retries::default());
    let stored = old.zip(expiries(store, space).ok());
    let streams = diff(stored.as_ref().map_or(&empty, |(old, _)| &old.streams), &new.streams);
    let added = Added::from_iter(streams.filter_map(|(id, old, new)| {
        let rows = new?.retries.rows_since(old.map_or(&none, |old| &old.retries), now);
        (!rows.is_empty()).then_some((*id, rows))
    }));
    let before = stored.map(|(_, expiries)| expiries).unwrap_or_default();
    let mut after = Vec::from_iter(before.iter().map(|&at| if at < now { 0 } else { at }));
    if after.iter().all(|at| *at == 0) {
        batch.removals.push(space);
        after.clear();
    }
    let emptied = (0..after.len()).filter(|&place| after[place] != before[place]);
    let mut values = BTreeMap::from_iter(emptied.map(|place| (place + 1, Vec::new())));
    if let Some(expiry) = added.iter().flat_map(|(_, rows)| rows).map(Retry::expiry).max() {
        let place = after.iter().position(|at| *at == 0).unwrap_or(after.len());
        after.resize(after.len().max(place + 1), 0);
        after[place] = expiry;
        values.insert(place + 1, encode(&added));
    }
    if !values.is_empty() {
        values.insert(0, encode(&after));
    }
    batch.puts.extend(values.into_iter().map(|(index, value)| {
        (Key { space, index: index as u64 }, Life::Changing, value.into_boxed_slice().into())
    }));
}

/// Each stream's index, with the rows that are live at `now`.
pub fn load(
    store: &dyn Store,
    space: Space,
    now: Time,
) -> Result<BTreeMap<StreamId, Retries>, StoreError> {
    let mut all = BTreeMap::<_, Retries>::new();
    for (index, _) in (1..).zip(expiries(store, space)?).filter(|(_, at)| *at >= now.max(1)) {
        let value = store.get(Key { space, index })?.unwrap_or_default();
        for (stream, rows) in decode::<Added>(&value).map_err(damaged)? {
            all.entry(stream).or_default().extend(rows, now);
        }
    }
    Ok(all)
}
