//! The trunks that this replica serves: to homes, and to the other replicas of its own server.
//!
//! Each is a [`TrunkEnd`], which decides. This does its waiting.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use guildhall_protocol::{Card, GroupId, Head, PublicKey, Signed};
use guildhall_trunk::{CHANGES_MAX, Dictionary, Down, End, Ending, Held};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::cuts::{Beginnings, ExpectedTail};
use crate::listener::Waker;
use crate::trunk_end::{Changes, Flush, Tenure, TrunkEnd};
use crate::{Fanout, Hub, Wakes};

/// Trunks between one pair of servers at one replica: a home's three from each of its replicas, and
/// three that are being replaced. A further one closes the oldest.
const TRUNKS_PER_PEER_MAX: usize = 12;

/// A tenure's hub, or `None` if it is to be looked up again: its log is down, or it is about to begin.
pub type Found = Result<Option<Arc<Hub>>, Ending>;

/// Between two lookups of one tenure.
const LOOKUP_PAUSE: std::time::Duration = std::time::Duration::from_millis(10);

/// The groups that a trunk can follow.
pub trait Groups: Send + Sync + 'static {
    /// This server. It may have any number of fronts, so its own trunks have no limit.
    fn server(&self) -> PublicKey;

    /// The hub of a tenure, which holds at least all that was committed before the call.
    fn hub(&self, group: GroupId, tenure: u32) -> BoxFuture<'static, Found>;
}

/// See the module. A clone is the same trunks.
#[derive(Clone, Default)]
pub struct Trunks(Arc<Mutex<BTreeMap<PublicKey, VecDeque<Arc<Trunk>>>>>);

struct Trunk {
    id: u64,
    /// `None` once it is closed.
    end: Mutex<Option<TrunkEnd>>,
    /// Is woken when a flush is due.
    waker: Arc<Waker>,
    beginnings: Beginnings,
    /// The end has had an input, or is closed.
    input: Notify,
    /// A flush has been gathered, or never will be.
    flushed: Notify,
    /// Is held by the one change that is under way.
    changing: tokio::sync::Mutex<()>,
}

impl Trunk {
    fn with<T>(&self, act: impl FnOnce(&mut TrunkEnd) -> T) -> Option<T> {
        self.end.lock().as_mut().map(act)
    }

    fn close(&self) {
        drop(self.end.lock().take());
        self.input.notify_one();
        self.flushed.notify_one();
    }
}

impl Trunks {
    /// Opens the trunk `id` of `peer`, and returns its flushes. `home` is the server whose members'
    /// streams it may carry. With none it leads to a replica of this server, which may have all.
    pub fn open(
        &self,
        (peer, id): (PublicKey, u64),
        home: Option<PublicKey>,
        groups: impl Groups,
        fanout: Arc<Fanout>,
    ) -> BoxStream<'static, Down> {
        let waker = Arc::new(Waker { phase: id, ..Waker::default() });
        let beginnings = Beginnings::new();
        let end = Mutex::new(Some(TrunkEnd::new(home, waker.clone(), beginnings.clone())));
        let (input, flushed, changing) = Default::default();
        let trunk = Arc::new(Trunk { id, end, waker, beginnings, input, flushed, changing });
        let oldest = {
            let mut all = self.0.lock();
            let own = all.entry(peer).or_default();
            own.push_back(trunk.clone());
            let is_limited = home.is_some_and(|home| home != groups.server());
            (is_limited && own.len() > TRUNKS_PER_PEER_MAX).then(|| own.pop_front()).flatten()
        };
        oldest.inspect(|oldest| oldest.close());
        let driver = Driver {
            place: (self.clone(), peer),
            trunk,
            is_paced: home.is_some(),
            groups: Box::new(groups),
            fanout,
            lookups: FuturesUnordered::new(),
            dictionary: Dictionary::default(),
            is_due: false,
        };
        stream::unfold(driver, async |mut driver| Some((driver.next().await?, driver))).boxed()
    }

    fn get(&self, (peer, id): (PublicKey, u64)) -> Option<Arc<Trunk>> {
        self.0.lock().get(&peer)?.iter().find(|trunk| trunk.id == id).cloned()
    }

    /// Passes `changes` to a trunk, unless it has had those or later ones. Returns `false` if it is
    /// closed, or the home broke a limit.
    pub async fn change(&self, name: (PublicKey, u64), serial: u64, mut changes: Changes) -> bool {
        let Some(trunk) = self.get(name).filter(|_| changes.len() <= CHANGES_MAX) else {
            return false;
        };
        let Ok(_only) = trunk.changing.try_lock() else { return false };
        loop {
            changes = match trunk.with(|end| end.handle_changes(serial, changes)) {
                Some(Ok(())) => break,
                Some(Err(changes)) => changes,
                None => return false,
            };
            trunk.flushed.notified().await;
        }
        trunk.input.notify_one();
        true
    }

    /// `home` has asked for a snapshot that a tail will follow.
    pub fn expect_tail(&self, home: PublicKey) -> ExpectedTail {
        let all = self.0.lock();
        ExpectedTail(
            all.get(&home).into_iter().flatten().map(|it| it.beginnings.expecting()).collect(),
        )
    }

    /// Adds to `held` what is on its way to `home`, on the trunk that it names.
    pub fn add_sent(&self, home: PublicKey, tenure: Tenure, held: &mut Held) {
        if let Some(trunk) = held.trunk.and_then(|id| self.get((home, id))) {
            trunk.with(|end| held.add_sent(|stream| end.sent(tenure, stream)));
        }
    }

    /// Starts the streams of a snapshot for `user` on a trunk, without waiting to be asked.
    pub fn start_early(
        &self,
        name: (PublicKey, u64),
        tenure: Tenure,
        user: PublicKey,
        heads: Vec<Head>,
        is_light: bool,
    ) {
        let is_news = |trunk: &Arc<Trunk>| {
            trunk.with(|end| end.handle_snapshot(tenure, user, heads, is_light)) == Some(true)
        };
        self.get(name).filter(is_news).inspect(|trunk| trunk.input.notify_one());
    }

    /// Tells each peer that `is_concerned`, at once, which server `tenure` is about to hand to.
    pub fn announce(
        &self,
        tenure: Tenure,
        successor: &Signed<Card>,
        is_concerned: impl Fn(&PublicKey) -> bool,
    ) {
        let all = self.0.lock().clone();
        for trunk in all.iter().filter(|(peer, _)| is_concerned(peer)).flat_map(|(_, own)| own) {
            trunk.with(|end| end.handle_notice(tenure, successor.clone()));
            trunk.waker.woken.notify_one();
        }
    }

    /// Takes all peers' readers of `tenure` out of their hub, and tells the peers why.
    pub fn end(&self, tenure: Tenure, end: &End) {
        let all = self.0.lock().clone();
        for trunk in all.values().flatten() {
            if trunk.with(|it| it.handle_end(tenure, end)) == Some(true) {
                trunk.waker.woken.notify_one();
            }
        }
    }

    /// How many are open.
    pub fn count(&self) -> usize {
        self.0.lock().values().map(VecDeque::len).sum()
    }

    /// Sends every peer to another replica.
    pub fn close_all(&self) {
        let all = std::mem::take(&mut *self.0.lock());
        all.values().flatten().for_each(|trunk| trunk.close());
    }
}

