//! One file's bytes, and what a power loss leaves of them.

use guildhall_host::Random;

use crate::SeededRandom;

/// The units in which a disk may persist a write. The first is for the short writes of tests.
const PAGE_BYTES: [usize; 3] = [16, 512, 4096];

pub struct Contents {
    pub inode: u64,
    pub bytes: Vec<u8>,
    /// This much of `bytes` is durable.
    synced_bytes: usize,
    /// What follows that part on the platter, if a truncation has not been synced.
    cut_off: Vec<u8>,
}

impl Contents {
    pub fn durable(inode: u64, bytes: Vec<u8>) -> Self {
        Self { inode, synced_bytes: bytes.len(), bytes, cut_off: Vec::new() }
    }

    pub fn sync(&mut self) {
        self.synced_bytes = self.bytes.len();
        self.cut_off = Vec::new();
    }

    pub fn truncate(&mut self, size: usize) {
        if size < self.synced_bytes {
            self.cut_off.splice(..0, self.bytes[size..self.synced_bytes].iter().copied());
            self.synced_bytes = size;
        }
        self.bytes.resize(size, 0);
    }

    pub fn power_loss(&mut self, random: &SeededRandom) {
        let unsynced = self.bytes.len() - self.synced_bytes;
        match random.below(6) {
            0 => {}
            1 => self.bytes.truncate(self.bytes.len() - random.below(unsynced as u64 + 1) as usize),
            2 | 3 => {
                self.bytes.truncate(self.synced_bytes);
                self.bytes.append(&mut self.cut_off);
            }
            _ => self.leave_holes(random),
        }
        self.sync();
    }

    /// The file keeps its length. Each unsynced page holds what was written, zeros, garbage, or
    /// what belongs elsewhere in the file.
    fn leave_holes(&mut self, random: &SeededRandom) {
        let page = PAGE_BYTES[random.below(PAGE_BYTES.len() as u64) as usize];
        let (mut start, length) = (self.synced_bytes, self.bytes.len());
        while start < length {
            let end = length.min((start + 1).next_multiple_of(page));
            match random.below(4) {
                0 => {}
                1 => self.bytes[start..end].fill(0),
                2 => random.fill(&mut self.bytes[start..end]),
                _ => {
                    let from = random.below((length - (end - start)) as u64 + 1) as usize;
                    self.bytes.copy_within(from..from + end - start, start);
                }
            }
            start = end;
        }
    }
}
