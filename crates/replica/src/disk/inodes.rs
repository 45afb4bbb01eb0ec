//! A volume can run out of files as well as of bytes, and a log needs new ones to go on. Every call blocks.

use std::io;
use std::path::Path;

use guildhall_host::Disk;

/// A volume's reserve is a quarter of its files, or this if that is less.
const RESERVE_MAX: u64 = 1024;
/// Another program can make tens of thousands between two looks, so the ballast is made early.
const LOW: u64 = 1 << 17;
/// Begins the names of the empty files that hold a quarter of the reserve against other programs.
const BALLAST: &str = "ballast-";

/// The part of its reserve that the volume has free, if it is into that. Makes or removes the
/// ballast in `directory` as is due.
pub fn reserve_left(
    disk: &dyn Disk,
    directory: &Path,
    (free, total): (u64, u64),
) -> io::Result<Option<f64>> {
    let reserve = RESERVE_MAX.min(total / 4);
    if free >= LOW {
        return Ok(None);
    }
    let mut ballast = disk.list(directory)?;
    ballast.retain(|name| name.starts_with(BALLAST));
    if free < reserve / 4 {
        ballast.iter().try_for_each(|name| disk.remove(&directory.join(name)))?;
    } else if free >= reserve && (ballast.len() as u64) < reserve / 4 {
        let names = (0..reserve / 4).map(|index| format!("{BALLAST}{index}"));
        let mut missing = names.filter(|name| !ballast.contains(name));
        if let Err(error) = missing.try_for_each(|it| disk.create(&directory.join(it)).map(drop)) {
            tracing::debug!(%error, "cannot make the ballast yet");
        }
    }
    let free = free + ballast.len() as u64;
    Ok((free < reserve).then(|| free as f64 / reserve as f64))
}
