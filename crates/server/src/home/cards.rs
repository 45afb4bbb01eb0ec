//! Keeps up with the addresses of the authorities that this home calls.
//!
//! Answers to users name no addresses. Without this, a home whose last known replica keeps
//! answering would not hear that the others have moved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::{Card, ChainPart, PublicKey, Signed};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Server;
use crate::machine::Known;

/// While a server is being called, it is asked for its card this often.
const CARD_AGE: Duration = Duration::from_secs(2);
/// A server that has not been called for this long is forgotten here.
const IDLE: Duration = Duration::from_secs(600);

/// For each server: when it was last asked, and its newest card in any group.
#[derive(Default)]
pub struct Cards(Mutex<BTreeMap<PublicKey, (Instant, Signed<Card>)>>);

impl Server {
    /// Gives `known` its server's newest card, and asks for a newer one if that is due.
    pub(super) fn freshen(self: &Arc<Self>, known: &Known) {
        let (Some(own), group) = (&known.card, known.chain.group()) else { return };
        let mut cards = self.home.cards.0.lock();
        let newest = cards.get(&own.value.hint.server);
        let is_due = newest.is_none_or(|(asked, _)| asked.elapsed() >= CARD_AGE);
        let newer = newest
            .map(|(_, card)| card)
            .filter(|card| card.value.serial > own.value.serial)
            .cloned();
        if is_due {
            let card = newer.as_ref().unwrap_or(own).clone();
            cards.retain(|_, (asked, _)| asked.elapsed() < IDLE);
            cards.insert(card.value.hint.server, (Instant::now(), card.clone()));
            let server = self.clone();
            self.spawn(async move { server.ask_chain(&card.value.hint, group).await });
        }
        drop(cards);
        if newer.is_some() {
            self.learn(group, &ChainPart { skipped: 0, records: Vec::new(), card: newer });
        }
    }
}
