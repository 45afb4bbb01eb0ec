//! The table of a log's [`AddedRows`], which it has from the first of them on.

use bytes::Bytes;
use guildhall_protocol::encode;
use guildhall_store::{Batch, Space, Store, StoreError};

use super::table::{self, fold, rows};
use crate::{AddedRows, diff};

pub const SPACE: Space = *b"guildhall-added.";

/// `old` is what the store holds, if that is to be built on.
pub fn save(output: (&dyn Store, &mut Batch), old: Option<&AddedRows>, new: &AddedRows) {
    let empty = AddedRows::new();
    let is_same = diff(old.unwrap_or(&empty), new).next().is_none();
    if !is_same || old.is_none() && !output.0.lengths(SPACE, 0..u64::MAX).is_empty() {
        let changes = |old: Option<&AddedRows>| encode(&rows(old.unwrap_or(&empty), new));
        table::save(output, SPACE, &(new.len() as u64), old, changes);
    }
}

pub fn load(store: &dyn Store) -> Result<AddedRows, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(AddedRows::new());
    }
    let (_, changes): (u64, _) = table::load(store, SPACE)?;
    Ok(fold::<Bytes, Bytes>(changes).collect())
}
