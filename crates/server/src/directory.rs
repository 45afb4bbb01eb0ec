//! A replica's logs, as the directory of the home in its process.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_home::Directory;
use guildhall_machine::Known;
use guildhall_protocol::{Card, ChainPart, GroupId, KeyChange, Problem, PublicKey, Signed};
use guildhall_replica::{Notice, Replica, Shard};
use tokio::sync::broadcast;

pub(crate) struct Logs(pub Arc<Replica>);

fn confirm(shard: &Shard) -> BoxFuture<'_, Result<(), Problem>> {
    Box::pin(async { shard.log.confirm().await.or(Err(Problem::Unavailable)) })
}

impl Directory for Logs {
    fn card(&self) -> Signed<Card> {
        self.0.card()
    }

    fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        self.0.known(group)
    }

    fn has_account(&self, user: &PublicKey) -> bool {
        self.0.shards[0].view().is_home_of(user)
    }

    fn key_change(&self, user: &PublicKey) -> Option<KeyChange> {
        self.0.shards[0].view().vaults.rows().get(user)?.change_at(self.0.config.key.public())
    }

    fn confirm_group(&self, group: GroupId) -> BoxFuture<'_, Result<(), Problem>> {
        confirm(self.0.shard(group))
    }

    fn confirm_accounts(&self, _: Vec<PublicKey>) -> BoxFuture<'_, Result<(), Problem>> {
        confirm(&self.0.shards[0])
    }

    fn learn(&self, group: GroupId, part: &ChainPart) {
        self.0.learn(group, part);
    }

    fn hear<'a>(
        &'a self,
        speaker: PublicKey,
        group: GroupId,
        part: &'a ChainPart,
    ) -> BoxFuture<'a, Result<(), Problem>> {
        Box::pin(self.0.hear(speaker, group, part))
    }

    fn spread_card(&self, card: Signed<Card>) {
        self.0.spread_card(card);
    }

    fn introductions_max(&self) -> u32 {
        self.0.memory.introductions_max()
    }

    fn notices(&self) -> broadcast::Receiver<Notice> {
        self.0.notices.subscribe()
    }
}
