//! The one way in which a write is sent again. A round finds out what became of the entries that
//! have left, signs the next, stores them, and sends them.
//!
//! The store always has the only signing of an item that can still land. So a crash at any moment,
//! or a second process, doubles nothing.

mod review;
mod round;
mod signing;

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::StreamId;

use crate::Group;
use crate::record::kinds::{Kind, follows_removals};
use crate::record::rules::Fate;
use crate::record::{Outgoing, Status};

/// The writes that a courier sees to.
#[derive(Clone, Copy)]
pub(crate) enum Scope<'a> {
    Outbox,
    /// The outbox's removals that wait only behind messages, for which there is no room.
    Passing,
    /// The purges and retractions that a loss has undone, whichever way they were first sent.
    Erasures,
    /// One that the user has asked to repeat, and the outbox's creation of its circle.
    One(&'a Outgoing),
}

pub(crate) struct Courier<'a> {
    pub group: &'a Group,
    pub scope: Scope<'a>,
}

impl Courier<'_> {
    /// How many items wait, or may have to.
    pub fn work(&self) -> usize {
        usize::from(self.is_unsure())
            + self.group.with_record(|record, sight| {
                record.settle(sight);
                let own = record.all().iter().filter(|it| self.covers(it));
                own.filter(|it| it.status == Status::Waiting || sight.is_due(it)).count()
            })
    }

    /// Whether only a copy's time speaks for an item, and no snapshot has been asked. A copy from
    /// another line of restores can be later than a commit that it lacks.
    fn is_unsure(&self) -> bool {
        let breaks = self.group.reader().breaks;
        let is_reviewed = self.group.writes().reviewed == Some(breaks);
        let is_unsure = |item: &Outgoing, fate| match self.scope {
            // Any lost removal holds writes up.
            Scope::Erasures => {
                item.kind == Kind::Removal && matches!(fate, Fate::Unseen | Fate::Doubtful)
            }
            _ => self.covers(item) && fate == Fate::Unseen,
        };
        !is_reviewed && self.has_any(is_unsure)
    }

    fn has_any(&self, is_wanted: impl Fn(&Outgoing, Fate) -> bool) -> bool {
        self.group.with_record(|record, sight| {
            record
                .all()
                .iter()
                .any(|it| sight.fate(it).is_some_and(|(fate, _)| is_wanted(it, fate)))
        })
    }

    fn covers(&self, item: &Outgoing) -> bool {
        match self.scope {
            Scope::Outbox => !item.is_plain,
            Scope::Erasures => {
                item.is_erasure()
                    && (item.is_plain || item.judged.is_some() || !item.landings.is_empty())
            }
            Scope::Passing => !item.is_plain && item.kind != Kind::Message,
            Scope::One(one) => {
                let is_its_circle =
                    item.is_creation() && item.landings.iter().any(|it| it.stream == one.stream);
                one.key() == item.key() || !one.is_plain && !item.is_plain && is_its_circle
            }
        }
    }

    fn change(&self, from: &Arc<Outgoing>, change: impl FnOnce(&mut Outgoing)) {
        self.group.writes().record.change(from, change);
    }

    /// Those that a loss may have taken, and that have not been taken up since.
    fn due(&self) -> Vec<Arc<Outgoing>> {
        self.group.with_record(|record, sight| {
            record.all().iter().filter(|it| self.covers(it) && sight.is_due(it)).cloned().collect()
        })
    }

    /// Whether one of its items waits behind a lost removal.
    pub fn is_held(&self) -> bool {
        let first = self.group.with_record(|record, sight| record.first_undecided(sight));
        let record = &self.group.writes().record;
        first.is_some()
            && record
                .all()
                .iter()
                .any(|it| it.status == Status::Waiting && self.covers(it) && is_behind(it, first))
    }

    /// Each stream's waiting items, unless its circle has yet to be made again, or they are [held](Self::is_held).
    pub fn queues(&self) -> BTreeMap<StreamId, Vec<Arc<Outgoing>>> {
        let first = self.group.with_record(|record, sight| record.first_undecided(sight));
        let (record, mut queues) = (&self.group.writes().record, BTreeMap::<_, Vec<_>>::new());
        let lost = record.lost_circles();
        for item in record.all().iter().filter(|it| it.status == Status::Waiting && self.covers(it))
        {
            if item.is_creation()
                || item.is_plain
                || matches!(self.scope, Scope::Erasures)
                || !lost.contains_key(&item.stream)
            {
                queues.entry(item.stream).or_default().push(item.clone());
            }
        }
        let may_go = |it: &&Arc<Outgoing>| match self.scope {
            Scope::Passing => it.kind == Kind::Removal,
            _ => !is_behind(it, first),
        };
        queues
            .values_mut()
            .for_each(|queue| queue.truncate(queue.iter().take_while(may_go).count()));
        queues.retain(|_, queue| !queue.is_empty());
        queues
    }
}

/// Whether `item` must wait for the lost removal with the number `first`.
fn is_behind(item: &Outgoing, first: Option<u64>) -> bool {
    first.is_some_and(|it| it < item.number) && item.meant().is_some_and(follows_removals)
}
