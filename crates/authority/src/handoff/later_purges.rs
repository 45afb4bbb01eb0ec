//! A stopped copy that stays loses the texts that its successor purges.
//!
//! It takes the successor's word, which could have it erased whole. But it does so only for commits that
//! both have. Of circles the successor speaks only across a loss, and names only what the asker holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use guildhall_machine::history::Reader;
use guildhall_machine::{Command, FORETOLD_MAX, Foretold, Group, Halt, Known, TenureId};
use guildhall_protocol::{
    Chain, ChainPart, Contest, Hash, Head, Order, Positions, PublicKey, Signed, StreamId, Tagged,
    Time,
};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};

use crate::LocalTenure;
use crate::debts::authority_of;
use crate::peers::Peer;
use crate::witnesses::has_governed;

/// Streams in one question.
const HEADS_MAX: usize = 256;
/// Commits of a public stream that one answer searches. Past that it is `No`, and the asker takes a shorter
/// period. No circle counts, or the refusal would measure it.
const SEARCHED_MAX: u64 = 1 << 17;
const PERIOD_S_MAX: Time = 1 << 20;

type Ranges = Vec<Option<Vec<Positions>>>;

/// The successor's answers to one question, as in [`PeerFrame::Purged`].
#[derive(Default)]
struct Purged {
    time: Time,
    ranges: Ranges,
    names: BTreeSet<(StreamId, u64)>,
    lacking: Vec<(StreamId, Vec<Positions>)>,
}

/// What a stopped copy has in common with one later tenure, and how far it has followed that one's purges.
pub struct Common {
    /// The record that began that tenure.
    pub record: Hash,
    /// The last commit of each stream that both have.
    heads: Vec<Head>,
    since: Time,
    period_s: Time,
}

impl Common {
    /// Halves its way to the last common commit, in all streams at once. `None` if an answer fails.
    pub async fn find(local: &LocalTenure, known: &Known) -> Option<Self> {
        let copy = local.glance()?.group;
        let mut open = BTreeMap::from_iter(copy.streams.iter().map(|(id, it)| (*id, 0..it.size())));
        let (mut found, mut is_first) = (BTreeMap::new(), true);
        while !open.is_empty() {
            // Most streams have nothing of their own.
            let guess =
                |it: &Positions| if is_first { it.end - 1 } else { it.start.midpoint(it.end - 1) };
            let probes =
                local.heads_at(open.iter().map(|(id, it)| (*id, guess(it))).collect()).await?;
            let heads = Vec::from_iter(probes.iter().map(|(head, _)| *head));
            let answers = ask(local, known, &heads, 0..=0).await?.ok()?.ranges;
            for ((head, time), answer) in probes.into_iter().zip(answers) {
                let range = open.get_mut(&head.stream)?;
                if answer.is_some() {
                    range.start = head.position + 1;
                    found.insert(head.stream, (head, time));
                } else {
                    range.end = head.position;
                }
            }
            open.retain(|_, range| !range.is_empty());
            is_first = false;
        }
        // No commit is dated before the group-wide head of its time.
        let since = found.get(&local.id.group.stream()).map_or(0, |(_, time)| *time);
        let heads = found.into_values().map(|(head, _)| head).collect();
        Some(Self { record: known.chain.current().record, heads, since, period_s: PERIOD_S_MAX })
    }

    /// Whether the two have any commit of `stream` in common.
    pub fn has(&self, stream: &StreamId) -> bool {
        self.heads.binary_search_by_key(stream, |it| it.stream).is_ok()
    }

    /// The streams in which `copy` has commits of its own. In a former standby's only those count that a member
    /// has made, and no circle that is spent.
    pub async fn with_commits(
        &self,
        local: &LocalTenure,
        copy: Arc<Group>,
    ) -> Option<Vec<StreamId>> {
        let sizes = BTreeMap::from_iter(self.heads.iter().map(|it| (it.stream, it.position + 1)));
        let read = move |archive: &_, reach| {
            let mut streams = Vec::new();
            for (id, stream) in &copy.streams {
                let size = sizes.get(id).copied().unwrap_or(0);
                let last = match copy.tenure.is_former_standbys() {
                    true if size == 0 && stream.is_deserted() => continue,
                    true => Reader::new(stream, archive, reach).last_members_commit()?,
                    false => stream.size() - 1,
                };
                streams.extend((last >= size).then_some(*id));
            }
            Ok(streams)
        };
        local.shard().state.read_at_leisure(read).await.ok()
    }

