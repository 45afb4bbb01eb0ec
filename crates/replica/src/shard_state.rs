//! What one log's machine shares with the rest of the replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use guildhall_host::{Duties, Host};
use guildhall_machine::footprint::Footprint;
use guildhall_machine::history::{Archive, Reach, ReadError, Search};
use guildhall_machine::{Census, Changes, Folded, Manifest, Process, TenureId, TenureState, View};
use guildhall_protocol::{GroupId, Hint, Salt};
use guildhall_store::{Key, Space};
use guildhall_tail::{Fanout, Hub, Hubs, Wakes};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::Config;
use crate::checkpoints::Checkpoints;
use crate::cuts::Cuts;
use crate::disk::{Calls, Chores, Usage, Writer};
use crate::fold_mark::FoldMark;
use crate::peer::Digests;

/// The blocks of copies that wait for a checkpoint may take this part of the memory, in all logs.
const UNSAVED_DIVISOR: u64 = 16;
const UNSAVED_BYTES_MAX: u64 = 128 << 20;
/// However little memory a log has, it may hold so much of writes before a checkpoint is due.
const WRITTEN_BYTES_MIN: u64 = 2 << 20;
/// A log waits for a checkpoint once it holds so many times what makes one due.
const WRITTEN_MARKS: u64 = 3;

/// How much of copies one of so many `logs` may hold unsaved before they wait for a checkpoint.
pub(crate) fn unsaved_bytes_max(memory_bytes: u64, logs: u8) -> usize {
    (memory_bytes / UNSAVED_DIVISOR / u64::from(logs)).min(UNSAVED_BYTES_MAX) as usize
}
/// What one log's machine, comparer and peers share.
#[derive(Default)]
pub struct Comparison {
    /// The latest period that has begun and its view, until the comparer takes them.
    pub sample: Mutex<Option<(u32, Arc<View>)>>,
    pub digests: Mutex<Digests>,
    pub has_diverged: AtomicBool,
    /// A refill has found that the leader lacks commands which were applied here.
    pub is_ahead: tokio::sync::Notify,
}

type Searches = Arc<Mutex<BTreeMap<Space, Search>>>;

/// See the module.
pub struct ShardState {
    pub host: Host,
    pub config: Arc<Config>,
    pub archive: Archive,
    views: watch::Sender<Arc<View>>,
    /// That of the latest view.
    footprint: Mutex<Footprint>,
    /// Changes whenever a tenure changes phase.
    pub phases: watch::Sender<()>,
    /// See [`Self::phases_of`].
    group_phases: Mutex<BTreeMap<GroupId, watch::Sender<()>>>,
    /// That of the latest view, under whose lock it changes.
    census: Mutex<Census>,
    /// While this replica leads: takes the tenures that may have homes to tell of their chain.
    pub untold: Mutex<Option<mpsc::UnboundedSender<TenureId>>>,
    /// While this replica leads: those homes that do not answer.
    pub unreached_homes: Mutex<BTreeSet<Hint>>,
    /// The open tails of groups that are governed here.
    pub hubs: Hubs<TenureId>,
    pub fanout: Arc<Fanout>,
    /// The machine has caught up with its log since the start, and has not fallen behind again.
    pub keeps_up: AtomicBool,
    pub checkpoints: Checkpoints,
    pub(crate) fold_mark: FoldMark,
    /// Whether this process has applied a command of an earlier release.
    pub(crate) has_earlier_commands: AtomicBool,
    pub(crate) stop_marks: crate::stop_marks::StopMarks,
    pub comparison: Comparison,
    pub(crate) cuts: Cuts,
    pub usage: Usage,
    pub authors: crate::quotas::Authors,
    pub(crate) allowances: crate::allowances::Allowances,
    pub disk_calls: Arc<Calls>,
    pub chores: Chores,
    /// `status` fails while any keeps failing.
    pub duties: Duties,
    /// The last repair of a damaged value failed.
    pub is_unmended: AtomicBool,
    /// Damaged values of which no fellow gave a copy when they were last asked.
    pub(crate) uncopied: watch::Sender<Vec<Key>>,
    /// The groups that are being read through for [missing texts](Self::missing_texts).
    pub(crate) searches: Mutex<BTreeMap<TenureId, Searches>>,
    are_reads_given_up: watch::Sender<bool>,
    /// Drawn with the first salt.
    process: OnceLock<Process>,
    /// The log's time when this process first found itself current. It has not stood still since.
    pub running_since: OnceLock<guildhall_protocol::Time>,
}

