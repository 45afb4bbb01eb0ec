//! Signs, as a witness, the last record that this server knows of other servers' groups, and
//! keeps those servers' ticks.

use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_authority::SMALL_LEAVES;
use guildhall_machine::{Part, View, Witnessed};
use guildhall_protocol::{
    ChainPart, Frame, GroupId, Hash, Problem, PublicKey, Signed, Tagged, Tick, Vouch,
};
use guildhall_replica::{Answer, Load, Shard};

use crate::Server;

impl Server {
    /// A vouch for the groups that `servers` govern, with its leaves if they are few, and the caller lacks that `root`.
    /// Anyone may ask, since the leaves name no group.
    pub(crate) async fn vouch(
        &self,
        servers: Vec<PublicKey>,
        root: Hash,
        tick: Option<Signed<Tick>>,
    ) -> Answer<Frame> {
        let replica = self.replica.clone();
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        let is_time_in_doubt = replica.shards[0].log.unconfirmed_time().is_some();
        // The time comes first, so every chain that was filed by then is in the views. It is in
        // whole seconds, so one round serves all who ask in that second.
        let time = replica.shards[0].log.now();
        if *self.vouched_at.lock() != Some(time) {
            try_join_all(replica.shards.iter().map(|shard| shard.log.confirm())).await?;
            *self.vouched_at.lock() = Some(time);
        }
        let views = Vec::from_iter(replica.shards.iter().map(Shard::view));
        let ticks = servers.first().map(|caller| self.exchange_ticks(&views, caller, tick));
        let authority = self.authority.clone();
        let sign = move || {
            let tree = authority.vouch_tree(&servers);
            let key = &replica.config.key;
            let vouch = key.sign(Vouch { witness: key.public(), time, root: tree.root() });
            let leaves = (tree.root() != root && tree.len() <= SMALL_LEAVES)
                .then(|| tree.leaves().collect());
            Frame::Vouch { vouch, leaves, ticks: ticks.unwrap_or_default(), is_time_in_doubt }
        };
        Ok(self.replica.host.threads.read(sign).await)
    }

    /// What is filed of `group` beyond `told`. The teller takes it for good, so a chain that is
    /// only in memory does not count.
    pub(crate) fn filed_beyond(&self, group: GroupId, told: &ChainPart) -> Answer<Frame> {
        let filed = self.replica.filed(group).ok_or(Problem::UnknownGroup)?;
        let had = told.skipped.saturating_add(told.records.len() as u32);
        let shared = filed.chain.shared_with(had, told.records.last().map(Tagged::digest));
        Ok(Frame::Chain(self.replica.chain_part(&filed, shared)))
    }

    /// Keeps `tick` if it is that of `server`, which governs a group known here or is the standby of one
    /// held here. Returns all that are kept of it.
    fn exchange_ticks(
        &self,
        views: &[Arc<View>],
        server: &PublicKey,
        tick: Option<Signed<Tick>>,
    ) -> Vec<Signed<Tick>> {
        let mut kept = Witnessed::default();
        let saved = views[0].ticks.witnessed.of(server).iter();
        saved.chain(self.unsaved_ticks.lock().of(server)).for_each(|it| kept.keep(it.clone()));
        let governs = views.iter().any(|view| view.directory.at(*server).next().is_some());
        let is_standby = || {
            let mut shards = self.replica.shards.iter();
            shards.any(|it| it.state.census().1.has(Part::Standby, *server))
        };
        let is_new =
            |it: &Signed<Tick>| it.value.server == *server && !kept.of(server).contains(it);
        if let Some(tick) =
            tick.filter(|it| is_new(it) && it.claim(*server).holds() && (governs || is_standby()))
        {
            self.unsaved_ticks.lock().keep(tick);
        }
        kept.of(server).to_vec()
    }
}
