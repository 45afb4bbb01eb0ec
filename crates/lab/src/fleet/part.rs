//! One machine's record, and its compact file.
//!
//! Long lists are stored by column, with times and positions as differences, and then compressed.
//! What remains is mostly commit ids, which are random.

use std::mem::take;
use std::time::Duration;

use anyhow::Context;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::columns::{Columns, compress, expand};
use super::load::Load;
use super::watch::Outage;
use crate::plan::{Micros, StreamNumber};
use crate::record::{Answer, Delivery, Digest, Expect, Record, Run, Slot, StartingStream, Write};

const MAGIC: &[u8] = b"guildhall-lab record 7\n";
/// Entries are told apart within one stream's part of a run, for which this many bits are plenty.
const ENTRY_MASK: u64 = (1 << 48) - 1;
/// A receipt's id is a hash over its entry, so of a saved entry's own hash a byte is kept.
const SAVED_ENTRY_MASK: u64 = 0xff;
/// The times of writes, runs and deliveries are rounded down to a multiple of this.
const TICK: Micros = 64;

/// What one machine knows once the run is over.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Part {
    pub seed: u64,
    pub plan_digest: u64,
    /// Also covers the hosts and the day.
    pub run: u64,
    pub index: usize,
    /// For each process of the run, its machine.
    pub machines: Vec<usize>,
    /// For each process of the run, whether it plays clients.
    pub players: Vec<bool>,
    pub cores: u32,
    /// Why this machine could not play its share.
    pub void: Option<String>,
    pub setup: Duration,
    /// The time over which processors were measured.
    pub measured: Duration,
    pub lab_cpu: Micros,
    /// The part of that which went to relays.
    pub relay_cpu: Micros,
    pub lab_peak_rss_bytes: u64,
    pub load: Load,
    /// How far its clock may have been from the shared time.
    pub clock_error: Micros,
    pub longest_round_trip: Micros,
    /// The machines that it stopped waiting for.
    pub given_up: Vec<usize>,
    pub outages: Vec<Outage>,
    /// The time of the starting history's last commits.
    pub epoch: u32,
    /// Of the streams that it built, the ids that the checker will know.
    pub starting_ids: Vec<(StreamNumber, Vec<Digest>)>,
    pub record: Record,
}

/// The rest of a part, its final slots, and its other long lists.
type File = (Vec<u8>, Columns, Vec<Columns>);

/// Calls `each` with each of a record's long lists.
macro_rules! for_long_lists {
    ($record:ident, $each:ident) => {
        for_long_lists!($record, $each, answers.writes, answers.runs, answers.snapshots);
        for_long_lists!($record, $each, answers.sightings, deliveries, covered, delays);
        for_long_lists!($record, $each, visits, presences, requests, sockets);
    };
    ($record:ident, $each:ident, $($($field:ident).+),+) => { $($each!($record.$($field).+);)+ };
}

impl Part {
    pub fn machine(&self) -> usize {
        self.machines.get(self.index).copied().unwrap_or(0)
    }

    pub fn plays_clients(&self, process: usize) -> bool {
        self.players.get(process) == Some(&true)
    }

    pub fn pack(mut self) -> anyhow::Result<Vec<u8>> {
        self.clock_error += TICK / 2;
        let record = &mut self.record;
        record.answers.writes.sort_by_key(|write| (write.stream, write.scheduled));
        record.answers.runs.sort_by_key(|run| (run.reader, run.began));
        record.deliveries.sort_by_key(|one| (one.stream, one.position));
        record.covered.sort_by_key(|one| (one.stream, one.position));
        for write in &mut record.answers.writes {
            write.entry &= if write.receipt().is_some() { SAVED_ENTRY_MASK } else { ENTRY_MASK };
        }
        let slots = record.answers.final_streams.iter_mut().flat_map(|stream| &mut stream.slots);
        slots.for_each(|slot| slot.entry &= ENTRY_MASK);
        times(record).for_each(|time| *time = time.div_euclid(TICK));
        recode(record, true);
        let slots =
            Vec::from_iter(record.answers.final_streams.iter_mut().map(|one| take(&mut one.slots)));
        let mut lists = Vec::new();
        macro_rules! pack {
            ($list:expr) => {
                lists.push(Columns::new(take(&mut $list))?)
            };
        }
        for_long_lists!(record, pack);
        let counts = Vec::from_iter(slots.iter().map(Vec::len));
        let rest = compress(&bcs::to_bytes(&(self, counts))?)?;
        let file: File = (rest, Columns::new(slots.iter().flatten())?, lists);
        Ok([MAGIC, &bcs::to_bytes(&file)?].concat())
    }

