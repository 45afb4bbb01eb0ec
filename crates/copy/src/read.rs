//! What a copy reads of one stream.

use guildhall_machine::history::{Archive, BLOCK_SLOTS, Block, Reach, ReadError, Reader, Stream};
use guildhall_machine::{Run, TenureId, View};
use guildhall_protocol::{Opening, Positions, StreamId};
use guildhall_store::Key;
use serde::{Deserialize, Serialize};

/// The slots in one [`Found`].
const SLOTS_BYTES: usize = 1 << 20;

/// A run, and the opening of its first whole block.
pub type Part = (Run, Option<Opening>);

/// What a run costs beside its slots.
pub const RUN_BYTES: usize = 64;
const OPENING_BYTES: usize = 2 << 10;

/// Roughly the bytes that `parts` take on the wire.
pub fn weight(parts: &[Part]) -> usize {
    let opening = |opening: &Option<_>| opening.as_ref().map_or(0, |_| OPENING_BYTES);
    parts.iter().map(|part| part.0.slots.0.len() + RUN_BYTES + opening(&part.1)).sum()
}

/// The first slots of `positions`.
pub fn part(
    reader: &Reader<'_>,
    stream: StreamId,
    positions: Positions,
    bytes_max: usize,
) -> Result<Part, ReadError> {
    let start = positions.start;
    let (slots, opening) = reader.run(positions, bytes_max)?;
    Ok((Run { stream, born: reader.born(start)?, start, slots }, opening))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wanted {
    /// The first of these.
    Slots(Positions),
    /// A block as it is, by its index.
    Block(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    Slots(Part),
    /// It may have [lost texts](Block::lost_texts).
    Block(Block),
    /// The block is lost, and its skeleton too.
    Hole,
}

impl Wanted {
    /// `None` if `stream` does not reach that far. Blocks.
    pub fn read(self, stream: &Stream, archive: &Archive) -> Result<Option<Found>, ReadError> {
        let reader = Reader::new(stream, archive, Reach::Bulk);
        Ok(Some(match self {
            Self::Slots(positions) if !positions.is_empty() && positions.end <= stream.size() => {
                Found::Slots(part(&reader, stream.tip().stream(), positions, SLOTS_BYTES)?)
            }
            Self::Block(index) if index < stream.size().div_ceil(BLOCK_SLOTS) => {
                match reader.block(index) {
                    Err(_) if archive.has_no_remains(Key { space: stream.space, index }) => {
                        Found::Hole
                    }
                    block => Found::Block((*block?).clone()),
                }
            }
            _ => return Ok(None),
        }))
    }
}

/// Slots of one stream.
pub type Stretch = (TenureId, StreamId, Positions);

/// The first part of each of `stretches`, as far as those can be read and fit one answer. `None` stands
/// for a stream that `view` lacks. Blocks.
pub fn first_parts(view: &View, archive: &Archive, stretches: &[Stretch]) -> Vec<Option<Part>> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for (tenure, id, positions) in stretches {
        let stream = view.groups.get(tenure).and_then(|group| group.streams.get(id));
        let part = match stream.map(|it| Wanted::Slots(positions.clone()).read(it, archive)) {
            Some(Ok(Some(Found::Slots(part)))) => Some(part),
            Some(_) => break,
            None => None,
        };
        bytes += weight(part.as_slice());
        if bytes > SLOTS_BYTES && !parts.is_empty() {
            break;
        }
        parts.push(part);
    }
    parts
}
