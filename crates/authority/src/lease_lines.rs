//! What this replica is asking each other server, and what it has heard.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use guildhall_flow::LEASE;
use guildhall_host::Host;
use guildhall_protocol::{GroupId, Hint, Time};
use guildhall_replica::lease_round::{Role, Subject};
use guildhall_tenure::lease::{Exchange, Heard, LeaseId, Party, Question};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};

use crate::moment::Moment;

/// To one server, in one role.
#[derive(Default)]
pub struct Line {
    pub exchange: Exchange<Hint, Moment>,
    pub subjects: HashMap<LeaseId, Subject>,
    /// When the last round was asked that got a reply.
    pub replied: Option<Moment>,
    /// Whether one has failed since.
    pub is_failing: bool,
    /// The other server's, in its last reply.
    pub time: Option<Time>,
    pub wake: Arc<Notify>,
}

pub type Way = (Role, Hint);

#[derive(Default)]
pub struct Table {
    lines: BTreeMap<Role, BTreeMap<Hint, Line>>,
    /// The lines on which each group has a question.
    ways: HashMap<GroupId, Vec<(Way, LeaseId)>>,
    /// For each log, the groups whose rows are to be polled again.
    pub stale: Vec<BTreeSet<GroupId>>,
    /// The witnesses that have long been silent, each with when that was found.
    pub silent: BTreeMap<Hint, Moment>,
}

pub struct Lines {
    pub table: RwLock<Table>,
    /// For each log, wakes the task that polls its rows.
    pub wakes: Vec<Notify>,
    /// Changes with each reply.
    pub replies: watch::Sender<()>,
}

impl Lines {
    pub fn new(logs: usize) -> Self {
        let table = Table { stale: vec![BTreeSet::new(); logs], ..Table::default() };
        let wakes = (0..logs).map(|_| Notify::new()).collect();
        Self { table: table.into(), wakes, replies: watch::Sender::new(()) }
    }
}

/// The role and the server of `party`. A row has only one `other` that is no witness.
pub fn way_of<'a>(party: Party<&'a Hint>, other: Option<&'a Hint>) -> Option<(Role, &'a Hint)> {
    match party {
        Party::Authority => Some((Role::Authority, other?)),
        Party::Standby => Some((Role::Standby, other?)),
        Party::Witness(hint) => Some((Role::Witness, hint)),
    }
}

impl Table {
    pub fn line(&self, (role, hint): (Role, &Hint)) -> Option<&Line> {
        self.lines.get(&role)?.get(hint)
    }

    pub fn line_mut(&mut self, (role, hint): &Way) -> Option<&mut Line> {
        self.lines.get_mut(role)?.get_mut(hint)
    }

    pub fn close(&mut self, (role, hint): &Way) {
        self.lines.entry(*role).or_default().remove(hint);
    }

    /// What the row `id` has heard. See [`way_of`].
    pub fn heard<'a>(
        &'a self,
        host: &'a Host,
        (id, other): (LeaseId, Option<&'a Hint>),
    ) -> impl Fn(Party<&Hint>) -> Option<Heard<Hint>> + 'a {
        move |party| {
            let line = self.line(way_of(party, other)?)?;
            line.exchange.heard(id, |asked| asked.age(host) < LEASE)
        }
    }

    /// Puts the questions about `group` first, and wakes each line whose last reply `is_old`. Returns whether it has any.
    pub fn hurry(&mut self, group: GroupId, is_old: impl Fn(Moment) -> bool) -> bool {
        let ways = self.ways.get(&group).cloned().unwrap_or_default();
        for (way, id) in &ways {
            if let Some(line) = self.line_mut(way) {
                line.exchange.hurry(*id);
                if line.replied.is_some_and(&is_old) {
                    line.wake.notify_one();
                }
            }
        }
        !ways.is_empty()
    }

    /// Makes these the questions about `group`. Returns the lines that are new, and need a task.
    pub fn ask(
        &mut self,
        group: GroupId,
        questions: Vec<(Way, LeaseId, Subject, Question<Hint>)>,
    ) -> Vec<Way> {
        let ways = Vec::from_iter(questions.iter().map(|(way, id, ..)| (way.clone(), *id)));
        let before = self.ways.remove(&group).unwrap_or_default();
        for (way, id) in before.into_iter().filter(|it| !ways.contains(it)) {
            if let Some(line) = self.line_mut(&way) {
                line.exchange.end(id);
                line.subjects.remove(&id);
                line.wake.notify_one();
            }
        }
        self.ways.extend((!ways.is_empty()).then_some((group, ways)));
        let mut new = Vec::new();
        for ((role, hint), id, subject, question) in questions {
            let line = self.lines.entry(role).or_default().entry(hint).or_insert_with_key(|hint| {
                new.push((role, hint.clone()));
                Line::default()
            });
            line.exchange.ask(id, question);
            line.subjects.insert(id, subject);
            if line.exchange.is_due() {
                line.wake.notify_one();
            }
        }
        new
    }
}
