//! Readies the way to a group's next authority, while the present one still serves.
//!
//! All that piles up during the pause is answered at once, on connections that have only their first
//! window. So there must be enough of them by then, at each replica that will be asked.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use guildhall_host::Expected;
use guildhall_machine::TenureId;
use guildhall_protocol::{Card, GroupId, Signed};
use guildhall_trunk::{Event, LINGER, PackedBatch, Section};
use tokio::time::Instant;

use super::Upstreams;
use crate::upstream::Upstream;
use crate::way::Ways;

/// What a member of a busy group is reckoned to add to a trunk, where there is none yet to measure.
const MEMBER_BYTES_PER_S: u64 = 250;

impl Upstreams {
    /// Takes an authority's notice that it is about to hand a group off, if `section` has one.
    pub(super) fn take_notice(
        self: &Arc<Self>,
        (authority, is_busy): (&Upstream, bool),
        section: &Section<PackedBatch>,
    ) -> Option<()> {
        let (successor, known) =
            (section.successor.as_ref()?, self.base.directory.known(section.group)?);
        let (current, state) = (known.chain.current(), authority.state.borrow().clone());
        if (current.number, current.server) != (section.tenure, state.card.value.hint.server) {
            return None;
        }
        let (tenure, peer) = ((section.group, section.tenure), state.peer.as_deref());
        let spares = peer.filter(|_| is_busy).map(Expected::CallsLike);
        self.prepare(tenure, successor, peer.map(Expected::Like), spares)?;
        // At the switch each sibling leaves its streams before it follows them again.
        self.hubs.get(&section.group).inspect(|hub| self.hold(hub.guard_all(), LINGER));
        self.sibling_trunks.announce(tenure, successor, |it| *it == current.server);
        Some(())
    }

    /// The same for this server's own `tenure`, in which it is the home of so many `members`.
    pub(super) fn take_own_notice(
        self: &Arc<Self>,
        tenure: TenureId,
        successor: &Signed<Card>,
        members: u64,
    ) {
        if successor.value.hint.server != self.base.server() {
            let expected = Expected::BytesPerSecond(members * MEMBER_BYTES_PER_S);
            self.prepare((tenure.group, tenure.number), successor, Some(expected), None);
        }
    }

    /// Opens a trunk to the `successor` of a tenure. The replica that owns it warms the link for the
    /// `trunk`, and those to the `spares`. The card is only the authority's word, so each tenure gets
    /// one at a time.
    fn prepare(
        self: &Arc<Self>,
        tenure: (GroupId, u32),
        successor: &Signed<Card>,
        trunk: Option<Expected>,
        spares: Option<Expected>,
    ) -> Option<()> {
        {
            let mut announced = self.announced.lock();
            announced.retain(|_, at| at.elapsed() < LINGER);
            let Entry::Vacant(entry) = announced.entry(tenure) else { return None };
            entry.insert(Instant::now());
        }
        let owner = self.base.place.owner_of(tenure.0);
        let upstream = successor.is_valid().then(|| self.to(successor, owner))?;
        upstream.report(Event::Wanted);
        let ways = Ways::new(&self.base, successor.clone(), owner);
        if let (0, replicas) = ways.counts() {
            for (peer, expected) in (0..replicas).zip([trunk, spares, spares]) {
                let net = &self.base.serving.host.net;
                expected.inspect(|it| net.warm(ways.authority().0, &ways.address(peer), *it));
            }
            spares.inspect(|_| upstream.report(Event::SparesWanted));
        }
        Some(())
    }
}
