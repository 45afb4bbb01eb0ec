//! A reader's place in a channel, which follows from their row in the group.

use super::snapshot::is_included;
use super::{Lie, VerifiedStream, ensure};
use crate::{
    Ask, BelowFloor, Head, Member, Operation, Policy, Profile, StreamSnapshot, Tagged, Tip,
};

/// Whether the channels among `heads`, and what follows that of a read, are those that `ask` is owed.
pub(super) fn has_only_asked_channels(ask: &Ask, heads: &[Head]) -> bool {
    let mut later = heads.iter().skip(1).map(|head| head.stream);
    match &ask.operation {
        Operation::Open(open) => later
            .filter(|stream| stream.is_channel())
            .all(|channel| open.channels.binary_search_by_key(&channel, |it| it.0).is_ok()),
        _ => later.all(|stream| stream == ask.group.stream()),
    }
}

/// The reader's made-up row in the channel that ends at `tip`, given the `group`-wide stream of the same cut.
pub(super) fn row_in_channel(
    group: &VerifiedStream,
    tip: &Tip,
    part: &StreamSnapshot,
) -> Result<Member, Lie> {
    let (row, citation) = (group.stored_member(), tip.roots().citation);
    let policy = tip.stream().channel_policy();
    ensure(group.tip().is_group_wide() && policy == Some(part.settings.policy()), Lie::Settings)?;
    ensure((1..=group.tip().size()).contains(&citation), Lie::Head)?;
    let floor = match part.below_floor.as_deref() {
        None if policy == Some(Policy::SinceJoin) && citation <= row.joined => tip.size(),
        None => 0,
        Some(BelowFloor { commit, roots }) => {
            let is_below = policy == Some(Policy::SinceJoin)
                && roots.digest() == commit.header.state
                && roots.citation <= row.joined
                && commit.header.position < tip.size() - 1
                && is_included(&commit.header.head(), commit, tip);
            ensure(is_below, Lie::Membership)?;
            commit.header.position + 1
        }
    };
    let profile = Profile::default();
    Ok(Member {
        floor,
        joined: floor,
        profile,
        demoted: None,
        naming: None,
        extensions: row.extensions.clone(),
        ..*row
    })
}
