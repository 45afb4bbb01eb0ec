//! A stream's settings, and the part of the fold that changes them. Every reader runs that part.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::ending::{Ending, extended};
use crate::limits::{CHAIN_RECORDS_MAX, KEYS_BYTES_MAX, KEYS_MAX};
use crate::rules::RulesIn3;
use crate::{
    Closing, Content, Cover, Entry, Extensions, FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, Hash,
    Jumps, Naming, Policy, Positions, Rules, Setting, Tag, Tagged, hash,
};

/// The small part of a stream's state, which is always sent whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Settings {
    /// A label, not unique.
    pub name: String,
    /// Free text.
    pub topic: String,
    /// Where the present run of [`Policy::Full`] began, or `None` under [`Policy::SinceJoin`].
    pub full_since: Option<u64>,
    /// Messages older than this are purged.
    pub retention_s: Option<u32>,
    /// Whether plain members may set application keys.
    pub keys_open: bool,
    /// The application's own values.
    pub keys: BTreeMap<String, Bytes>,
    /// The index of the latest seal, unless a loss has come since.
    pub seal: Option<u64>,
    /// The version of the entries that the stream takes.
    pub format: u8,
    /// The last time that a circle's last member went. It stays if they come back.
    pub closed: Option<Closing>,
    /// For each loss slot, the first position that was lost. Its index is that slot's.
    #[serde(default)]
    pub losses: Vec<u64>,
    /// Where its positions have jumped. A stream of any format may have some.
    #[serde(default)]
    pub jumps: Jumps,
    /// Of the name and of the topic, each if it was set in format 3 and is not empty.
    #[serde(default)]
    pub namings: [Option<Naming>; 2],
    /// Who may do what.
    #[serde(default)]
    pub rules: Rules,
    /// What later releases add.
    #[serde(default)]
    pub extensions: Extensions,
}

/// The settings before position 0, which are the same in every format.
impl Default for Settings {
    fn default() -> Self {
        let keys = Keys(BTreeMap::new());
        let (name, topic) = <_>::default();
        Self::unpacked((
            name,
            topic,
            FullSince(None, Jumps::default()),
            None,
            false,
            keys,
            Ending::Absent,
        ))
    }
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Keys(#[serde(deserialize_with = "crate::bounded::keys")] BTreeMap<String, Bytes>);

struct BorrowedKeys<'a>(&'a BTreeMap<String, Bytes>);

impl Serialize for BorrowedKeys<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_keys(self.0, serializer)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Losses(
    #[serde(deserialize_with = "crate::bounded::list::<CHAIN_RECORDS_MAX, _, _>")] Vec<u64>,
);

/// Every format has this option, so the jumps extend it, if there are any.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Ending<u64, Jumps>", try_from = "Ending<u64, Jumps>")]
struct FullSince(Option<u64>, Jumps);

impl From<FullSince> for Ending<u64, Jumps> {
    fn from(FullSince(start, jumps): FullSince) -> Self {
        Self::new(start, Some(jumps).filter(|it| !it.is_empty()))
    }
}

impl TryFrom<Ending<u64, Jumps>> for FullSince {
    type Error = &'static str;

    fn try_from(ending: Ending<u64, Jumps>) -> Result<Self, Self::Error> {
        match ending.split() {
            (_, Some(jumps)) if jumps.is_empty() => Err("an empty list of jumps is left out"),
            (start, jumps) => Ok(Self(start, jumps.unwrap_or_default())),
        }
    }
}

/// What format 3 adds.
type Added = (Losses, Ending<Naming, AddedIn4>, Option<Naming>, RulesIn3);

/// What format 4 adds.
#[derive(Default, Serialize, Deserialize)]
struct AddedIn4 {
    locked: bool,
    previewed: bool,
    extensions: Extensions,
}

type Packed<Text, Keys> =
    (Text, Text, FullSince, Option<u32>, bool, Keys, Ending<u64, Ending<Closing, Added>>);

extended!(Settings);

/// BCS orders a map by encoding every key and value apart. Here that is the order of the names'
/// lengths and then their bytes, so a list in that order gives the same bytes at far less cost.
fn serialize_keys<S: Serializer>(
    keys: &BTreeMap<String, Bytes>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    /// Longer names, which no valid settings have, take two bytes to state their length.
    const SHORT_BYTES_MAX: usize = 127;
    if keys.keys().any(|name| name.len() > SHORT_BYTES_MAX) {
        return keys.serialize(serializer);
    }
    let mut rows = Vec::from_iter(keys);
    rows.sort_by_key(|(name, _)| name.len());
    rows.serialize(serializer)
}

impl Settings {
    /// The policy for members who join now.
    pub fn policy(&self) -> Policy {
        self.full_since.map_or(Policy::SinceJoin, |_| Policy::Full)
    }

