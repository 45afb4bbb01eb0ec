//! What the three servers say to each other. `W` names a witness.
//!
//! A question states all that its asker wants, and an answer all that its row says. So either may be
//! lost, repeated or late.

use serde::{Deserialize, Serialize};

/// The random name of one try at a rescue.
pub type Attempt = u64;

/// The random name of a row. Whoever echoes it has spoken since the row was made.
pub type Nonce = u64;

/// The number of the tenure by which the group came to its server, as far as the asker knows.
pub type Seat = u32;

/// Names one appointment of a standby, through any handoffs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    /// Anyone may be told that the row of this name has changed.
    pub name: u64,
    /// Only the three servers know it, so a witness needs no chain to tell them from strangers.
    pub secret: [u8; 16],
}

/// Whom a question is for.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party<W> {
    Authority,
    Standby,
    Witness(W),
}

impl<W> Party<W> {
    /// The same, with its witness borrowed.
    pub fn as_ref(&self) -> Party<&W> {
        match self {
            Self::Authority => Party::Authority,
            Self::Standby => Party::Standby,
            Self::Witness(witness) => Party::Witness(witness),
        }
    }
}

impl<W: Clone> Party<&W> {
    /// The same, with a witness of its own.
    pub fn cloned(self) -> Party<W> {
        match self {
            Self::Authority => Party::Authority,
            Self::Standby => Party::Standby,
            Self::Witness(witness) => Party::Witness(witness.clone()),
        }
    }
}

/// The witnesses that the authority may rely on. With `None` it needs no lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms<W> {
    /// Rises with each change.
    pub serial: u32,
    /// The one that it relies on now.
    pub witness: Option<W>,
    /// The one that it will, once the standby has stored these terms.
    pub next: Option<W>,
}

impl<W: PartialEq> Terms<W> {
    pub(super) const NONE: Self = Self { serial: 0, witness: None, next: None };

    /// Each of them, once.
    pub fn witnesses(&self) -> impl Iterator<Item = &W> {
        self.witness.iter().chain(self.next.iter().filter(|_| self.next != self.witness))
    }
}

/// Where the authority stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It wants its lease renewed.
    Serving,
    /// It has given its own word, and signs nothing.
    Fenced(Attempt),
    /// The appointment has ended, and it wants that stored.
    Dismissing,
}

/// An `echo` is the nonce of the last answer, if that was [`Answer::Who`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question<W> {
    /// By the authority or a handoff's target. It changes nothing.
    Peek,
    /// By the authority, to the standby.
    Terms { terms: Terms<W>, standing: Standing, echo: Option<Nonce> },
    /// By the authority, to a witness.
    Renew { standing: Standing, echo: Option<Nonce>, seat: Seat },
    /// By the standby's row `asker`, to either of the others.
    Fence {
        asker: Nonce,
        attempt: Option<Attempt>,
        release: Vec<Attempt>,
        echo: Option<Nonce>,
        seat: Seat,
    },
}

/// What a row says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// There is no such row, or it has no say yet.
    Abstain,
    /// It has not heard the asker since it was made.
    Who(Nonce),
    /// The lease runs from the question. The standby adds what it has made of the terms.
    Renewed(Option<Stored>),
    /// The group has been rescued, or may be about to be. To the standby: it has left that seat.
    Refused,
    /// The dismissal is stored, so no rescue can follow.
    Dismissed,
    /// To the standby: the words that are out.
    Words {
        /// What they were given for.
        attempts: Vec<Attempt>,
        /// If not, they only have to be released, and no rescue may rest on them.
        are_binding: bool,
    },
    /// The server speaks another version of the wire, so it has no row and keeps none of these rules.
    Foreign,
}

/// The serials of the terms that a standby was asked to store, and of those that it has.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    pub asked: u32,
    pub serial: u32,
    /// If not, an authority that has gone back may have used one serial twice.
    pub are_same: bool,
}

/// A party's last answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Heard<W> {
    /// What it was asked.
    pub question: Question<W>,
    /// What it said.
    pub answer: Answer,
    /// Whether a question that was asked within a lease's time has shown that it still holds.
    pub is_fresh: bool,
}

impl<W> Heard<W> {
    pub(super) fn echo(self) -> Option<Nonce> {
        match self.answer {
            Answer::Who(nonce) => Some(nonce),
            _ => None,
        }
    }

    /// Whether the party has lately been reached, and has said nothing of a rescue.
    pub(super) fn has_answered(self) -> bool {
        self.is_fresh && self.answer != Answer::Refused
    }

    pub(super) fn renews(self) -> bool {
        self.is_fresh && matches!(self.answer, Answer::Renewed(_))
    }
}

/// What a row wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output<W, Input> {
    /// Keep asking this, in place of any earlier question to that party.
    Ask(Party<W>, Question<W>),
    /// Have the log hand this to the row.
    Store(Input),
}
