//! A tenure's word that a handoff's target has a whole copy. If the source is lost before its release is
//! known, or a loss passes that copy over, the owner can have the group go on there.

use serde::{Deserialize, Serialize};

use crate::{
    Chain, Claim, Order, PublicKey, RECORD_VERSION, SecretKey, Signature, Tag, Tagged, Tenure, hash,
};

/// What a [loss](crate::Loss) has of that word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entrustment {
    /// Its server needs none.
    None,
    /// It was given after the record that the loss follows.
    Last(Signature),
    /// It was given when the chain had so many `records`, and another loss has come since.
    Earlier {
        #[allow(missing_docs)]
        records: u32,
        #[allow(missing_docs)]
        signature: Signature,
    },
}

impl Chain {
    /// The last `tenure`'s word for `server`.
    pub fn entrust(&self, server: PublicKey, tenure: &SecretKey) -> Signature {
        tenure.sign_digest(&hash(Tag::Entrustment, &self.order(server)))
    }

    /// That `word` was given for `server`. `None` if there is none, or it cannot count for the next record.
    pub fn entrustment(&self, server: PublicKey, word: Entrustment) -> Option<Claim> {
        let (giver, previous, signature) = match word {
            Entrustment::None => return None,
            Entrustment::Last(signature) => (self.current(), self.last(), signature),
            Entrustment::Earlier { records, signature } => {
                let is_before_loss = |it: &&Tenure| it.loss < self.current().loss;
                let giver = self.tenures().iter().rfind(|it| it.records <= records);
                (
                    giver.filter(is_before_loss)?,
                    self.records()[records as usize - 1].digest(),
                    signature,
                )
            }
        };
        let (group, tenure) = (self.group(), giver.number + 1);
        let order = Order { version: RECORD_VERSION, group, previous, tenure, server };
        Some(Claim { key: giver.key, digest: hash(Tag::Entrustment, &order), signature })
    }
}
