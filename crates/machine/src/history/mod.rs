//! A stream's history: blocks of slots, in memory until a checkpoint and in the store after it.

mod archive;
mod block;
mod links;
mod open_block;
mod page;
mod purges;
mod reader;
mod retries;
mod stream;

pub use archive::{Archive, BlockWriter, ReadError, Room};
pub use block::{BLOCK_SLOTS, Block, stored_slot};
pub use links::Links;
pub use page::PAGE_BYTES_MAX;
pub use purges::Purges;
pub use reader::{Reach, Reader};
pub use stream::{SavedStream, Stream};
