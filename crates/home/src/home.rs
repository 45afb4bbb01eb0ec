//! What a home keeps in memory, beside its replica's logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use guildhall_flow::Quotas;
use guildhall_machine::TenureId;
use guildhall_protocol::{Ask, Hash, PublicKey, Signed, Submit, Wanted};
use guildhall_replica::{Answer, Replica};
use parking_lot::Mutex;

use crate::upstreams::Upstreams;

/// The authority in the home's own process, to which it needs no trunk.
pub trait LocalAuthority: Send + Sync + 'static {
    /// Has the tenure `id` answer an ask that names this home.
    fn ask(&self, id: TenureId, ask: Signed<Ask>, wanted: Wanted) -> BoxFuture<'static, Answer>;
    /// Has the tenure `id` commit entries.
    fn submit(&self, id: TenureId, submit: Submit, wanted: Wanted) -> BoxFuture<'static, Answer>;
}

/// Ends when a hint has answered, and is cancelled when it has had its time.
pub(crate) type Asking = Shared<oneshot::Receiver<()>>;

/// One replica, as the home of its server's users.
pub struct Home {
    pub(crate) replica: Arc<Replica>,
    pub(crate) local: Box<dyn LocalAuthority>,
    /// Hints that are being asked for a chain, or just were, by the hash of the question.
    pub(crate) asking: Mutex<BTreeMap<Hash, Asking>>,
    /// The addresses that those questions may be calling, by the user who asked first.
    pub(crate) dials: Quotas<PublicKey>,
    /// How many groups each user has been the first to look up here, since the start.
    pub(crate) introduced: Mutex<BTreeMap<PublicKey, u32>>,
    pub(crate) upstreams: Arc<Upstreams>,
}

/// Inquiries may call half of the addresses that a replica can at once, so that trunks have the rest.
/// Each of the replicas can pass its own to the same one. A user has an eighth.
fn dials(replica: &Replica) -> Quotas<PublicKey> {
    let places = (replica.host.net.links_max() / 2 / replica.config.replicas.len()).max(16);
    Quotas::new(places, places / 8)
}

impl Home {
    /// Its tasks end with the replica.
    pub fn start(replica: Arc<Replica>, local: impl LocalAuthority) -> Arc<Self> {
        let (upstreams, local) = (Upstreams::new(replica.clone()), Box::new(local));
        let (asking, introduced) = Default::default();
        let dials = dials(&replica);
        let home = Arc::new(Self { replica, local, asking, dials, introduced, upstreams });
        home.replica.spawn(home.upstreams.clone().sweep());
        home
    }

    /// Sends every reader, and the replicas that share a trunk, to another replica.
    pub fn close_all(&self) {
        self.upstreams.sibling_trunks.close_all();
        self.upstreams.end_all();
    }
}
