//! Which of a run's deliveries are timed. All are judged.

use std::ops::Range;

use super::{GroupNumber, Plan, StreamKind, UserNumber};
use crate::record::Mode;

/// About this many deliveries are timed in a run, and as many positions that heads cover.
const DELIVERIES_TIMED: f64 = 500_000.0;
/// With fewer timed readers, a stall of a few tails could miss them all.
const READERS_FOR_ONE_TIMED: u64 = 8;

/// The deliveries that are timed: of one reader in `readers`, at one position in so many.
/// Those readers' tails keep the lab's normal priority, so that their lag is the servers' doing.
#[derive(Clone, Copy, Debug)]
pub struct DeliverySample {
    readers: u64,
    positions: u64,
    /// A tail of heads cannot tell messages from joins, so it has to note both.
    covered_positions: u64,
}

impl DeliverySample {
    /// By a rough count of the deliveries to residents, and to joiners while they stay.
    pub fn new(plan: &Plan) -> Self {
        let scenario = &plan.scenario;
        let staying = (scenario.clients.tail_hold_s / scenario.duration_s).min(1.0);
        let mut readers = Vec::from_iter(plan.groups.iter().map(|one| one.online.len() as f64));
        plan.joins.iter().for_each(|join| readers[join.arrival.group as usize] += staying);
        let readers = |group: GroupNumber| readers[group as usize];
        let commits = plan.commits.iter().map(|commit| {
            let (group, stream) = (commit.arrival.group, plan.stream(commit.author.stream));
            let (reading, all) = match stream.kind {
                StreamKind::Channel => {
                    (scenario.clients.channels_followed as usize, plan.group(group).channels.len())
                }
                _ => (stream.members.len(), plan.members(group).len()),
            };
            readers(group) * reading.min(all) as f64 / all as f64
        });
        let commits = commits.sum::<f64>();
        let joins = plan.joins.iter().map(|join| readers(join.arrival.group)).sum::<f64>();
        let one_in = |deliveries: f64| (deliveries / DELIVERIES_TIMED) as u64 + 1;
        let readers = one_in(commits).min(READERS_FOR_ONE_TIMED);
        let covered_positions = one_in(commits + joins) / readers;
        Self { readers, positions: one_in(commits) / readers, covered_positions }
    }

    pub fn has_reader(self, reader: UserNumber) -> bool {
        u64::from(reader).is_multiple_of(self.readers)
    }

    /// Those of `positions` that are timed for this reader.
    pub fn among(
        self,
        (reader, mode): (UserNumber, Mode),
        positions: Range<u64>,
    ) -> impl Iterator<Item = u64> {
        let step = if mode == Mode::Heads { self.covered_positions } else { self.positions };
        let offset = u64::from(reader) / self.readers;
        let first = (positions.start + offset).next_multiple_of(step) - offset;
        (first..if self.has_reader(reader) { positions.end } else { 0 }).step_by(step as usize)
    }
}
