//! One log with the groups that go through it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_flow::TIMEOUT_MIN;
use guildhall_host::FailingDuty;
use guildhall_log::{Log, Phase, Status, Unavailable};
use guildhall_machine::{Command, LogTime, Misdated, Outcome, View, Write};
use guildhall_protocol::Content;
use tokio::time::sleep;

use crate::driver::Machine;
use crate::shard_state::ShardState;

#[derive(Clone)]
pub struct Shard {
    pub state: Arc<ShardState>,
    pub log: Log<Machine>,
}

impl Shard {
    pub fn view(&self) -> Arc<View> {
        self.state.view()
    }

    /// A view that holds everything committed before the call.
    pub async fn confirmed_view(&self) -> Result<Arc<View>, Unavailable> {
        self.log.confirm().await?;
        Ok(self.view())
    }

    /// Waits, however long it takes, until this replica could answer a read.
    pub async fn until_confirmed(&self) {
        while self.log.confirm().await.is_err() {
            sleep(TIMEOUT_MIN).await;
        }
        self.state.running_since.get_or_init(|| self.log.now());
    }

    /// The log's status, in which a replica that is still applying entries is catching up.
    pub fn status(&self) -> Status {
        let mut status = self.log.status();
        if status.available && !self.state.keeps_up.load(Ordering::Relaxed) {
            status.available = false;
            if status.phase == Phase::Ready {
                status.phase = Phase::CatchingUp;
            }
        }
        status
    }

    pub fn failing_duties(&self) -> Vec<FailingDuty> {
        [self.log.failing_duties(), self.state.duties.failing()].concat()
    }

    /// By which to ask whether a wait is over.
    pub fn time(&self) -> LogTime {
        // In this order, a leap that the time has made is always among the leaps.
        let (claimed, now) = (self.log.unconfirmed_time(), self.log.now());
        LogTime { now, claimed, leaps: self.misdated() }
    }

    /// The log's times that may be younger than they seem, up to the last look at its time.
    pub fn misdated(&self) -> Vec<Misdated> {
        let row = |start, end, by_s| Misdated { start, end, by_s };
        let outages = self.log.outages().into_iter().map(Misdated::outage);
        let leaps = self.log.leaps().into_iter().map(|it| row(it.start, it.end, u32::MAX));
        // An outage goes before the leap that a witness agreed to, or earlier commits would be spared twice.
        outages.chain(leaps).collect()
    }

    /// As [`Log::switch_on`]. A restored log begins with nothing switched on, but its state shows what was.
    pub async fn switch_on(&self, set: u32) -> Result<bool, Unavailable> {
        let is_shown = self.view().has_applied_set(set);
        Ok(is_shown || self.log.switch_on(set).await?)
    }

    pub async fn propose(&self, command: &Command) -> Result<Outcome, Unavailable> {
        if let Some(set) = command.later_set() {
            self.switch_on(set).await?.then_some(()).ok_or(Unavailable)?;
        }
        let encoded = command.encode_for(self.log.switched_on(), Some(self.state.process()));
        match command {
            Command::Write { tenure, writes, .. }
            | Command::WriteWithContact { tenure, writes, .. } => {
                // Not a join of a circle alone, which others' waits would then show.
                let is_join = |Write { addressed, .. }: &Write| {
                    matches!(addressed.entry.content, Content::Join { .. })
                        && addressed.stream == tenure.group.stream()
                };
                match writes.iter().any(is_join) {
                    true => self.log.propose_pressing(encoded).await,
                    false => self.log.propose_with_others(encoded).await,
                }
            }
            _ => self.log.propose(encoded).await,
        }
    }
}
