//! Peers whose release, configuration or history keeps them out of this replica's log.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::membership::REPLICAS_MAX;

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// How many logs its server has, which decides the log of each group.
    pub logs: u8,
    pub history: Option<History>,
}

impl Sender {
    /// Whether this replica may act on what `other` says. An empty replica can say nothing of harm.
    pub fn admits(self, other: Self) -> bool {
        self.logs == other.logs && other.history.is_none_or(|it| Some(it) == self.history)
    }
}

/// Why two replicas take no part in each other's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Difference {
    /// A peer runs a release whose messages this one cannot read.
    Release {
        /// The peer.
        replica: usize,
    },
    /// A peer is configured with another number of logs.
    Logs {
        /// The peer.
        replica: usize,
        /// Its number.
        theirs: u8,
        /// This replica's.
        ours: u8,
    },
    /// The replicas hold more than one history.
    Histories(
        /// Each replica's, if it has one and has been heard.
        Vec<Option<String>>,
    ),
}

impl fmt::Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Release { replica } => {
                write!(formatter, "replica {replica} runs another release")
            }
            Self::Logs { replica, theirs, ours } => {
                write!(formatter, "replica {replica} has {theirs} logs, and this one {ours}")
            }
            Self::Histories(histories) => {
                let held = (0..).zip(histories).filter_map(|(replica, history)| {
                    Some(format!("replica {replica} holds history {}", history.as_ref()?))
                });
                write!(formatter, "{}", Vec::from_iter(held).join(", "))
            }
        }
    }
}

/// What each peer last said of itself.
#[derive(Default)]
pub struct Strangers {
    heard: [Heard; REPLICAS_MAX],
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Heard {
    #[default]
    Nothing,
    Unreadable,
    From(Sender),
}

impl Strangers {
    /// Notes a message, with no `sender` if it was another release's. Returns whether that is news.
    pub fn hear(&mut self, peer: usize, sender: Option<Sender>) -> bool {
        let heard = sender.map_or(Heard::Unreadable, Heard::From);
        self.heard.get_mut(peer).is_some_and(|last| std::mem::replace(last, heard) != heard)
    }

    /// All that stands between the replicas, of which `replica` is `own`.
    pub fn differences(&self, replica: usize, own: Sender) -> Vec<Difference> {
        let (mut differences, mut histories) = (Vec::new(), [None; REPLICAS_MAX]);
        for (replica, heard) in self.heard.into_iter().enumerate() {
            match heard {
                Heard::Nothing => {}
                Heard::Unreadable => differences.push(Difference::Release { replica }),
                Heard::From(Sender { logs, .. }) if logs != own.logs => {
                    differences.push(Difference::Logs { replica, theirs: logs, ours: own.logs });
                }
                Heard::From(sender) => histories[replica] = sender.history,
            }
        }
        histories[replica] = own.history;
        if histories.iter().flatten().min() != histories.iter().flatten().max() {
            let count = histories.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
            let names = histories.iter().map(|history| history.map(|it| it.to_string()));
            differences.push(Difference::Histories(names.take(count).collect()));
        }
        differences
    }
}
