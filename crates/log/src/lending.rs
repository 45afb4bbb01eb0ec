//! Commands whose place in the log the leader's own server chooses.
//!
//! A follower's proposals reach the log in no order with other replicas'. So it *lends* such a command
//! to the leader's server, which commits it in its turn. It stays the follower's batch: the follower
//! gets its outcome, and is [not sent it again](crate::echoes).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::CommandBatch;

/// See [`Log::lend`](crate::Log::lend).
#[derive(Clone, Serialize, Deserialize)]
pub struct Lent {
    pub(crate) lender: u8,
    pub(crate) batch: Arc<CommandBatch>,
}

/// Shows no command, because commands hold users' text.
impl std::fmt::Debug for Lent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a command of replica {}", self.lender)
    }
}
