//! What format 3 stored otherwise than today's does: the header of a tenure's table.
//!
//! BCS is positional, so the type here never changes; only its conversion does. A type that it
//! borrows may gain variants at its end, and must be copied here before any other change.

use std::sync::Arc;

use guildhall_protocol::{Chain, PublicKey, SecretKey, Time};
use imbl::OrdMap;
use serde::Deserialize;

use crate::{self as now, Aborted, Awaited, Dating, Phase, Refusals, TenureId};

#[derive(Deserialize)]
pub struct TenureState {
    id: TenureId,
    arrival: u64,
    #[serde(with = "crate::stored_chain")]
    chain: Arc<Chain>,
    key: SecretKey,
    phase: Phase,
    attempt: u64,
    aborted: Vec<Aborted>,
    refusals: Refusals,
    release_by: Time,
    dating: Dating,
    departed: OrdMap<PublicKey, Time>,
    awaited: Awaited,
    stored_as: (u32, u64),
}

impl From<TenureState> for now::TenureState {
    fn from(old: TenureState) -> Self {
        Self {
            attempt: old.attempt,
            aborted: old.aborted,
            refusals: old.refusals,
            release_by: old.release_by,
            dating: old.dating,
            departed: old.departed,
            awaited: old.awaited,
            stored_as: old.stored_as,
            ..Self::new(old.id, old.arrival, old.chain, old.key, old.phase)
        }
    }
}
