//! Members' names, which only the group-wide roster has.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_client::{Error, Group};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{PublicKey, StreamId, Tip};

use crate::names::short;
use crate::output::quoted;

/// The names that have been looked up or seen. A name is always shown with the start of its key,
/// since anyone can take any name.
pub struct Names {
    group: Group,
    /// `None` for someone who was not a member.
    known: BTreeMap<PublicKey, Option<String>>,
    /// Those whose names are looked up again when they are next needed.
    doubted: BTreeSet<PublicKey>,
    /// See [`Self::hold_to`].
    edits: u64,
    /// Those whom the next lookup finds too.
    expected: BTreeSet<PublicKey>,
    /// Whether the reader skips changes of name, so that one in a commit may be out of date.
    pub skips: bool,
}

impl Names {
    /// Whether the key of its tenure wrote `commit`.
    pub fn is_tenures(&self, commit: &Commit) -> bool {
        let key = || Some(self.group.chain()?.tenure(commit.header().tenure)?.key);
        commit.entry().is_some_and(|entry| Some(entry.author) == key())
    }

    /// Knows nobody yet.
    pub fn new(group: &Group) -> Self {
        let (known, doubted, edits, expected, skips) = Default::default();
        Self { group: group.clone(), known, doubted, edits, expected, skips }
    }

    /// Has the next lookup find `users` too.
    pub fn expect(&mut self, users: impl Iterator<Item = PublicKey>) {
        self.expected.extend(users);
    }

    /// Finds the names of those `users` who are not known.
    pub async fn look_up(&mut self, users: impl Iterator<Item = PublicKey>) -> Result<(), Error> {
        self.expected.extend(users);
        let mut missing = Vec::from_iter(std::mem::take(&mut self.expected));
        missing.retain(|user| !self.known.contains_key(user) || self.doubted.contains(user));
        let mut rows = self.group.members(self.group.id().stream(), &missing).await?;
        for user in missing {
            self.doubted.remove(&user);
            self.known.insert(user, rows.remove(&user).map(|member| member.profile.name.clone()));
        }
        Ok(())
    }

    /// For a reader who skips changes of name, and has followed the group-wide stream to `tip`.
    /// Joins cast no doubt.
    pub fn hold_to(&mut self, tip: &Tip) {
        if std::mem::replace(&mut self.edits, tip.edits()) != tip.edits() {
            self.doubt();
        }
    }

    /// Any name may have changed. Each is kept until its next lookup has succeeded.
    pub fn doubt(&mut self) {
        self.doubted = self.known.keys().copied().collect();
    }

    /// Whether profiles in `stream` have names. Those in a circle are empty.
    pub fn are_kept_in(&self, stream: StreamId) -> bool {
        stream == self.group.id().stream()
    }

    /// Remembers the name that a commit gives a member.
    pub fn learn(&mut self, user: PublicKey, name: &str) {
        if self.skips {
            if self.get(&user).is_some() && !self.doubted.contains(&user) {
                return;
            }
            self.doubted.insert(user);
        }
        self.known.insert(user, Some(name.into()));
    }

    /// A member's name, if it is known. It may be empty.
    pub fn get(&self, user: &PublicKey) -> Option<&str> {
        self.known.get(user)?.as_deref()
    }

    /// The start of a member's key, and their name if they are known to have one.
    pub fn of(&self, user: &PublicKey) -> String {
        let name = self.get(user).filter(|name| !name.is_empty());
        name.map_or(short(user), |name| format!("{} {}", short(user), quoted(name)))
    }
}
