//! What is wrong with a backup's files, and what that costs.

use std::path::PathBuf;

use guildhall_protocol::{GroupId, StreamId};
use serde::Serialize;

/// All of it is empty for a sound backup. A restore leaves out what is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Damage {
    /// Missing, cut short or changed. That costs nothing where another file has a copy.
    pub damaged_files: Vec<PathBuf>,
    pub lost_commits: Vec<LostCommits>,
    /// No copy of their state is sound.
    pub lost_groups: Vec<GroupId>,
    /// Nothing of these can be read.
    pub lost_logs: Vec<u8>,
    /// These lack a file of state, and nothing says what it held.
    pub doubtful_logs: Vec<u8>,
}

/// Adjacent blocks of one stream, by their first position and their last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LostCommits {
    pub group: GroupId,
    pub stream: StreamId,
    pub first: u64,
    pub last: u64,
}

impl Damage {
    /// Whether a restore would lack anything that was backed up.
    pub fn has_cost(&self) -> bool {
        *self != Self { damaged_files: self.damaged_files.clone(), ..Self::default() }
    }

    /// In words, with a line for each file and each loss.
    pub fn lines(&self) -> Vec<String> {
        let file = |it: &PathBuf| format!("{} is missing, cut short or changed", it.display());
        let commits = |LostCommits { group, stream, first, last }: &LostCommits| {
            let kind = if stream.is_channel() { "channel" } else { "circle" };
            let circle = (*stream != group.stream()).then(|| format!("{kind} {stream} of "));
            format!(
                "lost: commits {first} to {last} of {}group {group}",
                circle.unwrap_or_default()
            )
        };
        let log = |log: &u8| match log {
            0 => "lost: all groups of log 0, and all accounts, vaults and tokens".into(),
            _ => format!("lost: all groups of log {log}"),
        };
        let doubt = |log| {
            format!(
                "perhaps lost: changes to which groups, circles, accounts and blocks log {log} has"
            )
        };
        (self.damaged_files.iter().map(file))
            .chain(self.lost_commits.iter().map(commits))
            .chain(self.lost_groups.iter().map(|group| format!("lost: the group {group}")))
            .chain(self.lost_logs.iter().map(log))
            .chain(self.doubtful_logs.iter().map(doubt))
            .collect()
    }
}
