//! The server as its users' home: an untrusted directory, proxy and relay.

mod accounts;
mod cache;
mod caller;
mod cards;
mod directory;
mod links;
mod proxy;
mod relay;

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::GroupId;
use parking_lot::RwLock;

pub use cache::thin;
pub use caller::OwnAsk;

use crate::machine::Known;
use crate::tail::Hubs;

#[derive(Default)]
pub struct Home {
    /// Chains that were just learned, and are still on their way into the log.
    learning: RwLock<BTreeMap<GroupId, Arc<Known>>>,
    links: links::Links,
    cards: cards::Cards,
    pub cache: cache::Cache,
    pub relays: Hubs<GroupId>,
}
