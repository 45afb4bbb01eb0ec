//! The table of a log's [`StoredLosses`], which it has only while there are any.

use std::sync::Arc;

use guildhall_protocol::{GroupId, encode};
use guildhall_store::{Batch, Space, Store, StoreError};

use super::table::{self, fold, rows};
use crate::{StoredLoss, StoredLosses};

pub const SPACE: Space = *b"guildhall-losses";

/// Writes all of it anew, so that no key stays behind.
pub fn save((store, batch): (&dyn Store, &mut Batch), losses: &StoredLosses) {
    if losses.is_empty() {
        return batch.removals.push(SPACE);
    }
    let all = |_: Option<()>| encode(&rows(&StoredLosses::new(), losses));
    table::save((store, batch), SPACE, &(losses.len() as u64), None, all);
}

pub fn load(store: &dyn Store) -> Result<StoredLosses, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(StoredLosses::new());
    }
    let (_, changes): (u64, _) = table::load(store, SPACE)?;
    Ok(fold::<GroupId, Arc<StoredLoss>>(changes).collect())
}
