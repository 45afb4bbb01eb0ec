//! Rules on the raw bytes that were received, since a client may drop what it should not have got.

use rustc_hash::FxHashMap;

use super::{Judge, Subject};
use crate::Rule;
use crate::record::{Disclosure, Fact, Role, Setting};

fn gives_a_right(fact: &Fact) -> bool {
    matches!(
        if let Fact::Keyed(keyed) = fact { &keyed.1 } else { fact },
        Fact::Create { .. }
            | Fact::PassOwnership { .. }
            | Fact::SetRole(_, Role::Moderator)
            | Fact::Set(Setting::RetentionS(Some(_)) | Setting::FullHistory(false))
            | Fact::Set(Setting::Guarded(false))
    )
}

impl Judge<'_> {
    pub(super) fn check_sightings(&mut self) {
        let evidence = self.evidence;
        for sighting in &evidence.record.sightings {
            let subject =
                Subject { user: Some(sighting.reader), group: sighting.group, at: sighting.at };
            let foreign = sighting.circles.iter().find(|circle| {
                let model = evidence.stream(**circle);
                let is_offer =
                    |it: &Fact| matches!(it, Fact::Offer { user, .. } if *user == sighting.reader);
                let slots = model.slots.filter(|_| sighting.are_offers).unwrap_or_default();
                let offered = (model.starting.length..).zip(slots).find(|it| is_offer(&it.1.fact));
                let joined = model.stays(sighting.reader).first().map(|it| it.joined);
                let Some(first) = joined.into_iter().chain(offered.map(|it| it.0)).min() else {
                    return model.slots.is_some();
                };
                model.made_after(first) > Some(sighting.at + evidence.record.skew)
            });
            let problem = format_args!("a response named circle {foreign:?} to an outsider");
            self.check(Rule::Hidden, foreign.is_none(), subject, problem);
        }
    }

    pub(super) fn check_disclosures(&mut self) {
        let evidence = self.evidence;
        if evidence.record.disclosures.is_empty() {
            return;
        }
        let mut places = FxHashMap::default();
        for (stream, model) in (0..).zip(&evidence.streams) {
            let slots = (model.starting.length..).zip(model.slots.unwrap_or_default());
            places.extend(slots.map(|(position, slot)| (slot.entry, (stream, position))));
        }
        for Disclosure { to, users, entries, warrants, at } in &evidence.record.disclosures {
            // The one exception to a floor: what gave a right, if it holds no text.
            let is_exempt = |&&(entry, has_text): &&(u64, bool)| {
                let slot =
                    places.get(&entry).and_then(|&(stream, at)| evidence.stream(stream).slot(at));
                !has_text && slot.is_some_and(|slot| gives_a_right(&slot.fact))
            };
            let others = warrants.iter().filter(|it| !is_exempt(it)).map(|(entry, _)| entry);
            for &(stream, position) in
                entries.iter().chain(others).filter_map(|entry| places.get(entry))
            {
                let (model, group) = (evidence.stream(stream), evidence.context.group_of(stream));
                let mut stays = users.iter().flat_map(|user| model.stays(*user));
                let may = stays.any(|stay| stay.covers(&(position..position + 1)));
                let problem =
                    format_args!("{to} was sent the text at {position} of stream {stream}");
                self.check(Rule::Private, may, Subject { user: None, group, at: *at }, problem);
            }
        }
    }
}
