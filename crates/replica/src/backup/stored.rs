//! A backup's files. Every call but [`check`] blocks.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_host::{Disk, Host};
use guildhall_log::{History, SavedTime};
use guildhall_machine::history::{Archive, BLOCK_SLOTS, Block, Stream, block_positions};
use guildhall_machine::{Misdated, TenureId, View};
use guildhall_protocol::{GroupId, PublicKey, StreamId, Time, decode, encode};
use guildhall_store::{Key, Limits, PackStore, Space, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{BackupError, Progress, Summary};

const PREFIX: &str = "backup-";

/// What a backup's checkpoint has in place of a log's mark.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub server: PublicKey,
    pub log: u8,
    pub history: History,
    /// Drawn for each checkpoint, so that replicas which are restored from two never join.
    pub name: u64,
    pub time: SavedTime,
    /// The blocks that the server had lost. Any other that cannot be read is damage.
    pub holes: BTreeSet<(Space, u64)>,
    /// The spaces whose replaced values hold purged text or a spent key, or `None` if any may. They are
    /// erased after this checkpoint is published, and by the next run in case this one stopped first.
    pub to_erase: Option<BTreeSet<Space>>,
}

impl Label {
    /// No mark of a log begins with this.
    const VERSION: u8 = 0x82;
    /// That of 0.5.0. See [`saved_time`].
    const FIRST_VERSION: u8 = 0x81;

    pub fn encode(&self) -> Vec<u8> {
        encode(&(Self::VERSION, self))
    }

    fn decode(mark: &[u8], path: &Path) -> Result<Self, BackupError> {
        let damaged = || BackupError::Damaged { path: path.into(), damage: "no label".into() };
        match mark.split_first() {
            Some((&Self::VERSION, label)) => decode(label).map_err(|_| damaged()),
            Some((&Self::FIRST_VERSION, label)) => {
                let (server, log, history, name, time, misdated, holes, to_erase) =
                    decode(label).map_err(|_| damaged())?;
                Ok(Self {
                    server,
                    log,
                    history,
                    name,
                    time: saved_time(time, misdated),
                    holes,
                    to_erase,
                })
            }
            Some((&version, _)) if version > Self::VERSION => Err(BackupError::Newer(path.into())),
            _ => Err(damaged()),
        }
    }

    /// Takes in what the server has said of some blocks of `view`: whether it has each.
    pub fn note_holes(&mut self, view: &View, blocks: &BTreeSet<(TenureId, StreamId, u64, bool)>) {
        for &(tenure, stream, index, is_sound) in blocks {
            let Some(group) = view.groups.get(&tenure) else { continue };
            let hole = (group.tenure.space(stream), index);
            _ = if is_sound { self.holes.remove(&hole) } else { self.holes.insert(hole) };
        }
    }

    pub fn erase_also(&mut self, spaces: impl IntoIterator<Item = Space>) {
        if let Some(to_erase) = &mut self.to_erase {
            to_erase.extend(spaces);
        }
    }

    pub fn has_hole(&self, key: Key) -> bool {
        self.holes.contains(&(key.space, key.index))
    }
}

/// A label of the first version has the time, and its log's leaps and outages as a tenure reads them.
fn saved_time(time: Time, misdated: Vec<Misdated>) -> SavedTime {
    let (leaps, outages): (Vec<_>, Vec<_>) =
        misdated.into_iter().partition(|it| it.by_s == u32::MAX);
    let leaps = Vec::from_iter(leaps.iter().map(|it| it.start..it.end));
    let outages = Vec::from_iter(outages.iter().map(|it| it.end.saturating_sub(it.by_s)..it.end));
    SavedTime::new(time, &leaps, &outages)
}

/// One log's store, and the checkpoint that it holds.
pub struct Part {
    pub path: PathBuf,
    pub store: Arc<PackStore>,
    pub archive: Arc<Archive>,
    pub view: View,
    /// `None` until the first checkpoint.
    pub label: Option<Label>,
    /// The groups that `view` lacks, since their state is damaged.
    pub lost_groups: Vec<GroupId>,
}

