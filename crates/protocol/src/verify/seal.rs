//! A tenure's seal, without the commit that holds it.

use super::{Lie, Verifier, ensure};
use crate::{Ask, Content, Entry, Operation, Signed, Statement, Tagged, Verdict};

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Seal`]. An entry is the word of the tenure that it
    /// ended. That there is none is only the authority's.
    pub fn seal_entry(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<Option<Entry>, Lie> {
        let Statement { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        let (&Operation::Seal { stream, tenure }, [], [Verdict::Seal(entry)]) =
            (&ask.operation, &heads[..], &verdicts[..])
        else {
            return Err(Lie::Shape);
        };
        let Some(entry) = entry.as_deref() else { return Ok(None) };
        let is_right = matches!(entry.content, Content::Seal { .. })
            && self.chain.tenure(tenure).is_some_and(|it| it.key == entry.author)
            && entry.is_authentic(ask.group, stream);
        ensure(is_right, Lie::Seal).map(|()| Some(entry.clone()))
    }
}
