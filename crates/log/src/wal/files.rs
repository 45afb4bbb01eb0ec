//! Changes to the log's files. Every call blocks, and after a failure is repeated until it works.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_host::{Disk, File, Host, Random, erase_set_aside, set_aside};

use super::format::{self, INDEX_NAME, Index, Original, Owner, Record};
use super::segment::{Copied, Place, Segment};
use super::tally::{self, Tally};
use crate::Config;
use crate::entry::{Ballot, Position, count_through};
use crate::history::Lineage;
use crate::membership::planned_voters;
use crate::time::SavedTime;
use crate::watermarks::Watermarks;

/// Bounds what a trim has to copy, and what a start reads at once.
const SEGMENT_BYTES: u64 = 32 << 20;

pub struct Files {
    pub disk: Arc<dyn Disk>,
    random: Arc<dyn Random>,
    pub directory: PathBuf,
    pub owner: Owner,
    pub replica: u8,
    /// It has no fellow, by its config and by its membership.
    pub is_alone: bool,
    /// See [`Index::committed`].
    pub committed: Option<Position>,
    pub stamp: Option<u8>,
    pub lineage: Lineage,
    /// They are not the files that the last replica to catch up in them wrote.
    pub is_copy: bool,
    /// What showed that at the start, in the operator's words.
    pub copy_sign: Option<&'static str>,
    pub tally: Option<Tally>,
    pub generation: u32,
    pub watermarks: Watermarks,
    pub time: Option<SavedTime>,
    pub ballot: Ballot,
    pub trimmed: Option<Position>,
    /// Oldest first. Records go to the last.
    pub segments: Vec<Segment>,
    /// Above the number of every file that the index on disk might name.
    pub next_number: u64,
    pub index: IndexState,
    /// A finished segment that a failed call has yet to enter in the index, with its records.
    prepared: Option<(Segment, Vec<Place>)>,
    /// An index with a second name, which is to be marked once it has been replaced.
    linked: Option<Arc<dyn File>>,
}

/// The new places of the entries that a trim had to move, or why it could not read them.
pub type Moved = io::Result<Vec<Place>>;

/// What a start found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IndexState {
    Current,
    /// There is none, or it lacks the stamp that it gets on its first opening.
    Unwritten,
    /// Nothing may be changed until the files are set aside.
    Damaged,
}

impl Files {
    pub fn new(host: &Host, config: &Config) -> Self {
        let (log, is_alone) = (Some((config.server, config.number)), config.members.len() == 1);
        Self {
            disk: host.disk.clone(),
            random: host.random.clone(),
            directory: config.directory.clone(),
            owner: Owner { log, founders: planned_voters(&config.members) },
            is_alone,
            committed: None,
            replica: config.replica as u8,
            stamp: is_alone.then_some(config.replica as u8),
            lineage: Lineage::default(),
            is_copy: false,
            copy_sign: None,
            tally: None,
            generation: 0,
            watermarks: Watermarks::default(),
            time: None,
            ballot: Ballot::spent(0),
            trimmed: None,
            segments: Vec::new(),
            next_number: 0,
            index: IndexState::Unwritten,
            prepared: None,
            linked: None,
        }
    }

    pub fn is_own(&self) -> bool {
        self.stamp == Some(self.replica)
    }

    /// Nothing is written until the replica has met its peers, so a wrong start leaves no trace.
    fn is_blank(&self) -> bool {
        self.index == IndexState::Unwritten && self.lineage == Lineage::default()
    }

    /// Makes durable whatever the last process left unsynced, since all that was read counts.
    pub fn settle(&mut self) -> io::Result<()> {
        if self.is_blank() {
            return Ok(());
        }
        self.disk.create_dir(&self.directory)?;
        self.disk.sync_dir(&self.directory)?;
        if self.index == IndexState::Damaged {
            return Ok(());
        }
        if let Some(last) = self.segments.last_mut() {
            last.cut()?;
            last.file.sync()?;
        }
        // A seed's index stays until the first change, since this start may be taken back.
        if self.index == IndexState::Unwritten && self.stamp.is_none() {
            self.pin()?;
        }
        if self.is_own() {
            erase_set_aside(&*self.disk, &self.directory)?;
        }
        self.sweep()
    }

