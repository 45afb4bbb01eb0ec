//! Brings one log of a backup up to date, in rounds. Each takes one cut, and fetches what is new in it.
//!
//! A replica's store may have applied a purge that comes after the cut. A checkpoint with such a slot
//! could never be verified, since a restored stream goes on without that purge. So a round's writes
//! are staged, and rounds follow each other until one owes nothing. Only that one is published. A
//! later round reads recent slots from the cut's own memory, where no later purge shows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use guildhall_copy::{Copier, CopyError, Found, Sink, Source, Wanted, own_start};
use guildhall_flow::RETRY_MAX;
use guildhall_host::Host;
use guildhall_machine::history::{Archive, BlockWriter, Stream};
use guildhall_machine::{Outline, TenureState, View};
use guildhall_protocol::{Head, Time};
use guildhall_store::{Key, Space, Store, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::fetch::OpenCut;
use super::label::Label;
use super::part::Part;
use super::{BackupError, Progress};
use crate::{Config, Hearsay};

/// How many damaged blocks are fetched side by side.
const BLOCKS_AT_ONCE: usize = 8;

/// Follows one log.
pub struct Follower {
    host: Host,
    config: Arc<Config>,
    log: u8,
    /// See [`Label::row`].
    row: guildhall_machine::Process,
    /// The number and the address of the one that it reads from, once it has.
    pub source: Option<(usize, String)>,
    /// Its view and label are those of the last round, published or not.
    pub part: Part,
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

impl Follower {
    pub fn new(host: &Host, config: &Arc<Config>, part: Part) -> Self {
        Self {
            host: host.clone(),
            config: config.clone(),
            log: part.log,
            row: part.label.as_ref().and_then(|it| it.row).unwrap_or_else(|| host.random.bytes()),
            source: None,
            part,
            last: None,
            fetched: Arc::default(),
        }
    }

    /// Stages a checkpoint that may be published, from any of the `replicas` that serves, or `only`
    /// from one. Gives up once `patience` has passed with no progress.
    pub async fn stage(
        &mut self,
        (replicas, only): (&Hearsay, Option<usize>),
        patience: Duration,
        progress: &Arc<Progress>,
    ) -> Result<(), BackupError> {
        // A log's leader has the most to do, and is at first the replica of its rank.
        let spare = replicas.present().keys().cycle().nth(usize::from(self.log) + 1);
        let first = self.source.as_ref().map(|(number, _)| number).or(spare);
        let mut sources = replicas.to_ask(first.copied().unwrap_or(0));
        sources.retain(|(number, _)| only.is_none_or(|only| only == *number));
        let (mut moved, mut reasons) = ((Instant::now(), self.part.store.size()), BTreeMap::new());
        self.part.store.stage();
        for source in sources.iter().cycle() {
            self.source = Some(source.clone());
            let reason = loop {
                match self.round(&source.1, progress).await {
                    Ok(true) => return Ok(()),
                    Ok(false) => {}
                    Err(BackupError::Unreachable { reason, .. }) => break reason,
                    Err(error) => return Err(error),
                }
            };
            reasons.insert(source, reason);
            if moved.1 != self.part.store.size() {
                moved = (Instant::now(), self.part.store.size());
            }
            if reasons.len() == sources.len() {
                if moved.0.elapsed() >= patience {
                    let each =
                        reasons.iter().map(|((number, _), it)| format!("replica {number}: {it}"));
                    let reason = Vec::from_iter(each).join("; ");
                    return Err(BackupError::Unreachable { log: self.log, reason });
                }
                sleep(RETRY_MAX).await;
            }
        }
        let reason = "the server no longer has that replica".into();
        Err(BackupError::Unreachable { log: self.log, reason })
    }

    /// Stages a checkpoint of the next cut. Returns whether that may be published.
    async fn round(
        &mut self,
        address: &str,
        progress: &Arc<Progress>,
    ) -> Result<bool, BackupError> {
        let (log, last) = (self.log, self.last.take());
        let unreachable = |reason| BackupError::Unreachable { log, reason };
        let since = last.as_ref().map(|last| last.source.cut.id);
        let since = (since, self.part.view.lineage.seen_by(self.row));
        let asked = OpenCut::ask((&self.host, &self.config), (address, log), since, progress);
        let (source, update) = asked.await.map_err(unreachable)?;
        drop(last);
        let (archive, view) = (self.part.archive.clone(), self.part.view.clone());
        let sink = Staged { archive, view, fetched: self.fetched.clone() };
        let round = Arc::new(Copier { source, sink, threads: self.host.threads.clone() });
        let outline = &update.manifest.outline;
        progress.expect(self.count_new(&round, outline)?);
        let streams = async {
            self.fetch_lost_blocks(&round, outline).await?;
            round.streams(outline, &update.manifest.folded).await
        };
        let streams = streams.await.map_err(|error| match error {
            CopyError::Store(error) => BackupError::at(&self.part.path)(error),
            CopyError::Differs(reason) => self.parted(reason, false),
            CopyError::Unsent | CopyError::Gone | CopyError::NoRoom => {
                unreachable("it did not send history".into())
            }
        })?;
        // A copy that is arriving at the server may owe purges there too. Whole blocks are not read
        // for theirs, but the next cut has any that they show.
        let mut owed = streams.iter().zip(&update.manifest.owed);
        let is_settled = owed.all(|(stream, owed)| stream.is_settled() || owed.runs() > 0)
            && round.source.blocks.lock().is_empty();
        let (is_whole, last) = (update.is_whole(), self.part.view.clone());
        // An empty directory is no earlier state of data that was upgraded, or laid out offline.
        // Nor is one that may lack some changes, for which the lineage has spoken.
        let is_comparable = self.part.label.is_some() && self.part.lost_files.is_empty();
        let advance = move || {
            let view = update.apply(&last, streams);
            view.first_loss_since(&last).filter(|_| is_comparable).map_or(Ok(view), Err)
        };
        let view = self.host.threads.bulk(advance).await;
        let view = view.map_err(|lost| self.parted(format!("it lacks {lost}"), true))?;
        self.save(&round, view, is_whole).await?;
        self.last = Some(round);
        Ok(is_settled)
    }

    fn parted(&self, reason: impl Into<String>, may_pass: bool) -> BackupError {
        BackupError::Parted { path: self.part.path.clone(), reason: reason.into(), may_pass }
    }

    /// Stages the server's copy of each block that the backup lacks, or a hole where it has none.
    async fn fetch_lost_blocks(&self, round: &Round, outline: &Outline) -> Result<(), CopyError> {
        for (tenure, head) in outline.streams().filter(|_| !self.part.lost_blocks.is_empty()) {
            let (space, names) = (tenure.space(head.stream), (tenure.id.group, head.stream));
            let lost = self.part.lost_blocks.range(Key { space, index: 0 }..);
            let lost = Vec::from_iter(lost.take_while(|key| key.space == space).copied());
            let fetch = |key: Key| async move {
                match round.source.read(tenure.id, head.stream, Wanted::Block(key.index)).await? {
                    Found::Block(block) => Ok((key, Some(block))),
                    Found::Hole => Ok((key, None)),
                    Found::Slots(_) => Err(CopyError::Unsent),
                }
            };
            for keys in lost.chunks(BLOCKS_AT_ONCE) {
                let blocks = try_join_all(keys.iter().copied().map(fetch)).await?;
                let archive = self.part.archive.clone();
                let store = move || {
                    let mut writer = archive.writer();
                    blocks
                        .into_iter()
                        .try_for_each(|(key, block)| writer.take(key, names, block))?;
                    writer.commit()
                };
                self.host.threads.bulk(store).await?;
            }
        }
        self.part.lost_blocks.iter().for_each(|key| self.part.archive.mended(*key));
        Ok(())
    }

    /// How many commits the cut adds, if it can continue the backup.
    fn count_new(&self, round: &Round, outline: &Outline) -> Result<u64, BackupError> {
        match &self.part.label {
            Some(label) if label.history != round.source.cut.history => {
                return Err(self.parted("its log has another history", false));
            }
            Some(_) if outline.lineage.has_lost_any_of(&self.part.view.lineage) => {
                return Err(self.parted("it lacks changes that the backup has", false));
            }
            // The time of the last command never falls.
            _ if outline.time < self.part.view.time => {
                return Err(self.parted("its log is shorter", true));
            }
            _ => {}
        }
        let count = |(tenure, head): (&Arc<TenureState>, &Head)| {
            let held = round.sink.base(tenure, head, outline.time).map_or(0, |base| base.size());
            let lacks =
                || self.parted(format!("it lacks commits of group {}", tenure.id.group), true);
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
            row: Some(self.row),
            is_single: false,
        };
        // The copier keeps no list of what it has purged in the blocks that it stored by itself.
        let stored = std::mem::take(&mut *self.fetched.lock()).into_keys();
        label.erase_also(stored.flat_map(guildhall_machine::spaces_of_stream));
        let (round, rewrite) = (round.clone(), self.part.needs_rewrite());
        let bare = self.part.bare_blocks.clone();
        let save = move || {
            let Staged { archive, view: last, .. } = &round.sink;
            if !bare.is_empty() {
                let mut writer = archive.writer();
                bare.into_iter().try_for_each(|(key, names)| writer.put_skeleton(key, names))?;
                writer.commit()?;
            }
            label.note_holes(&view, &round.source.blocks.lock());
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
        self.part.move_to(view, label);
        match is_damaged {
            true => Err(BackupError::at(&self.part.path)(StoreError::Damaged(
                "a block of history cannot be read".into(),
            ))),
            false => Ok(()),
        }
    }
}
