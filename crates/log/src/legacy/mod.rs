//! A log of any release as an upgrade reads it, and the log that takes its place. Every call blocks.
//!
//! A start reads no file from before 0.4.0: it refuses them with [`OpenError::Older`].

mod formats;

use std::io::{self, ErrorKind};

use bytes::Bytes;
use guildhall_host::Host;

pub use crate::entry::Position;
use crate::entry::{Ballot, Entry, Mark, count_through};
use crate::history::{History, Lineage};
use crate::time::SavedTime;
use crate::wal::Files;
use crate::wal::format::{self, INDEX_NAME, Record};
use crate::{Config, OpenError};

/// What a [`Machine`](crate::Machine) is given to apply.
pub enum Logged {
    /// A command, with its time.
    Command(u32, Bytes),
    /// A loss, with its revision.
    Loss(u64),
}

/// All that one replica's files hold of a log.
pub struct OldLog {
    /// Whether a start would refuse any of it for its age.
    pub is_older: bool,
    /// The name that it has, or has agreed to, if any.
    pub history: Option<History>,
    /// Whether it is this replica's, and was not being filled.
    pub is_own: bool,
    /// The latest term that it knows of.
    pub term: u64,
    /// The last entry that it has dropped.
    pub trimmed: Option<Position>,
    checkpoint: Mark,
    entries: Vec<Entry>,
    time: Option<SavedTime>,
}

/// How far a machine has come by [`OldLog::replay`].
#[derive(Clone)]
pub struct Replayed {
    mark: Mark,
    term: u64,
    time: Option<SavedTime>,
}

impl OldLog {
    /// Reads the log that goes with a checkpoint's `mark`. `None` if there is neither.
    pub fn read(
        host: &Host,
        config: &Config,
        mark: Option<&[u8]>,
    ) -> Result<Option<Self>, OpenError> {
        let damaged = |damage| OpenError::Damaged { directory: config.directory.clone(), damage };
        let read = |name: &str| {
            let path = config.directory.join(name);
            let read = host.disk.open(&path).and_then(|file| {
                let mut bytes = vec![0; file.size()? as usize];
                file.read_at(0, &mut bytes).map(|()| bytes)
            });
            match read.as_deref().map(format::version) {
                Ok(Some(version)) if version > format::VERSION => {
                    Err(OpenError::NewerFormat { path, version })
                }
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                _ => read.map(Some).map_err(|source| OpenError::Unreadable { path, source }),
            }
        };
        let (checkpoint, is_old_mark) = mark
            .map_or(Some(<_>::default()), formats::read_mark)
            .ok_or_else(|| damaged("the checkpoint's mark is unreadable".into()))?;
        let Some(bytes) = read(INDEX_NAME)? else {
            let names = host.disk.list(&config.directory).unwrap_or_default();
            let has_segments = names.iter().any(|name| format::segment_number(name).is_some());
            return match has_segments || mark.is_some() {
                true => Err(damaged(format!("{INDEX_NAME} is missing"))),
                false => Ok(None),
            };
        };
        let index = formats::read_index(&bytes, config.replica as u8)
            .ok_or_else(|| damaged(format!("{INDEX_NAME} fails its checksum")))?;
        Files::new(host, config).check_owner(&index.owner)?;
        let mut log = Self {
            is_older: is_old_mark || index.is_older(),
            history: index
                .lineage
                .history
                .filter(|_| !index.is_older())
                .or(index.lineage.best_offer()),
            is_own: index.owner.log.is_none() || index.stamp == Some(config.replica as u8),
            term: index.ballot.term,
            trimmed: index.trimmed,
            checkpoint,
            entries: Vec::new(),
            time: index.time,
        };
        for (rank, (number, synced)) in index.segments.iter().enumerate() {
            let name = format::segment_name(*number);
            let mut bytes = read(&name)?.ok_or_else(|| damaged(format!("{name} is missing")))?;
            if rank + 1 < index.segments.len() {
                bytes.truncate(*synced as usize);
            }
            log.is_older |= format::version(&bytes).is_some_and(format::is_older);
            let records = formats::read_segment(&bytes, *synced as usize)
                .ok_or_else(|| damaged(format!("{name} is cut off, or fails its checksum")))?;
            records.into_iter().for_each(|record| log.take(record));
        }
        log.meet_checkpoint().map_err(|damage| damaged(damage.into()))?;
        // Format 1 has no stamp, and a replacement that only waited has no entry.
        log.is_own &= log.trimmed.is_some() || !log.entries.is_empty();
        Ok(Some(log))
    }

