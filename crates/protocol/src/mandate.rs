//! What an owner tells the target of a handoff, past the source.
//!
//! An [`Order`](crate::Order) becomes part of the chain, so it must verify for good, and whoever has
//! seen one can show it at any date. A target therefore takes none without a mandate. No other server
//! sees that, so the target counts its life from its arrival, and no two clocks need agree.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::limits::DEADLINE_S_MAX;
use crate::{GroupId, Head, Hint, PublicKey, Record, Signed, Statement, StreamId, Time};

/// How long an empty circle is kept, less a minute for the clock of whoever judges that.
const KEPT_S: Time = DEADLINE_S_MAX - 60;

/// The owner's word to `server` on one attempt to hand it the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The target, which is the only one to be told.
    pub server: PublicKey,
    /// The group.
    pub group: GroupId,
    /// The whole chain, which the order follows.
    pub records: Vec<Record>,
    /// As the source has numbered it.
    pub attempt: u64,
    /// `None` withdraws the mandate, once the source has signed that the attempt is over.
    pub terms: Option<Terms>,
}

/// What a target holds the source to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Commits that the copy must have, in each stream of it that the owner is in.
    pub heads: Vec<Head>,
    /// Whom to ask whether the group has gone elsewhere, before the promise and after it.
    pub homes: Vec<Hint>,
    /// The source's own recent answers. Their commits count as `heads`, and the copy must have each
    /// stream that they [show to be kept](Statement::streams_kept_at).
    pub statements: Vec<Signed<Statement>>,
}

impl Terms {
    /// `heads`, and the commits of `statements`.
    pub fn all_heads(&self) -> impl Iterator<Item = Head> {
        let signed = self.statements.iter().flat_map(|it| it.value.commits());
        signed.chain(self.heads.iter().copied())
    }
}

impl Statement {
    /// The streams that had a member or a commit so lately that the signer cannot have erased them by
    /// `now`, each with the time until which that is so. The time of a tail's frame shows no such thing.
    pub fn streams_kept_at(&self, now: Time) -> impl Iterator<Item = (StreamId, Time)> {
        let shown = self.heads.iter().filter(|_| self.request.is_some());
        let written = self.headers().filter(|it| it.tenure == self.tenure);
        let written = written.map(|it| (it.stream, it.time));
        let all = shown.map(|head| (head.stream, self.time)).chain(written);
        all.map(|(stream, time)| (stream, time.saturating_add(KEPT_S)))
            .filter(move |(_, until)| now <= *until)
    }
}

tagged!(Mandate => Mandate);
