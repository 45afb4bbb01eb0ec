//! The homes that an authority names for a link.

use super::statement::Answer;
use super::{Lie, Verifier};
use crate::{Ask, Hash, Hint, Operation, Signed, Statement, Tagged, Verdict};

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Homes`]. The hints and the last record may be false.
    pub fn homes(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<(Vec<Hint>, Hash), Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        match (&ask.operation, heads, verdicts) {
            (Operation::Homes, [], [Verdict::Homes { homes, last }])
                if homes.iter().all(Hint::within_limits) =>
            {
                Ok((homes.clone(), *last))
            }
            _ => Err(Lie::Shape),
        }
    }
}
