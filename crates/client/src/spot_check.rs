//! Tests a tail against heads that the authority signs for this reader alone, now.
//!
//! A tail's frames are signed for everyone, so they cannot show that a relay is holding some back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, select_all};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Head, Operation, StreamId};
use tokio::time::{Instant, Sleep, sleep};

use crate::Group;
use crate::query::Query;
use crate::question::Routing;
use crate::search::is_home;

/// How long a tail has to bring what a spot check showed. Time in which the application is not
/// reading does not count.
const GRACE: Duration = Duration::from_secs(10);
/// The first spot check, and one in so many after it, also ask a second source for the chain.
const CHECKS_PER_SECOND_SOURCE: u32 = 40;

fn heads_query() -> Query<Vec<Head>> {
    Query::new(Operation::Heads, Routing::Live, |verifier, ask, signed| {
        verifier.heads(ask, signed).map(|_| signed.value.heads.clone())
    })
}

/// What the authority said, and what the reader had verified before it was asked.
pub(crate) struct Shown {
    heads: Vec<Head>,
    before: Vec<Head>,
    asked_at: Instant,
}

/// The spot checks of one session. They keep to their times, however long a server holds one up.
pub(crate) struct SpotChecks {
    made: u32,
    /// When the last one began, and how long after that the next is due.
    planned: (Instant, Duration),
    is_hastened: bool,
    /// The oldest, which is left the time to go around a home, and the newest.
    under_way: Vec<BoxFuture<'static, Option<Shown>>>,
    /// What the tail has yet to bring, and by when.
    owed: Option<(Vec<Head>, Instant)>,
    /// When the last snapshot came. A check from before it may list other streams than the tail has.
    settled_at: Instant,
}

impl SpotChecks {
    pub fn new(group: &Group) -> Self {
        let (made, is_hastened, under_way, owed) = Default::default();
        let (planned, settled_at) = (Self::plan(group), Instant::now());
        Self { made, planned, is_hastened, under_way, owed, settled_at }
    }

    /// Makes the next one at once.
    pub fn hasten(&mut self) {
        self.is_hastened = true;
    }

    fn plan(group: &Group) -> (Instant, Duration) {
        let least = group.client().options().spot_check_after;
        (Instant::now(), least.saturating_add(group.client().jitter(least)))
    }

    /// Returns when it is time to begin one. Each is given a moment before another joins it.
    fn until_due(&self) -> Sleep {
        let (began, wait) = self.planned;
        let wait = if self.under_way.is_empty() { wait } else { wait.max(STATUS_PERIOD) };
        sleep(wait.saturating_sub(began.elapsed()))
    }

    fn begin(&mut self, group: &Group) {
        if self.made.is_multiple_of(CHECKS_PER_SECOND_SOURCE) {
            tokio::spawn(group.clone().ask_second_source());
        }
        (self.made, self.planned, self.is_hastened) = (self.made + 1, Self::plan(group), false);
        let before = group.knowledge().heads.proven.values().map(|it| it.head).collect();
        let (group, asked_at) = (group.clone(), Instant::now());
        self.under_way.truncate(1);
        self.under_way.push(Box::pin(async move {
            let heads = group.exchange(&mut heads_query()).await.ok()?;
            Some(Shown { heads, before, asked_at })
        }));
    }

    /// Waits for the next one to end. Returns `false` if the authority went back on a head that
    /// was verified before, which a new snapshot will make the most of. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> bool {
        if self.is_hastened {
            self.begin(group);
        }
        let (shown, index) = loop {
            let (due, is_any) = (self.until_due(), !self.under_way.is_empty());
            let ended = async { select_all(&mut self.under_way).await };
            tokio::select! {
                biased;
                (shown, index, _) = ended, if is_any => break (shown, index),
                () = due => {}
            }
            self.begin(group);
        };
        drop(self.under_way.remove(index));
        let Some(Shown { heads, before, asked_at }) = shown else { return true };
        let contradicts = |head: &Head| {
            let old = before.binary_search_by_key(&head.stream, |old| old.stream);
            old.is_ok_and(|at| head.position <= before[at].position && *head != before[at])
        };
        let is_consistent = !heads.iter().any(contradicts);
        // What an earlier check showed stays due when it was.
        if asked_at >= self.settled_at {
            self.owed.get_or_insert((heads, Instant::now() + GRACE));
        }
        is_consistent
    }

    /// Notes that the application was not reading for `away`.
    pub fn excuse(&mut self, away: Duration) {
        self.owed.iter_mut().for_each(|(_, due)| *due += away);
    }

    /// A new snapshot has overtaken what was owed.
    pub fn settle(&mut self) {
        (self.owed, self.settled_at) = (None, Instant::now());
    }

    /// If the tail still owes anything, until when. It is `following` some streams up to some
    /// heads, and began with the streams that it `had`.
    pub fn behind(
        &mut self,
        following: impl ExactSizeIterator<Item = Head>,
        had: impl Fn(StreamId) -> bool,
    ) -> Option<Instant> {
        let (owed, due) = self.owed.as_ref()?;
        let reached = BTreeMap::from_iter(following.map(|it| (it.stream, it.position)));
        // A stream that the tail had and no longer follows has ended with the reader's removal.
        let is_met = |head: &Head| {
            reached.get(&head.stream).map_or(had(head.stream), |at| *at >= head.position)
        };
        let still_in = owed.iter().filter(|head| reached.contains_key(&head.stream)).count();
        if still_in < reached.len() || !owed.iter().all(is_met) {
            return Some(*due);
        }
        self.owed = None;
        None
    }
}

impl Group {
    /// Asks one server other than the user's home for the chain. The server that answers the user
    /// may be a former authority, which would never tell of its successor. A session does this by
    /// itself. Run it beside other calls, which then move on to any later tenure that it finds.
    pub async fn ask_second_source(self) {
        let client = self.client();
        let mut links =
            Vec::from_iter(self.knowledge().directory.sources().map(|it| client.link(it)));
        links.retain(|link| !is_home(&self, link));
        // The authority is spared if another source is known.
        let authority = self.chain().map(|chain| chain.current().server);
        if links.iter().any(|link| Some(link.server()) != authority) {
            links.retain(|link| Some(link.server()) != authority);
        }
        let Some(link) = links.get(client.random().below(links.len() as u64) as usize) else {
            return;
        };
        if let Ok(Ok(part)) = tokio::time::timeout(GRACE, self.ask_chain(link)).await {
            let _ = self.learn(&part, link);
        }
    }
}
