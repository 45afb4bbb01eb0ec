//! Which entries were refused, so that a refusal is final.
//!
//! Anyone who has seen an entry can send it again until its deadline. Judged afresh, it could be
//! committed after its author was told that it was not, or had signed another in its place. So a
//! refusal is kept until that deadline, however far off, and a handoff carries it along.

use guildhall_protocol::{Hash, PublicKey, Refusal, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::diff;

/// A refusal, and the member or invite that it counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Refused {
    pub deadline: Time,
    pub entry: Hash,
    pub refusal: Refusal,
    pub account: PublicKey,
}

/// Marks the rows that a commit has paid for, such as those that [count a link's people](crate::ties).
/// No entry's refusal is kept as this.
pub(crate) const OF_LINK: Refusal = Refusal::Unsettled;

/// By deadline and entry hash. Past its deadline an entry is refused in any case.
type Rows = OrdMap<(Time, Hash), (Refusal, PublicKey)>;
type Counts = OrdMap<PublicKey, u32>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(Rows, Counts)")]
pub struct Refusals {
    rows: Rows,
    counts: Counts,
    #[serde(skip)]
    rows_of_links: usize,
}

impl From<(Rows, Counts)> for Refusals {
    fn from((rows, counts): (Rows, Counts)) -> Self {
        let rows_of_links = rows.values().filter(|(refusal, _)| *refusal == OF_LINK).count();
        Self { rows, counts, rows_of_links }
    }
}

impl Refusals {
    pub fn find(&self, deadline: Time, entry: Hash) -> Option<Refusal> {
        self.rows.get(&(deadline, entry)).map(|(refusal, _)| *refusal)
    }

    /// Whether any entry's deadline is still to pass.
    pub fn has_live(&self, now: Time) -> bool {
        self.rows.get_max().is_some_and(|((deadline, _), _)| *deadline >= now)
    }

    /// The refusal and the account, by deadline and entry hash.
    pub fn rows(&self) -> &OrdMap<(Time, Hash), (Refusal, PublicKey)> {
        &self.rows
    }

    /// How many rows no commit has paid for.
    pub fn unpaid(&self) -> usize {
        self.rows.len() - self.rows_of_links
    }

    pub(super) fn count(&self, account: &PublicKey) -> u32 {
        self.counts.get(account).copied().unwrap_or(0)
    }

    pub fn insert(&mut self, Refused { deadline, entry, refusal, account }: Refused) {
        if self.find(deadline, entry).is_none() {
            self.rows.insert((deadline, entry), (refusal, account));
            *self.counts.entry(account).or_default() += 1;
            self.rows_of_links += usize::from(refusal == OF_LINK);
        }
    }

    /// The refusals that `earlier`, a past version of these, lacks.
    pub fn since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = Refused> + 'a {
        diff(&earlier.rows, &self.rows).filter_map(|(&(deadline, entry), _, row)| {
            row.map(|&(refusal, account)| Refused { deadline, entry, refusal, account })
        })
    }

    /// Keeps `refused` unless its account has `most` already. Returns what its sender is told.
    pub(super) fn note(&mut self, refused: Refused, most: u32, now: Time) -> Refusal {
        self.forget_before(now);
        if self.counts.get(&refused.account).is_some_and(|count| *count >= most) {
            return Refusal::Unsettled;
        }
        self.insert(refused);
        refused.refusal
    }

    pub(super) fn has_expired(&self, now: Time) -> bool {
        self.rows.get_min().is_some_and(|((deadline, _), _)| *deadline < now)
    }

    pub(super) fn forget_before(&mut self, now: Time) {
        while let Some(&(key, _)) = self.rows.get_min().filter(|(key, _)| key.0 < now) {
            self.remove(key);
        }
    }

    /// Removes the rows of `account`, which all have this `deadline`.
    pub(crate) fn close(&mut self, account: PublicKey, deadline: Time) {
        let rows = self.rows.range((deadline, Hash::ZERO)..).filter(|(_, row)| row.1 == account);
        let keys = Vec::from_iter(rows.take(self.count(&account) as usize).map(|(key, _)| *key));
        keys.into_iter().for_each(|key| self.remove(key));
    }

    pub(crate) fn remove(&mut self, key: (Time, Hash)) {
        let Some((refusal, account)) = self.rows.remove(&key) else { return };
        self.rows_of_links -= usize::from(refusal == OF_LINK);
        if let Some(count) = self.counts.remove(&account).filter(|count| *count > 1) {
            self.counts.insert(account, count - 1);
        }
    }
}
