//! A running replica: its parts, and how it starts and stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use guildhall_host::Host;
use guildhall_protocol::{Card, GroupId, Signed};
use guildhall_tail::{Fanout, Ration, Trunks};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::authority::{Admission, Queues, Signatures, watch_quorum};
use crate::home::Home;
use crate::open::open_shard;
use crate::shard::Shard;
use crate::space::{self, Space, Volumes};
use crate::versions::Versions;
use crate::{Config, OpenError, handoff, upkeep};

/// How long requests that are under way get to finish at a shutdown.
const DRAIN: Duration = Duration::from_millis(200);

/// One replica. It answers calls as a [`guildhall_host::Handler`].
pub struct Server {
    pub(crate) host: Host,
    pub(crate) config: Arc<Config>,
    pub(crate) shards: Vec<Shard>,
    pub(crate) signatures: Signatures,
    pub(crate) admission: Admission,
    pub(crate) queues: Queues,
    pub(crate) space: Space,
    pub(crate) versions: Versions,
    pub(crate) home: Home,
    pub(crate) draining: AtomicBool,
    pub(crate) fanout: Arc<Fanout>,
    /// For the tails of groups that are governed here, which no home carries.
    pub(crate) direct_tails: Ration,
    /// Those that homes have opened to this replica as an authority.
    pub(crate) trunks: Trunks,
    card: Mutex<Signed<Card>>,
    /// Shared tasks run here even when a history thread starts them.
    live: Handle,
    stop: CancellationToken,
}

fn sign_card(config: &Config, serial: u64) -> Signed<Card> {
    let (name, web) = (config.name.clone(), config.web.clone());
    config.key.sign(Card { hint: config.hint(), serial, name, web })
}

impl Server {
    /// Opens the replica's data. It answers clients once it has met its peers and caught up.
    pub async fn open(host: Host, config: Config) -> Result<Arc<Self>, OpenError> {
        Self::open_reporting(host, config, |_| ()).await
    }

    /// As [`Self::open`]. If damage makes the opening wait, `report` is told in words.
    pub async fn open_reporting(
        host: Host,
        config: Config,
        report: impl Fn(String),
    ) -> Result<Arc<Self>, OpenError> {
        config.check(&host)?;
        let card = sign_card(&config, 0);
        if !card.is_valid() {
            return Err(OpenError::Config("the server's name or web address is too long".into()));
        }
        Admission::announce_counters();
        for name in
            ["authority_requests", "snapshots", "pages", "cached_slots_served", "trunk_openings"]
        {
            metrics::counter!(format!("guildhall_{name}_total")).increment(0);
        }
        let config = Arc::new(config);
        let (disk, shared) = (host.disk.clone(), config.clone());
        let volumes = host.threads.blocking(move || Volumes::open(disk, &shared)).await;
        let volumes = Arc::new(volumes.map_err(OpenError::Space)?);
        let (live, stop) = (Handle::current(), CancellationToken::new());
        let fanout = Arc::new(Fanout::new(live.metrics().num_workers()));
        let open = |log| open_shard(&host, &config, &volumes, log, &fanout, &report);
        let shards = try_join_all((0..config.logs).map(open)).await?;
        let logs = shards.iter().map(|shard| shard.holdings.clone()).collect();
        let peers = config.peers().count();
        let space = host.threads.blocking(move || Space::new(volumes, logs, peers)).await;
        let space = space.map_err(OpenError::Space)?;
        let server = Arc::new_cyclic(|server| Self {
            home: Home::new(server.clone(), &host, &config, fanout.clone(), stop.clone()),
            space,
            host,
            config,
            shards,
            signatures: Signatures::default(),
            admission: Admission::default(),
            queues: Queues::default(),
            versions: Versions::new(),
            draining: AtomicBool::new(false),
            fanout,
            direct_tails: Ration::new(live.metrics().num_workers()),
            trunks: Trunks::default(),
            card: Mutex::new(card),
            live,
            stop,
        });
        for _ in 0..server.live.metrics().num_workers() {
            server.spawn(server.signatures.worker());
        }
        server.spawn(server.fanout.clone().run());
        server.spawn(server.clone().date_card());
        space::start(&server);
        let sweeper = server.clone();
        server.spawn(async move { sweeper.home.cache.sweep().await });
        for shard in &server.shards {
            server.spawn(handoff::supervise(server.clone(), shard.clone()));
            server.spawn(watch_quorum(shard.clone()));
            upkeep::start(&server, shard);
        }
        Ok(server)
    }

    /// Passes leadership on, tells open tails to resume elsewhere, and stops.
    pub async fn shutdown(&self) {
        self.draining.store(true, Ordering::Relaxed);
        join_all(self.shards.iter().map(|shard| shard.log.step_down())).await;
        self.trunks.close_all();
        self.home.sibling_trunks.close_all();
        self.home.upstreams.end_all();
        self.shards.iter().for_each(|shard| shard.holdings.hubs.end_all());
        tokio::time::sleep(DRAIN).await;
        self.stop.cancel();
        join_all(self.shards.iter().map(|shard| shard.log.shutdown())).await;
    }

    /// Runs `task` on the live threads until it ends or the server stops.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.live.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub(crate) fn shard(&self, group: GroupId) -> &Shard {
        &self.shards[self.config.log_of(group)]
    }

    pub(crate) fn card(&self) -> Signed<Card> {
        self.card.lock().clone()
    }

    /// The agreed time of this start is the card's serial, so new addresses replace old ones.
    async fn date_card(self: Arc<Self>) {
        self.shards[0].until_confirmed().await;
        // The local clock orders two starts within one second, and can add no more than that.
        let agreed_ms = u64::from(self.shards[0].log.now()) * 1000;
        let serial = (self.host.clock.wall().as_millis() as u64).clamp(agreed_ms, agreed_ms + 999);
        *self.card.lock() = sign_card(&self.config, serial);
    }
}
