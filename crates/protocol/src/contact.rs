//! Where a member's home can be called, as the group-wide stream records it.

use serde::{Deserialize, Serialize};

use crate::{Card, Claim, Hint, Signed};

/// One place at which a home can be called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// By the home's own word.
    Card(Signed<Card>),
    /// By the word of a member who came direct. It stands until the home has given its card.
    Hint(Hint),
}

impl Contact {
    /// The home's key and addresses.
    pub fn hint(&self) -> &Hint {
        match self {
            Self::Card(card) => &card.value.hint,
            Self::Hint(hint) => hint,
        }
    }

    /// That of a card.
    pub fn serial(&self) -> Option<u64> {
        self.card().map(|card| card.value.serial)
    }

    /// Whether it is within its limits. A card's signature is its [claim](Self::claim).
    pub fn within_limits(&self) -> bool {
        self.card().map_or_else(|| self.hint().within_limits(), |card| card.value.within_limits())
    }

    /// A card's signature, to be checked.
    pub fn claim(&self) -> Option<Claim> {
        self.card().map(|card| card.claim(card.value.hint.server))
    }

    fn card(&self) -> Option<&Signed<Card>> {
        match self {
            Self::Card(card) => Some(card),
            Self::Hint(_) => None,
        }
    }
}
