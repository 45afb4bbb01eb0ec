//! Runs the rows by which [three servers decide who may sign](guildhall_tenure::lease).
//!
//! Each replica asks for itself, so a lease is timed by the clock of the process that signs. One line to
//! each other server carries the questions of all groups. `rows` turns the answers into further questions
//! and commits, and `answers` is the other end.

mod answers;
mod calls;
mod choice;
pub mod log;
mod rows;
mod signing;

pub use self::calls::relay;
pub use self::rows::{addresses_now, authority_of, follow_rows};
