//! Brings a backup up to date, in rounds. Each takes one cut of a log, and fetches what is new in it.
//!
//! A replica's store may have applied a purge that comes after the cut. A checkpoint with such a slot
//! could never be verified, since a restored stream goes on without that purge. So a round's writes
//! are staged, and rounds follow each other until one owes nothing. Only that one is published. A
//! later round reads recent slots from the cut's own memory, where no later purge shows.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use guildhall_copy::{Copier, CopyError, Sink, own_start};
use guildhall_flow::RETRY_MAX;
use guildhall_host::Host;
use guildhall_machine::history::{Archive, BlockWriter, Stream};
use guildhall_machine::{Outline, TenureState, View};
use guildhall_protocol::{Head, Time};
use guildhall_store::{Space, Store, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::fetch::OpenCut;
use super::stored::{Label, Part, count_logs, part_path, summarize};
use super::{BackupError, Progress, Summary};
use crate::Config;

/// A backup that is open for writing. Only one may be, in any process.
pub struct Backup(Vec<Follower>);

/// Follows one log.
struct Follower {
    host: Host,
    config: Arc<Config>,
    log: u8,
    /// Those to try, the present one first.
    replicas: Vec<usize>,
    /// Its view and label are those of the last round, published or not.
    part: Part,
    /// The last round, if it worked. Its cut is still open.
    last: Option<Arc<Round>>,
    fetched: Arc<Mutex<Fetched>>,
}

type Round = Copier<OpenCut, Staged>;
/// The stored starts of streams that no round has ended with, each as of a time.
type Fetched = BTreeMap<Space, (Time, Stream)>;

/// The copier's sink.
struct Staged {
    archive: Arc<Archive>,
    view: View,
    fetched: Arc<Mutex<Fetched>>,
}

impl Sink for Staged {
    fn archive(&self) -> &Archive {
        &self.archive
    }

    fn base(&self, tenure: &TenureState, head: &Head, now: Time) -> Option<Stream> {
        let (fetched, own) = (self.fetched.lock(), own_start(&self.view, tenure, head.stream));
        let tried = fetched.get(&tenure.space(head.stream)).filter(|(time, _)| *time <= now);
        let bases = own.into_iter().chain(tried.map(|(_, tried)| tried));
        bases.max_by_key(|base| base.size()).cloned()
    }

    fn writer(&self, _: usize) -> Result<BlockWriter<'_>, CopyError> {
        Ok(self.archive.writer())
    }

    fn stored(&self, stream: &Stream, now: Time) {
        self.fetched.lock().insert(stream.space, (now, stream.clone()));
    }
}

impl Backup {
    /// Opens or begins the backup in `directory`, of the server of `config`. `host` must prove that
    /// server's key. It reads from any replica that serves, or `only` from one.
    pub async fn open(
        host: &Host,
        config: Config,
        directory: &Path,
        only: Option<usize>,
    ) -> Result<Self, BackupError> {
        let config = Arc::new(config);
        count_logs(&*host.disk, directory, Some(config.logs))?;
        let open = async |log| {
            let (disk, path) = (host.disk.clone(), part_path(directory, log, config.logs));
            let part = host.threads.bulk(move || Part::open(disk, path, log)).await?;
            part.belongs_to(config.key.public())?;
            part.check_groups()?;
            // A log's leader has the most to do, and is at first the replica of its number.
            let count = config.replicas.len();
            let all = (1..=count).map(|step| (usize::from(log) + step) % count);
            Ok::<_, BackupError>(Follower {
                host: host.clone(),
                config: config.clone(),
                log,
                replicas: only.map_or_else(|| all.collect(), |replica| vec![replica]),
                part,
                last: None,
                fetched: Arc::default(),
            })
        };
        try_join_all((0..config.logs).map(open)).await.map(Self)
    }

