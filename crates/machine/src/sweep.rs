//! Erases empty circles and those that have lain dormant too long, and frees what idle streams no longer need.
//!
//! Nothing can enter an empty circle: its invites died with their makers. It is kept until every
//! deadline in it has passed, so that a retry still gets its first receipt, its creation cannot land
//! a second time, and the last member's tail gets their removal.
//!
//! A standby erases only what it has itself seen spent. So until it confirms that, or is dismissed, the
//! commits that show it are kept. An empty circle's messages, name and topic go on time all the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::limits::{DEADLINE_S_MAX, DORMANT_S, MISSING_RANGES_MAX};
use guildhall_protocol::{
    Content, Head, Index, Numbering, Salt, Statement, StreamId, Time, Verdict,
};

use super::format::Rule;
use super::{Changes, Command, Group, LogTime, Outcome, Phase, Roll, TenureId, View};
use crate::history::Stream;

/// One command erases circles until they and their rows number this many.
const ROWS_MAX: u64 = 512;

/// Whether `circle` is empty, and may have messages that have not expired.
fn has_abandoned_messages(circle: &Stream) -> bool {
    circle.state().roster.is_empty()
        && circle.tip().messages() > 0
        && circle.expired() + 1 < circle.size()
}

/// The slots that hold an empty circle's present and former names and topics, in order.
fn abandoned_names(circle: &Stream) -> BTreeSet<u64> {
    let state = circle.state();
    let present = state.settings.namings.iter().flatten().map(|naming| naming.position);
    let all = present.chain(state.names.former.keys().copied());
    all.take(if state.roster.is_empty() { MISSING_RANGES_MAX } else { 0 }).collect()
}

impl Group {
    /// Whether its founding is unfinished. With no commit it has no member and no link, so only its
    /// founder can know of it. A sweep erases it, and its charter can then found another.
    pub fn is_only_chartered(&self) -> bool {
        self.streams.is_empty() && self.tenure.chain.records().len() == 1 && self.may_sweep()
    }

    /// By the dates alone, as a command is applied. Its proposer must also ask what is [due](crate::due).
    pub(crate) fn may_erase(&self, circle: &Stream, now: Time) -> bool {
        let state = circle.state();
        let emptied = state.settings.closed.map_or(circle.tip().time(), |closing| closing.time);
        let has_waited = |seconds| emptied.saturating_add(seconds) < now;
        circle.is_deserted() && has_waited(DEADLINE_S_MAX)
            || has_waited(DORMANT_S) && self.is_dormant(circle)
    }

    /// A handoff's target may hold a circle already, and both sides must end with the same ones.
    fn may_sweep(&self) -> bool {
        matches!(self.tenure.phase, Phase::Serving)
    }

    /// Whether `head`, from `statement`, is of a circle that can have been erased by `now`. Only a
    /// receipt says when its commit was made, and so that its circle must still be here. It must be
    /// this tenure's commit, since an earlier one's seal follows the closing of a circle.
    pub fn may_have_erased(&self, head: &Head, statement: &Statement, now: Time) -> bool {
        let is_recent = |verdict: &Verdict| {
            matches!(verdict, Verdict::Committed(header)
                if (header.stream, header.tenure) == (head.stream, self.id().number)
                    && now <= header.time.saturating_add(DEADLINE_S_MAX))
        };
        head.stream != self.id().group.stream()
            && !head.stream.is_channel()
            && !self.streams.contains_key(&head.stream)
            && !statement.verdicts.iter().any(is_recent)
    }

    /// Whether any circle will be spent, unless its member comes back.
    pub fn has_deserted_circles(&self) -> bool {
        self.circles.deserted().next().is_some()
    }

    /// The circles whose time is up, as one list for each command.
    pub fn spent_circles(&self, time: &LogTime) -> Vec<Vec<StreamId>> {
        self.spent_circles_where(time, |_| true)
    }

    /// The commands for what can be done about those without a word from the standby.
    pub fn sweeps(&self, time: &LogTime, salt: Salt) -> Vec<Command> {
        let (tenure, has_standby) = (self.id(), self.tenure.standby().is_some());
        let lists = self.spent_circles_where(time, |it| {
            !has_standby || has_abandoned_messages(it) || !abandoned_names(it).is_empty()
        });
        let command = |circles| match has_standby {
            true => Command::ExpireCircles { tenure, circles, salt },
            false => Command::Sweep { tenure, circles },
        };
        lists.into_iter().map(command).collect()
    }

