//! A server's backup: a directory with one store for each log, which holds one checkpoint.
//!
//! A group lives in one log, so each checkpoint is a whole cut of its groups. All are replaced in one
//! step, and only by ones in which every withheld slot has its purge.
//!
//! | Module | Job |
//! |---|---|
//! | `serve` | What a running replica gives a backup |
//! | `fetch`, `follow` | Asking for that, and staging it for one log |
//! | `write` | Publishing all logs, or none |
//! | `directory`, `part`, `label` | Its files |
//! | `damage` | What is wrong with them, and what that costs |
//! | `restore` | Lays it out as a replica's data |

mod damage;
mod directory;
mod fetch;
mod follow;
mod label;
mod part;
mod restore;
mod serve;
mod write;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use guildhall_protocol::{PublicKey, Time};
use guildhall_store::StoreError;
use serde::Serialize;

pub use self::damage::{Damage, LostCommits};
pub use self::directory::check;
pub use self::restore::restore;
pub use self::serve::answer_cut;
pub use self::write::Backup;

/// What a backup holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// Whose it is.
    pub server: PublicKey,
    /// It has all that the server had saved by this time of its own.
    pub time: Time,
    pub groups: usize,
    pub commits: u64,
    pub accounts: usize,
    pub bytes: u64,
    /// Blocks of 64 commits that it lacks: those that the server had lost, and any damaged ones.
    pub lost_blocks: usize,
    #[serde(flatten)]
    pub damage: Damage,
}

/// How far the work has come, in commits. Another task may read it meanwhile.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    due: AtomicU64,
}

impl Progress {
    /// What is done, and all that is known to be due.
    pub fn commits(&self) -> (u64, u64) {
        (self.done.load(Ordering::Relaxed), self.due.load(Ordering::Relaxed))
    }

    fn expect(&self, commits: u64) {
        self.due.fetch_add(commits, Ordering::Relaxed);
    }

    fn advance(&self, commits: u64) {
        self.done.fetch_add(commits, Ordering::Relaxed);
    }
}

/// Why a backup was not written, or is refused. Each path is the directory that is at fault.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{} holds no backup", .0.display())]
    Absent(PathBuf),
    #[error("the backup is partial: {} is missing, or was never finished", .0.display())]
    Partial(PathBuf),
    #[error("the backup is damaged: in {}, {damage}", path.display())]
    Damaged { path: PathBuf, damage: String },
    /// All the rest can be restored.
    #[error("the backup is damaged:\n  {}", .0.lines().join("\n  "))]
    PartlyDamaged(Box<Damage>),
    #[error("the backup is foreign: {} is of {whose}", path.display())]
    Foreign { path: PathBuf, whose: String },
    /// Its messages would be purged early if that `time` was behind, and late if it is wrongly taken to be.
    #[error(
        "this backup of 0.5.0 is dated earlier than its files, so the age of its messages is not known"
    )]
    Undated { time: u32 },
    #[error("{} was written by a later release", .0.display())]
    Newer(PathBuf),
    /// To follow the server would destroy what only the backup has.
    #[error(
        "the server does not continue the backup in {}: it has been restored, rolled back or \
         started on other disks since ({reason})",
        path.display()
    )]
    Parted {
        path: PathBuf,
        reason: String,
        /// The server's later commands could hide the reason.
        may_pass: bool,
    },
    #[error("no replica gave log {log}: {reason}")]
    Unreachable { log: u8, reason: String },
    #[error("{} is not empty", .0.display())]
    NotEmpty(PathBuf),
    #[error("cannot use {}: {source}", path.display())]
    Disk { path: PathBuf, source: std::io::Error },
}

impl BackupError {
    fn disk(path: &std::path::Path) -> impl Fn(std::io::Error) -> Self + Copy {
        move |source| Self::Disk { path: path.to_owned(), source }
    }

    /// For a failure of the store in `path`.
    fn at(path: &std::path::Path) -> impl Fn(StoreError) -> Self {
        move |error| {
            let path = path.to_owned();
            match error {
                StoreError::Io(source) => Self::Disk { path, source },
                StoreError::Version(_) => Self::Newer(path),
                StoreError::Damaged(damage) => Self::Damaged { path, damage },
                error => Self::Damaged { path, damage: error.to_string() },
            }
        }
    }
}
