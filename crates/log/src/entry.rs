//! What a log holds, in the form in which it is stored and sent.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::membership::{Membership, Placed};
pub use crate::position::{Position, count_through};

/// A replica's vote in its current term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub candidate: u8,
    /// Whether the candidate is known to have won.
    pub elected: bool,
}

impl Ballot {
    /// A vote for nobody. It refuses every candidate of `term`, but follows that term's winner.
    pub fn spent(term: u64) -> Self {
        Self { term, candidate: u8::MAX, elected: false }
    }

    pub fn leader(self) -> Option<usize> {
        self.elected.then_some(self.candidate.into())
    }
}

/// The commands that one replica's callers proposed at about the same moment.
#[derive(Serialize, Deserialize)]
pub struct CommandBatch {
    /// Drawn at each start, so that only the proposing process takes the outcomes for its own.
    pub origin: u64,
    pub sequence: u64,
    pub commands: Vec<Bytes>,
}

impl CommandBatch {
    /// The record of a loss found in `term`: the one kind of batch with no commands. It has its
    /// revision in place of an origin.
    pub fn of_loss(term: u64) -> Self {
        Self { origin: 2, sequence: term, commands: Vec::new() }
    }

    pub fn loss_term(&self) -> Option<u64> {
        self.commands.is_empty().then_some(self.sequence)
    }
}

/// A batch with the time that its leader gave it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamped {
    pub time: u32,
    pub batch: Arc<CommandBatch>,
}

/// Shows no command, because commands hold users' text and openraft logs its entries.
impl fmt::Debug for Stamped {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands at {}", self.batch.commands.len(), self.time)
    }
}

impl fmt::Display for Stamped {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// A new leader's first entry.
    Blank,
    Batch(Stamped),
    Membership(Arc<Membership>),
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub content: Content,
}

/// Roughly what a command takes in memory.
pub fn command_weight(command: &Bytes) -> usize {
    command.len() + size_of::<Bytes>()
}

impl Entry {
    pub fn stamped(&self) -> Option<&Stamped> {
        if let Content::Batch(stamped) = &self.content { Some(stamped) } else { None }
    }

    pub fn membership(&self) -> Option<Placed> {
        let Content::Membership(membership) = &self.content else { return None };
        Some(Placed { position: Some(self.position), membership: membership.clone() })
    }

    /// Roughly what the entry takes in memory, which is more than on disk.
    pub fn weight(&self) -> usize {
        let commands = self.stamped().into_iter().flat_map(|content| &content.batch.commands);
        128 + commands.map(command_weight).sum::<usize>()
    }
}

/// How far a machine has applied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Option<Position>,
    pub time: u32,
    /// The latest loss that the machine was told of, or 0.
    pub loss_term: u64,
    /// The last that an entry held, if any has.
    pub membership: Option<Placed>,
}

impl Mark {
    pub const VERSION: u8 = 4;

    /// As a checkpoint keeps it, with the history that the checkpoint is of.
    pub fn encode(&self, history: Option<History>) -> Vec<u8> {
        bcs::to_bytes(&(Self::VERSION, self, history)).expect("a mark has a fixed shape")
    }

    pub fn decode(bytes: &[u8]) -> Option<(Self, Option<History>)> {
        match bytes.split_first()? {
            (&Self::VERSION, mark) => bcs::from_bytes(mark).ok(),
            (3, mark) => {
                let (position, time, loss_term, history) = bcs::from_bytes(mark).ok()?;
                Some((Self { position, time, loss_term, membership: None }, history))
            }
            _ => None,
        }
    }
}
