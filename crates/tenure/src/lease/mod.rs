//! Two of three servers decide who may sign: a group's authority, its standby and a witness.
//!
//! The authority signs only under a *lease*, which either of the other two renews. A rescue needs the
//! *word* of the witness or of the authority: a stored promise that only the standby can release.
//!
//! Each server stores one row for the appointment: a [`Holder`], a [`Standby`] or a [`Witness`]. `handle`
//! changes a row, and runs in the server's log. `poll` says what to ask and what to store next, and
//! `answer` what to reply. Those two must be given a row that is current, as a quorum has confirmed
//! after the last answer, or the question, has come.
//!
//! A new row of a standby or a witness has no say until it has heard both others. So dropping one is
//! always safe, and a server whose data has gone back drops them all.

mod exchange;
mod holder;
mod journal;
mod message;
mod standby;
mod witness;

pub use exchange::{Exchange, ROUND_MAX, Reply, named};
pub use holder::{Holder, HolderInput};
pub use journal::{Journal, Version};
pub use message::{
    Answer, Attempt, Heard, LeaseId, Nonce, Output, Party, Question, Seat, Standing, Stored, Terms,
};
pub use standby::{Fence, Standby, StandbyInput};
pub use witness::Witness;
