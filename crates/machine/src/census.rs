//! Which of a view's groups need any looking after, so that no timer has to walk the idle ones.

use guildhall_protocol::{GroupId, PublicKey};
use imbl::{OrdMap, OrdSet};

use crate::{Group, Known, Phase, TenureId, View, diff};

/// That of one view. It follows from the view, and is never stored. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Census {
    /// How many tenures govern.
    pub governed: usize,
    /// Those that are in a handoff, or have stopped.
    pub unsettled: OrdSet<TenureId>,
    /// A standby's copies, by the line that each is on.
    pub copies: OrdSet<(Option<u64>, TenureId)>,
    /// Those of which a sweep may come to erase something.
    pub sweepable: OrdSet<TenureId>,
    /// Those with over [`Self::LONG`] commits in their group-wide stream.
    pub long: OrdSet<TenureId>,
    /// Groups whose chain has a rival, or an owner's order.
    pub contested: OrdSet<GroupId>,
    /// In how many tenures each server has each part.
    parts: OrdMap<(Part, PublicKey), usize>,
}

/// What another server can be to a tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// A member's home, whose addresses it has.
    Home,
    /// The standby that its chain names.
    Standby,
    /// The source of a copy, or the target of a handoff.
    Counterpart,
}

#[derive(Default, PartialEq)]
struct Traits {
    governs: bool,
    is_unsettled: bool,
    copy_on: Option<Option<u64>>,
    is_sweepable: bool,
    is_long: bool,
    standby: Option<PublicKey>,
    counterpart: Option<PublicKey>,
}

impl Traits {
    fn of(group: &Group) -> Self {
        let tenure = &group.tenure;
        let line = || tenure.following.as_ref()?.cut.line();
        let counterpart = tenure.outgoing().map(|it| &it.target).or(tenure.source());
        Self {
            governs: tenure.governs(),
            is_unsettled: !matches!(tenure.phase, Phase::Serving | Phase::Standby),
            copy_on: matches!(tenure.phase, Phase::Standby).then(line),
            is_sweepable: group.is_only_chartered() || group.has_deserted_circles(),
            is_long: group.group_wide().is_some_and(|it| it.size() > Census::LONG),
            standby: tenure.chain.provisions().standby,
            counterpart: counterpart.map(|it| it.server),
        }
    }
}

fn mark<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, [was_in, is_in]: [bool; 2]) {
    if was_in != is_in {
        let _ = if is_in { set.insert(item) } else { set.remove(&item) };
    }
}

impl Census {
    pub const LONG: u64 = 1024;

    pub fn of(view: &View) -> Self {
        let mut census = Self::default();
        census.follow(&View::default(), view);
        census
    }

    /// Becomes that of `new`, if it is that of `old`. It looks only at what differs.
    pub fn follow(&mut self, old: &View, new: &View) {
        let no_homes = OrdMap::new();
        for (&id, old, new) in diff(&old.groups, &new.groups) {
            let homes = [old, new].map(|it| it.map_or(&no_homes, |it| &it.homes.rows));
            for (home, old, new) in diff(homes[0], homes[1]) {
                self.count(Part::Home, [old, new].map(|row| row.map(|_| *home)));
            }
            let [old, new] = [old, new].map(|it| it.map(|it| Traits::of(it)).unwrap_or_default());
            if old != new {
                self.change(id, [old, new]);
            }
        }
        for (&group, old, new) in diff(&old.directory, &new.directory) {
            let is_contested = |it: &Known| it.order.is_some() || !it.rivals.is_empty();
            let contested = [old, new].map(|it| it.is_some_and(|it| is_contested(it)));
            mark(&mut self.contested, group, contested);
        }
    }

    fn change(&mut self, id: TenureId, traits: [Traits; 2]) {
        let both @ [old, new] = traits.each_ref();
        self.governed = self.governed + usize::from(new.governs) - usize::from(old.governs);
        mark(&mut self.unsettled, id, both.map(|it| it.is_unsettled));
        mark(&mut self.sweepable, id, both.map(|it| it.is_sweepable));
        mark(&mut self.long, id, both.map(|it| it.is_long));
        old.copy_on.map(|line| self.copies.remove(&(line, id)));
        self.copies.extend(new.copy_on.map(|line| (line, id)));
        self.count(Part::Standby, both.map(|it| it.standby));
        self.count(Part::Counterpart, both.map(|it| it.counterpart));
    }

    fn count(&mut self, part: Part, [old, new]: [Option<PublicKey>; 2]) {
        if old == new {
            return;
        }
        if let Some(server) = new {
            *self.parts.entry((part, server)).or_default() += 1;
        }
        if let Some(key) = old.map(|server| (part, server))
            && let Some(count @ 2..) = self.parts.remove(&key)
        {
            self.parts.insert(key, count - 1);
        }
    }

    /// Whether `server` has that `part` in any tenure here.
    pub fn has(&self, part: Part, server: PublicKey) -> bool {
        self.parts.contains_key(&(part, server))
    }

    /// The servers that have that `part` in any.
    pub fn all(&self, part: Part) -> impl Iterator<Item = PublicKey> {
        let parts = self.parts.range((part, PublicKey::ZERO)..).map(|(key, _)| *key);
        parts.take_while(move |it| it.0 == part).map(|it| it.1)
    }

    /// The copies that are on `line`, or on none.
    pub fn copies_on(&self, line: Option<u64>) -> impl Iterator<Item = TenureId> {
        let first = TenureId { group: GroupId::ZERO, number: 0 };
        self.copies.range((line, first)..).take_while(move |it| it.0 == line).map(|it| it.1)
    }
}
