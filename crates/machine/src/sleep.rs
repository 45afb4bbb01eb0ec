//! What a home stores of a sleeping device.

use guildhall_protocol::{GroupId, Hash, Head, PublicKey, StreamId, Time};
use serde::{Deserialize, Serialize};

/// A device, and what it is to be woken for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sleeper {
    pub user: PublicKey,
    pub endpoint: String,
    /// The number of the key that asked.
    pub key_number: u32,
    /// Tells this sleep from the device's others.
    pub id: u64,
    pub since: Time,
    /// With none, the device is not woken.
    pub watches: Vec<Watched>,
}

/// See [`guildhall_protocol::Watch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    pub group: GroupId,
    /// The record that began the tenure which signed the heads.
    pub record: Hash,
    pub heads: Vec<Head>,
    pub streams: Vec<StreamId>,
    pub offers: Option<Hash>,
}

/// See [`crate::Command::Sleep`].
#[derive(Debug, Serialize, Deserialize)]
pub enum SleepStep {
    Begin(Sleeper),
    /// Unless another sleep has begun since.
    End {
        user: PublicKey,
        endpoint: String,
        id: u64,
    },
    /// The watch at that index has seen no news up to `heads`, unless another sleep has begun since.
    /// It is in [`RULES_SET`](crate::RULES_SET).
    Advance {
        user: PublicKey,
        endpoint: String,
        id: u64,
        watch: u32,
        heads: Vec<Head>,
    },
}

impl Sleeper {
    /// The first set of commands that has them.
    pub const COMMAND_SET: u32 = 2;
}
