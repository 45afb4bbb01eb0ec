//! What a member needs to retract their own texts, also from before their floor.

use super::statement::Answer;
use super::{Lie, Verifier, ensure};
use crate::limits::OWN_SLOTS;
use crate::{Ask, Hash, Operation, Signed, Statement, Tagged, Verdict};

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Own`]. It is the authority's signed word: a proof would
    /// show commits below the floor. A false row gets no further than the refusal of its retraction.
    pub fn own(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<Vec<(u64, Hash)>, Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        let (&Operation::Own { from, .. }, [], [Verdict::Own(rows)]) =
            (&ask.operation, heads, verdicts)
        else {
            return Err(Lie::Shape);
        };
        let asked = from..from.saturating_add(OWN_SLOTS as u64);
        let is_right = rows.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && rows.iter().all(|(index, _)| asked.contains(index));
        ensure(is_right, Lie::Shape).map(|()| rows.clone())
    }
}
