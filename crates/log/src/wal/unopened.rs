//! What is done to a log's files while the log is not open. Every call blocks.

use std::io;

use bytes::Bytes;
use guildhall_host::Host;

use super::files::Files;
use super::recover::{Recovered, recover};
use crate::entry::{Mark, count_through};
use crate::history::History;
use crate::{Config, OpenError};

/// The history in a log's files, if they name one. Files of another log or a newer release are
/// refused, as [`Log::open`](crate::Log::open) would. It changes nothing.
pub fn inspect(host: &Host, config: &Config) -> Result<Option<History>, OpenError> {
    let mut files = Files::new(host, config);
    match files.read_heads() {
        Err(error) if !matches!(error, OpenError::Damaged { .. }) && !error.is_device_error() => {
            Err(error)
        }
        _ => Ok(files.lineage.history),
    }
}

/// Whether a leader had begun to fill a log's files anew when it stopped. It changes nothing.
pub fn was_being_filled(
    host: &Host,
    config: &Config,
    mark: Option<&[u8]>,
) -> Result<bool, OpenError> {
    let Some((mark, history)) = mark.map_or(Some(<_>::default()), Mark::decode) else {
        return Ok(false);
    };
    let Recovered { files, slots, damage } = recover(Files::new(host, config), mark, history)?;
    // Format 1 counts as stamped from the first.
    let is_unfinished = files.stamp.is_none() || slots.last().is_none();
    Ok(is_unfinished && files.ballot.term > 0 && damage.is_none())
}

/// Renames the files of a log that cannot be read, so that it opens without them. They are erased
/// once it has caught up. Both peers must be known to be whole.
pub fn set_aside(host: &Host, config: &Config) -> io::Result<()> {
    Files::new(host, config).set_aside()
}

/// What a [`Machine`](crate::Machine) is given to apply.
pub enum Logged {
    /// A command, with its time.
    Command(u32, Bytes),
    /// A loss, with its revision.
    Loss(u64),
}

/// Shows `each` all that a log's files hold beyond a checkpoint's `mark`, committed or not. It changes nothing.
pub fn read_beyond(
    host: &Host,
    config: &Config,
    mark: Option<&[u8]>,
    mut each: impl FnMut(Logged),
) -> Result<(), OpenError> {
    let Some((mut mark, history)) = mark.map_or(Some(<_>::default()), Mark::decode) else {
        return Ok(());
    };
    let slots = recover(Files::new(host, config), mark, history)?.slots;
    for slot in slots.range(count_through(mark.position)..count_through(slots.last())) {
        let read = slot.place.as_ref().expect("it was found in a file").read(slot.position);
        let unreadable = |source| OpenError::Unreadable { path: config.directory.clone(), source };
        let Some(content) = read.map_err(unreadable)?.content else { continue };
        mark.time = mark.time.max(content.time);
        if let Some(term) = content.batch.loss_term().filter(|term| *term > mark.loss_term) {
            mark.loss_term = term;
            each(Logged::Loss(content.batch.origin));
        }
        content.batch.commands.iter().for_each(|it| each(Logged::Command(mark.time, it.clone())));
    }
    Ok(())
}
