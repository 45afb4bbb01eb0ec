//! Calls to other servers, spread over their replicas.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use guildhall_client::{CROWDED_AFTER, Delay, Link, problem};
use guildhall_host::{Frames, Lane, Route};
use guildhall_protocol::{Hint, Problem, PublicKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Server;

/// A link leaves a replica that fails and does not go back, so links are made afresh this often.
const LINK_AGE: Duration = Duration::from_secs(5);
/// How long a server counts as failing or as crowded after a call that showed it.
const NEWS_AGE: Duration = Duration::from_secs(5);

/// So many calls in each `LINK_AGE` go to one replica, always the same. Each further connection
/// costs two round trips to open, which only a busy caller earns back.
const QUIET_CALLS: usize = 16;

/// Users who were refused and have not come back. With more, all are forgotten.
const REFUSED_MAX: usize = 1 << 16;

/// One link for each of a server's replicas. Once there are many calls, each goes to the link
/// with the fewest under way, so that a leader, which has more to do, gets less.
struct Spread {
    /// Each is cloned for the length of a call.
    links: Vec<Arc<Link>>,
    turn: AtomicUsize,
    made: Instant,
}

impl Spread {
    fn choose(&self, replica: Option<usize>) -> Option<Arc<Link>> {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed).checked_sub(QUIET_CALLS);
        let wanted = self.links.iter().find(|link| Some(link.replica()) == replica);
        let choices = turn.map_or(1, |_| self.links.len());
        let links = self.links.iter().cycle().skip(turn.unwrap_or(0) % choices).take(choices);
        wanted.or(links.min_by_key(|link| Arc::strong_count(link))).cloned()
    }
}

/// The servers of which something was noted within [`NEWS_AGE`].
#[derive(Default)]
struct Lately(Mutex<BTreeMap<PublicKey, Instant>>);

impl Lately {
    fn note(&self, server: PublicKey) {
        let mut noted = self.0.lock();
        if noted.insert(server, Instant::now()).is_none() {
            noted.retain(|_, at| at.elapsed() < NEWS_AGE);
        }
    }

    fn forget(&self, server: PublicKey) {
        self.0.lock().remove(&server);
    }

    fn has(&self, server: PublicKey) -> bool {
        self.0.lock().get(&server).is_some_and(|at| at.elapsed() < NEWS_AGE)
    }
}

pub struct Links {
    spreads: Mutex<BTreeMap<PublicKey, Arc<Spread>>>,
    delay: Arc<Delay>,
    failed: Lately,
    slow: Lately,
    /// By server and user, the replica at which they have a place in line.
    refused: Mutex<HashMap<(PublicKey, PublicKey), usize>>,
}

impl Default for Links {
    fn default() -> Self {
        let (spreads, failed, slow, refused) = Default::default();
        Self { spreads, delay: Arc::new(Delay::of_many()), failed, slow, refused }
    }
}

impl Links {
    pub fn is_failing(&self, server: PublicKey) -> bool {
        self.failed.has(server) && !self.is_crowded(server)
    }

    pub fn is_crowded(&self, server: PublicKey) -> bool {
        self.slow.has(server)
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
        let first = usize::from(self.config.key.public().0[0]) + self.config.replica;
        let links = Link::to_each(hint, &self.host.net, first).into_iter();
        let links =
            links.map(|link| Arc::new(link.sharing(self.home.links.delay.clone()))).collect();
        let spread = Arc::new(Spread { links, turn: AtomicUsize::new(0), made: Instant::now() });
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
        self.call_for(None, hint, route, lane, body, limit).await
    }

    /// As [`Self::call`], for a request that is slow by nature. Nothing is learned from its delay.
    pub(super) async fn call_apart(
        &self,
        hint: &Hint,
        body: Bytes,
        limit: Duration,
    ) -> Result<Bytes, Problem> {
        let link = Link::new(hint, self.host.net.clone(), &*self.host.random);
        let answer = tokio::time::timeout(limit, link.call(Route::Client, Lane::Live, body)).await;
        Ok(answer.ok().and_then(Result::ok).ok_or(Problem::Unavailable)?.0)
    }

    /// As [`Self::call`]. An `opener` who was told to wait goes back to the replica that said so.
    pub(super) async fn call_for(
        &self,
        opener: Option<PublicKey>,
        hint: &Hint,
        route: Route,
        lane: Lane,
        body: Bytes,
        limit: Duration,
    ) -> Result<(Bytes, Frames), Problem> {
        let (refused, opener) = (&self.home.links.refused, opener.map(|user| (hint.server, user)));
        let replica = opener.and_then(|opener| refused.lock().remove(&opener));
        let spread = self.spread(hint);
        let link = match (route, lane) {
            // Follows keep to one connection, so that a tick's batches come in one packet.
            (Route::Server, Lane::Live) => spread.links.first().cloned(),
            _ => spread.choose(replica),
        };
        let link = link.ok_or(Problem::Unavailable)?;
        let began = Instant::now();
        let answer = tokio::time::timeout(limit, link.call(route, lane, body))
            .await
            .ok()
            .and_then(Result::ok);
        if let (Some(opener), Some((frame, _))) = (opener, &answer)
            && matches!(problem(frame), Some(Problem::Busy { .. }))
        {
            let mut refused = refused.lock();
            if refused.len() >= REFUSED_MAX {
                refused.clear();
            }
            refused.insert(opener, link.replica());
        }
        if let Some((frame, _)) = &answer {
            // The answer goes on to the user, who reads it for themselves.
            let _ = self.versions.check_answer(hint.server, frame);
        }
        let Links { failed, slow, .. } = &self.home.links;
        let is_late = if answer.is_some() {
            failed.forget(hint.server);
            began.elapsed() > CROWDED_AFTER
        } else {
            failed.note(hint.server);
            link.has_refused_late(began)
        };
        if lane == Lane::Live && is_late {
            slow.note(hint.server);
        }
        answer.ok_or(Problem::Unavailable)
    }
}
