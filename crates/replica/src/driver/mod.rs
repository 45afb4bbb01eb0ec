//! Drives the replicated decisions from a log: applies commands, publishes views, saves checkpoints.

mod catch_up;
mod deferred;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::BoxFuture;
use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::{Changes, Command, Outcome, Saved, TenureId, Undo, View, Write, period};
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Content, GroupId, StreamId, Time, encode};
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::deferred::Deferred;
use crate::disk::Writer;
use crate::shard_state::ShardState;

/// A checkpoint is due after about this much log, or four times the last one's states, if more.
const CHECKPOINT_BYTES: usize = 32 << 20;
/// Or once a stream has this many purged ranges to store. One purge may have to merge them all.
const PENDING_RANGES_MAX: usize = 1 << 16;

pub struct Machine {
    view: View,
    changes: Changes,
    deferred: Deferred,
    undo: Undo,
    state: Arc<ShardState>,
    opened_mark: Option<Vec<u8>>,
    /// What the last checkpoint holds, and what the running one does.
    saved: Arc<View>,
    saving: Option<oneshot::Receiver<(View, Saved)>>,
    saved_at: Instant,
    bytes_since: usize,
    /// The same of the tenures' own commits, up to the last publication.
    authored_bytes: u64,
    /// Of those that the running checkpoint holds, or a failed one did.
    saving_authored_bytes: u64,
    /// A stream has reached [`PENDING_RANGES_MAX`] since the last checkpoint ended.
    has_many_ranges: bool,
    /// The streams that recent checkpoints wrote, each with the time of the last that did.
    written: BTreeMap<(GroupId, StreamId), Time>,
}

impl Machine {
    pub fn new(state: Arc<ShardState>, opened_mark: Option<Vec<u8>>) -> Self {
        let saved = state.view();
        Self {
            view: (*saved).clone(),
            changes: Changes::default(),
            deferred: Deferred::default(),
            undo: Undo::default(),
            state,
            opened_mark,
            saved,
            saving: None,
            saved_at: Instant::now(),
            bytes_since: 0,
            authored_bytes: 0,
            saving_authored_bytes: 0,
            has_many_ranges: false,
            written: BTreeMap::new(),
        }
    }

    fn carry_out(&mut self, time: Time, logged: Bytes, may_defer: bool) -> Option<Outcome> {
        self.state.checkpoints.refill.applied.fetch_add(1, Ordering::SeqCst);
        let (format, command) = Command::decode(&logged).expect("a replica proposed the command");
        self.state.usage.note_applied(logged.len() + command.skeleton_bytes());
        Command::proposer(&logged).into_iter().for_each(|it| self.view.count_command_of(it));
        if may_defer && self.deferred.keep(&mut self.view, time, &command, &logged) {
            self.view.time = time;
            self.undo.reset();
            return None;
        }
        if !self.deferred.is_empty() {
            self.undo.reset();
        }
        self.bytes_since += self.deferred.apply_before(&command, &mut self.view, &mut self.changes);
        self.bytes_since += logged.len();
        if let Command::Write { tenure, writes, .. }
        | Command::WriteWithContact { tenure, writes, .. } = &command
            && let Some(longest) = writes.iter().max_by_key(|it| text_bytes(it))
        {
            let writer = Writer::of(tenure.group, longest.addressed.stream);
            self.state.usage.unsaved.add(writer, logged.len());
        }
        self.view.replay_as(format);
        if format < guildhall_machine::FORMAT {
            self.state.has_earlier_commands.store(true, Ordering::Relaxed);
        } else if format > guildhall_machine::FORMAT {
            self.state.archive.may_take_pieces.store(true, Ordering::Relaxed);
        }
        if period(time) != period(self.view.time) && self.deferred.is_empty() {
            let sample = (period(time), Arc::new(self.view.clone()));
            *self.state.comparison.sample.lock() = Some(sample);
        }
        let outcome = self.undo.apply(&mut self.view, time, command, logged, &mut self.changes);
        self.deferred.prune(&self.view);
        Some(outcome)
    }

    /// A small command can commit in thousands of circles, so the log's size says nothing of this.
    fn unsaved_authored_bytes(&self) -> u64 {
        self.authored_bytes + self.changes.authored_bytes
    }

    fn unpublished_commits(&self) -> u64 {
        let published = self.state.view();
        let added = |(id, name): &(TenureId, StreamId)| {
            let before = published.groups.get(id).filter(|group| group.tenure.governs())?;
            let size = self.view.groups.get(id)?.streams.get(name)?.size();
            size.checked_sub(before.streams.get(name).map_or(0, |stream| stream.size()))
        };
        self.changes.streams.iter().filter_map(added).sum()
    }

