//! Short numbers for what a trunk repeats: stream ids, keys, times and content types.
//!
//! Both ends keep the same two tables. A value that is not in its place there is sent whole, and
//! takes that place. The sender names only what it has itself sent, so a receiver may go on with
//! the tables of an earlier trunk. Nothing is shared between trunks, so one home's bytes say
//! nothing of another's traffic.

use bytes::Bytes;
use guildhall_protocol::{Entry, Opening, Signature, Slots, StreamId};
use serde::{Deserialize, Serialize};

use crate::{Batch, Section, Skipped};

/// Places for ids and keys, which two bytes name, and for shorter values, which one does.
const KEYS: u16 = 1 << 12;
const WORDS: u16 = 255;
/// In place of a number: the value follows.
const LITERAL: u8 = 0xff;
const KEY_BYTES: usize = 32;
/// Variants of [`guildhall_protocol::Content`].
const MESSAGE: u8 = 0;
const JOIN: u8 = 2;

/// A [`Batch`] as a flush carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatch {
    tenure: u32,
    start: u64,
    opening: Option<Box<Opening>>,
    /// The stream's id, and then the slots.
    packed: Bytes,
    skipped: Vec<Skipped>,
    warrants: Vec<Entry>,
    signature: Signature,
}

impl PackedBatch {
    pub(crate) fn size_hint(&self) -> usize {
        self.packed.len() + self.skipped.iter().map(Skipped::size_bytes).sum::<usize>() + 128
    }
}

/// See the module. It holds at most 144 KiB for keys and 32 KiB of shorter values.
#[derive(Default)]
pub struct Dictionary {
    /// For each place, where its key is, so that a quiet trunk holds only what it has used.
    places: Vec<Option<Place>>,
    keys: Vec<[u8; KEY_BYTES]>,
    words: Vec<Vec<u8>>,
}

#[derive(Clone, Copy)]
struct Place {
    index: u16,
    /// The key's last byte. Most keys are new, and this shows that without a miss of the cache.
    last: u8,
}

impl Dictionary {
    /// The sender's part. Each result must be sent, and in this order.
    pub fn pack(&mut self, sections: Vec<Section>) -> Vec<Section<PackedBatch>> {
        let mut pack =
            |Batch { stream, tenure, start, opening, slots, skipped, warrants, signature }| {
                let mut coder = Coder::new(self, &stream.0, true, slots.0.len() + KEY_BYTES);
                coder.stream();
                coder.input = &slots.0;
                coder.slots(usize::MAX).expect("a batch's slots are whole");
                Some(PackedBatch {
                    tenure,
                    start,
                    opening,
                    packed: coder.output.into(),
                    skipped,
                    warrants,
                    signature,
                })
            };
        sections.into_iter().filter_map(|section| section.try_map(&mut pack)).collect()
    }

    /// The receiver's part. `None` if it is malformed, or its slots are more than `room` bytes,
    /// which they are taken from.
    pub fn unpack(&mut self, section: Section<PackedBatch>, room: &mut usize) -> Option<Section> {
        section.try_map(
            |PackedBatch { tenure, start, opening, packed, skipped, warrants, signature }| {
                let mut coder = Coder::new(self, &packed, false, packed.len() * 3 / 2);
                coder.stream()?;
                let stream = StreamId(*coder.output.first_chunk()?);
                coder.output.clear();
                coder.slots(*room)?;
                *room -= coder.output.len();
                Some(Batch {
                    stream,
                    tenure,
                    start,
                    opening,
                    slots: Slots(coder.output.into()),
                    skipped,
                    warrants,
                    signature,
                })
            },
        )
    }

    /// As [`Self::pack`], for slots alone.
    pub(crate) fn pack_slots(&mut self, slots: &mut Slots) {
        let mut coder = Coder::new(self, &slots.0, true, slots.0.len());
        coder.slots(usize::MAX).expect("a page's slots are whole");
        slots.0 = coder.output.into();
    }

    /// As [`Self::unpack`], for slots alone.
    pub(crate) fn unpack_slots(&mut self, slots: &mut Slots, room: &mut usize) -> Option<()> {
        let mut coder = Coder::new(self, &slots.0, false, slots.0.len() * 3 / 2);
        coder.slots(*room)?;
        *room -= coder.output.len();
        slots.0 = coder.output.into();
        Some(())
    }
}

/// Walks slots field by field, in either direction, so that their layout is written once. Only
/// the savings depend on that layout: any bytes come back as they were.
struct Coder<'a> {
    dictionary: &'a mut Dictionary,
    input: &'a [u8],
    output: Vec<u8>,
    is_packing: bool,
    /// Of the present slot, in unpacked bytes.
    left: usize,
    /// The last unpacked byte that was passed.
    last: u8,
}

impl<'a> Coder<'a> {
    fn new(dictionary: &'a mut Dictionary, input: &'a [u8], is_packing: bool, size: usize) -> Self {
        Self { dictionary, input, output: Vec::with_capacity(size), is_packing, left: 0, last: 0 }
    }

    fn stream(&mut self) -> Option<()> {
        self.left = KEY_BYTES;
        self.known(KEY_BYTES)
    }

