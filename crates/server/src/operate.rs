//! What an operator can ask of a running replica.

use std::collections::BTreeSet;

use guildhall_authority::{Reopening, Risk};
use guildhall_log::{Doubt, Members};
use guildhall_machine::{Command, RULES_SET};
use guildhall_protocol::{GroupId, Problem, PublicKey, Time};
use guildhall_replica::ArrangeError;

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

fn risk(anyway: bool) -> Risk {
    if anyway { Risk::Fork } else { Risk::None }
}

impl Server {
    /// Takes the operator's word that it is about `time`. If the replicas' clocks say so too, their
    /// leap is believed, here and by the other replicas. It returns once that is on two disks.
    pub async fn confirm_time(&self, time: Time) -> Result<(), ConfirmTimeError> {
        let shards = &self.replica.shards;
        if shards.iter().filter(|shard| shard.log.confirm_time(time)).count() < shards.len() {
            return Err(ConfirmTimeError::Differs);
        }
        let ticks = shards.iter().map(|shard| match shard.log.switched_on() >= RULES_SET {
            true => shard.propose(&Command::TimeConfirmed),
            false => shard.propose(&Command::Tick),
        });
        futures::future::try_join_all(ticks).await.map(drop).or(Err(ConfirmTimeError::Unsaved))
    }

    /// For tests of a leap that only a witness has agreed to, in a group that has none.
    #[doc(hidden)]
    pub fn hear_witness(&self, time: Time) {
        self.replica.shards.iter().for_each(|shard| shard.log.hear_witness(time));
    }

    /// Takes the operator's word that the witnesses which groups wait for know nothing newer.
    pub async fn confirm_silence(&self) -> Result<(), Problem> {
        self.authority.confirm_silence().await
    }

    /// Goes by the allow lists and the public addresses of `config` from now on. It has the same key.
    pub fn reload(&self, config: crate::Config) {
        self.replica.set_policy(config);
    }

    /// Records that the server should have these `members`, which its logs then bring about.
    /// Returns what is still to be done, in words, so repeat it until that is nothing.
    pub async fn arrange(&self, members: Members) -> Result<BTreeSet<String>, ArrangeError> {
        self.replica.arrange(members).await
    }

    /// Takes the operator's word that these replicas are lost for good, so that logs which wait for them go on.
    pub fn give_up(&self, replicas: &BTreeSet<usize>) {
        self.replica.shards.iter().for_each(|shard| shard.log.give_up(replicas.clone()));
    }

    /// Takes the operator's yes to `doubt`, for the start that is under way.
    pub fn settle(&self, doubt: Doubt) {
        self.replica.shards.iter().for_each(|shard| shard.log.settle(doubt));
    }

    /// See [`Status::is_emptied`](crate::Status::is_emptied).
    pub fn is_emptied(&self) -> bool {
        self.replica.shards[0].view().is_emptied()
    }

    /// Takes the operator's word that the disks of its earlier life are gone for good.
    pub async fn confirm_emptied(&self) -> Result<(), Problem> {
        let done =
            self.replica.shards[0].propose(&guildhall_machine::Command::Emptied(false)).await;
        done.map(drop).or(Err(Problem::Unavailable))
    }

    /// Whether a log keeps shut for that.
    pub fn awaits(&self, doubt: Doubt) -> bool {
        self.replica.shards.iter().any(|shard| shard.log.status().phase.doubt() == Some(doubt))
    }

    /// Waits until every log has met its fellows, and has a history.
    pub async fn until_begun(&self) {
        futures::future::join_all(self.replica.shards.iter().map(|it| it.log.history_after(None)))
            .await;
    }

    /// Reopens every stopped group that it may, each by a declared loss, and says what became of each.
    /// With `anyway` it goes on even if no witness answers, at the risk of using positions twice.
    pub async fn reopen(&self, anyway: bool) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        self.authority.reopen_all(None, risk(anyway)).await
    }

    /// The same for one group.
    pub async fn reopen_group(
        &self,
        group: GroupId,
        anyway: bool,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        self.authority.reopen_all(Some(group), risk(anyway)).await
    }

    /// Rescues each group of `server` whose owner has signed that ahead, and says what became of all that this
    /// is the standby of. With `anyway` it goes on even if nobody promises that that server stops signing.
    pub async fn rescue(
        &self,
        server: PublicKey,
        anyway: bool,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        self.authority.rescue_all(server, risk(anyway)).await
    }

    /// Waits until a log has stopped by itself, and says why. The process should then end.
    pub async fn failure(&self) -> String {
        let failures = self.replica.shards.iter().map(|shard| Box::pin(shard.log.failure()));
        let (reason, log, _) = futures::future::select_all(failures).await;
        format!("log {log} has failed: {reason}")
    }
}
