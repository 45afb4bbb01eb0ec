//! What to do with a write next. `docs/spec/protocol.md` has the rules, and `vectors/outbox.json` holds
//! both clients to them.

use guildhall_protocol::{Quota, Refusal, Time};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// Send the same bytes again.
    Keep,
    /// Sign them anew.
    Sign,
    /// Sign them for the present epoch, with the same deadline. So if the old one comes back,
    /// the same bytes do, and no epoch has two signings that can land.
    Renew,
    /// Send only the first half of the request.
    Split,
    /// Leave the item to the application.
    Fail,
}

impl Step {
    /// The entry `is_stale` if what the refusal is about has changed since its signing: the epoch,
    /// the positions that survive, or for a repeat the user's key.
    pub fn after_refusal(refusal: Refusal, is_stale: bool) -> Self {
        match refusal {
            Refusal::StaleChain if is_stale => Self::Renew,
            Refusal::NoSuchTarget | Refusal::WrongKey(_) if is_stale => Self::Sign,
            Refusal::DeadlinePassed | Refusal::Unsettled => Self::Keep,
            Refusal::Later(_) if !refusal.is_final() => Self::Keep,
            // The authority keeps the refusal until the deadline, however far off.
            Refusal::WrongTurn(_) | Refusal::DeadlineTooFar => Self::Sign,
            _ => Self::Fail,
        }
    }

    /// A quota turns a whole request away, and is an item's own only if the request has no other.
    pub fn after_quota(quota: Quota, entries: usize) -> Self {
        match quota {
            _ if entries > 1 => Self::Split,
            Quota::Length { .. } | Quota::Circles { .. } => Self::Fail,
            Quota::Bytes { .. } | Quota::Registrations { .. } => Self::Keep,
        }
    }

    /// For an entry that is not in its stream at the signed `time`. The search `is_whole` if the
    /// user could read all where it might be.
    pub fn after_search(deadline: Time, time: Time, is_whole: bool) -> Self {
        match is_whole {
            _ if time <= deadline => Self::Keep,
            true => Self::Sign,
            false => Self::Fail,
        }
    }
}

/// What the losses so far have made of a commit. A write has the highest of its commits' fates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    Lost,
    /// It is later than a copy, and its stream has not been shown since.
    Doubtful,
    /// It is earlier than every copy, and its stream has not been shown since.
    Unseen,
    Kept,
}

impl Fate {
    /// For a commit from before the last loss. `survives` is what its stream has shown since, if it has.
    pub fn of(has_tenure: bool, survives: Option<bool>, is_after_copy: bool) -> Self {
        match survives {
            _ if !has_tenure => Self::Lost,
            Some(true) => Self::Kept,
            Some(false) => Self::Lost,
            None if is_after_copy => Self::Doubtful,
            None => Self::Unseen,
        }
    }

    pub fn may_be_lost(self) -> bool {
        self <= Self::Doubtful
    }
}

/// How many of a stream's waiting entries go together. With one deadline and one epoch, none can
/// land once an earlier one no longer can.
pub(crate) fn batch_length(terms: &[(Time, Option<u32>)]) -> usize {
    terms.iter().take_while(|it| **it == terms[0]).count()
}
