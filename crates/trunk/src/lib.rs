//! The trunk: the one long-lived link between a home and an authority, for all their groups.
//!
//! Nothing here does I/O or reads a clock. Time comes in as an argument, and work goes out as a
//! return value.
//!
//! - [`Up`] and [`Down`] are what the two ends say.
//! - [`HomeEnd`] is the home's end: which replica has the trunk, and where each request goes.
//! - [`Seen`] is what the home shows when it reconnects, so that lost commits are found out.
//! - [`Subscriptions`] is what the authority's end knows: which streams a home may be sent, and
//!   from where.
//! - [`Thin`] leaves out of an answer what the home has, and a [`Dictionary`] what slots repeat.

mod compact;
mod dictionary;
mod grant;
mod home_end;
mod message;
mod passed;
mod section;
mod seen;
mod subscriptions;
mod thin;

pub use dictionary::{Dictionary, PackedBatch};
pub use grant::Grant;
pub use home_end::{Action, Event, HomeEnd, LINGER, Links, RequestId};
pub use message::{
    CHANGES_MAX, CHECKS_MAX, Change, Class, Down, FLUSH_BYTES, FRAME_BYTES_MAX, Up, ViaReplica,
};
pub use passed::{JOINS_LOG, Passed, joiner};
pub use section::{Batch, End, Ending, Section, Skipped};
pub use seen::{SEEN_MAX, Seen};
pub use subscriptions::{Cursor, Subscriptions};
pub use thin::{Held, HeldStream, Kept, Messages, Thin};
