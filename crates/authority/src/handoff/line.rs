//! The *line* from one log to one standby: all the groups that they share.
//!
//! A group is sent a cut only when it has changed. The standby's lag goes by the line's *beats*, each of which
//! says that its copies have all that was saved when the beat before was answered. That timer is the same for a
//! group whose circles are busy as for one that rests. Only one whose cuts take longer than a period leaves the line.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{CALL_LIMIT, WAIT_LIMIT, backoff};
use guildhall_host::{Duty, Lane, Route, Task};
use guildhall_machine::{Group, Misdated, Stamp, TenureId};
use guildhall_protocol::{Frame, HandoffOutcome, Hint, Problem, Time};
use guildhall_replica::Shard;
use guildhall_replica::beat::{Beat, LISTED_MAX, Moment, Receipt};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::sleep;

use super::feed::{CUT_PERIOD, Feed, Turn, standby_of};
use super::sender::has_news;
use crate::Authority;
use crate::peers::Peer;

/// From the answer to a beat until the next. A quiet group's lag is between one and two of these.
const PERIOD: Duration = Duration::from_secs(4);
/// Copies that each beat compares in turn though they have not changed, since the standby may have lost one.
const RECHECKED: usize = 32;
/// Feeds that begin at once.
const BEGINNINGS_MAX: usize = 64;

/// What a line's tasks report. Each bears the serial number of its task.
pub enum Event {
    Turned {
        serial: u64,
        id: TenureId,
        feed: Box<Feed>,
    },
    /// With a time after the answer, if this replica has since been found current.
    Answered {
        serial: u64,
        answer: Option<Heard>,
        time: Option<Time>,
    },
    BeatDue {
        serial: u64,
    },
}

struct Member {
    /// The last record of its chain. The standby gets each record before the commits that follow it.
    record: guildhall_protocol::Hash,
    /// The last view that the standby is known to have.
    level: Option<Arc<Group>>,
    /// `None` before its first turn, and during each.
    feed: Option<Box<Feed>>,
    turn: Option<(u64, Task)>,
    /// It needs a turn even if its streams have not changed.
    is_forced: bool,
}

/// The groups that the beat under way has listed.
#[derive(Default)]
struct Listed {
    /// Those whose copies are only guessed to be level, with the view that was stamped.
    guesses: Vec<Arc<Group>>,
    stamped: Vec<TenureId>,
    left: Vec<TenureId>,
}

pub struct Line {
    authority: Arc<Authority>,
    shard: Shard,
    standby: Hint,
    link: Arc<Peer>,
    events: UnboundedSender<(Hint, Event)>,
    beginnings: Arc<Semaphore>,
    pub duty: Duty,
    members: BTreeMap<TenureId, Member>,
    /// Members whose copies have not been compared since the line began.
    unknown: BTreeSet<TenureId>,
    /// Those that have or await a turn.
    busy: BTreeSet<TenureId>,
    /// Those of them that the standby may not have as they were at the moment.
    due: BTreeSet<TenureId>,
    /// Those that have missed a beat, or whose time is not the log's. Their cuts are timed instead.
    late: BTreeSet<TenureId>,
    /// Those whose stamps the next beats bear.
    unstamped: BTreeSet<TenureId>,
    /// Those with circles that will be due to be erased.
    sweepers: BTreeSet<TenureId>,
    /// The tenures that the standby may have on the line, and those of them that are members no more.
    marked: BTreeSet<TenureId>,
    gone: BTreeSet<TenureId>,
    rechecked: Option<TenureId>,
    /// The log's own misdated times, as they were at the moment.
    leaps: Vec<Misdated>,
    name: u64,
    receipt: Receipt,
    /// What the next beat will vouch for, with the last serial number before that.
    moment: Option<(Moment, u64)>,
    /// The log's time at the last moment.
    ticked: Time,
    listed: Listed,
    /// Rises with each task. It begins at random, since an earlier line's events may still come.
    serial: u64,
    beating: Option<(u64, Task)>,
    failures: u32,
    is_silent: bool,
}

