//! What a log is opened with, and why that can fail.

use std::io;
use std::path::PathBuf;

use guildhall_host::{ServerKey, is_device_error};

use crate::entry::Mark;
use crate::history::History;
use crate::membership::{LacksCommands, Members, REPLICAS_MAX, planned_voters};

/// Which replica of which log this is.
#[derive(Clone, Debug)]
pub struct Config {
    /// Which of the server's logs. It is the first byte of every request to a peer.
    pub number: u8,
    /// How many logs the server has. Replicas that differ in this keep apart.
    pub logs: u8,
    /// The key that all replicas prove.
    pub server: ServerKey,
    /// This replica's number in `members`.
    pub replica: usize,
    /// Where the replicas are, which may change between starts. It is also the plan of a log that
    /// has none yet, or has one replica.
    pub members: Members,
    /// The newest set of commands that this release can apply. One that adds a kind raises it.
    pub command_set: u32,
    /// Where this log alone keeps its entries.
    pub directory: PathBuf,
}

impl Config {
    pub(crate) fn read_mark(
        &self,
        bytes: Option<Vec<u8>>,
    ) -> Result<(Mark, Option<History>), OpenError> {
        let Some(bytes) = bytes else { return Ok((Mark::default(), None)) };
        let directory = self.directory.clone();
        Mark::decode(&bytes).ok_or_else(|| match bytes.first() {
            Some(&version) if version > Mark::VERSION => {
                OpenError::NewerFormat { path: directory, version: version.into() }
            }
            Some(1 | 2) => OpenError::Older { directory },
            _ => OpenError::Damaged {
                directory,
                damage: "the checkpoint's mark is unreadable".into(),
            },
        })
    }

    pub(crate) fn check(&self) -> Result<(), OpenError> {
        let is_sound = self.members.contains_key(&self.replica)
            && self.members.keys().all(|number| *number < REPLICAS_MAX)
            && !planned_voters(&self.members).is_empty();
        is_sound.then_some(()).ok_or(OpenError::Replicas { replica: self.replica })
    }
}

/// Why a log did not open. Its files are left as they were.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The members make no sense.
    #[error(
        "a log needs a voter, numbers below {REPLICAS_MAX}, and this replica, {replica}, among them"
    )]
    Replicas {
        /// The configured number.
        replica: usize,
    },
    /// A later release wrote the files.
    #[error("{} has format version {version}; run the newer release that wrote it", path.display())]
    NewerFormat {
        /// The file, or the log's directory if it was the checkpoint or a command.
        path: PathBuf,
        /// The version found.
        version: u32,
    },
    /// The files may hold commands of a later release.
    #[error(transparent)]
    LacksCommands(#[from] LacksCommands),
    /// A release before 0.4.0 wrote the files.
    #[error(
        "{} has files from before 0.4.0, which were left as they are. Stop every replica, and run \
         `guildhall upgrade` in place of `guildhall serve` for each, with --latest if these are \
         the files that the server last ran on, and otherwise --backup. If the other two are upgraded already and serve, move this one's directories aside, and start it empty",
        directory.display()
    )]
    Older {
        /// The log's directory.
        directory: PathBuf,
    },
    /// The files were made for another key or log number.
    #[error("{} belongs to another server or log; check the configuration", directory.display())]
    Foreign {
        /// The log's directory.
        directory: PathBuf,
    },
    /// The machine's checkpoint comes from a log that has nothing in common with this one.
    #[error(
        "the log in {} and its store hold different histories; take both from one copy",
        directory.display()
    )]
    Mixed {
        /// The log's directory.
        directory: PathBuf,
    },
    /// The files are damaged, and there is no peer to refill them from.
    #[error("the log in {} is damaged: {damage}; restore it from a backup", directory.display())]
    Damaged {
        /// The log's directory.
        directory: PathBuf,
        /// What was found.
        damage: String,
    },
    /// The files could not be read.
    #[error("cannot read {}: {source}", path.display())]
    Unreadable {
        /// The file or directory.
        path: PathBuf,
        /// What the disk said.
        source: io::Error,
    },
}

impl OpenError {
    /// Whether the disk failed to give a file's bytes, which may pass or may be a bad sector.
    pub fn is_device_error(&self) -> bool {
        matches!(self, Self::Unreadable { source, .. } if is_device_error(source))
    }
}