impl guildhall_log::Restarts for ShardState {
    fn origin(&self, history: guildhall_log::History) -> guildhall_log::Origin {
        self.stop_marks.origin(history)
    }

    fn command(&self, history: guildhall_log::History, term: u64, set: u32) -> bytes::Bytes {
        // A restored machine's randomness may be its snapshot's.
        let (mut salt, now) = (self.salt(), self.host.clock.wall().as_nanos() as u64);
        salt.iter_mut().rev().zip(now.to_le_bytes()).for_each(|(byte, it)| *byte ^= it);
        let command = guildhall_machine::Command::Restarted {
            branch: history.branch,
            term,
            salt,
            keeps_leases: self.config.has_witness(),
        };
        command.encode_for(set, Some(self.process()))
    }
}

impl ShardState {
    pub fn new(
        host: Host,
        config: Arc<Config>,
        fanout: Arc<Fanout>,
        archive: Archive,
        view: View,
    ) -> Self {
        let duties = Duties::default();
        let streams = view.groups.values().flat_map(|group| group.streams.values());
        streams.for_each(|stream| archive.report_holes(stream));
        Self {
            host,
            config,
            checkpoints: Checkpoints::new(&archive, &view),
            archive,
            footprint: Footprint::default().after(&View::default(), &view).into(),
            census: Census::of(&view).into(),
            views: watch::Sender::new(Arc::new(view)),
            phases: watch::Sender::new(()),
            group_phases: Mutex::default(),
            untold: Mutex::default(),
            unreached_homes: Mutex::default(),
            hubs: Hubs::default(),
            fanout,
            keeps_up: AtomicBool::new(false),
            fold_mark: FoldMark::default(),
            has_earlier_commands: false.into(),
            stop_marks: Default::default(),
            comparison: Comparison::default(),
            cuts: Cuts::default(),
            process: OnceLock::new(),
            running_since: OnceLock::new(),
            usage: Usage::default(),
            authors: Default::default(),
            allowances: Default::default(),
            disk_calls: Arc::default(),
            chores: Chores::new(duties.clone()),
            duties,
            is_unmended: AtomicBool::new(false),
            uncopied: watch::Sender::default(),
            searches: Mutex::default(),
            are_reads_given_up: watch::Sender::new(false),
        }
    }

    /// The latest view. It may be behind the log's other replicas.
    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub fn views(&self) -> watch::Receiver<Arc<View>> {
        self.views.subscribe()
    }

    /// The tenures that are in a handoff or have stopped. It is up to date once [`Self::phases`] has changed.
    pub fn unsettled(&self) -> Vec<Arc<TenureState>> {
        let (view, census) = self.census();
        census.unsettled.iter().map(|id| view.groups[id].tenure.clone()).collect()
    }

    pub fn unsettled_count(&self) -> usize {
        self.census.lock().unsettled.len()
    }

    /// As [`Self::phases`], of one group. Hundreds may each wait for their own handoff.
    pub fn phases_of(&self, group: GroupId) -> watch::Receiver<()> {
        let mut all = self.group_phases.lock();
        all.retain(|_, it| !it.is_closed());
        all.entry(group).or_default().subscribe()
    }

