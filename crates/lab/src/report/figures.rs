//! The figures of a run. One that the run did not exercise is absent.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::samples::{Samples, best_rate_per_s, is_timed, joins, latency};
use super::tails::{self, Messages};
use super::{audience, authorities, switch};
use crate::check::timeline::{self, Timeline};
use crate::network::ReplicaId;
use crate::plan::{Micros, Plan, SECOND, micros};
use crate::record::{
    Buckets, Mode, Motive, Outcome, Purpose, ReadKind, Record, StartingStream, Usage, Visit,
};
use guildhall_judge::model::Knowledge;

/// Figures by their keys.
pub type Figures = BTreeMap<&'static str, f64>;

/// A run's record, with what is needed to classify its requests.
pub(super) struct Measured<'a> {
    pub plan: &'a Plan,
    pub starting: &'a [StartingStream],
    pub record: &'a Record,
    pub timeline: Timeline<'a>,
    /// All valid joins that were not given up.
    pub all_joins: Vec<&'a Visit>,
    /// The joins that the budgets apply to, in order of arrival.
    pub joins: Vec<&'a Visit>,
    /// Arrival and latency of the commits that the budgets apply to, in order of arrival.
    pub commits: Vec<(Micros, Micros)>,
    /// The same for deliveries, which arrive when their commit is acknowledged.
    pub tail_lags: Vec<(Micros, Micros)>,
    /// The same for heads that cover a message.
    pub heads_lags: Vec<(Micros, Micros)>,
    /// By stream.
    pub saved: Vec<Knowledge>,
    pub messages: Messages,
}

impl<'a> Measured<'a> {
    pub fn new(plan: &'a Plan, starting: &'a [StartingStream], record: &'a Record) -> Self {
        let timeline = Timeline::new(plan, record);
        let recover = micros(plan.scenario.recover_s());
        let is_budgeted = |join: &&Visit| {
            let mut outages = timeline.outages(Some(join.user), join.group);
            matches!(join.purpose, Purpose::Join { misled: false, .. })
                && plan.slowness(join.user).is_none()
                && !timeline.is_beyond_brief(Some(join.user), join.group, join.ended)
                && !outages
                    .any(|(from, to)| (from - SECOND..=to + recover).contains(&join.scheduled))
        };
        let all_joins = joins(plan, record);
        let mut joins = Vec::from_iter(all_joins.iter().copied().filter(is_budgeted));
        joins.sort_by_key(|join| join.scheduled);
        let mut commits = Vec::from_iter(record.answers.writes.iter().filter_map(|write| {
            let group = plan.stream(write.stream).group;
            let latency = match write.answer {
                crate::record::Answer::Saved(_) => {
                    timeline.waited(write.author, group, write.scheduled, write.answered)
                }
                crate::record::Answer::Unknown => timeline::NEVER,
                crate::record::Answer::Refused | crate::record::Answer::NotMember => return None,
            };
            let is_excused = timeline.is_beyond_brief(Some(write.author), group, write.answered);
            (is_timed(write) && !is_excused).then_some((write.scheduled, latency))
        }));
        commits.sort_unstable();
        let saved = record.answers.knowledge(plan.streams.len());
        let (tail_lags, heads_lags) = Default::default();
        let messages = Messages::new(plan, record);
        let mut run = Self {
            plan,
            starting,
            record,
            timeline,
            all_joins,
            joins,
            commits,
            tail_lags,
            heads_lags,
            saved,
            messages,
        };
        run.tail_lags = tails::lags(&run, &record.deliveries, &[Mode::Full, Mode::Messages]);
        run.heads_lags = tails::lags(&run, &record.covered, &[Mode::Heads]);
        run
    }

