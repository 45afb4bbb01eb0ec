//! The trunks that this replica serves: to homes, and to the other replicas of its own server.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use guildhall_protocol::{GroupId, PublicKey};
use guildhall_trunk::{CHANGES_MAX, Change, Down, Ending, FLUSH_BYTES, Section};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::listener::Waker;
use crate::trunk_group::TrunkGroup;
use crate::{Fanout, Hub, Wakes};

/// Trunks between one pair of servers at one replica: one for each of the home's replicas, and one
/// that is being replaced. A further one closes the oldest.
const TRUNKS_PER_PEER_MAX: usize = 4;

type Changes = Vec<(GroupId, u32, Change)>;
type Tenure = (GroupId, u32);
type Found = Result<Arc<Hub>, Ending>;

/// The groups that a trunk can follow.
pub trait Groups: Send + Sync + 'static {
    /// The hub of a tenure, which holds at least all that was committed before the call.
    fn hub(&self, group: GroupId, tenure: u32) -> BoxFuture<'static, Result<Arc<Hub>, Ending>>;
}

/// See the module.
#[derive(Default)]
pub struct Trunks(Arc<Mutex<Inlets>>);

/// By peer, oldest first. The lock is held by the one change that is under way.
type Inlets = BTreeMap<PublicKey, VecDeque<(u64, Arc<tokio::sync::Mutex<Inlet>>)>>;

struct Inlet {
    sender: mpsc::Sender<Changes>,
    /// Of the last changes taken.
    serial: Option<u64>,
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
        let (sender, changes) = mpsc::channel(1);
        let inlet = Inlet { sender, serial: None };
        let mut inlets = self.0.lock();
        let own = inlets.entry(peer).or_default();
        own.drain(..own.len().saturating_sub(TRUNKS_PER_PEER_MAX - 1));
        own.push_back((id, Arc::new(inlet.into())));
        let trunk = Trunk {
            place: (self.0.clone(), peer, id),
            home,
            source: Box::new(groups),
            fanout,
            changes,
            waker: Arc::new(Waker { is_trunk: true, ..Waker::default() }),
            groups: BTreeMap::new(),
            finding: FuturesUnordered::new(),
            waiting: BTreeMap::new(),
            refused: Vec::new(),
            turn: (GroupId::ZERO, 0),
            is_cut_short: false,
        };
        stream::unfold(trunk, async |mut trunk| Some((trunk.next().await?, trunk))).boxed()
    }

    /// Passes `changes` to a trunk, unless it has had those or later ones. Returns `false` if it is
    /// closed, or the home broke a limit.
    pub async fn change(
        &self,
        (peer, id): (PublicKey, u64),
        serial: u64,
        changes: Changes,
    ) -> bool {
        let inlet = self.0.lock().get(&peer).and_then(|own| {
            own.iter().find(|(trunk, _)| *trunk == id).map(|(_, inlet)| inlet.clone())
        });
        match inlet.and_then(|inlet| inlet.try_lock_owned().ok()) {
            Some(inlet) if inlet.serial >= Some(serial) => true,
            Some(mut inlet) if changes.len() <= CHANGES_MAX => {
                let is_open = inlet.sender.send(changes).await.is_ok();
                inlet.serial = Some(serial);
                is_open
            }
            _ => false,
        }
    }

    /// How many are open.
    pub fn count(&self) -> usize {
        self.0.lock().values().map(VecDeque::len).sum()
    }

    /// Sends every peer to another replica.
    pub fn close_all(&self) {
        self.0.lock().clear();
    }
}

struct Trunk {
    place: (Arc<Mutex<Inlets>>, PublicKey, u64),
    home: Option<PublicKey>,
    source: Box<dyn Groups>,
    fanout: Arc<Fanout>,
    changes: mpsc::Receiver<Changes>,
    waker: Arc<Waker>,
    groups: BTreeMap<Tenure, TrunkGroup>,
    /// One for each key of `waiting`. A group that is slow to find holds up no other.
    finding: FuturesUnordered<BoxFuture<'static, (Tenure, Found)>>,
    waiting: BTreeMap<Tenure, Vec<Change>>,
    refused: Vec<(Tenure, Ending)>,
    /// The group at which the last flush ran out of room. The next goes on after it.
    turn: Tenure,
    is_cut_short: bool,
}

