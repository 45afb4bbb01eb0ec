//! The table of a log's [`Orders`], which it has from its first one on.

use guildhall_protocol::encode;
use guildhall_store::{Batch, Space, Store, StoreError};
use imbl::OrdMap;

use super::table::{self, fold, rows};
use crate::Orders;

pub const SPACE: Space = *b"guildhall-orders";

/// `old` is what the store holds, if that is to be built on.
pub fn save(output: (&dyn Store, &mut Batch), old: Option<&Orders>, new: &Orders) {
    if old.map_or(0, |old| old.count) != new.count {
        let changes = |old: Option<&Orders>| {
            encode(&rows(old.map_or(&OrdMap::new(), |it| &it.last), &new.last))
        };
        table::save(output, SPACE, &(new.count, new.forgotten), old, changes);
    }
}

pub fn load(store: &dyn Store) -> Result<Orders, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(Orders::default());
    }
    let ((count, forgotten), changes) = table::load(store, SPACE)?;
    Ok(Orders { count, forgotten, last: fold::<u64, crate::Place>(changes).collect() })
}
