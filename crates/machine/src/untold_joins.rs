//! The joins that a member's home has not been told of. They are [added rows](crate::AddedRows) of their
//! group's log, so they outlast a restart, and the group's leaving.

use bytes::Bytes;
use guildhall_protocol::{Addressed, Entry, GroupId, Hint, PublicKey, Time, decode, encode};
use serde::{Deserialize, Serialize};

use crate::added::Table;
use crate::format::Rule;
use crate::{TenureId, View, Write, Written};

const JOINS: u8 = Table::UntoldJoins as u8;
const COUNT: u8 = Table::UntoldCount as u8;

/// In one log. A further one takes the place of one that waits for the same home, or else of the first.
const UNTOLD_JOINS_MAX: u32 = 1 << 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UntoldJoin {
    pub group: GroupId,
    /// With no text, so that no purge need find it.
    pub entry: Entry,
    /// Where the group had the home then.
    pub hints: Vec<Hint>,
    pub since: Time,
}

fn prefix(home: PublicKey) -> Bytes {
    encode(&(JOINS, home)).into()
}

/// Those of `writes` that bring a user whose key can be replaced into `group`, with a home. Each has its place.
pub(crate) fn for_homes(group: GroupId, writes: &[Write]) -> Vec<(usize, Entry)> {
    let is_for_home = |Addressed { stream, entry }: &Addressed| {
        *stream == group.stream()
            && entry.keys().recovery.is_some()
            && entry.admits() == Some(entry.author)
            && entry.content.named_home().is_some()
    };
    let sent = writes.iter().map(|it| &it.addressed).enumerate().filter(|it| is_for_home(it.1));
    sent.map(|(at, it)| (at, it.entry.stripped().unwrap_or_else(|| it.entry.clone()))).collect()
}

impl View {
    /// The homes for which any join waits.
    pub fn homes_to_tell(&self) -> impl Iterator<Item = PublicKey> {
        let first_from = |from: Bytes| {
            let (key, _) = self.added.range(from..).next().filter(|(key, _)| key[0] == JOINS)?;
            key[1..].first_chunk().copied().map(PublicKey)
        };
        let after = move |home: &PublicKey| {
            first_from([&prefix(*home)[..], &[u8::MAX; 65]].concat().into())
        };
        std::iter::successors(first_from(Bytes::from_static(&[JOINS])), after)
    }

    pub fn untold_joins(&self, home: PublicKey) -> impl Iterator<Item = UntoldJoin> {
        self.rows_for(home).map(|(_, row)| decode(row).expect("a join was stored there"))
    }

    fn rows_for(&self, home: PublicKey) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let prefix = prefix(home);
        self.added.range(prefix.clone()..).take_while(move |(key, _)| key.starts_with(&prefix))
    }

    /// Keeps those of `joins` that are newly `written`.
    pub(crate) fn keep_untold(
        &mut self,
        id: TenureId,
        joins: Vec<(usize, Entry)>,
        written: &[Written],
    ) {
        for (at, entry) in joins {
            let is_kept = matches!(written[at], Written::New(_)) && self.rules().has(Rule::KeyLogs);
            let Some(home) = entry.content.named_home().filter(|_| is_kept) else { continue };
            if self.untold_count() >= UNTOLD_JOINS_MAX {
                let homes = std::iter::once(home).chain(self.homes_to_tell());
                let old = homes.flat_map(|it| self.rows_for(it)).next().map(|it| it.0.clone());
                old.into_iter().for_each(|key| self.set_untold(key, None));
            }
            let hints = self.groups[&id].homes.hints_of(home).cloned().collect();
            let key = encode(&(JOINS, home, id.group, entry.author)).into();
            self.set_untold(
                key,
                Some(UntoldJoin { group: id.group, entry, hints, since: self.time }),
            );
        }
    }

    pub(crate) fn forget_untold(&mut self, home: PublicKey, joins: Vec<(GroupId, PublicKey)>) {
        for (group, user) in joins {
            self.set_untold(encode(&(JOINS, home, group, user)).into(), None);
        }
    }

    fn untold_count(&self) -> u32 {
        self.added.get(&[COUNT][..]).map_or(0, |it| decode(it).expect("a number was stored there"))
    }

    fn set_untold(&mut self, key: Bytes, new: Option<UntoldJoin>) {
        let old = match &new {
            Some(new) => self.added.insert(key, encode(new).into()),
            None => self.added.remove(&key),
        };
        let count = self.untold_count() + u32::from(new.is_some()) - u32::from(old.is_some());
        self.added.insert(Bytes::from_static(&[COUNT]), encode(&count).into());
    }
}