    /// Lets go of what may be the last of a large state, on a thread that no command waits for.
    fn free(&self, state: impl Send + 'static) {
        self.state.host.threads.spawn_bulk(Box::new(move || drop(state)));
    }

    /// Frees the retry indexes of streams that have fallen idle, so that all of them together hold
    /// only the entries of the last few minutes.
    fn forget_retries(&mut self) {
        let now = self.view.time;
        // The index rounds a withheld slot's deadline up, by as much again.
        let is_old = |_: &_, time: &mut Time| time.saturating_add(2 * DEADLINE_S_MAX) < now;
        for ((group, name), _) in self.written.extract_if(.., is_old) {
            for id in Vec::from_iter(self.view.held(group).map(|held| held.id())) {
                if let Some(stream) = self.view.stream_mut(id, name) {
                    stream.forget_retries(now);
                }
            }
        }
    }
}

fn text_bytes(write: &Write) -> usize {
    match &write.addressed.entry.content {
        Content::Message { body, .. } => body.len(),
        _ => 0,
    }
}

pub fn apply_loss(view: &mut View, revision: u64, changes: &mut Changes) {
    view.hold(changes);
    // Earlier releases kept them, and their logs must replay as they ran.
    if revision > 0 {
        view.drop_unfinished_copies(changes);
    }
    if revision > 1 {
        view.mark_vaults_restored();
    }
}

impl guildhall_log::Machine for Machine {
    type Outcome = Outcome;
    /// With the catch-up's hold on the blocks that it stored.
    type Staged = (View, Arc<()>);

    fn opened_mark(&self) -> Option<Vec<u8>> {
        self.opened_mark.clone()
    }

    fn newer_format(command: &[u8]) -> Option<u32> {
        Command::newer_format(command).map(u32::from)
    }

    fn apply(&mut self, time: Time, logged: Bytes) -> Outcome {
        self.carry_out(time, logged, false).expect("only a replay defers")
    }

    fn replay(&mut self, time: Time, logged: Bytes) {
        self.carry_out(time, logged, true);
    }

    fn apply_loss(&mut self, revision: u64) {
        self.state.checkpoints.refill.applied.fetch_add(1, Ordering::SeqCst);
        self.undo.reset();
        self.state.archive.end_catch_ups();
        apply_loss(&mut self.view, revision, &mut self.changes);
        self.deferred.prune(&self.view);
    }

    fn restarts(&self) -> Option<Arc<dyn guildhall_log::Restarts>> {
        Some(self.state.clone())
    }

    fn publish(&mut self) {
        self.undo.reset();
        metrics::counter!("guildhall_commits_total").increment(self.unpublished_commits());
        self.view.unfolded_commits = self.deferred.commits(&self.view);
        if self.view.erasures != self.state.view().erasures {
            let streams = self.changes.streams.iter();
            let mut streams =
                streams.filter_map(|(id, name)| self.view.groups.get(id)?.streams.get(name));
            self.has_many_ranges |=
                streams.any(|stream| stream.pending_ranges() >= PENDING_RANGES_MAX);
        }
        self.authored_bytes = self.unsaved_authored_bytes();
        let authored_bytes = self.authored_bytes + self.saving_authored_bytes;
        self.state.usage.authored_bytes.store(authored_bytes, Ordering::Relaxed);
        let old = self.state.view();
        self.state.publish(Arc::new(self.view.clone()), std::mem::take(&mut self.changes));
        if self.view.unsaved_copy_bytes() > old.unsaved_copy_bytes() {
            self.free(old);
        }
    }

    fn wants_checkpoint(&self) -> bool {
        // The copies are about to go, unless a quorum waits for a refill, which waits for this.
        if self.state.fold_mark.was_left() {
            return self.state.checkpoints.is_asked_for.load(Ordering::Relaxed)
                || self.awaits_checkpoint();
        }
        let state_bytes = self.state.checkpoints.state_bytes.load(Ordering::Relaxed);
        let erasing = self.awaits_erasure() || self.state.checkpoints.has_strays();
        let rewriting = self.state.checkpoints.rewrite.load(Ordering::Relaxed);
        // The last one's view holds the old version of each stream that has changed since.
        let frees_memory = self.bytes_since > 0 && self.state.host.shortage.is_on();
        // Replicas apply the same bytes, and should not all be busy saving at one moment.
        let due_bytes =
            (self.state.host.buffer_bytes(CHECKPOINT_BYTES as u64) as usize).max(4 * state_bytes);
        self.bytes_since >= due_bytes - due_bytes / 8 * (self.state.config.replica % 4)
            || self.state.usage.unsaved.bytes() >= self.state.written_bytes_max()
            || 2 * self.unsaved_authored_bytes() >= self.state.authored_bytes_max()
            || self.has_many_ranges
            || self.state.copies_need_checkpoint(&self.view)
            || self.state.checkpoints.is_asked_for.load(Ordering::Relaxed)
            // Nothing more will come, and the log takes the room that it lacks until this is stored.
            || self.bytes_since > 0 && self.state.usage.sits_out()
            || (erasing || rewriting || frees_memory) && self.saved_at.elapsed() >= SWEEP_PERIOD
    }

