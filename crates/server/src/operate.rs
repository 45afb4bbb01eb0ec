//! What an operator can ask of a running replica.

use guildhall_protocol::Time;

use crate::Server;

impl Server {
    /// Takes the operator's word that it is about `time`. Returns whether the replicas' clocks say
    /// so too, in which case their leap is believed, here and by the other replicas.
    pub fn confirm_time(&self, time: Time) -> bool {
        self.replica.shards.iter().filter(|shard| shard.log.confirm_time(time)).count()
            == self.replica.shards.len()
    }

    /// Waits until a log has stopped by itself, and says why. The process should then end.
    pub async fn failure(&self) -> String {
        let failures = self.replica.shards.iter().map(|shard| Box::pin(shard.log.failure()));
        let (reason, log, _) = futures::future::select_all(failures).await;
        format!("log {log} has failed: {reason}")
    }
}