/// The names in `path`, which need not exist.
pub fn list(disk: &dyn Disk, path: &Path) -> Result<Vec<String>, BackupError> {
    match disk.list(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed.map_err(|source| BackupError::Disk { path: path.into(), source }),
    }
}

/// How many logs the backup in `directory` has, if there is one. It must be `expected`, if anything is.
pub fn count_logs(
    disk: &dyn Disk,
    directory: &Path,
    mut expected: Option<u8>,
) -> Result<Option<u8>, BackupError> {
    let mut found = None;
    for name in list(disk, directory)? {
        let count = name.strip_prefix(PREFIX).and_then(|it| it.split_once("-of-")?.1.parse().ok());
        if let Some(count @ 1..) = count {
            if *expected.get_or_insert(count) != count {
                let whose = format!("a server that runs {count} logs");
                return Err(BackupError::Foreign { path: directory.join(name), whose });
            }
            found = Some(count);
        }
    }
    Ok(found)
}

pub fn part_path(directory: &Path, log: u8, logs: u8) -> PathBuf {
    directory.join(format!("{PREFIX}{log}-of-{logs}"))
}

impl Part {
    /// Changes nothing of a store that is there, and makes one that is not.
    pub fn open(disk: Arc<dyn Disk>, path: PathBuf, log: u8) -> Result<Self, BackupError> {
        let opened = PackStore::open_as_it_is(disk, &path, &path, Limits::default());
        let store = Arc::new(opened.map_err(BackupError::at(&path))?);
        let archive = Arc::new(Archive::new(store.clone()));
        let mut lost_groups = Vec::new();
        let loaded = guildhall_machine::salvage(&archive, |tenure, error| {
            lost_groups.push(tenure.group);
            matches!(error, StoreError::Damaged(_) | StoreError::DamagedValue(_))
                .then_some(())
                .ok_or(error)
        });
        let (view, mark) = loaded.map_err(BackupError::at(&path))?;
        let label = mark.map(|mark| Label::decode(&mark, &path)).transpose()?;
        if let Some(other) = label.as_ref().filter(|label| label.log != log) {
            return Err(BackupError::Foreign { path, whose: format!("log {}", other.log) });
        }
        Ok(Self { path, store, archive, view, label, lost_groups })
    }

    /// Fails if a group's state is damaged.
    pub fn check_groups(&self) -> Result<(), BackupError> {
        let (path, groups) = (self.path.clone(), self.lost_groups.clone());
        groups.is_empty().then_some(()).ok_or(BackupError::DamagedGroups { path, groups })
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

    pub fn label(&self) -> Result<&Label, BackupError> {
        self.label.as_ref().ok_or_else(|| BackupError::Partial(self.path.clone()))
    }

    pub fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.view.groups.values().flat_map(|group| group.streams.values().map(Arc::as_ref))
    }

    pub fn commits(&self) -> u64 {
        self.streams().map(Stream::size).sum()
    }

