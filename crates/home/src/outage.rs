//! Finds out why an authority is out of reach: it is down, its group has moved, or only this home
//! is cut off, which a few users can tell.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_machine::TenureId;
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Attestation, Frame, GroupId, Hint, Lookup, PublicKey, Signed, Status};
use guildhall_serving::{Answer, Load};
use guildhall_trunk::Event;
use tokio::time::sleep;

use crate::Home;
use crate::upstream::Upstream;

impl Home {
    /// What to tell all who wait for the `authority` of `group`, if it is out of reach.
    pub fn outage(&self, group: GroupId, authority: PublicKey) -> Option<Status> {
        self.upstreams.get((authority, self.base.place().owner_of(group)))?.outage_for_all()
    }

    /// The word of the authority of `group` that it is overloaded, if that has come lately.
    pub fn overload(&self, group: GroupId) -> Option<guildhall_protocol::Overload> {
        let authority = self.base.directory.known(group)?.chain.current().server;
        if let Some(local) = self.local.as_ref().filter(|_| authority == self.base.server()) {
            return local.overload(group);
        }
        self.upstreams.get((authority, self.base.place().owner_of(group)))?.credit.overload(group)
    }

    /// Whether another server governs `group`, and is not known to be down or overloaded.
    pub fn has_other_way(&self, group: GroupId) -> bool {
        let authority = self.base.directory.known(group).map(|it| it.chain.current().server);
        authority.is_some_and(|it| it != self.base.server() && self.outage(group, it).is_none())
            && self.overload(group).is_none()
    }

    /// The authorities that this replica's users need and that are out of reach.
    pub fn unreached(&self) -> BTreeSet<Hint> {
        let down = self.upstreams.all().into_iter().filter(|it| it.outage().is_some());
        down.map(|upstream| upstream.card().value.hint).collect()
    }

    /// Takes what a user has had an authority sign. One that nobody asked for is ignored.
    pub fn reached(&self, signed: &Signed<Attestation>) -> Answer<Frame> {
        let Attestation { server, nonce } = signed.value;
        let is_asked = |it: &Upstream| it.outage() == Some(Status::Check(signed.value));
        let owners = 0..self.base.place().replicas.len() as u8;
        let mut trunks = owners.filter_map(|owner| self.upstreams.get((server, owner)));
        if let Some(upstream) = trunks.find(|it| is_asked(it)) {
            let _ticket = self.base.serving.admission.admit(vec![Load::Replica])?;
            if signed.claim(server).holds() {
                upstream.report(Event::Reached(nonce));
            }
        }
        Ok(Frame::Done)
    }

    /// Returns once this process knows of a later tenure than `id`, however it has heard.
    pub(crate) async fn until_moved(&self, lookup: &Lookup, id: TenureId) {
        let mut notices = self.base.directory.notices();
        while self.leading_somewhere(lookup, id.number + 1).is_none() {
            let _ = notices.recv().await;
        }
    }

    /// The same, but only if the authority is down. The hints are then asked, ever more rarely.
    pub(crate) async fn until_found(
        self: &Arc<Self>,
        lookup: &Signed<Lookup>,
        id: TenureId,
        upstream: &Upstream,
    ) {
        let mut states = upstream.state.subscribe();
        for round in 1u32.. {
            let _ = states.wait_for(|state| state.outage.is_some()).await;
            if round.is_power_of_two() {
                let _ = Box::pin(self.find(lookup, id.number + 1)).await;
            }
            if self.leading_somewhere(&lookup.value, id.number + 1).is_some() {
                return;
            }
            sleep(STATUS_PERIOD).await;
        }
    }

    /// For as long as a request waits: asks its user to check if the lot falls on them, and tells
    /// them at once if this home is cut off.
    pub(crate) async fn tell_of_outage(
        &self,
        upstream: &Upstream,
        tell: impl Fn(Frame),
    ) -> Infallible {
        let (mut reminders, mut last) = (upstream.reminders.subscribe(), None);
        loop {
            let _ = reminders.changed().await;
            let reminder = reminders.borrow();
            let outage = upstream.outage();
            let is_told = match outage {
                Some(Status::Check(_)) => {
                    reminder.drawn.contains(&reminder.woken.fetch_add(1, Ordering::Relaxed))
                }
                _ => outage == Some(Status::CutOff) && outage != last && !upstream.yields(),
            };
            outage.filter(|_| is_told).map(Frame::Status).into_iter().for_each(&tell);
            last = outage;
        }
    }
}
