//! Checks the signatures of many requests together, which is two to three times cheaper.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use guildhall_protocol::{Claim, GroupId};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// A batch stops growing at this size: about 2 ms of work, and little is gained beyond it.
pub const BATCH_CLAIMS: usize = 128;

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
}

impl Queue {
    fn push(&mut self, group: GroupId, job: Job) {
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
                // Requests that are ready to run add their claims first, so batches grow with the load.
                tokio::task::yield_now().await;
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
