//! Declares the loss by which a group goes on from a copy.
//!
//! A standby [rescues](rescue) it, once the old server cannot sign. Any other server [reopens](reopen) it,
//! once another has said what it knows.

mod asking;
mod grounds;
mod orders;
mod reopen;
mod rescue;

use std::sync::Arc;

use self::asking::Others;
pub use self::reopen::finish_loss;
use crate::Authority;

/// Groups that are worked on at once.
const GROUPS_AT_ONCE: usize = 128;

/// What a person lets a loss risk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// It fails if the servers are silent that could tell of another history, or stop one.
    None,
    /// It goes on without them, so the group may come to have two histories.
    Fork,
}

/// One operator's or owner's command.
struct Run<'a> {
    authority: &'a Arc<Authority>,
    risk: Risk,
    others: Others<'a>,
}

impl<'a> Run<'a> {
    fn new(authority: &'a Arc<Authority>, risk: Risk) -> Self {
        Self { authority, risk, others: Others::new(authority) }
    }
}
