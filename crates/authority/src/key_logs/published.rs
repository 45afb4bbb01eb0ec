//! A home's answers to the authorities that follow it.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, stream};
use guildhall_protocol::{KeyChange, PublicKey};
use guildhall_replica::peer::{KeyCursor, PeerFrame, ReplicaRequest, ask_replica};
use guildhall_replica::{Answer, Load, one};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Authority;
use crate::key_lists::{HOLD, RETRY_AFTER, SPREAD_LIMIT};

const PAGE_CHANGES_MAX: usize = 16_384;
const READERS_MAX: usize = 16_384;

/// See [`PeerFrame::KeyChanges`].
pub(super) struct Page {
    pub frame: PeerFrame,
    /// After a page with no changes: ends when there may be some.
    pub wait: BoxFuture<'static, ()>,
}

impl Authority {
    /// Brings the list up to what the first log has committed.
    pub(super) async fn publish_keys(&self) -> Answer<()> {
        let (replica, logs) = (&self.replica, &self.key_logs);
        replica.shards[0].log.confirm().await?;
        let mut published = logs.published.lock();
        published.run.get_or_insert_with(|| (replica.host.random.below(u64::MAX), Instant::now()));
        if published.follow(&replica.shards[0].view().vaults, replica.config.key.public()) {
            logs.news.send_replace(());
        }
        Ok(())
    }

    pub(super) async fn key_page(&self, caller: PublicKey, cursor: KeyCursor) -> Answer<Page> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.publish_keys().await?;
        let (logs, reader) = (&self.key_logs, (caller, cursor.reader));
        let mut published = logs.published.lock();
        let from = published.place_of(cursor);
        if published.readers.len() >= READERS_MAX {
            published.forget_readers_who_left();
        }
        if published.readers.len() < READERS_MAX || published.readers.contains_key(&reader) {
            published.readers.insert(reader, (from, Instant::now()));
            logs.progress.send_replace(());
        }
        let page = published.changes.range(from + 1..).take(PAGE_CHANGES_MAX);
        let (numbers, changes): (Vec<u64>, Vec<KeyChange>) = page.unzip();
        let (run, after) = (published.run.map_or(0, |it| it.0), numbers.last().copied());
        let frame = PeerFrame::KeyChanges {
            run,
            is_from_start: from == 0,
            after: after.unwrap_or(published.last),
            changes,
        };
        let mut news = logs.news.subscribe();
        Ok(Page { frame, wait: async move { _ = timeout(HOLD, news.changed()).await }.boxed() })
    }

    /// A page. One with no changes is followed by `Yes` when it is time to ask again.
    pub(crate) async fn key_changes(&self, caller: PublicKey, cursor: KeyCursor) -> Answer {
        let Page { frame, wait } = self.key_page(caller, cursor).await?;
        let is_empty =
            matches!(&frame, PeerFrame::KeyChanges { changes, .. } if changes.is_empty());
        let again =
            is_empty.then(|| wait.map(|()| one(PeerFrame::Yes.to_bytes())).flatten_stream());
        Ok(one(frame.to_bytes()).chain(stream::iter(again).flatten()).boxed())
    }

    /// The head that this server keeps for `user`, if it is in the list.
    pub(crate) async fn key_head(&self, user: PublicKey) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let (view, home) =
            (self.replica.shards[0].confirmed_view().await?, self.replica.config.key.public());
        let vault = view.vaults.rows().get(&user).filter(|it| it.change_at(home).is_some());
        Ok(vault.map_or(PeerFrame::No, |it| PeerFrame::KeyHead(it.head().into())))
    }

    /// Returns once every authority that follows this server has acted on its present list, and the
    /// witness has it, or they have had their time.
    pub async fn spread_keys(self: &Arc<Self>) {
        let (replica, request) = (&self.replica, ReplicaRequest::SpreadKeys);
        let ask = |peer| ask_replica(&replica.host, &replica.config, peer, &request);
        let fellows = timeout(SPREAD_LIMIT, join_all(replica.config.peers().map(ask)));
        _ = futures::join!(
            fellows,
            self.await_key_readers(),
            timeout(SPREAD_LIMIT, self.leave_keys())
        );
    }

    /// The same for those that follow this replica.
    pub(crate) async fn await_key_readers(&self) -> PeerFrame {
        let logs = &self.key_logs;
        let all_have_read = async {
            self.publish_keys().await.ok()?;
            let (mut progress, last) = (logs.progress.subscribe(), logs.published.lock().last);
            let (_, began) = logs.published.lock().run?;
            // Readers that an earlier process had are not known yet. They ask before they serve.
            sleep_until(began + RETRY_AFTER).await;
            logs.published.lock().forget_readers_who_left();
            while logs.published.lock().readers.values().any(|(after, _)| *after < last) {
                progress.changed().await.ok()?;
            }
            Some(PeerFrame::Yes)
        };
        timeout(SPREAD_LIMIT, all_have_read).await.ok().flatten().unwrap_or(PeerFrame::No)
    }
}
