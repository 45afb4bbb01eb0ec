//! What an app has been given of one stream, over all its sessions. It counts by index.

use std::collections::BTreeSet;

use guildhall_client::Cursor;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Head, TailMode};

use crate::record::Seen;

pub struct Delivered {
    /// The first commit that was skipped, or else the next one.
    first_missing: u64,
    /// The position before which no message or purge is missing.
    messages_end: u64,
    /// The commits delivered after `first_missing`, which must not come again.
    early: BTreeSet<u64>,
}

impl Delivered {
    /// Starts after a stream's first delivery, whose beginning only the client knows.
    pub fn new(cursor: Cursor, commits: &[Commit]) -> Self {
        let (first_missing, messages_end) = (cursor.commits, cursor.messages);
        let mut delivered = Self { first_missing, messages_end, early: BTreeSet::new() };
        delivered.keep_early(commits);
        delivered
    }

    /// The user has come back, and is owed nothing below `floor`.
    pub fn raise_to(&mut self, floor: u64) {
        self.first_missing = self.first_missing.max(floor);
        self.messages_end = self.messages_end.max(floor);
        self.early = self.early.split_off(&floor);
    }

    /// Where a new session must start.
    pub fn start(&self, mode: TailMode) -> u64 {
        if mode == TailMode::Full { self.first_missing } else { self.messages_end }
    }

    /// Takes in a delivery that must go on `from` a position, and returns it as runs to be judged.
    pub fn take(
        &mut self,
        mode: TailMode,
        from: u64,
        head: Head,
        commits: Vec<Commit>,
    ) -> Vec<Seen> {
        let end = head.position + 1;
        for commit in &commits {
            self.first_missing += u64::from(commit.index().0 == self.first_missing);
            self.messages_end += u64::from(commit.index().0 == self.messages_end);
        }
        if mode != TailMode::Heads {
            self.messages_end = self.messages_end.max(end);
        }
        let run = |from, head, commits| Seen::Delivery { mode, from: Some(from), head, commits };
        if mode != TailMode::Full {
            self.keep_early(&commits);
            return vec![run(from, head, commits)];
        }
        self.first_missing = end;
        let later = self.early.split_off(&end);
        let early = std::mem::replace(&mut self.early, later);
        if early.is_empty() {
            return vec![run(from, head, commits)];
        }
        // Each commit is a run of its own, which must start at the next position that is owed.
        let mut owed = (from..).filter(|position| !early.contains(position));
        let mut next = || owed.next().expect("positions do not run out");
        let one = |commit: Commit| run(next(), commit.header().head(), vec![commit]);
        let mut runs: Vec<_> = commits.into_iter().map(one).collect();
        runs.extend(
            Some(next()).filter(|from| *from < end).map(|from| run(from, head, Vec::new())),
        );
        runs
    }

    fn keep_early(&mut self, commits: &[Commit]) {
        let is_early = |commit: &&Commit| commit.index().0 >= self.first_missing;
        self.early.extend(commits.iter().filter(is_early).map(|it| it.index().0));
    }
}
