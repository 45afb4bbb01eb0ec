//! A home with many groups asks each authority which of them may lack its card, thousands at a time.
//! Only those get a call of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_machine::TenureId;
use guildhall_protocol::{Card, Contact, GroupId, Hint, PublicKey, Signed};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};

use super::authority_of;
use crate::Authority;
use crate::peers::Peer;

/// So many groups are not worth sifting.
pub const FEW: usize = 16;
/// In one request.
const TENURES_MAX: usize = 2048;
const AUTHORITIES_AT_ONCE: usize = 16;

/// The groups that are not known to have the card.
#[derive(Default)]
pub struct Sifted {
    pub owed: Vec<GroupId>,
    /// Their authority could not say yet.
    pub later: Vec<GroupId>,
}

pub async fn sift(authority: &Arc<Authority>, groups: Vec<GroupId>) -> Sifted {
    let replica = authority.replica.clone();
    let sort = move || {
        let mut sorted = BTreeMap::<_, Vec<_>>::new();
        for known in groups.into_iter().filter_map(|group| replica.known(group)) {
            sorted.entry(authority_of(&replica, &known)).or_default().push(known.tenure());
        }
        sorted
    };
    let (mut asks, mut all) = (Vec::new(), Sifted::default());
    for (hint, tenures) in authority.replica.host.threads.bulk(sort).await {
        match hint {
            Some(hint) => asks.push(ask(authority, hint, tenures)),
            None => all.owed.extend(tenures.iter().map(|it| it.group)),
        }
    }
    let mut answers = stream::iter(asks).buffer_unordered(AUTHORITIES_AT_ONCE);
    while let Some(Sifted { owed, later }) = answers.next().await {
        all.owed.extend(owed);
        // A debt of their own has a backoff.
        if later.len() > FEW { &mut all.later } else { &mut all.owed }.extend(later);
    }
    all
}

async fn ask(authority: &Arc<Authority>, hint: Hint, tenures: Vec<TenureId>) -> Sifted {
    let (link, mut sifted) = (Peer::new(&authority.replica, &hint), Sifted::default());
    let mut pages = tenures.chunks(TENURES_MAX);
    while let Some(page) = pages.next() {
        let request = PeerRequest::Cards { tenures: page.into(), card: authority.replica.card() };
        let Some(Heard::Peer(PeerFrame::Cards { owed, later })) =
            authority.call_peer(&link, request).await
        else {
            sifted.later.extend(page.iter().chain(pages.flatten()).map(|it| it.group));
            break;
        };
        // A liar must not make a group count twice.
        let places =
            owed.into_iter().map(|it| (it, true)).chain(later.into_iter().map(|it| (it, false)));
        for (at, is_owed) in BTreeMap::from_iter(places) {
            let list = if is_owed { &mut sifted.owed } else { &mut sifted.later };
            list.extend(page.get(usize::from(at)).map(|it| it.group));
        }
    }
    sifted
}

impl Authority {
    /// Picks out all of `tenures` but those for which [`crate::LocalTenure::take_card`] would just say yes.
    pub(crate) async fn sift_cards(
        &self,
        caller: PublicKey,
        tenures: Vec<TenureId>,
        card: Signed<Card>,
    ) -> Answer<PeerFrame> {
        let (replica, contact) = (&self.replica, Contact::Card(card));
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if contact.hint().server != caller || tenures.len() > TENURES_MAX {
            return Err(bad_request(
                "the card is not the caller's own, or the groups are too many",
            ));
        }
        let mut logs = Vec::new();
        for (shard, inquiry) in replica.shards.iter().zip(&self.inquiries) {
            logs.push((inquiry.has_ended(), shard.confirmed_view().await?));
        }
        let (mut owed, mut later) = (Vec::new(), Vec::new());
        for (at, id) in (0..).zip(tenures) {
            let (has_inquired, view) = &logs[replica.config.log_of(id.group)];
            let group = view.groups.get(&id).filter(|it| it.tenure.governs());
            let is_last = replica.known(id.group).is_some_and(|it| it.tenure() == id);
            if !is_last || group.is_none_or(|it| it.homes.wants(&contact)) {
                owed.push(at);
            } else if !has_inquired {
                // A witness may be about to show that the group has gone on elsewhere.
                later.push(at);
            }
        }
        Ok(PeerFrame::Cards { owed, later })
    }
}