    /// Adds all that the server had saved when the call began, and erases what it had purged. A log
    /// is given up once `patience` has passed with no progress. After that error it may be repeated,
    /// but not after another, nor after it was dropped unfinished.
    pub async fn update(
        &mut self,
        patience: Duration,
        progress: &Arc<Progress>,
    ) -> Result<Summary, BackupError> {
        let updates = self.0.iter_mut().map(|follower| follower.update(patience, progress));
        let errors = join_all(updates).await.into_iter().filter_map(Result::err);
        match errors.min_by_key(|error| matches!(error, BackupError::Unreachable { .. })) {
            Some(error) => Err(error),
            None => summarize(self.0.iter().map(|follower| &follower.part)),
        }
    }
}

impl Follower {
    async fn update(
        &mut self,
        patience: Duration,
        progress: &Arc<Progress>,
    ) -> Result<(), BackupError> {
        let (mut moved, mut reasons) = ((Instant::now(), self.part.store.size()), BTreeMap::new());
        self.part.store.stage();
        loop {
            match self.round(progress).await {
                Ok(true) => return self.publish().await,
                Ok(false) => continue,
                Err(BackupError::Unreachable { reason, .. }) => {
                    reasons.insert(self.replicas[0], reason);
                }
                Err(error) => return Err(error),
            }
            self.replicas.rotate_left(1);
            if moved.1 != self.part.store.size() {
                moved = (Instant::now(), self.part.store.size());
            }
            if reasons.len() == self.replicas.len() {
                if moved.0.elapsed() >= patience {
                    let each =
                        reasons.iter().map(|(replica, it)| format!("replica {replica}: {it}"));
                    let reason = Vec::from_iter(each).join("; ");
                    return Err(BackupError::Unreachable { log: self.log, reason });
                }
                sleep(RETRY_MAX).await;
            }
        }
    }

    /// Stages a checkpoint of the next cut. Returns whether that may be published.
    async fn round(&mut self, progress: &Arc<Progress>) -> Result<bool, BackupError> {
        let (log, last) = (self.log, self.last.take());
        let unreachable = |reason| BackupError::Unreachable { log, reason };
        let since = last.as_ref().map(|last| last.source.cut.id);
        let asked =
            OpenCut::ask((&self.host, &self.config), (self.replicas[0], log), since, progress);
        let (source, update) = asked.await.map_err(unreachable)?;
        drop(last);
        let (archive, view) = (self.part.archive.clone(), self.part.view.clone());
        let sink = Staged { archive, view, fetched: self.fetched.clone() };
        let round = Arc::new(Copier { source, sink, threads: self.host.threads.clone() });
        let outline = &update.manifest.outline;
        progress.expect(self.count_new(&round, outline)?);
        let streams = round.streams(outline, &update.manifest.folded).await;
        let streams = streams.map_err(|error| match error {
            CopyError::Store(error) => BackupError::at(&self.part.path)(error),
            CopyError::Differs(reason) => self.parted(reason),
            CopyError::Unsent | CopyError::NoRoom => unreachable("it did not send history".into()),
        })?;
        // A copy that is arriving at the server may owe purges there too. Whole blocks are not read
        // for theirs, but the next cut has any that they show.
        let mut owed = streams.iter().zip(&update.manifest.owed);
        let is_settled = owed.all(|(stream, owed)| stream.is_settled() || owed.runs() > 0)
            && round.source.blocks.lock().is_empty();
        let (is_whole, last) = (update.is_whole(), self.part.view.clone());
        // An empty directory is no earlier state of data that was upgraded, or laid out offline.
        let is_first = self.part.label.is_none();
        let advance = move || {
            let view = update.apply(&last, streams);
            view.first_loss_since(&last).filter(|_| !is_first).map_or(Ok(view), Err)
        };
        let view = self.host.threads.bulk(advance).await;
        let view = view.map_err(|lost| self.parted(format!("it lacks {lost}")))?;
        self.save(&round, view, is_whole).await?;
        self.last = Some(round);
        Ok(is_settled)
    }

