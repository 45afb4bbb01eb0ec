//! Fan-out. A [`Source`] fills one [`Feed`] for each stream with signed [`Batch`]es, and every
//! [`Tail`] reads them from its own position. An authority's source is its log, and a home's is
//! the authority; the rest is the same at both.

mod batch;
mod feed;
mod gather;
mod hub;
mod reader;
mod wakes;

pub use batch::{BATCH_BYTES_MAX, Batch};
pub use feed::{Close, Feed};
pub use gather::Gather;
pub use hub::{Hub, Hubs, Source};
pub use reader::{BACKFILL_SLOTS_MAX, Tail};
pub use wakes::Wakes;