    pub fn figures(&self) -> Figures {
        let timeline = &self.timeline;
        let switch = switch::joins_in_switch(self);
        let calm_p99_ms = |timed: &[(Micros, Micros)]| {
            let calm = timed.iter().filter(|one| timeline.is_calm(one.0));
            Samples::from_iter(calm.map(|one| one.1)).p99_ms()
        };
        let per_join = |count: fn(&Visit) -> u32| {
            Samples::from_iter(self.joins_where(|_| true).map(|join| count(join).into())).mean()
        };
        let done = self.record.handoffs.iter().filter(|handoff| {
            (handoff.done || !self.plan.scenario.handoffs[handoff.block].may_fail)
                && !timeline.is_beyond_brief(None, handoff.group, handoff.ended)
        });
        let done =
            done.map(|one| if one.done { one.ended - one.requested } else { timeline::NEVER });
        let saved =
            self.record.answers.writes.iter().filter(|write| write.motive != Motive::Dropped);
        let saved =
            saved.filter(|write| write.motive != Motive::Control && write.receipt().is_some());
        let finished = self.all_joins.iter().filter(|join| join.outcome == Outcome::Finished);
        let rate = |counts: &Buckets| best_rate_per_s(counts, self.plan.duration());
        let [open_bytes, join_bytes, resume_bytes] = self.trunk_bytes();
        let figures = [
            ("join_p99_switch_ms", switch.p99_ms()),
            ("join_max_switch_ms", switch.max_ms()),
            ("joins_in_switch", Some(switch.len() as f64).filter(|count| *count > 0.0)),
            ("join_p99_calm_ms", self.join_p99_ms(|at| timeline.is_calm(at))),
            ("join_p99_disturbed_ms", self.join_p99_ms(|at| timeline.is_disturbed(at))),
            ("reconnect_p99_ms", tails::reconnects(self).p99_ms()),
            ("write_gap_ms", switch::write_gaps(self).max_ms()),
            ("commit_p99_ms", calm_p99_ms(&self.commits)),
            ("tail_lag_p99_ms", calm_p99_ms(&self.tail_lags)),
            ("heads_lag_p99_ms", calm_p99_ms(&self.heads_lags)),
            ("reader_bytes_per_s", audience::reader_bytes_per_s(self)),
            ("open_tails", audience::open_tails(self.record)),
            ("short_screens", audience::short_screens(self)),
            ("attempts_per_join", per_join(|join| join.attempts)),
            ("requests_per_join", per_join(|join| join.requests)),
            ("connections_per_join", per_join(|join| join.connections)),
            ("pager_slowdown", self.pager_slowdown()),
            ("pager_commits_per_s", self.pager_commits_per_s()),
            ("handoff_done_s", Samples::from_iter(done).max_ms().map(|ms| ms / 1e3)),
            (
                "rescue_join_s",
                crate::check::rescues::first_join(self.plan, self.record).map(|it| it as f64 / 1e6),
            ),
            ("recover_s", switch::recoveries(self).max_ms().map(|ms| ms / 1e3)),
            ("authority_segments_per_s", authorities::segments_per_s(self)),
            ("authority_connections", authorities::connections(self)),
            ("amplification", authorities::amplification(self)),
            ("trunk_bytes_per_open", open_bytes),
            ("trunk_bytes_per_join", join_bytes),
            ("trunk_bytes_per_resume", resume_bytes),
            ("joins_per_s", rate(&finished.map(|join| join.ended).collect())),
            ("commits_per_s", rate(&saved.map(|write| write.answered).collect())),
            ("deliveries_per_s", rate(&self.record.delivered)),
            ("offered_per_s", self.offered_per_s()),
            ("generator_lag_p99_ms", self.generator_lags().p99_ms()),
        ];
        let figures =
            figures.into_iter().chain(self.resources()).chain(super::overload::goodput(self));
        figures.filter_map(|(key, value)| Some((key, value?))).collect()
    }

