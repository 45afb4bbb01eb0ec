//! A server tells its addresses to those that must find it while nobody is online: the homes, the
//! standby and the latest former servers of each of its groups, and the sources that it is a standby for.
//!
//! It cannot tell whether they have changed since those last heard. So each new leader owes them again.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_machine::{Caused, Command, Group, HomeStep, Outcome, Part, View};
use guildhall_protocol::{Card, Hint, Problem, PublicKey, Signed};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};

use super::queues::Payment;
use super::{Debt, Debts, Kind};
use crate::Authority;
use crate::leases::addresses_now;
use crate::peers::Peer;

/// One debt to each server, however many groups name it.
fn debts<'a, Hints: Iterator<Item = &'a Hint>>(
    view: &'a View,
    creditors: impl Fn(&'a Group) -> Hints,
) -> Debts {
    let mut owed = BTreeMap::new();
    for (id, group) in &view.groups {
        owed.extend(creditors(group).map(|hint| (hint, *id)));
    }
    let debt = |(hint, tenure): (&Hint, _)| (hint.clone(), Debt { tenure, kind: Kind::Addresses });
    owed.into_iter().map(debt).collect()
}

/// A source follows only one step of a move at a time, so it is told before the next.
pub fn to_sources(view: &View) -> Debts {
    debts(view, |group| {
        group.tenure.following.iter().map(|it| addresses_now(view, group.id().group, &it.source))
    })
}

pub fn to_dependents(view: &View) -> Debts {
    debts(view, |group| {
        let homes = group.homes.contacts().filter(|kept| kept.is_told).map(|kept| kept.hint());
        let all = homes.chain(group.tenure.standby()).chain(&group.tenure.ancestry.formers);
        all.filter(|_| group.tenure.governs())
    })
}

pub async fn tell(authority: &Arc<Authority>, link: &Peer) -> Option<Payment> {
    let request = PeerRequest::Addresses { card: authority.replica.card() };
    Some(match authority.call_peer(link, request).await? {
        Heard::Peer(PeerFrame::Yes) => Payment::Settled,
        _ => Payment::Refused,
    })
}

impl Authority {
    /// Files `card` for the groups that `caller` governs, and for those whose standby it is.
    pub(crate) async fn take_addresses(
        &self,
        caller: PublicKey,
        card: Signed<Card>,
    ) -> Answer<PeerFrame> {
        let (replica, hint) = (&self.replica, card.value.hint.clone());
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if hint.server != caller || !card.is_valid() {
            return Err(bad_request("the card is not valid, or not the caller's own"));
        }
        for shard in &replica.shards {
            shard.confirmed_view().await?;
            let (view, census) = shard.state.census();
            let groups = view.groups.values().take_while(|_| census.has(Part::Standby, caller));
            for group in groups.filter(|it| it.tenure.has_standby_moved(&hint)) {
                let (tenure, time) = (group.id(), group.time(shard.log.now()));
                let caused = Caused::card(tenure.group, caller);
                let _allowed = replica.book_caused((group, time), caused, None)?;
                let step = HomeStep::StandbyMoved { hint: hint.clone(), salt: shard.state.salt() };
                let Outcome::Done = shard.propose(&Command::Homes { tenure, step }).await? else {
                    return Err(Problem::Unavailable.into());
                };
            }
        }
        replica.spread_card(card);
        Ok(PeerFrame::Yes)
    }
}
