//! Resolves names on threads that nothing else uses, since a stranger's hint can make one wait.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use guildhall_host::OpenFiles;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Duration, Instant, timeout_at};

/// How long one way to a server is tried alone: a lookup before the addresses that it last gave,
/// and each address before the next.
pub(crate) const HEAD_START: Duration = Duration::from_millis(250);
const CANDIDATES_MAX: usize = 8;
const REMEMBERED_MAX: usize = 4096;

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
type Answer = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, String>>>;

/// Turns `host:port` into addresses, with one lookup at a time for each name, and a bounded number
/// in all. A lookup cannot be cancelled, so it counts until it ends, even after its callers have gone.
pub struct Resolver {
    lookup: Arc<Lookup>,
    lookups: Arc<Semaphore>,
    names: Arc<Mutex<Names>>,
}

#[derive(Default)]
struct Names {
    /// Each with the time that it began.
    under_way: HashMap<Box<str>, (Instant, Answer)>,
    /// Where names last led. Callers pin a key, so an outdated address can only cost them time.
    remembered: HashMap<Box<str>, Vec<SocketAddr>>,
}

/// A name's addresses.
pub struct Found {
    /// Eight at most.
    pub addresses: Vec<SocketAddr>,
    /// They are from an earlier lookup.
    pub is_stale: bool,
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
            names: Arc::default(),
        }
    }

    /// Where `name` leads, or where it last led if its lookup is slow or fails. A new name takes as
    /// long as the system's resolver does. One of the server's own replicas is never refused a lookup.
    pub async fn find(&self, name: &str, is_replica: bool) -> io::Result<Found> {
        let fresh = |addresses| Found { addresses, is_stale: false };
        if let Ok(literal) = name.parse() {
            return Ok(fresh(vec![literal]));
        }
        let last = self.names.lock().remembered.get(name).cloned();
        let last = last.map(|addresses| Found { addresses, is_stale: true });
        match (self.look_up(name, is_replica), last) {
            (Ok((began, answer)), Some(last)) => {
                let found = timeout_at(began + HEAD_START, answer).await;
                Ok(found.ok().and_then(Result::ok).map_or(last, fresh))
            }
            (Ok((_, answer)), None) => answer.await.map(fresh).map_err(io::Error::other),
            (Err(error), last) => last.ok_or(error),
        }
    }

    /// Joins the lookup of `name`, or begins one.
    fn look_up(&self, name: &str, is_replica: bool) -> io::Result<(Instant, Answer)> {
        let mut names = self.names.lock();
        if let Some(under_way) = names.under_way.get(name) {
            return Ok(under_way.clone());
        }
        let place = (!is_replica).then(|| self.lookups.clone().try_acquire_owned());
        let Ok(place) = place.transpose() else {
            metrics::counter!("guildhall_lookups_refused_total").increment(1);
            return Err(io::Error::other("too many names are being resolved"));
        };
        let (lookup, shared) = (self.lookup.clone(), self.names.clone());
        let (owned, (sender, result)) = (Box::<str>::from(name), oneshot::channel());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let (mut found, mut names) = (lookup(&owned), shared.lock());
            names.under_way.remove(&owned);
            if let Ok(found) = &mut found {
                *found = candidates(found);
                let remembered = &mut names.remembered;
                if is_replica
                    || remembered.len() < REMEMBERED_MAX
                    || remembered.contains_key(&owned)
                {
                    remembered.insert(owned, found.clone());
                }
            }
            drop((names, place));
            drop(sender.send(found));
        })?;
        let answer = result.map(|sent| {
            let found = sent.map_err(io::Error::other).flatten();
            found.map_err(|error| format!("its name does not resolve: {error}"))
        });
        let under_way = (Instant::now(), answer.boxed().shared());
        names.under_way.insert(name.into(), under_way.clone());
        Ok(under_way)
    }
}

/// The addresses to try, with the two families in turn, so that many of one crowd out none of the other (RFC 8305).
fn candidates(found: &[SocketAddr]) -> Vec<SocketAddr> {
    let is_first_family = |it: &SocketAddr| it.is_ipv6() == found[0].is_ipv6();
    let (first, other): (Vec<_>, Vec<_>) = found.iter().copied().partition(is_first_family);
    let turn = |at| first.get(at).into_iter().chain(other.get(at)).copied();
    (0..CANDIDATES_MAX).flat_map(turn).take(CANDIDATES_MAX).collect()
}

#[test]
fn many_addresses_of_one_family_crowd_out_none_of_the_other() {
    let v6 = (1..=9).map(|last| format!("[2001:db8::{last}]:1"));
    let found = Vec::from_iter(v6.chain(["192.0.2.1:1".into()]).map(|it| it.parse().unwrap()));
    let tried = candidates(&found);
    assert_eq!((tried.len(), &tried[..3]), (CANDIDATES_MAX, &[found[0], found[9], found[1]][..]));
    assert_eq!(candidates(&[]), []);
}
