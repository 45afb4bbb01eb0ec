//! An offer to a circle ends when its user is out of the group. The circle's own fold cannot see
//! that, so the row stays there until it expires, and the authority no longer honours it.

use std::sync::Arc;

use guildhall_protocol::limits::OFFER_S;
use guildhall_protocol::{Invite, PublicKey, StreamId, Time};

use crate::Group;

impl Group {
    /// The offer of a place in `circle` that `user` can accept.
    pub fn standing_offer(&self, circle: StreamId, user: &PublicKey, now: Time) -> Option<&Invite> {
        let offer = self.streams.get(&circle)?.state().live_invite(user, now)?;
        let origin = offer.origin.filter(|origin| origin.is_offer)?;
        let has_lapsed = self.tenure.lapsed_offers.contains_key(&(circle, origin.position));
        (offer.was_offered_since(self.member(user)?) && !has_lapsed).then_some(offer)
    }

    /// Called as `user` is removed from the group. Notes the offers that a return at once would not end.
    pub(super) fn lapse_offers(&mut self, user: PublicKey, now: Time) {
        let fresh = |circle| {
            let offer = self.streams.get(&circle)?.state().invites.get(&user)?;
            let row = ((circle, offer.origin?.position), offer.expires);
            (offer.expires >= now.saturating_add(OFFER_S)).then_some(row)
        };
        let fresh = Vec::from_iter(self.circles.offering(user, StreamId::ZERO).filter_map(fresh));
        if !fresh.is_empty() {
            let lapsed = &mut Arc::make_mut(&mut self.tenure).lapsed_offers;
            let unexpired = lapsed.iter().filter(|(_, expires)| **expires >= now);
            *lapsed = unexpired.map(|(offer, expires)| (*offer, *expires)).chain(fresh).collect();
        }
    }
}