impl Line {
    pub fn new(
        (authority, shard, standby): (Arc<Authority>, Shard, Hint),
        events: UnboundedSender<(Hint, Event)>,
        groups: &[TenureId],
    ) -> Self {
        let (replica, view) = (&authority.replica, shard.view());
        let mut line = Self {
            link: Arc::new(Peer::new(replica, &standby)),
            beginnings: Arc::new(Semaphore::new(BEGINNINGS_MAX)),
            duty: shard.state.duties.take_on(format!("feed the standby {:.12}", standby.server)),
            members: BTreeMap::new(),
            unknown: BTreeSet::new(),
            busy: BTreeSet::new(),
            due: BTreeSet::new(),
            late: BTreeSet::new(),
            unstamped: BTreeSet::new(),
            sweepers: BTreeSet::new(),
            marked: BTreeSet::new(),
            gone: BTreeSet::new(),
            rechecked: None,
            leaps: shard.misdated(),
            name: replica.host.random.below(u64::MAX),
            receipt: Receipt::default(),
            moment: None,
            ticked: shard.log.now(),
            listed: Listed::default(),
            serial: replica.host.random.below(1 << 62),
            beating: None,
            failures: 0,
            is_silent: false,
            authority,
            shard,
            standby,
            events,
        };
        for group in groups.iter().filter_map(|id| view.groups.get(id)) {
            line.admit(group);
            line.unknown.insert(group.id());
        }
        line.beat();
        line
    }