    /// Those in which it has a message that its successor lacks, although that has the commit.
    pub async fn with_texts(&self, local: &LocalTenure, known: &Known) -> Option<Vec<StreamId>> {
        let lacking = ask(local, known, &self.heads, 0..=0).await?.ok()?.lacking;
        let copy = local.glance()?.group;
        let read = move |archive: &_, reach| {
            let mut streams = Vec::new();
            for (id, ranges) in &lacking {
                if let Some(stream) = copy.streams.get(id)
                    && Reader::new(stream, archive, reach).has_message_in(ranges)?
                {
                    streams.push(*id);
                }
            }
            Ok(streams)
        };
        local.shard().state.read_at_leisure(read).await.ok()
    }

    /// Withholds what has been purged since the last call.
    pub async fn follow_purges(&mut self, local: &LocalTenure, known: &Known) -> Option<()> {
        loop {
            let until = self.since.saturating_add(self.period_s);
            let answer = ask(local, known, &self.heads, self.since..=until).await;
            let Some(Ok(Purged { time, ranges, names, .. })) = answer else {
                // With no answer too, since the search of busy circles may have taken too long.
                self.period_s = Some(self.period_s / 2).filter(|it| *it > 0)?;
                answer.map(drop)?;
                continue;
            };
            let copy = local.glance()?.group;
            let rows = news(&copy, &self.heads, ranges, &names);
            let is_held = |(stream, slot): &(StreamId, u64)| {
                let head = self.heads.binary_search_by_key(stream, |it| it.stream);
                head.is_ok_and(|at| *slot <= self.heads[at].position)
                    && copy.streams.get(stream).is_some_and(|it| it.holds_name_at(*slot))
            };
            let names = Vec::from_iter(names.into_iter().filter(is_held));
            drop(copy);
            for rows in rows.chunks(FORETOLD_MAX) {
                let withhold = Command::Withhold { tenure: local.id, rows: rows.to_vec() };
                local.shard().propose(&withhold).await.ok()?;
            }
            for names in names.chunks(FORETOLD_MAX) {
                let strip = Command::StripNames { tenure: local.id, slots: names.to_vec() };
                local.shard().propose(&strip).await.ok()?;
            }
            (self.since, self.period_s) = (until.min(time), PERIOD_S_MAX.min(2 * self.period_s));
            if until >= time {
                return Some(());
            }
        }
    }
}

/// What `copy` has still to withhold, by the `answers` on `heads`, which have taken `names`.
fn news(
    copy: &Group,
    heads: &[Head],
    answers: Ranges,
    names: &BTreeSet<(StreamId, u64)>,
) -> Vec<Foretold> {
    let mut rows = Vec::new();
    for (&Head { stream, position, .. }, ranges) in heads.iter().zip(answers) {
        let Some(held) = copy.streams.get(&stream) else { continue };
        // A circle that the successor had, and now lacks, has been erased.
        let erased = held.tip().is_circle().then_some(0..position + 1);
        for range in ranges.unwrap_or_else(|| Vec::from_iter(erased)) {
            let positions = range.start..range.end.min(position + 1);
            // A longer range passes over a text in use. A loss that listed the one slot left of it would not.
            let takes_text =
                positions.start + 1 == positions.end && held.state().uses_text_at(positions.start);
            if takes_text && !names.contains(&(stream, positions.start)) {
                continue;
            }
            let row = Foretold { stream, purge: held.size(), positions };
            rows.extend(held.news_in_purge(&row).map(|_| row));
        }
    }
    rows
}

/// Asks the last tenure of `known`. `Err` if it says no.
async fn ask(
    local: &LocalTenure,
    known: &Known,
    heads: &[Head],
    period: RangeInclusive<Time>,
) -> Option<Result<Purged, ()>> {
    let link = Peer::new(local.replica(), &authority_of(local.replica(), known)?);
    let mut all = None::<Purged>;
    let copy = local.glance()?.group.tenure.clone();
    let own = &copy.chain;
    let order = || match copy.halt() {
        Some(Halt::FormerTarget(order)) => Some(order.clone()),
        _ => None,
    };
    for heads in heads.chunks(HEADS_MAX) {
        let (tenure, period) = (TenureId::current(&known.chain), period.clone());
        let branch = own.fork(&known.chain).map(|fork| own.part(fork as u32, None));
        let request =
            PeerRequest::PurgedIn { tenure, heads: heads.to_vec(), period, branch, order: order() };
        match local.authority.call_peer(&link, request).await? {
            Heard::Peer(PeerFrame::Purged { time, ranges, names, lacking })
                if ranges.len() == heads.len() =>
            {
                let all = all.get_or_insert(Purged { time, ..Purged::default() });
                all.ranges.extend(ranges);
                all.names.extend(names);
                all.lacking.extend(lacking);
            }
            Heard::Peer(PeerFrame::No) => return Some(Err(())),
            _ => return None,
        }
    }
    all.map(Ok)
}

