//! The Guildhall client library.

mod link;

pub use link::{CallError, Link, problem};
