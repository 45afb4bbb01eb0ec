//! What an authority says to a standby every few seconds, about all the groups of one log.

use guildhall_machine::Stamp;
use guildhall_protocol::{GroupId, Time};
use serde::{Deserialize, Serialize};

/// Stamps in one beat, and leaves.
pub const LISTED_MAX: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beat {
    /// Drawn by the sender.
    pub line: u64,
    /// Rises with each.
    pub number: u64,
    /// The last that the standby gave.
    pub receipt: Receipt,
    /// With none, it only compares the stamps, and asks for the standby's times.
    pub moment: Option<Moment>,
    /// A copy that bears its stamp joins the line, and any other leaves it.
    pub stamps: Vec<Stamp>,
    /// Groups that may be on the line, and for which the moment does not hold.
    pub leaves: Vec<GroupId>,
}

/// The copies on the line have all that was saved before the source's `time`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub time: Time,
    /// From a receipt that the source had by then.
    pub earliest: Vec<Time>,
}

/// Each list goes by the standby's logs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    pub times: Vec<Time>,
    /// The number of the line's last beat there, if it has taken any.
    pub numbers: Vec<Option<u64>>,
}