impl Trunk {
    /// The next flush, or `None` once the trunk is closed.
    async fn next(&mut self) -> Option<Down> {
        loop {
            if !self.is_cut_short {
                self.wait().await?;
            }
            let sections = self.flush().await?;
            if !sections.is_empty() {
                return Some(Down::Flush(sections));
            }
        }
    }

    /// Takes changes until a flush is due.
    async fn wait(&mut self) -> Option<()> {
        let mut taken: usize = self.waiting.values().map(Vec::len).sum();
        loop {
            tokio::select! {
                biased;
                () = self.waker.woken.notified() => return Some(()),
                Some((tenure, hub)) = self.finding.next() => self.found(tenure, hub),
                changes = self.changes.recv(), if taken < CHANGES_MAX => {
                    let changes = changes?;
                    taken += changes.len();
                    changes.into_iter().for_each(|change| self.apply(change));
                }
            }
            let mut wakes = Wakes::default();
            wakes.add_waker(&self.waker);
            match self.home {
                Some(_) => self.fanout.wake_paced(wakes),
                None => self.fanout.wake(wakes),
            }
        }
    }

    fn apply(&mut self, (group, number, change): (GroupId, u32, Change)) {
        let tenure = (group, number);
        if change == Change::Close {
            self.groups.remove(&tenure);
            self.waiting.entry(tenure).and_modify(Vec::clear);
        } else if let Change::Chain(_) = change {
            // It means nothing here, and unlike the others it is large, so it must not wait.
        } else if let Some(group) = self.groups.get_mut(&tenure) {
            group.apply(change);
        } else {
            let find = || {
                let hub = self.source.hub(group, number);
                self.finding.push(hub.map(move |hub| (tenure, hub)).boxed());
                Vec::new()
            };
            self.waiting.entry(tenure).or_insert_with(find).push(change);
        }
    }

    fn found(&mut self, tenure: Tenure, hub: Found) {
        let changes = self.waiting.remove(&tenure).unwrap_or_default();
        match hub {
            Ok(hub) => {
                let mut group = TrunkGroup::new(hub, self.waker.clone(), self.home);
                changes.into_iter().for_each(|change| group.apply(change));
                self.groups.insert(tenure, group);
            }
            Err(ending) => self.refused.push((tenure, ending)),
        }
    }

    async fn flush(&mut self) -> Option<Vec<Section>> {
        let (mut sections, mut room) = (Vec::new(), FLUSH_BYTES);
        let stirred = self.groups.iter().filter(|(_, group)| group.take_stirred());
        let mut stirred = Vec::from_iter(stirred.map(|(tenure, _)| *tenure));
        let first = stirred.partition_point(|tenure| *tenure <= self.turn);
        stirred.rotate_left(first);
        for tenure in stirred {
            let group = self.groups.get_mut(&tenure)?;
            let mut section = Section::new(tenure.0, tenure.1);
            if room > 0 {
                self.turn = tenure;
                let ending = group.gather(&mut section, &mut room).await.err();
                if ending.is_some() || group.is_empty() {
                    self.groups.remove(&tenure);
                }
                self.refused.extend(ending.map(|ending| (tenure, ending)));
            }
            if let Some(group) = self.groups.get(&tenure).filter(|_| room == 0) {
                group.stir();
            }
            sections.extend(Some(section).filter(|section| !section.is_empty()));
        }
        while room > 0
            && let Some(((group, tenure), ending)) = self.refused.pop()
        {
            let Ending::Group(end) = ending else { return None };
            let section = Section { end: Some(end), ..Section::new(group, tenure) };
            room = room.saturating_sub(guildhall_protocol::encode(&section).len());
            sections.push(section);
        }
        self.is_cut_short = room == 0;
        Some(sections)
    }
}

impl Drop for Trunk {
    fn drop(&mut self) {
        let (inlets, peer, id) = &self.place;
        let mut inlets = inlets.lock();
        if let Some(own) = inlets.get_mut(peer) {
            own.retain(|(trunk, _)| trunk != id);
            if own.is_empty() {
                inlets.remove(peer);
            }
        }
    }
}
