//! Damaged files, kept under another name until what they held has been replaced.

use std::io;
use std::path::Path;

use crate::Disk;

const SUFFIX: &str = ".damaged-";

/// The number in the name of a file that was set aside.
fn round(name: &str) -> Option<u64> {
    name.rsplit_once(SUFFIX)?.1.parse().ok()
}

/// Durably renames each `chosen` file to `NAME.damaged-N`, replacing nothing set aside before.
pub fn set_aside(
    disk: &dyn Disk,
    directory: &Path,
    chosen: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let names = disk.list(directory)?;
    let next = names.iter().filter_map(|name| round(name)).max().unwrap_or(0).saturating_add(1);
    for name in names.iter().filter(|name| round(name).is_none() && chosen(name)) {
        disk.rename(&directory.join(name), &directory.join(format!("{name}{SUFFIX}{next}")))?;
    }
    disk.sync_dir(directory)
}

/// Durably removes what was set aside, which may hold text that has been purged since.
pub fn erase_set_aside(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    for name in disk.list(directory)?.iter().filter(|name| round(name).is_some()) {
        disk.remove(&directory.join(name))?;
    }
    disk.sync_dir(directory)
}
