//! A loss that gives up another server begins only once that can confirm nothing more.
//!
//! It may be cut off, and serve on its [lease](crate::lease). Whoever has filed the loss renews that no more.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use guildhall_flow::{LEASE_END, RETRY_MAX};
use guildhall_host::Lane;
use guildhall_machine::{Group, Known};
use guildhall_protocol::{Chain, PublicKey, Record};
use tokio::time::sleep;

use super::Run;
use crate::Reopening;
use crate::peers::Peer;

/// Who may have a lease on the group that a loss takes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Server(PublicKey),
    /// That of the branch which the loss overrules.
    Overruled,
}

impl Holder {
    /// For the loss that ends `chain`. Only a group with a standby has a lease.
    fn before(chain: &Chain) -> Option<Self> {
        let (loss, earlier) = chain.records().split_last()?;
        let Record::Loss(loss) = loss else { return None };
        if loss.value.order.as_ref()?.value.overrules.is_some() {
            return Some(Self::Overruled);
        }
        let before = Chain::restore(chain.group(), earlier).ok()?;
        let server = before.current().server;
        (server != loss.value.server && before.provisions().standby.is_some())
            .then_some(Self::Server(server))
    }
}

impl Run<'_> {
    /// Goes on by the stored loss that ends `chain`. Each call counts its own wait, so no crash shortens one.
    pub(super) async fn begin(&self, chain: &Arc<Chain>) -> Reopening {
        let (authority, group) = (self.authority, chain.group());
        let shard = authority.replica.shard(group);
        let copy = shard.view().stopped(group).cloned();
        if let Some((copy, holder)) = copy.zip(Holder::before(chain)) {
            let (known, mut phases) = (Known::from(chain.clone()), shard.state.phases.subscribe());
            // This server may be one that renews the lease.
            if authority.replica.file(&known).await.is_err() {
                return Reopening::Unsaved;
            }
            let is_stored = || authority.stored_loss(group).is_some_and(|it| it.chain == *chain);
            tokio::select! {
                biased;
                () = async { while is_stored() && phases.changed().await.is_ok() {} } => {}
                () = self.outlast_lease(&copy, &known, holder) => {}
            }
        }
        authority.begin_stored_loss(chain).await
    }

    /// Returns once `holder` has stood down, or has no lease from any server that files `known`.
    async fn outlast_lease(&self, copy: &Group, known: &Known, holder: Holder) {
        let (witnesses, leases) = (self.audience(copy), FuturesUnordered::new());
        let mut stops = FuturesUnordered::new();
        for witness in &witnesses {
            if holder == Holder::Server(witness.link.server()) {
                stops.push(self.stand_down(&witness.link, known));
                continue;
            }
            leases.push(async move {
                if self.call(witness, known).await.is_some() {
                    sleep(LEASE_END).await;
                }
            });
        }
        tokio::select! {
            biased;
            Some(()) = stops.next() => {}
            _ = join(sleep(LEASE_END), leases.count()) => {}
        }
    }

    /// Returns once the server at `link` has `known` in its log, which ends its tenure.
    async fn stand_down(&self, link: &Peer, known: &Known) {
        let show = || self.authority.compare((link, Lane::Live), known.chain.group(), Some(known));
        while !show().await.flatten().is_some_and(|filed| filed.follows(&known.chain)) {
            sleep(RETRY_MAX).await;
        }
    }
}
