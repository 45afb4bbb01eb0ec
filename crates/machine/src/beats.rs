//! A source tells its standby in one *beat* that all the copies on a *line* were complete at some moment.
//!
//! A copy is marked with its line, and the line's last beat is stored once. So a beat costs only the copies
//! that join or leave. A line that has missed a beat has missed who left, and takes no more.

use std::collections::BTreeSet;

use guildhall_protocol::{Hash, Tag, hash};
use serde::{Deserialize, Serialize};

use crate::{Beat, BeatStep, Group, LastCut, Misdated, Outcome, Phase, TenureId, Timing, View};

/// What a source takes its standby's copy to hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub copy: TenureId,
    digest: Hash,
    /// A copy with more than this has taken a later cut.
    commits: u64,
}

impl Stamp {
    /// For a copy that is only guessed to hold it, and of which no later cut is known.
    pub fn exact(self) -> Self {
        Self { commits: u64::MAX, ..self }
    }
}

impl Group {
    /// That of the standby's copy, once it has this view and has been told what is `misdated`.
    pub fn stamp(&self, misdated: &[Misdated]) -> Stamp {
        Stamp { copy: self.id().next(), digest: self.fed_digest(misdated), commits: self.commits() }
    }

    fn fed_digest(&self, misdated: &[Misdated]) -> Hash {
        let misdated = Vec::from_iter(misdated.iter().filter(|it| it.by_s > 0));
        hash(Tag::Server, &("fed", self.tenure.chain.last(), self.heads_digest(), misdated))
    }
}

impl View {
    /// Whether a rescue would go on from all that `stamp` stands for, and the log's `branch` has followed its source.
    pub fn is_level(&self, stamp: &Stamp, branch: u64) -> bool {
        self.groups.get(&stamp.copy).is_some_and(|copy| {
            let following = copy.tenure.following.as_ref();
            matches!(copy.tenure.phase, Phase::Standby)
                && following.is_some_and(|it| it.branch == branch && !it.went_back)
                && copy.tenure.last_cut().is_some()
                && !self.groups.contains_key(&stamp.copy.spare())
                && copy.is_whole(&copy.heads_digest(), false)
                && (copy.commits() > stamp.commits
                    || copy.fed_digest(copy.tenure.dating.inherited()) == stamp.digest)
        })
    }

    /// It looks at every copy.
    pub fn unused_lines(&self) -> Vec<u64> {
        let marks = self.groups.values().filter_map(|it| it.tenure.following.as_ref()?.cut.line());
        let used = BTreeSet::from_iter(marks);
        self.beats.keys().filter(|line| !used.contains(line)).copied().collect()
    }

    /// `None` if the line has missed a beat, or has taken a later one.
    pub(super) fn take_beat(&mut self, step: BeatStep) -> Option<Outcome> {
        let BeatStep { line, beat, after, joins, leaves, unused } = step;
        let follows = |last: &Beat| {
            last.branch == beat.branch && (after.unwrap_or(0)..=beat.number).contains(&last.number)
        };
        self.beats.get(&line).map_or(after.is_none(), follows).then_some(())?;
        let copies = leaves.iter().flat_map(|group| self.held(*group));
        let leaving = copies.filter(|it| self.last_cut(it).line() == Some(line));
        for id in Vec::from_iter(leaving.map(|it| it.id())) {
            self.mark(id, None);
        }
        for id in joins {
            self.mark(id, Some((line, beat.timing)));
        }
        unused.iter().for_each(|line| _ = self.beats.remove(line));
        self.beats.insert(line, beat);
        Some(Outcome::Done)
    }

    /// Puts a whole copy on a line, or on none. It keeps the last beat of the line that it was on.
    fn mark(&mut self, id: TenureId, beat: Option<(u64, Timing)>) -> Option<()> {
        let cut = self.last_cut(self.groups.get(&id)?);
        cut.date()?;
        let cut = beat.map_or(cut, |(_, it)| cut.after(it.shown, Some(it.taken)));
        self.following_mut(id)?.cut = LastCut::new(cut.date()?, cut.timing(), beat.map(|it| it.0));
        Some(())
    }
}