    /// Budgeted joins outside any overload, chosen by their time of arrival.
    pub fn joins_where(&self, wanted: impl Fn(Micros) -> bool) -> impl Iterator<Item = &'a Visit> {
        let counts = move |at| wanted(at) && !self.timeline.lapses(at, at);
        self.joins.iter().copied().filter(move |join| counts(join.scheduled))
    }

    fn join_p99_ms(&self, wanted: impl Fn(Micros) -> bool) -> Option<f64> {
        Samples::from_iter(self.joins_where(wanted).map(latency)).p99_ms()
    }

    /// For all opens, for joins, and for resumes.
    fn trunk_bytes(&self) -> [Option<f64>; 3] {
        let [opens, bytes, joins, join_bytes] = self.record.trunk_opens;
        let resumes = (opens.saturating_sub(joins), bytes.saturating_sub(join_bytes));
        let mean = |(answers, bytes)| (answers > 0).then(|| bytes as f64 / answers as f64);
        [(opens, bytes), (joins, join_bytes), resumes].map(mean)
    }

    fn pager_slowdown(&self) -> Option<f64> {
        let blocks = &self.plan.scenario.pagers;
        let paged =
            |at| blocks.iter().any(|one| (micros(one.from_s)..=micros(one.to_s)).contains(&at));
        let p99_ms = |with| self.join_p99_ms(|at| paged(at) == with && self.timeline.is_calm(at));
        Some(p99_ms(true)? / p99_ms(false)?).filter(|ratio| !ratio.is_nan())
    }

    fn pager_commits_per_s(&self) -> Option<f64> {
        let blocks = &self.plan.scenario.pagers;
        let from = blocks.iter().map(|block| micros(block.from_s)).max()?;
        let to = blocks.iter().map(|block| micros(block.to_s)).min()?.min(self.plan.duration());
        let pages = self.record.answers.runs.iter().filter(|run| run.kind == ReadKind::Page);
        let pages = pages.filter(|page| (from..=to).contains(&page.ended));
        let slots = pages.map(|page| page.positions.end - page.positions.start).sum::<u64>();
        (from < to).then(|| slots as f64 * SECOND as f64 / (to - from) as f64)
    }

    /// The time at which each open-loop request was due, and at which it was made.
    fn departures(&self) -> impl Iterator<Item = (Micros, Micros)> {
        let writes =
            self.record.answers.writes.iter().filter(|write| write.motive == Motive::Traffic);
        let joins = self.all_joins.iter().map(|join| (join.scheduled, join.began));
        writes.map(|write| (write.scheduled, write.sent)).chain(joins)
    }

    fn generator_lags(&self) -> Samples {
        let counted = self.departures().filter(|(due, _)| !self.timeline.lapses(*due, *due));
        counted.map(|(due, made)| made - due).collect()
    }

    /// The rate of requests that the generator reached during load marked `beyond_brief`.
    fn offered_per_s(&self) -> Option<f64> {
        let rates =
            timeline::overloads(self.plan).filter(|(from, to)| from < to).map(|(from, to)| {
                let made = self.departures().filter(|(_, made)| (from..=to).contains(made)).count();
                made as f64 * SECOND as f64 / (to - from) as f64
            });
        rates.reduce(f64::max)
    }

    fn resources(&self) -> [(&'static str, Option<f64>); 7] {
        let (plan, record) = (self.plan, self.record);
        let joined = BTreeSet::from_iter(self.all_joins.iter().map(|join| join.group));
        let groups = 0..plan.groups.len() as u32;
        let governs = |server, group| self.timeline.governs(server, group, 0, timeline::NEVER);
        let for_joins = record
            .usage
            .iter()
            .filter(|used| joined.iter().any(|group| governs(used.server, *group)));
        let cpu = for_joins.map(|used| used.cpu).reduce(|sum, cpu| sum + cpu);
        let finished =
            self.all_joins.iter().filter(|join| join.outcome == Outcome::Finished).count();
        let cpu_per_join = cpu.filter(|_| finished > 0).map(|cpu| cpu as f64 / finished as f64);
        let authorities = record
            .usage
            .iter()
            .filter(|used| groups.clone().any(|group| governs(used.server, group)));
        let peak_rss = authorities.map(|used| used.peak_rss_bytes).max();
        let cpu_s = |is_named: bool| {
            let used = record.usage.iter();
            let used = used.filter(|used| plan.federation.servers[used.server].named == is_named);
            used.map(|used| used.cpu as f64 / SECOND as f64).reduce(|sum, cpu| sum + cpu)
        };
        let is_front =
            |it: &&Usage| ReplicaId { server: it.server, replica: it.replica }.front().is_some();
        let fronts = || record.usage.iter().filter(is_front);
        let mib = |bytes| bytes as f64 / f64::from(1 << 20);
        [
            (
                "fronts_cpu_s",
                fronts().map(|it| it.cpu as f64 / SECOND as f64).reduce(|sum, cpu| sum + cpu),
            ),
            ("front_peak_rss_mib", fronts().map(|it| it.peak_rss_bytes).max().map(mib)),
            ("authorities_cpu_s", cpu_s(true)),
            ("homes_cpu_s", cpu_s(false)),
            ("authority_cpu_us_per_join", cpu_per_join),
            ("authority_peak_rss_mib", peak_rss.map(mib)),
            ("disk_bytes_per_commit", self.disk_bytes_per_commit()),
        ]
    }

    /// On one replica of the server that holds the most commits at the end.
    fn disk_bytes_per_commit(&self) -> Option<f64> {
        let finals = self.record.answers.final_groups.iter();
        let holders =
            FxHashMap::from_iter(finals.filter_map(|one| Some((one.group, one.tenures.last()?.0))));
        let mut held = BTreeMap::<_, (u64, u64)>::new();
        let mut add = |stream, commits, message_bytes| {
            if let Some(server) = holders.get(&self.plan.stream(stream).group) {
                let sums = held.entry(*server).or_default();
                *sums = (sums.0 + commits, sums.1 + message_bytes);
            }
        };
        (0..)
            .zip(self.starting)
            .for_each(|(stream, one)| add(stream, one.length, one.message_bytes));
        self.record
            .answers
            .final_streams
            .iter()
            .for_each(|one| add(one.stream, one.slots.len() as u64, 0));
        let saved = self.record.answers.writes.iter().filter(|write| write.receipt().is_some());
        let saved = saved.filter(|write| write.motive != Motive::Dropped);
        saved.for_each(|write| add(write.stream, 0, write.message_bytes.into()));
        let (server, (commits, message_bytes)) = held.into_iter().max_by_key(|held| held.1)?;
        let replicas = self.record.usage.iter().filter(|used| used.server == server);
        let disk_bytes = replicas.map(|used| used.disk_bytes).max()?;
        Some(disk_bytes.saturating_sub(message_bytes) as f64 / commits.max(1) as f64)
    }
}
