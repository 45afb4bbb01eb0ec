//! Authorities pull their members' keys and homes from the members' homes.
//!
//! A home lists whose [head](guildhall_protocol::KeyHead) has changed ([`published`]). Each replica of an
//! authority follows that list of each home that it has to do with, by one open call ([`following`]). So
//! a request is checked in memory, and only a user who is listed with news costs a call ([`heads`]).
//! What is news to a group is committed before that user's next request, or else soon ([`upkeep`]).
//!
//! A home that cannot be heard holds nobody up, or a dead one would lock its users out. So the home learns
//! which groups a user must call themselves ([`joins`]). Heads also go to a former home ([`moves`]), and
//! certificates to the server's witness ([`witnessed`]) and to those of its leases ([`rescues`]).

mod admission;
mod following;
mod heads;
mod joins;
mod moves;
mod published;
mod rescues;
mod upkeep;
mod witnessed;

pub(crate) use self::joins::tell_homes_of_joins;
pub(crate) use self::moves::tell_former_homes;
pub(crate) use self::rescues::{Left, shared_name};
pub(crate) use self::upkeep::{LOST_KEYS_MAX, keep_up};
pub(crate) use self::witnessed::keep_leaving;
