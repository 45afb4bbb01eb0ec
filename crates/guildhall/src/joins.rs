//! The joins that have no answer yet. Each may have put the user in a group, and named their home.

use guildhall_client::JoinLog;
use guildhall_protocol::{Addressed, Content, GroupId, Hint, InviteLink, PublicKey, Time};

use crate::failure::Outcome;
use crate::output::Output;
use crate::store::Store;

/// A join is saved before it is sent, since a signal may end the command at any time.
pub struct SavedJoins(pub Store, pub Output);

/// A join to a group that named a home.
pub struct OpenJoin {
    pub group: GroupId,
    pub hints: Vec<Hint>,
    pub home: PublicKey,
    /// 0 if only its home is kept.
    pub deadline: Time,
}

fn home_in(join: &Addressed) -> Option<PublicKey> {
    match &join.entry.content {
        Content::Join { profile, .. } => profile.home,
        _ => None,
    }
}

impl JoinLog for SavedJoins {
    fn update(&self, group: GroupId, change: &mut dyn FnMut(&mut Vec<Addressed>)) {
        let named = self.0.update_unanswered(&format!("joins-{group}"), |joins| {
            change(joins);
            Vec::from_iter(joins.iter().filter_map(home_in))
        });
        self.warn(named.and_then(|named| {
            self.homes(group, |homes| {
                homes.extend(named);
                homes.sort();
                homes.dedup();
            })
        }));
    }
}

impl SavedJoins {
    fn warn(&self, kept: Outcome) {
        if let Err(failure) = kept {
            self.1.warn(format_args!("unanswered joins are not kept: {}", failure.cause));
        }
    }

    fn joins(&self, group: GroupId) -> Outcome<Vec<Addressed>> {
        self.0.update_unanswered(&format!("joins-{group}"), |joins| joins.clone())
    }

    fn hints<R>(&self, group: GroupId, change: impl FnOnce(&mut Vec<Hint>) -> R) -> Outcome<R> {
        self.0.update_unanswered(&format!("hints-{group}"), change)
    }

    /// Those that joins have named. They outlast a verdict, which comes before the group is saved.
    fn homes<R>(
        &self,
        group: GroupId,
        change: impl FnOnce(&mut Vec<PublicKey>) -> R,
    ) -> Outcome<R> {
        self.0.update_unanswered(&format!("homes-{group}"), change)
    }

    /// Keeps the way to the link's group, which is not saved until the user is known to be in it.
    pub fn begin(&self, link: &InviteLink) {
        self.warn(self.hints(link.group, |hints| {
            hints.retain(|hint| !link.hints.contains(hint));
            hints.splice(..0, link.hints.clone());
        }));
    }

    /// Drops it, unless a join is still unanswered.
    pub fn end(&self, group: GroupId) {
        if self.joins(group).is_ok_and(|joins| joins.is_empty()) {
            self.warn(self.homes(group, Vec::clear));
            self.warn(self.hints(group, Vec::clear));
        }
    }

    /// Drops those whose deadline was at `time` or before.
    pub fn expire(&self, group: GroupId, time: Time) {
        self.update(group, &mut |joins| joins.retain(|join| join.entry.deadline > time));
        self.end(group);
    }

    pub fn forget(&self, group: GroupId) {
        self.update(group, &mut Vec::clear);
        self.end(group);
    }

    /// Those that named a home, by rising deadline.
    pub fn open(&self) -> Outcome<Vec<OpenJoin>> {
        let mut open = Vec::new();
        for group in self.0.unanswered_groups("joins-")? {
            let hints = self.hints(group, |hints| hints.clone())?;
            for join in self.joins(group)? {
                let (hints, deadline) = (hints.clone(), join.entry.deadline);
                open.extend(home_in(&join).map(|home| OpenJoin { group, hints, home, deadline }));
            }
        }
        for group in self.0.unanswered_groups("homes-")? {
            let hints = self.hints(group, |hints| hints.clone())?;
            for home in self.homes(group, |homes| homes.clone())? {
                open.push(OpenJoin { group, hints: hints.clone(), home, deadline: 0 });
            }
        }
        open.sort_by_key(|join| join.deadline);
        Ok(open)
    }
}
