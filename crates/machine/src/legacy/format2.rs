//! What format 2 stored otherwise than today's does: the header of a tenure's table.
//!
//! BCS is positional, so the type here never changes; only its conversion does. A type that it
//! borrows may gain variants at its end, and must be copied here before any other change.

use std::sync::Arc;

use guildhall_protocol::{Chain, HandoffOutcome, SecretKey};
use serde::Deserialize;

use crate::{self as now, Phase, Refusals, TenureId};

#[derive(Deserialize)]
pub struct TenureState {
    id: TenureId,
    arrival: u64,
    #[serde(with = "crate::stored_chain")]
    chain: Arc<Chain>,
    key: SecretKey,
    phase: Phase,
    attempt: u64,
    aborted: Option<HandoffOutcome>,
    refusals: Refusals,
}

impl From<TenureState> for now::TenureState {
    fn from(old: TenureState) -> Self {
        Self {
            attempt: old.attempt,
            aborted: now::Aborted::latest(old.attempt, old.aborted),
            refusals: old.refusals,
            ..Self::new(old.id, old.arrival, old.chain, old.key, old.phase)
        }
    }
}
