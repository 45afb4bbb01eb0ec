//! The files that clean stops leave, which [the next start](crate::start) goes by.

use guildhall_host::Disk;
use tokio::sync::watch;

use crate::Config;

/// What one replica knows of one log's start.
#[derive(Default)]
pub(crate) struct Start {
    /// The files that clean stops have left.
    pub marks: Vec<String>,
    pub is_settled: watch::Sender<bool>,
}

pub(crate) fn mark_prefix(log: u8) -> String {
    format!("stopped-{log}-")
}

/// The mark of data that was laid out offline and has never been served, whatever its branch.
pub fn seeded_mark(log: u8) -> String {
    format!("{}seeded", mark_prefix(log))
}

impl Start {
    /// Blocks.
    pub fn open(disk: &dyn Disk, config: &Config, log: u8) -> Self {
        let mut marks = disk.list(&config.directory).unwrap_or_default();
        marks.retain(|name| name.starts_with(&mark_prefix(log)));
        Self { marks, ..Self::default() }
    }
}
