//! Fan-out, the same at an authority and at a home.
//!
//! A [`Hub`] has one [`Feed`] of signed [`Batch`]es for each stream of a group. At an authority a
//! [`Publisher`] fills them from its log, and at a home a [`Relay`] from a trunk. Each user's
//! [`Tail`] and each of the open [`Trunks`] reads the feeds from positions of its own. One
//! [`Fanout`] for the whole replica decides when feeds are filled and readers are woken.

mod backfills;
mod batch;
mod cursor;
mod cuts;
mod fanout;
mod feed;
mod hub;
mod hubs;
mod listener;
mod outline;
mod rate_limit;
mod recent;
mod ring;
mod run;
mod source;
mod stretch;
mod subscriber;
mod sweep;
mod tail;
mod trunk_end;
mod trunk_group;
mod trunks;
mod waiters;

pub use backfills::Backfill;
pub use batch::{BATCH_BYTES_MAX, Batch};
pub use cuts::ExpectedTail;
pub use fanout::Fanout;
pub use feed::{Feed, Wakes};
pub use hub::{FeedGuard, Hub};
pub use hubs::Hubs;
pub use listener::Access;
pub use source::{Publisher, Relay};
pub use tail::{NextHub, Tail};
pub use trunks::{Found, Groups, Trunks};

/// A reader further behind than this resumes, and pages the gap in the history lane.
pub const BACKFILL_SLOTS_MAX: u64 = 1 << 16;