    /// Writes `records` with one sync, and says where each went.
    pub fn append(&mut self, records: &[Record]) -> io::Result<Vec<Place>> {
        let history = self.lineage.history;
        let is_closed = |last: &Segment| last.size >= SEGMENT_BYTES || !last.takes(history);
        if self.segments.last().is_none_or(is_closed) {
            self.roll()?;
        }
        let places = self.segments.last_mut().expect("a segment was just made").append(records)?;
        if let Some(tally) = &mut self.tally {
            tally.advance(&*self.disk, &self.directory);
        }
        for record in records {
            match record {
                Record::Ballot(ballot) => self.ballot = *ballot,
                Record::Watermarks(watermarks) => self.watermarks = *watermarks,
                Record::Entry(_) | Record::Truncate(_) | Record::ThreeWatermarks(_) => {}
            }
        }
        Ok(places)
    }

    /// Starts a new segment, unless the last is still empty.
    pub fn roll(&mut self) -> io::Result<()> {
        let is_fresh = |last: &Segment| !last.has_records && last.takes(self.lineage.history);
        if self.index == IndexState::Damaged || self.segments.last().is_some_and(is_fresh) {
            return Ok(());
        }
        self.flush()?;
        let (segment, _) = self.prepare(&[])?;
        self.adopt([self.segments.clone(), vec![segment]].concat(), self.trimmed)
    }

    /// Lets go of every byte up to `trimmed`. `kept` are the entries after it that share a segment
    /// with the first of them. If they cannot be read, everything stays.
    pub fn trim(&mut self, trimmed: Option<Position>, kept: &[Place]) -> io::Result<Moved> {
        self.flush()?;
        let first = kept.first().map(|place| place.segment);
        let later = self.segments.iter().skip_while(|segment| Some(segment.number) != first);
        let mut segments: Vec<_> = later.cloned().collect();
        let mut moved = Vec::new();
        if segments.first().is_none_or(|first| first.lowest_index < count_through(trimmed)) {
            let copies = match kept.iter().map(Place::copy).collect::<io::Result<Vec<_>>>() {
                Ok(copies) => copies,
                Err(error) => {
                    self.prepared = None;
                    return Ok(Err(error));
                }
            };
            let mut copy;
            (copy, moved) = self.prepare(&copies)?;
            // The first of them counts even if it was spoilt.
            copy.lowest_index = if kept.is_empty() { u64::MAX } else { count_through(trimmed) };
            segments.splice(..segments.len().min(1), [copy]);
        }
        self.adopt(segments, trimmed).map(|()| Ok(moved))
    }

    /// Makes `records` all that follows `trimmed`, in one step.
    pub fn replace_all(&mut self, trimmed: Option<Position>, records: &[Record]) -> io::Result<()> {
        let (mut segment, _) = self.prepare(&[])?;
        segment.append(records)?;
        segment.flush()?;
        self.adopt(vec![segment], trimmed)
    }

    /// Notes the last segment's size in the index, so that cutting it shorter would show.
    pub fn pin(&mut self) -> io::Result<()> {
        if self.index == IndexState::Damaged || self.is_blank() {
            return Ok(());
        }
        self.flush()?;
        self.adopt(self.segments.clone(), self.trimmed)
    }

    /// Stamps the data as this replica's own and whole, after which what was set aside can go.
    pub fn claim(&mut self) -> io::Result<()> {
        (self.stamp, self.is_copy) = (Some(self.replica), false);
        self.pin()?;
        erase_set_aside(&*self.disk, &self.directory)
    }

    /// Renames every file of the log, and begins again with none. A crash leaves it damaged or empty.
    pub fn set_aside(&mut self) -> io::Result<()> {
        let is_ours = |name: &str| {
            name == INDEX_NAME || format::segment_number(name).or(tally::count_in(name)).is_some()
        };
        set_aside(&*self.disk, &self.directory, is_ours)?;
        (self.segments, self.stamp, self.index) = (Vec::new(), None, IndexState::Unwritten);
        Ok(())
    }

