//! The homes that an authority names for a link.

use super::{Lie, Verifier};
use crate::{Ask, Hint, Operation, Signed, Statement, Tagged, Verdict};

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Homes`]. Like any hints, they may be false.
    pub fn homes(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<Vec<Hint>, Lie> {
        let Statement { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        match (&ask.operation, &heads[..], &verdicts[..]) {
            (Operation::Homes, [], [Verdict::Homes(homes)])
                if homes.iter().all(Hint::within_limits) =>
            {
                Ok(homes.clone())
            }
            _ => Err(Lie::Shape),
        }
    }
}
