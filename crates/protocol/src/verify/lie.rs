//! Each way in which an answer can fail a reader's checks.

use crate::{ChainError, DecodeError, LinkFault};

/// What a server got wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lie {
    /// The bytes do not decode.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The chain does not verify.
    #[error(transparent)]
    Chain(#[from] ChainError),
    /// The frame is of the wrong kind, or has the wrong number of parts.
    #[error("the answer does not have the shape that the request calls for")]
    Shape,
    /// The statement is for another group, or its tenure did not sign it.
    #[error("the statement is not signed by the group's authority")]
    Signature,
    /// The signer or a commit belongs to the wrong tenure.
    #[error("the answer comes from the wrong tenure")]
    Tenure,
    /// The statement is a replay.
    #[error("the statement was made for another request")]
    OtherRequest,
    /// A header or a run of slots does not give the signed id.
    #[error("the commits do not lead to the signed head")]
    Head,
    /// A tip cannot be opened, or a slot cannot follow it.
    #[error(transparent)]
    Link(#[from] LinkFault),
    /// A setting is altered, added or left out.
    #[error("the settings do not match the state root")]
    Settings,
    /// The reader's role or floor is not the proven one.
    #[error("the reader's roster row is not proven")]
    Membership,
    /// A row is altered or left out.
    #[error("the rows do not match the state root")]
    Rows,
    /// The seal is missing, misplaced or not by the tenure that it ends.
    #[error("a seal is missing or wrong")]
    Seal,
    /// The head is earlier than one that the reader has verified.
    #[error("the head is earlier than one already verified")]
    Rollback,
    /// The head is not proven to descend from one that the reader has verified.
    #[error("the head does not descend from one already verified")]
    Fork,
    /// The page starts or ends in the wrong place.
    #[error("the page does not hold the positions asked for")]
    Range,
    /// A slot is withheld with no purge that covers it.
    #[error("the slot at {0} is withheld without a purge that covers it")]
    Withheld(u64),
    /// A page has been lengthened or cut, or purged text has been put back in it.
    #[error("the pages do not hold and withhold the slots that the authority signed for")]
    Pages,
    /// An entry is one that any fold refuses: repeated, too large, misplaced or by someone without the right.
    #[error("an entry was committed that should have been refused")]
    Entry,
    /// An entry is forged.
    #[error("an entry is not signed by its author")]
    Author,
    /// A tail or a page left out what it must deliver.
    #[error("commits were skipped that were asked for")]
    Skipped,
    /// A receipt is for another entry.
    #[error("the receipt is not for the entry sent")]
    Receipt,
    /// A purge, an expiry or the reader's floor lacks the signed entries that gave the right to it.
    #[error("content is hidden by someone who is not shown to have had the right")]
    Warrant,
    /// No lie: the authority has signed something of a later release, which must be understood.
    #[error("the group has something that only a later release can read")]
    Later,
}

impl Lie {
    /// Whether it is no lie, and shows that this program needs an upgrade.
    pub fn is_later(&self) -> bool {
        matches!(self, Self::Later | Self::Chain(ChainError::Later))
    }
}