/// What a server shows to prove that it has held the group: as in [`PeerRequest::PurgedIn`].
pub type Credentials = (Option<ChainPart>, Option<Box<Signed<Order>>>);

/// Whether `server` has been given the group, on `chain` or on a branch which that has beaten.
fn has_held(chain: &Chain, (branch, order): Credentials, server: PublicKey) -> bool {
    let beaten = branch.and_then(|it| chain.rival(&it));
    let beaten = beaten.filter(|it| chain.contest(it) == Contest::Loses);
    let was_ordered = |order: Box<Signed<Order>>| {
        let records = beaten.as_ref().unwrap_or(chain).records();
        let last = records.iter().position(|it| it.digest() == order.value.previous)?;
        let then = Chain::restore(chain.group(), &records[..=last]).ok()?;
        Some(order.value == then.order(server) && order.claim(then.provisions().owner_key).holds())
    };
    beaten.as_ref().is_some_and(|it| it.has_had_standby(server) || has_governed(it, server))
        || order.and_then(was_ordered) == Some(true)
}

impl LocalTenure {
    /// The commit at each of `places`, with its date.
    async fn heads_at(&self, places: Vec<(StreamId, u64)>) -> Option<Vec<(Head, Time)>> {
        let copy = self.glance()?.group;
        let read = move |archive: &_, reach| {
            let mut heads = Vec::new();
            for (stream, position) in places {
                let Some(held) = copy.streams.get(&stream) else { return Ok(None) };
                let header = Reader::new(held, archive, reach).header(position)?;
                heads.push((Head { stream, position, id: header.id() }, header.time));
            }
            Ok(Some(heads))
        };
        self.shard().state.read_at_leisure(read).await.ok()?
    }

    /// The successor's end.
    pub(crate) async fn purged_in(
        &self,
        (caller, credentials): (PublicKey, Credentials),
        heads: Vec<Head>,
        period: RangeInclusive<Time>,
    ) -> Answer<PeerFrame> {
        if heads.len() > HEADS_MAX || !heads.is_sorted_by(|a, b| a.stream < b.stream) {
            return Err(bad_request("too many heads, or their streams do not ascend"));
        }
        let _ticket = self.replica().admission.admit(vec![Load::Errands])?;
        let cut = self.current().await?;
        let (group, time) = (cut.group.clone(), cut.time);
        let (chain, keepers) = (&group.tenure.chain, &group.tenure.ancestry.keepers);
        let own = chain.tenures().iter().rev().skip(1).filter(|it| it.server == caller);
        let first_loss = own.map(|it| it.loss).min();
        if first_loss.is_none()
            && !chain.has_had_standby(caller)
            && keepers.iter().all(|it| it.hint.server != caller || it.is_abandoned())
        {
            let chain = chain.clone();
            let has_held = move || has_held(&chain, credentials, caller);
            if !self.replica().host.threads.read(has_held).await {
                return Ok(PeerFrame::No);
            }
        }
        let has_loss = chain.current().loss > first_loss.unwrap_or(0);
        let read = move |archive: &_, reach| {
            let (mut ranges, mut names) = (vec![None; heads.len()], Vec::new());
            let mut lacking = Vec::new();
            for (head, answer) in heads.iter().zip(&mut ranges) {
                let stream = group.streams.get(&head.stream);
                let Some(stream) = stream.filter(|it| has_loss || !it.tip().is_circle()) else {
                    continue;
                };
                let reader = Reader::new(stream, archive, reach);
                if !reader.has(head)? {
                    continue;
                }
                let mut lacks = reader.lacking()?;
                lacks.retain_mut(|it| {
                    it.end = it.end.min(head.position + 1);
                    it.start < it.end
                });
                lacking.extend((!lacks.is_empty()).then_some((head.stream, lacks)));
                let commits = match stream.purged_since(head.position) {
                    true => reader.dated_in(head.position + 1, &period)?,
                    false => 0..0,
                };
                if !stream.tip().is_circle() && commits.end - commits.start > SEARCHED_MAX {
                    return Ok(PeerFrame::No);
                }
                let purged = answer.insert(reader.purged_by(commits, head.position + 1)?);
                let stripped = reader.stripped_in(purged, SEARCHED_MAX)?;
                names.extend(stripped.into_iter().map(|it| (head.stream, it)));
            }
            Ok(PeerFrame::Purged { time, ranges, names, lacking })
        };
        Ok(self.shard().state.read_at_leisure(read).await?)
    }
}