    /// The latest view, and its census.
    pub fn census(&self) -> (Arc<View>, Census) {
        let view = self.views.borrow();
        (view.clone(), self.census.lock().clone())
    }

    /// About what the latest view keeps in memory.
    pub fn footprint(&self) -> Footprint {
        self.footprint.lock().clone()
    }

    /// How much the tenures may commit of their own before the log waits for a checkpoint.
    pub fn authored_bytes_max(&self) -> u64 {
        unsaved_bytes_max(self.host.memory_bytes, self.config.logs) as u64
    }

    /// How much of members' writes makes a checkpoint due at the latest.
    pub(crate) fn written_bytes_max(&self) -> u64 {
        self.authored_bytes_max().max(WRITTEN_BYTES_MIN)
    }

    /// Whether the log applies no more until a checkpoint has stored the writes that it holds.
    pub(crate) fn writes_await_checkpoint(&self) -> bool {
        self.usage.unsaved.bytes() >= WRITTEN_MARKS * self.written_bytes_max()
    }

    /// Whether long entries of `writer` must wait for a checkpoint. Each leaves half of what it holds
    /// free, so the busiest stops first, and before the log has to.
    pub fn is_behind_with(&self, writer: Writer) -> bool {
        let Usage { unsaved, is_failing, .. } = &self.usage;
        // No wait would help, and `Full` says so.
        !is_failing.load(Ordering::Relaxed)
            && unsaved.bytes() + unsaved.bytes_of(writer) / 2
                >= WRITTEN_MARKS * self.written_bytes_max()
    }

    /// Whether a checkpoint must begin, so that copies can go on while it is written.
    pub fn copies_need_checkpoint(&self, view: &View) -> bool {
        2 * view.unsaved_copy_bytes() >= unsaved_bytes_max(self.host.memory_bytes, self.config.logs)
    }

    /// Whether copies take no more until a checkpoint has stored the blocks that `view` holds of them.
    pub fn copies_await_checkpoint(&self, view: &View) -> bool {
        view.unsaved_copy_bytes() >= unsaved_bytes_max(self.host.memory_bytes, self.config.logs)
    }

    /// The same, of those that are promised. A remainder waits for the requests before it, so those
    /// pass the mark at which all others stop, and are held only if they fill as much again.
    pub fn promised_copies_await_checkpoint(&self, view: &View) -> bool {
        view.unsaved_copy_bytes() >= 2 * unsaved_bytes_max(self.host.memory_bytes, self.config.logs)
    }

    /// Describes `view` for a copy. A stream with a block that no replica has goes folded.
    pub(crate) fn manifest_of(&self, view: &View) -> Manifest {
        let mut holed = BTreeSet::new();
        if !self.uncopied.borrow().is_empty() {
            holed.extend(self.archive.damaged().iter().map(|key| key.space));
        }
        let streams = view.groups.values().flat_map(|group| group.streams.values());
        let holed = streams.filter(|stream| holed.contains(&stream.space));
        let folded = holed.map(|stream| (stream.space, Folded::of(stream))).collect();
        Manifest { folded, ..Manifest::of(view) }
    }

    pub(crate) fn process(&self) -> Process {
        *self.process.get_or_init(|| self.host.random.bytes())
    }

    /// For a command that commits: this process, and random bytes.
    pub fn salt(&self) -> Salt {
        let (mut salt, process): (Salt, _) = (self.host.random.bytes(), self.process());
        salt[..process.len()].copy_from_slice(&process);
        salt
    }

