//! When each stream with a retention setting is next looked at. It follows the changes between
//! views, so a stream that is neither written nor due costs nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;

use guildhall_host::{Duties, Duty};
use guildhall_machine::history::{Reach, ReadError, Reader, Stream};
use guildhall_machine::{Command, Group, LogTime, Outcome, TenureId, View, diff};
use guildhall_protocol::{StreamId, Time};
use imbl::OrdMap;

use super::search::{Oldest, first_message, last_before};
use crate::shard_state::ShardState;

/// A message may stay a tenth longer than the setting, up to this, so that purges come in batches.
const GRACE_S_MAX: u32 = 60;
/// Streams in one round. Their commands are committed together.
const ROUND_STREAMS: usize = 512;

type Id = (TenureId, StreamId);

#[derive(Default)]
pub struct Schedule {
    view: Arc<View>,
    watches: BTreeMap<Id, Watch>,
    timers: BTreeSet<(Time, Id)>,
    /// The streams that are due, by group, in the order in which they fell due.
    due: BTreeMap<TenureId, VecDeque<StreamId>>,
    /// The keys of `due`. Groups take turns, one stream each, so none waits for another's backlog.
    turns: VecDeque<TenureId>,
}

#[derive(Default)]
struct Watch {
    oldest: Oldest,
    /// Its entry in `timers`.
    timer: Option<Time>,
    is_due: bool,
    /// From a search or a purge that failed, until nothing is due or a purge works.
    failing: Option<Duty>,
}

impl Watch {
    fn fail(&mut self, duties: &Duties, (tenure, stream): Id, cause: impl Display) {
        let name = format!("purge expired messages of group {}, stream {stream:.12}", tenure.group);
        self.failing.get_or_insert_with(|| duties.take_on(name)).failed(cause);
    }
}

fn grace_s(retention_s: u32) -> u32 {
    (retention_s / 10).min(GRACE_S_MAX)
}

impl Schedule {
    pub fn has_backlog(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn has_work(&self, view: &View, now: Time) -> bool {
        self.has_backlog()
            || !view.groups.ptr_eq(&self.view.groups)
            || self.timers.first().is_some_and(|(at, _)| *at <= now)
    }

    /// Takes in what has changed, and what has fallen due by `now`.
    pub fn follow(&mut self, view: Arc<View>, now: Time) {
        let (before, none) = (std::mem::replace(&mut self.view, view.clone()), OrdMap::new());
        for (tenure, old, new) in diff(&before.groups, &view.groups) {
            let is_open = |group: &&Arc<Group>| group.tenure.takes_writes();
            let [old, new] =
                [old, new].map(|group| group.filter(is_open).map_or(&none, |it| &it.streams));
            for (name, _, stream) in diff(old, new) {
                self.plan((*tenure, *name), stream.map(|stream| &**stream), now);
            }
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.set_timer(id, None);
            if !std::mem::replace(&mut self.watches.entry(id).or_default().is_due, true) {
                let streams = self.due.entry(id.0).or_default();
                self.turns.extend(streams.is_empty().then_some(id.0));
                streams.push_back(id.1);
            }
        }
    }

    /// Sets the stream's timer, to `earliest` or later, by what is known of its oldest message.
    fn plan(&mut self, id: Id, stream: Option<&Stream>, earliest: Time) {
        let retention = stream.and_then(|it| Some((it, it.state().settings.retention_s?)));
        let Some((stream, retention_s)) = retention else {
            self.set_timer(id, None);
            self.watches.remove(&id);
            return;
        };
        let oldest = &mut self.watches.entry(id).or_default().oldest;
        if oldest.position < stream.expired() {
            *oldest = Oldest { position: stream.expired(), time: None };
        }
        // Timers go by the log's time. The lead only shrinks, so none is late.
        let lead_s = self.view.groups[&id.0].tenure.dating.lead_s(earliest);
        let overdue = |time: Time| {
            let overdue = time.saturating_add(retention_s).saturating_add(grace_s(retention_s));
            overdue.saturating_add_signed(-lead_s)
        };
        let at = oldest.time.map_or(earliest, overdue).max(earliest);
        let at = (oldest.position < stream.size()).then_some(at);
        self.set_timer(id, at);
    }

    fn set_timer(&mut self, id: Id, at: Option<Time>) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        if let Some(old) = std::mem::replace(&mut watch.timer, at) {
            self.timers.remove(&(old, id));
        }
        self.timers.extend(at.map(|at| (at, id)));
    }

    fn next_due(&mut self) -> Option<Id> {
        let tenure = self.turns.pop_front()?;
        let streams = self.due.get_mut(&tenure)?;
        let name = streams.pop_front()?;
        match streams.is_empty() {
            true => drop(self.due.remove(&tenure)),
            false => self.turns.push_back(tenure),
        }
        Some((tenure, name))
    }

