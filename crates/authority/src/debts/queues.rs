//! Which debts are paid to whom next. No I/O and no clock.
//!
//! A creditor has one queue and one backoff, however much it is owed. What it has refused has
//! another, and so holds up nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use guildhall_protocol::Hint;

/// Calls to one creditor at once.
const CALLS_AT_ONCE: usize = 16;

/// What came of one call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payment {
    /// Acknowledged, or no longer owed.
    Settled,
    /// The creditor answers, and may take it later.
    Refused,
    Failed,
}

/// Calls that are made together.
#[derive(Debug, PartialEq)]
pub struct Round<D> {
    pub line: Line,
    pub debts: Vec<D>,
    /// Rounds in a row that have settled nothing.
    pub failures: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub creditor: Hint,
    is_refused: bool,
}

struct Queue<D> {
    debts: BTreeSet<D>,
    /// The last that was tried. They take turns.
    last: Option<D>,
    failures: u32,
}

/// Each queue has one round under way, or is due for one.
pub struct Queues<D> {
    queues: BTreeMap<Line, Queue<D>>,
    due: Vec<Line>,
}

impl<D> Default for Queues<D> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), due: Vec::new() }
    }
}

impl<D: Ord + Copy> Queues<D> {
    pub fn owe(&mut self, creditor: Hint, debt: D) {
        let refused = Line { creditor, is_refused: true };
        if self.queues.get(&refused).is_none_or(|queue| !queue.debts.contains(&debt)) {
            self.enqueue(Line { is_refused: false, ..refused }, debt);
        }
    }

    fn enqueue(&mut self, line: Line, debt: D) {
        let queue = self.queues.entry(line).or_insert_with_key(|line| {
            self.due.push(line.clone());
            Queue { debts: BTreeSet::new(), last: None, failures: 0 }
        });
        queue.debts.insert(debt);
    }

    /// The next round to begin. Each must [end](Self::end).
    pub fn begin(&mut self) -> Option<Round<D>> {
        let line = self.due.pop()?;
        let queue = self.queues.get_mut(&line)?;
        // A creditor that does not answer is probed with one call.
        let count = if queue.failures > 0 && !line.is_refused { 1 } else { CALLS_AT_ONCE };
        let later = queue.debts.range((queue.last.map_or(Unbounded, Excluded), Unbounded));
        let turns = later.chain(&queue.debts).take(count.min(queue.debts.len()));
        let debts = Vec::from_iter(turns.copied());
        queue.last = debts.last().copied();
        Some(Round { line, debts, failures: queue.failures })
    }

    pub fn end(&mut self, line: Line, payments: impl IntoIterator<Item = (D, Payment)>) {
        let Some(mut queue) = self.queues.remove(&line) else { return };
        queue.failures = queue.failures.saturating_add(1);
        for (debt, payment) in payments {
            match payment {
                Payment::Settled => {}
                Payment::Refused if !line.is_refused => {
                    self.enqueue(Line { is_refused: true, ..line.clone() }, debt);
                }
                Payment::Refused | Payment::Failed => continue,
            }
            queue.debts.remove(&debt);
            queue.failures = 0;
        }
        if !queue.debts.is_empty() {
            self.due.push(line.clone());
            self.queues.insert(line, queue);
        }
    }

    /// What `creditor` is owed in queues that have had so many `failures` in a row.
    pub fn overdue(&self, creditor: &Hint, failures: u32) -> impl Iterator<Item = &D> {
        let lines = [false, true].map(|is_refused| Line { creditor: creditor.clone(), is_refused });
        let queues = lines.into_iter().filter_map(|line| self.queues.get(&line));
        queues.filter(move |queue| queue.failures >= failures).flat_map(|queue| &queue.debts)
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::PublicKey;

    use super::*;

    fn creditor() -> Hint {
        Hint { server: PublicKey::ZERO, addresses: vec!["home:1".into()] }
    }

    fn owing(count: u32) -> Queues<u32> {
        let mut queues = Queues::default();
        (0..count).for_each(|debt| queues.owe(creditor(), debt));
        queues
    }

    /// Plays the one round that is due, and returns its debts and the failures before it.
    fn play(queues: &mut Queues<u32>, payment: Payment) -> (Vec<u32>, u32) {
        let Round { line, debts, failures } = queues.begin().unwrap();
        assert_eq!(queues.begin(), None);
        queues.end(line, debts.iter().map(|debt| (*debt, payment)));
        (debts, failures)
    }

    #[test]
    fn a_silent_creditor_is_probed_with_each_debt_in_turn_and_paid_in_full_once_it_answers() {
        let mut queues = owing(18);
        assert_eq!(play(&mut queues, Payment::Failed), (Vec::from_iter(0..16), 0));
        assert_eq!(play(&mut queues, Payment::Failed), (vec![16], 1));
        assert_eq!(queues.overdue(&creditor(), 2).count(), 18);
        assert_eq!(play(&mut queues, Payment::Settled), (vec![17], 2));
        assert_eq!(play(&mut queues, Payment::Settled), (Vec::from_iter(0..16), 0));
        assert_eq!(play(&mut queues, Payment::Settled), (vec![16], 0));
        assert_eq!(queues.begin(), None);
    }

    #[test]
    fn what_is_refused_stays_owed_and_delays_nothing_else() {
        let mut queues = owing(2);
        play(&mut queues, Payment::Refused);
        assert_eq!(play(&mut queues, Payment::Refused), (vec![0, 1], 0));
        let waiting = queues.begin().unwrap();
        assert_eq!((&waiting.debts[..], waiting.failures), (&[0, 1][..], 1));
        queues.owe(creditor(), 1);
        queues.owe(creditor(), 7);
        assert_eq!(play(&mut queues, Payment::Settled), (vec![7], 0));
    }
}
