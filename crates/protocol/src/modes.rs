//! Which commits a tail delivers, in each of its streams.

use serde::{Deserialize, Serialize};

use crate::StreamId;

/// Which commits a tail delivers. What it leaves out is skipped with proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TailMode {
    /// Every commit.
    Full,
    /// Every message and purge, but not other people's comings and goings.
    Messages,
    /// Only how far each stream has got.
    Heads,
}

/// The mode that a tail has in each of its streams.
#[derive(Clone, Debug)]
pub struct Modes {
    /// In the group-wide stream and in circles.
    pub own: TailMode,
    /// As [`crate::Open::channels`].
    pub channels: Vec<(StreamId, TailMode)>,
    /// It leaves some of the user's circles out, so one that it lacks is no reason to renew it.
    pub is_partial: bool,
    /// The [digest](crate::Offer::digest) of offers that the reader knows, and is not to be told of.
    pub known_offers: Option<crate::Hash>,
}

impl Modes {
    /// That of `stream`.
    pub fn of(&self, stream: StreamId) -> TailMode {
        let found = self.channels.binary_search_by_key(&stream, |(channel, _)| *channel);
        found.map_or(self.own, |at| self.channels[at].1)
    }

    /// The one that is sent most.
    pub fn heaviest(&self) -> TailMode {
        let all = self.channels.iter().map(|(_, mode)| *mode).chain([self.own]);
        all.min_by_key(|mode| *mode as u8).unwrap_or(self.own)
    }
}
