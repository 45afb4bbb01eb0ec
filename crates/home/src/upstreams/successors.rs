//! Readies the way to a group's next authority, while the present one still serves.
//!
//! All that piles up during the pause is answered at once, on connections that have only their first
//! window. So there must be enough of them by then, at each replica that will be asked.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Expected, Lane};
use guildhall_machine::TenureId;
use guildhall_protocol::{Card, GroupId, Signed};
use guildhall_tail::Hub;
use guildhall_trunk::{Event, LINGER, PackedBatch, Section};
use tokio::time::Instant;

use super::Upstreams;
use crate::upstream::Upstream;
use crate::way::Ways;

/// What a member of a busy group is reckoned to add to a trunk, where there is none yet to measure.
const MEMBER_BYTES_PER_S: u64 = 250;

/// The homes' turns to restate their readers are spread over so long for each of the group's members,
const SPREAD_PER_MEMBER: Duration = Duration::from_micros(1);
/// and at most over this, which is well within what the authority's feeds keep.
const SPREAD_MAX: Duration = Duration::from_secs(2);

impl Upstreams {
    /// How long this home leaves the next tenure to requests, before it states the readers of `hub`.
    ///
    /// Each reader costs the authority a grant, and each stream an opening and a seal. If all homes
    /// asked at once those would fill its link, just when the joins that waited are answered. A
    /// home's processes all draw the same turn.
    pub(super) fn wait_to_restate(&self, group: GroupId, hub: &Hub) -> Duration {
        let feed = hub.feed(group.stream());
        let members = feed.and_then(|feed| Some(feed.tip.lock().as_ref()?.roots().members));
        turn(members.unwrap_or(0), self.base.server().0[4] ^ group.0[4])
    }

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
            let rate = members * MEMBER_BYTES_PER_S;
            let (trunk, spares) =
                (Expected::BytesPerSecond(rate), Expected::Requests(Lane::Live, rate));
            self.prepare((tenure.group, tenure.number), successor, Some(trunk), Some(spares));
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
        let owner = self.base.place().owner_of(tenure.0);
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

/// In whole milliseconds, so a small group waits for no clock.
fn turn(members: u64, drawn: u8) -> Duration {
    let spread = SPREAD_PER_MEMBER * u32::try_from(members).unwrap_or(u32::MAX);
    Duration::from_millis((spread.min(SPREAD_MAX) * drawn.into() / 256).as_millis() as u64)
}

#[test]
fn turns_spread_with_the_group_and_no_count_of_members_holds_a_home_for_long() {
    let turns = |members| [0, 128, 255].map(|drawn| turn(members, drawn).as_millis());
    assert_eq!([1000, 1_000_000, u64::MAX].map(turns), [[0; 3], [0, 500, 996], [0, 1000, 1992]]);
}
