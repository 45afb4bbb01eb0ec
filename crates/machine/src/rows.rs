//! Limits on bans and invites, which are all held in memory. They are the sequencer's and not the
//! fold's, so history that is past them stays valid.

use guildhall_protocol::{Content, Entry, PublicKey, Role, State, StreamId, Time};

use super::Group;

/// Bans in the group-wide stream, and as many invites.
const GROUP_ROWS_MAX: u64 = 1 << 18;
/// Bans in all the circles that one member moderates, and as many invites and offers.
const MEMBER_ROWS_MAX: u64 = 1 << 16;
/// Any circle has room for so many. Or others could use up a member's room, by making them a
/// moderator of a full circle.
const CIRCLE_ROWS_FREE: u64 = 64;

impl Group {
    /// Whether there is room for the row that `entry` would add to `stream`, if any. It counts only
    /// streams whose rows the author can list, or could when they closed them.
    pub(super) fn has_room_for_row(&self, stream: StreamId, entry: &Entry, now: Time) -> bool {
        type Rows = (PublicKey, fn(&State) -> u64, fn(&State, &PublicKey) -> bool);
        let (key, count, has): Rows = match entry.content {
            Content::Ban { user } => {
                (user, |it| it.bans.len(), |it, key| it.bans.get(key).is_some())
            }
            Content::Invite { key, .. } | Content::Offer { user: key } => {
                (key, |it| it.invites.len(), |it, key| it.invites.get(key).is_some())
            }
            _ => return true,
        };
        let state = |id: &StreamId| self.streams.get(id).map(|stream| stream.state());
        let is_moderated = |state: &&State| {
            state.roster.get(&entry.author).is_some_and(|member| member.role >= Role::Moderator)
        };
        // The fold refuses anyone else, alike for hidden and absent circles.
        let Some(own) = state(&stream).filter(is_moderated).filter(|own| !has(own, &key)) else {
            return true;
        };
        if stream == self.id().group.stream() {
            return count(own) < GROUP_ROWS_MAX;
        }
        let circles = self.circles_of(&entry.author);
        let moderated = circles.iter().filter_map(state).filter(is_moderated);
        let closed = self.circles.closed_by(entry.author, now).filter_map(|id| state(&id));
        count(own) < CIRCLE_ROWS_FREE
            || moderated.chain(closed).map(count).sum::<u64>() < MEMBER_ROWS_MAX
    }
}
