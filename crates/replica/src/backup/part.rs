//! One log's store in a backup, and the checkpoint that it holds. Every call blocks.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use guildhall_machine::View;
use guildhall_machine::history::{
    Archive, BLOCK_SLOTS, Block, Stream, block_positions, skeleton_key,
};
use guildhall_protocol::{GroupId, Index, PublicKey, StreamId};
use guildhall_store::{Batch, Key, PackStore, Store, StoreError};

use super::label::Label;
use super::{BackupError, Damage, LostCommits, Progress};

pub struct Part {
    pub log: u8,
    pub path: PathBuf,
    pub store: Arc<PackStore>,
    pub archive: Arc<Archive>,
    pub view: View,
    /// `None` until the first checkpoint, and if that is lost.
    pub label: Option<Label>,
    /// The groups that `view` lacks, since their state is damaged.
    pub lost_groups: Vec<GroupId>,
    /// See [`PackStore::open_backup`].
    pub lost_files: Vec<String>,
    /// The blocks of `view` that cannot be read, the label's holes among them.
    pub lost_blocks: BTreeSet<Key>,
    /// The other blocks, where they have no sound skeleton.
    pub bare_blocks: Vec<(Key, (GroupId, StreamId))>,
    /// Some other value has no sound copy.
    has_damaged_state: bool,
}

impl Part {
    /// Reads all of the store, and changes nothing.
    pub fn read(
        (store, lost_files): (PackStore, Vec<String>),
        (path, log): (PathBuf, u8),
        progress: &Progress,
    ) -> Result<Self, BackupError> {
        let (store, mut lost_groups) = (Arc::new(store), Vec::new());
        let archive = Arc::new(Archive::new(store.clone()));
        let loaded = guildhall_machine::salvage(&archive, |tenure, error| {
            lost_groups.push(tenure.group);
            error.is_damage().then_some(()).ok_or(error)
        });
        let (view, mark) = match loaded {
            Err(error) if error.is_damage() => (View::default(), None),
            loaded => loaded.map_err(BackupError::at(&path))?,
        };
        let label = mark.map(|mark| Label::decode(&mark, &path)).transpose()?;
        if let Some(other) = label.as_ref().filter(|label| label.log != log) {
            return Err(BackupError::Foreign { path, whose: format!("log {}", other.log) });
        }
        let (lost_blocks, bare_blocks, has_damaged_state) = Default::default();
        let mut part = Self {
            log,
            path,
            store,
            archive,
            view,
            label,
            lost_groups,
            lost_files,
            lost_blocks,
            bare_blocks,
            has_damaged_state,
        };
        part.inspect(progress).map_err(BackupError::at(&part.path))?;
        Ok(part)
    }

    fn inspect(&mut self, progress: &Progress) -> Result<(), StoreError> {
        let (commits, size) = (self.commits(), self.store.size() as f64);
        progress.expect(commits);
        let advance = |bytes| progress.advance((commits as f64 * bytes as f64 / size) as u64);
        let damaged = self.store.inspect(advance)?;
        let is_lost = |key: &Key| {
            let length = self.store.lengths(key.space, key.index..key.index + 1);
            damaged.contains(key) || matches!(length[..], [] | [0])
        };
        self.lost_blocks =
            self.streams().flat_map(|it| self.blocks_of(it)).filter(is_lost).collect();
        let blocks = self.streams().flat_map(|it| self.blocks_of(it).map(|key| (key, it.names())));
        self.bare_blocks =
            blocks.filter(|(key, _)| !is_lost(key) && is_lost(&skeleton_key(*key))).collect();
        self.has_damaged_state = !damaged.is_subset(&self.lost_blocks);
        Ok(())
    }

    /// Fails if it is another server's.
    pub fn belongs_to(&self, server: PublicKey) -> Result<(), BackupError> {
        match self.label.as_ref().filter(|label| label.server != server) {
            Some(Label { server, .. }) => Err(BackupError::Foreign {
                path: self.path.clone(),
                whose: format!("the server {server}"),
            }),
            None => Ok(()),
        }
    }

