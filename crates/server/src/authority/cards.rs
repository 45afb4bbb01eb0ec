//! Takes the card that a home's trunk opens with, and has each of that home's groups keep it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use guildhall_protocol::{Card, PublicKey, Signed};
use parking_lot::Mutex;

use super::{Load, Seat};
use crate::Server;
use crate::answer::{Answer, bad_request};
use crate::machine::{Command, HomeStep, TenureId};
use crate::space::Floor;

/// The cards of the homes that have a trunk open at this replica.
#[derive(Default)]
pub struct TrunkCards {
    open: Mutex<BTreeMap<PublicKey, Weak<Signed<Card>>>>,
    /// Those on their way into a log, so that a crowd from one home proposes its card once.
    proposed: Mutex<BTreeSet<(TenureId, PublicKey)>>,
}

impl Server {
    /// The card stands for `home` until the result is dropped. Groups that hold its former
    /// addresses get the new ones, also if none of their members is online.
    pub(super) fn take_card(
        self: &Arc<Self>,
        home: PublicKey,
        card: Signed<Card>,
    ) -> Answer<Arc<Signed<Card>>> {
        let ticket = self.admission.admit(vec![Load::Errands])?;
        if card.value.hint.server != home || !card.is_valid() {
            return Err(bad_request("the card is not the caller's own"));
        }
        let (card, mut open) = (Arc::new(card), self.trunk_cards.open.lock());
        if open.len().is_multiple_of(256) {
            open.retain(|_, card| card.strong_count() > 0);
        }
        open.insert(home, Arc::downgrade(&card));
        let (server, shown) = (self.clone(), card.clone());
        self.spawn(async move {
            let views = Vec::from_iter(server.shards.iter().map(|shard| shard.view()));
            let card = shown.clone();
            let outdated = move || {
                let groups = views.iter().flat_map(|view| view.groups.values());
                let holding = groups.filter(|group| group.homes.card(&home).is_some());
                Vec::from_iter(holding.filter(|it| it.homes.wants(&card.value)).map(|it| it.id()))
            };
            for id in server.host.threads.background(outdated).await {
                server.seat(id).propose_card(shown.clone()).await;
            }
            drop(ticket);
        });
        Ok(card)
    }
}

impl Seat {
    /// Notes that `home` knows this group. If the proposal is lost, its next request makes another.
    pub(super) fn keep_card_of(&self, home: PublicKey) {
        let cards = &self.server.trunk_cards;
        let Some(card) = cards.open.lock().get(&home).and_then(Weak::upgrade) else { return };
        let is_wanted = self.glance().is_some_and(|cut| cut.group.homes.wants(&card.value));
        if is_wanted && cards.proposed.lock().insert((self.id, home)) {
            let seat = self.clone();
            self.server.spawn(async move {
                seat.propose_card(card).await;
                seat.server.trunk_cards.proposed.lock().remove(&(seat.id, home));
            });
        }
    }

    async fn propose_card(&self, card: Arc<Signed<Card>>) {
        if !self.server.space.has_room(Floor::Additions) {
            return;
        }
        let command = Command::Homes { tenure: self.id, step: HomeStep::Keep(vec![card]) };
        if let Err(error) = self.shard().propose(&command).await {
            tracing::debug!(group = %self.id.group, %error, "cannot keep a home's card");
        }
    }
}
