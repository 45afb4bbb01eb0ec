//! The table of what only a group-wide stream has: its [`Channels`] and its timeouts. It begins with
//! the first of either.
//!
//! The list of channels is the table's header, which each change replaces, so no purged name lingers in a row.
//!
//! [`Channels`]: guildhall_protocol::Channels

use guildhall_protocol::{State, encode};
use guildhall_store::{Batch, Space, Store, StoreError};
use imbl::OrdMap;

use super::seconds;
use super::table::{self, fold, rows};

fn is_stored(store: &dyn Store, space: Space) -> bool {
    [space, seconds::second(space)].iter().any(|it| !store.lengths(*it, 0..1).is_empty())
}

/// `old` is what the store holds, if that is to be built on.
pub fn save(output: (&dyn Store, &mut Batch), space: Space, old: Option<&State>, new: &State) {
    let version = |State { channels, timeouts, .. }: &State| {
        // A name that is stripped ahead of its purge changes no hash.
        let stripped = channels.rows.iter().filter(|(_, row)| row.is_stripped()).count();
        (channels.rows.root(), stripped, timeouts.root())
    };
    let empty = State::default();
    let before = old.unwrap_or(&empty);
    // Rather than a row for each that has gone.
    let old = old.filter(|old| old.channels.past.is_empty() || !new.channels.past.is_empty());
    if version(before) != version(new)
        || before.channels.past != new.channels.past
        || old.is_none() && is_stored(output.0, space)
    {
        let changes = |old: Option<&State>| {
            let old = old.unwrap_or(&empty);
            let past = rows(&old.channels.past, &new.channels.past);
            encode(&(past, Vec::from_iter(new.timeouts.changes_from(&old.timeouts))))
        };
        table::save(output, space, &new.channels.rows, old, changes);
    }
}

/// Gives `state` what is stored, if anything is.
pub fn load(store: &dyn Store, space: Space, state: &mut State) -> Result<(), StoreError> {
    if is_stored(store, space) {
        let (list, changes): (_, Vec<(_, _)>) = table::load(store, space)?;
        let (past, timeouts): (Vec<_>, Vec<_>) = changes.into_iter().collect();
        state.channels = (list, fold(past).collect::<OrdMap<_, _>>()).into();
        state.timeouts = fold(timeouts).collect();
    }
    Ok(())
}
