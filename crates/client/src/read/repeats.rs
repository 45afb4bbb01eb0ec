//! Finds every entry that stands twice in a stream, however far apart.

use std::collections::{BTreeSet, VecDeque};

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Hash, Time};

/// The members' entries that could still land, by their entry hash and author hash.
#[derive(Default)]
pub(super) struct LiveEntries {
    all: BTreeSet<(Hash, Hash)>,
    /// With the latest deadline that each can have, since a withheld slot shows none.
    oldest_first: VecDeque<(Time, (Hash, Hash))>,
}

impl LiveEntries {
    /// Takes the stream's next commit, and says whether it repeats an entry.
    pub fn repeats(&mut self, commit: &Commit) -> bool {
        let header = commit.header();
        while let Some((_, old)) = self.oldest_first.pop_front_if(|(last, _)| *last < header.time) {
            self.all.remove(&old);
        }
        // An authority's own are not retried, and two may be equal.
        if commit.entry().is_some_and(|it| it.content.is_by_authority()) {
            return false;
        }
        let hashes = (header.entry, header.author);
        self.oldest_first.push_back((header.time.saturating_add(DEADLINE_S_MAX), hashes));
        !self.all.insert(hashes)
    }
}
