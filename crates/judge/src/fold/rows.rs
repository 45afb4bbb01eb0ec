//! Settings, and the rows of a roster and of the invites, with their encodings.

use std::collections::BTreeMap;

use serde::Serialize;

use super::map::{self, Hash, MapRoot};
use crate::record::{Digest, Invite, Key, Keys, Profile, Role, Setting, digest, text_digest};

/// A stream's settings. Texts and values are digests.
#[derive(Clone, Debug)]
pub struct Settings {
    pub name: u64,
    pub topic: u64,
    pub full_since: Option<u64>,
    pub retention_s: Option<u32>,
    pub keys_open: bool,
    pub keys: BTreeMap<u64, u64>,
    pub seal: Option<u64>,
    pub format: u8,
    /// Its last member, and when they went.
    pub closed: Option<(Key, u32)>,
    pub rules: super::Rules,
    pub jumps: super::Jumps,
}

impl Default for Settings {
    fn default() -> Self {
        let (full_since, retention_s, keys_open, keys, seal, closed, rules, jumps) =
            Default::default();
        let (name, topic, format) = (text_digest(b""), text_digest(b""), 1);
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
            rules,
            jumps,
        }
    }
}

impl Settings {
    /// Differs if any setting does.
    pub fn digest(&self) -> Digest {
        let Self {
            name,
            topic,
            full_since,
            retention_s,
            keys_open,
            keys,
            seal,
            format,
            closed,
            rules,
            jumps,
        } = self;
        let keys = Vec::from_iter(keys);
        let all = (
            name,
            topic,
            full_since,
            retention_s,
            keys_open,
            keys,
            seal,
            format,
            closed,
            rules,
            jumps,
        );
        text_digest(&bcs::to_bytes(&all).expect("BCS takes numbers")) as Digest
    }

    pub(super) fn set(&mut self, setting: Setting, position: u64) {
        match setting {
            Setting::Name(name) => self.name = name,
            Setting::Topic(topic) => self.topic = topic,
            Setting::FullHistory(true) => _ = self.full_since.get_or_insert(position),
            Setting::FullHistory(false) => self.full_since = None,
            Setting::RetentionS(seconds) => self.retention_s = seconds,
            Setting::ReadOnly(is_on) => self.rules.read_only = is_on,
            Setting::SlowS(seconds) => self.rules.slow_s = seconds,
            Setting::NoCircles(is_on) => self.rules.no_circles = is_on,
            Setting::Guarded(is_on) => self.rules.guarded = is_on,
            Setting::Closed(is_on) => self.rules.closed = is_on,
            Setting::Locked(is_on) => self.rules.locked = is_on,
            Setting::Previewed(is_on) => self.rules.previewed = is_on,
            Setting::KeysOpen(open) => self.keys_open = open,
            Setting::Key { name, value: Some(value) } => _ = self.keys.insert(name, value),
            Setting::Key { name, value: None } => _ = self.keys.remove(&name),
        }
    }
}

/// Stands before a row's last option if fields of format 2 follow it.
const EXTENDED: u8 = 2;
/// The same for a member whose name is hashed, and the kind of cover that a leaf has.
const NAMED: u8 = 3;
const STRIPPED: u8 = 1;
/// The same for a member with a recovery key.
const KEYED: u8 = 4;
/// The kind of an invite that is the group's own.
const LASTING: u8 = 3;

fn leaf(
    key: &Key,
    first: impl Serialize,
    last: impl Serialize,
    added: Option<impl Serialize>,
) -> Hash {
    match added {
        Some(added) => map::leaf(key, &(first, EXTENDED, last, added)),
        None => map::leaf(key, &(first, last)),
    }
}

/// A row of a roster.
#[derive(Clone, Debug)]
pub struct Row {
    pub role: Role,
    pub joined: u64,
    pub joined_at: u32,
    pub floor: u64,
    pub profile: Profile,
    pub demoted: Option<u64>,
    /// Where a name of format 3 was set, and its hash. The profile then has none.
    pub naming: Option<(u64, Hash)>,
    pub keys: Option<Keys>,
}

impl Row {
    pub(super) fn leaf(&self, key: &Key) -> Hash {
        let Self {
            role,
            joined,
            joined_at,
            floor,
            profile: Profile { name, home },
            demoted,
            naming,
            keys,
        } = self;
        let first = (role, joined, joined_at, floor, name);
        if let Some(keys) = keys {
            let naming = naming.map(|(position, hash)| (position, STRIPPED, hash));
            return map::leaf(key, &(first, KEYED, home, demoted, naming, keys));
        }
        if let Some((position, hash)) = naming {
            return map::leaf(key, &(first, NAMED, home, demoted, position, STRIPPED, hash));
        }
        leaf(key, first, home, *demoted)
    }

    /// The start of its leaf's hash.
    pub fn digest(&self, key: &Key) -> Digest {
        digest(&self.leaf(key))
    }
}

/// The root of a roster with these rows.
pub fn roster_root(rows: impl IntoIterator<Item = (Key, Row)>) -> Digest {
    let mut root = MapRoot::default();
    rows.into_iter().for_each(|(key, row)| root.set(&key, Some(row.leaf(&key))));
    digest(&root.root())
}

/// A row of the invites.
#[derive(Clone, Copy)]
pub(super) struct Admission {
    pub invite: Invite,
    pub position: u64,
    pub is_offer: bool,
    /// Its maker has lost the right to invite since. The row does not show it.
    pub is_orphaned: bool,
    pub is_paused: bool,
    pub per_minute: Option<u32>,
    pub is_lasting: bool,
}

impl Admission {
    pub fn new(invite: Invite, position: u64, is_offer: bool) -> Self {
        Self {
            invite,
            position,
            is_offer,
            is_orphaned: false,
            is_paused: false,
            per_minute: None,
            is_lasting: false,
        }
    }

    /// A row names its maker only from format 2 on.
    pub fn leaf(&self, maker: Option<Key>) -> Hash {
        let Self { invite: Invite { key, expires, uses, .. }, position, is_offer, .. } = self;
        if self.is_lasting || self.is_paused || self.per_minute.is_some() {
            let kind = if self.is_lasting { LASTING } else { EXTENDED };
            let gated = |maker| (maker, position, kind, self.is_paused, self.per_minute);
            return leaf(key, expires, uses, maker.map(gated));
        }
        leaf(key, expires, uses, maker.map(|maker| (maker, position, is_offer)))
    }
}
