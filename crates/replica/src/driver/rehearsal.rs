//! Tells the blocks of a checkpoint that was cut short from those that a later data directory stored.
//!
//! A checkpoint stores only what the log has synced. So applying the rest of the log to a copy of the
//! last checkpoint makes every one of the first kind again.

use std::collections::BTreeSet;

use guildhall_host::Host;
use guildhall_log::{Config, Logged, OpenError};
use guildhall_machine::history::BLOCK_SLOTS;
use guildhall_machine::{Changes, Command, View, diff};
use guildhall_store::Key;

/// Whether the log leads from the checkpoint's `view` and `mark` to each of the full `blocks`. Blocks.
pub fn log_makes(
    (host, config): (&Host, &Config),
    (mut view, mark): (View, Option<&[u8]>),
    mut blocks: BTreeSet<Key>,
) -> Result<bool, OpenError> {
    if blocks.is_empty() {
        return Ok(true);
    }
    guildhall_log::read_beyond(host, config, mark, |logged| {
        let (before, changes) = (view.groups.clone(), &mut Changes::default());
        match logged {
            _ if blocks.is_empty() => return,
            Logged::Loss(revision) => super::apply_loss(&mut view, revision, changes),
            Logged::Command(time, command) => {
                let Some((format, command)) = Command::decode(&command).ok() else { return };
                view.replay_as(format);
                view.apply(time, command, changes);
            }
        }
        for (_, old, new) in diff(&before, &view.groups) {
            let none = <_>::default();
            let [old, new] = [old, new].map(|group| group.map_or(&none, |it| &it.streams));
            for stream in diff(old, new).filter_map(|(_, _, new)| new) {
                let key = |index| Key { space: stream.space, index };
                blocks
                    .extract_if(key(0)..key(stream.size() / BLOCK_SLOTS), |_| true)
                    .for_each(drop);
            }
        }
    })?;
    Ok(blocks.is_empty())
}
