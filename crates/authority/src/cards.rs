//! Takes the card that a home's trunk opens with, and has each of that home's groups keep it.

use std::sync::{Arc, Weak};

use guildhall_machine::{Command, HomeStep};
use guildhall_protocol::{Card, PublicKey, Signed};
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, all_replicas_say};
use guildhall_replica::{Answer, Floor, Load, bad_request};

use crate::{Authority, LocalTenure};

impl Authority {
    /// The card stands for `home` until the result is dropped. Groups that hold its former
    /// addresses get the new ones, also if none of their members is online.
    pub(crate) fn take_card(
        self: &Arc<Self>,
        home: PublicKey,
        card: Signed<Card>,
    ) -> Answer<Arc<Signed<Card>>> {
        let ticket = self.replica.admission.admit(vec![Load::Errands])?;
        if card.value.hint.server != home || !card.is_valid() {
            return Err(bad_request("the card is not the caller's own"));
        }
        let (card, mut open) = (Arc::new(card), self.trunk_cards.open.lock());
        if open.len().is_multiple_of(256) {
            open.retain(|_, card| card.strong_count() > 0);
        }
        open.insert(home, Arc::downgrade(&card));
        let (authority, shown) = (self.clone(), card.clone());
        self.replica.spawn(async move {
            let views = Vec::from_iter(authority.replica.shards.iter().map(|shard| shard.view()));
            let card = shown.clone();
            let outdated = move || {
                let groups = views.iter().flat_map(|view| view.groups.values());
                let holding = groups.filter(|group| group.homes.card(&home).is_some());
                Vec::from_iter(holding.filter(|it| it.homes.wants(&card.value)).map(|it| it.id()))
            };
            for id in authority.replica.host.threads.background(outdated).await {
                authority.tenure(id).propose_card(shown.clone()).await;
            }
            drop(ticket);
        });
        Ok(card)
    }
}

impl LocalTenure {
    /// Notes that `home` knows this group. If the proposal is lost, its next request makes another.
    pub(crate) fn keep_card_of(&self, home: PublicKey) {
        let (cards, card) = (&self.authority.trunk_cards, self.trunk_card(home));
        let is_wanted = self.glance().is_some_and(|cut| match &card {
            Some(card) => cut.group.homes.wants(&card.value),
            None => cut.group.homes.lacks(&home),
        });
        if is_wanted && cards.proposed.lock().insert((self.id, home)) {
            let local = self.clone();
            self.replica().spawn(async move {
                match card {
                    Some(card) => local.propose_card(card).await,
                    // A busy home spreads its requests, and shows its card only on its trunk.
                    None => {
                        let request = ReplicaRequest::KeepCard { tenure: local.id, home };
                        let replica = local.replica();
                        all_replicas_say(&replica.host, &replica.config, &request).await;
                    }
                }
                local.authority.trunk_cards.proposed.lock().remove(&(local.id, home));
            });
        }
    }

    /// The same for a request that a fellow replica has taken, and may have applied first.
    pub(crate) async fn keep_card_for_fellow(&self, home: PublicKey) -> Answer<PeerFrame> {
        let Some(card) = self.trunk_card(home) else { return Ok(PeerFrame::No) };
        if self.current().await?.group.homes.wants(&card.value) {
            self.propose_card(card).await;
        }
        Ok(PeerFrame::Yes)
    }

    fn trunk_card(&self, home: PublicKey) -> Option<Arc<Signed<Card>>> {
        self.authority.trunk_cards.open.lock().get(&home).and_then(Weak::upgrade)
    }

    async fn propose_card(&self, card: Arc<Signed<Card>>) {
        let replica = self.replica();
        let cut = self.glance().filter(|_| replica.space.has_room(Floor::Additions));
        let Some(cut) = cut else { return };
        let Ok(_memory) = replica.memory.book_card(&cut.group).await else { return };
        drop(cut);
        let command = Command::Homes { tenure: self.id, step: HomeStep::Keep(vec![card]) };
        if let Err(error) = self.shard().propose(&command).await {
            tracing::debug!(group = %self.id.group, %error, "cannot keep a home's card");
        }
    }
}
