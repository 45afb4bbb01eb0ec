//! Requests that many calls need at once, and that one makes for all.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::parallel::spawn;

/// Lets calls do a job one at a time, so that each can see whether it is still needed.
#[derive(Default)]
pub(crate) struct Turns {
    turn: Mutex<()>,
    /// If the last job met an outage: when it began, and its error.
    failure: watch::Sender<Option<(Instant, Error)>>,
}

impl Turns {
    /// Waiting behind jobs that succeed is no failure. Behind those that fail, a call gives up
    /// after `limit`, or once one has had its whole try since the call was made.
    ///
    /// It has a task of its own, so a caller that is not being polled holds up nobody.
    pub async fn take<T: Send + 'static>(
        self: &Arc<Self>,
        limit: Duration,
        job: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let turns = self.clone();
        spawn(async move { turns.wait_and_run(limit, job).await }).await
    }

    /// What `found` gives at the end of anyone's job. All who wait so go on together.
    pub async fn after_any<T>(&self, found: impl Fn() -> Option<T>) -> T {
        let mut ends = self.failure.subscribe();
        loop {
            ends.changed().await.expect("the sender is borrowed");
            if let Some(found) = found() {
                return found;
            }
        }
    }

    async fn wait_and_run<T>(
        &self,
        limit: Duration,
        job: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (called, mut failures) = (Instant::now(), self.failure.subscribe());
        let overdue = async {
            sleep(limit).await;
            loop {
                failures.changed().await.expect("the sender is borrowed");
                if let Some((_, error)) = failures.borrow().clone() {
                    return error;
                }
            }
        };
        let own = async {
            let earlier = self.failure.subscribe();
            let _turn = self.turn.lock().await;
            let failure =
                earlier.borrow().clone().filter(|_| earlier.has_changed().unwrap_or(false));
            if let Some((_, error)) = failure.filter(|(began, _)| *began >= called) {
                return Err(error);
            }
            let (began, outcome) = (Instant::now(), job.await);
            let error = outcome.as_ref().err().filter(|error| error.is_passing());
            self.failure.send_replace(error.map(|error| (began, error.clone())));
            outcome
        };
        tokio::select! {
            biased;
            outcome = own => outcome,
            error = overdue => Err(error),
        }
    }
}