    /// Stages the removal of what is left of each lost group, or of a lost checkpoint, so that they
    /// can be fetched as new.
    pub fn remove_remains(&self) -> Result<(), StoreError> {
        let removals = match self.label {
            Some(_) if self.lost_groups.is_empty() => return Ok(()),
            Some(_) => guildhall_machine::unused(&self.archive, &self.view),
            None => self.store.spaces(),
        };
        self.archive.damaged().into_iter().for_each(|key| self.archive.mended(key));
        self.store.commit(Batch { removals, ..Batch::default() })
    }

    /// Whether the stored state is other than `view` has it, so that no checkpoint can build on it.
    pub fn needs_rewrite(&self) -> bool {
        self.view.format() < guildhall_machine::FORMAT
            || self.has_damaged_state
            || !self.lost_groups.is_empty()
            || !self.lost_files.is_empty()
    }

    /// Takes in a staged checkpoint, which lacks nothing that the server has.
    pub fn move_to(&mut self, view: View, label: Label) {
        (self.view, self.label) = (view, Some(label));
        self.bare_blocks.clear();
        (self.lost_groups, self.lost_files, self.lost_blocks, self.has_damaged_state) =
            Default::default();
    }

    pub fn label(&self) -> Result<&Label, BackupError> {
        self.label.as_ref().ok_or_else(|| BackupError::Partial(self.path.clone()))
    }

    pub fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.view.groups.values().flat_map(|group| group.streams.values().map(Arc::as_ref))
    }

    pub fn commits(&self) -> u64 {
        self.streams().map(Stream::size).sum()
    }

    fn blocks_of(&self, stream: &Stream) -> impl Iterator<Item = Key> + use<> {
        let (space, full) = (stream.space, stream.size() / BLOCK_SLOTS);
        let has_last = self.store.lengths(space, full..full + 1).len() as u64;
        (0..full + has_last).map(move |index| Key { space, index })
    }

    /// Reads each stored block of the checkpoint. `each` gets `None` for one that is lost.
    pub fn read_blocks(
        &self,
        progress: &Progress,
        mut each: impl FnMut(&Stream, Key, Option<Block>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for stream in self.streams() {
            for key in self.blocks_of(stream) {
                let block = self.archive.load(key).ok();
                if block.is_none() && !self.lost_blocks.contains(&key) {
                    let damage =
                        format!("a block of {} could be read only once", self.path.display());
                    return Err(StoreError::Damaged(damage));
                }
                each(stream, key, block)?;
                progress.advance(if key.index < stream.size() / BLOCK_SLOTS {
                    BLOCK_SLOTS
                } else {
                    0
                });
            }
            progress.advance(stream.size() % BLOCK_SLOTS);
        }
        Ok(())
    }

    /// How many blocks it lacks, whether the server had them or not.
    pub fn count_lost_blocks(&self) -> usize {
        let holes = self.label.iter().flat_map(|label| &label.holes);
        let holes = holes.map(|&(space, index)| Key { space, index });
        let is_held =
            |key: &Key| !self.store.lengths(key.space, key.index..key.index + 1).is_empty();
        self.lost_blocks.union(&holes.filter(is_held).collect()).count()
    }

    /// Adds its own to `damage`.
    pub fn report(&self, damage: &mut Damage, has_twins: bool) {
        let files = self.store.damaged_files(has_twins);
        damage.damaged_files.extend(files.iter().map(|name| self.path.join(name)));
        let Some(label) = &self.label else { return damage.lost_logs.push(self.log) };
        damage.lost_groups.extend(&self.lost_groups);
        damage.doubtful_logs.extend(self.lost_files.first().map(|_| self.log));
        for held in self.view.groups.values().take_while(|_| !self.lost_blocks.is_empty()) {
            for (&id, stream) in &held.streams {
                let is_lost = |key: &Key| self.lost_blocks.contains(key) && !label.has_hole(*key);
                let lost =
                    Vec::from_iter(self.blocks_of(stream).filter(is_lost).map(|it| it.index));
                let position = |index| {
                    stream
                        .numbering(&held.tenure.chain)
                        .map_or(index, |it| it.position(Index(index)))
                };
                damage.lost_commits.extend(lost.chunk_by(|a, b| a + 1 == *b).map(|run| {
                    LostCommits {
                        group: held.id().group,
                        stream: id,
                        first: position(block_positions(run[0]).start),
                        last: position(
                            block_positions(run[run.len() - 1]).end.min(stream.size()) - 1,
                        ),
                    }
                }));
            }
        }
    }
}
