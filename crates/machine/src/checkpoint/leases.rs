//! The table of a log's [`Leases`], which it has from its first row on.

use std::sync::Arc;

use guildhall_protocol::{GroupId, LossOrder, PublicKey, Signed, encode};
use guildhall_store::{Batch, Space, Store, StoreError};
use guildhall_tenure::lease::{LeaseId, Witness};

use super::table::{self, fold, rows};
use crate::{HolderRow, Leases, StandbyRow};

pub const SPACE: Space = *b"guildhall-leases";

fn header(leases: &Leases) -> (u64, u64) {
    (leases.branch, leases.alarms)
}

fn changes(old: Option<&Leases>, new: &Leases) -> Vec<u8> {
    let empty = Leases::default();
    let old = old.unwrap_or(&empty);
    encode(&(
        rows(&old.holders, &new.holders),
        rows(&old.standbys, &new.standbys),
        rows(&old.witnesses, &new.witnesses),
        rows(&old.orders, &new.orders),
    ))
}

/// `old` is what the store holds, if that is to be built on.
pub fn save(output: (&dyn Store, &mut Batch), old: Option<&Leases>, new: &Leases) {
    // Lists with no rows encode as zeros.
    let is_same =
        old.map_or((0, 0), header) == header(new) && changes(old, new).iter().all(|it| *it == 0);
    if !is_same || old.is_none() && !output.0.lengths(SPACE, 0..u64::MAX).is_empty() {
        table::save(output, SPACE, &header(new), old, |old| changes(old, new));
    }
}

pub fn load(store: &dyn Store) -> Result<Leases, StoreError> {
    if store.lengths(SPACE, 0..u64::MAX).is_empty() {
        return Ok(Leases::default());
    }
    let ((branch, alarms), changes): ((u64, u64), Vec<_>) = table::load(store, SPACE)?;
    let (holders, standbys, witnesses, orders): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        changes.into_iter().collect::<(_, _, _, _)>();
    Ok(Leases {
        branch,
        alarms,
        holders: fold::<GroupId, Arc<HolderRow>>(holders).collect(),
        standbys: fold::<GroupId, Arc<StandbyRow>>(standbys).collect(),
        witnesses: fold::<LeaseId, Witness>(witnesses).collect(),
        orders: fold::<GroupId, (PublicKey, Arc<Signed<LossOrder>>)>(orders).collect(),
    })
}