    fn slots(&mut self, bytes_max: usize) -> Option<()> {
        while !self.input.is_empty() {
            self.left = 2;
            self.left = u16::from_le_bytes(*self.copy(2)?.first_chunk()?).into();
            (self.output.len() + self.left <= bytes_max).then_some(())?;
            // A withheld slot is nearly all hashes.
            if self.copy(1)? == [0] {
                self.entry()?;
            }
            self.copy(self.left)?;
        }
        Some(())
    }

    fn entry(&mut self) -> Option<()> {
        // The time and the entry's version, its author and salt, and its deadline and kind.
        self.known(4 + 1)?;
        self.known(KEY_BYTES)?;
        self.copy(16)?;
        self.known(4 + 1)?;
        match self.last {
            MESSAGE => {
                let content_type = self.length()?;
                self.known(content_type)
            }
            JOIN => {
                // The invite and its proof, the name, and the home if there is one.
                self.known(KEY_BYTES)?;
                self.copy(64)?;
                let name = self.length()?;
                self.copy(name)?;
                let home = self.length()?.min(1) * KEY_BYTES;
                self.known(home)?;
                // The annex of a first join.
                self.known(1 + 4 + 1)?;
                let cover = self.length()?.min(1) * (1 + 16);
                self.copy(cover)?;
                let recovery = self.length()?.min(1) * 16;
                self.copy(recovery)?;
                // The signature and the roster's root. Of its count, only the low byte is news.
                self.copy(64 + 2 + 32 + 1)?;
                self.known(7)
            }
            _ => Some(()),
        }
    }

    fn length(&mut self) -> Option<usize> {
        self.copy(1).map(|byte| byte.first().map_or(0, |byte| usize::from(byte & 0x7f)))
    }

    fn read(&mut self, count: usize) -> Option<&'a [u8]> {
        self.input.split_off(..count)
    }

    /// Passes `count` bytes as they are, or as many as the slot has left.
    fn copy(&mut self, count: usize) -> Option<&'a [u8]> {
        let bytes = self.read(count.min(self.left))?;
        self.left -= bytes.len();
        self.output.extend_from_slice(bytes);
        Some(bytes)
    }

    /// Passes a value of `count` bytes that may have been passed before.
    fn known(&mut self, count: usize) -> Option<()> {
        if count < 2 || count > self.left {
            return self.copy(count).map(drop);
        }
        let width = if count == KEY_BYTES { 2 } else { 1 };
        if self.is_packing {
            let value = self.input.get(..count)?;
            let place = place_of(value);
            if self.dictionary.has(place, value) {
                self.output.extend_from_slice(&place.to_be_bytes()[2 - width..]);
                (self.left, self.last) = (self.left - count, value[count - 1]);
                return self.read(count).map(drop);
            }
            self.output.push(LITERAL);
        } else if *self.input.first()? != LITERAL {
            let place = self.read(width)?.iter().fold(0, |high, low| high << 8 | u16::from(*low));
            let value = self.dictionary.get(place, count)?;
            self.output.extend_from_slice(value);
            (self.left, self.last) = (self.left - count, value[count - 1]);
            return Some(());
        } else {
            self.read(1)?;
        }
        let value = self.copy(count)?;
        self.last = value[count - 1];
        self.dictionary.set(value);
        Some(())
    }
}

/// Keys and ids are random, so their first bytes will do. A clash costs only bytes.
fn place_of(value: &[u8]) -> u16 {
    match value.len() {
        KEY_BYTES => u16::from_be_bytes([value[0], value[1]]) % KEYS,
        _ => value.iter().fold(0, |sum: u16, byte| sum.wrapping_mul(31) ^ u16::from(*byte)) % WORDS,
    }
}

impl Dictionary {
    fn has(&self, place: u16, value: &[u8]) -> bool {
        let place = usize::from(place);
        match <&[u8; KEY_BYTES]>::try_from(value) {
            Ok(key) => self.places.get(place).copied().flatten().is_some_and(|it| {
                it.last == key[KEY_BYTES - 1] && self.keys[usize::from(it.index)] == *key
            }),
            Err(_) => self.words.get(place).is_some_and(|word| word.iter().eq(value)),
        }
    }

    fn get(&self, place: u16, count: usize) -> Option<&[u8]> {
        let value = match count {
            KEY_BYTES => {
                &self.keys[usize::from((*self.places.get(usize::from(place))?)?.index)][..]
            }
            _ => self.words.get(usize::from(place))?,
        };
        (value.len() == count).then_some(value)
    }

    fn set(&mut self, value: &[u8]) {
        let place = place_of(value);
        if let Ok(key) = <[u8; KEY_BYTES]>::try_from(value) {
            self.places.resize(KEYS.into(), None);
            let place = self.places[usize::from(place)].get_or_insert_with(|| {
                self.keys.push(key);
                Place { index: self.keys.len() as u16 - 1, last: 0 }
            });
            (self.keys[usize::from(place.index)], place.last) = (key, key[KEY_BYTES - 1]);
        } else {
            self.words.resize(WORDS.into(), Vec::new());
            value.clone_into(&mut self.words[usize::from(place)]);
        }
    }
}

#[cfg(test)]
mod tests;
