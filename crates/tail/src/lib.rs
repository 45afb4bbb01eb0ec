//! Fan-out, the same at an authority and at a home.
//!
//! A [`Source`] fills one [`Feed`] for each stream of a [`Hub`] with signed [`Batch`]es: at an
//! authority from its log, and at a home from a trunk. Each user's [`Tail`] and each of the open
//! [`Trunks`] reads the feeds from positions of its own. One [`Fanout`] for the whole replica
//! decides when feeds are filled and readers are woken.

mod batch;
mod fanout;
mod feed;
mod hub;
mod listener;
mod ration;
mod subscriber;
mod tail;
mod trunk_group;
mod trunks;

pub use batch::{BATCH_BYTES_MAX, Batch};
pub use fanout::{Fanout, Wakes};
pub use feed::Feed;
pub use hub::{Access, Hub, Hubs, Source};
pub use ration::Ration;
pub use tail::Tail;
pub use trunks::{Groups, Trunks};

/// A reader further behind than this resumes, and pages the gap in the history lane.
pub const BACKFILL_SLOTS_MAX: u64 = 1 << 16;
