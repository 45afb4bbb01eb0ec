//! Replacing the manifest, and removing packs only once no manifest on disk can name them.

use std::collections::BTreeSet;
use std::io;

use crate::StoreError;
use crate::files::{Files, MANIFEST};
use crate::manifest::Manifest;
use crate::pack::PackId;

/// The manifest in force, and the files that wait to be removed.
pub struct Ledger {
    manifest: Manifest,
    /// The disk may hold another manifest, because the step that adopts one failed.
    in_doubt: bool,
    /// Packs that `manifest` does not list, and that nobody is writing.
    garbage: Vec<PackId>,
    /// While changes are staged, the disk keeps an earlier manifest, and these packs of it.
    published: Option<BTreeSet<PackId>>,
    /// A backup's own manifest is missing or cannot be read.
    pub is_damaged: bool,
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
        Ok(Self { manifest, in_doubt: false, garbage, published: None, is_damaged: false })
    }

    /// Takes the later of the manifest and its `copy`, and stages what follows. If there are packs
    /// and neither, it is empty, and names the manifest as lost.
    pub fn open_backup(
        files: &Files,
        copy: Option<Manifest>,
    ) -> Result<(Self, Vec<String>), StoreError> {
        let found = files.list_pairs()?;
        let own = match files.read_manifest().map_err(|error| error.in_file(MANIFEST)) {
            Err(error) if error.is_damage() => None,
            own => own?,
        };
        own.iter().try_for_each(|_| files.sync_directories())?;
        let is_damaged = own.is_none() && (copy.is_some() || !found.is_empty());
        let both = Vec::from_iter(copy.into_iter().chain(own));
        let (published, lost) = match both.is_empty() && is_damaged {
            true => (found.clone(), vec![MANIFEST.into()]),
            false => (both.iter().flat_map(|it| it.packs.keys().copied()).collect(), Vec::new()),
        };
        let manifest = both.into_iter().max_by_key(|it| it.next_number).unwrap_or_default();
        let garbage = found.into_iter().filter(|id| !manifest.packs.contains_key(id)).collect();
        Ok((
            Self { manifest, in_doubt: false, garbage, published: Some(published), is_damaged },
            lost,
        ))
    }

    /// Does what [`Self::open_backup`] has left to a writer.
    pub fn prepare(&mut self, files: &Files) -> io::Result<()> {
        files.create_directories()?;
        self.sweep(files)?;
        files.remove_draft()?;
        // The first manifest is durable before the first pack is made.
        if self.manifest == Manifest::default() && !self.is_damaged {
            files.draft_manifest(&self.manifest)?;
            files.adopt_draft()?;
        }
        Ok(())
    }

    pub fn stage(&mut self) {
        self.published.get_or_insert_with(|| self.manifest.packs.keys().copied().collect());
    }

    pub fn publish(&mut self, files: &Files) -> io::Result<()> {
        let published = self.published.take();
        self.restate(files).inspect_err(|_| self.published = published)?;
        self.is_damaged = false;
        self.sweep(files)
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
        if self.published.is_none() {
            files.draft_manifest(&next)?;
            self.in_doubt = true;
            files.adopt_draft()?;
            self.in_doubt = false;
            // The change is made whatever becomes of this, and an erasure must not wait for room.
            let _ = files.copy_manifest(&next);
        }
        let is_new = |id: &PackId| id.life().is_sealed() && !self.manifest.packs.contains_key(id);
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
        if self.in_doubt {
            self.restate(files)?;
        }
        // Only staging leaves a doubt, and the disk's manifest may then list any of them.
        let is_kept =
            |id| self.in_doubt || self.published.as_ref().is_some_and(|it| it.contains(&id));
        for at in (0..self.garbage.len()).rev() {
            if !is_kept(self.garbage[at]) {
                files.remove_pack(self.garbage[at])?;
                self.garbage.swap_remove(at);
            }
        }
        Ok(())
    }
}