/// One trunk's response.
struct Driver {
    place: (Trunks, PublicKey),
    trunk: Arc<Trunk>,
    /// It leads to another server, so its flushes are a tick apart.
    is_paced: bool,
    groups: Box<dyn Groups>,
    fanout: Arc<Fanout>,
    lookups: FuturesUnordered<BoxFuture<'static, (Tenure, Found)>>,
    dictionary: Dictionary,
    is_due: bool,
}

impl Driver {
    /// The next flush, or `None` once the trunk is closed.
    async fn next(&mut self) -> Option<Down> {
        loop {
            while !self.is_due {
                self.wait().await?;
            }
            match self.trunk.with(TrunkEnd::poll_flush)? {
                Flush::Behind(backfill) => {
                    let batch = backfill.await;
                    self.trunk.with(|end| end.handle_backfill(batch))?;
                }
                Flush::Ready { sections, is_full } => {
                    self.is_due = is_full;
                    self.trunk.flushed.notify_one();
                    if !sections.is_empty() {
                        return Some(Down::Flush(self.dictionary.pack(sections)));
                    }
                }
                Flush::Closed => return None,
            }
        }
    }

    async fn wait(&mut self) -> Option<()> {
        tokio::select! {
            biased;
            () = self.trunk.waker.woken.notified() => {
                self.is_due = true;
                return Some(());
            }
            Some((tenure, found)) = self.lookups.next() => {
                if let Some(hub) = found.transpose() {
                    self.trunk.with(|end| end.handle_hub(tenure, hub))?;
                } else if self.trunk.with(|end| end.handle_delay(tenure))? {
                    let hub = self.groups.hub(tenure.0, tenure.1);
                    let again = tokio::time::sleep(LOOKUP_PAUSE).then(|()| hub);
                    self.lookups.push(again.map(move |hub| (tenure, hub)).boxed());
                }
            }
            () = self.trunk.input.notified() => {
                while let Some(tenure) = self.trunk.with(TrunkEnd::poll_lookup)? {
                    let hub = self.groups.hub(tenure.0, tenure.1);
                    self.lookups.push(hub.map(move |hub| (tenure, hub)).boxed());
                }
            }
        }
        let mut wakes = Wakes::default();
        wakes.add_waker(self.trunk.waker.clone());
        match self.is_paced {
            true => self.fanout.wake_paced(wakes),
            false => self.fanout.wake(wakes),
        }
        Some(())
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.trunk.close();
        let (mut all, peer) = (self.place.0.0.lock(), &self.place.1);
        if let Some(own) = all.get_mut(peer) {
            own.retain(|trunk| !Arc::ptr_eq(trunk, &self.trunk));
            if own.is_empty() {
                all.remove(peer);
            }
        }
    }
}
