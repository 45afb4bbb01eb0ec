//! What is kept of a loss that has not begun.

use std::sync::Arc;

use guildhall_protocol::{Chain, GroupId, Hash, LossOrder, Record, SecretKey, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::Known;

/// At most one for each group.
pub type StoredLosses = OrdMap<GroupId, Arc<StoredLoss>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredLoss {
    /// It ends with the loss.
    #[serde(with = "crate::stored_chain")]
    pub chain: Arc<Chain>,
    pub key: SecretKey,
    /// If not, no other server has been sent the record.
    pub may_be_filed: bool,
    /// When it was last ordered.
    pub time: Time,
    /// The last cut of a standby's copy then.
    pub cut: Option<Time>,
}

impl StoredLoss {
    /// The record that it follows, and the order that it rests on.
    pub(crate) fn grounds(&self) -> Option<(Hash, Option<&LossOrder>)> {
        let Record::Loss(loss) = self.chain.records().last()? else { return None };
        Some((loss.value.previous, loss.value.order.as_ref().map(|it| &it.value)))
    }

    /// Whether `known` has no record that it lacks, unless that loses against it.
    pub fn may_follow(&self, known: &Known) -> bool {
        known.chain.last() == self.chain.last() || known.chain.contest(&self.chain).is_better()
    }
}
