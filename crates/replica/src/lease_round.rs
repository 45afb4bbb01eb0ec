//! One round of what a server [asks another](guildhall_tenure::lease::Exchange) about leases.

use guildhall_protocol::{GroupId, Hash, Hint};
use guildhall_tenure::lease::{LeaseId, Question, Version};
use serde::{Deserialize, Serialize};

/// What the answerer is to the groups that it is asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Authority,
    Standby,
    Witness,
}

/// A group, and the [appointment](guildhall_protocol::Chain::appointment) of its standby.
pub type Subject = (GroupId, Hash);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub role: Role,
    /// That of the last reply.
    pub since: Option<Version>,
    pub questions: Vec<(LeaseId, Question<Hint>)>,
    /// One for each question, unless they are for a witness.
    pub subjects: Vec<Subject>,
    /// What a witness is no longer asked.
    pub ended: Vec<(LeaseId, Question<Hint>)>,
}