    /// Reads each stored block of the checkpoint. `each` gets `None` for one that cannot be read.
    pub fn read_blocks(
        &self,
        progress: &Progress,
        mut each: impl FnMut(&Stream, Key, Option<Block>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for stream in self.streams() {
            let (space, full) = (stream.space, stream.size() / BLOCK_SLOTS);
            let has_last = self.store.lengths(space, full..full + 1).len() as u64;
            for key in (0..full + has_last).map(|index| Key { space, index }) {
                each(stream, key, self.archive.load(key).ok())?;
                progress.advance(if key.index < full { BLOCK_SLOTS } else { 0 });
            }
            progress.advance(stream.size() % BLOCK_SLOTS);
        }
        Ok(())
    }

    /// Reads what opening has not: every block, against its checksum.
    fn check(&self, progress: &Progress) -> Result<(), BackupError> {
        let (label, mut first, mut count) = (self.label()?, None, 0);
        let note = |stream: &Stream, key: Key, block: Option<Block>| {
            if block.is_none() && !label.has_hole(key) {
                let (group, at) = (stream.tip().group(), block_positions(key.index));
                count += 1;
                first.get_or_insert_with(|| {
                    format!("commits {} to {} of a stream of group {group}", at.start, at.end - 1)
                });
            }
            Ok(())
        };
        self.read_blocks(progress, note).map_err(BackupError::at(&self.path))?;
        let path = self.path.clone();
        first.map_or(Ok(()), |first| Err(BackupError::DamagedHistory { path, first, count }))
    }
}

pub fn summarize<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Result<Summary, BackupError> {
    let mut all = Summary {
        server: PublicKey::ZERO,
        time: Time::MAX,
        groups: 0,
        commits: 0,
        accounts: 0,
        bytes: 0,
        lost_blocks: 0,
        lost_groups: Vec::new(),
    };
    for part in parts {
        let label = part.label()?;
        (all.server, all.time) = (label.server, all.time.min(label.time.time));
        all.groups += part.view.groups.len();
        all.commits += part.commits();
        all.accounts += part.view.accounts.len();
        all.bytes += part.store.size();
        all.lost_groups.extend(&part.lost_groups);
        let damaged = part.archive.damaged().into_iter().filter(|key| !label.has_hole(*key));
        all.lost_blocks += label.holes.len() + damaged.count();
    }
    Ok(all)
}

/// All parts of a finished backup. If there is an `owner`, it must be of that key and number of logs.
pub async fn open_whole(
    host: &Host,
    directory: &Path,
    owner: Option<(PublicKey, u8)>,
) -> Result<Vec<Arc<Part>>, BackupError> {
    let logs = count_logs(&*host.disk, directory, owner.map(|(_, logs)| logs))?;
    let logs = logs.ok_or_else(|| BackupError::Absent(directory.into()))?;
    let open = |log| {
        let (disk, path) = (host.disk.clone(), part_path(directory, log, logs));
        host.threads.bulk(move || {
            match list(&*disk, &path)?.iter().all(|it| it.ends_with(".draft")) {
                true => Err(BackupError::Partial(path)),
                false => Part::open(disk, path, log).map(Arc::new),
            }
        })
    };
    let parts = try_join_all((0..logs).map(open)).await?;
    let server = owner.map_or(parts[0].label()?.server, |(server, _)| server);
    parts.iter().try_for_each(|part| part.label().and(part.belongs_to(server)))?;
    Ok(parts)
}

/// The worst fault in the groups of `parts`, once all their history has been read.
pub async fn check_history(
    host: &Host,
    parts: &[Arc<Part>],
    progress: &Arc<Progress>,
) -> Result<(), BackupError> {
    let check = |part: &Arc<Part>| {
        let (part, progress) = (part.clone(), progress.clone());
        progress.expect(part.commits());
        host.threads.bulk(move || part.check(&progress))
    };
    let history = futures::future::join_all(parts.iter().map(check)).await;
    parts.iter().map(|part| part.check_groups()).chain(history).collect()
}

/// Reads all of the backup in `directory`, and changes nothing. Each stream's state must match its head.
pub async fn check(
    host: &Host,
    directory: &Path,
    owner: Option<(PublicKey, u8)>,
    progress: &Arc<Progress>,
) -> Result<Summary, BackupError> {
    let parts = open_whole(host, directory, owner).await?;
    check_history(host, &parts, progress).await?;
    summarize(parts.iter().map(Arc::as_ref))
}

#[test]
fn a_label_of_the_first_version_keeps_its_time_leaps_and_outages() {
    let (leap, outage) = (100..5000, 6000..9000);
    let misdated = vec![
        Misdated { start: 100, end: 5000, by_s: u32::MAX },
        Misdated { start: 0, end: 9000, by_s: 3000 },
    ];
    let (holes, to_erase) = (BTreeSet::from([(Space::default(), 7_u64)]), None::<BTreeSet<Space>>);
    let names = (PublicKey([1; 32]), 2_u8, History::default(), 3_u64);
    let mark = encode(&(0x81_u8, names, 9500_u32, misdated, &holes, to_erase));
    let label = Label::decode(&mark, Path::new("")).unwrap();
    assert_eq!(encode(&label.time), encode(&SavedTime::new(9500, &[leap], &[outage])));
    assert_eq!((label.log, label.name, label.holes), (2, 3, holes));
}
