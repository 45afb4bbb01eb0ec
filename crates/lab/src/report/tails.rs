//! How long tails kept their readers waiting.

use rustc_hash::FxHashMap;

use super::figures::Measured;
use super::samples::{Samples, latency};
use crate::check::timeline::NEVER;
use crate::plan::{DeliverySample, Plan, micros};
use crate::record::*;

/// By stream, the positions of the messages that have a receipt, in order.
pub(super) struct Messages(Vec<Vec<u64>>);

impl Messages {
    pub fn new(plan: &Plan, record: &Record) -> Self {
        let mut streams = vec![Vec::new(); plan.streams.len()];
        for write in record.answers.writes.iter().filter(|write| write.fact == Fact::Message) {
            streams[write.stream as usize].extend(write.receipt().map(|receipt| receipt.position));
        }
        streams.iter_mut().for_each(|positions| positions.sort_unstable());
        Self(streams)
    }

    /// The first position from `next` on that a tail in this mode may be said to wait for.
    fn awaited(&self, mode: Mode, stream: StreamNumber, next: u64) -> Option<u64> {
        let messages = &self.0[stream as usize];
        let message = messages.get(messages.partition_point(|position| *position < next));
        if mode == Mode::Full { Some(next) } else { message.copied() }
    }
}

/// For each timed delivery to tails in `modes`, in order: when its commit was acknowledged, and how
/// much later it came. What a stalled tail never delivered counts as coming when the reader left.
pub(super) fn lags(run: &Measured, timed: &[Delivery], modes: &[Mode]) -> Vec<(Micros, Micros)> {
    let (Measured { plan, record, .. }, sample) = (run, DeliverySample::new(run.plan));
    let left =
        record.delays.iter().filter(|one| one.last.is_none() && sample.has_reader(one.reader));
    let missed = left.filter_map(|&Delay { reader, stream, first: (next, at), .. }| {
        let mode = Some(plan.tail_mode(reader)).filter(|mode| modes.contains(mode))?;
        let next = run.messages.awaited(mode, stream, next)?;
        let end = run.saved[stream as usize].before(at - STALL)? + 1;
        let timed = sample.among((reader, mode), next..end);
        Some(timed.map(move |position| Delivery { reader, stream, position, at }))
    });
    let deliveries = Vec::from_iter(timed.iter().copied().chain(missed.flatten()));
    let mut answered =
        FxHashMap::from_iter(deliveries.iter().map(|one| ((one.stream, one.position), None)));
    for write in &record.answers.writes {
        let counts = write.fact == Fact::Message || modes != [Mode::Heads];
        if let Some(receipt) = write.receipt().filter(|_| counts) {
            answered.entry((write.stream, receipt.position)).and_modify(|first| {
                *first = Some(write.answered.min(first.unwrap_or(Micros::MAX)));
            });
        }
    }
    let mut lags = Vec::from_iter(deliveries.iter().filter_map(|delivery| {
        let Delivery { reader, stream, position, at } = *delivery;
        let is_excused = run.timeline.is_beyond_brief(Some(reader), plan.stream(stream).group, at);
        let answered = answered[&(stream, position)].filter(|_| !is_excused)?;
        Some((answered, run.timeline.waited(reader, plan.stream(stream).group, answered, at)))
    }));
    lags.sort_unstable();
    lags
}

/// A time in which a session's tail was not going.
struct Stall {
    reader: UserNumber,
    group: GroupNumber,
    /// When it first showed: a commit that it owed was saved, or the client set about reopening it.
    showed: Micros,
    /// When the tail last showed that it was going, if a fault can have stopped it since.
    quiet_since: Option<Micros>,
    ended: Micros,
    /// The reader left before it was over.
    is_cut_short: bool,
}

