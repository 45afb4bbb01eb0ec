//! Finishes a stored loss whose call was cut short, unless the server that it gives up has come back.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_flow::{SWEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::Lane;
use guildhall_machine::StoredLoss;
use guildhall_protocol::{Frame, GroupId, Hash, Hint, Request};
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;
use crate::witnesses::witnesses_of;

/// What is known of the server that a stored loss gives up, since that was ordered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    /// Every witness answers, and none has heard from it. Or the loss gives up no other server.
    Lasts,
    /// A witness that is silent may have.
    Unknown,
    /// It may have given receipts, which the loss would take.
    IsOver,
}

/// Runs on the leader, for as long as `group` has a stored loss that a witness may have filed.
pub async fn finish_loss(authority: Arc<Authority>, group: GroupId) {
    loop {
        let filed = authority.replica.shard(group).view().filed_loss(group).cloned();
        if let Some(chain) = &filed {
            authority.begin_filed_loss(chain).await;
        }
        sleep(SWEEP_PERIOD).await;
        let Some(stored) = authority.stored_loss(group).filter(|_| filed.is_none()) else {
            continue;
        };
        if authority.outage(&stored).await == Outage::Lasts {
            authority.resume_loss(group).await;
        }
    }
}

impl Authority {
    pub(crate) fn is_fed_since(&self, stored: &StoredLoss) -> bool {
        let (group, cut) = (stored.chain.group(), stored.cut);
        self.replica.shard(group).view().stopped(group).is_some_and(|it| it.tenure.last_cut() > cut)
    }

    /// A server that governs leaves a signed tick with each witness every few seconds.
    pub(crate) async fn outage(&self, stored: &StoredLoss) -> Outage {
        let (replica, group) = (&self.replica, stored.chain.group());
        let (shard, own) = (replica.shard(group), replica.config.key.public());
        let Some((copy, known)) = shard.view().stopped(group).cloned().zip(replica.known(group))
        else {
            return Outage::Unknown;
        };
        let given_up = known.chain.current().server;
        if !stored.may_follow(&known) || self.is_fed_since(stored) {
            return Outage::IsOver;
        }
        if given_up == own {
            return Outage::Lasts;
        }
        let request = Request::Vouch { servers: vec![given_up], root: Hash::ZERO, tick: None };
        let ask = async |hint: &Hint| match Peer::new(replica, hint)
            .request(&request, Lane::History, WAIT_LIMIT)
            .await
        {
            Some(_) if hint.server == given_up => Outage::IsOver,
            None if hint.server == given_up => Outage::Lasts,
            Some(Frame::Vouch { ticks, .. }) => {
                let mut later = ticks.iter().filter(|it| it.value.time > stored.time);
                let has_ticked = later.any(|it| it.claim(given_up).holds());
                if has_ticked { Outage::IsOver } else { Outage::Lasts }
            }
            _ => Outage::Unknown,
        };
        let hints = witnesses_of(&copy, shard.log.now()).chain(known.hint());
        let hints = BTreeSet::from_iter(hints.filter(|hint| hint.server != own));
        join_all(hints.into_iter().map(ask)).await.into_iter().max().unwrap_or(Outage::Unknown)
    }
}
