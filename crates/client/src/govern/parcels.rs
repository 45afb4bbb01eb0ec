//! The owner carries the end of a handoff between two servers that have lost contact.

use std::sync::Arc;

use futures::future::select_ok;
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::{Delivery, Frame, Hint, Parcel, Request};
use tokio::time::{sleep, timeout};

use crate::{Error, Group, Link};

/// Each carries about a thousand seals. Two servers that lie cannot keep the owner busy for ever.
const ROUNDS_MAX: usize = 1024;

impl Group {
    /// As the owner, finishes a handoff whose source has released the group and cannot reach `target`.
    /// Returns whether `target` has now begun its tenure. [`Self::move_to`] does this by itself.
    pub async fn finish_handoff(&self, target: &Hint) -> bool {
        let Some(last) = self.chain().map(|chain| *chain.current()) else { return false };
        last.server == target.server && self.carry(last.number, target).await.is_some()
    }

    /// The answer to `ask`, which is repeated if nobody served because a handoff had to be finished.
    pub(crate) async fn once_finished<T, F: Future<Output = Result<T, Error>>>(
        &self,
        target: &Hint,
        ask: impl Fn() -> F,
    ) -> Result<T, Error> {
        match ask().await {
            Err(error) if error.is_passing() && self.finish_handoff(target).await => ask().await,
            answered => answered,
        }
    }

    /// Returns once `target` serves `tenure`, whose record shows only that the source has released it.
    pub(crate) async fn until_served(&self, tenure: u32, target: &Hint) -> Result<(), Error> {
        let probe = || async move {
            // The source waits for the target before it gives a parcel, so the first try need not wait.
            let carried = async {
                if self.carry(tenure, target).await.is_none() {
                    self.see_through(tenure, target).await;
                }
            };
            tokio::select! {
                biased;
                served = self.probe() => served,
                () = carried => self.probe().await,
            }
        };
        self.once_finished(target, probe).await.map(drop)
    }

    /// Returns once `target` has begun `tenure`, and carries what that takes.
    pub(crate) async fn see_through(&self, tenure: u32, target: &Hint) {
        loop {
            sleep(WAIT_LIMIT).await;
            if self.carry(tenure, target).await.is_some() {
                return;
            }
        }
    }

    /// Whether `target` says that it awaits the rest of its copy. No release comes before that.
    pub(crate) async fn has_promised(&self, tenure: u32, target: &Hint) -> bool {
        let link = self.client().link(target);
        let answer = timeout(WAIT_LIMIT, self.deliver(&link, tenure, None)).await;
        matches!(answer, Ok(Some(Frame::Parcel(_))))
    }

    async fn carry(&self, tenure: u32, target: &Hint) -> Option<()> {
        let source = *self.chain()?.tenure(tenure.checked_sub(1)?)?;
        let (link, mut brought) = (self.client().link(target), None);
        for _ in 0..ROUNDS_MAX {
            let holdings = match self.deliver(&link, tenure, brought).await? {
                Frame::Parcel(holdings) => holdings,
                Frame::Chain(part) => {
                    self.learn(&part, &link).ok()?;
                    return (self.chain()?.tenure(tenure)?.server == target.server).then_some(());
                }
                _ => return None,
            };
            let mut hints = Vec::from_iter(self.finder().directory.sources().cloned());
            hints.extend(self.client().options().home.clone().filter(|home| !hints.contains(home)));
            hints.retain(|hint| hint.server == source.server);
            hints.first()?;
            let fetch = |hint: Hint| {
                let (link, holdings) = (self.client().link(&hint), holdings.clone());
                Box::pin(async move {
                    match self.deliver(&link, source.number, Some(holdings)).await {
                        Some(Frame::Parcel(parcel)) => Ok(parcel),
                        _ => Err(()),
                    }
                })
            };
            brought = Some(select_ok(Vec::from_iter(hints.into_iter().map(fetch))).await.ok()?.0);
        }
        None
    }

    async fn deliver(
        &self,
        link: &Arc<Link>,
        tenure: u32,
        parcel: Option<Parcel>,
    ) -> Option<Frame> {
        let delivery = Delivery { server: link.server(), group: self.id(), tenure, parcel };
        let request =
            Request::Deliver(self.client().owner_key(&*self.chain()?).ok()?.sign(delivery));
        // The source first waits for the target.
        let limit = self.client().options().time_limit.saturating_add(WAIT_LIMIT);
        let answer = self.client().call_within(limit, link, &request).await;
        self.client().dispatcher().release(link);
        answer.ok()
    }
}
