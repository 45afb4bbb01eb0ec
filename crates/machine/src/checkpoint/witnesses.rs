//! The table of a log's [`Witnesses`], which it has only while there are any.

use guildhall_protocol::{Hint, PublicKey, encode};
use guildhall_store::{Batch, Space, Store, StoreError};

use super::table::{self, fold, rows};
use crate::Witnesses;

pub const SPACE: Space = *b"guildhall-witnes";

/// `old` is what the store holds, if that is to be built on.
pub fn save((store, batch): (&dyn Store, &mut Batch), old: Option<&Witnesses>, new: &Witnesses) {
    if old != Some(new) {
        let all = |_: Option<()>| encode(&rows(&Witnesses::new(), new));
        match new.is_empty() {
            false => table::save((store, batch), SPACE, &(new.len() as u64), None, all),
            true if store.lengths(SPACE, 0..u64::MAX).is_empty() => {}
            true => batch.removals.push(SPACE),
        }
    }
}

pub fn load(store: &dyn Store) -> Result<Witnesses, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(Witnesses::new());
    }
    let (_, changes): (u64, _) = table::load(store, SPACE)?;
    Ok(fold::<PublicKey, Hint>(changes).collect())
}
