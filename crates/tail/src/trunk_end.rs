//! The authority's end of one trunk, as a state machine with no I/O and no clock.
//!
//! Changes, snapshots, notices and the results of its own requests come in by `handle_*`. What it
//! needs, and its flushes, go out by `poll_*`. Its waker is woken when a hub has more for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use guildhall_protocol::{Card, GroupId, Head, Positions, PublicKey, Signed, StreamId, encode};
use guildhall_trunk::{CHANGES_MAX, Change, End, Ending, FLUSH_BYTES, Section};

use crate::cuts::Beginnings;
use crate::listener::Waker;
use crate::trunk_group::{Gathered, TrunkGroup};
use crate::{Backfill, Batch, Hub};

#[cfg(test)]
mod tests;

/// A group, and the number of one of its tenures.
pub type Tenure = (GroupId, u32);
pub(crate) type Changes = Vec<(GroupId, u32, Change)>;

/// What [`TrunkEnd::poll_flush`] has come to.
pub(crate) enum Flush {
    /// It goes on after [`TrunkEnd::handle_backfill`].
    Behind(Backfill),
    /// Perhaps no section at all. If it `is_full`, the next is due at once.
    Ready { sections: Vec<Section>, is_full: bool },
    /// The home must go to another replica.
    Closed,
}

/// What waits for its group's hub.
enum Input {
    Change(Change),
    Snapshot { user: PublicKey, heads: Vec<Head>, is_light: bool },
}

impl Input {
    /// Returns whether there may be more to send.
    fn apply(self, group: &mut TrunkGroup) -> bool {
        match self {
            Self::Change(change) => group.apply(change),
            Self::Snapshot { user, heads, is_light } => {
                return group.start_early(user, &heads, is_light);
            }
        }
        true
    }
}

/// A flush that is being gathered.
struct Draft {
    sections: Vec<Section>,
    room: usize,
    /// The groups that have changed. The first is the one being gathered.
    due: VecDeque<Section>,
}

/// See the module.
pub(crate) struct TrunkEnd {
    /// The server whose members' streams it may carry. With none it leads to a replica of this
    /// server, which may have all.
    home: Option<PublicKey>,
    waker: Arc<Waker>,
    beginnings: Beginnings,
    groups: BTreeMap<Tenure, TrunkGroup>,
    /// Groups whose hub is being found. One that is slow to find holds up no other.
    waiting: BTreeMap<Tenure, Vec<Input>>,
    /// Those of them that [`Self::poll_lookup`] has yet to give out.
    lookups: VecDeque<Tenure>,
    /// Those of them whose inputs were dropped, to make room. The home has to state them again.
    lapsed: BTreeSet<Tenure>,
    ended: Vec<(Tenure, Ending)>,
    notices: BTreeMap<Tenure, Signed<Card>>,
    /// Of the last changes taken.
    serial: Option<u64>,
    /// Inputs that no flush has dealt with. A home that does not read cannot pile them up.
    unflushed: usize,
    /// The group at which the last flush ran out of room. The next goes on after it.
    turn: Tenure,
    draft: Option<Draft>,
}

impl TrunkEnd {
    pub fn new(home: Option<PublicKey>, waker: Arc<Waker>, beginnings: Beginnings) -> Self {
        let (groups, waiting, lookups, lapsed, ended, notices, serial, unflushed, draft) =
            Default::default();
        let turn = (GroupId::ZERO, 0);
        Self {
            home,
            waker,
            beginnings,
            groups,
            waiting,
            lookups,
            lapsed,
            ended,
            notices,
            serial,
            unflushed,
            turn,
            draft,
        }
    }

    /// Takes `changes`, unless it has had those or later ones. Gives them back if a flush must
    /// come first.
    pub fn handle_changes(&mut self, serial: u64, changes: Changes) -> Result<(), Changes> {
        if self.serial >= Some(serial) {
            return Ok(());
        }
        if self.unflushed >= CHANGES_MAX {
            return Err(changes);
        }
        self.serial = Some(serial);
        for (group, number, change) in changes {
            let tenure = (group, number);
            match change {
                Change::Close => {
                    self.groups.remove(&tenure);
                    self.lapsed.remove(&tenure);
                    self.waiting.entry(tenure).and_modify(Vec::clear);
                }
                // It means nothing here, and unlike the others it is large, so it must not wait.
                Change::Chain(_) => {}
                change => drop(self.apply(tenure, Input::Change(change), 1)),
            }
        }
        Ok(())
    }

    /// The home has been given a snapshot of `heads` for `user`, and will soon ask to follow them.
    /// Returns whether there may be more to send.
    pub fn handle_snapshot(
        &mut self,
        tenure: Tenure,
        user: PublicKey,
        heads: Vec<Head>,
        is_light: bool,
    ) -> bool {
        let weight = if self.groups.contains_key(&tenure) { 0 } else { heads.len() };
        self.unflushed < CHANGES_MAX
            && self.apply(tenure, Input::Snapshot { user, heads, is_light }, weight)
    }

    /// `tenure` is about to hand its group to `successor`.
    pub fn handle_notice(&mut self, tenure: Tenure, successor: Signed<Card>) {
        self.notices.insert(tenure, successor);
    }

