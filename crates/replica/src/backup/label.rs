//! Whose log a backup's checkpoint is, and as of when.

use std::collections::BTreeSet;
use std::path::Path;

use guildhall_log::{History, SavedTime};
use guildhall_machine::{Misdated, TenureId, View};
use guildhall_protocol::{PublicKey, StreamId, Time, decode, encode};
use guildhall_store::{Key, Space};
use serde::{Deserialize, Serialize};

use super::BackupError;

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
    /// The backup's own row in its log's [lineage](guildhall_machine::Lineage). Earlier versions had none.
    #[serde(skip)]
    pub row: Option<guildhall_machine::Process>,
    /// It is of the first version, which kept nothing twice.
    #[serde(skip)]
    pub is_single: bool,
}

impl Label {
    /// No mark of a log begins with this.
    const VERSION: u8 = 0x83;
    /// That of 0.6.0.
    const SECOND_VERSION: u8 = 0x82;
    /// That of 0.5.0. See [`saved_time`].
    const FIRST_VERSION: u8 = 0x81;

    pub fn encode(&self) -> Vec<u8> {
        encode(&(Self::VERSION, self, self.row))
    }

    pub fn decode(mark: &[u8], path: &Path) -> Result<Self, BackupError> {
        let damaged = || BackupError::Damaged { path: path.into(), damage: "no label".into() };
        match mark.split_first() {
            Some((&Self::VERSION, label)) => {
                let (label, row) = decode(label).map_err(|_| damaged())?;
                Ok(Self { row, ..label })
            }
            Some((&Self::SECOND_VERSION, label)) => decode(label).map_err(|_| damaged()),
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
                    row: None,
                    is_single: true,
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
