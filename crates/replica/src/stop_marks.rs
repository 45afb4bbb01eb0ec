//! The files that clean stops leave, by which a log [tells a restart](guildhall_log::Restarts).

use guildhall_host::Disk;
use guildhall_log::{History, Origin};

use crate::Config;

/// Those that one log of one replica has found at its start.
#[derive(Default)]
pub(crate) struct StopMarks {
    log: u8,
    pub names: Vec<String>,
}

fn prefix(log: u8) -> String {
    format!("stopped-{log}-")
}

/// The mark of data that was laid out offline and has never been served, whatever its branch.
pub fn seeded_mark(log: u8) -> String {
    format!("{}seeded", prefix(log))
}

impl StopMarks {
    /// Blocks.
    pub fn open(disk: &dyn Disk, config: &Config, log: u8) -> Self {
        let mut names = disk.list(&config.directory).unwrap_or_default();
        names.retain(|name| name.starts_with(&prefix(log)));
        Self { log, names }
    }

    pub fn origin(&self, history: History) -> Origin {
        match self.names.contains(&self.name(history)) {
            _ if self.names.contains(&seeded_mark(self.log)) => Origin::Seeded,
            true => Origin::Clean,
            false => Origin::Unclean,
        }
    }

    /// It names the history's branch, which is another after a restore, or once copies are confirmed.
    pub fn name(&self, history: History) -> String {
        format!("{}{:x}", prefix(self.log), history.branch)
    }
}
