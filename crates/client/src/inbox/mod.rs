//! Unread counts for all of a user's groups, with read markers that their devices share.

mod counter;
mod rules;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::RemoteHandle;
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{
    Deposit, Frame, GroupId, Header, Markers, Request, SealedMarkers, StreamId,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::counter::Counter;
use crate::parallel::spawn;
use crate::{Client, Error, Group};

/// How often markers are exchanged with the home, while any has moved or anything is unread.
const SYNC_PERIOD: Duration = Duration::from_secs(15);
/// Exchanges in one sync. Each after the first means that another device came between.
const EXCHANGES_MAX: usize = 4;

/// One stream's count.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unread {
    pub group: GroupId,
    pub stream: StreamId,
    pub name: String,
    /// Others' messages after the marker and the user's admission. `None` once they are out of it.
    pub count: Option<u64>,
    /// How many [offers](Group::offers) wait for the user. Only the group-wide stream has any.
    pub offers: usize,
    /// The number of the group's last declared loss, or 0. When it changes, go through [`Group::lost`].
    pub loss: u32,
}

/// Follows the heads of many groups. Through a home they share its connection. It moves no cursor.
pub struct Inbox {
    shared: Arc<Shared>,
    _tasks: Vec<RemoteHandle<()>>,
}

struct Shared {
    client: Client,
    groups: Vec<Group>,
    /// Those that the home had last. It is also marked as changed when one of this device's moves.
    markers: watch::Sender<Markers>,
    /// The version and tag of those at the home. Locked for the length of a sync.
    held: tokio::sync::Mutex<(u64, u64)>,
    board: Mutex<Board>,
    news: Notify,
}

#[derive(Default)]
struct Board {
    counts: BTreeMap<StreamId, Unread>,
    untold: BTreeMap<StreamId, Unread>,
    problems: BTreeMap<GroupId, Error>,
    is_synced: bool,
}

impl Client {
    /// Starts counting what is unread in `groups`, until the inbox is dropped.
    pub fn inbox(&self, groups: &[Group]) -> Inbox {
        let (markers, held, board, news) = Default::default();
        let (client, groups) = (self.clone(), groups.to_vec());
        let shared = Arc::new(Shared { client, groups, markers, held, board, news });
        let count = |group: &Group| spawn(Counter::new(shared.clone(), group.clone()).run());
        let syncing = spawn(shared.clone().keep_in_sync());
        Inbox { _tasks: shared.groups.iter().map(count).chain([syncing]).collect(), shared }
    }
}

impl Inbox {
    /// Each stream's count once, and then whenever anything in it changes. Safe to cancel.
    pub async fn next(&self) -> Unread {
        loop {
            if let Some((_, unread)) = self.shared.board.lock().untold.pop_first() {
                return unread;
            }
            self.shared.news.notified().await;
        }
    }

    /// Notes that the user has read its stream up to `commit`. A marker never moves back.
    pub fn mark_read(&self, group: GroupId, commit: &Commit) {
        let Header { stream, time, .. } = *commit.header();
        for group in self.shared.groups.iter().filter(|it| it.id() == group) {
            let reader = &mut *group.reader();
            let numbering = reader.losses.numbering(stream);
            reader.markers.merge(&rules::marking(stream, &numbering, commit.position(), time));
        }
        self.shared.board.lock().is_synced = false;
        self.shared.markers.send_modify(|_| {});
    }

    /// Stores the markers, and exchanges them with the home now. That happens by itself within 15 s.
    /// Without a home or a recovery key they stay on this device.
    pub async fn sync(&self) -> Result<(), Error> {
        self.shared.sync().await
    }

    /// Why the counts of `group` may be stale. It is being tried again.
    pub fn problem(&self, group: GroupId) -> Option<Error> {
        self.shared.board.lock().problems.get(&group).cloned()
    }
}

impl Shared {
    async fn keep_in_sync(self: Arc<Self>) {
        loop {
            let is_due = {
                let Board { counts, is_synced, .. } = &*self.board.lock();
                !is_synced || counts.values().any(|it| it.count > Some(0))
            };
            if is_due {
                // A failure leaves it due.
                let _ = self.sync().await;
            }
            tokio::time::sleep(SYNC_PERIOD).await;
        }
    }

    async fn sync(&self) -> Result<(), Error> {
        let mut held = self.held.lock().await;
        let (own, was_synced) = (self.own_markers(), { self.board.lock().is_synced });
        for group in self.groups.iter().filter(|_| !was_synced) {
            group.persist_aside().await?;
        }
        for _ in 0..EXCHANGES_MAX {
            if self.exchange(&own, &mut held).await? {
                let board = &mut *self.board.lock();
                board.is_synced = own == self.own_markers();
                break;
            }
        }
        Ok(())
    }

    fn own_markers(&self) -> Markers {
        let mut own = Markers::default();
        self.groups.iter().for_each(|group| own.merge(&group.reader().markers));
        own
    }

    /// Says whether the home then has all of `own` that it ever will.
    async fn exchange(
        &self,
        own: &Markers,
        (version, tag): &mut (u64, u64),
    ) -> Result<bool, Error> {
        let (client, news) = (&self.client, self.markers.borrow().shared_with(own));
        let sealed = SealedMarkers {
            version: if news.is_some() { version.saturating_add(1) } else { *tag },
            bytes: news.map(|it| it.seal(client.key())).unwrap_or_default(),
        };
        let Some((link, mut vault)) = client.account().zip(client.keyring().vault([])) else {
            return Ok(true);
        };
        (vault.notes, vault.markers) = (Vec::new(), Some(sealed));
        let deposit = client.key().sign(Deposit {
            home: link.server(),
            vault: vault.into(),
            untold: Vec::new(),
        });
        let Frame::Markers(held) = client.call(link, &Request::Deposit(deposit)).await? else {
            return Err(Error::Lied { server: link.server(), lie: Lie::Shape });
        };
        *version = held.version;
        if held.version == 0 && *tag != 0 || !held.bytes.is_empty() {
            *tag = held.tag();
            self.markers.send_replace(Markers::open(&held.bytes, client.key()));
        }
        Ok(self.markers.borrow().shared_with(own).is_none())
    }

    fn tell(&self, unread: Unread) {
        let Board { counts, untold, .. } = &mut *self.board.lock();
        let before = match unread.count {
            Some(_) => counts.insert(unread.stream, unread.clone()),
            None => counts.remove(&unread.stream),
        };
        if before.as_ref() != Some(&unread) {
            untold.insert(unread.stream, unread);
            self.news.notify_one();
        }
    }
}
