//! What an operator can ask of a running replica.

use guildhall_log::Phase;
use guildhall_machine::Command;
use guildhall_protocol::Time;

use crate::Server;

/// Why [`Server::confirm_time`] failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmTimeError {
    /// The clocks say otherwise, or too few replicas have been heard.
    #[error("two replicas' clocks are not known to be within an hour of that time")]
    Differs,
    /// A log could not commit.
    #[error("the confirmation may not have been saved; repeat it once the server serves")]
    Unsaved,
}

impl Server {
    /// Takes the operator's word that it is about `time`. If the replicas' clocks say so too, their
    /// leap is believed, here and by the other replicas. It returns once that is on two disks.
    pub async fn confirm_time(&self, time: Time) -> Result<(), ConfirmTimeError> {
        let shards = &self.replica.shards;
        if shards.iter().filter(|shard| shard.log.confirm_time(time)).count() < shards.len() {
            return Err(ConfirmTimeError::Differs);
        }
        let ticks = shards.iter().map(|shard| shard.propose(&Command::Tick));
        futures::future::try_join_all(ticks).await.map(drop).or(Err(ConfirmTimeError::Unsaved))
    }

    /// Takes the operator's word that the copies on which the replicas are starting lack nothing.
    /// Returns whether a log was waiting for that.
    pub fn confirm_copies(&self) -> bool {
        let logs = || self.replica.shards.iter().map(|shard| &shard.log);
        let is_awaited = logs().any(|log| matches!(log.status().phase, Phase::Copies { .. }));
        logs().filter(|_| is_awaited).for_each(|log| log.confirm_copies());
        is_awaited
    }

    /// Waits until a log has stopped by itself, and says why. The process should then end.
    pub async fn failure(&self) -> String {
        let failures = self.replica.shards.iter().map(|shard| Box::pin(shard.log.failure()));
        let (reason, log, _) = futures::future::select_all(failures).await;
        format!("log {log} has failed: {reason}")
    }
}
