//! Finds the entries that make up a warrant.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Due, Right};
use crate::limits::{CIRCLE_OWNERS_MAX, HEIR_PREDECESSORS_MAX};
use crate::{Content, Entry, PublicKey};

/// An entry that gave a right, with its position.
pub type Source = Arc<(u64, Entry)>;

/// The first entry of a stream that gave each right. It follows from the stream, and no root covers
/// it. A later entry would tell a reader no more, and the first lies before every use of its right.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Warrants {
    /// Those that are kept whole.
    pub entries: OrdMap<Right, Source>,
    /// The positions of the grounds, which are many and seldom shown. The state has those of joins.
    pub grounds: OrdMap<Right, u64>,
}

/// Gives the entries of one stream's [`Warrants`].
pub trait Grantor {
    /// Why one cannot be had.
    type Error;

    /// What is at hand.
    fn index(&self) -> &Warrants;

    /// The first entry that gave `right`.
    fn first(&self, right: Right) -> Result<Option<Source>, Self::Error>;
}

impl Grantor for Warrants {
    type Error = Infallible;

    fn index(&self) -> &Warrants {
        self
    }

    fn first(&self, right: Right) -> Result<Option<Source>, Infallible> {
        Ok(self.entries.get(&right).cloned())
    }
}

impl Warrants {
    /// Those that came in one list, whose order stands for their positions. All are kept whole.
    pub fn among<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut warrants = Self::default();
        (0..).zip(entries).for_each(|(index, entry)| warrants.keep(entry, index));
        warrants
    }

    /// Takes one of the stream's entries, in any order.
    pub fn note(&mut self, entry: &Entry, position: u64) {
        self.keep_for(entry.grants(), entry, position);
        if let Some((ground @ (Right::Invited(_) | Right::Gone(_)), _)) = entry.ground()
            && self.grounds.get(&ground).is_none_or(|first| position < *first)
        {
            self.grounds.insert(ground, position);
        }
    }

    /// As [`Self::note`], but it keeps a ground whole too.
    pub fn keep(&mut self, entry: &Entry, position: u64) {
        let ground = entry.ground().map(|(ground, _)| ground);
        self.keep_for(entry.grants().into_iter().chain(ground), entry, position);
    }

    /// It keeps none of the entry's names that can go.
    fn keep_for(&mut self, rights: impl IntoIterator<Item = Right>, entry: &Entry, position: u64) {
        let mut source = None;
        for right in rights {
            if self.entries.get(&right).is_none_or(|first| position < first.0) {
                let source = source.get_or_insert_with(|| {
                    Arc::new((position, entry.stripped().unwrap_or_else(|| entry.clone())))
                });
                self.entries.insert(right, source.clone());
            }
        }
    }

    /// The entry that first made `user` an owner, if it lies before `end`.
    fn title(&self, user: PublicKey, end: u64) -> Option<&(u64, Entry)> {
        self.entries.get(&Right::Owner(user)).map(|it| &**it).filter(|it| it.0 < end)
    }

    /// Everyone who has been an owner, with that entry.
    fn owners(&self) -> impl Iterator<Item = (PublicKey, &(u64, Entry))> {
        self.entries.iter().map_while(|(right, source)| match right {
            Right::Owner(user) => Some((*user, &**source)),
            _ => None,
        })
    }

    /// Everyone who has been an owner and since where, in the order in which an heir cites their going.
    /// That is the latest first, unless a line through them all is too long to send.
    fn owners_to_cite(&self) -> Vec<(u64, PublicKey)> {
        let mut owners = Vec::from_iter(self.owners().map(|(user, source)| (source.0, user)));
        owners.sort_unstable();
        if owners.len() <= HEIR_PREDECESSORS_MAX {
            owners.reverse();
        }
        owners
    }

    /// Whether `entry` would make a circle's line of owners too long to send with each purge.
    pub fn overflow(&self, due: Due, entry: &Entry) -> bool {
        let Content::PassOwnership { user, .. } = entry.content else { return false };
        let line = std::iter::successors(self.title(entry.author, u64::MAX), |(position, it)| {
            self.title(it.author, *position)
        });
        due.is_circle
            && due.for_purges
            && self.title(user, u64::MAX).is_none()
            && line.count() >= CIRCLE_OWNERS_MAX
    }

    /// Whether a member who became this circle's heir at `position` has a warrant that can be sent.
    /// `wide` is of the group-wide stream. The fold has seen to it that they were let in.
    pub fn allows_heir(&self, due: Due, position: u64, wide: &Self) -> bool {
        !due.for_heirs
            || self.owners().count() <= HEIR_PREDECESSORS_MAX && self.first_vacancy(wide) < position
    }

    /// Whether every heir that this circle has had has a warrant. Data format 4 allows any number.
    pub fn warrants_its_heirs(&self, due: Due, wide: &Self) -> bool {
        !due.for_heirs || self.successions().min().is_none_or(|at| self.first_vacancy(wide) < at)
    }

    /// The position after which an owner's going can be shown, or the highest.
    fn first_vacancy(&self, wide: &Self) -> u64 {
        let vacancies = self.owners().filter_map(|(owner, (title, _))| {
            match wide.grounds.contains_key(&Right::Gone(owner)) {
                true => Some(*title),
                false => self.grounds.get(&Right::Gone(owner)).map(|gone| *gone.max(title)),
            }
        });
        vacancies.min().unwrap_or(u64::MAX)
    }

    /// Where each owner whom no owner had made one began.
    fn successions(&self) -> impl Iterator<Item = u64> {
        let titles = self.owners().map(|(_, source)| source);
        titles.filter(|(at, it)| *at > 0 && self.title(it.author, *at).is_none()).map(|it| it.0)
    }
}

