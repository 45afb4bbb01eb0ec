//! The task that keeps one replica's copy of one home's list current.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_flow::{CALL_LIMIT, backoff};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::Part;
use guildhall_protocol::Hint;
use guildhall_replica::peer::{Heard, KeyCursor, PeerFrame, PeerRequest};
use tokio::time::{Instant, timeout};

use super::published::Page;
use crate::Authority;
use crate::key_lists::{Followed, HOLD};

/// Anyone can name homes. The users of those past this limit are asked about one by one.
const HOMES_MAX: usize = 4096;
/// The longest wait between two calls to a home that does not answer.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// So that a home that answers at once and without end keeps no core busy.
const PAGE_PAUSE: Duration = Duration::from_millis(20);
const CHANGE_PAUSE: Duration = Duration::from_micros(50);
const STEPS_SKIPPED: u32 = 4;

impl Authority {
    /// Follows the home at `hint` for as long as a group here has a member there.
    pub(super) fn follow_keys(self: &Arc<Self>, hint: &Hint) {
        if self.key_logs.lists_of(hint.server).iter().any(|it| it.list.lock().is_current) {
            return;
        }
        let mut all = self.key_logs.followed.write();
        if all.len() < HOMES_MAX && !all.contains_key(hint) {
            let followed = all.entry(hint.clone()).or_default().clone();
            self.replica.spawn(self.clone().read_keys(hint.clone(), followed));
        }
    }

    async fn read_keys(self: Arc<Self>, hint: Hint, followed: Arc<Followed>) {
        let (host, began) = (&self.replica.host, Instant::now());
        let link = Link::new(&hint, host.net.clone(), host.random.clone());
        followed.list.lock().cursor.reader = host.random.below(u64::MAX);
        let mut failures = 0u32;
        while began.elapsed() < HOLD || self.has_use_for(&hint, &followed) {
            let asked = Instant::now();
            let Some(is_silent) = self.read_page(&link, &followed).await.err() else {
                failures = 0;
                continue;
            };
            {
                let mut list = followed.list.lock();
                // A call that ends while it waits says only that its replica has gone.
                let was_current = std::mem::take(&mut list.is_current);
                list.failure = (!was_current).then(|| (Instant::now(), is_silent));
            }
            failures = failures.saturating_add(1);
            let step = failures.saturating_add(STEPS_SKIPPED);
            let pause = backoff(step, PAUSE_MAX, host.random.below(u64::MAX));
            _ = timeout(pause.saturating_sub(asked.elapsed()), followed.hurry.notified()).await;
        }
        self.key_logs.followed.write().remove(&hint);
    }

    /// Whether a group has a member there, and no other addresses of that home serve as well.
    fn has_use_for(&self, hint: &Hint, own: &Arc<Followed>) -> bool {
        let lists = self.key_logs.lists_of(hint.server);
        let serving = lists.iter().find(|it| it.list.lock().is_current);
        let mut shards = self.replica.shards.iter();
        serving.is_none_or(|it| Arc::ptr_eq(it, own))
            && shards.any(|it| it.state.census().1.has(Part::Home, hint.server))
    }

    /// Acts on one page, or waits until there may be one. A failure says whether the home was silent.
    async fn read_page(self: &Arc<Self>, link: &Link, followed: &Followed) -> Result<(), bool> {
        let (asked, cursor) = (Instant::now(), followed.list.lock().cursor);
        let (frame, wait) = timeout(CALL_LIMIT, self.ask_for_page(link, cursor))
            .await
            .ok()
            .flatten()
            .ok_or_else(|| asked.elapsed() >= super::heads::PATIENCE)?;
        let PeerFrame::KeyChanges { run, is_from_start, after, changes } = frame else {
            return Err(false);
        };
        let room = if changes.is_empty() { 0 } else { self.key_logs.room() };
        {
            let mut list = followed.list.lock();
            list.take(&changes, is_from_start, room);
            (list.cursor.run, list.cursor.after, list.failure) = (run, after, None);
            list.is_current |= changes.is_empty();
        }
        let pause = PAGE_PAUSE + CHANGE_PAUSE * changes.len() as u32;
        match changes.is_empty() {
            true => timeout(HOLD + CALL_LIMIT, wait).await.ok().flatten().ok_or(false)?,
            false => self.act_on((link.server(), followed), changes).await,
        }
        tokio::time::sleep_until(asked + pause).await;
        Ok(())
    }

    async fn ask_for_page(
        &self,
        link: &Link,
        cursor: KeyCursor,
    ) -> Option<(PeerFrame, BoxFuture<'static, Option<()>>)> {
        let own = self.replica.config.key.public();
        if link.server() == own {
            let Page { frame, wait } = self.key_page(own, cursor).await.ok()?;
            return Some((frame, wait.map(Some).boxed()));
        }
        let request = PeerRequest::KeyChanges(cursor).to_bytes();
        let (frame, mut rest) = link.errand(Route::Server, Lane::Live, request).await.ok()?;
        let Heard::Peer(frame) = Heard::from_prefixed(&frame)? else { return None };
        Some((frame, async move { rest.next_prefixed().await.ok()?.map(drop) }.boxed()))
    }
}