    /// Only the log's machine publishes.
    pub fn publish(&self, view: Arc<View>, changes: Changes) {
        self.authors.count(&changes.charges, view.time);
        self.authors.count(&self.allowances.count(&changes.caused, view.time), view.time);
        // Under the lock, so that whoever sees the view has been told whose access it changes.
        let mut old = view;
        let footprint = self.footprint().after(&self.view(), &old);
        *self.footprint.lock() = footprint;
        let (last, mut census) = self.census();
        census.follow(&last, &old);
        self.views.send_modify(|view| {
            *self.census.lock() = census;
            std::mem::swap(view, &mut old);
            wake_tails(&self.hubs, &self.fanout, view, &changes);
        });
        if changes.reset || !changes.phases.is_empty() {
            self.phases.send_replace(());
            let (all, groups) = (self.group_phases.lock(), changes.phases.iter());
            match changes.reset {
                true => all.values().for_each(|it| it.send_replace(())),
                false => {
                    groups.filter_map(|id| all.get(&id.group)).for_each(|it| it.send_replace(()))
                }
            }
        }
        for id in changes.homes {
            self.untold.lock().take_if(|leader| leader.send(id).is_err());
        }
    }

    /// For a store whose disk calls are noted in `disk_calls`.
    pub(crate) fn watching(self, disk_calls: Arc<Calls>) -> Self {
        Self { disk_calls, ..self }
    }

    /// While they are, reads that need the disk fail, and their callers go to another replica.
    pub(crate) fn give_up_reads(&self, are_given_up: bool) {
        self.are_reads_given_up
            .send_if_modified(|were| std::mem::replace(were, are_given_up) != are_given_up);
    }

    async fn unless_given_up<T>(
        &self,
        read: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, ReadError> {
        let mut are_given_up = self.are_reads_given_up.subscribe();
        tokio::select! {
            biased;
            _ = are_given_up.wait_for(|it| *it) => Err(ReadError::Unreadable),
            result = read => result,
        }
    }

    /// Runs `read` here if memory is enough for it, and otherwise on a thread that may block.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        self.read_in_turn(async {}, read).await
    }

    /// The same, but the disk is read only while it holds what `turn` gives.
    pub async fn read_in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        turn: impl Future,
        read: impl Fn(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        match read(&self.archive, Reach::Memory) {
            Err(ReadError::NotInMemory) => {
                let _turn = Box::pin(turn).await;
                let state = self.clone();
                let read = self.host.threads.read(move || read(&state.archive, Reach::Disk));
                Box::pin(self.unless_given_up(read)).await
            }
            result => result,
        }
    }

    /// Runs `read` for a copy, on a thread that no load can starve.
    pub async fn read_for_copy<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let state = self.clone();
        let read = self.host.threads.bulk_read(move || read(&state.archive, Reach::Bulk));
        self.unless_given_up(read).await
    }

    /// Runs `read` on the history lane's threads, which give way to all other work.
    pub async fn read_at_leisure<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let state = self.clone();
        let read = self.host.threads.history(async move { read(&state.archive, Reach::Bulk) });
        self.unless_given_up(read).await
    }
}

/// Tells the hubs of a log what a new view changed.
fn wake_tails(hubs: &Hubs<TenureId>, fanout: &Fanout, view: &View, changes: &Changes) {
    if changes.reset {
        hubs.end_all();
    }
    let mut wakes = Wakes::default();
    for (id, user) in &changes.offered {
        hubs.get(id).inspect(|hub| hub.count_offer(*user));
    }
    for (id, user) in &changes.readers {
        hubs.get(id).inspect(|hub| hub.grant(*user, None, &mut wakes));
    }
    for (id, user, position) in &changes.removed {
        hubs.get(id).inspect(|hub| hub.shut_out(*user, *position, &mut wakes));
    }
    fanout.wake_paced(wakes);
    let mut last: Option<(TenureId, Option<Arc<Hub>>)> = None;
    for (id, stream) in &changes.streams {
        last = last.filter(|(last, _)| last == id).or_else(|| Some((*id, hubs.get(id))));
        last.iter().flat_map(|(_, hub)| hub).for_each(|hub| hub.committed(*stream));
    }
    let ended = changes.phases.iter().filter(|id| !view.publishes(**id));
    ended.filter_map(|id| hubs.get(id)).for_each(|hub| hub.check_ending());
}
