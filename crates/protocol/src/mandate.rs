//! What an owner tells the target of a handoff, past the source.
//!
//! An [`Order`](crate::Order) becomes part of the chain, so it must verify for good, and whoever has
//! seen one can show it at any date. A target therefore takes none without a mandate. No other server
//! sees that, so the target counts its life from its arrival, and no two clocks need agree.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{GroupId, Head, Hint, PublicKey, Record};

/// The owner's word to `server` on one attempt to hand it the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The target, which is the only one to be told.
    pub server: PublicKey,
    /// The group.
    pub group: GroupId,
    /// The whole chain, which the order follows.
    pub records: Vec<Record>,
    /// As the source has numbered it.
    pub attempt: u64,
    /// `None` withdraws the mandate, once the source has signed that the attempt is over.
    pub terms: Option<Terms>,
}

/// What a target holds the source to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Commits that the copy must have, in each stream of it that the owner is in.
    pub heads: Vec<Head>,
    /// Whom to ask whether the group has gone elsewhere, while the seals are awaited.
    pub homes: Vec<Hint>,
}

tagged!(Mandate => Mandate);
