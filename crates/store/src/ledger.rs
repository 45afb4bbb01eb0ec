//! Replacing the manifest, and removing packs only once no manifest on disk can name them.

use std::io;

use crate::files::Files;
use crate::manifest::Manifest;
use crate::pack::PackId;
use crate::{Life, StoreError};

/// The manifest in force, and the files that wait to be removed.
pub struct Ledger {
    manifest: Manifest,
    /// The disk may hold another manifest, because the step that adopts one failed.
    in_doubt: bool,
    /// Packs that `manifest` does not list, and that nobody is writing.
    garbage: Vec<PackId>,
    /// The disk keeps an earlier manifest, and the packs that it lists.
    pub is_staged: bool,
}

impl Ledger {
    /// Reads the manifest, or starts an empty one. Whatever it does not list becomes garbage.
    pub fn open(files: &Files) -> Result<Self, StoreError> {
        let found = files.list_packs()?;
        let manifest = match files.read_manifest().map_err(|error| error.in_file("manifest"))? {
            Some(manifest) => {
                // A killed process may have renamed it into place and no more. It must be
                // durable before anything is read or removed on its word.
                files.sync_directories()?;
                files.check_sealed_directory(&manifest)?;
                manifest
            }
            // The first manifest is durable before the first pack is made.
            None if !found.is_empty() => {
                return Err(StoreError::Damaged("the manifest is missing".into()));
            }
            None => {
                files.check_sealed_directory(&Manifest::default())?;
                files.draft_manifest(&Manifest::default())?;
                files.adopt_draft()?;
                Manifest::default()
            }
        };
        let garbage = found.into_iter().filter(|id| !manifest.packs.contains_key(id)).collect();
        Ok(Self { manifest, in_doubt: false, garbage, is_staged: false })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Above the number of every pack that is listed or waits to be removed.
    pub fn first_free_number(&self) -> u64 {
        self.garbage.iter().map(|id| id.number() + 1).fold(self.manifest.next_number, u64::max)
    }

    /// Puts `next` in force durably. The packs that it drops become garbage.
    pub fn replace(&mut self, files: &Files, next: Manifest) -> io::Result<()> {
        if !self.is_staged {
            files.draft_manifest(&next)?;
            self.in_doubt = true;
            files.adopt_draft()?;
            self.in_doubt = false;
        }
        let is_new =
            |id: &PackId| id.life() == Life::Sealed && !self.manifest.packs.contains_key(id);
        if next.packs.keys().any(is_new) {
            // The change is made whatever becomes of this, and the next note covers it too.
            let _ = files.note_listed(next.next_number);
        }
        self.garbage.extend(self.manifest.packs.keys().filter(|id| !next.packs.contains_key(id)));
        self.manifest = next;
        Ok(())
    }

    /// Writes the manifest in force over whatever the disk holds.
    pub fn restate(&mut self, files: &Files) -> io::Result<()> {
        self.replace(files, self.manifest.clone())
    }

    /// Turns those of these new packs that did not get listed into garbage.
    pub fn abandon_unlisted(&mut self, packs: &[PackId]) {
        self.garbage.extend(packs.iter().filter(|id| !self.manifest.packs.contains_key(id)));
    }

    /// Removes the garbage. A power loss may bring it back, until the next open removes it again.
    pub fn sweep(&mut self, files: &Files) -> io::Result<()> {
        if self.is_staged {
            return Ok(());
        }
        if self.in_doubt {
            self.restate(files)?;
        }
        while let Some(&id) = self.garbage.last() {
            files.remove_pack(id)?;
            self.garbage.pop();
        }
        Ok(())
    }
}
