//! Turns, by which a late entry about a user's own place never undoes a later one.
//!
//! A user's turn in a stream counts their admissions, their removals and their changes of name or
//! home. An entry that would be one of those names the turn that it was signed for, and is refused
//! at any other. So of all that a user has signed for one turn at most one lands, whatever the
//! clocks say and however long a relay keeps the rest.
//!
//! A circle's creation may name the tenure that is to commit it. Any other entry may name the group's
//! epoch, which ends with each declared loss.

use serde::{Deserialize, Serialize};

use crate::{Keys, MapValue};

/// No user ever has this turn, so an entry with it only asks for theirs.
pub const NO_TURN: u32 = u32::MAX;

/// What is kept for good of a user who has been removed, or has changed their name or home. It
/// follows from the stream's entries, and no root covers it, so nobody can list it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turns {
    /// All in format 3 but the admission of a present stay, so that a first join needs no row.
    pub past: u32,
    /// The position of their first admission, in any format.
    pub first_joined: u64,
    /// Their keys, while they have no row in the roster.
    pub keys: Keys,
    /// How many certificates have been committed since they last had one.
    pub certificates: u8,
}

impl MapValue for Turns {}
