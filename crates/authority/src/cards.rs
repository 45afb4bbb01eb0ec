//! Takes the card that a home's trunk opens with, and has each of that home's groups keep it.

use std::future::ready;
use std::sync::{Arc, Weak};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_machine::{Command, HomeStep};
use guildhall_protocol::{Card, PublicKey, Signed};
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, ask_replica};
use guildhall_replica::{Answer, Floor, Load, bad_request};
use guildhall_trunk::LINGER;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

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
        let is_open = |card: &Weak<_>| card.strong_count() > 0;
        if open.len().is_multiple_of(256) {
            open.retain(|_, cards| cards.iter().any(is_open));
        }
        let cards = open.entry(home).or_default();
        cards.retain(is_open);
        cards.push(Arc::downgrade(&card));
        let (authority, shown) = (self.clone(), card.clone());
        self.replica.spawn(async move {
            let views = Vec::from_iter(authority.replica.shards.iter().map(|shard| shard.view()));
            let card = shown.clone();
            let outdated = move || {
                let groups = views.iter().flat_map(|view| view.groups.values());
                let holding = groups.filter(|group| !group.homes.lacks(&home));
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
    /// Notes that `home` knows this group. If that begins to bring its first card, the result ends
    /// with the first try.
    pub(crate) fn keep_card_of(&self, home: PublicKey) -> Option<oneshot::Receiver<()>> {
        let cut = self.glance()?;
        let (shown, homes) = (self.trunk_cards(home), &cut.group.homes);
        let is_wanted = homes.lacks(&home) || shown.iter().any(|card| homes.wants(&card.value));
        if !is_wanted || !self.authority.trunk_cards.proposed.lock().insert((self.id, home)) {
            return None;
        }
        let (local, (trying, tried)) = (self.clone(), oneshot::channel());
        self.replica().spawn(async move {
            let began = Instant::now();
            local.try_to_keep_card_of(home).await;
            drop(trying);
            // The home may make no other request, so this goes on for as long as its trunk would.
            for failures in 1.. {
                let lacks = local.glance().is_some_and(|cut| cut.group.homes.lacks(&home));
                if !lacks || began.elapsed() > LINGER {
                    break;
                }
                let random = local.replica().host.random.below(u64::MAX);
                sleep(RETRY_MAX + backoff(failures, WAIT_LIMIT, random)).await;
                local.try_to_keep_card_of(home).await;
            }
            local.authority.trunk_cards.proposed.lock().remove(&(local.id, home));
            // A renewal may have come between the request and the card.
            if local.glance().is_none() {
                local.authority.tenure(local.id.next()).keep_card_of(home);
            }
        });
        homes.lacks(&home).then_some(tried)
    }

    async fn try_to_keep_card_of(&self, home: PublicKey) {
        let (shown, replica) = (self.trunk_cards(home), self.replica());
        // A busy home spreads its requests, and shows its card only on its trunk.
        if shown.is_empty() {
            let request = ReplicaRequest::KeepCard { tenure: self.id, home };
            let ask = |fellow| ask_replica(&replica.host, &replica.config, fellow, &request);
            let answers = FuturesUnordered::from_iter(replica.config.peers().map(ask));
            answers.any(|answer| ready(matches!(answer, Some(PeerFrame::Yes)))).await;
        }
        for card in shown {
            self.propose_card(card).await;
        }
    }

    /// The same for a request that a fellow replica has taken, and may have applied first.
    pub(crate) async fn keep_card_for_fellow(&self, home: PublicKey) -> Answer<PeerFrame> {
        let shown = self.trunk_cards(home);
        if shown.is_empty() {
            return Ok(PeerFrame::No);
        }
        // Also a released group takes it, and passes it on.
        self.shard().log.confirm().await?;
        for card in shown {
            self.propose_card(card).await;
        }
        Ok(PeerFrame::Yes)
    }

    fn trunk_cards(&self, home: PublicKey) -> Vec<Arc<Signed<Card>>> {
        let open = self.authority.trunk_cards.open.lock();
        open.get(&home).into_iter().flatten().filter_map(Weak::upgrade).collect()
    }

    async fn propose_card(&self, card: Arc<Signed<Card>>) {
        let replica = self.replica();
        let cut = self.glance().filter(|_| replica.space.has_room(Floor::Additions));
        let Some(cut) = cut.filter(|cut| cut.group.homes.wants(&card.value)) else { return };
        let Ok(_memory) = replica.memory.book_card(&cut.group).await else { return };
        drop(cut);
        let command = Command::Homes { tenure: self.id, step: HomeStep::Keep(vec![card]) };
        if let Err(error) = self.shard().propose(&command).await {
            tracing::debug!(group = %self.id.group, %error, "cannot keep a home's card");
        }
    }
}
