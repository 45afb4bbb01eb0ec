//! Whose name each slot holds, in five bytes a name.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::{Member, Positions, PublicKey, Share, path_start};

const RUN_POSITIONS: u64 = 256;

/// The start of the hash of a user's key. It leads to a few rows, which show where they were named.
type Lead = [u8; 4];

/// A slot that holds the name of a row. See [`crate::Names::index`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NameUser(u64, Lead);

impl NameUser {
    /// That of a row, if it has a name.
    pub fn of(user: &PublicKey, member: &Member) -> Option<Self> {
        Some(Self(member.naming?.position, lead(user)))
    }
}

fn lead(user: &PublicKey) -> Lead {
    path_start(user).as_chunks().0[0]
}

#[derive(Clone, Debug, Default)]
pub(crate) struct NameUsers {
    /// Each run of positions that has any, with their offsets in it, in order.
    runs: OrdMap<u64, Arc<[(u8, Lead)]>>,
    len: usize,
}

fn place(position: u64) -> (u64, u8) {
    (position / RUN_POSITIONS, (position % RUN_POSITIONS) as u8)
}

impl NameUsers {
    pub fn of(sorted: &[NameUser]) -> Self {
        let runs = sorted.chunk_by(|one, other| place(one.0).0 == place(other.0).0);
        let rows = |run: &[NameUser]| Arc::from_iter(run.iter().map(|it| (place(it.0).1, it.1)));
        Self { runs: runs.map(|run| (place(run[0].0).0, rows(run))).collect(), len: sorted.len() }
    }

    /// How many names there are, and in how many runs.
    pub fn counts(&self) -> (usize, usize) {
        (self.len, self.runs.len())
    }

    pub fn get(&self, position: u64) -> Option<Share> {
        let (index, offset) = place(position);
        let run = self.runs.get(&index)?;
        Some(Share::at(&run[run.binary_search_by_key(&offset, |it| it.0).ok()?].1))
    }

    pub fn set(&mut self, position: u64, user: Option<&PublicKey>) {
        let (index, offset) = place(position);
        let run = self.runs.get(&index).map_or(&[][..], |run| run);
        let before = &run[..run.partition_point(|it| it.0 < offset)];
        let after = &run[run.partition_point(|it| it.0 <= offset)..];
        let own = user.map(|user| (offset, lead(user)));
        let new = [before, own.as_slice(), after].concat();
        self.len = self.len + new.len() - run.len();
        match new.is_empty() {
            true => self.runs.remove(&index),
            false => self.runs.insert(index, new.into()),
        };
    }

    pub fn range(&self, positions: Positions) -> impl Iterator<Item = (u64, Share)> {
        let runs = self.runs.range(place(positions.start).0..positions.end.div_ceil(RUN_POSITIONS));
        let all = runs.flat_map(|(index, run)| {
            run.iter().map(move |it| (index * RUN_POSITIONS + u64::from(it.0), Share::at(&it.1)))
        });
        all.filter(move |(position, _)| positions.contains(position))
    }

    /// The positions that this has and `other` lacks.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u64> {
        let runs = self.runs.diff(&other.runs).filter_map(|item| match item {
            DiffItem::Remove(index, ours) => Some((index, ours, &[][..])),
            DiffItem::Update { old: (index, ours), new: (_, theirs) } => {
                Some((index, ours, &theirs[..]))
            }
            DiffItem::Add(..) => None,
        });
        runs.flat_map(|(index, ours, theirs)| {
            let own =
                ours.iter().filter(|it| theirs.binary_search_by_key(&it.0, |it| it.0).is_err());
            own.map(move |it| index * RUN_POSITIONS + u64::from(it.0))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_the_positions_of_a_plain_set(
            old in prop::collection::btree_set(0..40_u64, 0..30),
            edits in prop::collection::vec((0..40_u64, any::<bool>()), 0..40),
            (start, length) in (0..1000_u64, 0..600_u64),
        ) {
            let (user, old) = (PublicKey::ZERO, BTreeSet::from_iter(old.iter().map(|it| it * 32)));
            let before = NameUsers::of(&Vec::from_iter(old.iter().map(|it| NameUser(*it, lead(&user)))));
            let (mut users, mut new) = (before.clone(), old.clone());
            for (position, is_named) in edits.into_iter().map(|it| (it.0 * 32, it.1)) {
                users.set(position, is_named.then_some(&user));
                let _ = if is_named { new.insert(position) } else { new.remove(&position) };
                prop_assert_eq!(users.get(position).is_some(), is_named);
            }
            prop_assert_eq!(users.counts().0, new.len());
            let range = start..start + length;
            prop_assert!(users.range(range.clone()).map(|it| it.0).eq(new.range(range).copied()));
            prop_assert!(users.beyond(&before).eq(new.difference(&old).copied()));
            prop_assert!(before.beyond(&users).eq(old.difference(&new).copied()));
        }
    }
}