    pub fn unpack(bytes: &[u8]) -> anyhow::Result<Self> {
        let bytes = bytes.strip_prefix(MAGIC).context("it is not a finished record")?;
        let (rest, slots, lists): File = bcs::from_bytes(bytes)?;
        let (mut part, counts): (Self, Vec<usize>) = bcs::from_bytes(&expand(&rest)?)?;
        let (record, mut lists) = (&mut part.record, lists.into_iter());
        macro_rules! unpack {
            ($list:expr) => {
                $list = lists.next().context("a list is missing")?.items()?
            };
        }
        for_long_lists!(record, unpack);
        let mut slots = slots.items::<Slot>()?.into_iter();
        for (stream, count) in record.answers.final_streams.iter_mut().zip(counts) {
            stream.slots = slots.by_ref().take(count).collect();
        }
        recode(record, false);
        times(record).for_each(|time| *time = time.wrapping_mul(TICK));
        Ok(part)
    }
}

/// Gives each saved write its entry's hash back, if the final state has that very commit. One
/// that it does not have stays different from every slot, and fails gate 1.
pub fn restore_entries(record: &mut Record, starting: &[StartingStream]) {
    let finals =
        FxHashMap::from_iter(record.answers.final_streams.iter().map(|one| (one.stream, one)));
    let restored = |write: &Write| {
        let (receipt, start) = (write.receipt()?, starting.get(write.stream as usize)?.length);
        let index = receipt.position.checked_sub(start)? as usize;
        let slot = finals.get(&write.stream)?.slots.get(index)?;
        (slot.id == receipt.id && slot.entry & SAVED_ENTRY_MASK == write.entry)
            .then_some(slot.entry)
    };
    record
        .answers
        .writes
        .iter_mut()
        .for_each(|write| write.entry = restored(write).unwrap_or(write.entry));
}

fn times(record: &mut Record) -> impl Iterator<Item = &mut Micros> {
    let writes = record.answers.writes.iter_mut();
    let writes = writes.flat_map(|one| [&mut one.scheduled, &mut one.sent, &mut one.answered]);
    let runs = record.answers.runs.iter_mut().flat_map(|run| [&mut run.began, &mut run.ended]);
    writes
        .chain(runs)
        .chain(record.deliveries.iter_mut().chain(&mut record.covered).map(|one| &mut one.at))
}

/// Turns values into differences from a nearby one, or with `packing` false, back again.
fn recode(record: &mut Record, packing: bool) {
    macro_rules! against {
        ($value:expr, $base:expr) => {{
            let given = $value;
            $value = if packing { given.wrapping_sub($base) } else { given.wrapping_add($base) };
            if packing { given } else { $value }
        }};
    }
    let (mut time, mut position) = (0, 0);
    for Write { scheduled, sent, answered, answer, .. } in &mut record.answers.writes {
        time = against!(*scheduled, time);
        let sent = against!(*sent, time);
        against!(*answered, sent);
        if let Answer::Saved(receipt) = answer {
            position = against!(receipt.position, position);
        }
    }
    for Run { began, ended, expect, positions, mark, skipped, .. } in &mut record.answers.runs {
        time = against!(*began, time);
        against!(*ended, time);
        let (Expect::StartsAt(expected) | Expect::EndsBefore(expected)) = *expect;
        against!(positions.start, expected);
        let end = against!(positions.end, expected);
        let mut last = expected;
        for range in skipped {
            last = against!(range.start, last);
            last = against!(range.end, last);
        }
        if let Some(mark) = mark {
            against!(mark.0, end);
        }
    }
    for Delivery { position: delivered, at, .. } in
        record.deliveries.iter_mut().chain(&mut record.covered)
    {
        (time, position) = (against!(*at, time), against!(*delivered, position));
    }
}
