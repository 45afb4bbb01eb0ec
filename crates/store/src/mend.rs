//! Makes a damaged store open again. One changed byte in the manifest or in a pack's table is put
//! right by its checksum. A manifest that is past that comes back from its copy.
//!
//! Wider damage passes for such a byte with a chance of one in 17 million for each byte of the frame.
//! Even then no wrong value is read, since each value's own checksum covers its key and its pack.

use std::io;
use std::path::Path;
use std::sync::Arc;

use guildhall_host::Disk;

use crate::files::{Files, MANIFEST, if_found};
use crate::{PackStore, StoreError};

const POLYNOMIAL: u32 = 0xedb8_8320;
const DRAFT: &str = "mended.draft";

impl PackStore {
    /// Mends a store that is not open, as far as it can. Returns the names of the files that it changed.
    pub fn mend(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
    ) -> Result<Vec<String>, StoreError> {
        let (files, mut mended) =
            (Files::new(disk.clone(), directory, sealed_directory, 0)?, Vec::new());
        mended.extend(mend_file(&*disk, (directory, MANIFEST), u64::MAX)?.then(|| MANIFEST.into()));
        let is_lost =
            files.read_manifest().map_or_else(|error| error.is_damage(), |it| it.is_none());
        if is_lost && let Ok(Some(copy)) = files.read_manifests_copy() {
            files.draft_manifest(&copy)?;
            files.adopt_draft()?;
            mended.push(MANIFEST.into());
        }
        for (id, listing) in files.read_manifest()?.unwrap_or_default().packs {
            for directory in [directory, sealed_directory] {
                let (name, frame_bytes) = (id.file_name(), listing.shape.table_bytes.into());
                mended.extend(mend_file(&*disk, (directory, &name), frame_bytes)?.then_some(name));
            }
        }
        Ok(mended)
    }

    /// Has a store that is not open do without each sealed pack that is missing, or whose table is
    /// past mending. Returns their names. If that is all of them, their volume may only be away.
    pub fn give_up_packs(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
    ) -> Result<Vec<String>, StoreError> {
        let files = Files::new(disk, directory, sealed_directory, 0)?;
        let mut manifest = files.read_manifest()?.unwrap_or_default();
        files.check_sealed_directory(&manifest)?;
        let (mut lost, mut has_any) = (Vec::new(), false);
        for (&id, listing) in manifest.packs.iter().filter(|(id, _)| id.life().is_sealed()) {
            match files.read_table(id, listing.shape) {
                Err(StoreError::Damaged(_)) => lost.push(id),
                table => has_any = table.map(|_| true)?,
            }
        }
        if lost.is_empty() || !has_any {
            return Ok(Vec::new());
        }
        manifest.packs.retain(|id, _| !lost.contains(id));
        files.draft_manifest(&manifest)?;
        files.adopt_draft()?;
        Ok(lost.into_iter().map(|id| id.file_name()).collect())
    }
}

/// Returns whether the file is there, and the frame that it begins with had one byte wrong.
fn mend_file(
    disk: &dyn Disk,
    (directory, name): (&Path, &str),
    frame_bytes: u64,
) -> io::Result<bool> {
    let (path, draft) = (directory.join(name), directory.join(DRAFT));
    let Some(file) = if_found(disk.open(&path))? else { return Ok(false) };
    let mut frame = vec![0; file.size()?.min(frame_bytes) as usize];
    file.read_at(0, &mut frame)?;
    let Some((offset, bits)) = wrong_byte(&frame) else { return Ok(false) };
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    bytes[offset] ^= bits;
    if_found(disk.remove(&draft))?;
    let mended = disk.create(&draft)?;
    mended.append(&bytes)?;
    mended.sync()?;
    disk.rename(&draft, &path)?;
    disk.sync_dir(directory).map(|()| true)
}

/// The offset and the bits of the one byte whose change would explain a wrong checksum.
fn wrong_byte(frame: &[u8]) -> Option<(usize, u8)> {
    let (covered, checksum) = frame.split_last_chunk()?;
    let mut error = crc32fast::hash(covered) ^ u32::from_le_bytes(*checksum);
    let mut in_checksum = (covered.len()..).zip(error.to_le_bytes()).filter(|(_, bits)| *bits != 0);
    if let (only, None) = (in_checksum.next(), in_checksum.next()) {
        return only;
    }
    // The checksum is linear, so running it backwards shrinks the error to the byte that it came from.
    (0..covered.len()).rev().find_map(|offset| {
        for _ in 0..8 {
            error = if error >> 31 == 1 { (error ^ POLYNOMIAL) << 1 | 1 } else { error << 1 };
        }
        Some((offset, u8::try_from(error).ok()?))
    })
}

#[test]
fn every_change_of_one_byte_is_found() {
    let frame = crate::envelope::encode(b"A FRAME ", &[7u64; 9]).unwrap();
    assert_eq!(wrong_byte(&frame), None);
    for (offset, bits) in (0..frame.len()).flat_map(|at| (1..=255).map(move |bits| (at, bits))) {
        let mut changed = frame.clone();
        changed[offset] ^= bits;
        assert_eq!(wrong_byte(&changed), Some((offset, bits)));
    }
}
