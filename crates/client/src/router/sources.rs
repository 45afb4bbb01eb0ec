//! Whose word on the chain an answer needs. The server that answers may be a former authority, which
//! would never tell of its successor. `vectors/sources.json` holds both libraries to this rule.

use super::Ms;

/// How long a source's word stands if nobody but the authority's own server carries the answer,
pub(crate) const TERM_ALONE: Ms = 10_000;
/// and if a home elsewhere does, which is told of handoffs.
const TERM_RELAYED: Ms = 600_000;

/// What a request is made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Deserialize))]
pub(crate) enum Purpose {
    /// A write or a snapshot.
    Live,
    /// A read, the time or a tail that is opened again, which a whole crowd may want at once.
    Upkeep,
    /// A session's first spot check, which tests the word that its snapshot rested on.
    FirstCheck,
    /// A later one.
    Check,
}

#[derive(Clone, Copy)]
#[cfg_attr(test, derive(serde::Deserialize))]
pub(crate) struct Occasion {
    pub purpose: Purpose,
    /// A home on another server carries the answer.
    pub is_relayed: bool,
    /// Since an answer was last let through.
    pub answered_ago: Option<Ms>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Deserialize))]
pub(crate) enum Standing {
    /// It speaks with its answer, and is checked by the router once it has been left.
    Home,
    Authority,
    /// The server of an earlier tenure.
    Former,
    Other,
}

#[derive(Clone, Copy)]
#[cfg_attr(test, derive(serde::Deserialize))]
pub(crate) struct Source {
    pub standing: Standing,
    /// Since the last question to it, or the time of its last vouch.
    pub asked_ago: Option<Ms>,
    /// If the last question failed, how long after the first in a row that did.
    pub failing_for: Option<Ms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Deserialize))]
pub(crate) enum Due {
    No,
    /// Its vouch is wanted, since its word may lapse while the request is under way.
    Soon,
    /// Its vouch is wanted. Of those that have none, one is drawn and asked: a home holds all its
    /// users' checks through an outage, and no vouch is fresh when they are answered.
    One,
    /// Its vouch is wanted, and without one it is asked.
    Now,
}

impl Occasion {
    pub fn due(self, source: Source) -> Due {
        let term = match (self.purpose, source.standing) {
            (_, Standing::Home | Standing::Authority) => return Due::No,
            (Purpose::Upkeep, _) if self.answered_ago.is_some_and(|it| it < TERM_RELAYED) => {
                return Due::No;
            }
            (Purpose::FirstCheck, _) => TERM_ALONE,
            (Purpose::Check, _) => {
                source.failing_for.unwrap_or(TERM_RELAYED).clamp(TERM_ALONE, TERM_RELAYED)
            }
            // After a handoff the users of all homes would call the former server at once.
            (_, Standing::Former) if self.is_relayed => return Due::No,
            _ if self.is_relayed => TERM_RELAYED,
            _ => TERM_ALONE,
        };
        match source.asked_ago {
            Some(ago) if ago < term / 2 => Due::No,
            Some(ago) if ago < term => Due::Soon,
            _ if self.is_relayed
                && matches!(self.purpose, Purpose::FirstCheck | Purpose::Check) =>
            {
                Due::One
            }
            _ => Due::Now,
        }
    }
}

/// How long ago a vouch counts as a question, if it counts. Both times are Unix times. One from far
/// ahead would be good for as long as the witness's clock is wrong.
pub(crate) fn age_of_vouch(signed_s: u32, now: Ms) -> Option<Ms> {
    let signed = Ms::from(signed_s) * 1000;
    (signed.abs_diff(now) < TERM_ALONE).then_some(now.saturating_sub(signed))
}

#[test]
fn sources_are_due_as_the_vectors_say() {
    use serde::Deserialize;
    use serde_json::{Value, from_str};

    let vectors: Value = from_str(include_str!("../../../../vectors/sources.json")).unwrap();
    for case in vectors["cases"].as_array().unwrap() {
        let due = Occasion::deserialize(case).unwrap().due(Source::deserialize(case).unwrap());
        assert_eq!(due, Due::deserialize(&case["due"]).unwrap(), "{}", case["name"]);
    }
    for case in vectors["vouches"].as_array().unwrap() {
        let number = |name: &str| case[name].as_u64();
        let age = age_of_vouch(number("signed_s").unwrap() as u32, number("now").unwrap());
        assert_eq!(age, number("age"), "{}", case["name"]);
    }
}
