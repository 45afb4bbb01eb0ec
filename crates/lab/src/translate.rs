//! Turns the product's types into the record's, without judging them.

use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Content, Entry, Policy, Setting, Settings};

use crate::keys::Keys;
use crate::plan;
use crate::record::{Fact, Gate, setting_digest, text_digest};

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

fn item(key: &str, value: impl AsRef<[u8]>) -> (u64, u64) {
    (text_digest(key.as_bytes()), text_digest(value.as_ref()))
}

/// The built-in settings. Their names start with a space, which the lab's own keys do not.
fn built_in(name: &str, history: Policy, keys_open: bool) -> [(u64, u64); 3] {
    [item(" name", name), item(" history", [history as u8]), item(" open", [keys_open.into()])]
}

/// What an entry does. Only a message can be withheld, so a missing entry was one.
pub fn fact(keys: &Keys, entry: Option<&Entry>) -> Fact {
    let Some(entry) = entry else { return Fact::Message };
    let set = |(key, value)| Fact::Set { key, value };
    let author = || keys.user_number(&entry.author);
    match &entry.content {
        Content::Message { .. } => Fact::Message,
        Content::Create { name, history, .. } => {
            Fact::Create { owner: author(), settings: built_in(name, *history, false).into() }
        }
        Content::Set(Setting::KeysOpen(open)) => set(item(" open", [u8::from(*open)])),
        Content::Set(Setting::Key { name, value: Some(value) }) => set(item(name, value)),
        Content::Join { .. } | Content::Accept => Fact::Join(author()),
        Content::Add { user } => Fact::Join(keys.user_number(user)),
        Content::Leave => Fact::Remove(author()),
        Content::Kick { user } | Content::Removal { user } => Fact::Remove(keys.user_number(user)),
        Content::Ban { user } => Fact::Ban(keys.user_number(user)),
        Content::Purge { ranges } => Fact::Purge(ranges[..].into()),
        Content::Seal { .. } => Fact::Seal,
        _ => Fact::Other,
    }
}

/// The digest of the settings in a snapshot. The lab sets no topic and no retention, so either
/// one spoils it.
pub fn settings(settings: &Settings) -> u64 {
    let built_in = built_in(&settings.name, settings.policy(), settings.keys_open);
    let own = settings.keys.iter().map(|(name, value)| item(name, value));
    let unasked = !settings.topic.is_empty() || settings.retention_s.is_some();
    let parts = built_in.into_iter().chain(own).map(|(key, value)| setting_digest(key, value));
    parts.fold(unasked.into(), u64::wrapping_add)
}

/// The gate that a real server broke by telling this lie.
pub fn gate(lie: &Lie) -> Gate {
    match lie {
        Lie::Chain(_) | Lie::Signature | Lie::Tenure | Lie::OtherRequest | Lie::Seal => {
            Gate::Authority
        }
        Lie::Fork => Gate::NoFork,
        Lie::Rollback => Gate::Atomic,
        Lie::Receipt => Gate::Saved,
        Lie::Range | Lie::Skipped | Lie::Head => Gate::NoGaps,
        Lie::Withheld(_) => Gate::Withheld,
        _ => Gate::Fold,
    }
}