fn stalls<'a>(run: &'a Measured) -> impl Iterator<Item = Stall> + 'a {
    let reopened = run.record.visits.iter().filter_map(|visit| {
        let Purpose::Resume { quiet_since } = visit.purpose else { return None };
        let (reader, group, showed) = (visit.user, visit.group, visit.scheduled);
        let ended = showed + latency(visit);
        is_timed(run, visit).then_some(Stall {
            reader,
            group,
            showed,
            quiet_since,
            ended,
            is_cut_short: false,
        })
    });
    let delayed = run.record.delays.iter().filter_map(|delay| {
        let saved = &run.saved[delay.stream as usize];
        // A tail of heads may rightly take longer than a stall, so only reopening shows one.
        let mode = Some(run.plan.tail_mode(delay.reader)).filter(|mode| *mode != Mode::Heads)?;
        let batches = [delay.first].into_iter().chain(delay.last);
        let times = batches.filter_map(|(position, at)| {
            Some((saved.since(run.messages.awaited(mode, delay.stream, position)?)?, at))
        });
        let late = times.filter(|(saved, at)| at - saved >= STALL);
        let (showed, ended) = late.reduce(|first, last| (first.0, last.1))?;
        (!run.timeline.lapses(showed, ended)).then(|| Stall {
            reader: delay.reader,
            group: run.plan.stream(delay.stream).group,
            showed,
            quiet_since: Some(delay.quiet_since),
            ended,
            is_cut_short: delay.last.is_none(),
        })
    });
    let is_excused =
        |one: &Stall| run.timeline.is_beyond_brief(Some(one.reader), one.group, one.ended);
    reopened.chain(delayed).filter(move |stall| !is_excused(stall))
}

fn is_timed(run: &Measured, visit: &Visit) -> bool {
    matches!(visit.outcome, Outcome::Finished | Outcome::Unfinished)
        && run.plan.slowness(visit.user).is_none()
        && !run.timeline.lapses(visit.scheduled, visit.ended)
        && !run.timeline.is_beyond_brief(Some(visit.user), visit.group, visit.ended)
}

/// The time to a caught-up tail, for each member's return, and for each session and fault that
/// stalled it.
pub(super) fn reconnects(run: &Measured) -> Samples {
    let recover = micros(run.plan.scenario.recover_s());
    let mut longest = FxHashMap::default();
    for stall in stalls(run) {
        let Stall { reader, group, showed, quiet_since, ended, .. } = stall;
        let faults = run.record.faults.iter().filter(|fault| {
            let over = fault.ended.unwrap_or(fault.began) + recover;
            fault.began <= ended.min(showed + STALL)
                && (showed <= over || fault.ended.is_none() && quiet_since <= Some(fault.began))
                && run.timeline.needs(Some(reader), group, fault)
        });
        let Some(fault) = faults.max_by_key(|fault| fault.began) else { continue };
        let stood_since_fault = quiet_since.is_some_and(|since| since <= fault.began + STALL);
        let began = if stood_since_fault { fault.began } else { showed.max(fault.began) };
        let outages = run.timeline.outages(Some(reader), group);
        let ends = outages.filter(|(from, to)| *from <= ended && *to < NEVER).map(|(_, to)| to);
        let took = ended - ends.fold(began, Micros::max);
        if took > 0 || !stall.is_cut_short {
            let longest = longest.entry((reader, group, fault.block)).or_insert(0);
            *longest = took.max(*longest);
        }
    }
    let returns = run.record.visits.iter().filter(|visit| visit.purpose == Purpose::Reconnect);
    // A member can return only once a server that was lost and is needed is back.
    let returns = returns.filter(|visit| is_timed(run, visit)).map(|visit| {
        let ends = run.timeline.outages(Some(visit.user), visit.group).map(|outage| outage.1);
        let back = ends.filter(|end| *end <= visit.ended).fold(visit.scheduled, Micros::max);
        latency(visit) - (back - visit.scheduled)
    });
    returns.chain(longest.into_values()).collect()
}
