//! Members' names, which only the group-wide roster has.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use guildhall_client::{Error, Group, Listings};
use guildhall_protocol::limits::{LISTING_ROWS_MAX, READS_MAX};
use guildhall_protocol::verify::{Commit, Rows};
use guildhall_protocol::{Hash, MapName, PublicKey, StreamId};

use crate::names::short;
use crate::output::quoted;

/// For more people than this, reading the rest of the roster is quicker than asking for each.
const LOOKUPS_MAX: usize = 256;

/// The names that have been looked up or seen. A name is always shown with the start of its key,
/// since anyone can take any name.
pub struct Names {
    group: Group,
    /// `None` for someone who was not a member.
    known: BTreeMap<PublicKey, Option<String>>,
    /// The roster's pages that have not been read.
    pages: Listings,
    has_begun: bool,
    /// See [`Self::hold_to`].
    roster: Option<Hash>,
    /// Those whom the next lookup finds too.
    expected: BTreeSet<PublicKey>,
}

impl Names {
    /// Whether the key of its tenure wrote `commit`.
    pub fn is_tenures(&self, commit: &Commit) -> bool {
        let key = || Some(self.group.chain()?.tenure(commit.header().tenure)?.key);
        commit.entry().is_some_and(|entry| Some(entry.author) == key())
    }

    /// Knows nobody yet.
    pub fn new(group: &Group) -> Self {
        let pages = group.list(group.id().stream(), MapName::Roster, LISTING_ROWS_MAX);
        Self {
            group: group.clone(),
            known: BTreeMap::new(),
            pages,
            has_begun: false,
            roster: None,
            expected: BTreeSet::new(),
        }
    }

    /// Has the next lookup find `users` too.
    pub fn expect(&mut self, users: impl Iterator<Item = PublicKey>) {
        self.expected.extend(users);
    }

    /// Finds the names of those `users` who are not known. In most groups one page has them all.
    pub async fn look_up(&mut self, users: impl Iterator<Item = PublicKey>) -> Result<(), Error> {
        let mut missing = BTreeSet::from_iter(users);
        missing.append(&mut self.expected);
        loop {
            missing.retain(|user| !self.known.contains_key(user));
            if missing.is_empty() || self.has_begun && missing.len() <= LOOKUPS_MAX {
                break;
            }
            let Some(page) = self.pages.next().await? else { break };
            self.has_begun = true;
            let Rows::Roster(rows) = page.rows() else { continue };
            for (user, member) in rows {
                self.known.entry(*user).or_insert_with(|| Some(member.profile.name.clone()));
            }
        }
        let group = &self.group;
        let lookups = stream::iter(missing)
            .map(|user| async move { (user, group.member(group.id().stream(), user).await) });
        let mut lookups = lookups.buffer_unordered(READS_MAX / 2);
        while let Some((user, member)) = lookups.next().await {
            self.known.insert(user, member?.map(|member| member.profile.name));
        }
        Ok(())
    }

    /// For a reader who is not shown changes of name: forgets them all if the roster's root is new.
    pub fn hold_to(&mut self, roster: Hash) {
        if self.roster.replace(roster) != Some(roster) {
            self.known.clear();
            self.pages = Self::new(&self.group).pages;
        }
    }

    /// Whether profiles in `stream` have names. Those in a circle are empty.
    pub fn are_kept_in(&self, stream: StreamId) -> bool {
        stream == self.group.id().stream()
    }

    /// Remembers a member's name.
    pub fn learn(&mut self, user: PublicKey, name: &str) {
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
