//! The tables of a log that are one map each. It has each from its first row on.

use guildhall_protocol::encode;
use guildhall_store::{Batch, Space, Store, StoreError};
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::table::{self, fold, rows};
use crate::diff;

pub const BEATS: Space = *b"guildhall-beats-";
pub const KEY_ROWS: Space = *b"guildhall-keyrow";
pub const RESTART: Space = *b"guildhall-restar";
pub const WAYPOINTS: Space = *b"guildhall-waypts";

/// `old` is what the store holds, if that is to be built on.
pub fn save<K: Ord + Serialize, V: PartialEq + Serialize>(
    output: (&dyn Store, &mut Batch),
    space: Space,
    old: Option<&OrdMap<K, V>>,
    new: &OrdMap<K, V>,
) {
    let is_stored = || !output.0.lengths(space, 0..u64::MAX).is_empty();
    if old.map_or_else(|| !new.is_empty() || is_stored(), |old| diff(old, new).next().is_some()) {
        let changes = |old: Option<&_>| encode(&rows(old.unwrap_or(&OrdMap::new()), new));
        table::save(output, space, &(new.len() as u64), old, changes);
    }
}

pub fn load<K, V>(store: &dyn Store, space: Space) -> Result<OrdMap<K, V>, StoreError>
where
    K: Ord + Clone + DeserializeOwned + Send,
    V: Clone + DeserializeOwned + Send,
{
    if store.lengths(space, 0..u64::MAX).is_empty() {
        return Ok(OrdMap::new());
    }
    let (_, changes): (u64, _) = table::load(store, space)?;
    Ok(fold::<K, V>(changes).collect())
}
