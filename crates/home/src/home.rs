//! What a home keeps in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use guildhall_flow::Scheduler;
use guildhall_machine::TenureId;
use guildhall_protocol::{Ask, GroupId, Hash, PublicKey, Signed, Statement, Submit, Wanted};
use guildhall_serving::{Answer, Serving};
use guildhall_tail::NextHub;
use parking_lot::Mutex;

use crate::base::Base;
use crate::checks::Checks;
use crate::trunk_shares::TrunkShares;
use crate::upstreams::Upstreams;
use crate::{Directory, Place};

/// The authority in the home's own process, to which it needs no trunk.
pub trait LocalAuthority: Send + Sync + 'static {
    /// Has the tenure `id` answer an ask that names this home. A tail goes on in `next_hub` after a handoff.
    fn ask(
        &self,
        id: TenureId,
        ask: (Signed<Ask>, Wanted),
        next_hub: NextHub,
    ) -> BoxFuture<'static, Answer>;
    /// Its word that `group` is overloaded, if it has given one lately.
    fn overload(&self, group: GroupId) -> Option<guildhall_protocol::Overload>;

    /// Has the tenure `id` commit entries.
    fn submit(&self, id: TenureId, submit: Submit, wanted: Wanted) -> BoxFuture<'static, Answer>;
}

/// Whether a hint has answered in its time. It is cancelled if the sibling that was to ask is silent.
pub(crate) type Asking = Shared<oneshot::Receiver<bool>>;

/// One replica or front, as the home of its server's users.
pub struct Home {
    pub(crate) base: Arc<Base>,
    /// A front has none.
    pub(crate) local: Option<Box<dyn LocalAuthority>>,
    /// Hints that are being asked for a chain, or just were, by the hash of the question.
    pub(crate) asking: Mutex<BTreeMap<Hash, Asking>>,
    /// The addresses that those questions may be calling, by the user who asked first.
    pub(crate) dials: Scheduler<PublicKey>,
    /// The same, for siblings, who all count as one.
    pub(crate) sibling_dials: Scheduler<PublicKey>,
    /// How many groups each user has been the first to look up here, since the start.
    pub(crate) introduced: Mutex<BTreeMap<PublicKey, u32>>,
    pub(crate) checks: Arc<Checks>,
    pub(crate) trunk_shares: TrunkShares,
    pub(crate) upstreams: Arc<Upstreams>,
}

/// Inquiries may call half of the addresses that a replica can at once, so that trunks have the rest.
/// Its own users have a third of those, and each of them an eighth of that. The rest is for what the
/// home's other processes pass to it, however many they are.
fn dials(base: &Base) -> (Scheduler<PublicKey>, Scheduler<PublicKey>) {
    let third = (base.serving.host.net.links_max() / 6).max(16);
    (Scheduler::with_quota(third, third / 8), Scheduler::with_quota(2 * third, 2 * third))
}

impl Home {
    /// Its tasks end with those of `serving`.
    pub fn start(
        serving: Arc<Serving>,
        place: Place,
        directory: impl Directory,
        local: Option<Box<dyn LocalAuthority>>,
    ) -> Arc<Self> {
        let place = Arc::new(place).into();
        let base = Arc::new(Base { serving, place, directory: Box::new(directory) });
        let upstreams = Upstreams::start(base.clone());
        let trunk_shares = TrunkShares::new(base.clone(), upstreams.clone());
        let checks = Checks::new(base.serving.clone());
        let (asking, introduced) = Default::default();
        let (dials, sibling_dials) = dials(&base);
        Arc::new(Self {
            dials,
            sibling_dials,
            base,
            local,
            asking,
            introduced,
            checks,
            trunk_shares,
            upstreams,
        })
    }

    /// Spreads its trunks anew, if the server's replicas have changed. Readers notice nothing.
    pub fn move_to(&self, place: Place) {
        let place = Arc::new(place);
        if std::mem::replace(&mut *self.base.place.write(), place.clone()) != place {
            self.upstreams.rank_anew();
        }
    }

    /// The furthest group-wide head that this process passed on a few seconds ago, while it follows `group`.
    pub fn relayed(&self, group: GroupId) -> Option<Signed<Statement>> {
        self.upstreams.relayed(group)
    }

    /// Where the commits of a group that another server governs arrive.
    pub fn hub(&self, group: GroupId) -> Arc<guildhall_tail::Hub> {
        self.upstreams.hub(group)
    }

    /// Sends every reader, and the replicas that share a trunk, to another replica.
    pub fn close_all(&self) {
        self.upstreams.sibling_trunks.close_all();
        self.upstreams.end_all();
    }
}
