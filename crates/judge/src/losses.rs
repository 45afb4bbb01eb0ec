//! Treats the commits that a loss has taken as never made.
//!
//! The rules then see one dense history. Two of them excuse nothing: claims still hold every lost
//! commit to its position, and a lost snapshot must still be the right authority's.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rule;
use crate::record::*;

/// Where one stream went on from a copy.
#[derive(Clone, Copy)]
struct Cut {
    tenure: u32,
    index: u64,
    first_lost: u64,
}

/// By stream, in order.
struct Cuts(FxHashMap<StreamNumber, Vec<Cut>>);

impl Cuts {
    /// The one that has taken what `tenure` showed at `index`, if any.
    fn taking(&self, stream: StreamNumber, tenure: u32, index: u64) -> Option<Cut> {
        self.0.get(&stream)?.iter().find(|cut| cut.tenure > tenure && cut.index <= index).copied()
    }
}

impl Record {
    /// Takes out all that the final history declares lost, and returns the writes among it.
    /// `ordered` says when a tenure of a group was ordered to go on from a copy. Any other loss excuses nothing.
    pub fn apply_losses(
        &mut self,
        starting: &[StartingStream],
        group_of: impl Fn(StreamNumber) -> GroupNumber,
        ordered: &[(GroupNumber, u32, Micros)],
    ) -> Vec<Write> {
        let mut cuts = Cuts(FxHashMap::default());
        for FinalStream { stream, slots } in &self.final_streams {
            for (index, slot) in (starting[*stream as usize].length..).zip(slots) {
                if let Fact::Loss { tenure, first_lost } = slot.fact
                    && ordered.iter().any(|it| (it.0, it.1) == (group_of(*stream), tenure))
                {
                    cuts.0.entry(*stream).or_default().push(Cut { tenure, index, first_lost });
                }
            }
        }
        // An old tenure that has not heard of the order is held only to what was saved before it.
        let at_latest = |group, tenure, began: Micros| {
            let later = ordered.iter().filter(|it| it.0 == group && it.1 > tenure);
            later.map(|it| it.2).fold(began, Micros::min)
        };
        let tenure = |snapshot: &Snapshot| snapshot.attestation.map_or(u32::MAX, |it| it.tenure);
        let is_lost = |one: &mut Snapshot| {
            one.views.iter().any(|view| cuts.taking(view.stream, tenure(one), view.head).is_some())
        };
        self.lost_snapshots.extend(self.snapshots.extract_if(.., is_lost));
        self.snapshots
            .iter_mut()
            .for_each(|it| it.began = at_latest(it.group, tenure(it), it.began));
        // The right to read what came with such a snapshot may be lost with it.
        let lost = FxHashSet::from_iter(self.lost_snapshots.iter().map(|it| (it.reader, it.began)));
        self.runs.retain_mut(|run| {
            let is_kept = !lost.contains(&(run.reader, run.began));
            run.began = at_latest(group_of(run.stream), run.tenure, run.began);
            let last = run.positions.end.checked_sub(1);
            let cut = last.and_then(|last| cuts.taking(run.stream, run.tenure, last));
            is_kept && cut.is_none_or(|cut| run.cut_back(cut, &self.claims))
        });
        let views = self
            .lost_snapshots
            .iter()
            .flat_map(|it| it.views.iter().map(|view| (it.reader, view.stream)));
        let shown = FxHashSet::from_iter(views);
        for Sighting { reader, circles, .. } in &mut self.sightings {
            circles.retain(|circle| !shown.contains(&(*reader, *circle)));
        }
        self.take_lost_writes(&cuts, group_of)
    }

    fn take_lost_writes(
        &mut self,
        cuts: &Cuts,
        group_of: impl Fn(StreamNumber) -> GroupNumber,
    ) -> Vec<Write> {
        let cut = |write: &Write| {
            write.receipt().and_then(|it| cuts.taking(write.stream, it.tenure, it.position))
        };
        let lost = Vec::from_iter(self.writes.extract_if(.., |write| cut(write).is_some()));
        self.lost_entries.extend(lost.iter().map(|write| write.entry));
        let place =
            |write: &Write| write.receipt().map(|it| ((write.stream, it.position), it.tenure));
        let places = FxHashMap::from_iter(lost.iter().filter_map(place));
        for write in &mut self.writes {
            let Motive::After(stream, index) = write.motive else { continue };
            let Some(tenure) = places.get(&(stream, index)) else { continue };
            write.motive = Motive::Traffic;
            if write.receipt().is_some_and(|it| it.tenure == *tenure) {
                let text =
                    format!("a copy has a commit without its cause, {index} of stream {stream}");
                let (reader, group, at) = (write.author, group_of(stream), write.answered);
                self.complaints.push(Complaint { rule: Rule::Atomic, reader, group, at, text });
            }
        }
        lost
    }
}

impl Run {
    /// Drops what lies beyond `cut`. Returns whether it began by then.
    fn cut_back(&mut self, cut: Cut, claims: &std::collections::BTreeSet<Claim>) -> bool {
        let id = |index: u64| {
            let position = cut.first_lost - cut.index + index;
            let ids =
                claims.range((self.stream, position, 0)..=(self.stream, position, Digest::MAX));
            ids.map(|claim| claim.2).next()
        };
        let lost = self.delivered().filter(|index| *index >= cut.index).filter_map(id);
        let id_sum = lost.fold(self.id_sum, Digest::wrapping_sub);
        let last = self.delivered().take_while(|index| *index < cut.index).last();
        (self.mark, self.id_sum) = (last.and_then(|last| Some((last, id(last)?))), id_sum);
        if self.expect == Expect::EndsBefore(self.positions.end) {
            self.expect = Expect::EndsBefore(cut.index);
        }
        self.positions.end = cut.index;
        for ranges in [&mut self.flipped, &mut self.skipped] {
            ranges.iter_mut().for_each(|range| range.end = range.end.min(cut.index));
            ranges.retain(|range| !range.is_empty());
        }
        self.positions.start <= cut.index
    }
}
