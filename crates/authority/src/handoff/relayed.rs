//! Holds a copy to the group-wide commits that homes have relayed.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::Lane;
use guildhall_machine::{Demands, Group, Hashed};
use guildhall_protocol::limits::{ADDRESSES_MAX, MANDATE_HOMES_MAX};
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{
    Content, GroupId, Head, Hint, Order, Problem, PublicKey, Signed, Statement,
};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load};

use super::import::Import;
use super::mandate::demand;
use crate::peers::Peer;
use crate::relayed_heads::Shown;
use crate::rollback::WITNESS_WAIT;
use crate::{Authority, LocalTenure};

const CALLS_MAX: usize = MANDATE_HOMES_MAX * ADDRESSES_MAX;

/// Gives the furthest group-wide head that the home in this process has passed on.
pub trait Relayed: FnOnce(GroupId) -> Option<Signed<Statement>> {}

impl<F: FnOnce(GroupId) -> Option<Signed<Statement>>> Relayed for F {}

/// A home's answer. Only the server that the owner has ordered the group to gets a head.
pub async fn show_relayed(
    authority: &Arc<Authority>,
    caller: PublicKey,
    order: Signed<Order>,
    relayed: impl Relayed,
) -> Answer<PeerFrame> {
    let (replica, group) = (&authority.replica, order.value.group);
    let _ticket = replica.admission.admit(vec![Load::Errands])?;
    let known = replica.known(group).filter(|it| it.chain.order(caller) == order.value);
    let Some(known) = known else { return Ok(PeerFrame::No) };
    let is_owners =
        replica.signatures.holds(group, order.claim(known.chain.provisions().owner_key)).await;
    Ok(relayed(group).filter(|_| is_owners).map_or(PeerFrame::No, PeerFrame::Relayed))
}

/// What the homes have shown for an unpromised copy, unless its owner takes that as it is.
pub(super) async fn ask_homes(import: &Import<'_>, runs: &[Hashed]) -> Answer<Option<Shown>> {
    let (local, attempt) = (import.local, (import.local.id, import.attempt));
    if !local.glance().is_some_and(|it| it.group.is_unpromised_copy() && !it.group.is_taken_as_is())
    {
        return Ok(None);
    }
    let kept = &local.authority.relayed_heads;
    if let Some(shown) = kept.get(attempt) {
        return Ok(Some(shown));
    }
    let Some(copy) = import.preceded().await? else { return Ok(None) };
    let calls = replicas_to_ask(&copy, runs).into_iter().map(|it| ask(local, &copy, it));
    let heads = join_all(calls).await.into_iter().flatten().collect();
    Ok(Some(kept.keep(local.replica(), attempt, heads)))
}

/// Each address of the mandate's homes, and of the history's, since the source names the former.
/// Only the replicas that carry the group have seen it.
fn replicas_to_ask(copy: &Group, runs: &[Hashed]) -> Vec<Hint> {
    let (source, stream) = (copy.tenure.chain.current().server, copy.id().group.stream());
    let largest = copy.homes.largest().filter(|home| *home != source).take(MANDATE_HOMES_MAX);
    let mut homes = copy.tenure.awaited.homes.clone();
    homes.extend(largest.flat_map(|home| copy.homes.hints_of(home)).cloned());
    let coming = runs.iter().map(Hashed::run).filter(|run| run.stream == stream);
    for slot in coming.flat_map(|run| run.slots.iter().flatten()) {
        if let Some(Content::Home { contacts, .. }) = slot.entry().map(|it| &it.content) {
            homes.extend(contacts.iter().map(|it| it.hint().clone()));
        }
    }
    let mut replicas = Vec::new();
    for Hint { server, addresses } in homes.into_iter().filter(|it| it.server != source) {
        for replica in addresses.into_iter().map(|it| Hint { server, addresses: vec![it] }) {
            if replicas.len() < CALLS_MAX && !replicas.contains(&replica) {
                replicas.push(replica);
            }
        }
    }
    replicas
}

/// Only the source's own signature counts, so a dead or lying home stops nothing.
async fn ask(local: &LocalTenure, copy: &Group, replica: Hint) -> Option<Head> {
    let (order, chain) =
        (copy.tenure.incoming()?.succession.value.order.clone(), &copy.tenure.chain);
    let home = Peer::new(local.replica(), &replica);
    let answer = home.ask(&PeerRequest::Relayed { order }, Lane::History, WITNESS_WAIT).await;
    // Connections between this server's own replicas are in use.
    if replica.server != local.replica().config.key.public() {
        home.close();
    }
    let PeerFrame::Relayed(signed) = answer? else { return None };
    let own =
        check_statement(chain, &signed).ok().filter(|it| it.tenure == chain.current().number)?;
    own.heads.iter().copied().find(|head| head.stream == chain.group().stream())
}

/// Adds what was `shown` to the copy's terms. It ends a request whose `runs` may honestly be older.
pub(super) async fn hold_to(
    local: &LocalTenure,
    attempt: u64,
    shown: Shown,
    runs: &[Hashed],
) -> Answer<()> {
    let Some(copy) = local.glance().map(|cut| cut.group).filter(|_| !shown.heads.is_empty()) else {
        return Ok(());
    };
    let stream = local.id.group.stream();
    let ends = runs.iter().filter(|it| it.run().stream == stream).map(Hashed::end);
    let end = ends.fold(copy.received(&stream), u64::max);
    if !shown.is_due && shown.heads.iter().any(|head| head.position >= end) {
        return Err(Problem::Busy { retry_after_ms: 0 }.into());
    }
    let Some(incoming) = copy.tenure.incoming() else { return Ok(()) };
    let terms = Demands { heads: shown.heads, ..Demands::default() };
    demand(local.shard(), &incoming.succession.value.order.value, attempt, terms).await.map(drop)
}
