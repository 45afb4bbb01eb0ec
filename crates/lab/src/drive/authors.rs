//! How pagers save work on authors' signatures.

use std::sync::atomic::{AtomicUsize, Ordering};

use guildhall_protocol::Claim;
use guildhall_protocol::verify::AuthorCheck;

const PAGER_CHECKS_ONE_IN: usize = 100;

/// Checks one signature in a hundred.
#[derive(Default)]
pub struct SampledCheck {
    seen: AtomicUsize,
}

impl AuthorCheck for SampledCheck {
    fn check(&self, claims: &[Claim]) -> bool {
        let seen = self.seen.fetch_add(claims.len(), Ordering::Relaxed);
        let skip = seen.next_multiple_of(PAGER_CHECKS_ONE_IN) - seen;
        Claim::all_hold(&Vec::from_iter(
            claims.iter().skip(skip).step_by(PAGER_CHECKS_ONE_IN).copied(),
        ))
    }
}
