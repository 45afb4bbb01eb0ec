//! What clients sent and saw. The checker reads nothing else.
//!
//! Users, groups and streams are numbered, and a run of slots is its bounds and a checksum. Hashes
//! are only ever compared at one position, so 32 bits of each suffice. Positions are dense here, and so
//! are the protocol's indexes, but for those of a [`Claim`].

mod facts;
mod reads;
mod starting;

use std::hash::Hasher;

pub use facts::{
    ChannelFact, Fact, Invite, Key, Keys, Names, Profile, Role, Setting, Slot, Stated,
};
pub use reads::{
    Attestation, Expect, Listing, Mode, Preview, ReadKind, Run, RunBuilder, Snapshot, Values, View,
};
use serde::{Deserialize, Serialize};
pub use starting::{Bits, StartingStream};

use crate::Rule;

pub type UserNumber = u32;
pub type GroupNumber = u32;
/// The streams of all groups share one numbering.
pub type StreamNumber = u32;
pub type ServerNumber = usize;
/// A length of time, or a time since the run began.
pub type Micros = i64;
/// The first bytes of a hash or a key.
pub type Digest = u32;

/// Shortens a hash or a public key.
pub fn digest(hash: &[u8; 32]) -> Digest {
    long_digest(hash) as Digest
}

/// Shortens a hash that must stay distinct among millions.
pub fn long_digest(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Shortens any bytes.
pub fn text_digest(bytes: &[u8]) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

/// Where an authority said that it saved an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub position: u64,
    pub id: Digest,
    pub tenure: u32,
}

/// What became of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Saved(Receipt),
    /// A signed, final refusal.
    Refused,
    /// The author was outside the group. That is not final, since they may yet join.
    NotMember,
    Unknown,
}

/// Why an entry was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motive {
    /// It is part of the workload.
    Traffic,
    /// It is the second of a causal pair, whose first was saved at this place.
    After(StreamNumber, u64),
    /// The first try of a resent commit, whose answer the client threw away.
    Dropped,
    /// The second try of the same.
    Resent,
    /// It may rightly be refused, and is not timed.
    Control,
}

/// One sending of an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub stream: StreamNumber,
    pub author: UserNumber,
    pub motive: Motive,
    pub fact: Fact,
    pub entry: u64,
    pub message_bytes: u32,
    pub scheduled: Micros,
    pub sent: Micros,
    pub answered: Micros,
    pub answer: Answer,
}

impl Write {
    pub fn receipt(&self) -> Option<Receipt> {
        match self.answer {
            Answer::Saved(receipt) => Some(receipt),
            Answer::Refused | Answer::NotMember | Answer::Unknown => None,
        }
    }

    /// For good or not.
    pub fn is_refused(&self) -> bool {
        matches!(self.answer, Answer::Refused | Answer::NotMember)
    }
}

/// That some client was shown this id at this position, as the protocol numbers them across losses.
pub type Claim = (StreamNumber, u64, Digest);

/// A chain that a client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub at: Micros,
    pub records: Vec<u64>,
}

/// The circles whose id, name or content turned up in the raw bytes that one client received.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub at: Micros,
    pub circles: Vec<StreamNumber>,
    /// They were in answers to `Offers`, which name a circle to whoever is offered a place there.
    pub are_offers: bool,
}

/// The messages whose text turned up in the raw bytes that one client or server received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disclosure {
    /// Names the client or server.
    pub to: String,
    /// It may have whatever one of these could read: a client's user, or a home's users.
    pub users: Vec<UserNumber>,
    pub entries: Vec<u64>,
    /// The entries that came as warrants, each with whether it held a name, a topic or a message.
    #[serde(default)]
    pub warrants: Vec<(u64, bool)>,
    pub at: Micros,
}

/// An honest server's answer that a client refused to verify.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Complaint {
    pub rule: Rule,
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub at: Micros,
    pub text: String,
}

/// A stream after the run, from the end of its starting history on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalStream {
    pub stream: StreamNumber,
    pub slots: Vec<Slot>,
}

/// A group after the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalGroup {
    pub group: GroupNumber,
    /// Each tenure's server and key, by the longest chain found.
    pub tenures: Vec<(ServerNumber, Digest)>,
    /// The tenure keys that still signed a snapshot, asking every server that ever had a part.
    pub signers: Vec<Digest>,
    pub accepts_commits: bool,
}

/// The record of a run, or of one machine's or thread's share of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// How far clocks may have disagreed. Zero on one machine.
    pub skew: Micros,
    /// Some clients' part was lost, so what it lacks proves nothing.
    pub is_partial: bool,
    pub writes: Vec<Write>,
    pub snapshots: Vec<Snapshot>,
    pub runs: Vec<Run>,
    pub listings: Vec<Listing>,
    #[serde(default)]
    pub previews: Vec<Preview>,
    pub chains: Vec<Chain>,
    pub sightings: Vec<Sighting>,
    pub disclosures: Vec<Disclosure>,
    pub complaints: Vec<Complaint>,
    pub final_streams: Vec<FinalStream>,
    pub final_groups: Vec<FinalGroup>,
    /// All that was shown of the groups that may declare a loss.
    #[serde(default)]
    pub claims: std::collections::BTreeSet<Claim>,
    /// Those with a head that was declared lost, once they are [set aside](Self::apply_losses).
    #[serde(default)]
    pub lost_snapshots: Vec<Snapshot>,
    /// Those of the lost writes. They were sent, so a copy that was still on its way may land.
    #[serde(default)]
    pub lost_entries: Vec<u64>,
}

impl Record {
    /// Adds another share of the same run.
    pub fn merge(&mut self, mut other: Self) {
        macro_rules! append {
            ($($list:ident),*) => { $(self.$list.append(&mut other.$list);)* };
        }
        append!(writes, snapshots, runs, listings, chains, sightings, disclosures, complaints);
        append!(final_streams, final_groups, claims, lost_snapshots, lost_entries, previews);
        self.skew = self.skew.max(other.skew);
        self.is_partial |= other.is_partial;
    }
}