    fn awaits_checkpoint(&self) -> bool {
        self.saving_authored_bytes + self.unsaved_authored_bytes()
            >= self.state.authored_bytes_max()
            || self.state.writes_await_checkpoint()
    }

    fn awaits_erasure(&self) -> bool {
        self.view.erasures != self.saved.erasures
    }

    fn checkpoint(&mut self, mark: Vec<u8>) -> BoxFuture<'static, io::Result<()>> {
        self.undo.reset();
        self.state.fold_mark.set(!self.deferred.is_empty());
        self.deferred.apply(None, &mut self.view, &mut self.changes);
        self.forget_retries();
        self.state.checkpoints.is_asked_for.store(false, Ordering::Relaxed);
        let (mut view, last) = (self.view.clone(), self.saved.clone());
        let (done, result) = oneshot::channel();
        self.saving = Some(result);
        (self.saved_at, self.bytes_since) = (Instant::now(), 0);
        self.saving_authored_bytes += self.unsaved_authored_bytes();
        (self.authored_bytes, self.changes.authored_bytes) = (0, 0);
        self.state.usage.unsaved.begin_checkpoint();
        let (state, threads) = (self.state.clone(), self.state.host.threads.clone());
        let applied_bytes = state.usage.applied_bytes();
        let save = move || {
            let saved = state.checkpoints.save(&state.archive, &view, &last, mark);
            state.fold_mark.set(false);
            state.usage.note_checkpoint(applied_bytes, saved.is_ok());
            state.duties.note("save a checkpoint, which erasure waits for", saved.as_ref().err());
            let saved = saved.map_err(io::Error::other)?;
            // The next checkpoint is compared with this view, which must not keep its blocks alive.
            view.forget(&saved.streams);
            let _ = done.send((view, saved));
            Ok(())
        };
        Box::pin(async move { threads.bulk(save).await })
    }

    fn checkpoint_saved(&mut self) {
        let Some(mut result) = self.saving.take() else { return };
        let (view, Saved { streams, to_erase, .. }) =
            result.try_recv().expect("the checkpoint succeeded");
        self.view.forget_like(&streams, &view);
        self.written
            .extend(streams.iter().map(|(id, it)| ((id.group, it.tip().stream()), view.time)));
        self.view.forget_copies(&view);
        (self.has_many_ranges, self.saving_authored_bytes) = (false, 0);
        self.state.usage.unsaved.checkpoint_saved();
        self.publish();
        self.state.checkpoints.checkpointed(&self.state.archive, to_erase);
        let old = std::mem::replace(&mut self.saved, Arc::new(view));
        self.free((old, streams));
    }

    fn manifest(&self) -> Box<dyn FnOnce() -> Bytes + Send> {
        let (mut view, mut deferred) = (self.view.clone(), self.deferred.clone());
        let state = self.state.clone();
        // The fellow will ask for those runs, and a checkpoint publishes them.
        state.checkpoints.is_asked_for.fetch_or(!deferred.is_empty(), Ordering::Relaxed);
        Box::new(move || {
            deferred.apply(None, &mut view, &mut Changes::default());
            encode(&state.manifest_of(&view)).into()
        })
    }

    fn fetch(&self, manifest: Bytes, from: usize) -> BoxFuture<'static, io::Result<Self::Staged>> {
        Box::pin(catch_up::catch_up(self.state.clone(), self.view.clone(), manifest, from))
    }

    fn install(&mut self, (staged, _hold): Self::Staged) {
        self.deferred = Deferred::default();
        self.view = View { erasures: self.view.erasures + 1, ..staged };
        self.state.checkpoints.refill.applied.fetch_add(1, Ordering::SeqCst);
        self.state.checkpoints.refill.fetched.lock().1.clear();
        self.state.archive.end_catch_ups();
        // The refill has stored purged blocks of its own, and kept no list of them.
        self.state.checkpoints.refilled.store(true, Ordering::Relaxed);
        self.changes.reset = true;
        self.publish();
    }
}