    fn parted(&self, reason: impl Into<String>) -> BackupError {
        BackupError::Parted { path: self.part.path.clone(), reason: reason.into() }
    }

    /// How many commits the cut adds, if it can continue the backup.
    fn count_new(&self, round: &Round, outline: &Outline) -> Result<u64, BackupError> {
        match &self.part.label {
            Some(label) if label.history != round.source.cut.history => {
                return Err(self.parted("its log has another history"));
            }
            // The time of the last command never falls.
            _ if outline.time < self.part.view.time => {
                return Err(self.parted("its log is shorter"));
            }
            _ => {}
        }
        let count = |(tenure, head): (&Arc<TenureState>, &Head)| {
            let held = round.sink.base(tenure, head, outline.time).map_or(0, |base| base.size());
            let lacks = || self.parted(format!("it lacks commits of group {}", tenure.id.group));
            (head.position + 1).checked_sub(held).ok_or_else(lacks)
        };
        outline.streams().map(count).sum()
    }

    /// Before a whole update, a round that failed may have stored blocks of a group that has gone since.
    async fn save(
        &mut self,
        round: &Arc<Round>,
        mut view: View,
        may_have_strays: bool,
    ) -> Result<(), BackupError> {
        let (cut, last) = (&round.source.cut, self.part.label.clone());
        let (holes, to_erase) =
            last.map_or((BTreeSet::new(), Some(BTreeSet::new())), |it| (it.holes, it.to_erase));
        let mut label = Label {
            server: self.config.key.public(),
            log: self.log,
            history: cut.history,
            name: u64::from_le_bytes(self.host.random.bytes()),
            time: cut.time.clone(),
            holes,
            to_erase,
        };
        // The copier keeps no list of what it has purged in the blocks that it stored by itself.
        let stored = std::mem::take(&mut *self.fetched.lock()).into_keys();
        label.erase_also(stored.flat_map(guildhall_machine::spaces_of_stream));
        let round = round.clone();
        let save = move || {
            let Staged { archive, view: last, .. } = &round.sink;
            label.note_holes(&view, &round.source.blocks.lock());
            let rewrite = last.older_format.is_some();
            label.to_erase.take_if(|_| rewrite);
            let saved = guildhall_machine::save(archive, &view, last, label.encode(), rewrite)?;
            view.forget(&saved.streams);
            let mut to_erase = saved.to_erase;
            if may_have_strays {
                to_erase.extend(guildhall_machine::unused(archive, &view));
                guildhall_machine::remove_unused(archive, &view)?;
            }
            // Only saving shows these. No crash can come between two staged checkpoints.
            if !to_erase.is_empty() {
                label.erase_also(to_erase);
                guildhall_machine::save(archive, &view, &view, label.encode(), false)?;
            }
            Ok((view, label))
        };
        let saved = self.host.threads.bulk(save).await;
        let (view, label) = saved.map_err(BackupError::at(&self.part.path))?;
        let is_damaged = self.part.archive.damaged().iter().any(|key| !label.has_hole(*key));
        (self.part.view, self.part.label) = (view, Some(label));
        match is_damaged {
            true => Err(BackupError::at(&self.part.path)(StoreError::Damaged(
                "a block of history cannot be read".into(),
            ))),
            false => Ok(()),
        }
    }

    async fn publish(&mut self) -> Result<(), BackupError> {
        let label = self.part.label.as_mut();
        let to_erase = label.and_then(|label| label.to_erase.replace(BTreeSet::new()));
        let store = self.part.store.clone();
        let publish = move || {
            store.publish()?;
            to_erase.map_or_else(|| store.erase(), |spaces| store.erase_spaces(&spaces))?;
            store.tidy()
        };
        self.host.threads.bulk(publish).await.map_err(BackupError::at(&self.part.path))
    }
}
