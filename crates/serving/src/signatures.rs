//! Checks the signatures of many requests together, which is two to three times cheaper.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::{Claim, GroupId};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// A batch stops growing at this size: about 2 ms of work, and little is gained beyond it.
pub const BATCH_CLAIMS: usize = 128;

/// With this many requests in a window, batches are formed only once in each [`BEAT`]. Their
/// entries then reach the log together, and share its messages, its fsyncs and one new view.
const BUSY_JOBS: u32 = 12;
const BUSY_WINDOW: Duration = Duration::from_millis(20);
const BEAT: Duration = Duration::from_millis(3);

struct Job {
    claims: Vec<Claim>,
    results: oneshot::Sender<Vec<bool>>,
}

/// Groups take turns, so that a storm in one does not hold up the others.
#[derive(Default)]
struct Queue {
    jobs: BTreeMap<GroupId, VecDeque<Job>>,
    turns: VecDeque<GroupId>,
    claims: usize,
    /// When the present window began, and the requests in it and in the one before.
    window: Option<(Instant, u32, u32)>,
    last_batch: Option<Instant>,
}

impl Queue {
    fn push(&mut self, group: GroupId, job: Job) {
        let now = Instant::now();
        self.window = Some(match self.window {
            Some((began, count, before)) if now - began < BUSY_WINDOW => (began, count + 1, before),
            Some((began, count, _)) if now - began < 2 * BUSY_WINDOW => (now, 1, count),
            _ => (now, 1, 0),
        });
        self.claims += job.claims.len();
        let jobs = self.jobs.entry(group).or_default();
        if jobs.is_empty() {
            self.turns.push_back(group);
        }
        jobs.push_back(job);
    }

    fn pop(&mut self) -> Option<Job> {
        let group = self.turns.pop_front()?;
        let jobs = self.jobs.get_mut(&group)?;
        let job = jobs.pop_front().inspect(|job| self.claims -= job.claims.len());
        match jobs.is_empty() {
            true => drop(self.jobs.remove(&group)),
            false => self.turns.push_back(group),
        }
        job
    }

    /// When to form the next batch, unless that is at once.
    fn due(&self) -> Option<Instant> {
        let is_busy = self.window?.2 >= BUSY_JOBS && self.claims < BATCH_CLAIMS;
        Some(self.last_batch? + BEAT).filter(|due| is_busy && *due > Instant::now())
    }

    fn take_batch(&mut self) -> Vec<Job> {
        let (mut batch, mut claims) = (Vec::new(), 0);
        while claims < BATCH_CLAIMS
            && let Some(job) = self.pop()
        {
            if !job.results.is_closed() {
                claims += job.claims.len();
                batch.push(job);
            }
        }
        if !batch.is_empty() {
            self.last_batch = Some(Instant::now());
        }
        batch
    }
}

/// Its queue is bounded by admission.
#[derive(Clone, Default)]
pub struct Signatures(Arc<(Mutex<Queue>, Notify)>);

impl Signatures {
    /// Whether each of `claims` holds.
    pub async fn check(&self, group: GroupId, claims: Vec<Claim>) -> Vec<bool> {
        let (queue, arrived) = &*self.0;
        let (results, checked) = oneshot::channel();
        let needs_worker = {
            let mut queue = queue.lock();
            let was_empty = queue.turns.is_empty();
            queue.push(group, Job { claims, results });
            was_empty || queue.claims >= BATCH_CLAIMS
        };
        if needs_worker {
            arrived.notify_one();
        }
        match checked.await {
            Ok(results) => results,
            // The workers stop only with the server.
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn holds(&self, group: GroupId, claim: Claim) -> bool {
        self.check(group, vec![claim]).await[0]
    }

    pub async fn all_hold(&self, group: GroupId, claims: Vec<Claim>) -> bool {
        !self.check(group, claims).await.contains(&false)
    }

    /// Run one for each core.
    pub fn worker(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.0.clone();
        async move {
            let (queue, arrived) = &*shared;
            loop {
                arrived.notified().await;
                let due = queue.lock().due();
                match due {
                    Some(due) => tokio::time::sleep_until(due).await,
                    // Requests that are ready to run add their claims first.
                    None => tokio::task::yield_now().await,
                }
                let (batch, more) = {
                    let mut queue = queue.lock();
                    (queue.take_batch(), !queue.turns.is_empty())
                };
                if more {
                    arrived.notify_one();
                }
                check_batch(batch);
            }
        }
    }
}

fn check_batch(batch: Vec<Job>) {
    let claims: Vec<Claim> = batch.iter().flat_map(|job| job.claims.iter().copied()).collect();
    let all = Claim::all_hold(&claims);
    for Job { claims, results } in batch {
        let good = all || Claim::all_hold(&claims);
        let _ = results.send(claims.iter().map(|claim| good || claim.holds()).collect());
    }
}
