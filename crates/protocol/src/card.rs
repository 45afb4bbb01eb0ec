//! A server's own word on where it can be reached.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::ending::{Growing, extended};
use crate::limits::{ADDRESS_BYTES_MAX, LABEL_BYTES_MAX};
use crate::{Extensions, Hint, Signed};

/// Where a server can be reached, signed by that server. A higher serial replaces a lower.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Card {
    /// The server's key and addresses.
    pub hint: Hint,
    /// Rises when anything else changes.
    pub serial: u64,
    /// A label.
    pub name: String,
    /// A URL for browsers, which cannot pin a key.
    pub web: Option<String>,
    /// What later releases add. A card is advice, so none need be understood.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

tagged!(Card => Card);

extended!(Card);

impl Card {
    fn packed(&self) -> (&Hint, u64, &str, Growing<&String>) {
        (&self.hint, self.serial, &self.name, Growing::of(self.web.as_ref(), &self.extensions))
    }

    fn unpacked((hint, serial, name, end): (Hint, u64, String, Growing<String>)) -> Self {
        let (web, extensions) = end.parts();
        Self { hint, serial, name, web, extensions }
    }

    pub(crate) fn within_limits(&self) -> bool {
        let Self { hint, name, web, .. } = self;
        hint.within_limits()
            && name.len() <= LABEL_BYTES_MAX
            && web.as_ref().is_none_or(|url| url.len() <= ADDRESS_BYTES_MAX)
    }
}

impl Signed<Card> {
    /// Whether the card is within its limits and signed by the server that it names.
    pub fn is_valid(&self) -> bool {
        self.value.within_limits() && self.claim(self.value.hint.server).holds()
    }
}
