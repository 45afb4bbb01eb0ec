//! What the operator has decided: blocks, exemptions, deletions and tokens.
//!
//! A group's rulings are in its own log, and tokens in the first, beside the accounts. A user's are in
//! every log, so the view that answers a request also says whether it may be answered.

use guildhall_protocol::{GroupId, Hash, PublicKey, RecoveryId, Tag, Time, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::TenureId;

/// What a ruling says of whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    BlockedGroup(GroupId),
    BlockedUser(PublicKey),
    /// No quota holds this user.
    Exempt(PublicKey),
    /// Kept for good. It tells a tenure that was deleted from one that the server has lost.
    Deleted(TenureId),
    /// See [`token_digest`].
    Token(Hash),
    /// Not the operator's: a group here has taken the key with this number from this recovery key.
    /// The note is its certificate.
    Replaced(PublicKey, RecoveryId, u32),
    /// Not the operator's: a vault has gone whose user's hash began so, which names nobody. With `None`
    /// the log has gone back, and anybody's may have.
    LostVault(Option<u16>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub since: Time,
    /// Whoever meets a block is told this. A token's is for the operator alone.
    pub note: String,
    pub token: Option<TokenTerms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTerms {
    pub expires: Time,
    pub uses: u32,
    pub used: u32,
}

pub type Rulings = OrdMap<Subject, Ruling>;

/// See [`crate::Command::Admin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminStep {
    /// With `None` it lifts their rulings.
    Rule(Vec<Subject>, Option<Ruling>),
    /// Erases every copy of a blocked group. During a handoff that takes `anyway`, since the other
    /// server may then wait for good.
    DeleteGroup { group: GroupId, anyway: bool },
    /// Closes each account whose handle is still that user's.
    DeleteAccounts(Vec<(PublicKey, String)>),
}

/// All that a server keeps of a token, so that no disk or backup gives one away.
pub fn token_digest(token: &str) -> Hash {
    hash(Tag::Server, &("token", token.trim().to_ascii_lowercase()))
}
