//! What a target that has promised must take after the release, and so all that a source may leave
//! until then. Both sides measure it here, so they cannot disagree.

use guildhall_copy::{CHUNK_BYTES, Part, weight};
use guildhall_machine::{Group, Refused, footprint};
use guildhall_protocol::Time;

/// It crosses in one request, which lands whole or not at all, so its room is charged once. A source
/// leaves less, because what it sends again may be cut a little otherwise.
pub const TAKEN_BYTES_MAX: usize = CHUNK_BYTES;
pub const LEFT_BYTES_MAX: usize = CHUNK_BYTES / 4 * 3;
/// With more, the seals would need several requests, and their own work outweighs a round trip.
pub const STREAMS_MAX: usize = 1024;
/// In a rush there is always one that the target has not confirmed.
const REFUSALS_MAX: usize = 256;

/// The refusals that ride with the remainder of a frozen `group`. They follow from the group alone, so
/// whoever sends it again after the release knows them.
pub fn refusals(group: &Group) -> Vec<Refused> {
    let rows = group.tenure.refusals.rows().iter().rev().take(REFUSALS_MAX);
    rows.map(|(&(deadline, entry), &(refusal, account))| Refused {
        deadline,
        entry,
        refusal,
        account,
    })
    .collect()
}

fn growth(parts: &[Part]) -> u64 {
    parts.iter().map(|(run, _)| footprint::of_run(run)).sum()
}

/// Whether a promise covers a request with these parts, however full the target is.
pub fn is_covered(parts: &[Part], refusals: &[Refused]) -> bool {
    refusals.len() <= REFUSALS_MAX
        && weight(parts) <= TAKEN_BYTES_MAX
        && growth(parts) <= footprint::REMAINDER_BYTES
}

/// Whether `group` may be released with no word from its target, which is known to hold `confirmed`
/// and takes commits up to `time_limit`. `parts` are all that lies between the two.
pub fn may_be_left(parts: &[Part], [confirmed, group]: [&Group; 2], time_limit: Time) -> bool {
    let mut slots = parts.iter().flat_map(|(run, _)| run.slots.iter());
    let refusals = refusals(group);
    group.streams.len() <= STREAMS_MAX
        && weight(parts) <= LEFT_BYTES_MAX
        && is_covered(parts, &refusals)
        && slots.all(|slot| slot.is_ok_and(|slot| slot.time() <= time_limit))
        && group.tenure.refusals.since(&confirmed.tenure.refusals).all(|it| refusals.contains(&it))
}
