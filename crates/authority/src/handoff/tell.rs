//! A tenure calls each home whose card it holds, until that home has filed its chain. So a group
//! can be found through any of them once its former server is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use guildhall_flow::{CALL_LIMIT, Quotas, backoff};
use guildhall_host::{Lane, Route, Task};
use guildhall_link::Link;
use guildhall_machine::{Command, HomeStep, TenureId};
use guildhall_protocol::{Frame, Hint, Problem, Request};
use guildhall_replica::Shard;
use guildhall_replica::peer::Heard;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::{Authority, LocalTenure};

/// Homes that one log calls at once, and groups that one home is told of at once.
const HOMES_AT_ONCE: usize = 64;
const GROUPS_AT_ONCE: usize = 16;
/// Of those homes, one group's. It may have any number that never answer.
const GROUPS_HOMES_AT_ONCE: usize = 48;
/// The operator is told of a home that has failed this often in a row.
const UNREACHED_FAILURES: u32 = 2;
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

async fn lead(authority: Arc<Authority>, shard: Shard) {
    let (stir, mut stirred) = mpsc::unbounded_channel();
    *shard.state.untold.lock() = Some(stir);
    let mut tenures = Vec::from_iter(shard.view().groups.keys().copied());
    let places = Quotas::new(HOMES_AT_ONCE, GROUPS_HOMES_AT_ONCE);
    // One queue and one backoff for each home, however many groups owe it a call. Each queue has
    // one round in `rounds`.
    let mut queues: BTreeMap<Hint, BTreeSet<TenureId>> = BTreeMap::new();
    let mut rounds = FuturesUnordered::new();
    let round = async |hint: Hint, tenures: Vec<TenureId>, failures: u32| {
        if failures > 0 {
            sleep(backoff(failures, BACKOFF_MAX, authority.replica.host.random.below(u64::MAX)))
                .await;
        }
        let _place = places.take(tenures[0], 1).await;
        let link = Link::new(
            &hint,
            authority.replica.host.net.clone(),
            authority.replica.host.random.clone(),
        );
        let calls = tenures.iter().map(|id| tell(authority.tenure(*id), &hint, &link));
        let results = tenures.iter().zip(join_all(calls).await);
        let done = Vec::from_iter(results.filter_map(|(id, done)| done.map(|()| *id)));
        let failures = if done.len() == tenures.len() { 0 } else { failures.saturating_add(1) };
        (hint, done, failures)
    };
    loop {
        tenures.sort_unstable();
        tenures.dedup();
        let groups = tenures.drain(..).filter_map(|id| shard.view().groups.get(&id).cloned());
        for group in groups.filter(|group| group.tenure.governs()) {
            for home in group.homes.cards().filter(|home| !home.is_told) {
                let hint = &home.card.value.hint;
                if !queues.contains_key(hint) {
                    rounds.push(round(hint.clone(), vec![group.id()], 0));
                }
                queues.entry(hint.clone()).or_default().insert(group.id());
            }
        }
        let (hint, done, failures) = tokio::select! {
            biased;
            1.. = stirred.recv_many(&mut tenures, usize::MAX) => continue,
            Some(ended) = rounds.next() => ended,
            else => return,
        };
        let mut queue = queues.remove(&hint).unwrap_or_default();
        // A home can lose its card and get it back during a round.
        for id in done.into_iter().filter(|id| !is_owed(&authority.tenure(*id), &hint)) {
            queue.remove(&id);
        }
        if queue.is_empty() || failures < UNREACHED_FAILURES {
            shard.state.unreached_homes.lock().remove(&hint);
        } else if shard.state.unreached_homes.lock().insert(hint.clone()) {
            tracing::warn!(server = %hint.server, addresses = ?hint.addresses, "cannot tell a home of a handoff");
        }
        if !queue.is_empty() {
            // A home that fails is probed with one group, and not always the same.
            let count = if failures > 0 { 1 } else { GROUPS_AT_ONCE };
            let next = queue.iter().skip(failures as usize % queue.len()).take(count);
            rounds.push(round(hint.clone(), next.copied().collect(), failures));
            queues.insert(hint, queue);
        }
    }
}

fn is_owed(local: &LocalTenure, hint: &Hint) -> bool {
    local.glance().is_some_and(|cut| {
        let home = cut.group.homes.card(&hint.server);
        cut.group.tenure.governs()
            && home.is_some_and(|home| !home.is_told && home.card.value.hint == *hint)
    })
}

/// `None` if the call must be made again. It goes by the clients' route, on which the network
/// refuses private addresses as it does for any hint. The calls begin at the switch, when joins are
/// waiting, so their handshakes go to the threads that give way.
async fn tell(local: LocalTenure, hint: &Hint, link: &Link) -> Option<()> {
    let (authority, group) = (&local.authority, local.id.group);
    if !is_owed(&local, hint) {
        return Some(());
    }
    let told = local.glance()?.group.tenure.chain.clone();
    let chain = told.part(0, Some(authority.replica.card()));
    let request = Request::Witness { group, chain, statement: None }.to_bytes();
    let call = link.errand(Route::Client, Lane::History, request);
    let (frame, _) = timeout(CALL_LIMIT, call).await.ok()?.ok()?;
    authority.replica.versions.check_answer(hint.server, &frame).ok()?;
    let has_chain = match Heard::from_prefixed(&frame)? {
        Heard::Client(Frame::Done) => true,
        Heard::Client(Frame::Problem(Problem::UnknownGroup)) => false,
        _ => return None,
    };
    // The owner may have changed during the call.
    (local.glance()?.group.tenure.chain.last() == told.last()).then_some(())?;
    let step = HomeStep::Called { hint: hint.clone(), has_chain };
    local.shard().propose(&Command::Homes { tenure: local.id, step }).await.ok().map(drop)
}