    /// Looks at some of the streams that are due, and returns their purges. Blocks.
    pub fn round(&mut self, state: &ShardState, time: &LogTime) -> Vec<Command> {
        let (view, now, mut commands) = (self.view.clone(), time.now, Vec::new());
        let ids = Vec::from_iter(std::iter::from_fn(|| self.next_due()).take(ROUND_STREAMS));
        for id in ids {
            let Some(watch) = self.watches.get_mut(&id) else { continue };
            watch.is_due = false;
            let group = &view.groups[&id.0];
            let (stream, cutoff) = (&group.streams[&id.1], |age_s| group.last_due(age_s, time));
            let looked = look(state, id, stream, &mut watch.oldest, cutoff);
            let goes_on = looked.is_ok() && watch.oldest.time.is_none();
            match looked {
                Ok(Some(command)) => commands.push(command),
                Ok(None) => watch.failing = None,
                Err(error) => watch.fail(&state.duties, id, error),
            }
            self.plan(id, Some(stream), now.saturating_add((!goes_on).into()));
        }
        self.follow(view, now);
        commands
    }

    /// Takes the log's answer to one of a round's commands.
    pub fn note(&mut self, duties: &Duties, command: &Command, outcome: &Outcome) {
        let &Command::Expire { tenure, stream, .. } = command else { return };
        let Some(watch) = self.watches.get_mut(&(tenure, stream)) else { return };
        match outcome {
            Outcome::Done => watch.failing = None,
            Outcome::Refused(refusal) => watch.fail(duties, (tenure, stream), refusal),
            _ => watch.fail(duties, (tenure, stream), "the log does not take the purge"),
        }
    }
}

/// Moves `oldest` on, and returns the purge that is due, if one is.
fn look(
    state: &ShardState,
    (tenure, name): Id,
    stream: &Stream,
    oldest: &mut Oldest,
    cutoff: impl Fn(u32) -> Option<Time>,
) -> Result<Option<Command>, ReadError> {
    let reader = Reader::new(stream, &state.archive, Reach::Bulk);
    *oldest = first_message(&reader, oldest.position..stream.size())?;
    let is_overdue = |retention_s: u32| {
        // A cutoff stands still while it is among misdated commits, so the grace is part of the age.
        let overdue = cutoff(retention_s.saturating_add(grace_s(retention_s)))?;
        cutoff(retention_s)
            .filter(|cutoff| oldest.time.is_some_and(|it| it <= overdue.min(*cutoff)))
    };
    let Some(cutoff) = stream.state().settings.retention_s.and_then(is_overdue) else {
        return Ok(None);
    };
    let (last, cited) = last_before(&reader, oldest.position..stream.size(), cutoff)?;
    let salt = state.salt();
    Ok(Some(Command::Expire { tenure, stream: name, before: last + 1, cited, salt }))
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Content, Setting};

    use super::*;
    use crate::costs::rig::*;

    const RETENTION_S: u32 = 100;

    fn round(rig: &Rig, schedule: &mut Schedule) -> Vec<Command> {
        schedule.follow(rig.view(), rig.now);
        schedule.round(&rig.state, &LogTime::certain(rig.now))
    }

    #[test]
    fn a_group_waits_one_round_for_any_backlog_and_idle_streams_cost_nothing() {
        const CIRCLES: u32 = 30_000;
        let (mut rig, mut schedule) = (Rig::new(), Schedule::default());
        let begin = [Content::Set(Setting::RetentionS(Some(RETENTION_S))), message(1)];
        rig.admit(1..31);
        for author in (0..CIRCLES).map(|number| user(1 + number % 30)) {
            let circle = rig.circle(author);
            rig.write(circle, begin.clone().map(|content| (author, content)));
        }
        // The other group falls due last.
        rig.now += 1;
        rig.found();
        let (other, stream) = (rig.id, rig.group_wide());
        rig.write(stream, begin.map(|content| (owner(), content)));
        while round(&rig, &mut schedule).is_empty() && schedule.has_backlog() {}

        rig.now += RETENTION_S;
        assert!(!schedule.has_work(&rig.view(), rig.now));
        rig.write(stream, [(owner(), message(1))]);
        let cost = rig.measure("a round", |rig| assert!(round(rig, &mut schedule).is_empty()));
        assert!(cost.work < 8192);

        rig.now += grace_s(RETENTION_S);
        let first = round(&rig, &mut schedule);
        assert!(
            first.iter().any(|it| matches!(it, Command::Expire { tenure, .. } if *tenure == other))
        );
        let mut count = first.len();
        while schedule.has_backlog() {
            count += round(&rig, &mut schedule).len();
        }
        assert_eq!(count, CIRCLES as usize + 1);
    }
}