    fn spent_circles_where(
        &self,
        time: &LogTime,
        holds: impl Fn(&Stream) -> bool,
    ) -> Vec<Vec<StreamId>> {
        let (mut lists, mut rows, now) = (Vec::<Vec<_>>::new(), ROWS_MAX, self.time(time.now));
        for id in self.circles.deserted().take_while(|_| self.may_sweep()) {
            let circle = &self.streams[id];
            if self.may_erase(circle, now) && !self.awaits_member(circle, time) && holds(circle) {
                if rows >= ROWS_MAX {
                    rows = 0;
                    lists.push(Vec::new());
                }
                rows += 1 + circle.state().invites.len() + circle.state().bans.len();
                lists.last_mut().expect("one was pushed").push(*id);
            }
        }
        lists
    }

    /// The same, of the streams in use whose memory a sweep and its checkpoint would free. The
    /// group-wide one stands for the refusals too.
    pub fn lapsed_streams(&self, now: Time) -> Vec<Vec<StreamId>> {
        let now = self.time(now);
        let has_lapsed = |stream: &Stream| {
            self.may_sweep()
                && !stream.is_deserted()
                && !self.may_erase(stream, now)
                && (stream.holds_more_than_needed(now)
                    || stream.tip().is_group_wide() && self.tenure.refusals.has_expired(now))
        };
        let streams = self.streams.iter().filter(|(_, stream)| has_lapsed(stream));
        let streams = Vec::from_iter(streams.map(|(id, _)| *id));
        streams.chunks(ROWS_MAX as usize).map(Vec::from).collect()
    }
}

impl View {
    pub(super) fn expire_circles(
        &mut self,
        id: TenureId,
        circles: &[StreamId],
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let mut sequencer = self.sequencer(id, salt, changes).filter(|it| it.group.may_sweep())?;
        for name in circles {
            let group = &sequencer.group;
            let spent = group.streams.get(name).filter(|it| group.may_erase(it, sequencer.time));
            let Some(circle) = spent.cloned() else { continue };
            let chain = group.tenure.chain.clone();
            let numbering = Numbering::new(&circle.state().settings, chain.current());
            let positions =
                abandoned_names(&circle).into_iter().map(|at| numbering.position(Index(at)));
            let ranges = Vec::from_iter(positions.map(|at| at..at + 1));
            if !ranges.is_empty() && sequencer.rules.has(Rule::AbandonedNamesGo) {
                sequencer.author(*name, Content::Missing { ranges }, None).ok()?;
            }
            if has_abandoned_messages(&sequencer.group.streams[name]) {
                sequencer.jump(*name);
                let before = sequencer.group.streams[name].next_position(&chain)?;
                sequencer.author(*name, Content::Expire { before, retention_s: 0 }, None).ok()?;
            }
        }
        Some(Outcome::Done)
    }

    pub(super) fn sweep_by_roll(
        &mut self,
        id: TenureId,
        circles: &[StreamId],
        roll: Roll,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let group = self.group_mut(id).filter(|group| group.may_sweep())?;
        let kept = &mut Arc::make_mut(&mut group.tenure).ancestry.roll;
        kept.as_ref().is_none_or(|kept| kept.date <= roll.date).then_some(())?;
        *kept = Some(Arc::new(roll));
        self.sweep(id, circles, true, changes)
    }

    pub(super) fn sweep(
        &mut self,
        id: TenureId,
        circles: &[StreamId],
        is_confirmed: bool,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        // No earlier format swept a group that had no stream.
        if self.groups.get(&id)?.is_only_chartered() {
            self.erase(id, changes);
            self.directory.remove(id.group);
            return Some(Outcome::Done);
        }
        let now = self.groups.get(&id).filter(|group| group.may_sweep())?.time(self.time);
        let is_counted = self.rules().has(Rule::Ancestry);
        let group = self.group_mut(id)?;
        let awaits_standby = !is_confirmed && group.tenure.standby().is_some();
        let mut erased = Vec::new();
        for name in circles {
            if !awaits_standby
                && group.streams.get(name).is_some_and(|circle| group.may_erase(circle, now))
                && let Some(circle) = group.streams.remove(name)
            {
                group.circles.remove(*name, circle.state());
                erased.push(*name);
                if is_counted {
                    Arc::make_mut(&mut group.tenure).ancestry.erased += circle.size();
                }
            } else if let Some(stream) = group.streams.get_mut(name) {
                Arc::make_mut(stream).forget_retries(now);
            }
        }
        // No outcome depends on these, so an earlier format's log replays as it ran.
        if group.tenure.refusals.has_expired(now) {
            Arc::make_mut(&mut group.tenure).refusals.forget_before(now);
        }
        erased.into_iter().for_each(|circle| self.note_erasure(circle));
        self.erasures += 1;
        Some(Outcome::Done)
    }
}