    pub fn standby(&self) -> &Hint {
        &self.standby
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Whether the last beat got no answer. No turn begins until one does.
    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn handle(&mut self, event: Event) {
        let beating = self.beating.as_ref().map(|it| it.0);
        match event {
            Event::Turned { serial, id, feed } => self.end_turn(serial, id, feed),
            Event::BeatDue { serial } if beating == Some(serial) => self.beat(),
            Event::Answered { serial, answer, time } if beating == Some(serial) => {
                self.take_answer(answer, time);
            }
            Event::BeatDue { .. } | Event::Answered { .. } => {}
        }
    }

    fn spawn<F>(&mut self, task: impl FnOnce(u64) -> F) -> (u64, Task)
    where
        F: Future<Output = Event> + Send + 'static,
    {
        self.serial += 1;
        let (task, events, standby) =
            (task(self.serial), self.events.clone(), self.standby.clone());
        (self.serial, Task::spawn(async move { _ = events.send((standby, task.await)) }))
    }

    /// Makes `group` a member, anew if its chain has grown.
    fn admit(&mut self, group: &Group) {
        let (id, record) = (group.id(), group.tenure.chain.last());
        if self.members.get(&id).is_none_or(|it| it.record != record) {
            let member = Member { record, level: None, feed: None, turn: None, is_forced: false };
            self.members.insert(id, member);
            self.gone.remove(&id);
        }
        if group.tenure.dating.lead_s(self.ticked) != 0 {
            self.late.insert(id);
        }
        match group.has_deserted_circles() {
            true => self.sweepers.insert(id),
            false => self.sweepers.remove(&id),
        };
    }

    fn dismiss(&mut self, id: TenureId) {
        self.members.remove(&id);
        let Self { unknown, busy, due, late, unstamped, sweepers, .. } = self;
        [unknown, busy, due, late, unstamped, sweepers]
            .into_iter()
            .for_each(|it| _ = it.remove(&id));
        self.gone.extend(self.marked.get(&id));
    }

    /// Begins a turn for the tenure `id`, if it needs one and may have one.
    pub fn consider(&mut self, id: TenureId) {
        let group = self.shard.view().groups.get(&id).cloned();
        let Some(group) = group.filter(|it| standby_of(it) == Some(&self.standby)) else {
            return self.dismiss(id);
        };
        self.admit(&group);
        let member = self.members.get_mut(&id).expect("it was just admitted");
        if member.turn.is_some() || self.unknown.contains(&id) {
            return;
        }
        if !member.is_forced && member.level.as_ref().is_some_and(|it| !has_news(it, &group)) {
            // The old view would keep what a checkpoint has freed.
            member.level = Some(group);
            return [&mut self.busy, &mut self.due].into_iter().for_each(|it| _ = it.remove(&id));
        }
        self.busy.insert(id);
        if self.is_silent {
            return member.level = None;
        }
        let new = || Feed::new(self.authority.tenure(id), &group, self.standby.clone()).into();
        let (mut feed, level) = (member.feed.take().unwrap_or_else(new), member.level.clone());
        member.is_forced = false;
        let (is_late, beginnings) = (self.late.contains(&id), self.beginnings.clone());
        let turn = Turn { level, ticked: self.ticked, is_late, beginnings };
        let task = self.spawn(|serial| async move {
            feed.take_turn(turn).await;
            Event::Turned { serial, id, feed }
        });
        self.members.get_mut(&id).expect("it was just admitted").turn = Some(task);
    }

    fn end_turn(&mut self, serial: u64, id: TenureId, mut feed: Box<Feed>) {
        let is_its = |it: &&mut Member| it.turn.as_ref().is_some_and(|it| it.0 == serial);
        let Some(member) = self.members.get_mut(&id).filter(is_its) else { return };
        (member.turn, member.level) = (None, feed.sent.take());
        member.feed = Some(feed);
        if member.level.is_some() {
            self.unstamped.insert(id);
            if self.moment.as_ref().is_some_and(|(_, before)| *before < serial) {
                self.due.remove(&id);
            }
        }
        self.consider(id);
    }

    fn force(&mut self, ids: Vec<TenureId>) {
        for id in ids {
            self.members.get_mut(&id).into_iter().for_each(|it| it.is_forced = true);
            self.consider(id);
        }
    }

    fn stamp(&self, group: &Group) -> Stamp {
        group.stamp(&group.tenure.dating.misdated(self.ticked, &self.leaps))
    }

    /// Sends the next beat.
    fn beat(&mut self) {
        let (mut listed, mut stamps) = (Listed::default(), Vec::new());
        if self.moment.is_some() {
            listed.left = self.sort_out();
            let is_due = |id: &&TenureId| !self.late.contains(id);
            let level = |id| self.members.get(id)?.level.as_ref();
            for group in self.unstamped.iter().filter(is_due).filter_map(level).take(LISTED_MAX) {
                listed.stamped.push(group.id());
                stamps.push(self.stamp(group));
            }
            self.marked.extend(&listed.stamped);
            listed.stamped.iter().for_each(|id| _ = self.unstamped.remove(id));
        } else {
            let view = self.shard.view();
            let guesses = self.unknown.iter().filter_map(|id| view.groups.get(id)).take(LISTED_MAX);
            listed.guesses = guesses.cloned().collect();
            stamps.extend(listed.guesses.iter().map(|it| self.stamp(it).exact()));
        }
        let request = PeerRequest::Beat(Beat {
            line: self.name,
            number: self.serial,
            receipt: self.receipt.clone(),
            moment: self.moment.as_ref().map(|it| it.0.clone()),
            stamps,
            leaves: listed.left.iter().map(|it| it.group).collect(),
        });
        self.listed = listed;
        let (link, log) = (self.link.clone(), self.shard.log.clone());
        self.beating = Some(self.spawn(|serial| async move {
            let way = (Route::Server, Lane::Live);
            let answer = link.hear(way, request.to_bytes(), CALL_LIMIT).await;
            let time = log.now();
            let is_current = answer.is_some() && log.confirm().await.is_ok();
            Event::Answered { serial, answer, time: is_current.then_some(time) }
        }));
    }

    /// Finds the members for which the moment does not hold, and returns all that must leave the line.
    fn sort_out(&mut self) -> Vec<TenureId> {
        let (view, ticked) = (self.shard.view(), self.ticked);
        let has_lead =
            |id| view.groups.get(id).is_some_and(|it| it.tenure.dating.lead_s(ticked) != 0);
        let (late, level) = self.late.iter().partition::<Vec<_>, _>(|id| has_lead(*id));
        self.unstamped.extend(level);
        self.late = late.into_iter().chain(&self.due).copied().collect();
        let leaving = self.late.iter().filter(|id| self.marked.contains(id)).chain(&self.gone);
        let leaving = Vec::from_iter(leaving.copied());
        if leaving.len() <= LISTED_MAX {
            return leaving;
        }
        self.begin_anew();
        Vec::new()
    }

    /// Takes a new name, under which the standby has no copy yet.
    fn begin_anew(&mut self) {
        self.name = self.authority.replica.host.random.below(u64::MAX);
        (self.receipt, self.marked, self.gone) = Default::default();
        self.unstamped = self.members.keys().copied().collect();
    }

    fn take_answer(&mut self, answer: Option<Heard>, time: Option<Time>) {
        let (listed, was_silent) = (std::mem::take(&mut self.listed), self.is_silent);
        self.is_silent = answer.is_none();
        let pause = match answer {
            Some(Heard::Peer(PeerFrame::Beaten { receipt, behind })) => {
                self.take_receipt(listed, receipt, BTreeSet::from_iter(behind), time)
            }
            answer => {
                self.unstamped
                    .extend(listed.stamped.iter().filter(|id| self.members.contains_key(id)));
                self.fail(answer)
            }
        };
        if was_silent && !self.is_silent {
            Vec::from_iter(self.busy.iter().copied()).into_iter().for_each(|id| self.consider(id));
        }
        self.beating = Some(self.spawn(|serial| async move {
            sleep(pause).await;
            Event::BeatDue { serial }
        }));
    }

    /// Returns the pause before the next beat.
    fn fail(&mut self, answer: Option<Heard>) -> Duration {
        let cause = match answer {
            None => "it does not answer; if that lasts, a group's owner can run `guildhall standby dismiss`".into(),
            Some(Heard::Peer(PeerFrame::Clocks(fault))) => HandoffOutcome::Clocks(fault).to_string(),
            Some(Heard::Client(Frame::Problem(Problem::Full))) => HandoffOutcome::NoRoom.to_string(),
            Some(Heard::Peer(PeerFrame::No)) => {
                self.begin_anew();
                // Each copy may have gone back too.
                let is_resting = |(id, it): (&TenureId, &Member)| it.turn.is_none().then_some(*id);
                self.unknown = self.members.iter().filter_map(is_resting).collect();
                "its data has gone back".into()
            }
            Some(_) => "it cannot answer now".to_owned(),
        };
        (self.moment, self.failures) = (None, self.failures + 1);
        if self.failures > 1 && self.failures.is_power_of_two() {
            tracing::warn!(standby = %self.standby.server, cause, "the standby is falling behind");
        }
        self.duty.failed(cause);
        let random = self.authority.replica.host.random.below(u64::MAX);
        CUT_PERIOD + backoff(self.failures, WAIT_LIMIT, random)
    }

    /// The same.
    fn take_receipt(
        &mut self,
        Listed { guesses, stamped, left }: Listed,
        receipt: Receipt,
        behind: BTreeSet<TenureId>,
        time: Option<Time>,
    ) -> Duration {
        self.receipt = receipt;
        for id in left {
            self.marked.remove(&id);
            self.gone.remove(&id);
        }
        for guess in guesses {
            let (id, now) = (guess.id(), guess.time(self.ticked));
            // No stamp covers these, which pass in minutes.
            let has_more = guess.tenure.refusals.has_live(now) || guess.waits(now).next().is_some();
            if self.unknown.remove(&id) {
                let is_level = !behind.contains(&id.next()) && !has_more;
                self.set_level(id, is_level.then_some(guess));
            }
        }
        let is_full = stamped.len() == LISTED_MAX;
        for id in stamped.into_iter().filter(|id| behind.contains(&id.next())) {
            self.set_level(id, None);
        }
        if self.moment.is_some() {
            self.failures = 0;
            self.duty.worked();
        }
        if is_full || !self.unknown.is_empty() {
            return Duration::ZERO;
        }
        self.moment = None;
        time.map_or(CUT_PERIOD, |time| {
            self.take_moment(time);
            PERIOD
        })
    }

    /// Notes what the standby has turned out to have.
    fn set_level(&mut self, id: TenureId, level: Option<Arc<Group>>) {
        let Some(member) = self.members.get_mut(&id) else { return };
        if level.is_none() {
            self.due.insert(id);
        }
        self.unstamped.insert(id);
        member.level = level;
        self.consider(id);
    }

    /// The line knows of all that was saved before `time`.
    fn take_moment(&mut self, time: Time) {
        let moment = Moment { time, earliest: self.receipt.times.clone() };
        (self.moment, self.ticked) = (Some((moment, self.serial)), time);
        let (view, log_time) = (self.shard.view(), self.shard.time());
        let has_spent = |id: &&TenureId| {
            view.groups.get(*id).is_some_and(|it| !it.spent_circles(&log_time).is_empty())
        };
        let forced = match std::mem::replace(&mut self.leaps, log_time.leaps.clone()) == self.leaps
        {
            true => self.sweepers.iter().filter(has_spent).chain(&self.late).copied().collect(),
            false => self.members.keys().copied().collect(),
        };
        self.force(forced);
        self.due = self.busy.clone();
        let later = self.rechecked.iter().flat_map(|last| self.members.range(*last..).skip(1));
        let turn = Vec::from_iter(later.chain(&self.members).take(RECHECKED).map(|it| *it.0));
        self.rechecked = turn.last().copied();
        self.unstamped.extend(turn);
    }
}
