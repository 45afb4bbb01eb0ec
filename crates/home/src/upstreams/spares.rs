//! Spreads a busy group's reads over the home's replicas.
//!
//! One replica has the group's trunk. A read that its sender can fill in itself needs nothing of that
//! replica but its link, so any other can pass it on, by a *spare* trunk that follows no stream. Writes
//! stay with the group's own, whose opening has shown the authority what this home has seen.

use std::sync::Arc;
use std::time::Duration;

use super::Upstreams;
use crate::upstream::Upstream;

/// A read leaves the group's trunk for one that has so many fewer under way. So a quiet home opens no spare.
const MARGIN: usize = 4;
/// A sibling accepts a trunk before its own connection is open, and no read is to wait for that.
const WARM_AFTER: Duration = Duration::from_secs(2);

impl Upstreams {
    /// A spare that would be quicker than `own`. Those that are missing are opened for later reads.
    pub(super) fn spare_for(self: &Arc<Self>, own: &Upstream) -> Option<Arc<Upstream>> {
        let (place, load) = (&self.base.place(), own.under_way());
        // A process that calls the authority itself has no other's link to spare.
        if load < MARGIN || own.trunk().is_some() || !own.is_well() {
            return None;
        }
        let owners =
            (0..place.replicas.len()).filter(|it| place.is_front() || *it == place.replica);
        let card = own.card();
        let open = |owner| self.to(&card, owner);
        let spares = owners.map(|it| it as u8).filter(|it| *it != own.owner).map(open);
        let ready = spares.filter(|it| it.is_well() && it.began.elapsed() >= WARM_AFTER);
        ready.min_by_key(|it| it.under_way()).filter(|it| it.under_way() + MARGIN <= load)
    }
}
