//! Between the plan's types, the product's and the checker's.

use guildhall_judge::Rule;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Content, Policy, Setting, TailMode};

use crate::plan;
use crate::record::Mode;

/// The content type of every message.
const CONTENT_TYPE: &str = "b";

/// What the plan has an author write.
pub fn content(planned: plan::Content) -> Content {
    match planned {
        plan::Content::Message(body) => {
            Content::Message { content_type: CONTENT_TYPE.into(), body: body.into() }
        }
        plan::Content::State { key, value } => Content::Set(Setting::Key {
            name: format!("k{key}"),
            value: Some(value.to_vec().into()),
        }),
    }
}

pub fn policy(full_history: bool) -> Policy {
    if full_history { Policy::Full } else { Policy::SinceJoin }
}

pub fn mode(mode: Mode) -> TailMode {
    match mode {
        Mode::Full => TailMode::Full,
        Mode::Messages => TailMode::Messages,
        Mode::Heads => TailMode::Heads,
    }
}

/// The rule that a real server broke by telling this lie.
pub fn rule(lie: &Lie) -> Rule {
    match lie {
        Lie::Chain(_) | Lie::Signature | Lie::Tenure | Lie::OtherRequest | Lie::Seal => {
            Rule::Authority
        }
        Lie::Fork => Rule::OneHistory,
        Lie::Rollback => Rule::Current,
        Lie::Receipt => Rule::Saved,
        Lie::Range | Lie::Skipped | Lie::Head => Rule::NoGaps,
        Lie::Withheld(_) => Rule::Withheld,
        _ => Rule::Fold,
    }
}
