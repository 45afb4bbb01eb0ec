//! The server as its users' home: an untrusted directory, proxy and relay.

mod accounts;
mod cache;
mod caller;
mod directory;
mod proxy;
mod siblings;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_home::{Replicas, Upstreams};
use guildhall_host::Host;
use guildhall_protocol::{GroupId, Hash, PublicKey};
use guildhall_tail::{Fanout, Trunks};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

pub use cache::thin;
pub use caller::OwnAsk;

use crate::machine::Known;
use crate::{Config, Server};

pub struct Home {
    /// Chains that were just learned, and are still on their way into the log.
    learning: RwLock<BTreeMap<GroupId, Arc<Known>>>,
    /// Hints that are being asked for a chain, or just were, by the hash of the question.
    asking: Mutex<BTreeMap<Hash, directory::Asking>>,
    /// How many groups each user has been the first to look up here, since the start.
    introduced: Mutex<BTreeMap<PublicKey, u32>>,
    pub cache: cache::Cache,
    pub upstreams: Arc<Upstreams>,
    /// Those that the server's other replicas have opened to this one.
    pub sibling_trunks: Trunks,
}

impl Home {
    pub fn new(
        server: Weak<Server>,
        host: &Host,
        config: &Config,
        fanout: Arc<Fanout>,
        stop: CancellationToken,
    ) -> Self {
        let (addresses, index) = (config.replicas.clone(), config.replica);
        let own = Replicas { server: config.key.public(), addresses, index };
        let upstreams = Upstreams::new(host, own, directory::Filed(server), fanout, stop);
        let (learning, asking, introduced, cache, sibling_trunks) = Default::default();
        Self { learning, asking, introduced, cache, upstreams, sibling_trunks }
    }
}
