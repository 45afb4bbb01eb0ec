//! What a copy reads of one stream.

use guildhall_machine::Run;
use guildhall_machine::history::{Archive, BLOCK_SLOTS, Block, Reach, ReadError, Reader, Stream};
use guildhall_protocol::{Opening, Positions, StreamId};
use guildhall_store::Key;
use serde::{Deserialize, Serialize};

/// The slots in one [`Found`].
const SLOTS_BYTES: usize = 1 << 20;

/// A run, and the opening of its first whole block.
pub type Part = (Run, Option<Opening>);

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
    Block(Block),
    /// The block is lost.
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
                    Err(_) if archive.is_lost(Key { space: stream.space, index }) => Found::Hole,
                    block => Found::Block((*block?).clone()),
                }
            }
            _ => return Ok(None),
        }))
    }
}
