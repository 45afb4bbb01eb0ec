//! Resolves names on threads that nothing else uses, since a stranger's hint can make one wait.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use guildhall_host::OpenFiles;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

const CANDIDATES_MAX: usize = 8;
/// Fellow replicas' names have these to themselves.
const REPLICA_LOOKUPS_MAX: usize = 4;
const REMEMBERED_MAX: usize = 4096;

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Turns `host:port` into addresses, with a bounded number of lookups in progress. A lookup cannot
/// be cancelled, so it counts until it ends, even after its caller has gone.
pub struct Resolver {
    lookup: Arc<Lookup>,
    lookups: Arc<Semaphore>,
    replica_lookups: Arc<Semaphore>,
    /// Where names last led. Used only while no lookup may start, so that slow names do not cut
    /// this server off from those that it knows.
    remembered: Mutex<HashMap<Box<str>, Vec<SocketAddr>>>,
}

impl Resolver {
    /// The system's resolver.
    pub fn system() -> Self {
        let lookup = |name: &str| Ok(name.to_socket_addrs()?.collect());
        Self::new(OpenFiles::of_process().lookups(), lookup)
    }

    /// `lookup` may block.
    pub fn new(
        lookups_max: usize,
        lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            lookup: Arc::new(lookup),
            lookups: Arc::new(Semaphore::new(lookups_max)),
            replica_lookups: Arc::new(Semaphore::new(REPLICA_LOOKUPS_MAX)),
            remembered: Mutex::default(),
        }
    }

    pub(crate) async fn find(&self, name: &str, is_replica: bool) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = name.parse() {
            return Ok(vec![literal]);
        }
        let place = if is_replica {
            self.replica_lookups.clone().acquire_owned().await.ok()
        } else {
            self.lookups.clone().try_acquire_owned().ok()
        };
        let Some(place) = place else {
            metrics::counter!("guildhall_lookups_refused_total").increment(1);
            let remembered = self.remembered.lock().get(name).cloned();
            return remembered.ok_or_else(|| io::Error::other("too many names are being resolved"));
        };
        let (lookup, owned, (sender, result)) =
            (self.lookup.clone(), name.to_owned(), oneshot::channel());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let found = lookup(&owned);
            drop(place);
            drop(sender.send(found));
        })?;
        let mut found = result.await.map_err(io::Error::other)??;
        found.truncate(CANDIDATES_MAX);
        let mut remembered = self.remembered.lock();
        if remembered.len() < REMEMBERED_MAX || remembered.contains_key(name) {
            remembered.insert(name.into(), found.clone());
        }
        Ok(found)
    }
}
