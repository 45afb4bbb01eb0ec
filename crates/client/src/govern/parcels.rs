//! The owner, any member or a newcomer carries the end of a handoff between two servers that have lost contact.

use std::sync::Arc;

use futures::future::select_ok;
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::limits::PARCEL_ROUNDS_MAX;
use guildhall_protocol::{Delivery, Frame, Hint, Parcel, Request};
use tokio::time::{sleep, timeout};

use crate::{Error, Group, Link};

/// Who carries.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Carrier {
    Owner,
    /// One begins at the source, which gives nothing unless it is parted from the target.
    Member,
    /// The same, by the key of an invite.
    Newcomer,
}

impl Group {
    /// As the owner, finishes a handoff whose source has released the group and cannot reach `target`.
    /// Returns whether `target` has now begun its tenure. [`Self::move_to`] does this by itself.
    pub async fn finish_handoff(&self, target: &Hint) -> bool {
        let Some(last) = self.chain().map(|chain| *chain.current()) else { return false };
        last.server == target.server
            && self.carry(Carrier::Owner, last.number, target).await.is_some()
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
                if self.carry(Carrier::Owner, tenure, target).await.is_none() {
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
            if self.carry(Carrier::Owner, tenure, target).await.is_some() {
                return;
            }
        }
    }

    /// Whether `target` says that it awaits the rest of its copy. No release comes before that.
    pub(crate) async fn has_promised(&self, tenure: u32, target: &Hint) -> bool {
        let link = self.client().link(target);
        let answer = timeout(WAIT_LIMIT, self.deliver(Carrier::Owner, &link, tenure, None)).await;
        matches!(answer, Ok(Some(Frame::Parcel(_))))
    }

    /// The target of a handoff that has never answered the user may be waiting for its seals.
    pub(crate) fn carry_if_unserved(&self) -> Option<()> {
        let (chain, target) = (self.chain()?, self.card()?.hint);
        let [.., source, last] = *chain.tenures() else { return None };
        let is_due = last.copied.is_none()
            && source.server != last.server
            && self.knowledge().served_after(source.number).is_empty();
        (is_due && !std::mem::replace(&mut self.finder().is_carrying, true)).then_some(())?;
        let group = self.clone();
        tokio::spawn(async move {
            if group.carry(Carrier::Member, last.number, &target).await.is_none() {
                group.carry(Carrier::Newcomer, last.number, &target).await;
            }
            group.finder().is_carrying = false;
        });
        Some(())
    }

    async fn carry(&self, carrier: Carrier, tenure: u32, target: &Hint) -> Option<()> {
        let link = self.client().link(target);
        let mut brought = match carrier {
            Carrier::Owner => None,
            _ => Some(self.fetch_parcel(carrier, tenure, None).await?),
        };
        for _ in 0..PARCEL_ROUNDS_MAX {
            let holdings = match self.deliver(carrier, &link, tenure, brought).await? {
                Frame::Parcel(holdings) => holdings,
                Frame::Chain(part) => {
                    self.learn(&part, &link).ok()?;
                    return (self.chain()?.tenure(tenure)?.server == target.server).then_some(());
                }
                _ => return None,
            };
            brought = Some(self.fetch_parcel(carrier, tenure, Some(holdings)).await?);
        }
        None
    }

    /// What the server before `tenure` has for a target with these `holdings`.
    async fn fetch_parcel(
        &self,
        carrier: Carrier,
        tenure: u32,
        holdings: Option<Parcel>,
    ) -> Option<Parcel> {
        let source = *self.chain()?.tenure(tenure.checked_sub(1)?)?;
        let mut hints = Vec::from_iter(self.finder().directory.sources().cloned());
        hints.extend(self.client().options().home.clone().filter(|home| !hints.contains(home)));
        hints.retain(|hint| hint.server == source.server);
        hints.first()?;
        let fetch = |hint: Hint| {
            let (link, holdings) = (self.client().link(&hint), holdings.clone());
            Box::pin(async move {
                match self.deliver(carrier, &link, source.number, holdings).await {
                    Some(Frame::Parcel(parcel)) => Ok(parcel),
                    _ => Err(()),
                }
            })
        };
        Some(select_ok(Vec::from_iter(hints.into_iter().map(fetch))).await.ok()?.0)
    }

    async fn deliver(
        &self,
        carrier: Carrier,
        link: &Arc<Link>,
        tenure: u32,
        parcel: Option<Parcel>,
    ) -> Option<Frame> {
        let key = match carrier {
            Carrier::Owner => self.client().owner_key(&*self.chain()?).ok()?.clone(),
            Carrier::Member => self.client().keyring().first().clone(),
            Carrier::Newcomer => self.finder().invite.clone()?,
        };
        let member = (carrier != Carrier::Owner).then(|| key.public());
        let delivery = Delivery { server: link.server(), group: self.id(), tenure, parcel, member };
        let request = Request::Deliver(key.sign(delivery));
        // The source first waits for the target.
        let limit = self.client().options().time_limit.saturating_add(WAIT_LIMIT);
        let answer = self.client().call_within(limit, link, &request).await;
        self.client().dispatcher().release(link);
        answer.ok()
    }
}
