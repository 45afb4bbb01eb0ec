//! The threads on which a listener's callers are accepted, and wait in [line](crate::handshakes).
//!
//! A caller who hears nothing dials the other replicas too. So the word to wait must not queue behind
//! the requests that are the reason for it, as it would on the live threads.

use tokio::runtime::{Builder, Handle, Runtime};

const THREADS_MAX: usize = 4;

/// Ends its threads when it is dropped, and waits for that, so that the port is then free.
pub(crate) struct Lobby(Option<Runtime>);

impl Lobby {
    /// Sized for the current runtime.
    pub fn start(work: impl Future<Output = ()> + Send + 'static) -> Self {
        let count = Handle::current().metrics().num_workers().min(THREADS_MAX);
        let mut builder = Builder::new_multi_thread();
        let runtime = crate::threads::start(builder.worker_threads(count).enable_all(), "lobby");
        runtime.spawn(work);
        Self(Some(runtime))
    }
}

impl Drop for Lobby {
    fn drop(&mut self) {
        // A runtime will not end on a thread that runs another.
        std::thread::scope(|scope| drop(scope.spawn(|| drop(self.0.take()))));
    }
}
