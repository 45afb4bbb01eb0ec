//! Every message carries a marker, which can be looked for on a wire or a disk without decoding.

use bytes::Bytes;
use memchr::memmem;

const PREFIX: &[u8] = b"<marker>";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Marker(pub u64);

impl Marker {
    pub fn body(self, padding_bytes: usize) -> Bytes {
        [PREFIX, &self.0.to_le_bytes(), &vec![b'.'; padding_bytes]].concat().into()
    }

    pub fn all_in(bytes: &[u8]) -> impl Iterator<Item = Self> {
        let number = |at: usize| bytes[at + PREFIX.len()..].first_chunk().copied();
        memmem::find_iter(bytes, PREFIX).filter_map(number).map(u64::from_le_bytes).map(Self)
    }
}