    /// The index of each loss slot.
    pub fn loss_slots(&self) -> impl Iterator<Item = u64> {
        self.losses.iter().map(|first_lost| self.jumps.index_of(*first_lost))
    }

    /// Whether a member's entry may have this `version`. Format 4 takes those of format 3 too, which
    /// may have waited in an outbox. So its rules go by the stream's format, and never the entry's.
    pub fn takes(&self, version: u8) -> bool {
        version == self.format || (version, self.format) == (FORMAT_3, FORMAT_4)
    }

    /// The settings after `entry` at `position`, or `None` if it leaves them alone. A
    /// creation also gives them its entry's format, which is left to the fold.
    pub fn after(&self, entry: &Entry, position: u64) -> Option<Self> {
        let (content, naming) = (&entry.content, entry.setting_naming(position));
        let full_since =
            |policy| (policy == Policy::Full).then(|| self.full_since.unwrap_or(position));
        let changed = |change: &dyn Fn(&mut Self)| {
            let mut settings = self.clone();
            change(&mut settings);
            Some(settings)
        };
        let rules = self.rules.after(entry);
        match content {
            Content::Create { name, history, .. } => changed(&|settings| {
                (settings.name, settings.namings[0]) = (name.clone(), naming);
                settings.full_since = full_since(*history);
                settings.rules = rules;
            }),
            Content::BeginChannel(history) => changed(&|it| it.full_since = full_since(*history)),
            Content::Seal { .. } => changed(&|settings| settings.seal = Some(position)),
            Content::Upgrade => {
                changed(&|settings| settings.format = self.format.saturating_add(1))
            }
            &Content::Loss { first_lost, .. } => changed(&|settings| {
                (settings.format, settings.seal) = (self.format.max(FORMAT_3), None);
                settings.losses.push(first_lost);
            }),
            Content::Jump { .. } => changed(&|settings| settings.jumps.note(content, position)),
            Content::Close(closing) => changed(&|settings| settings.closed = Some(*closing)),
            Content::Set(setting) => changed(&|settings| match setting {
                Setting::Name(name) => {
                    (settings.name, settings.namings[0]) = (name.clone(), naming)
                }
                Setting::Topic(topic) => {
                    (settings.topic, settings.namings[1]) = (topic.clone(), naming)
                }
                Setting::History(policy) => settings.full_since = full_since(*policy),
                Setting::RetentionS(seconds) => settings.retention_s = *seconds,
                Setting::KeysOpen(open) => settings.keys_open = *open,
                Setting::Key { name, value: Some(value) } => {
                    settings.keys.insert(name.clone(), value.clone());
                }
                Setting::Key { name, value: None } => drop(settings.keys.remove(name)),
                Setting::Rule(_) => settings.rules = rules,
                Setting::Later(field) => settings.extensions.put(field.clone()),
            }),
            _ if rules != self.rules => changed(&|settings| settings.rules = rules),
            _ => self.purged_by(content),
        }
    }

    pub(crate) fn within_limits(&self) -> bool {
        let keys_bytes: usize =
            self.keys.iter().map(|(name, value)| name.len() + value.len()).sum();
        self.losses.len() <= CHAIN_RECORDS_MAX
            && self.keys.len() <= KEYS_MAX
            && keys_bytes <= KEYS_BYTES_MAX
            && self.extensions.within_limits()
    }

    fn packed(&self) -> Packed<&str, BorrowedKeys<'_>> {
        let Self { full_since, retention_s, keys_open, seal, format, closed, .. } = *self;
        let in_4 = (format > FORMAT_3).then(|| AddedIn4 {
            locked: self.rules.locked,
            previewed: self.rules.previewed,
            extensions: self.extensions.clone(),
        });
        let [name, topic] = self.namings;
        let in_3 =
            || (Losses(self.losses.clone()), Ending::new(name, in_4), topic, self.rules.packed());
        let added = Ending::new(closed, (format > FORMAT_2).then(in_3));
        let ending = Ending::new(seal, (format > FORMAT_1).then_some(added));
        let keys = BorrowedKeys(&self.keys);
        let full_since = FullSince(full_since, self.jumps.clone());
        (&self.name, &self.topic, full_since, retention_s, keys_open, keys, ending)
    }

