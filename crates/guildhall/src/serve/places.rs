//! Keeps the operator port to a few descriptors, in a way that idle callers cannot shut it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use guildhall_host::Task;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// One more caller waits for a place, and the rest in the backlog, where they hold no descriptor.
const PLACES: usize = 7;
/// After this long, the oldest connection is closed for a caller who waits.
const TENANCY: Duration = Duration::from_millis(250);
const BUFFER_BYTES: usize = 16 << 10;

/// A listener with [`PLACES`].
pub struct Places {
    listener: TcpListener,
    free: Arc<Semaphore>,
    /// Since when each task has held its socket and its place, oldest first.
    taken: VecDeque<(Instant, Task)>,
}

impl Places {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, free: Arc::new(Semaphore::new(PLACES)), taken: VecDeque::new() }
    }
}

impl Listener for Places {
    type Io = DuplexStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (DuplexStream, SocketAddr) {
        let (mut socket, caller) = Listener::accept(&mut self.listener).await;
        self.taken.retain(|(_, task)| !task.0.is_finished());
        let due = self.taken.front().map_or_else(Instant::now, |(since, _)| *since + TENANCY);
        if self.free.available_permits() == 0 && timeout_at(due, self.free.acquire()).await.is_err()
        {
            self.taken.pop_front();
        }
        let (place, (inner, mut outer)) =
            (self.free.clone().acquire_owned().await, duplex(BUFFER_BYTES));
        let carry = async move {
            let _ = copy_bidirectional(&mut socket, &mut outer).await;
            drop((socket, place));
        };
        self.taken.push_back((Instant::now(), Task::spawn(carry)));
        (inner, caller)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
