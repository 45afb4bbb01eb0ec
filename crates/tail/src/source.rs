//! Where a hub's batches come from: an authority's log, or a home's trunk.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_protocol::{ChainPart, PublicKey, StreamId};
use guildhall_trunk::{Change, Ending};

use crate::{Access, Backfill, Feed, Wakes};

/// A tenure at its authority, which is asked for batches and for its readers' rights.
pub trait Publisher: Send + Sync + 'static {
    /// The batch that starts at `from`.
    fn backfill(&self, stream: StreamId, user: PublicKey, from: u64) -> Backfill;

    /// How many commits `stream` has.
    fn size(&self, stream: StreamId) -> u64;

    /// Adds what has been committed since to `feed`, or the start of it if that is much. Returns
    /// whether more is left.
    fn fill<'a>(&'a self, feed: &'a Arc<Feed>, wakes: &'a mut Wakes) -> BoxFuture<'a, bool>;

    /// Whether all that `feed` lacks are joins.
    fn lacks_only_joins(&self, _feed: &Feed) -> bool {
        false
    }

    /// Why it signs nothing beyond its present heads, if so.
    fn ending(&self) -> Option<Ending>;

    /// What `user` may read now, and if a `home` asks, may be sent through it.
    fn access(&self, user: PublicKey, home: Option<PublicKey>) -> Option<Access>;

    /// Whether `home` may now be sent `stream` from `from` on, for `user`.
    fn may_read(&self, user: PublicKey, home: PublicKey, stream: StreamId, from: u64) -> bool;
}

/// A group at a home, which is told what its readers want. The hub is locked during the last two
/// calls, which orders them.
pub trait Relay: Send + Sync + 'static {
    /// The batch that starts at `from`, from whichever tenure governs now.
    fn backfill(&self, stream: StreamId, user: PublicKey, from: u64, is_light: bool) -> Backfill;

    /// The rest of the chain, if `tenure` has ended.
    fn chain_after(&self, tenure: u32) -> Option<ChainPart>;

    /// What the readers want has changed.
    fn changed(&self, change: Change);

    /// No more of `stream` will be taken in.
    fn forget(&self, stream: StreamId);
}

pub(crate) enum Source {
    Log(Box<dyn Publisher>),
    Trunk(Box<dyn Relay>),
}

impl Source {
    pub fn publisher(&self) -> Option<&dyn Publisher> {
        if let Self::Log(publisher) = self { Some(&**publisher) } else { None }
    }

    pub fn relay(&self) -> Option<&dyn Relay> {
        if let Self::Trunk(relay) = self { Some(&**relay) } else { None }
    }

    pub fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
        is_light: bool,
    ) -> Backfill {
        match self {
            Self::Log(publisher) => publisher.backfill(stream, user, from),
            Self::Trunk(relay) => relay.backfill(stream, user, from, is_light),
        }
    }
}
