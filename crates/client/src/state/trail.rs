//! What a reader remembers of the way that a cursor has come, so that it can follow a loss which
//! changes the user's membership. `docs/spec/protocol.md` has the rules, and `vectors/trails.json` holds
//! both clients to them.

use std::collections::BTreeMap;

use guildhall_protocol::{Chain, Index, Numbering, Positions, StreamId, Time, loss_of};
use serde::{Deserialize, Serialize};

use crate::state::progress::Cursor;

const DATES_MAX: usize = 32;
const RISES_MAX: usize = 32;

/// The number of each of a chain's losses, and the time before which its copy has everything.
pub(crate) fn copies(chain: &Chain) -> Vec<(u32, Time)> {
    chain.tenures().iter().filter_map(|it| Some((it.loss, it.copied?))).collect()
}

/// That of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// How often something has been taken out, which no merge may put back.
    edition: u32,
    /// The number of the last loss that the application has been told of.
    pub loss: u32,
    /// Where the cursor began.
    start: u64,
    /// The positions and times of some delivered commits, ascending. Recent ones lie closer together.
    dates: Vec<(u64, Time)>,
    /// Each floor that has raised the cursor, and its `commits` and `messages` before that. Ascending.
    rises: Vec<(u64, u64, u64)>,
}

impl Trail {
    pub fn new(loss: u32, start: u64) -> Self {
        Self { edition: 0, loss, start, dates: Vec::new(), rises: Vec::new() }
    }

    pub fn note_delivery(&mut self, position: u64, time: Time) {
        self.start = self.start.min(position);
        let Err(at) = self.dates.binary_search_by_key(&position, |it| it.0) else { return };
        match self.dates[..at].last_mut() {
            Some(last) if (loss_of(last.0), last.1) == (loss_of(position), time) => {
                last.0 = position
            }
            _ => self.dates.insert(at, (position, time)),
        }
        if self.dates.len() > DATES_MAX {
            self.dates.remove(self.least_telling());
        }
    }

    /// The date whose neighbours lie closest together for their age.
    fn least_telling(&self) -> usize {
        let newest = self.dates[DATES_MAX].1;
        let gap = |at: &usize| {
            let [(early, since), (late, until)] = [self.dates[at - 1], self.dates[at + 1]];
            let (gap, age) = (u64::from(until.abs_diff(since)), u64::from(newest.abs_diff(since)));
            (loss_of(early) != loss_of(late), (gap << 16) / (age + 1))
        };
        (1..DATES_MAX).min_by_key(gap).expect("there are dates between the ends")
    }

    pub fn note_rise(&mut self, floor: u64, Cursor { commits, messages }: Cursor) {
        if let Err(at) = self.rises.binary_search(&(floor, commits, messages)) {
            self.rises.insert(at, (floor, commits, messages));
        }
        if self.rises.len() > RISES_MAX {
            // The stay between the oldest two would then come twice, which beats a gap.
            self.rises[0].0 = self.rises.remove(1).0;
        }
    }

    /// Undoes the rises above `floor`. Gives the lowest of their floors, and the cursor before them.
    pub fn fall_to(&mut self, floor: u64) -> Option<(u64, Cursor)> {
        let undone = self.rises.split_off(self.rises.partition_point(|it| it.0 <= floor));
        let &(former, commits, messages) = undone.first()?;
        self.edition += 1;
        Some((former, Cursor { commits, messages }))
    }

    /// The position after the last that was delivered.
    pub fn end(&self) -> u64 {
        self.dates.last().map_or(0, |it| it.0 + 1)
    }

    /// A process that has slept through losses must not rank below one that was told of only some.
    fn settle(&mut self, loss: u32) {
        (self.loss, self.edition) = (loss, (self.edition + 1).max(loss << 16));
    }

    fn has_met(&self, part: &Positions) -> bool {
        self.dates.iter().any(|it| part.contains(&it.0))
    }

