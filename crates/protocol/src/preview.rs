//! What the holder of a link is shown of a group before joining, if its owner [allows](crate::Rules::previewed) that.

use serde::{Deserialize, Serialize};

use crate::roots::outer_digest;
use crate::settings::preview_digest;
use crate::{Cover, Hash, Header};

/// Opens a state root as far as the name, the topic and the count of members, and no further.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// Opens the head's id.
    pub header: Header,
    /// The name and the topic, each with its cover if it has one.
    pub texts: [(String, Option<Cover>); 2],
    /// See [`crate::Roots::members`].
    pub members: u64,
    /// The hash of the roots that stay closed.
    pub inner: Hash,
    /// See [`crate::Roots::extensions`].
    pub extensions: Hash,
}

impl Preview {
    /// Whether it is whole, and is what its header's state root says.
    pub(crate) fn holds(&self) -> bool {
        let Self { header, texts, members, inner, extensions } = self;
        !texts.iter().any(|(_, cover)| cover.is_some_and(Cover::is_stripped))
            && outer_digest(*inner, *members, *extensions, preview_digest(texts.clone()))
                == header.state
    }
}
