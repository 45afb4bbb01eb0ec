//! The table of a group-wide stream's [`Channels`], which it has from its first one on.
//!
//! The list is the table's header, which each change replaces, so no purged name lingers in a row.

use guildhall_protocol::{Channels, encode};
use guildhall_store::{Batch, Space, Store, StoreError};
use imbl::OrdMap;

use super::table::{self, fold, rows};

/// `old` is what the store holds, if that is to be built on.
pub fn save(
    output: (&dyn Store, &mut Batch),
    space: Space,
    old: Option<&Channels>,
    new: &Channels,
) {
    let version = |it: &Channels| (it.rows.root(), it.past.len());
    if !new.rows.is_empty() && old.map(version) != Some(version(new)) {
        let changes = |old: Option<&Channels>| {
            encode(&rows(old.map_or(&OrdMap::new(), |it| &it.past), &new.past))
        };
        table::save(output, space, &new.rows, old, changes);
    }
}

pub fn load(store: &dyn Store, space: Space) -> Result<Channels, StoreError> {
    let (list, changes) = table::load(store, space)?;
    Ok((list, fold(changes).collect::<OrdMap<_, _>>()).into())
}