impl Due {
    /// The entries of `own` stream that gave `rights` before `end`, and those that they rest on, oldest
    /// first. Before them come any of the group-`wide` stream. A right that the chain gave has none.
    pub fn select<G: Grantor>(
        self,
        (own, wide): (&G, &G),
        rights: &[Right],
        end: u64,
    ) -> Result<Vec<Entry>, G::Error> {
        let (entries, mut lent) = self.gather((own, wide), rights, end)?;
        if self.is_channel {
            let needed = rights.iter().copied().chain(entries.iter().filter_map(Entry::needs));
            lent.extend(needed.filter(|right| !matches!(right, Right::Retention(_))));
        }
        let of_group = Self { is_circle: false, for_heirs: false, ..self };
        let (mut all, _) = of_group.gather((wide, wide), &Vec::from_iter(lent), u64::MAX)?;
        all.extend(entries);
        Ok(all)
    }

    /// Those of `own`, and the grounds that `wide` must add.
    fn gather<G: Grantor>(
        self,
        (own, wide): (&G, &G),
        rights: &[Right],
        end: u64,
    ) -> Result<(Vec<Entry>, BTreeSet<Right>), G::Error> {
        let (mut shown, mut goings) = (BTreeMap::new(), BTreeSet::new());
        let mut wanted = Vec::from_iter(rights.iter().map(|right| (*right, end)));
        let before = |right, end| Ok(own.first(right)?.filter(|source: &Source| source.0 < end));
        let owners = LazyCell::new(|| own.index().owners_to_cite());
        while let Some((right, end)) = wanted.pop() {
            if let Right::Eraser(user) = right {
                // The earlier of the two lies before every use, if the stream began guarded.
                let given = |right| Some((own.index().entries.get(&right)?.0, right));
                let first =
                    [Right::Owner(user), Right::Unguarded].into_iter().filter_map(given).min();
                let first = first.filter(|(position, _)| *position < end && self.may_be_guarded);
                wanted.extend(first.map(|(_, right)| (right, end)));
                wanted.push((Right::Moderator(user), end));
                continue;
            }
            let Some(source) = before(right, end)? else { continue };
            let (position, entry) = (source.0, &source.1);
            let creates = matches!(entry.content, Content::Create { .. });
            let is_in_chain = !self.is_circle && creates && right != Right::Floor;
            if is_in_chain || shown.insert(position, source.clone()).is_some() {
                continue;
            }
            let needed = entry.ground().map_or(entry.needs(), |(_, needed)| needed);
            wanted.extend(needed.map(|right| (right, position)));
            if let Content::PassOwnership { user, .. } = entry.content
                && self.for_heirs
                && before(Right::Owner(entry.author), position)?.is_none()
            {
                let is_invited = before(Right::Invited(user), position)?.is_some();
                let admission = if is_invited { Right::Invited(user) } else { Right::Joined(user) };
                wanted.push((admission, position));
                for &(_, owner) in owners.iter().filter(|(since, _)| *since < position) {
                    let going = Right::Gone(owner);
                    if before(going, position)?.is_some() {
                        wanted.push((going, position));
                    } else if wide.first(going)?.is_some() {
                        goings.insert(going);
                    } else {
                        continue;
                    }
                    wanted.push((Right::Owner(owner), position));
                    break;
                }
            }
        }
        Ok((shown.into_values().map(|source| source.1.clone()).collect(), goings))
    }
}
