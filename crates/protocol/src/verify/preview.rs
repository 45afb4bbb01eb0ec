//! A group as it is shown to someone who has yet to join it.

use super::statement::Answer;
use super::{Lie, Verifier, ensure};
use crate::{Ask, Operation, Signed, Statement, Tagged, Verdict};

/// What the current authority's signed head says of the group.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedPreview {
    /// A label, not unique.
    pub name: String,
    /// Free text.
    pub topic: String,
    /// How many members it has.
    pub members: u64,
    /// The head as it is signed, by index.
    pub head: crate::Head,
}

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Preview`].
    pub fn preview(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<VerifiedPreview, Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        let (Operation::Preview(_), [Verdict::Preview(preview)]) = (&ask.operation, verdicts)
        else {
            return Err(Lie::Shape);
        };
        let header = &preview.header;
        ensure(heads == [header.head()] && header.stream == ask.group.stream(), Lie::Head)?;
        ensure(header.next_tenure() == self.chain.current().number, Lie::Tenure)?;
        ensure(preview.holds(), Lie::Settings)?;
        let [(name, _), (topic, _)] = preview.texts.clone();
        Ok(VerifiedPreview { name, topic, members: preview.members, head: header.head() })
    }
}
