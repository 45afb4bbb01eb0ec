//! An offer to a circle ends when its user is out of the group. The circle's own fold cannot see
//! that, so the row stays there until it expires, and the authority no longer honours it.
//!
//! The commits' times show it: nobody returns in the second of their removal, so such an offer is
//! older than its user's stay. That holds whether or not they had one, which the group must not learn.

use std::sync::Arc;

use guildhall_protocol::{Addressed, Invite, PublicKey, StreamId, Time};

use crate::{Group, Write};

impl Group {
    /// The offer of a place in `circle` that `user` can accept.
    pub fn standing_offer(&self, circle: StreamId, user: &PublicKey, now: Time) -> Option<Invite> {
        let offer = self.streams.get(&circle)?.state().live_invite(user, now)?;
        (offer.is_offer() && offer.was_offered_since(&self.member(user)?)).then_some(offer)
    }

    /// Whether `writes` must wait for the next second, since one would bring back a user who has
    /// been removed in this one.
    pub fn is_too_soon(&self, writes: &[Write], now: Time) -> bool {
        let departed = &self.tenure.departed;
        let returns = |Write { addressed: Addressed { stream, entry }, .. }: &Write| {
            *stream == self.id().group.stream()
                && entry.admits().is_some_and(|user| departed.contains_key(&user))
        };
        departed.get_min().is_some_and(|(_, time)| *time >= now) && writes.iter().any(returns)
    }

    /// Called as `user` is removed from the group.
    pub(super) fn note_departure(&mut self, user: PublicKey, now: Time) {
        self.forget_departures(now);
        Arc::make_mut(&mut self.tenure).departed.insert(user, now);
    }

    pub(super) fn forget_departures(&mut self, now: Time) {
        if self.tenure.departed.get_min().is_some_and(|(_, time)| *time < now) {
            Arc::make_mut(&mut self.tenure).departed.clear();
        }
    }
}
