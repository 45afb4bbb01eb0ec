//! A tenure calls each home whose card it holds, until that home has filed its chain. So a group
//! can be found through any of them once its former server is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use guildhall_flow::{Quotas, backoff};
use guildhall_host::Task;
use guildhall_link::Link;
use guildhall_machine::{Command, HomeStep, TenureId};
use guildhall_protocol::Hint;
use guildhall_replica::Shard;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::showing::Shown;
use crate::{Authority, LocalTenure};

/// Homes that one log calls at once, and groups that one home is told of at once.
const HOMES_AT_ONCE: usize = 64;
const GROUPS_AT_ONCE: usize = 16;
/// Of those homes, one group's. It may have any number that never answer.
const GROUPS_HOMES_AT_ONCE: usize = 48;
/// The operator is told of a home that has failed this often in a row.
const UNREACHED_FAILURES: u32 = 2;
/// No request waits for these calls, so the backoff leaves out its quickest steps.
const STEPS_SKIPPED: u32 = 4;
/// The longest wait between two calls to a home that does not answer.
const BACKOFF_MAX: Duration = Duration::from_secs(300);

/// Runs on the log's leader. What is owed is in the log, so a new leader starts again from there.
pub async fn tell_homes(authority: Arc<Authority>, shard: Shard) {
    let mut leads = shard.log.leads();
    loop {
        let is_leading = *leads.borrow_and_update();
        shard.state.unreached_homes.lock().clear();
        let _task = is_leading.then(|| Task::spawn(lead(authority.clone(), shard.clone())));
        if leads.changed().await.is_err() {
            return;
        }
    }
}

/// A home has one queue and one backoff, however many groups owe it a call. The groups that it has
/// refused have another, so that they hold up no others.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    hint: Hint,
    is_refused: bool,
}

impl Line {
    fn both(hint: &Hint) -> [Self; 2] {
        [false, true].map(|is_refused| Self { hint: hint.clone(), is_refused })
    }
}

#[derive(Default)]
struct Queue {
    tenures: BTreeSet<TenureId>,
    /// The last that was called. They take turns.
    last: Option<TenureId>,
    /// Rounds in a row that have settled nothing.
    failures: u32,
}

impl Queue {
    fn next_turns(&mut self, count: usize) -> Vec<TenureId> {
        let later = self.tenures.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        let turns = later.chain(&self.tenures).take(count.min(self.tenures.len()));
        let turns = Vec::from_iter(turns.copied());
        self.last = turns.last().copied();
        turns
    }
}

async fn lead(authority: Arc<Authority>, shard: Shard) {
    let (stir, mut stirred) = mpsc::unbounded_channel();
    *shard.state.untold.lock() = Some(stir);
    let mut tenures = Vec::from_iter(shard.view().groups.keys().copied());
    let (host, places) =
        (&authority.replica.host, Quotas::new(HOMES_AT_ONCE, GROUPS_HOMES_AT_ONCE));
    // Each queue has one round in `rounds`, or is `due` for one.
    let (mut queues, mut due) = (BTreeMap::<Line, Queue>::new(), Vec::new());
    let mut rounds = FuturesUnordered::new();
    let round = async |line: Line, tenures: Vec<TenureId>, failures: u32| {
        if failures > 0 {
            let step = failures.saturating_add(STEPS_SKIPPED);
            sleep(backoff(step, BACKOFF_MAX, host.random.below(u64::MAX))).await;
        }
        let _place = places.take(tenures[0], 1).await;
        let link = Link::new(&line.hint, host.net.clone(), host.random.clone());
        let calls = tenures.iter().map(|id| tell(authority.tenure(*id), &line.hint, &link));
        let answers = join_all(calls).await;
        (line, tenures, answers)
    };
    loop {
        tenures.sort_unstable();
        tenures.dedup();
        let groups = tenures.drain(..).filter_map(|id| shard.view().groups.get(&id).cloned());
        for group in groups.filter(|group| group.tenure.governs()) {
            for home in group.homes.cards().filter(|home| !home.is_told) {
                let [line, refused] = Line::both(home.hint());
                if queues.get(&refused).is_none_or(|it| !it.tenures.contains(&group.id())) {
                    enqueue((&mut queues, &mut due), line, group.id());
                }
            }
        }
        for line in due.drain(..) {
            let queue = queues.entry(line.clone()).or_default();
            // A home that does not answer is probed with one group.
            let count = if queue.failures > 0 && !line.is_refused { 1 } else { GROUPS_AT_ONCE };
            rounds.push(round(line, queue.next_turns(count), queue.failures));
        }
        let (line, called, answers) = tokio::select! {
            biased;
            1.. = stirred.recv_many(&mut tenures, usize::MAX) => continue,
            Some(ended) = rounds.next() => ended,
            else => return,
        };
        let (hint, mut queue) = (line.hint.clone(), queues.remove(&line).unwrap_or_default());
        queue.failures = queue.failures.saturating_add(1);
        for (id, answer) in called.into_iter().zip(answers) {
            // A home can lose its card and get it back during a round.
            let is_owed = is_owed(&authority.tenure(id), &hint);
            if is_owed && answer.is_some_and(|it| it != Shown::Filed) && !line.is_refused {
                enqueue((&mut queues, &mut due), Line { is_refused: true, ..line.clone() }, id);
            } else if is_owed {
                continue;
            }
            queue.tenures.remove(&id);
            queue.failures = 0;
        }
        if !queue.tenures.is_empty() {
            due.push(line.clone());
            queues.insert(line, queue);
        }
        report(&shard, &queues, hint);
    }
}

fn enqueue((queues, due): (&mut BTreeMap<Line, Queue>, &mut Vec<Line>), line: Line, id: TenureId) {
    if !queues.contains_key(&line) {
        due.push(line.clone());
    }
    queues.entry(line).or_default().tenures.insert(id);
}

/// Lists `hint` for the operator while it fails, unless its home has answered at other addresses.
fn report(shard: &Shard, queues: &BTreeMap<Line, Queue>, hint: Hint) {
    let (view, lines) = (shard.view(), Line::both(&hint));
    let queues = lines.iter().filter_map(|line| queues.get(line));
    let failing = queues.filter(|it| it.failures >= UNREACHED_FAILURES).flat_map(|it| &it.tenures);
    if failing.filter_map(|id| view.groups.get(id)).all(|it| it.homes.is_told(&hint.server)) {
        shard.state.unreached_homes.lock().remove(&hint);
    } else if shard.state.unreached_homes.lock().insert(hint.clone()) {
        tracing::warn!(server = %hint.server, addresses = ?hint.addresses, "cannot tell a home of a handoff");
    }
}

fn is_owed(local: &LocalTenure, hint: &Hint) -> bool {
    local.glance().is_some_and(|cut| {
        cut.group.tenure.governs() && cut.group.homes.card_at(hint).is_some_and(|it| !it.is_told)
    })
}

/// `None` if the call was not made, or has settled nothing.
async fn tell(local: LocalTenure, hint: &Hint, link: &Link) -> Option<Shown> {
    let told = local.glance().filter(|_| is_owed(&local, hint))?.group.tenure.chain.clone();
    let shown = local.show_chain(&told, link).await?;
    // The owner may have changed during the call.
    if shown == Shown::Filed && local.glance()?.group.tenure.chain.last() == told.last() {
        let step = HomeStep::Called { hint: hint.clone(), has_chain: true };
        local.shard().propose(&Command::Homes { tenure: local.id, step }).await.ok()?;
    }
    Some(shown)
}
