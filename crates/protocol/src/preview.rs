//! What the holder of a link is shown of a group before joining, if its owner [allows](crate::Rules::previewed) that.

use serde::{Deserialize, Serialize};

use crate::admission::is_within_pass;
use crate::fold::require;
use crate::roots::outer_digest;
use crate::{
    Admission, Cover, Hash, Header, Ledger, PublicKey, Refusal, Settings, Tag, Time, hash,
};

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

/// Like the settings, the texts are hashed in their stripped form.
fn digest(mut texts: [(String, Option<Cover>); 2]) -> Hash {
    for (text, cover) in &mut texts {
        cover.iter_mut().for_each(|cover| cover.strip(text));
    }
    hash(Tag::Preview, &texts)
}

impl Preview {
    /// Whether it is whole, and is what its header's state root says.
    pub(crate) fn holds(&self) -> bool {
        let Self { header, texts, members, inner, extensions } = self;
        !texts.iter().any(|(_, cover)| cover.is_some_and(Cover::is_stripped))
            && outer_digest(*inner, *members, *extensions, digest(texts.clone())) == header.state
    }
}

impl Settings {
    fn previewed_texts(&self) -> [(String, Option<Cover>); 2] {
        let [name, topic] = self.namings.map(|it| it.map(|it| it.cover));
        [(self.name.clone(), name), (self.topic.clone(), topic)]
    }

    /// See [`crate::Roots::preview`].
    pub fn preview_root(&self) -> Hash {
        if self.rules.previewed { digest(self.previewed_texts()) } else { Hash::ZERO }
    }
}

impl Ledger {
    /// The preview of this group-wide stream, which ends with `head`, for a user whom an admission would
    /// let in at `time`. Its signature holds.
    pub fn preview(
        &self,
        head: Header,
        visitor @ (_, admission): (PublicKey, Admission),
        time: Time,
    ) -> Result<Preview, Refusal> {
        let (state, roots) = (self.state(), self.tip().roots());
        require(admission.pass.is_none_or(|it| is_within_pass(time, it)), Refusal::PassInvalid)?;
        state.check_admission(visitor, time, |refusal| refusal)?;
        require(state.settings.rules.previewed, Refusal::NoPreview)?;
        Ok(Preview {
            header: head,
            texts: state.settings.previewed_texts(),
            members: roots.members,
            inner: roots.inner_digest(),
            extensions: roots.extensions,
        })
    }
}
