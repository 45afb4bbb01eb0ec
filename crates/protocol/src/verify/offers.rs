//! The places in circles that a member has been offered.

use super::statement::Answer;
use super::{Lie, Verifier, ensure};
use crate::limits::{NAME_BYTES_MAX, OFFERS_MAX};
use crate::{Ask, Offer, Operation, Signed, Statement, StreamId, Tagged, Verdict};

/// A page of offers. They are the authority's signed word: a proof would show a circle's state to
/// someone who is not in it. A false one gets no further than the refusal of its acceptance.
#[derive(Clone, Debug)]
pub struct VerifiedOffers(Vec<Offer>);

impl VerifiedOffers {
    /// In the order of their circles' ids.
    pub fn offers(&self) -> &[Offer] {
        &self.0
    }

    /// What the next page comes after, or `None` if this is the last.
    pub fn next(&self) -> Option<StreamId> {
        self.0.get(OFFERS_MAX - 1).map(|last| last.circle)
    }
}

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::Offers`].
    pub fn offers(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<VerifiedOffers, Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), signed)?;
        let (Operation::Offers { after }, [], [Verdict::Offers(offers)]) =
            (&ask.operation, heads, verdicts)
        else {
            return Err(Lie::Shape);
        };
        let circles = std::iter::once(after).chain(offers.iter().map(|offer| &offer.circle));
        let is_right = circles.is_sorted_by(|earlier, later| earlier < later)
            && offers.iter().all(|offer| offer.name.len() <= NAME_BYTES_MAX);
        ensure(is_right, Lie::Shape).map(|()| VerifiedOffers(offers.clone()))
    }
}
