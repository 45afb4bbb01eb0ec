//! The table of a log's [`Deposits`], which it has only while there are any.

use guildhall_protocol::{Parcel, encode};
use guildhall_store::{Batch, Space, Store, StoreError};

use super::table::{self, fold, rows};
use crate::{Deposits, TenureId};

pub const SPACE: Space = *b"guildhall-depots";

/// `old` is what the store holds, if that is to be built on.
pub fn save((store, batch): (&dyn Store, &mut Batch), old: Option<&Deposits>, new: &Deposits) {
    if !new.is_empty() {
        let changes = |old: Option<&Deposits>| encode(&rows(old.unwrap_or(&Deposits::new()), new));
        table::save((store, batch), SPACE, &(new.len() as u64), old, changes);
    } else if !store.lengths(SPACE, 0..u64::MAX).is_empty() {
        batch.removals.push(SPACE);
    }
}

pub fn load(store: &dyn Store) -> Result<Deposits, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(Deposits::new());
    }
    let (_, changes): (u64, _) = table::load(store, SPACE)?;
    Ok(fold::<(TenureId, u32), Parcel>(changes).collect())
}
