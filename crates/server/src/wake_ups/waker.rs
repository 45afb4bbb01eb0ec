//! While this replica leads the first log: one task for each sleeping device.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select_all;
use guildhall_flow::{UPKEEP_PERIOD, backoff};
use guildhall_host::Task;
use guildhall_machine::{AddedRows, Command, SleepStep, Sleeper};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::check_key;
use super::watch::Watcher;
use crate::{PushService, Pushed};

/// A device that has had no news for so long is forgotten.
const SLEEP_S_MAX: u32 = 30 * 86_400;
/// A push that fails is tried again for about an hour.
const TRIES_MAX: u32 = 24;
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// From the end of one push to the next for the same endpoint.
const GAP: Duration = Duration::from_secs(1);
/// The longest wait that a service can ask for in its place.
const THROTTLE_MAX: Duration = Duration::from_secs(3600);

const SLEEPING: &str = "guildhall_sleeping_devices";

type Turn = tokio::sync::Mutex<()>;

struct Waker {
    watcher: Watcher,
    service: Arc<dyn PushService>,
    /// By endpoint, since any number of users can name one.
    turns: Mutex<BTreeMap<String, Weak<Turn>>>,
}

pub(super) async fn run(watcher: Watcher, service: Arc<dyn PushService>) {
    let mut leads = watcher.replica.shards[0].log.leads();
    let waker = Arc::new(Waker { watcher, service, turns: Mutex::default() });
    while leads.wait_for(|leads| *leads).await.is_ok() {
        tokio::select! {
            biased;
            _ = leads.wait_for(|leads| !*leads) => metrics::gauge!(SLEEPING).set(0.0),
            () = waker.follow_rows() => return,
        }
    }
}

impl Waker {
    async fn follow_rows(self: &Arc<Self>) {
        let first = &self.watcher.replica.shards[0];
        // An older view has devices that were woken since.
        first.until_confirmed().await;
        let (mut views, mut old, mut tasks) =
            (first.state.views(), AddedRows::new(), BTreeMap::<_, (u64, _)>::new());
        loop {
            let new = views.borrow_and_update().added.clone();
            for (device, sleeper) in Sleeper::changes(&old, &new) {
                match sleeper {
                    // Its own task has stored how far it has come.
                    Some(it) if tasks.get(&device).is_some_and(|(id, _)| *id == it.id) => None,
                    Some(it) => tasks.insert(device, (it.id, Task::spawn(self.clone().serve(it)))),
                    None => tasks.remove(&device),
                };
            }
            metrics::gauge!(SLEEPING).set(tasks.len() as f64);
            old = new;
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    async fn serve(self: Arc<Self>, sleeper: Sleeper) {
        let first = &self.watcher.replica.shards[0];
        let age_s = first.log.now().saturating_sub(sleeper.since);
        let watch = |it| Box::pin(self.watcher.until_news(&sleeper, it));
        let left = Duration::from_secs(SLEEP_S_MAX.saturating_sub(age_s).into());
        if timeout(left, select_all((0..sleeper.watches.len()).map(watch))).await.map(drop).is_ok()
        {
            self.wake(&sleeper).await;
        }
        let Sleeper { user, endpoint, id, .. } = sleeper;
        let end = Command::Sleep(SleepStep::End { user, endpoint, id });
        while first.propose(&end).await.is_err() {
            sleep(UPKEEP_PERIOD).await;
        }
    }

    async fn wake(self: &Arc<Self>, Sleeper { user, key_number, endpoint, .. }: &Sleeper) {
        let replica = &self.watcher.replica;
        for tries in 1..=TRIES_MAX {
            let (view, home) = (replica.shards[0].view(), replica.config.key.public());
            if check_key(&view, (*user, *key_number), home).is_err() {
                return;
            }
            drop(view);
            if matches!(self.push(endpoint).await, Pushed::Taken | Pushed::Gone | Pushed::Refused) {
                return;
            }
            sleep(backoff(tries, PAUSE_MAX, replica.host.random.below(u64::MAX))).await;
        }
    }

    /// A push keeps its turn even if the device asks again meanwhile, which ends this call.
    async fn push(self: &Arc<Self>, endpoint: &str) -> Pushed {
        let turn = {
            let mut turns = self.turns.lock();
            let turn = turns.get(endpoint).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(endpoint.into(), Arc::downgrade(&turn));
            turn
        };
        let (turn, waker, endpoint) = (turn.lock_owned().await, self.clone(), endpoint.to_owned());
        let (tell, told) = tokio::sync::oneshot::channel();
        self.watcher.replica.spawn(async move {
            let pushed = waker.service.push(&endpoint).await;
            pushed.counter().increment(1);
            let _ = tell.send(pushed);
            let asked = if let Pushed::Throttled(wait) = pushed { wait } else { GAP };
            sleep(asked.clamp(GAP, THROTTLE_MAX)).await;
            let mut turns = waker.turns.lock();
            drop(turn);
            if turns.get(&endpoint).is_some_and(|it| it.strong_count() == 0) {
                turns.remove(&endpoint);
            }
        });
        told.await.unwrap_or(Pushed::Failed)
    }
}
