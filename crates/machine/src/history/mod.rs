//! A stream's history: blocks of slots, in memory until a checkpoint and in the store after it.

mod archive;
mod block;
mod floors;
mod foreign;
mod leaves;
mod links;
mod messages;
mod missing;
mod open_block;
mod page;
mod pieces;
mod purges;
mod reader;
mod retries;
mod searches;
mod skeleton;
mod stream;
mod writer;

pub use archive::{Archive, ReadError, Room};
pub use block::{BLOCK_SLOTS, Block, block_positions, stored_slot};
pub(crate) use leaves::Leaves;
pub use links::Links;
pub use missing::{MissingTexts, Search};
pub use page::{Blanks, PAGE_BYTES_MAX};
pub use purges::Purges;
pub use reader::{Reach, Reader, blocks_of};
pub(crate) use retries::{Retries, Retry};
pub(crate) use searches::merged;
pub use skeleton::{skeleton_key, skeleton_space};
pub use stream::{SavedStream, Stream};
pub use writer::BlockWriter;
