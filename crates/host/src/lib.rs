//! Everything that Guildhall asks of the machine it runs on.
//!
//! The server and the client reach sockets, files, the wall clock, randomness and threads only
//! through these interfaces, so a simulation can run them unchanged. Timers and monotonic time
//! come from `tokio::time`, which a simulation controls.

mod aside;
mod disk;
mod duties;
mod frames;
mod locked;
mod memory;
mod net;
mod open_files;
mod origins;
mod pacer;
mod quota;
mod read_only;
mod shortage;
mod system;
mod threads;

use std::sync::Arc;

pub use aside::{erase_set_aside, set_aside};
pub use disk::{Disk, File, FileId, FileStat, FreeSpace, SystemDisk, is_device_error};
pub use duties::{Duties, Duty, FailingDuty};
pub use frames::Frames;
pub use locked::LockedDisk;
pub use memory::{MEMORY_BYTES_MIN, buffer_bytes, system_memory_bytes, tight_data_limit_bytes};
pub use net::{
    Call, Expected, FailedCall, Handler, Incoming, Lane, Net, NetError, Probe, Reply, Response,
    Route, ServerKey, Stage,
};
pub use open_files::OpenFiles;
pub use origins::{AddressQuotas, Connected, Origin, Origins};
pub use pacer::{Pacer, RoundTrip};
pub use read_only::ReadOnlyDisk;
pub use shortage::Shortage;
pub use system::{Clock, Random, SystemClock, SystemRandom};
pub use threads::{InlineThreads, Task, Threads};

/// One process's view of the world.
#[derive(Clone)]
pub struct Host {
    /// Calls to other processes.
    pub net: Arc<dyn Net>,
    /// Files.
    pub disk: Arc<dyn Disk>,
    /// The wall clock, which may be wrong.
    pub clock: Arc<dyn Clock>,
    /// Unpredictable bytes.
    pub random: Arc<dyn Random>,
    /// Places to run work that must stay off the live threads.
    pub threads: Arc<dyn Threads>,
    /// The memory that the process may count on.
    pub memory_bytes: u64,
    /// Whether most of that is in use.
    pub shortage: Shortage,
}
