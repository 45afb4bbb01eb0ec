//! What a session yields.

use std::sync::Arc;

use guildhall_protocol::verify::{Commit, VerifiedSnapshot};
use guildhall_protocol::{PlacedHead, Positions, StreamId, Tenure};

/// What a [`crate::Session`] yields.
#[derive(Clone, Debug)]
pub enum Event {
    /// The state of all the user's streams at one cut: first of all, and after each reconnect.
    /// Its pages are taken out, and follow as [`Event::Commits`].
    Snapshot(Arc<VerifiedSnapshot>),
    /// The next commits of a stream, ascending. None comes twice, and none is left out unless the
    /// tail's mode skips it or it is a message that an earlier session delivered. In a tail of
    /// heads there may be only the head.
    Commits {
        /// The stream.
        stream: StreamId,
        /// How far the session has now got.
        head: PlacedHead,
        /// The commits.
        commits: Vec<Commit>,
        /// In a light session, the changes of settings and the user's removal that
        /// follow a skip. They are not in `commits`, since a later full session delivers them in
        /// their turn.
        notices: Vec<Commit>,
        /// How they came.
        origin: Origin,
    },
    /// With [`newest_first`](crate::Selection::newest_first), the last messages of a long gap, ahead
    /// of it. They move no cursor, and come again as [`Event::Commits`] in their turn.
    Newest {
        /// The stream.
        stream: StreamId,
        /// The messages, with the purges and changes of settings among them.
        commits: Vec<Commit>,
    },
    /// Everything up to the last snapshot's heads has been delivered.
    CaughtUp,
    /// The user is in a stream that they were not in. Its commits follow from their admission, or
    /// from a first screen that begins before it.
    StreamAdded(StreamId),
    /// The user is no longer in a stream, or the last snapshot has it as
    /// [disputed](VerifiedSnapshot::disputed). If they have come back with a hole before their new
    /// floor, the group keeps a [cursor](crate::Group::cursor), and [`Event::StreamAdded`] is next.
    StreamRemoved(StreamId),
    /// The group has gone on from a copy, by a declared loss. Whatever this stream has delivered at
    /// `positions`, if anything, is no longer part of it. [`crate::Group::lost`] lists the user's own.
    /// Every loss is told, even one that took nothing. See also [`crate::Session::is_loss_certain`].
    Lost {
        /// The stream.
        stream: StreamId,
        /// See above.
        positions: Positions,
    },
    /// The group has a new authority.
    Handoff(Tenure),
    /// The authority cannot be reached, by the home's word or for a spot check, or it can again.
    /// The tail stays open meanwhile, and may be behind.
    Reachable(bool),
    /// The user's [offers](crate::Group::offers) have changed, or they had some at the last snapshot.
    Offers,
    /// The list of [channels](crate::Group::channels) has changed since the session last showed the
    /// group's state.
    Channels,
}

/// See [`Event::Commits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The newest commits of a stream that had not been read before.
    FirstScreen,
    /// Commits made while the user was away.
    Gap,
    /// Commits as they are made.
    Tail,
}
