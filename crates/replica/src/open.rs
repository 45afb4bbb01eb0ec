//! Opens a log and its store from disk.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::{Host, erase_set_aside};
use guildhall_log::Log;
use guildhall_machine::View;
use guildhall_machine::history::Archive;
use guildhall_store::{PackStore, StoreError};
use guildhall_tail::Fanout;

use crate::Config;
use crate::disk::Volumes;
use crate::driver::Machine;
use crate::peer::{ReplicaRequest, all_replicas_say};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// How many seconds a damaged replica looks for two whole peers.
const PEER_WAIT_S: u32 = 60;

/// Why a replica cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The settings contradict each other or the data on disk.
    #[error("{0}")]
    Config(String),
    /// The store cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The store is damaged, and no other copy is known to be whole.
    #[error(
        "{0}. It was left as it is, because two other replicas did not confirm that they hold \
         whole copies. Start them, or check that the data and sealed directories are mounted"
    )]
    Damaged(StoreError),
    /// A directory's file system does not say how much room it has.
    #[error("cannot measure the free space: {0}")]
    Space(#[source] std::io::Error),
    /// The log cannot be opened.
    #[error(transparent)]
    Log(#[from] guildhall_log::OpenError),
}

impl Config {
    pub(crate) fn check(&self, host: &Host) -> Result<(), OpenError> {
        let wrong = |why: String| Err(OpenError::Config(why));
        if !(1..=Self::LOGS_MAX).contains(&self.logs) {
            return wrong(format!("a server runs 1 to {} logs", Self::LOGS_MAX));
        }
        if !self.hint().within_limits() {
            return wrong("a server has 1 to 8 public addresses, each host:port".into());
        }
        // Groups are spread over logs by their count, so another count would lose track of them.
        let names = host.disk.list(&self.directory).unwrap_or_default();
        let counts = names.iter().filter_map(|name| name.strip_prefix("log-")?.split_once("-of-"));
        match counts.map(|(_, count)| count).find(|count| *count != self.logs.to_string()) {
            Some(count) => wrong(format!("the data was made with {count} logs, not {}", self.logs)),
            None => Ok(()),
        }
    }
}

type Loaded = (Archive, View, Option<Vec<u8>>);

async fn load(
    host: &Host,
    config: &Config,
    volumes: Arc<Volumes>,
    log: u8,
    set_aside: bool,
) -> Result<Loaded, StoreError> {
    let (disk, [current, sealed]) = (host.disk.clone(), config.store_directories(log));
    let load = move || {
        if set_aside {
            PackStore::set_aside(disk.clone(), &current, &sealed)?;
        }
        let store = PackStore::open_with_limits(disk, &current, &sealed, volumes.store_limits())?;
        let mut archive = Archive::new(Arc::new(store));
        archive.volumes = Some(volumes);
        let (view, mark) = guildhall_machine::load(&archive)?;
        Ok((archive, view, mark))
    };
    host.threads.blocking(load).await
}

/// A mistake that looks like damage, such as a disk left unmounted, may have struck all three.
async fn peers_are_whole(host: &Host, config: &Config) -> bool {
    for _ in (0..PEER_WAIT_S).filter(|_| config.can_govern()) {
        if all_replicas_say(host, config, &ReplicaRequest::Intact).await {
            return true;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    false
}

/// Erases what was set aside of a store, once this replica has all that its log has committed.
pub async fn erase_damaged_store(shard: Shard) {
    let ShardState { host, config, .. } = &*shard.state;
    loop {
        shard.until_confirmed().await;
        let disk = host.disk.clone();
        let directories = config.store_directories(shard.log.status().number);
        let erase = move || directories.iter().try_for_each(|it| erase_set_aside(&*disk, it));
        match host.threads.bulk(erase).await {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot erase the files of a damaged store"),
        }
        tokio::time::sleep(UPKEEP_PERIOD).await;
    }
}

/// `report` is told what the opening waits for, if anything.
pub async fn open_shard(
    host: &Host,
    config: &Arc<Config>,
    volumes: &Arc<Volumes>,
    number: u8,
    fanout: &Arc<Fanout>,
    report: &impl Fn(String),
) -> Result<Shard, OpenError> {
    let (archive, view, mark) = match load(host, config, volumes.clone(), number, false).await {
        Err(damage @ (StoreError::Damaged(_) | StoreError::DamagedValue(_))) => {
            tracing::warn!(log = number, %damage, "the store will be refilled once both other replicas are whole");
            report(format!("log {number}: {damage}; shut until both other replicas are whole"));
            if !peers_are_whole(host, config).await {
                return Err(OpenError::Damaged(damage));
            }
            load(host, config, volumes.clone(), number, true).await?
        }
        loaded => loaded?,
    };
    let state =
        Arc::new(ShardState::new(host.clone(), config.clone(), fanout.clone(), archive, view));
    let settings = guildhall_log::Config {
        number,
        server: config.key.public().0,
        replica: config.replica,
        addresses: config.replicas.iter().map(|address| address.as_str().into()).collect(),
        directory: config.log_directory(number),
    };
    let log = Log::open(host.clone(), settings, Machine::new(state.clone(), mark)).await?;
    Ok(Shard { state, log })
}
