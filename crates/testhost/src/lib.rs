//! An in-memory network, disk and clock with faults, for repeatable tests.
//!
//! A [`World`] holds one [`Node`] for each address. A node is a machine: it keeps its disk and its
//! clock, and runs one process at a time. All share one runtime, best the paused one of [`run`].
//!
//! ```
//! # use guildhall_testhost::{World, run};
//! run(async {
//!     let node = World::new(7).node("a:1");
//!     let host = node.start(Some([1; 32]));
//!     host.disk.create_dir("/data".as_ref()).unwrap();
//!     node.power_loss();
//!     assert!(host.disk.list("/data".as_ref()).is_err());
//! });
//! ```

mod contents;
mod disk;
mod net;
mod node;
mod random;
mod traffic;
mod uplink;
mod world;

pub use disk::{Image, MemoryDisk, WriteFault};
pub use node::Node;
pub use random::SeededRandom;
pub use traffic::Usage;
pub use uplink::Uplink;
pub use world::{START_UNIX_SECONDS, World};

/// Runs `test` on one thread, with a clock that jumps ahead whenever every task waits.
///
/// tokio draws lots in `select!` and among the waiters of a `watch` channel. A run repeats exactly
/// only when built with `--cfg tokio_unstable`, which lets those lots be fixed.
pub fn run<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(b"guildhall"));
    builder.enable_time().start_paused(true).build().expect("a runtime").block_on(test)
}
