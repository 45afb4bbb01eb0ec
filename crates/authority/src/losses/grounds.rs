//! Reads the [facts](Facts) of a stopped group from a view and a chain.

use std::sync::Arc;

use guildhall_machine::{Group, Known, NoCopy, View};
use guildhall_protocol::{LossOrder, PublicKey, Signed};
use guildhall_tenure::loss::{Facts, Refusal, Seat};

/// What a loss may rest on.
#[derive(Clone)]
pub enum Basis {
    /// This order alone. A former owner's must not set off the standing order.
    Order(Arc<Signed<LossOrder>>),
    /// The standing order, or a filed one for a group that is this server's.
    Own,
    /// Any that is filed, for a group that the operator has named.
    Filed,
    /// The rescue that the owner has signed ahead, for as long as the group is at this lost server.
    Ahead(PublicKey),
}

/// A copy, and the chain and the order by which it would go on.
pub struct Grounds {
    pub copy: Arc<Group>,
    pub known: Known,
    pub facts: Facts,
}

/// A plain loss could outrank the rival, and make two servers take turns.
pub fn lacks_settlement(known: &Known) -> bool {
    known.is_disputed() && known.order.as_ref().is_none_or(|it| it.value.settles.is_none())
}

impl Grounds {
    /// `None` if the group is not stopped at the `own` server.
    pub fn of(view: &View, mut known: Known, own: PublicKey, basis: &Basis) -> Option<Self> {
        let group = known.chain.group();
        let copy = view.stopped(group)?.clone();
        let is_filed = !known.is_disputed()
            && view.stored_losses.get(&group).is_some_and(|it| it.chain == known.chain);
        known.order = match basis {
            Basis::Order(order) => Some(order.clone()).filter(|it| known.chain.awaits(&it.value)),
            Basis::Own => known.order.take().filter(|_| known.chain.current().server == own),
            Basis::Filed => known.order.take(),
            Basis::Ahead(lost) => {
                let order = view.leases.rescue_ahead(&known.chain).cloned();
                order.filter(|_| known.chain.current().server == *lost)
            }
        };
        let order = known.order.clone();
        let order = order.as_ref().map(|it| &it.value);
        let is_outranked = order.is_none() && known.chain.only_outranks(&copy.tenure.chain);
        if is_outranked || order.is_some_and(|it| it.overrules.is_some()) {
            let rival_loss = known.rival_loss.max(known.chain.current().loss);
            known = Known { rival_loss, order: known.order, ..copy.tenure.chain.clone().into() };
        }
        let chain = &known.chain;
        let seat = match order {
            _ if chain.current().server == own => Seat::Authority,
            Some(it) if it.settles.is_some() => Seat::Chosen,
            Some(it) if it.overrules.is_some() => Seat::Other,
            _ if copy.tenure.is_copy() && chain.provisions().standby == Some(own) => Seat::Standby,
            _ => Seat::Other,
        };
        let flaw = match view.copy_for(chain) {
            // Only the owner chooses an earlier copy.
            Ok(_)
                if matches!(basis, Basis::Ahead(_))
                    && (matches!(seat, Seat::Other | Seat::Chosen)
                        || !copy.is_for_rescue(chain, own)) =>
            {
                Some(Refusal::Torn)
            }
            Ok(_) => None,
            Err(NoCopy::NotHeld) => return None,
            Err(NoCopy::OtherBranch) => Some(Refusal::OtherBranch),
            Err(NoCopy::Torn) => Some(Refusal::Torn),
        };
        let has_right = copy.may_declare_loss(chain, own, order.is_some())
            && (order.is_some() || matches!(basis, Basis::Own | Basis::Filed));
        let is_disputed = lacks_settlement(&known);
        let facts = Facts { seat, has_right, is_outranked, is_disputed, flaw, is_filed };
        Some(Self { copy, known, facts })
    }
}
