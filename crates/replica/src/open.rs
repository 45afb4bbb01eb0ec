//! Opens a log and its store from disk.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::{Disk, Host};
use guildhall_log::{History, Log, may_refill};
use guildhall_machine::View;
use guildhall_machine::history::Archive;
use guildhall_store::{PackStore, StoreError};
use guildhall_tail::Fanout;

use crate::Config;
use crate::disk::{Calls, Contents, Pair, Stamp, Volumes};
use crate::driver::Machine;
use crate::fold_mark::FoldMark;
use crate::peer::{PeerFrame, ReplicaRequest, ask_at};
use crate::shard::Shard;
use crate::shard_state::ShardState;
use crate::stop_marks::StopMarks;

/// How many seconds a damaged replica looks for two whole peers.
const PEER_WAIT_S: u32 = 60;
/// A file that the disk has not given in so many tries, a second apart, counts as damaged.
const READS_MAX: u32 = 5;
const LAST_RESORT: &str = "If this is the only replica that does not start, and it cannot be \
    mended, move its directories aside, keep them, and start it empty. Never do that to a second \
    one: the server would lose its groups. If the other two disks are lost for good, run \
    `guildhall server salvage`";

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
         the same history in their original files. Start them, or check that the data and sealed \
         directories are mounted, and belong together. {LAST_RESORT}"
    )]
    Damaged(StoreError),
    /// A store's directory holds another server's history, or another than its log does.
    #[error(
        "{} holds the history of another server, or of another data directory. It was left as it \
         is: check the data and sealed directories in the configuration, and that they are mounted",
        .0.display()
    )]
    Foreign(PathBuf),
    /// A release before 0.4.0 wrote the sealed directory, and not the data directory.
    #[error(
        "{} is from before 0.4.0, and the data directory is not. It was left as it is: check both \
         in the configuration, and that they are mounted. To start this replica empty, move both aside",
        .0.display()
    )]
    Unstamped(PathBuf),
    /// An upgrade has replaced only some of the directories.
    #[error("an upgrade was cut short. Run `guildhall upgrade` again for every replica")]
    HalfUpgraded,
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
        if self.has_unfinished_restore(&*host.disk) {
            return wrong("a restore was cut short here; run `guildhall restore` again".into());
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

/// What one log's directories say of themselves.
#[derive(Clone)]
pub struct Survey {
    settings: guildhall_log::Config,
    history: Option<History>,
}

/// Finds out whose every directory is, and changes nothing. Opening a store would.
pub async fn survey(host: &Host, config: &Arc<Config>) -> Result<Vec<Survey>, OpenError> {
    let (shared, config) = (host.clone(), config.clone());
    let all = move || match config.has_unfinished_upgrade(&*shared.disk) {
        true => Err(OpenError::HalfUpgraded),
        false => (0..config.logs).map(|log| survey_log(&shared, &config, log)).collect(),
    };
    host.threads.blocking(all).await
}

pub(crate) fn survey_log(host: &Host, config: &Config, number: u8) -> Result<Survey, OpenError> {
    let settings = config.log_settings(number);
    let mut history = guildhall_log::inspect(host, &settings)?;
    let (directories, mut stamped) = (config.store_directories(number), None);
    for directory in &directories {
        let Contents { stamps, has_packs, is_marked } =
            Contents::of(&*host.disk, directory).map_err(StoreError::Io)?;
        for stamp in &stamps {
            // The stamp follows the log, so a crash can leave it on an earlier branch.
            let is_other =
                has_packs && history.get_or_insert(stamp.history).root != stamp.history.root;
            if is_other || stamp.server != config.key.public() {
                return Err(OpenError::Foreign(directory.clone()));
            }
        }
        stamped = stamped.or(stamps.first().map(|stamp| stamp.history));
        if has_packs && !is_marked && *directory != directories[0] {
            return Err(OpenError::Unstamped(directory.clone()));
        }
    }
    Ok(Survey { settings, history: history.or(stamped) })
}

/// Ties a store's directories together, and keeps the stamps on them in step with its log.
pub async fn stamp_store(shard: Shard) {
    let (ShardState { host, config, .. }, mut history) = (&*shard.state, None);
    shard.log.until_may_change_files().await;
    loop {
        let (disk, now) = (host.disk.clone(), host.clock.wall());
        let stamp = history.map(|history| Stamp { server: config.key.public(), history });
        let directories = config.store_directories(shard.log.status().number);
        let put = move || {
            Pair { disk: &*disk, directories: &directories }.tie(now)?;
            directories
                .iter()
                .try_for_each(|it| stamp.map_or(Ok(()), |stamp| stamp.put(&*disk, it)))
        };
        let done = host.threads.blocking(put).await;
        shard.state.chores.note("stamp the store's directories", done.as_ref().err());
        match done {
            Ok(()) => history = Some(shard.log.history_after(history).await),
            Err(_) => tokio::time::sleep(UPKEEP_PERIOD).await,
        }
    }
}

type Loaded = (Archive, View, Option<Vec<u8>>);

/// Blocks.
fn load(
    (host, config): (&Host, &Config),
    Survey { settings, .. }: &Survey,
    volumes: Arc<Volumes>,
    set_aside: bool,
) -> Result<Loaded, OpenError> {
    let (disk, directories) = (&host.disk, config.store_directories(settings.number));
    let ([current, sealed], pair) =
        (&directories, Pair { disk: &**disk, directories: &directories });
    if set_aside {
        PackStore::set_aside(disk.clone(), current, sealed)?;
        pair.part().map_err(StoreError::Io)?;
    }
    let store = PackStore::open_as_it_is(disk.clone(), current, sealed, volumes.store_limits())?;
    pair.check(&store)?;
    let mut archive = Archive::with_caches(Arc::new(store), |full| host.buffer_bytes(full));
    archive.volumes = Some(volumes);
    let (view, mark) = guildhall_machine::load(&archive)?;
    Ok((archive, view, mark))
}

impl OpenError {
    /// Whether the files are damaged, for all that this failure shows.
    pub(crate) fn is_damage(&self) -> bool {
        match self {
            Self::Store(
                StoreError::Damaged(_)
                | StoreError::DamagedValue(_)
                | StoreError::Unreadable { .. },
            ) => true,
            Self::Log(error) => error.is_device_error(),
            _ => false,
        }
    }
}

/// Asks the peers, and has the log's own rule judge their answers.
pub(crate) async fn may_be_refilled(
    host: &Host,
    config: &Config,
    (log, history): (u8, Option<History>),
) -> bool {
    let mut addresses = config.lineup().addresses();
    addresses.remove(&config.replica);
    // The voters that have to answer may have come since the config was read.
    let ask = |address| ask_at(host, config, address, &ReplicaRequest::Replicas);
    for answer in join_all(addresses.values().map(|it| ask(it.as_str()))).await {
        let Some(PeerFrame::Replicas(heard)) = answer else { continue };
        for (peer, address) in heard.into_iter().filter(|(peer, _)| *peer != config.replica) {
            addresses.entry(peer).or_insert(address);
        }
    }
    let request = &ReplicaRequest::Standing { log };
    let ask = |(peer, address): (usize, String)| async move {
        match ask_at(host, config, &address, request).await? {
            PeerFrame::Standing(report) => Some((peer, report)),
            _ => None,
        }
    };
    let reports = join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect();
    may_refill(config.replica, history, &reports)
}

/// Repeats `open` while the files cannot be used, and has it set them aside once both peers are
/// whole. A mistake that looks like damage, such as a disk left unmounted, may have struck all three.
async fn open_or_set_aside<T, F: Future<Output = Result<T, OpenError>>>(
    (host, config): (&Host, &Config),
    survey: &Survey,
    report: &impl Fn(String),
    open: impl Fn(bool) -> F,
) -> Result<T, OpenError> {
    let (log, mut failures) = (survey.settings.number, 0);
    loop {
        let error = match open(false).await {
            Err(error) if error.is_damage() => error,
            opened => return opened,
        };
        failures += 1;
        if failures == 1 {
            tracing::warn!(log, %error, "the files will be refilled once both other replicas are whole");
            report(format!("log {log}: {error}; shut until both other replicas are whole"));
        }
        // The disk may give the others' files if it is asked again.
        if matches!(error, OpenError::Store(StoreError::Damaged(_))) || failures >= READS_MAX {
            if failures >= PEER_WAIT_S || config.peers().next().is_none() {
                return Err(if let OpenError::Store(damage) = error {
                    OpenError::Damaged(damage)
                } else {
                    error
                });
            }
            if may_be_refilled(host, config, (log, survey.history)).await {
                return open(true).await;
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// A store whose log is not open yet.
pub struct OpenStore {
    survey: Survey,
    calls: Arc<Calls>,
    loaded: Loaded,
}

impl OpenStore {
    /// That of its checkpoint.
    pub fn format(&self) -> u8 {
        self.loaded.1.format()
    }
}

/// `report` is told what the opening waits for, if anything.
pub async fn open_store(
    host: &Host,
    config: &Arc<Config>,
    volumes: &Arc<Volumes>,
    survey: Survey,
    report: &impl Fn(String),
) -> Result<OpenStore, OpenError> {
    let calls = Arc::new(Calls::default());
    let watched = Host { disk: calls.watch(host.disk.clone()), ..host.clone() };
    let open = |set_aside| {
        let (watched, config) = (watched.clone(), config.clone());
        let (survey, volumes) = (survey.clone(), volumes.clone());
        host.threads.blocking(move || load((&watched, &config), &survey, volumes, set_aside))
    };
    let loaded = open_or_set_aside((host, config), &survey, report, open).await?;
    Ok(OpenStore { survey, calls, loaded })
}

pub async fn open_shard(
    host: &Host,
    config: &Arc<Config>,
    OpenStore { survey, calls, loaded: (archive, view, mark) }: OpenStore,
    fanout: &Arc<Fanout>,
    report: &impl Fn(String),
) -> Result<Shard, OpenError> {
    let settings = &survey.settings;
    let mut state = ShardState::new(host.clone(), config.clone(), fanout.clone(), archive, view);
    let (disk, path) =
        (host.disk.clone(), config.directory.join(format!("folding-{}", settings.number)));
    state.fold_mark = host.threads.blocking(move || FoldMark::open(disk, path)).await;
    let (disk, shared, log) = (host.disk.clone(), config.clone(), settings.number);
    state.stop_marks = host.threads.blocking(move || StopMarks::open(&*disk, &shared, log)).await;
    let state = Arc::new(state.watching(calls));
    let open_log = async |set_aside| {
        if set_aside {
            let (shared, settings) = (host.clone(), settings.clone());
            let renamed =
                host.threads.blocking(move || guildhall_log::set_aside(&shared, &settings));
            renamed.await.map_err(StoreError::Io)?;
        }
        let machine = Machine::new(state.clone(), mark.clone());
        Ok(Log::open_in(host.clone(), settings.clone(), machine, survey.history).await?)
    };
    let log = open_or_set_aside((host, config), &survey, report, &open_log).await?;
    if log.status().copy_sign.is_some() {
        let [current, sealed] = config.store_directories(settings.number);
        let (disk, directories) =
            (host.disk.clone(), [current, sealed, settings.directory.clone()]);
        let sync = move || directories.iter().try_for_each(|it| sync_copy(&*disk, it));
        host.threads.blocking(sync).await.map_err(StoreError::Io)?;
    }
    Ok(Shard { state, log })
}

/// Makes a copied `directory` durable, which `cp` and `tar` do not. Blocks.
fn sync_copy(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    let unless_gone = |result: io::Result<()>| match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {
            Ok(())
        }
        result => result,
    };
    for name in disk.list(directory).unwrap_or_default() {
        unless_gone(disk.open(&directory.join(name)).and_then(|file| file.sync()))?;
    }
    directory.ancestors().take(2).try_for_each(|it| unless_gone(disk.sync_dir(it)))?;
    // Its name may be new too, in a directory that this user need not be able to read.
    let _ = directory.ancestors().nth(2).map(|it| disk.sync_dir(it));
    Ok(())
}
