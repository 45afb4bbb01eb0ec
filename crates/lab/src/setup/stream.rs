//! Writes one stream's starting history through the product's fold.

use anyhow::Context;
use guildhall_protocol::{Content, Entry, Head, Time, Tip};
use guildhall_server::seed::GroupSeed;

use super::entries::{Entries, Use};
use super::{Origin, Seeded};
use crate::plan::{pair, sequence};
use crate::record::digest;

pub(super) fn write(entries: Entries, group: &GroupSeed) -> anyhow::Result<Seeded> {
    let (mut seed, mut ids) = (group.stream(entries.id, entries.first_tenure()), Vec::new());
    entries.each(Use::Commit, |entry, time| {
        let position = seed.tip().size();
        let entry = entry.map_or_else(|| seal(&entries, seed.tip(), time), |(_, entry)| entry);
        seed.commit(entry, time).with_context(|| format!("position {position}"))?;
        let is_kept = entries.outline.id_will_be_known(position);
        ids.extend(is_kept.then(|| digest(&seed.tip().previous().0)));
        Ok(())
    })?;
    let (id, tip) = (entries.id, seed.tip());
    let head = Some(Head { stream: id, position: tip.size() - 1, id: tip.previous() });
    seed.finish()?;
    Ok(Seeded { id, head, outline: entries.outline, ids })
}

fn seal(entries: &Entries, tip: &Tip, time: Time) -> Entry {
    let Origin { plan, keys, .. } = entries.origin;
    let group = plan.stream(entries.stream).group;
    let server = keys.servers[plan.group(group).tenures[tip.tenure() as usize + 1]].public();
    let seal = Content::Seal { position: tip.size(), previous: tip.previous(), server };
    let random = &mut sequence(plan.seed, "seal", pair(entries.stream, tip.tenure()));
    entries.sign(random, &keys.tenure(group, tip.tenure()), time, seal)
}
