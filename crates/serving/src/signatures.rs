//! Checks the signatures of many requests together, which is two to three times cheaper.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{FairQueue, Flow};
use guildhall_protocol::{Claim, GroupId};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// A batch stops growing at this size: about 2 ms of work, and little is gained beyond it.
pub const BATCH_CLAIMS: usize = 128;

struct Job {
    claims: Vec<Claim>,
    results: oneshot::Sender<Vec<bool>>,
}

/// Groups take turns, so that a storm in one does not hold up the others.
#[derive(Default)]
struct Queue {
    jobs: FairQueue<GroupId, Job>,
    claims: usize,
    /// How long the last checks took, with their waits.
    lag: Duration,
}

impl Queue {
    fn push(&mut self, group: GroupId, job: Job) {
        self.claims += job.claims.len();
        self.jobs.push(&Flow::of(group), job.claims.len() as u32, job);
    }

    fn take_batch(&mut self) -> Vec<Job> {
        let (mut batch, mut claims) = (Vec::new(), 0);
        while claims < BATCH_CLAIMS
            && let Some((_, job)) = self.jobs.pop()
        {
            self.claims -= job.claims.len();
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
        let ((results, checked), came) = (oneshot::channel(), Instant::now());
        let needs_worker = {
            let mut queue = queue.lock();
            let was_empty = queue.jobs.is_empty();
            queue.push(group, Job { claims, results });
            was_empty || queue.claims >= BATCH_CLAIMS
        };
        if needs_worker {
            arrived.notify_one();
        }
        match checked.await {
            Ok(results) => {
                let lag = &mut queue.lock().lag;
                *lag = (*lag * 15 + came.elapsed()) / 16;
                results
            }
            // The workers stop only with the server.
            Err(_) => std::future::pending().await,
        }
    }

    /// How long a check has lately taken, which shows how busy the processors are.
    pub fn lag(&self) -> Duration {
        self.0.0.lock().lag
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
                    (queue.take_batch(), !queue.jobs.is_empty())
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
