//! Reads that fall back on a pack's twin, in a store that has those, and note which file failed.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use guildhall_host::{Disk, File};

use super::{Files, if_found};
use crate::manifest::Manifest;
use crate::pack::{self, Found, PackId, Place, Shape};
use crate::{Key, StoreError};

/// One of a pack's two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Pack,
    Twin,
}

impl Side {
    pub fn name(self, id: PackId) -> String {
        match self {
            Self::Pack => id.file_name(),
            Self::Twin => id.file_name().replace(".pack", ".twin"),
        }
    }
}

impl Files {
    /// The directory may be absent.
    pub fn with_twins(disk: Arc<dyn Disk>, directory: &Path, open_files_max: usize) -> Self {
        let files = Self::at(disk, vec![directory.to_owned()], open_files_max);
        Self { flaws: Some(<_>::default()), ..files }
    }

    fn names(&self) -> io::Result<BTreeSet<String>> {
        Ok(if_found(self.disk.list(&self.directories[0]))?.into_iter().flatten().collect())
    }

    /// The packs of which either file is there.
    pub fn list_pairs(&self) -> io::Result<BTreeSet<PackId>> {
        let id = |name: &String| PackId::from_file_name(&name.replace(".twin", ".pack"));
        Ok(self.names()?.iter().filter_map(id).collect())
    }

    pub fn has_all_of(&self, manifest: &Manifest) -> io::Result<bool> {
        let (names, flaws) = (self.names()?, self.flaws());
        let mut files = manifest.packs.keys().flat_map(|&id| [(id, Side::Pack), (id, Side::Twin)]);
        Ok(files.all(|(id, side)| names.contains(&side.name(id)) || flaws.contains(&(id, side))))
    }

    pub fn flaws(&self) -> BTreeSet<(PackId, Side)> {
        self.flaws.as_ref().map(|flaws| flaws.lock().clone()).unwrap_or_default()
    }

    /// Returns whether the store has twins.
    fn note_flaw(&self, id: PackId, side: Side) -> bool {
        self.flaws.as_ref().map(|flaws| flaws.lock().insert((id, side))).is_some()
    }

    fn open_side(&self, id: PackId, side: Side) -> io::Result<Option<Arc<dyn File>>> {
        match side {
            Side::Pack => self.open_pack(id),
            Side::Twin => if_found(self.disk.open(&self.path(&side.name(id)))),
        }
    }

    /// Gives the finished `pack` a twin, if the store has those. The caller syncs the directory.
    pub fn write_twin(&self, pack: &dyn File, id: PackId, shape: Shape) -> io::Result<()> {
        if self.flaws.is_none() {
            return Ok(());
        }
        let values_bytes = if id.life().is_sealed() { 0 } else { shape.values_bytes };
        let mut bytes = vec![0; (shape.table_bytes + values_bytes) as usize];
        pack.read_at(0, &mut bytes)?;
        self.remove_twin(id)?;
        let twin = self.disk.create(&self.path(&Side::Twin.name(id)))?;
        twin.append(&bytes)?;
        twin.sync()
    }

    /// Also forgets what was found of both files.
    pub(super) fn remove_twin(&self, id: PackId) -> io::Result<()> {
        let Some(flaws) = &self.flaws else { return Ok(()) };
        if_found(self.disk.remove(&self.path(&Side::Twin.name(id))))?;
        [Side::Pack, Side::Twin].iter().for_each(|side| _ = flaws.lock().remove(&(id, *side)));
        Ok(())
    }

    /// The table in one of a pack's files.
    fn read_table_of(
        &self,
        id: PackId,
        side: Side,
        shape: Shape,
    ) -> Result<Vec<(Key, Place)>, StoreError> {
        let missing = || StoreError::Damaged(format!("{} is missing", side.name(id)));
        let read = || pack::read_table(&*self.open_side(id, side)?.ok_or_else(missing)?, id, shape);
        read().map_err(|error| error.in_file(&side.name(id))).inspect_err(|_| {
            self.note_flaw(id, side);
        })
    }

    /// The table in either.
    pub fn read_table(&self, id: PackId, shape: Shape) -> Result<Vec<(Key, Place)>, StoreError> {
        match self.read_table_of(id, Side::Pack, shape) {
            Err(error) if error.is_damage() && self.flaws.is_some() => {
                self.read_table_of(id, Side::Twin, shape)
            }
            read => read,
        }
    }

    /// The value in either.
    pub fn read_value(&self, key: Key, place: Place) -> io::Result<Found> {
        let find = |file: Option<Arc<dyn File>>| {
            file.map(|file| pack::find_value(&*file, key, place)).transpose()
        };
        match find(self.cached_pack(place.pack)?)? {
            Some(sound @ Found::Sound(_)) => Ok(sound),
            // Such a store has one volume, so a file that it lacks will not come back.
            found if self.note_flaw(place.pack, Side::Pack) => {
                let twin = find(self.open_side(place.pack, Side::Twin)?)?.and_then(Found::sound);
                Ok(twin.map(Found::Sound).or(found).unwrap_or(Found::Spoilt))
            }
            // The pack has been replaced, or its volume is away.
            found => Ok(found.unwrap_or(Found::Unreadable)),
        }
    }

    /// Reads all that the twin of a pack with these `entries` should have.
    pub fn check_twin(
        &self,
        id: PackId,
        shape: Shape,
        entries: &[(Key, Place)],
    ) -> Result<(), StoreError> {
        if let Err(error) = self.read_table_of(id, Side::Twin, shape) {
            return error.is_damage().then_some(()).ok_or(error);
        }
        if let Some(twin) = self.open_side(id, Side::Twin)?.filter(|_| !id.life().is_sealed()) {
            for &(key, place) in entries {
                if pack::read_value(&*twin, key, place)?.is_none() {
                    self.note_flaw(id, Side::Twin);
                }
            }
        }
        Ok(())
    }
}
