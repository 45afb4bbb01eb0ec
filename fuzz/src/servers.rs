//! What servers and replicas send each other.

use std::cell::Cell;
use std::mem::ManuallyDrop;

use guildhall_testhost::MemoryDisk;
use tokio::runtime::{Builder, Runtime};

use crate::harness::Peers;

/// Servers are replaced after so many inputs, before invites expire and logs grow.
const INPUTS_MAX: u32 = 2000;

/// Starting servers takes far longer than an input, so they are kept.
struct Stage {
    peers: Peers,
    runtime: Runtime,
    inputs: u32,
}

thread_local! {
    /// Never dropped at exit, when tokio's own thread-locals may be gone.
    static STAGE: Cell<Option<ManuallyDrop<Stage>>> = const { Cell::new(None) };
}

pub fn with_peers<T>(act: impl AsyncFnOnce(&mut Peers) -> T) -> T {
    let start = || {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.unwrap();
        Stage { peers: runtime.block_on(Peers::new()), runtime, inputs: 0 }
    };
    let kept = STAGE.take().map(ManuallyDrop::into_inner);
    let mut stage = kept.filter(|stage| stage.inputs < INPUTS_MAX).unwrap_or_else(start);
    stage.inputs += 1;
    let result = stage.runtime.block_on(act(&mut stage.peers));
    STAGE.set(Some(ManuallyDrop::new(stage)));
    result
}

pub fn import(bytes: &[u8]) {
    guildhall_server::fuzzing::import(bytes, || MemoryDisk::new(1).mount());
}

pub fn peer_request(bytes: &[u8]) {
    with_peers(async |peers| peers.request(bytes).await);
}

pub fn peer_frame(bytes: &[u8]) {
    with_peers(async |peers| peers.frame(bytes).await);
}
