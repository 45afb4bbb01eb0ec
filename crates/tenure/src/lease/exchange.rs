//! All that one replica asks of one other server. An answer stands until that server says that its
//! row has changed, so a round costs only what has changed at either end. `T` is a point in time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Answer, Heard, LeaseId, Question, Version};

/// The questions of one round, and as many that have ended.
pub const ROUND_MAX: usize = 1024;
/// Of those that were not taken, since a server may never take any.
const REPEATS_MAX: usize = 256;

/// The answer to a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// What the answers are as of.
    pub version: Version,
    /// The names of the rows that have changed since the asker's version. `None` stands for all.
    pub changed: Option<Vec<u64>>,
    /// One for each question, with whether that was taken. If not, it is asked again.
    pub answers: Vec<(Answer, bool)>,
    /// The answerer's time in seconds, unless it doubts that.
    pub time: Option<u32>,
}

impl Reply {
    /// Stands for a server's refusal of a round in this version of the wire.
    pub fn foreign(since: Option<Version>, questions: usize) -> Self {
        let (version, answers) = (Version::FOREIGN, vec![(Answer::Foreign, true); questions]);
        Self { version, changed: (since == Some(version)).then(Vec::new), answers, time: None }
    }

    /// Whether it is such a refusal.
    pub fn is_foreign(&self) -> bool {
        self.version == Version::FOREIGN
    }
}

#[derive(Debug)]
struct Row<W, T> {
    question: Question<W>,
    heard: Option<(Question<W>, Answer)>,
    /// When the last round was asked in which the answer stood, once it may have changed.
    stood: Option<T>,
}

/// See the module. One round is under way at a time.
#[derive(Debug)]
pub struct Exchange<W, T> {
    rows: BTreeMap<LeaseId, Row<W, T>>,
    due: BTreeSet<LeaseId>,
    /// Those of them that requests wait for.
    urgent: BTreeSet<LeaseId>,
    untaken: VecDeque<LeaseId>,
    ended: BTreeMap<LeaseId, Question<W>>,
    /// Of the last reply, and when that was asked for.
    last: Option<(Version, T)>,
}

impl<W, T> Default for Exchange<W, T> {
    fn default() -> Self {
        let (rows, due, urgent, untaken, ended) = Default::default();
        Self { rows, due, urgent, untaken, ended, last: None }
    }
}

type Questions<W> = Vec<(LeaseId, Question<W>)>;

impl<W: Clone + PartialEq, T: Copy> Exchange<W, T> {
    /// Asks `question` from now on.
    pub fn ask(&mut self, id: LeaseId, question: Question<W>) {
        match self.rows.get_mut(&id) {
            Some(row) if row.question == question => return,
            Some(row) => row.question = question,
            None => drop(self.rows.insert(id, Row { question, heard: None, stood: None })),
        }
        self.ended.remove(&id);
        self.due.insert(id);
    }

    /// Has `id` go first, if it is still to be asked about.
    pub fn hurry(&mut self, id: LeaseId) {
        self.urgent.extend(self.due.get(&id));
    }

    /// Stops asking about `id`, and says so once.
    pub fn end(&mut self, id: LeaseId) {
        self.due.remove(&id);
        self.ended.extend(self.rows.remove(&id).map(|row| (id, row.question)));
    }

    /// Whether it asks about nothing.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Whether a round has anything new to say.
    pub fn is_due(&self) -> bool {
        !self.due.is_empty() || !self.ended.is_empty()
    }

    /// What the next round names as its version.
    pub fn version(&self) -> Option<Version> {
        self.last.map(|(version, _)| version)
    }

    /// The questions of the next round, and those that have ended.
    pub fn poll(&mut self) -> (Questions<W>, Questions<W>) {
        let repeats = self.untaken.drain(..self.untaken.len().min(REPEATS_MAX));
        self.due.extend(repeats.filter(|id| self.rows.contains_key(id)));
        self.urgent.retain(|id| self.due.contains(id));
        let due = self.urgent.iter().chain(self.due.difference(&self.urgent)).take(ROUND_MAX);
        let questions = due.map(|id| (*id, self.rows[id].question.clone())).collect();
        (questions, std::iter::from_fn(|| self.ended.pop_first()).take(ROUND_MAX).collect())
    }

    /// Takes the `reply` to the `questions` that were `asked` then. Returns the rows that have other answers.
    pub fn handle(&mut self, (questions, asked): (Questions<W>, T), reply: Reply) -> Vec<LeaseId> {
        if let Some((_, before)) = self.last.replace((reply.version, asked)) {
            let ranges = match reply.changed {
                Some(names) => names.into_iter().map(|name| named(name..=name)).collect(),
                None => vec![named(0..=u64::MAX)],
            };
            for range in ranges {
                for (id, row) in self.rows.range_mut(range) {
                    row.stood.get_or_insert(before);
                    self.due.insert(*id);
                }
            }
        }
        let mut news = Vec::new();
        for ((id, question), (answer, is_taken)) in questions.into_iter().zip(reply.answers) {
            let Some(row) = self.rows.get_mut(&id) else { continue };
            if row.question == question {
                self.due.remove(&id);
                self.untaken.extend((!is_taken).then_some(id));
            }
            let heard = Some((question, answer));
            news.extend((row.heard != heard).then_some(id));
            (row.heard, row.stood) = (heard, None);
        }
        news
    }

    /// The last answer about `id`. `is_fresh` says whether a time is within a lease's.
    pub fn heard(&self, id: LeaseId, is_fresh: impl FnOnce(T) -> bool) -> Option<Heard<W>> {
        let row = self.rows.get(&id)?;
        let (question, answer) = row.heard.clone()?;
        Some(Heard { question, answer, is_fresh: is_fresh(row.stood.unwrap_or(self.last?.1)) })
    }
}

/// The ids that have one of `names`.
pub fn named(names: RangeInclusive<u64>) -> RangeInclusive<LeaseId> {
    let id = |name, byte| LeaseId { name, secret: [byte; 16] };
    id(*names.start(), u8::MIN)..=id(*names.end(), u8::MAX)
}
