//! What a replica gives its server's fronts, and what it knows of them.

use std::future::ready;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::select_all;
use futures::{Stream, StreamExt, stream};
use guildhall_machine::{Subject, View, diff};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Card, PublicKey, Signed};
use guildhall_replica::{Addresses, Answer, Notice, Replica, one};
use tokio::sync::{broadcast, watch};
use tokio::time::sleep;

use crate::Server;
use crate::front::message::{FrontRequest, Update};

/// In one frame. Both come to about 1 MiB, unless the chains are very long.
const CHAINS_MAX: usize = 256;
const ACCOUNTS_MAX: usize = 1 << 15;

impl Server {
    pub(crate) async fn answer_front(self: Arc<Self>, request: FrontRequest) -> Answer {
        let replica = &self.replica;
        let update = match request {
            FrontRequest::Watch => return Ok(self.watch().map(|it| it.to_bytes()).boxed()),
            FrontRequest::Report(status) => {
                self.fronts.take(status);
                Update::Heartbeat
            }
            FrontRequest::ConfirmGroup(group) => {
                replica.shard(group).log.confirm().await?;
                Update::Known(replica.known(group))
            }
            FrontRequest::ConfirmAccounts(mut users) => {
                let view = replica.shards[0].confirmed_view().await?;
                users.retain(|user| view.is_home_of(user));
                Update::Accounts(users)
            }
            FrontRequest::Hear { speaker, group, part } => {
                match speaker {
                    Some(speaker) => replica.hear(speaker, group, &part).await?,
                    None => replica.learn(group, &part),
                }
                Update::Known(replica.known(group))
            }
        };
        Ok(one(update.to_bytes()))
    }

    /// It ends once this replica may be behind, or is stopping. The front then watches another.
    fn watch(self: Arc<Self>) -> impl Stream<Item = Update> {
        let changes = stream::unfold(Watch::new(self.replica.clone()), Watch::next);
        let changes = changes.flat_map(stream::iter).map(Some).chain(stream::iter([None]));
        let beats = stream::unfold(self, async |server| {
            sleep(STATUS_PERIOD).await;
            let is_fit = !server.draining.load(Ordering::Relaxed)
                && server.replica.yields().is_none()
                && server.authority.confirm_any().await.is_ok();
            Some((is_fit.then_some(Update::Heartbeat), server))
        });
        let updates = stream::select(changes, beats).scan((), |(), update| ready(update));
        stream::iter([Update::Heartbeat]).chain(updates)
    }
}

/// What one front has been sent of the directory.
struct Watch {
    replica: Arc<Replica>,
    views: Vec<watch::Receiver<Arc<View>>>,
    notices: broadcast::Receiver<Notice>,
    /// For each log, the chains and accounts alone. A whole view would keep all that changes later.
    sent: Vec<View>,
    /// The accounts in `sent` from this handle on have yet to go.
    unsent: Option<Bound<String>>,
    addresses: Option<(Signed<Card>, Addresses)>,
}

impl Watch {
    fn new(replica: Arc<Replica>) -> Self {
        let views = Vec::from_iter(replica.shards.iter().map(|shard| shard.state.views()));
        let (sent, notices) = (vec![View::default(); views.len()], replica.notices.subscribe());
        Self { replica, views, notices, sent, unsent: Some(Bound::Unbounded), addresses: None }
    }

    async fn next(mut self) -> Option<(Vec<Update>, Self)> {
        if self.unsent == Some(Bound::Unbounded) {
            for shard in &self.replica.shards {
                shard.log.confirm().await.ok()?;
            }
            let view = self.views[0].borrow().clone();
            let (accounts, rulings) = (view.accounts.clone(), view.rulings.clone());
            self.sent[0] = View { accounts, rulings, ..View::default() };
        }
        // A frame at a time, as the front reads them: millions at once would starve the replica.
        if let Some(from) = self.unsent.take() {
            let view = self.sent[0].clone();
            let listed = self.replica.host.threads.read(move || accounts_from(&view, from));
            let (users, rest) = listed.await;
            self.unsent = rest;
            return Some((vec![Update::Accounts(users)], self));
        }
        loop {
            let moved = self.replica.addresses_changed();
            let updates = self.changes().await;
            if !updates.is_empty() {
                return Some((updates, self));
            }
            let notice = tokio::select! {
                biased;
                notice = self.notices.recv() => notice.ok(),
                _ = select_all(self.views.iter_mut().map(|it| Box::pin(it.changed()))) => None,
                () = moved => None,
            };
            if let Some(Notice::Chain(group)) = notice {
                return Some((vec![Update::Known(self.replica.known(group))], self));
            }
        }
    }

