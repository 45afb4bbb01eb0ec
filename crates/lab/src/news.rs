//! What one machine of a run knows and others need to.
//!
//! Asking the servers instead would be load that no scenario calls for. On many machines the
//! beacon passes each item on.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::plan::ServerNumber;

/// What an item is about. The first word on a topic stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The end of the plan's handoff with this index.
    Handoff(u32),
    /// This server left the final reading unanswered.
    Unread(ServerNumber),
    /// The partitions in force after so many changes.
    Cuts(u32),
}

impl Topic {
    /// Its place in a [`News::summary`].
    fn bit(self) -> usize {
        match self {
            Self::Handoff(index) => 3 * index as usize,
            Self::Unread(server) => 3 * server + 1,
            Self::Cuts(change) => 3 * change as usize + 2,
        }
    }
}

/// A topic, and what is said of it.
pub type Item = (Topic, Vec<u8>);

/// All that this machine has said or heard.
#[derive(Default)]
pub struct News(watch::Sender<BTreeMap<Topic, Vec<u8>>>);

impl News {
    pub fn publish(&self, topic: Topic, word: &impl Serialize) {
        self.hear((topic, bcs::to_bytes(word).expect("news is plain data")));
    }

    pub fn hear(&self, (topic, word): Item) {
        self.0.send_if_modified(|items| {
            let is_new = !items.contains_key(&topic);
            items.entry(topic).or_insert(word);
            is_new
        });
    }

    /// Changes with each new item.
    pub fn subscribe(&self) -> watch::Receiver<impl Sized + use<>> {
        self.0.subscribe()
    }

    /// Waits for word on `topic`. `None` if that is not a `T`.
    pub async fn wait_for<T: DeserializeOwned>(&self, topic: Topic) -> Option<T> {
        let mut items = self.0.subscribe();
        let items = items.wait_for(|items| items.contains_key(&topic)).await.ok()?;
        bcs::from_bytes(&items[&topic]).ok()
    }

    /// A bit for each topic that is known.
    pub fn summary(&self) -> Vec<u8> {
        let mut bits = Vec::new();
        for bit in self.0.borrow().keys().map(|topic| topic.bit()) {
            bits.resize(bits.len().max(bit / 8 + 1), 0);
            bits[bit / 8] |= 1 << (bit % 8);
        }
        bits
    }

    /// The first items that `summary` lacks: at least one, and no more once they pass `bytes`.
    pub fn beyond(&self, summary: &[u8], bytes: usize) -> Vec<Item> {
        let has = |bit: usize| summary.get(bit / 8).is_some_and(|bits| bits >> (bit % 8) & 1 == 1);
        let (items, mut taken) = (self.0.borrow(), 0);
        let lacking = items.iter().filter(|(topic, _)| !has(topic.bit()));
        let fitting = lacking.take_while(|(_, word)| {
            taken += size_of::<Topic>() + word.len();
            taken - word.len() <= bytes
        });
        fitting.map(|(topic, word)| (*topic, word.clone())).collect()
    }
}