    /// Follows the losses up to `loss` in a stream that the user is in. Gives what was delivered
    /// before the stream's first position or beyond its last loss number, where it has no hole to show.
    pub fn settle_shown(&mut self, loss: u32, numbering: &Numbering) -> Vec<Positions> {
        let last = self.dates.last().map_or(0, |it| it.0);
        let lost =
            [0..numbering.position(Index(0)), first_of(loss + 1)..first_of(loss_of(last) + 1)];
        let lost = lost.into_iter().filter(|it| self.has_met(it)).collect();
        self.dates.retain(|it| numbering.has(it.0));
        self.settle(loss);
        lost
    }

    /// The same for a stream that the user is out of, of which the authority says nothing. Gives all
    /// that follows the last date which `copies` are sure to have.
    pub fn settle_unseen(&mut self, copies: &[(u32, Time)]) -> Option<Positions> {
        let has = |loss| loss == 0 || copies.iter().any(|it| it.0 == loss);
        let settled = if has(self.loss) { self.loss } else { 0 };
        let is_kept = |&(position, time): &(u64, Time)| {
            let mut later = copies.iter().filter(|it| it.0 > loss_of(position).max(settled));
            has(loss_of(position)) && later.all(|(_, copied)| time < *copied)
        };
        let lost = self.dates.split_off(self.dates.iter().take_while(|it| is_kept(it)).count());
        self.settle(copies.last().map_or(0, |it| it.0));
        let start = self.dates.last().map_or(self.start, |it| it.0 + 1);
        Some(start..first_of(loss_of(lost.last()?.0) + 1))
    }

    /// Takes on what another session or process has noted.
    fn merge(&mut self, other: &Self) {
        match (other.edition, other.loss).cmp(&(self.edition, self.loss)) {
            std::cmp::Ordering::Less => {}
            std::cmp::Ordering::Greater => self.clone_from(other),
            std::cmp::Ordering::Equal => {
                self.start = self.start.min(other.start);
                other.dates.iter().for_each(|&(position, time)| self.note_delivery(position, time));
                for &(floor, commits, messages) in &other.rises {
                    self.note_rise(floor, Cursor { commits, messages });
                }
            }
        }
    }
}

/// The position of index 0 under a loss number.
fn first_of(loss: u32) -> u64 {
    u64::from(loss) * (guildhall_protocol::within_loss(u64::MAX) + 1)
}

pub(crate) type Trails = BTreeMap<StreamId, Trail>;

/// The streams in which `later` has followed a loss that `earlier` has not.
pub(crate) fn settled_only_in(later: &Trails, earlier: &Trails) -> Vec<StreamId> {
    let is_ahead = |it: &Trail, other: &Trail| it.edition > other.edition && it.loss != other.loss;
    let ahead =
        later.iter().filter(|(id, it)| earlier.get(id).is_some_and(|old| is_ahead(it, old)));
    ahead.map(|(stream, _)| *stream).collect()
}

pub(crate) fn merge(trails: &mut Trails, others: &Trails) {
    for (stream, other) in others {
        trails.entry(*stream).and_modify(|it| it.merge(other)).or_insert_with(|| other.clone());
    }
}

#[test]
fn trails_go_as_the_vectors_say() {
    use serde_json::{Value, from_str, from_value, json};

    let vectors: Value = from_str(include_str!("../../../../vectors/trails.json")).unwrap();
    for case in vectors["cases"].as_array().unwrap() {
        let mut trail = Trail::new(from_value(case["settled"].clone()).unwrap(), u64::MAX);
        for (position, time, count) in
            from_value::<Vec<(u64, Time, u32)>>(case["runs"].clone()).unwrap()
        {
            (0..count).for_each(|it| trail.note_delivery(position + u64::from(it), time + it));
        }
        let copies: Vec<_> = from_value(case["copies"].clone()).unwrap();
        let stale = trail.clone();
        let lost = trail.settle_unseen(&copies).map(|it| [it.start, it.end]);
        assert_eq!(json!(lost), case["lost"], "{}", case["name"]);
        trail.merge(&stale);
        assert_eq!(trail.settle_unseen(&copies), None, "{}", case["name"]);
    }
}
