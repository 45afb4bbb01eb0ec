//! What format 3 adds to an entry.

use serde::{Deserialize, Serialize};

use crate::ending::extended;
use crate::extensions::Present;
use crate::{Cover, Extensions, Signer, Time};

/// Signed with the content, and encoded after it. Earlier formats have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Annex {
    /// What the entry is signed for: the author's [turn](crate::State::turn) if the content
    /// [takes one](crate::Content::takes_turn), and else perhaps an [epoch](crate::Entry::epoch) or a [tenure](crate::Entry::first_tenure).
    pub turn: Option<u32>,
    /// One for each of the content's names and topics, absent where that is empty.
    pub covers: Vec<Option<Cover>>,
    /// See [`Signer`].
    #[serde(default)]
    pub signer: Signer,
    /// What later releases add.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
    /// In a join, from format 4 on: see [`crate::Admission::pass`].
    #[serde(default)]
    pub pass: Option<Time>,
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Covers(#[serde(deserialize_with = "crate::bounded::list::<2, _, _>")] Vec<Option<Cover>>);

/// An [`Ending`](crate::Ending) of the turn, with one more case for a pass.
#[derive(Serialize, Deserialize)]
enum TurnEnding {
    Absent,
    Present(u32),
    Extended(Option<u32>, Present),
    Pass(Option<u32>, Time, Extensions),
}

impl Annex {
    fn packed(&self) -> (TurnEnding, &[Option<Cover>], &Signer) {
        let ending = match (self.turn, self.pass, self.extensions.present()) {
            (turn, Some(until), _) => TurnEnding::Pass(turn, until, self.extensions.clone()),
            (turn, None, Some(added)) => TurnEnding::Extended(turn, added),
            (turn, None, None) => turn.map_or(TurnEnding::Absent, TurnEnding::Present),
        };
        (ending, &self.covers, &self.signer)
    }

    fn unpacked((ending, Covers(covers), signer): (TurnEnding, Covers, Signer)) -> Self {
        let (turn, pass, extensions) = match ending {
            TurnEnding::Absent => (None, None, Extensions::NONE),
            TurnEnding::Present(turn) => (Some(turn), None, Extensions::NONE),
            TurnEnding::Extended(turn, added) => (turn, None, added.0),
            TurnEnding::Pass(turn, until, extensions) => (turn, Some(until), extensions),
        };
        Self { turn, covers, signer, extensions, pass }
    }
}

extended!(Annex);
