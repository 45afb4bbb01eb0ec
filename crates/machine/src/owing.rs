//! A standby's copy that lacks texts whose purges are still to come.
//!
//! Its source no longer has those texts, and their purges may lie any distance ahead. So the copy goes
//! on without them, and a rescue lists them as [missing](Content::Missing). So does a stopped
//! copy, of what its successor purges.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::{Chain, Content, Index, Owed, Positions, Slot, StreamId, decode};
use imbl::OrdMap;

use crate::format::{Rule, Rules};
use crate::history::{Stream, merged};
use crate::{Foretold, Group, Outcome, Phase, TenureId, View};

impl Stream {
    /// Whether it has a name or a topic at `slot` that a purge can take.
    pub fn holds_name_at(&self, slot: u64) -> bool {
        let state = self.state();
        state.has_text_at(slot) && state.names.awaited.keys().all(|(_, it)| *it != slot)
    }

    /// Whether a loss could list that as missing.
    fn may_owe_name(&self, slot: u64, rules: Rules) -> bool {
        self.holds_name_at(slot)
            && (rules.has(Rule::NamesGoSingly) || !self.state().settings.is_named_at(slot))
            && self.owed.first_unexpected(slot, self.size()) > slot
            && (rules.has(Rule::OwesAnyRanges) || self.room_to_owe(0) > 1)
    }

    /// What it would withhold for `row`, unless that is nothing new.
    pub fn news_in_purge(&self, Foretold { purge, positions, .. }: &Foretold) -> Option<Positions> {
        let held = positions.start..positions.end.min(self.size());
        let new = self.owed.first_unexpected(held.start, *purge)..held.end;
        (*purge >= self.size() && !new.is_empty()).then_some(new)
    }

    /// Loses the texts that the same stream at another replica has lost to purges which it awaits. No
    /// commit shows those, so a copy that was made by commits still has them.
    pub fn follow_owed(&mut self, owed: &Owed, names: &OrdMap<(u64, u64), ()>) {
        let is_new = |(run, purge): &(Positions, u64)| {
            self.owed.first_unexpected(run.start, *purge) < run.end.min(self.size())
        };
        for (run, purge) in Vec::from_iter(owed.all().filter(is_new)) {
            self.withhold_ahead(&run, purge);
        }
        self.owed.put_in_order();
        for &(purge, slot) in names.keys() {
            if purge == self.size() && self.holds_name_at(slot) {
                self.strip_ahead(slot);
            }
        }
    }

    /// The positions in `found`, and those that await a purge. More may since the search was made.
    pub(crate) fn with_owed(
        &self,
        found: &[Positions],
        chain: &Chain,
        rules: Rules,
    ) -> Option<Vec<Positions>> {
        let state = self.state();
        // These go only by a range of their own.
        let has_name = |slot| match rules.has(Rule::NamesGoSingly) {
            true => state.has_text_at(slot),
            false => state.uses_text_at(slot),
        };
        let found = Vec::from_iter(found.iter().map(|it| self.jumps().indexes_of(it)));
        let singles = found.iter().filter(|it| it.start + 1 == it.end).map(|it| it.start);
        let stripped = state.names.awaited.keys().map(|(_, slot)| *slot);
        let names = singles.chain(stripped).filter(|slot| has_name(*slot));
        let names = BTreeSet::from_iter(names);
        let edges = BTreeSet::from_iter(names.iter().flat_map(|&slot| [slot, slot + 1]));
        let all = found.iter().cloned().chain(self.owed.beyond(0));
        let whole = merged(all.collect(), &BTreeSet::new());
        let numbering = self.numbering(chain)?;
        let placed = |it: Positions| {
            numbering.position(Index(it.start))..numbering.position(Index(it.end - 1)) + 1
        };
        let cut_at_holes = |range| numbering.survivors(placed(range));
        let mut ranges = merged(whole.clone(), &edges);
        if rules.has(Rule::HolesTakeNoNames) {
            let parts = ranges.into_iter().flat_map(cut_at_holes);
            ranges = parts.map(|it| self.jumps().indexes_of(&it)).collect();
        }
        // One slot that is left over beside a name or a hole would lose a text that nobody has purged.
        ranges.retain(|it| {
            let takes_text = it.start + 1 == it.end && has_name(it.start);
            !takes_text
                || names.contains(&it.start)
                || whole.contains(it) && state.uses_text_at(it.start)
        });
        Some(ranges.into_iter().flat_map(cut_at_holes).collect())
    }
}