    /// `tenure` has ended. Its readers leave the hub at once, whatever they have yet to be sent.
    /// Returns whether there were any.
    pub fn handle_end(&mut self, tenure: Tenure, end: &End) -> bool {
        let was_followed = self.groups.remove(&tenure).is_some();
        self.ended.extend(was_followed.then(|| (tenure, Ending::Group(end.clone()))));
        was_followed
    }

    fn apply(&mut self, tenure: Tenure, input: Input, weight: usize) -> bool {
        if self.lapsed.contains(&tenure) {
            return false;
        }
        self.unflushed += weight;
        if let Some(group) = self.groups.get_mut(&tenure) {
            return input.apply(group);
        }
        let look_up = || {
            self.lookups.push_back(tenure);
            Vec::new()
        };
        self.waiting.entry(tenure).or_insert_with(look_up).push(input);
        true
    }

    /// A tenure whose hub it needs, which is to be given to [`Self::handle_hub`].
    pub fn poll_lookup(&mut self) -> Option<Tenure> {
        self.lookups.pop_front()
    }

    /// The hub of `tenure` cannot be had yet. Returns whether it is to be looked up again.
    pub fn handle_delay(&mut self, tenure: Tenure) -> bool {
        let Some(inputs) = self.waiting.get_mut(&tenure) else { return false };
        if inputs.is_empty() && !self.lapsed.contains(&tenure) {
            self.waiting.remove(&tenure);
            return false;
        }
        // What waits for one group must not keep the changes of others out.
        if self.unflushed >= CHANGES_MAX && !inputs.is_empty() {
            *inputs = Vec::new();
            if self.lapsed.len() >= CHANGES_MAX {
                self.handle_hub(tenure, Err(Ending::Group(End::Renew)));
                return false;
            }
            self.lapsed.insert(tenure);
        }
        true
    }

    pub fn handle_hub(&mut self, tenure: Tenure, hub: Result<Arc<Hub>, Ending>) {
        let inputs = self.waiting.remove(&tenure).unwrap_or_default();
        let has_lapsed = self.lapsed.remove(&tenure);
        match hub {
            // A home states everything again on its next trunk, and its tails notice nothing.
            Ok(_) if has_lapsed => self.ended.push((tenure, Ending::Replica)),
            Ok(hub) => {
                let mut group =
                    TrunkGroup::new(hub, self.waker.clone(), self.home, self.beginnings.clone());
                inputs.into_iter().for_each(|input| _ = input.apply(&mut group));
                self.groups.insert(tenure, group);
            }
            Err(ending) => self.ended.push((tenure, ending)),
        }
    }

    pub fn handle_backfill(&mut self, batch: Option<Arc<Batch>>) {
        let section = self.draft.as_ref().and_then(|draft| draft.due.front());
        if let Some(group) = section.and_then(|it| self.groups.get_mut(&(it.group, it.tenure))) {
            group.backfilled(batch);
        }
    }

    /// The run of `stream` that the home has, or that is on its way there.
    pub fn sent(&self, tenure: Tenure, stream: StreamId) -> Option<Positions> {
        self.groups.get(&tenure)?.sent(stream)
    }

    /// Gathers all that is due, as far as one flush holds it.
    pub fn poll_flush(&mut self) -> Flush {
        let mut draft = self.draft.take().unwrap_or_else(|| self.begin_draft());
        while let Some(mut section) = draft.due.pop_front() {
            let tenure = (section.group, section.tenure);
            if let Some(group) = self.groups.get_mut(&tenure) {
                self.turn = if draft.room > 0 { tenure } else { self.turn };
                match (draft.room > 0).then(|| group.gather(&mut section, &mut draft.room)) {
                    Some(Gathered::Behind(backfill)) => {
                        draft.due.push_front(section);
                        self.draft = Some(draft);
                        return Flush::Behind(backfill);
                    }
                    Some(Gathered::Ended(ending)) => {
                        self.groups.remove(&tenure);
                        self.ended.push((tenure, ending));
                    }
                    _ if draft.room == 0 => group.mark_changed(),
                    _ if group.is_empty() => drop(self.groups.remove(&tenure)),
                    _ => {}
                }
            }
            draft.sections.extend(Some(section).filter(|section| !section.is_empty()));
        }
        while draft.room > 0
            && let Some(((group, tenure), ending)) = self.ended.pop()
        {
            let Ending::Group(end) = ending else { return Flush::Closed };
            draft.push(Section { end: Some(end), ..Section::new(group, tenure) });
        }
        self.unflushed = self.waiting.values().map(Vec::len).sum::<usize>() + self.ended.len();
        Flush::Ready { is_full: draft.room == 0, sections: draft.sections }
    }

    fn begin_draft(&mut self) -> Draft {
        let changed = self.groups.iter().filter(|(_, group)| group.take_changed());
        let mut due = VecDeque::from_iter(changed.map(|(it, _)| Section::new(it.0, it.1)));
        due.rotate_left(due.partition_point(|it| (it.group, it.tenure) <= self.turn));
        let mut draft = Draft { sections: Vec::new(), room: FLUSH_BYTES, due };
        while draft.room > 0
            && let Some(((group, tenure), card)) = self.notices.pop_first()
        {
            draft.push(Section { successor: Some(card), ..Section::new(group, tenure) });
        }
        draft
    }
}

impl Draft {
    fn push(&mut self, section: Section) {
        self.room = self.room.saturating_sub(encode(&section).len());
        self.sections.push(section);
    }
}
