//! The frame around a manifest or a pack's table: magic, format version, body, CRC-32.
//!
//! Every later format must keep this frame. The checksum covers the version, which is how a later
//! release's file (to be left alone) is told from a flipped bit (to be repaired).

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::StoreError;

const VERSION: u32 = 1;

/// Says what kind of file this is.
pub type Magic = [u8; 8];

/// Frames `body`.
pub fn encode(magic: &Magic, body: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = [&magic[..], &VERSION.to_le_bytes()].concat();
    bcs::serialize_into(&mut bytes, body).map_err(io::Error::other)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

/// Checks the frame and returns its body. Errors call the file `name`.
pub fn decode<T: DeserializeOwned>(
    magic: &Magic,
    bytes: &[u8],
    name: &str,
) -> Result<T, StoreError> {
    let damaged = |reason: &str| StoreError::Damaged(format!("{name} {reason}"));
    let (covered, checksum) = bytes.split_last_chunk().ok_or_else(|| damaged("is cut off"))?;
    if crc32fast::hash(covered) != u32::from_le_bytes(*checksum) {
        return Err(damaged("fails its checksum"));
    }
    let (version, body) = covered
        .strip_prefix(magic)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or_else(|| damaged("is another kind of file"))?;
    match u32::from_le_bytes(*version) {
        VERSION => bcs::from_bytes(body).map_err(|_| damaged("is malformed")),
        other => Err(StoreError::Version(other)),
    }
}

/// The body of the frame that `bytes` begin with, which ends where its checksum fits.
pub fn decode_first<T: DeserializeOwned>(magic: &Magic, bytes: &[u8]) -> Option<T> {
    let mut hasher = crc32fast::Hasher::new();
    bytes.windows(5).enumerate().find_map(|(start, window)| {
        hasher.update(&window[..1]);
        let fits = hasher.clone().finalize().to_le_bytes() == window[1..];
        fits.then(|| decode(magic, &bytes[..start + 5], "").ok())?
    })
}
