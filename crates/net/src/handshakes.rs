//! Rations the costly step of TLS handshakes, and keeps it off live threads that are behind.
//!
//! Users' handshakes then run below the live threads' priority. So while requests fill the cores, new
//! users wait here, where they cost a socket and no work, and come in as fast as others are served.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use guildhall_flow::{Flow, Room, Turns};
use rustls::server::{Accepted, Acceptor};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Semaphore, oneshot};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::threads::{lower_priority_by, start};

/// A thread this nice gets a quarter of a core that a live thread wants too.
const USER_NICENESS: i32 = 5;
/// A few milliseconds of work, so that a thread is not idle while the next waiter is woken.
const PLACES_PER_THREAD: usize = 16;
/// Past this many waiters the newest goes first. An older one has by then called another replica.
const IN_ORDER_MAX: usize = 128;

/// A few handshakes' work. Live threads that take longer to start a task have others waiting.
const PROMPT_WITHIN: Duration = Duration::from_micros(500);

/// When a connection was accepted, and its task queued.
pub(crate) struct Arrival(Instant);

impl Arrival {
    pub fn now() -> Self {
        Self(Instant::now())
    }

    /// Asked as the task starts: whether the live threads are keeping up.
    pub fn is_prompt(&self) -> bool {
        self.0.elapsed() < PROMPT_WITHIN
    }
}

/// What a caller claims to be, by the server name that it sends. Nothing is proved yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    User,
    Server,
    /// A server, on the lane of consensus.
    Log,
}

/// Reads a caller's first flight, which costs no cryptography.
pub(crate) async fn hello(socket: TcpStream) -> io::Result<(Accepted, TcpStream)> {
    let StartHandshake { accepted, io, .. } =
        LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
    Ok((accepted, io))
}

/// One listener's queues.
pub(crate) struct Handshakes {
    users: Pool,
    servers: Pool,
}

struct Pool {
    turns: Turns<()>,
    /// Each caller that waits or is being answered holds a permit.
    callers: Semaphore,
    /// Only its threads for blocking jobs are used, and they start when they are needed.
    runtime: Option<Runtime>,
}

impl Pool {
    fn new(threads: usize, waiting_max: usize, niceness: i32) -> Self {
        let (places, in_order_max) = (threads * PLACES_PER_THREAD, IN_ORDER_MAX);
        let room = Room { places, waiting_max, waiting_per_key_max: waiting_max, in_order_max };
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(threads).on_thread_start(move || lower_priority_by(niceness));
        let callers = Semaphore::new(Semaphore::MAX_PERMITS);
        Self {
            turns: Turns::with_room(room),
            callers,
            runtime: Some(start(&mut builder, "handshake")),
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Handshakes {
    /// Sized for the current runtime. `waiting_max` callers of each kind may wait.
    pub fn new(waiting_max: usize) -> Self {
        metrics::counter!("guildhall_handshakes_shed_total").increment(0);
        let threads = Handle::current().metrics().num_workers().div_ceil(2);
        let users = Pool::new(threads, waiting_max, USER_NICENESS);
        Self { users, servers: Pool::new(1, waiting_max, 0) }
    }

    /// Runs `answer` in the caller's turn, unless it hangs up first or too many are waiting. If its
    /// task started promptly and nobody is ahead of it, that is here and now.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        claim: Claim,
        is_prompt: bool,
        socket: TcpStream,
        answer: impl FnOnce(TcpStream) -> T + Send + 'static,
    ) -> io::Result<T> {
        let pool = if claim == Claim::User { &self.users } else { &self.servers };
        if is_prompt && pool.callers.available_permits() == Semaphore::MAX_PERMITS {
            return Ok(answer(socket));
        }
        let _counted = pool.callers.try_acquire();
        let hung_up = async {
            if let Ok(1..) = socket.peek(&mut [0]).await {
                pending().await
            }
        };
        let turn = tokio::select! {
            biased;
            () = hung_up => return Err(io::ErrorKind::ConnectionAborted.into()),
            turn = pool.turns.take_in(|| Flow { share: (claim as u8, 1), ..Flow::of(()) }, 1) => turn,
        };
        let (Some(turn), Some(runtime)) = (turn, &pool.runtime) else {
            metrics::counter!("guildhall_handshakes_shed_total").increment(1);
            return Err(io::Error::other("too many handshakes are waiting"));
        };
        let (sender, answered) = oneshot::channel();
        runtime.spawn_blocking(move || drop((sender.send(answer(socket)), turn)));
        answered.await.map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;
    use crate::{connect_tcp, listen};

    #[tokio::test]
    async fn a_crowd_of_users_is_shed_early_and_holds_up_no_server() {
        let (listener, handshakes) =
            (listen(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(Handshakes::new(2)));
        let pair = async || {
            let caller = connect_tcp(listener.local_addr().unwrap()).await.unwrap();
            (caller, listener.accept().await.unwrap().0)
        };
        let (go, stopped) = mpsc::channel::<()>();
        let (stopped, mut crowd) = (Arc::new(Mutex::new(stopped)), Vec::new());
        for _ in 0..PLACES_PER_THREAD + 2 {
            let ((caller, socket), stopped) = (pair().await, stopped.clone());
            let answer = move |_| stopped.lock().recv().is_err();
            let mut handshake = Box::pin(handshakes.run(Claim::User, false, socket, answer));
            assert!((&mut handshake).now_or_never().is_none());
            crowd.push((caller, handshake));
        }
        let thread = |_| std::thread::current().name().map(str::to_owned);
        let run = async |claim, is_prompt| {
            let (_caller, socket) = pair().await;
            handshakes
                .run(claim, is_prompt, socket, thread)
                .await
                .map_err(|error| error.to_string())
        };
        assert_eq!(run(Claim::User, true).await, Err("too many handshakes are waiting".into()));
        assert_eq!(run(Claim::Server, false).await, Ok(Some("handshake".into())));
        let here = std::thread::current().name().map(str::to_owned);
        assert_eq!(run(Claim::Server, true).await, Ok(here));

        let (caller, waiting) = crowd.pop().unwrap();
        drop(caller);
        assert_eq!(waiting.await.unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
        drop(go);
        for (_caller, handshake) in crowd {
            assert!(handshake.await.unwrap());
        }
    }
}
