//! The joins that have no answer yet. Each may have put the user in a group, and named their home.

use guildhall_client::JoinLog;
use guildhall_protocol::{Addressed, Content, GroupId, Hint, InviteLink, PublicKey, Time};

use crate::failure::Outcome;
use crate::output::Output;
use crate::store::Store;

/// A join is saved before it is sent, since a signal may end the command at any time.
pub struct SavedJoins(pub Store, pub Output);

impl JoinLog for SavedJoins {
    fn update(&self, group: GroupId, change: &mut dyn FnMut(&mut Vec<Addressed>)) {
        self.warn(self.joins(group, change));
    }
}

impl SavedJoins {
    fn warn(&self, kept: Outcome) {
        if let Err(failure) = kept {
            self.1.warn(format_args!("unanswered joins are not kept: {}", failure.cause));
        }
    }

    fn joins<R>(
        &self,
        group: GroupId,
        change: impl FnOnce(&mut Vec<Addressed>) -> R,
    ) -> Outcome<R> {
        self.0.update_unanswered(&format!("joins-{group}"), change)
    }

    /// They outlast a verdict, which comes before the group is saved.
    fn hints<R>(&self, group: GroupId, change: impl FnOnce(&mut Vec<Hint>) -> R) -> Outcome<R> {
        self.0.update_unanswered(&format!("hints-{group}"), change)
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
        if self.joins(group, |joins| joins.is_empty()).is_ok_and(|is_empty| is_empty) {
            self.warn(self.hints(group, Vec::clear));
        }
    }

    /// Drops those whose deadline was before `time`.
    pub fn expire(&self, group: GroupId, time: Time) {
        self.update(group, &mut |joins| joins.retain(|join| join.entry.deadline >= time));
        self.end(group);
    }

    pub fn forget(&self, group: GroupId) {
        self.update(group, &mut Vec::clear);
        self.end(group);
    }

    /// The groups that a join has begun for and not ended.
    pub fn groups(&self) -> Outcome<Vec<GroupId>> {
        let lists = [self.0.unanswered_groups("hints-")?, self.0.unanswered_groups("joins-")?];
        Ok(lists.concat())
    }

    pub fn way_to(&self, group: GroupId) -> Outcome<Vec<Hint>> {
        self.hints(group, |hints| hints.clone())
    }

    /// The last deadline of those that name another home than `home`.
    pub fn last_astray(&self, group: GroupId, home: Option<PublicKey>) -> Outcome<Option<Time>> {
        let is_astray = |join: &&Addressed| {
            matches!(&join.entry.content, Content::Join { profile, .. }
                if join.stream == group.stream() && profile.home != home)
        };
        self.joins(group, |joins| joins.iter().filter(is_astray).map(|it| it.entry.deadline).max())
    }
}
