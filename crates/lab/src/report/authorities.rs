//! The load on authorities: segments, connections and amplification.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::figures::Measured;
use super::samples::RATE_WINDOW;
use crate::check::timeline::NEVER;
use crate::plan::SECOND;
use crate::record::*;

fn named_sockets<'a>(run: &Measured<'a>) -> impl Iterator<Item = &'a SocketSample> {
    run.record.sockets.iter().filter(|SocketSample { server, at, .. }| {
        run.plan.federation.servers[*server].named
            && !run.timeline.is_struck_beyond_brief(*server, *at)
    })
}

pub(super) fn connections(run: &Measured) -> Option<f64> {
    named_sockets(run).map(|sample| sample.connections).max().map(f64::from)
}

/// The busiest replica's, over ten seconds in which all of its server's were up. A shorter run
/// counts as a whole.
pub(super) fn segments_per_s(run: &Measured) -> Option<f64> {
    let mut replicas = BTreeMap::<_, Vec<&SocketSample>>::new();
    for sample in named_sockets(run) {
        replicas.entry((sample.server, sample.replica)).or_default().push(sample);
    }
    let width = RATE_WINDOW.min(run.plan.duration() - SECOND);
    let is_whole = |server, from, to| {
        run.record.faults.iter().all(|fault| {
            let is_up = run.plan.scenario.faults[fault.block].kind.only_slows();
            let is_apart = to < fault.began || fault.recovered.unwrap_or(NEVER) < from;
            fault.server != server || is_up || is_apart
        })
    };
    let mut rates = Vec::new();
    for ((server, _), mut samples) in replicas {
        samples.sort_by_key(|sample| sample.at);
        for (index, first) in samples.iter().enumerate() {
            let later = &samples[index + 1..];
            let Some(window) = later.get(..=later.partition_point(|one| one.at < first.at + width))
            else {
                break;
            };
            let (from, to) = (first.at, window[window.len() - 1].at);
            let segments: u64 = window.iter().map(|sample| sample.traffic.segments).sum();
            let rate = segments as f64 * SECOND as f64 / (to - from).max(1) as f64;
            rates.extend(is_whole(server, from, to).then_some(rate));
        }
    }
    rates.into_iter().reduce(f64::max)
}

/// The worst of each disturbed period's two ratios: of the whole federation, and of the servers that
/// were struck or took part in a handoff, which the others' traffic would hide.
pub(super) fn amplification(run: &Measured) -> Option<f64> {
    let record = run.record;
    let ratios = run.timeline.disturbed().iter().flat_map(|period| {
        let struck = record.faults.iter().filter(|fault| period.contains(&fault.began));
        let moved = record.handoffs.iter().filter(|handoff| period.contains(&handoff.requested));
        let involved = moved.flat_map(|handoff| [handoff.from, handoff.to]);
        let involved = BTreeSet::from_iter(involved.chain(struck.map(|fault| fault.server)));
        let all = BTreeSet::from_iter(0..run.plan.federation.servers.len());
        [ratio(run, period, &all), ratio(run, period, &involved)]
    });
    ratios.flatten().reduce(f64::max)
}

/// Requests that reached `servers`, over those that users made of the groups that they governed.
fn ratio(
    run: &Measured,
    period: &RangeInclusive<Micros>,
    servers: &BTreeSet<ServerNumber>,
) -> Option<f64> {
    let (plan, record) = (run.plan, run.record);
    let reached = record.requests.iter().filter(|one| servers.contains(&one.server));
    let reached = reached.filter(|one| !run.timeline.is_struck_beyond_brief(one.server, one.at));
    let reached: u64 = reached.filter(|one| period.contains(&one.at)).map(|one| one.count).sum();
    let is_governed = |group| {
        let governs =
            |server: &_| run.timeline.governs(*server, group, *period.start(), *period.end());
        servers.iter().any(governs)
    };
    let is_governed = Vec::from_iter((0..plan.groups.len() as GroupNumber).map(is_governed));
    // A tail that a client reopens by itself is no request of its user's.
    let visits = record.visits.iter().filter(|one| !matches!(one.purpose, Purpose::Resume { .. }));
    let writes = record.answers.writes.iter().map(|write| (write.stream, write.sent));
    let pages = record.answers.runs.iter().filter(|run| run.kind == ReadKind::Page);
    let made = writes.chain(pages.map(|page| (page.stream, page.began)));
    let made = made.map(|(stream, at)| (plan.stream(stream).group, at));
    let made = made.chain(visits.map(|visit| (visit.group, visit.began)));
    let made =
        made.filter(|(group, at)| is_governed[*group as usize] && period.contains(at)).count();
    (reached > 0 && made > 0).then(|| reached as f64 / made as f64)
}
