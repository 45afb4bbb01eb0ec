//! The one call that pays each kind of debt.

use std::sync::Arc;

use guildhall_flow::CALL_LIMIT;
use guildhall_host::{Lane, Route};
use guildhall_machine::{Command, HomeStep, TenureId};
use guildhall_protocol::{Frame, Hint, Problem};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};

use super::queues::Payment;
use super::{Debt, Kind, addresses, owed};
use crate::peers::Peer;
use crate::showing::Shown;
use crate::{Authority, LocalTenure};

impl Debt {
    /// `link` leads to `creditor`.
    pub(super) async fn pay(
        self,
        authority: &Arc<Authority>,
        creditor: &Hint,
        link: &Peer,
    ) -> Payment {
        let local = authority.tenure(self.tenure);
        let payment = match self.kind {
            Kind::Chain => tell_chain(&local, creditor, link).await,
            Kind::Card => announce_card(&local, creditor, link).await,
            Kind::Addresses => addresses::tell(authority, link).await,
            Kind::News => bring_news(&local, creditor, link).await,
        };
        payment.unwrap_or(Payment::Failed)
    }
}

async fn tell_chain(local: &LocalTenure, home: &Hint, link: &Peer) -> Option<Payment> {
    let owed = || {
        let group = local.glance()?.group;
        let is_told = group.homes.contact_at(home)?.is_told;
        group.tenure.governs().then(|| (group.tenure.chain.clone(), is_told))
    };
    let Some((chain, _)) = owed() else { return Some(Payment::Settled) };
    let is_own = home.server == local.replica().config.key.public();
    if !is_own && local.show_chain(&chain, link).await? != Shown::Filed {
        return Some(Payment::Refused);
    }
    // The owner may have changed during the call.
    if owed().is_some_and(|(now, is_told)| !is_told && now.last() == chain.last()) {
        let step = HomeStep::Called { hint: home.clone(), has_chain: true };
        local.shard().propose(&Command::Homes { tenure: local.id, step }).await.ok()?;
    }
    Some(Payment::Settled)
}

async fn announce_card(local: &LocalTenure, authority: &Hint, link: &Peer) -> Option<Payment> {
    let (replica, tenure) = (local.replica(), local.id);
    let has_moved = || !owed::is_governed_at(replica, tenure, authority);
    if has_moved() {
        return Some(Payment::Settled);
    }
    let request = PeerRequest::Card { tenure, card: replica.card() };
    Some(match local.authority.call_peer(link, request).await? {
        // Only a deleted group turns a card away so.
        Heard::Peer(PeerFrame::Yes) | Heard::Client(Frame::Problem(Problem::Blocked(_))) => {
            Payment::Settled
        }
        Heard::Client(Frame::Problem(Problem::Busy { .. } | Problem::Unavailable)) => return None,
        Heard::Client(Frame::Chain(part)) => {
            replica.learn(tenure.group, &part);
            if has_moved() { Payment::Settled } else { Payment::Refused }
        }
        _ => Payment::Refused,
    })
}

async fn bring_news(local: &LocalTenure, former: &Hint, link: &Peer) -> Option<Payment> {
    let tenure = local.glance().map(|cut| cut.group.tenure.clone()).filter(|it| it.governs());
    let keepers = tenure.iter().flat_map(|tenure| &tenure.ancestry.keepers);
    let last = keepers.filter(|it| it.hint.server == former.server).map(|it| it.tenure).max();
    let Some((tenure, number)) = tenure.zip(last) else { return Some(Payment::Settled) };
    let chain = tenure.chain.part(0, Some(local.replica().card()));
    let request = PeerRequest::News { tenure: TenureId { number, ..local.id }, chain };
    match local.authority.call_peer(link, request).await? {
        Heard::Peer(PeerFrame::Yes) => local.note_erasure(former.server).await.ok()?,
        _ => return Some(Payment::Refused),
    }
    Some(Payment::Settled)
}

impl Authority {
    /// Asks the server at `link`, which may be this one. `None` if it does not answer.
    pub(crate) async fn call_peer(
        self: &Arc<Self>,
        link: &Peer,
        request: PeerRequest,
    ) -> Option<Heard> {
        let own = self.replica.config.key.public();
        if link.server() != own {
            return link.hear((Route::Server, Lane::History), request.to_bytes(), CALL_LIMIT).await;
        }
        let answer = Box::pin(self.clone().answer_whole(own, request)).await;
        Heard::from_prefixed(&answer.map_or_else(|reply| reply.0, |frame| frame.to_bytes()))
    }
}
