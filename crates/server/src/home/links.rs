//! Calls to other servers, spread over their replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use guildhall_client::Link;
use guildhall_host::{Frames, Lane, Random, Route};
use guildhall_protocol::{Hint, Problem, PublicKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Server;

/// A link leaves a replica that fails and does not go back, so links are made afresh this often.
const LINK_AGE: Duration = Duration::from_secs(5);
/// How long a server that could not be reached counts as failing.
const FAILURE_AGE: Duration = Duration::from_secs(5);

/// One link for each of a server's replicas, used in turn.
struct Spread {
    links: Vec<Link>,
    turn: AtomicUsize,
    made: Instant,
}

/// Makes a link start at a chosen replica.
struct Fixed(u64);

impl Random for Fixed {
    fn fill(&self, bytes: &mut [u8]) {
        bytes.iter_mut().zip(self.0.to_le_bytes()).for_each(|(byte, value)| *byte = value);
    }
}

#[derive(Default)]
pub struct Links {
    spreads: Mutex<BTreeMap<PublicKey, Arc<Spread>>>,
    failures: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl Links {
    pub fn is_failing(&self, server: PublicKey) -> bool {
        self.failures.lock().get(&server).is_some_and(|failed| failed.elapsed() < FAILURE_AGE)
    }
}

impl Server {
    fn spread(&self, hint: &Hint) -> Arc<Spread> {
        let mut spreads = self.home.links.spreads.lock();
        let is_fresh = |spread: &Arc<Spread>| spread.made.elapsed() < LINK_AGE;
        if let Some(spread) = spreads
            .get(&hint.server)
            .filter(|spread| is_fresh(spread) && spread.links[0].is_to(hint))
        {
            return spread.clone();
        }
        spreads.retain(|_, spread| is_fresh(spread));
        let link = |replica| Link::new(hint, self.host.net.clone(), &Fixed(replica));
        let links = (0..hint.addresses.len().max(1) as u64).map(link).collect();
        let turn = AtomicUsize::new(self.host.random.below(64) as usize);
        let spread = Arc::new(Spread { links, turn, made: Instant::now() });
        spreads.insert(hint.server, spread.clone());
        spread
    }

    /// Sends `body` to any replica of a server. Returns the first frame and the rest.
    pub(crate) async fn call(
        &self,
        hint: &Hint,
        route: Route,
        lane: Lane,
        body: Bytes,
        limit: Duration,
    ) -> Result<(Bytes, Frames), Problem> {
        let spread = self.spread(hint);
        let link = &spread.links[spread.turn.fetch_add(1, Ordering::Relaxed) % spread.links.len()];
        let answer = tokio::time::timeout(limit, link.call(route, lane, body))
            .await
            .ok()
            .and_then(Result::ok);
        let mut failures = self.home.links.failures.lock();
        if answer.is_some() {
            failures.remove(&hint.server);
        } else {
            failures.retain(|_, failed| failed.elapsed() < FAILURE_AGE);
            failures.insert(hint.server, Instant::now());
        }
        answer.ok_or(Problem::Unavailable)
    }
}
