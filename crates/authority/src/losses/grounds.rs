//! Whether this server may declare a loss, by what it holds and has heard.

use std::sync::Arc;

use guildhall_machine::{Group, Known, NoCopy};
use guildhall_protocol::{GroupId, LossOrder, PublicKey, Signed};

use super::{Risk, Run};
use crate::Reopening;
use crate::stored_loss::lacks_settlement;

/// What a loss may rest on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Basis {
    /// The owner's order alone. A former owner's must not set off the standing order.
    Order,
    /// The standing order, or the owner's. One that takes a group from another server may be from an
    /// outage long over, so it counts only while nobody answers, and never for a rescue.
    Own,
    /// Either, for a group that the operator has named.
    Any,
    /// The rescue that the owner has signed ahead.
    Ahead,
}

/// A copy, and the chain and the order by which it may go on.
pub struct Grounds {
    pub copy: Arc<Group>,
    pub known: Known,
    own: PublicKey,
}

impl Grounds {
    /// Whether the loss takes the group from another server.
    pub fn is_foreign(&self) -> bool {
        self.known.chain.current().server != self.own
    }

    /// Whether this server does so from its copy as the standby. Any other order chooses between branches
    /// that have parted, or names an old copy.
    pub fn is_rescue(&self) -> bool {
        let is_plain = |it: &Arc<Signed<LossOrder>>| {
            it.value.settles.is_none() && it.value.overrules.is_none()
        };
        self.is_foreign()
            && self.copy.tenure.following.is_some()
            && self.known.chain.provisions().standby == Some(self.own)
            && self.known.order.as_ref().is_some_and(is_plain)
    }
}

impl Run<'_> {
    /// `None` if `group` is not stopped here.
    pub(super) fn grounds(
        &self,
        group: GroupId,
        basis: Basis,
    ) -> Option<Result<Grounds, Reopening>> {
        let replica = &self.authority.replica;
        let (view, own) = (replica.shard(group).view(), replica.config.key.public());
        let (copy, mut known) =
            (view.stopped(group)?.clone(), Known::clone(&*replica.known(group)?));
        match basis {
            Basis::Own if known.chain.current().server != own && self.risk == Risk::None => {
                known.order = None
            }
            Basis::Ahead => {
                known.order = view
                    .leases
                    .orders
                    .get(&group)
                    .filter(|it| known.chain.awaits(&it.value))
                    .cloned();
                if known.order.is_none() {
                    return Some(Err(Reopening::NeedsOwner { owner: known.chain.owner() }));
                }
            }
            _ => {}
        }
        let is_overruled = known.order.as_ref().is_some_and(|it| it.value.overrules.is_some());
        let is_outranked = known.order.is_none() && known.chain.only_outranks(&copy.tenure.chain);
        if is_outranked && (self.risk == Risk::None || basis == Basis::Order) {
            return Some(Err(Reopening::Objections));
        }
        if is_overruled || is_outranked {
            let rival_loss = known.rival_loss.max(known.chain.current().loss);
            known = Known { rival_loss, order: known.order, ..copy.tenure.chain.clone().into() };
        }
        let (chain, is_ordered) = (&known.chain, known.order.is_some());
        let (may_declare, server) =
            (copy.may_declare_loss(chain, own, is_ordered), chain.current().server);
        Some(Err(match view.copy_for(chain) {
            Err(NoCopy::NotHeld) => return None,
            _ if lacks_settlement(&known) => Reopening::Disputed,
            _ if !may_declare && server != own => Reopening::Elsewhere { server },
            Err(NoCopy::OtherBranch) => Reopening::OtherBranch,
            Err(NoCopy::Torn) => Reopening::Torn,
            Ok(_) if !may_declare || basis == Basis::Order && !is_ordered => {
                Reopening::NeedsOwner { owner: chain.owner() }
            }
            Ok(_) => return Some(Ok(Grounds { copy, known, own })),
        }))
    }
}
