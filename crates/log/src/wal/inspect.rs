//! Whose log a directory holds, found before anything that belongs with it is opened.

use guildhall_host::Host;

use super::files::Files;
use crate::history::History;
use crate::{Config, OpenError};

/// The history in a log's files, if they name one. Files of another log or a newer release are
/// refused, as [`Log::open`](crate::Log::open) would. It blocks, and changes nothing.
pub fn inspect(host: &Host, config: &Config) -> Result<Option<History>, OpenError> {
    let mut files = Files::new(host, config);
    match files.read_heads() {
        Ok(_) | Err(OpenError::Damaged { .. }) => Ok(files.lineage.history),
        Err(error) => Err(error),
    }
}
