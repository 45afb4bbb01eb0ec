//! A home and an authority on one replica, and how they start and stop.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::{BoxFuture, join_all};
use guildhall_authority::{Authority, Retirement};
use guildhall_home::{Home, LocalAuthority, NextHub, Place};
use guildhall_host::Host;
use guildhall_log::Doubt;
use guildhall_machine::{Command, TenureId, Witnessed};
use guildhall_protocol::{Ask, GroupId, Hint, Problem, Signed, Submit, Time, Wanted};
use guildhall_replica::{Addresses, Answer, Config, OpenError, Replica, Shard, upkeep};
use parking_lot::Mutex;

use crate::directory::Logs;
use crate::front::reports::Reports;
use crate::users::DRAIN;

/// One replica. It answers calls as a [`guildhall_host::Handler`].
pub struct Server {
    pub(crate) replica: Arc<Replica>,
    pub(crate) home: Arc<Home>,
    pub(crate) authority: Arc<Authority>,
    pub(crate) draining: AtomicBool,
    pub(crate) fronts: Reports,
    pub(crate) push: OnceLock<Arc<dyn crate::PushService>>,
    /// Other servers' ticks that are not in the log yet.
    pub(crate) unsaved_ticks: Arc<Mutex<Witnessed>>,
    /// The last second in which the logs were confirmed for a vouch.
    pub(crate) vouched_at: Mutex<Option<Time>>,
}

struct Local(Arc<Authority>);

impl LocalAuthority for Local {
    fn overload(&self, group: guildhall_protocol::GroupId) -> Option<guildhall_protocol::Overload> {
        self.0.overload(group)
    }

    fn ask(
        &self,
        id: TenureId,
        ask: (Signed<Ask>, Wanted),
        next_hub: NextHub,
    ) -> BoxFuture<'static, Answer> {
        Box::pin(self.0.clone().ask(id, ask, next_hub))
    }

    fn submit(&self, id: TenureId, submit: Submit, wanted: Wanted) -> BoxFuture<'static, Answer> {
        Box::pin(self.0.clone().submit(id, submit, wanted))
    }
}

impl Server {
    /// Opens the replica's data. It answers clients once it has met its peers and caught up.
    ///
    /// The caller vouches that an empty directory is new or lost, and not just a volume that is away.
    pub async fn open(host: Host, config: Config) -> Result<Arc<Self>, OpenError> {
        let server = Self::open_reporting(host, config, |_| ()).await?;
        [Doubt::New, Doubt::Loss].into_iter().for_each(|doubt| server.settle(doubt));
        Ok(server)
    }

    /// As [`Self::open`], but every [`Doubt`] waits for [`Self::settle`].
    /// If damage makes the opening wait, `report` is told in words.
    pub async fn open_reporting(
        host: Host,
        config: Config,
        report: impl Fn(String),
    ) -> Result<Arc<Self>, OpenError> {
        let replica = Replica::open(host, config, report).await?;
        let authority = Authority::new(replica.clone());
        let (directory, local) = (Logs(replica.clone()), Local(authority.clone()));
        let home =
            Home::start(replica.serving.clone(), place(&replica), directory, Some(Box::new(local)));
        replica.spawn(follow_addresses(replica.clone(), home.clone()));
        for shard in &replica.shards {
            authority.start(shard);
            upkeep::start(&replica, shard);
        }
        let (draining, unsaved_ticks) =
            (AtomicBool::new(false), Arc::<Mutex<Witnessed>>::default());
        replica.spawn(save_ticks(replica.shards[0].clone(), unsaved_ticks.clone()));
        for log in 1..replica.shards.len() {
            replica.spawn(crate::levelling::level_rulings(replica.clone(), log));
        }
        let vouched_at = Mutex::default();
        Ok(Arc::new(Self {
            replica,
            home,
            authority,
            draining,
            fronts: Reports::default(),
            push: OnceLock::new(),
            unsaved_ticks,
            vouched_at,
        }))
    }

    /// Calls `tell` with the public addresses and the replicas' own, now and at each change.
    pub async fn tell_addresses(&self, tell: impl Fn(Hint, Addresses)) -> Infallible {
        loop {
            let changed = self.replica.addresses_changed();
            tell(self.replica.hint(), self.replica.config.lineup().addresses());
            changed.await;
        }
    }

    /// What still depends on this server. It asks the authorities of the groups that it knows.
    pub async fn retirement(&self) -> Result<Retirement, Problem> {
        self.authority.retirement().await
    }

    /// Erases what it has of a group that has stopped here, and is safe with a later authority.
    /// Commits that only this copy has are lost. Fails with the reason.
    pub async fn drop_stopped(&self, group: GroupId) -> Result<(), &'static str> {
        self.authority.drop_stopped(group).await
    }

    /// Passes leadership on, tells open tails to resume elsewhere, and stops.
    pub async fn shutdown(&self) {
        let shards = &self.replica.shards;
        join_all(shards.iter().map(|shard| shard.log.prepare_stop())).await;
        self.draining.store(true, Ordering::Relaxed);
        self.replica.trunks.close_all();
        self.home.close_all();
        shards.iter().for_each(|shard| shard.state.hubs.end_all());
        tokio::time::sleep(DRAIN).await;
        self.replica.stop().await;
    }
}

fn place(replica: &Replica) -> Place {
    let config = &replica.config;
    let mut replicas = config.lineup().addresses();
    // It is no member before it is added, nor after it is removed.
    replicas.entry(config.replica).or_insert_with(|| config.replicas[config.replica].clone());
    Place::of_replica(config.key.public(), &replicas, config.replica)
}

/// Keeps the home's place and the card in step with the replicas.
async fn follow_addresses(replica: Arc<Replica>, home: Arc<Home>) {
    let mut told = replica.hint().addresses;
    loop {
        let changed = replica.addresses_changed();
        home.move_to(place(&replica));
        replica.renew_card();
        let now = replica.hint().addresses;
        // A card comes only with an answer, so whoever holds a tail must ask again.
        if now.iter().any(|address| !told.contains(address)) {
            replica.shards.iter().for_each(|shard| shard.state.hubs.end_all());
        }
        told = now;
        changed.await;
    }
}

/// One command in a period saves the ticks of any number of servers, for all replicas.
async fn save_ticks(first: Shard, unsaved: Arc<Mutex<Witnessed>>) {
    loop {
        tokio::time::sleep(guildhall_flow::SWEEP_PERIOD).await;
        let saving = unsaved.lock().clone();
        let ticks = Vec::from_iter(saving.all().cloned());
        if !ticks.is_empty() && first.propose(&Command::Witnessed(ticks)).await.is_ok() {
            unsaved.lock().forget(&saving);
        }
    }
}