    /// Encodes as these would if they had the keys of `other`.
    pub(crate) fn with_keys_of<'a>(&'a self, other: &'a Self) -> impl Serialize {
        let mut packed = self.packed();
        packed.5 = BorrowedKeys(&other.keys);
        packed
    }

    fn unpacked(packed: Packed<String, Keys>) -> Self {
        let (name, topic, full_since, retention_s, keys_open, Keys(keys), ending) = packed;
        let (FullSince(full_since, jumps), (seal, added)) = (full_since, ending.split());
        let (format, closed, (losses, namings, rules, in_4)) = match added.map(Ending::split) {
            None => (FORMAT_1, None, Default::default()),
            Some((closed, None)) => (FORMAT_2, closed, Default::default()),
            Some((closed, Some((Losses(losses), name, topic, rules)))) => {
                let (name, in_4) = name.split();
                let format = if in_4.is_some() { FORMAT_4 } else { FORMAT_3 };
                (format, closed, (losses, [name, topic], rules, in_4))
            }
        };
        let AddedIn4 { locked, previewed, extensions } = in_4.unwrap_or_default();
        Self {
            name,
            topic,
            full_since,
            retention_s,
            keys_open,
            keys,
            seal,
            format,
            closed,
            losses,
            jumps,
            namings,
            rules: Rules::unpacked(rules, locked, previewed),
            extensions,
        }
    }

    fn texts_mut(&mut self) -> [(&mut String, &mut Option<Naming>); 2] {
        let [name, topic] = &mut self.namings;
        [(&mut self.name, name), (&mut self.topic, topic)]
    }

    /// Whether the name or the topic is missing. No settings that a reader is shown are so.
    pub fn is_stripped(&self) -> bool {
        self.namings.iter().flatten().any(|it| it.cover.is_stripped())
    }

    /// Whether the name or the topic was set at `position`.
    pub fn is_named_at(&self, position: u64) -> bool {
        self.namings.iter().flatten().any(|it| it.position == position)
    }

    /// Takes out what was set at `position`. Their hash stays the same.
    pub(crate) fn strip_at(&mut self, position: u64) {
        for (text, naming) in self.texts_mut() {
            let set_there = naming.as_mut().filter(|it| it.position == position);
            set_there.into_iter().for_each(|it| it.cover.strip(text));
        }
    }

    /// These settings after a purge, if it takes their name or their topic.
    pub(crate) fn purged_by(&self, purge: &Content) -> Option<Self> {
        let singles = purge.singles(&self.jumps);
        singles.iter().find(|position| self.is_named_at(**position))?;
        let mut settings = self.clone();
        for (text, naming) in settings.texts_mut() {
            if naming.take_if(|it| singles.contains(&it.position)).is_some() {
                *text = String::new();
            }
        }
        Some(settings)
    }

    /// Whether `index` follows one of their loss slots, and ascending `ranges` lie before that. Other lists
    /// may come between, if the stream has room for them to be full before the first range.
    pub fn admit_missing(&self, ranges: &[Positions], index: u64) -> bool {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return false };
        let lists = self.jumps.index_of(first.start) / crate::limits::MISSING_RANGES_MAX as u64;
        let follows = |slot: u64| slot < index && index - slot - 1 <= lists;
        self.losses.iter().any(|lost| last.end <= *lost && follows(self.jumps.index_of(*lost)))
    }

    pub(crate) fn previewed_texts(&self) -> [(String, Option<Cover>); 2] {
        let [name, topic] = self.namings.map(|it| it.map(|it| it.cover));
        [(self.name.clone(), name), (self.topic.clone(), topic)]
    }

    /// See [`crate::Roots::preview`].
    pub fn preview_root(&self) -> Hash {
        if self.rules.previewed { preview_digest(self.previewed_texts()) } else { Hash::ZERO }
    }
}

impl Tagged for Settings {
    const TAG: Tag = Tag::Settings;

    fn digest(&self) -> Hash {
        // A copy of all but the keys, which may be many.
        let (name, topic, losses) = (self.name.clone(), self.topic.clone(), self.losses.clone());
        let (keys, extensions, jumps) =
            (<_>::default(), self.extensions.clone(), self.jumps.clone());
        let mut stripped = Self { name, topic, losses, jumps, keys, extensions, ..*self };
        for (text, naming) in stripped.texts_mut() {
            naming.iter_mut().for_each(|it| it.cover.strip(text));
        }
        hash(Self::TAG, &stripped.with_keys_of(self))
    }
}

/// Like the settings, the texts are hashed in their stripped form.
pub(crate) fn preview_digest(mut texts: [(String, Option<Cover>); 2]) -> Hash {
    for (text, cover) in &mut texts {
        cover.iter_mut().for_each(|cover| cover.strip(text));
    }
    hash(Tag::Preview, &texts)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_encode_as_any_other_map(
            names in prop::collection::vec("[abé]{0,4}|[ab]{120,135}|[ab]{255,257}", 0..8),
        ) {
            let row = |name: String| (name.clone(), Bytes::from(name));
            let keys = BTreeMap::from_iter(names.into_iter().map(row));
            prop_assert_eq!(crate::encode(&keys), crate::encode(&BorrowedKeys(&keys)));
        }
    }
}