    fn take(&mut self, record: Record) {
        let (from_index, entry) = match record {
            Record::Ballot(ballot) => return self.term = ballot.term,
            Record::ThreeWatermarks(_) | Record::Watermarks(_) => return,
            Record::Truncate(index) => (index, None),
            Record::Entry(entry) => (entry.position.index, Some(entry)),
        };
        self.entries.truncate(self.entries.partition_point(|it| it.position.index < from_index));
        self.entries.extend(entry.filter(|_| from_index >= count_through(self.trimmed)));
    }

    fn meet_checkpoint(&mut self) -> Result<(), &'static str> {
        let follows = |before: Option<Position>, entry: &Entry| {
            let at = Some(entry.position);
            (entry.position.index == count_through(before) && at > before).then_some(at)
        };
        self.entries.iter().try_fold(self.trimmed, follows).ok_or("entries are missing")?;
        let saved = self.checkpoint.position;
        if saved == self.trimmed || self.entries.iter().any(|it| Some(it.position) == saved) {
            return Ok(());
        }
        // A peer's state was saved, and the entries that it replaces had not gone yet.
        (saved > self.trimmed).then_some(()).ok_or("it does not meet the checkpoint")?;
        (self.trimmed, self.entries) = (saved, Vec::new());
        Ok(())
    }

    /// The last entry that the checkpoint covers.
    pub fn checkpoint(&self) -> Option<Position> {
        self.checkpoint.position
    }

    /// Each entry's position, and what it holds as it is encoded, unless it only begins a term.
    pub fn entries(&self) -> impl Iterator<Item = (Position, Option<Vec<u8>>)> {
        let encode = |content| bcs::to_bytes(content).expect("it was decoded");
        self.entries.iter().map(move |it| (it.position, it.stamped().map(encode)))
    }

    /// Shows `each` what the entries hold from the checkpoint `through` one of them.
    pub fn replay(
        &self,
        through: Option<Position>,
        mut each: impl FnMut(Position, Vec<Logged>),
    ) -> Replayed {
        let (mut mark, saved) = (self.checkpoint.clone(), self.checkpoint.position);
        let is_due =
            |entry: &&Entry| Some(entry.position) > saved && Some(entry.position) <= through;
        for entry @ Entry { position, .. } in self.entries.iter().filter(is_due) {
            mark.position = Some(*position);
            let Some(content) = entry.stamped() else { continue };
            mark.time = mark.time.max(content.time);
            let loss = content.batch.loss_term().filter(|term| *term > mark.loss_term);
            mark.loss_term = loss.unwrap_or(mark.loss_term);
            let commands = content.batch.commands.iter();
            let commands = commands.map(|it| Logged::Command(mark.time, it.clone()));
            each(
                *position,
                commands.chain(loss.map(|_| Logged::Loss(content.batch.origin))).collect(),
            );
        }
        Replayed { mark, term: self.term, time: self.time.clone() }
    }
}

impl Replayed {
    /// The term of the last loss that was applied, or 0.
    pub fn loss_term(&self) -> u64 {
        self.mark.loss_term
    }

    /// Takes in a time that the server had reached. Format 1 saved none, and a log with none believes
    /// any clocks.
    pub fn reach(&mut self, time: u32) {
        if time > 0 {
            self.time.get_or_insert_default().reach(time);
        }
    }

    /// The mark with which to checkpoint the machine, as a part of `history`.
    pub fn mark(&self, history: History) -> Vec<u8> {
        self.mark.encode(Some(history))
    }

    /// Writes a log that goes on from that checkpoint into a new directory.
    pub fn write(
        &self,
        host: &Host,
        config: &Config,
        history: History,
        is_own: bool,
    ) -> io::Result<()> {
        let term = self.term.max(self.mark.position.map_or(0, |it| it.term));
        let mut files = Files::new(host, config);
        files.stamp = files.stamp.or(is_own.then_some(files.replica));
        (files.lineage, files.time) = (Lineage::of(history), self.time.clone());
        (files.ballot, files.trimmed) = (Ballot::spent(term), self.mark.position);
        files.pin()
    }
}