    /// Removes the segments that the index does not name.
    pub fn sweep(&mut self) -> io::Result<()> {
        let named = |number| self.segments.iter().any(|segment| segment.number == number);
        let mut names = self.disk.list(&self.directory)?;
        names.retain(|name| format::segment_number(name).is_some_and(|number| !named(number)));
        names.iter().try_for_each(|name| self.disk.remove(&self.directory.join(name)))?;
        self.disk.sync_dir(&self.directory)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.segments.last_mut().map_or(Ok(()), Segment::flush)
    }

    /// A durable segment with copies of `entries`, which the index does not name yet.
    fn prepare(&mut self, entries: &[Copied]) -> io::Result<(Segment, Vec<Place>)> {
        if self.prepared.is_none() {
            let salt = u64::from_le_bytes(self.random.bytes());
            let bytes = format::empty_segment(salt, self.lineage.history);
            let start = format::read_segment_start(&bytes).expect("it was just written");
            let file = self.create(&format::segment_name(self.next_number))?;
            file.append(&bytes)?;
            let mut segment = Segment::new(self.next_number, file, start);
            let places = segment.append_copies(entries)?;
            self.disk.sync_dir(&self.directory)?;
            self.next_number += 1;
            self.prepared = Some((segment, places));
        }
        Ok(self.prepared.clone().expect("it was just set"))
    }

    /// Replaces the index. A crash leaves the old one or the new, each with all its segments.
    fn adopt(&mut self, segments: Vec<Segment>, trimmed: Option<Position>) -> io::Result<()> {
        let draft = format!("{INDEX_NAME}.new");
        let file = self.create(&draft)?;
        // Another tally is the sign of a copy, and must stay for as long as the files are one.
        if !self.is_alone && !self.is_copy {
            self.tally = Some(Tally::keep_one(&*self.disk, &self.directory, self.tally)?);
        }
        let last_segment = segments.last().map(|last| last.file.id()).transpose()?;
        let original = Original::Is { index: file.id()?, last_segment };
        let index = Index {
            owner: self.owner.clone(),
            ballot: self.ballot,
            trimmed,
            segments: segments.iter().map(|segment| (segment.number, segment.size)).collect(),
            stamp: self.stamp,
            time: self.time.clone(),
            lineage: self.lineage.clone(),
            original: if self.is_copy { Original::Elsewhere } else { original },
            tally: self.tally.map(|tally| tally.id),
            generation: self.generation,
            watermarks: self.watermarks,
            committed: self.committed,
            extensions: <_>::default(),
        };
        file.append(&format::index_file(&index))?;
        file.sync()?;
        self.replace_index(&self.directory.join(draft))?;
        (self.segments, self.trimmed, self.prepared) = (segments, trimmed, None);
        self.index = IndexState::Current;
        Ok(())
    }

    /// Hard links to the log's files keep up with it only until the index is replaced, so the one
    /// that they are left with is marked. To mark it first would make a copy of a crash.
    fn replace_index(&mut self, draft: &Path) -> io::Result<()> {
        let path = self.directory.join(INDEX_NAME);
        let is_linked = |old: &Arc<dyn File>| old.stat().is_ok_and(|stat| stat.is_linked);
        self.linked = self.linked.take().or_else(|| self.disk.open(&path).ok().filter(is_linked));
        self.disk.rename(draft, &path)?;
        self.disk.sync_dir(&self.directory)?;
        if let Some(old) = self.linked.take()
            && let Err(error) = old.append(format::REPLACED).and_then(|()| old.sync())
        {
            tracing::warn!(%error, "cannot mark a hard link to the log's index as outdated");
        }
        Ok(())
    }

    /// A new, empty file, in place of any that a failed call left.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.index == IndexState::Unwritten {
            self.disk.create_dir(&self.directory)?;
        }
        let path = self.directory.join(name);
        match self.disk.create(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.disk.remove(&path)?;
                self.disk.create(&path)
            }
            created => created,
        }
    }
}
