//! A tenure's seal without the commit that holds it, and the circles that it cannot have sealed.

use super::statement::Answer;
use super::{Lie, Verifier, ensure};
use crate::{Ask, Content, Entry, Operation, Signed, Statement, Tagged, Verdict};

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Seal`]. A seal is the word of the tenure that it ended.
    /// That there is none is only the authority's, which may send the circle's creation instead.
    pub fn seal_entry(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<Option<Entry>, Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        let (&Operation::Seal { stream, tenure, .. }, [], [Verdict::Seal(entry)]) =
            (&ask.operation, heads, verdicts)
        else {
            return Err(Lie::Shape);
        };
        let Some(entry) = entry.as_deref() else { return Ok(None) };
        let is_right = match entry.content {
            Content::Seal { .. } => {
                self.chain.tenure(tenure).is_some_and(|it| it.key == entry.author)
                    && entry.is_authentic(ask.group, stream)
            }
            // The circle's id covers all of its creation but the signature.
            Content::Create { .. } => entry.circle(ask.group) == stream,
            _ => false,
        };
        ensure(is_right, Lie::Seal)?;
        Ok(Some(entry.clone()))
    }
}
