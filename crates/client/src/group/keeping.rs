//! Loading a group from its store, and merging it back.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::state::store::{Kept, Store};
use crate::{Client, Error, Group, GroupState};

fn storage(error: impl ToString) -> Error {
    Error::Storage(error.to_string())
}

impl Client {
    /// The group that `store` has, or else the one that `fresh` founds or joins. It is kept there from
    /// now on, and whatever waits in its outbox is sent.
    pub async fn open(
        &self,
        store: impl Store,
        fresh: impl Future<Output = Result<Group, Error>>,
    ) -> Result<Group, Error> {
        if let Some(state) = store.read().map_err(storage)? {
            let group = self.restore_from(store, state);
            group.outbox();
            return Ok(group);
        }
        let group = fresh.await?;
        group.keep_in(store);
        group.persist_aside().await.map(|()| group)
    }

    /// [Restores](Self::restore) a `state` that was just read from `store`, and keeps it there.
    pub fn restore_from(&self, store: impl Store, state: GroupState) -> Group {
        let group = self.restore(state);
        group.keep(store, Some(group.state()));
        group
    }
}

impl Group {
    /// Has [`Self::persist`], the outbox and [`Texts`](crate::Texts) keep the state in `store`.
    pub fn keep_in(&self, store: impl Store) {
        self.keep(store, None);
    }

    fn keep(&self, store: impl Store, base: Option<GroupState>) {
        let (store, (served, calls)) = (Box::new(store), Default::default());
        *self.0.kept.lock() = Some(Arc::new(Kept { store, base: base.into(), served, calls }));
    }

    /// Adds what this process has learnt to what others may have stored meanwhile. It blocks. A
    /// failure changes nothing here, so the next call does the same work.
    pub fn persist(&self) -> Result<(), Error> {
        let Some(kept) = self.0.kept.lock().clone() else { return Ok(()) };
        let (mut base, mut own) = (kept.base.lock(), None);
        let blank = GroupState::new(self.id(), 0, &[]);
        let mut merge = |stored: Option<GroupState>| {
            let Some(stored) = stored else { return own.insert(self.state()).clone() };
            if stored.id != self.id() {
                return stored;
            }
            let base = base.as_ref().unwrap_or(&blank);
            // The stored items name its tenures.
            if let Some(chain) = &stored.chain
                && self.chain().is_some_and(|ours| ours.contest(chain).is_better())
            {
                let _ = self.learn(&chain.part(0, stored.card.clone()), None);
            }
            let has_news = {
                let knowledge = &mut *self.knowledge();
                let before = knowledge.writes.outbox.clone();
                knowledge.writes.outbox.merge(&stored.outbox, &base.outbox);
                // The outbox sends these again after a loss, whichever process sent them first.
                knowledge.reader.losses.merge_own(stored.losses.own.clone(), &base.losses);
                knowledge.writes.outbox.all() != before.all()
            };
            // The process that added an item may have ended.
            if has_news {
                self.hasten_outbox();
            }
            let mut state = own.insert(self.state()).clone();
            state.merge_since(base, stored);
            state
        };
        kept.store.update(&mut merge).map_err(storage)?;
        *base = Some(own.ok_or_else(|| storage("the store has another group"))?);
        Ok(())
    }

    /// The same on a thread for blocking work.
    pub(crate) async fn persist_aside(&self) -> Result<(), Error> {
        let Some(kept) = self.0.kept.lock().clone() else { return Ok(()) };
        if !kept.store.blocks() {
            return self.persist();
        }
        let call = kept.calls.fetch_add(1, Ordering::SeqCst) + 1;
        let mut served = kept.served.lock().await;
        if *served < call {
            let (group, calls) = (self.clone(), kept.calls.load(Ordering::SeqCst));
            tokio::task::spawn_blocking(move || group.persist()).await.map_err(storage)??;
            *served = calls;
        }
        Ok(())
    }
}
