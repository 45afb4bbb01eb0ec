//! The authority's signed word that a group's opens are waiting for their turns.
//!
//! A home passes it on to the users who wait there, who then know that going direct would gain
//! nothing. It goes by opens alone and holds no count, so it shows nothing of circles.

use serde::{Deserialize, Serialize};

use crate::{GroupId, SecretKey, Signature, Signed, Statement, Time, Verdict};

/// See the module. It is a [`Statement`], without what its reader knows.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    pub tenure: u32,
    pub time: Time,
    pub signature: Signature,
}

impl Overload {
    /// For how many seconds it counts.
    pub const TERM_S: Time = 5;

    /// The word of that `tenure`, which has `key`.
    pub fn sign(key: &SecretKey, (group, tenure): (GroupId, u32), time: Time) -> Self {
        Self { tenure, time, signature: key.sign(statement(group, tenure, time)).signature }
    }

    /// The statement that it stands for.
    pub fn statement(self, group: GroupId) -> Signed<Statement> {
        Signed { value: statement(group, self.tenure, self.time), signature: self.signature }
    }
}

fn statement(group: GroupId, tenure: u32, time: Time) -> Statement {
    let (heads, verdicts) = (Vec::new(), vec![Verdict::Overloaded]);
    Statement { group, tenure, time, request: None, heads, verdicts, extensions: <_>::default() }
}
