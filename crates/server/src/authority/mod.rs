//! Answers for the groups that this server governs.
//!
//! A [`Seat`] turns a request into a current [`Cut`], a cut gives a member a [`Grant`] for each
//! stream that they may see, and history is read only through a grant.

mod access;
mod admission;
mod cards;
mod founding;
mod publish;
mod queues;
mod seat;
mod signatures;
mod snapshot;
mod submit;
mod trunks;

pub use access::{Cut, Grant};
pub use admission::{Admission, COPY_PIECES_MAX, Load, Ticket};
pub use cards::TrunkCards;
pub use publish::wake_tails;
pub use queues::Queues;
pub use seat::Seat;
pub use signatures::Signatures;
pub use trunks::watch_quorum;
