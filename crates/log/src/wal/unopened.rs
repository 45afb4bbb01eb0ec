//! What is done to a log's files while the log is not open. Every call blocks.

use std::io;

use guildhall_host::Host;

use super::files::Files;
use crate::history::History;
use crate::{Config, OpenError};

/// The history in a log's files, if they name one. Files of another log or release are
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

/// Renames the files of a log that cannot be read, so that it opens without them. They are erased
/// once it has caught up. Both peers must be known to be whole.
pub fn set_aside(host: &Host, config: &Config) -> io::Result<()> {
    Files::new(host, config).set_aside()
}