impl Group {
    /// Whether a rescue could list all that would await a purge once the backlog is folded.
    pub(crate) fn may_owe_backlogs_purges(&self, rules: Rules) -> bool {
        let backlog = &self.tenure.backlog;
        !backlog.lacks_purge()
            || rules.has(Rule::NamesGoSingly)
            || backlog.ends().all(|(id, end)| {
                let mut slots = backlog.runs_of(&id).flat_map(|it| it.run.slots.encoded());
                slots.all(|slot| Slot::purge_of(slot) < Some(end.position) || may_owe(slot))
            }) && self.has_room_to_owe_backlog()
    }
}

/// Whether it is a message or has a member's name. Earlier formats could list no other as missing.
fn may_owe(encoded: &[u8]) -> bool {
    let names_member = |slot: Slot| {
        slot.entry()
            .is_some_and(|it| matches!(it.content, Content::Join { .. } | Content::SetName(_)))
    };
    Slot::message_time(encoded).is_some() || decode(encoded).is_ok_and(names_member)
}

impl View {
    /// See [`crate::Command::Withhold`].
    pub(crate) fn withhold(&mut self, id: TenureId, rows: &[Foretold]) -> Option<Outcome> {
        let is_stopped = matches!(self.groups.get(&id)?.tenure.phase, Phase::Halted(_));
        (is_stopped || id == id.spare()).then_some(())?;
        self.purge_ahead(id, rows)
    }

    /// See [`crate::Command::StripNames`].
    pub(crate) fn strip_names(
        &mut self,
        id: TenureId,
        slots: &[(StreamId, u64)],
    ) -> Option<Outcome> {
        let rules = self.rules();
        let copy = self.group_mut(id).filter(|it| matches!(it.tenure.phase, Phase::Halted(_)))?;
        for (stream, slot) in slots {
            if let Some(stream) =
                copy.streams.get_mut(stream).filter(|it| it.may_owe_name(*slot, rules))
            {
                Arc::make_mut(stream).strip_ahead(*slot);
            }
        }
        self.erasures += 1;
        Some(Outcome::Done)
    }

    /// See [`crate::TargetStep::Purged`].
    pub(crate) fn purge_ahead(&mut self, id: TenureId, rows: &[Foretold]) -> Option<Outcome> {
        let owes_any = self.rules().has(Rule::OwesAnyRanges);
        let streams = &mut self.group_mut(id)?.streams;
        // All are looked up before the first puts the runs out of order. Earlier formats took them one by one.
        for rows in rows.chunks(if owes_any { usize::MAX } else { 1 }) {
            let news = rows.iter().filter_map(|row| {
                let held =
                    streams.get(&row.stream).filter(|it| owes_any || it.room_to_owe(0) > 0)?;
                Some((row, held.news_in_purge(row)?))
            });
            let news = Vec::from_iter(news);
            for (row, new) in &news {
                Arc::make_mut(streams.get_mut(&row.stream)?).withhold_ahead(new, row.purge);
            }
            for (row, _) in news.iter().filter(|_| owes_any) {
                Arc::make_mut(streams.get_mut(&row.stream)?).owed.put_in_order();
            }
        }
        self.erasures += 1;
        Some(Outcome::Done)
    }
}

#[test]
fn ranges_are_merged_except_around_a_name() {
    let edges = BTreeSet::from([4, 5]);
    assert_eq!(merged(vec![11..12, 3..9, 1..3, 4..5, 8..10], &edges), [1..4, 4..5, 5..10, 11..12]);
}