    async fn changes(&mut self) -> Vec<Update> {
        let mut updates = Vec::new();
        for (views, sent) in self.views.iter_mut().zip(&mut self.sent) {
            let view = views.borrow_and_update().clone();
            if !view.directory.ptr_eq(&sent.directory)
                || !Arc::ptr_eq(&view.accounts, &sent.accounts)
                || !view.rulings.ptr_eq(&sent.rulings)
                || !view.vaults.rows().ptr_eq(sent.vaults.rows())
            {
                let (directory, accounts) = (view.directory.clone(), view.accounts.clone());
                let (rulings, vaults) = (view.rulings.clone(), view.vaults.clone());
                let home = self.replica.config.key.public();
                let old = std::mem::replace(
                    sent,
                    View { directory, accounts, rulings, vaults, ..View::default() },
                );
                updates.extend(
                    self.replica.host.threads.read(move || between(&old, &view, home)).await,
                );
            }
        }
        let now = (self.replica.card(), self.replica.config.lineup().addresses());
        if self.addresses.replace(now.clone()).as_ref() != Some(&now) {
            let introductions_max = self.replica.memory.introductions_max();
            updates.push(Update::Whole { card: now.0.into(), introductions_max, replicas: now.1 });
        }
        updates
    }
}

/// One frame's accounts, and where the next begins.
fn accounts_from(view: &View, from: Bound<String>) -> (Vec<PublicKey>, Option<Bound<String>>) {
    let mut rest = view.accounts.handles().range((from, Bound::Unbounded));
    let users = rest.by_ref().take(ACCOUNTS_MAX).map(|(_, user)| *user);
    let users = users.filter(|user| view.check_user(*user).is_ok()).collect();
    (users, rest.next().map(|(handle, _)| Bound::Included(handle.clone())))
}

/// No chain is ever dropped. To a front, a blocked account is none.
fn between(old: &View, new: &View, home: PublicKey) -> Vec<Update> {
    let chains =
        Vec::from_iter(diff(&old.directory, &new.directory).filter_map(|it| it.2.cloned()));
    let handles = diff(old.accounts.handles(), new.accounts.handles());
    let ruled = diff(&old.rulings, &new.rulings).filter_map(|(subject, ..)| match subject {
        Subject::BlockedUser(user) => Some(user),
        _ => None,
    });
    let changed = handles.flat_map(|(_, old, new)| old.into_iter().chain(new)).chain(ruled);
    let (users, gone): (Vec<_>, Vec<_>) = changed.copied().partition(|it| new.is_home_of(it));
    let filed = chains.chunks(CHAINS_MAX).map(|it| Update::Filed(it.to_vec()));
    let users = users.chunks(ACCOUNTS_MAX).map(|it| Update::Accounts(it.to_vec()));
    let gone = gone.chunks(ACCOUNTS_MAX).map(|it| Update::Unregistered(it.to_vec()));
    let vaults = diff(old.vaults.rows(), new.vaults.rows());
    let keys = Vec::from_iter(vaults.filter_map(|(user, old, new)| {
        let [old, new] = [old, new].map(|vault| vault?.change_at(home));
        (old != new).then_some((*user, new))
    }));
    let keys = keys.chunks(ACCOUNTS_MAX / 2).map(|it| Update::KeyChanges(it.to_vec()));
    filed.chain(keys).chain(users).chain(gone).collect()
}

#[test]
fn accounts_go_a_frame_at_a_time_and_none_is_left_out() {
    let user = |number: usize| {
        PublicKey(std::array::from_fn(|at| *number.to_le_bytes().get(at).unwrap_or(&0)))
    };
    let all = (0..=2 * ACCOUNTS_MAX).map(|it| (format!("u{it:06}"), user(it)));
    let accounts = Arc::new(guildhall_machine::Accounts::from(imbl::OrdMap::from_iter(all)));
    let (view, mut unsent) = (View { accounts, ..View::default() }, Some(Bound::Unbounded));
    let frames = Vec::from_iter(std::iter::from_fn(|| {
        let users;
        (users, unsent) = accounts_from(&view, unsent.take()?);
        Some(users)
    }));
    assert_eq!(Vec::from_iter(frames.iter().map(Vec::len)), [ACCOUNTS_MAX, ACCOUNTS_MAX, 1]);
    assert!(frames.concat().into_iter().eq((0..=2 * ACCOUNTS_MAX).map(user)));
}
