//! Loading a group from its store, and merging it back.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::group::Writes;
use crate::state::store::{Kept, Store};
use crate::{Client, Error, Group, GroupState};

fn storage(error: impl ToString) -> Error {
    Error::Storage(error.to_string())
}

/// Does `work` on a thread for blocking work, if `store` needs one.
async fn aside<T: Send + 'static>(
    store: &dyn Store,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    match store.blocks() {
        true => tokio::task::spawn_blocking(work).await.map_err(storage)?,
        false => work(),
    }
}

impl Client {
    /// The group that `store` has, or else the one that `fresh` founds or joins. It is kept there from
    /// now on, and whatever waits in its outbox is sent.
    pub async fn open(
        &self,
        store: impl Store,
        fresh: impl Future<Output = Result<Group, Error>>,
    ) -> Result<Group, Error> {
        let store: Arc<dyn Store> = Arc::new(store);
        let reading = store.clone();
        if let Some(state) = aside(&*store, move || reading.read().map_err(storage)).await? {
            let group = self.restore(state);
            group.keep(store, Some(group.state()));
            group.outbox();
            return Ok(group);
        }
        let group = fresh.await?;
        group.keep(store, None);
        group.persist_aside().await.map(|()| group)
    }

    /// [Restores](Self::restore) a `state` that was just read from `store`, and keeps it there.
    pub fn restore_from(&self, store: impl Store, state: GroupState) -> Group {
        let group = self.restore(state);
        group.keep(Arc::new(store), Some(group.state()));
        group
    }
}

impl Group {
    /// Has [`Self::persist`], each write, the outbox and [`Texts`](crate::Texts) keep the state in `store`.
    pub fn keep_in(&self, store: impl Store) {
        self.keep(Arc::new(store), None);
    }

    fn keep(&self, store: Arc<dyn Store>, base: Option<GroupState>) {
        let has_places = base.as_ref().is_some_and(|it| it.cursors.is_resumed()).into();
        let (base, (served, calls)) = (base.into(), Default::default());
        *self.0.kept.lock() = Some(Arc::new(Kept { store, base, has_places, served, calls }));
    }

    /// Adds what this process has learnt to what others may have stored meanwhile. It blocks. A
    /// failure changes nothing here, so the next call does the same work.
    pub fn persist(&self) -> Result<(), Error> {
        self.persist_as(|_| self.state())
    }

    /// `cut` gives the state to store, from the one that was stored last.
    fn persist_as(&self, cut: impl Fn(&GroupState) -> GroupState) -> Result<(), Error> {
        let Some(kept) = self.0.kept.lock().clone() else { return Ok(()) };
        let (mut base, mut own) = (kept.base.lock(), None);
        let blank = GroupState::new(self.id(), 0, &[]);
        let mut merge = |stored: Option<GroupState>| {
            let base = base.as_ref().unwrap_or(&blank);
            let Some(stored) = stored else { return own.insert(cut(base)).clone() };
            if stored.id != self.id() {
                return stored;
            }
            // The stored items name its tenures.
            if let Some(chain) = &stored.chain
                && self.chain().is_some_and(|ours| ours.contest(chain).is_better())
            {
                let _ = self.learn(&chain.part(0, stored.card.clone()), None);
            }
            let has_news = {
                let Writes { record, erased, .. } = &mut *self.writes();
                erased.merge(&stored.erased);
                let before = record.clone();
                record.merge(&stored.record, &base.record);
                record.all() != before.all()
            };
            // The process that added an item may have ended.
            if has_news {
                self.hasten_outbox();
            }
            let mut state = own.insert(cut(base)).clone();
            state.merge_since(base, stored);
            state
        };
        kept.store.update(&mut merge).map_err(storage)?;
        let own = base.insert(own.ok_or_else(|| storage("the store has another group"))?);
        kept.has_places.store(own.cursors.is_resumed(), Ordering::SeqCst);
        Ok(())
    }

    /// Whether its store has it, or is being given it.
    pub(crate) fn is_stored(&self) -> bool {
        let kept = self.0.kept.lock().clone();
        kept.is_some_and(|it| it.base.try_lock().is_none_or(|base| base.is_some()))
    }

    /// Stores all but how far events were delivered, since the application may still be handling one.
    pub(crate) async fn persist_record(&self) -> Result<(), Error> {
        let Some(kept) = self.0.kept.lock().clone() else { return Ok(()) };
        let group = self.clone();
        let persist = move || {
            group.persist_as(|base| {
                let mut state = GroupState { cursors: base.cursors.clone(), ..group.state() };
                state.losses.trails.clone_from(&base.losses.trails);
                for &(stream, position) in state.rewinds.iter().skip(base.rewinds.len()) {
                    state.cursors.rewind(stream, position);
                }
                state
            })
        };
        aside(&*kept.store, persist).await
    }

    /// Stores where a group that had never been read begins. Or a run that is killed now would leave
    /// the next to start at its own first screen.
    pub(crate) async fn persist_first_places(&self) -> Result<(), Error> {
        let kept = self.0.kept.lock().clone();
        match kept.is_none_or(|it| it.has_places.load(Ordering::SeqCst)) {
            true => Ok(()),
            false => self.persist_aside().await,
        }
    }

    /// Has `heir`, a copy under another key, take this group's place in its store. The outbox is
    /// then the heir's to send.
    pub(crate) fn hand_on(&self, heir: &Self) {
        let was_in_use = self.writes().sending.take().is_some();
        if was_in_use {
            heir.ready_outbox();
        }
        if let Some(kept) = self.0.kept.lock().clone() {
            let base = kept.base.lock().clone().map(|it| GroupState { rewinds: Vec::new(), ..it });
            heir.keep(kept.store.clone(), base);
        }
    }

    /// [`Self::persist`] on a thread for blocking work.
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
