//! SHA-256 of short inputs that come in many small pieces.
//!
//! A commit takes eight hashes of one to five blocks. Padding them where they were gathered, for
//! one call of the library's compression function, saves a quarter of the time.

use sha2::block_api::compress256;

use crate::Hash;

const BLOCK_BYTES: usize = 64;
/// Input is compressed once this much has gathered. One more block holds the padding.
const GATHERED_BYTES: usize = 5 * BLOCK_BYTES;
/// FIPS 180-4, section 5.3.3.
const START: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub(crate) struct Sha256 {
    state: [u32; 8],
    compressed_bytes: usize,
    /// Zero after `used`.
    buffer: [u8; GATHERED_BYTES + BLOCK_BYTES],
    used: usize,
}

impl Sha256 {
    #[inline(always)]
    pub fn new() -> Self {
        Self { state: START, compressed_bytes: 0, buffer: [0; _], used: 0 }
    }

    #[inline(always)]
    pub fn add(&mut self, bytes: &[u8]) {
        match self.buffer[..GATHERED_BYTES].get_mut(self.used..self.used + bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.used += bytes.len();
            }
            None => self.spill(bytes),
        }
    }

    #[cold]
    fn spill(&mut self, bytes: &[u8]) {
        let (first, rest) = bytes.split_at(GATHERED_BYTES - self.used);
        let (blocks, last) = rest.as_chunks();
        self.buffer[self.used..GATHERED_BYTES].copy_from_slice(first);
        compress256(&mut self.state, self.buffer[..GATHERED_BYTES].as_chunks().0);
        compress256(&mut self.state, blocks);
        self.compressed_bytes += GATHERED_BYTES + blocks.len() * BLOCK_BYTES;
        (self.buffer, self.used) = ([0; _], 0);
        self.add(last);
    }

    /// The digest. Nothing may be added after it.
    #[inline(always)]
    pub fn finish(&mut self) -> Hash {
        let bits = (8 * (self.compressed_bytes + self.used) as u64).to_be_bytes();
        let end = (self.used + 1 + bits.len()).next_multiple_of(BLOCK_BYTES);
        self.buffer[self.used] = 0x80;
        self.buffer[end - bits.len()..end].copy_from_slice(&bits);
        compress256(&mut self.state, self.buffer[..end].as_chunks().0);
        let mut digest = Hash::ZERO;
        for (bytes, word) in digest.0.as_chunks_mut().0.iter_mut().zip(&self.state) {
            *bytes = word.to_be_bytes();
        }
        digest
    }
}

impl std::io::Write for Sha256 {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.add(bytes);
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sha2::Digest;

    use super::*;

    #[test]
    fn every_length_in_pieces_of_any_size_gives_the_library_s_digest() {
        let bytes: Vec<u8> = (0..1100_u32).map(|index| (index * 7 % 251 + 1) as u8).collect();
        for input in (0..=bytes.len()).map(|length| &bytes[..length]) {
            for piece in [1, 16, 63, 64, 319, 320, 321, 500, 1100] {
                let mut hasher = Sha256::new();
                input.chunks(piece).for_each(|piece| hasher.add(piece));
                assert_eq!(hasher.finish().0, sha2::Sha256::digest(input)[..]);
            }
        }
    }
}
