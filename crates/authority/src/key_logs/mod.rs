//! Authorities pull their members' keys and homes from the members' homes.
//!
//! A home lists whose [head](guildhall_protocol::KeyHead) has changed ([`published`]). Each replica of an
//! authority follows that list of each home that it has to do with, by one open call ([`following`]). So
//! a request is checked in memory, and only a user who is listed with news costs a call ([`heads`]).
//! What is news to a group is committed before that user's next request, or else soon ([`upkeep`]).
//!
//! A home that cannot be heard holds nobody up, or a dead one would lock its users out.

mod admission;
mod following;
mod heads;
mod published;
mod upkeep;

pub(crate) use self::upkeep::keep_up;
