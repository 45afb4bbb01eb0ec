//! One authority, as a home's requests see it. This is the one layer that retries them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use guildhall_flow::{CALL_LIMIT, Turns};
use guildhall_host::Net;
use guildhall_protocol::{Card, Frame, GroupId, Problem, PublicKey, Signed};
use guildhall_replica::Config;
use guildhall_trunk::{Change, Class, Failover, Up};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::way::Way;

/// Requests under way on one trunk: 6,000 a second over a path of 80 ms.
const LIVE_WINDOW: usize = 512;
const HISTORY_WINDOW: usize = 128;
/// Requests that wait for a place in one window, and those of one user.
const WAITING_MAX: usize = 1 << 15;
const WAITING_PER_USER_MAX: usize = 1024;
/// How often one request is sent on the trunk: once, and once more if the trunk moves.
const SENDS_MAX: u32 = 2;

/// See the module. Its trunk stays open for as long as anyone holds it, and a little longer.
pub struct Upstream {
    pub(crate) net: Arc<dyn Net>,
    pub(crate) state: Mutex<State>,
    /// Tells the trunk's task to look at `state` again.
    pub(crate) stirred: Notify,
    pub(crate) outlook: watch::Sender<Outlook>,
    live: Turns<PublicKey>,
    history: Turns<PublicKey>,
}

pub(crate) struct State {
    pub card: Signed<Card>,
    /// Replaced when the card names other addresses.
    pub ways: Arc<[Way]>,
    pub failover: Failover,
    /// Changes for the open trunk. `None` while there is none, since the next is told everything.
    pub outbox: Option<VecDeque<(GroupId, u32, Change)>>,
    pub used: Instant,
}

/// What requests need to know of the trunk.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Outlook {
    /// Where they go. While there is none they wait.
    pub way: Option<Way>,
    /// How many trunks have been opened, and how many times one has been shown to work.
    pub opened: u64,
    pub proofs: u64,
    pub is_down: bool,
    /// The answer of a server that speaks another version, which no waiting will change.
    pub refusal: Option<Bytes>,
}

/// Counts a request as waiting for its answer until it is dropped.
struct Pending<'a>(&'a Upstream, bool);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let is_answered = self.1;
        self.0.update(|failover, now| {
            failover.finished();
            if is_answered {
                failover.answered(now);
            }
        });
    }
}

impl Upstream {
    pub(crate) fn new(net: Arc<dyn Net>, own: &Config, card: Signed<Card>) -> Self {
        let (ways, used): (Arc<[Way]>, _) = (Way::all(own, &card).into(), Instant::now());
        let failover = Failover::new(ways.len(), used.into_std());
        Self {
            net,
            state: Mutex::new(State { card, ways, failover, outbox: None, used }),
            stirred: Notify::new(),
            outlook: watch::Sender::default(),
            live: Turns::new(LIVE_WINDOW, WAITING_MAX, WAITING_PER_USER_MAX),
            history: Turns::new(HISTORY_WINDOW, WAITING_MAX, WAITING_PER_USER_MAX),
        }
    }

    /// The authority's newest card.
    pub fn card(&self) -> Signed<Card> {
        self.state.lock().card.clone()
    }

    /// Takes a verified card of the authority, if it is newer.
    pub(crate) fn offer_card(&self, own: &Config, card: &Signed<Card>) {
        let mut state = self.state.lock();
        if card.value.serial > state.card.value.serial {
            if card.value.hint != state.card.value.hint {
                state.ways = Way::all(own, card).into();
                self.stirred.notify_one();
            }
            state.card = card.clone();
        }
    }

    /// Whether the authority is out of reach.
    pub fn is_down(&self) -> bool {
        self.outlook.borrow().is_down
    }

    /// Returns once it is.
    pub async fn until_down(&self) {
        self.outlook_when(|now| now.is_down).await;
    }

    /// Whether it is out of reach, now and at each change. Holds the trunk open.
    pub fn downs(self: Arc<Self>) -> BoxStream<'static, bool> {
        let next = async |(upstream, last): (Arc<Self>, Option<bool>)| {
            let is_down = upstream.outlook_when(|now| Some(now.is_down) != last).await.is_down;
            Some((is_down, (upstream, Some(is_down))))
        };
        stream::unfold((self, None), next).boxed()
    }

    pub(crate) fn queue(&self, group: GroupId, tenure: u32, change: Change) {
        if let Some(outbox) = &mut self.state.lock().outbox {
            outbox.push_back((group, tenure, change));
            self.stirred.notify_one();
        }
    }

    /// Tells the failover of an event, and wakes the trunk's task if that brings its work forward.
    fn update(&self, event: impl FnOnce(&mut Failover, std::time::Instant)) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let before = (state.failover.due(), state.failover.target());
        event(&mut state.failover, now.into_std());
        state.used = now;
        if state.failover.due() < before.0 || state.failover.target() != before.1 {
            self.stirred.notify_one();
        }
    }

    async fn outlook_when(&self, is_fit: impl Fn(&Outlook) -> bool) -> Outlook {
        let mut outlooks = self.outlook.subscribe();
        outlooks.wait_for(|outlook| is_fit(outlook)).await.expect("the sender is here").clone()
    }

    /// The authority's answer to `up`. It waits through an outage of any length, so the caller
    /// gives up by dropping it.
    pub async fn call(&self, class: Class, up: &Up) -> Result<Bytes, Problem> {
        let busy = Problem::Busy { retry_after_ms: 1000 };
        let _turn = match class {
            Class::Live(user) => Some(self.live.take(user).await.ok_or(busy)?),
            Class::History(user) => Some(self.history.take(user).await.ok_or(busy)?),
            Class::Control => None,
        };
        for _ in 0..SENDS_MAX {
            let is_refused = |now: &Outlook| now.is_down && now.refusal.is_some();
            let sent = self.outlook_when(|now| now.way.is_some() || is_refused(now)).await;
            let Some(way) = &sent.way else { return sent.refusal.ok_or(Problem::Unavailable) };
            self.update(Failover::sent);
            let mut pending = Pending(self, false);
            let answer = tokio::select! {
                biased;
                answer = self.ask(way, class, up) => answer,
                _ = self.outlook_when(|now| now.way.as_ref().is_some_and(|now| now != way)) => continue,
            };
            if let Some(answer) = answer {
                pending.1 = true;
                return Ok(answer);
            }
            drop(pending);
            // Either the trunk has failed, which is found out once for all requests, or this one
            // request needs another replica.
            let proofs = self.outlook.borrow().proofs;
            self.update(Failover::doubt);
            let proven = self.outlook_when(|now| now.way.is_some() && now.proofs > proofs).await;
            if proven.opened == sent.opened {
                return self.ask_others(way, class, up).await.ok_or(Problem::Unavailable);
            }
        }
        Err(Problem::Unavailable)
    }

    /// `None` if the replica could not answer.
    async fn ask(&self, way: &Way, class: Class, up: &Up) -> Option<Bytes> {
        let (frame, _) = way.call(&*self.net, class, up).await.ok()?;
        (Frame::problem(&frame) != Some(Problem::Unavailable)).then_some(frame)
    }

    /// Asks the replica after `refused`, which works but may, say, have a damaged block.
    async fn ask_others(&self, refused: &Way, class: Class, up: &Up) -> Option<Bytes> {
        let ways = self.state.lock().ways.clone();
        let mut others = ways.iter().filter(|way| way.is_direct() && *way != refused);
        let other = others.next().filter(|_| refused.is_direct())?;
        timeout(CALL_LIMIT, self.ask(other, class, up)).await.ok()?
    }
}
