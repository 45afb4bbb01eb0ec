//! What is measured of the disk, and of the data on its way there.

mod calls;
mod chores;
mod inodes;
mod pairing;
mod reading;
mod stamps;
mod unsaved;
mod usage;
mod volumes;

pub use calls::Calls;
pub use chores::Chores;
pub use pairing::Pair;
pub use reading::{Floor, Peer, Reading, SCARCE_DIVISOR, Voters};
pub use stamps::{Contents, Stamp};
pub use unsaved::{Unsaved, Writer};
pub use usage::Usage;
pub use volumes::Volumes;
