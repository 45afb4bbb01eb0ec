//! The line in which callers wait for the costly step of a TLS handshake.
//!
//! That step runs only after the tasks that were ready before it. So while requests fill the cores,
//! new callers wait here, where they cost a socket and no work, and come in as fast as others are
//! served. Each is told that it waits, so that it dials nobody else.

use std::future::pending;
use std::io;
use std::time::Duration;

use guildhall_flow::{Flow, Room, TIMEOUT_MIN, Turn, Turns, WAIT_LIMIT};

use parking_lot::Mutex;
use rustls::server::{Accepted, Acceptor};

use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

/// How every answer to a hello begins: a record of the handshake, of under 256 bytes. One of these
/// bytes by itself says "wait", needs no cryptography, and is good TLS to a caller who knows nothing of that.
pub(crate) const ANSWER_PREFIX: [u8; 4] = [0x16, 3, 3, 0];

/// How long a caller waits after so many of those bytes, until the next or the end. It doubles, so that
/// four last for 75 s.
pub(crate) fn promise_after(bytes: usize) -> Duration {
    WAIT_LIMIT * (1 << bytes.clamp(1, ANSWER_PREFIX.len()) >> 1)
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
/// All that it reads is added to `read`.
pub(crate) async fn hello(
    socket: TcpStream,
    read: &mut Vec<u8>,
) -> io::Result<(Accepted, TcpStream)> {
    let socket = tokio_util::io::InspectReader::new(socket, |bytes| read.extend_from_slice(bytes));
    let StartHandshake { accepted, io, .. } =
        LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
    Ok((accepted, io.into_inner()))
}

/// What [`hello`] gave for these bytes. One who waits keeps only those, which take a tenth of the memory.
pub(crate) fn hello_again(mut read: &[u8]) -> Option<Accepted> {
    let mut acceptor = Acceptor::default();
    while !read.is_empty() {
        acceptor.read_tls(&mut read).ok()?;
    }
    acceptor.accept().ok()?
}

/// A caller in line, and how much of [`ANSWER_PREFIX`] it has had. One who loses their seat gets the
/// rest, and so stays away for a while.
struct Told<'a>(&'a TcpStream, usize);

impl Drop for Told<'_> {
    fn drop(&mut self) {
        if self.1 < ANSWER_PREFIX.len() {
            metrics::counter!("guildhall_handshakes_shed_total").increment(1);
            let _ = self.0.try_write(&ANSWER_PREFIX[self.1..]);
        }
    }
}

/// Tells a caller that there is no room, so that it stays away for a while.
pub(crate) fn turn_away(socket: &TcpStream) -> io::Error {
    drop(Told(socket, 0));
    io::Error::other("too many callers")
}

/// One listener's line, with a share for each [`Claim`].
pub(crate) struct Handshakes {
    turns: Turns<()>,
    /// Users wait here first, where they keep no place from a server.
    users: Turns<()>,
    /// So many of them keep the threads busy from one tick of the lobby to the next.
    long: usize,
    /// When the next user may go on.
    user_due: Mutex<Instant>,
    /// See [`guildhall_host::Handler::handshake_gap`].
    gap: Box<dyn Fn() -> Duration + Send + Sync>,
}

impl Handshakes {
    /// Sized for the current runtime. `waiting_max` callers of each kind may wait.
    pub fn new(waiting_max: usize, gap: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        metrics::counter!("guildhall_handshakes_shed_total").increment(0);
        let places = Handle::current().metrics().num_workers();
        let room = Room { places, waiting_max, waiting_per_key_max: waiting_max };
        // Those who have a place there are waiting too.
        let users = Turns::new(Room { waiting_max: waiting_max.saturating_sub(places), ..room });
        let user_due = Mutex::new(Instant::now());
        Self { turns: Turns::new(room), users, long: 32 * places, user_due, gap: Box::new(gap) }
    }

    /// How many more users it takes before the line is long.
    pub fn room_for_users(&self) -> usize {
        self.long.saturating_sub(self.users.waiting(&Flow::of(())))
    }

    /// Returns in the caller's turn. Fails if it hangs up first, or too many are waiting.
    pub async fn wait(&self, claim: Claim, socket: &TcpStream) -> io::Result<()> {
        let hung_up = async {
            if let Ok(1..) = socket.peek(&mut [0]).await {
                pending().await
            }
        };
        let turn = async {
            let _first = if claim == Claim::User { Some(self.turn_of_user().await?) } else { None };
            self.turns.take_in(|| Flow { class: (claim as u8, 1), ..Flow::of(()) }, 1).await
        };
        let _turn = tokio::select! {
            biased;
            () = hung_up => return Err(io::ErrorKind::ConnectionAborted.into()),
            turn = turn => turn.ok_or_else(|| turn_away(socket))?,
        };
        yield_now().await;
        Ok(())
    }

    /// Users come in no faster than the handler gets to those who are in.
    async fn turn_of_user(&self) -> Option<Turn<()>> {
        let (turn, gap) = (self.users.take(()).await?, (self.gap)());
        if !gap.is_zero() {
            let due = {
                let mut due = self.user_due.lock();
                *due = (*due + gap).max(Instant::now());
                *due
            };
            sleep_until(due).await;
        }
        Some(turn)
    }

    /// The same, and tells the caller meanwhile. Returns how much of [`ANSWER_PREFIX`] that took.
    pub async fn wait_aloud(&self, claim: Claim, socket: &TcpStream) -> io::Result<usize> {
        let mut told = Told(socket, 0);
        let tell = async {
            sleep(TIMEOUT_MIN / 4).await;
            while let Some(next) = ANSWER_PREFIX.get(told.1..=told.1) {
                told.1 += socket.try_write(next)?;
                sleep(promise_after(told.1)).await;
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.wait(claim, socket) => outcome,
            failure = tell => failure,
        };
        let told = std::mem::replace(&mut told.1, ANSWER_PREFIX.len());
        outcome.map(|()| told)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::{connect_tcp, listen};

    #[tokio::test]
    async fn users_are_told_to_wait_or_turned_away_and_hold_up_no_server() {
        let (listener, line) =
            (listen(([127, 0, 0, 1], 0).into()).unwrap(), Handshakes::new(3, || Duration::ZERO));
        let pair = async || {
            let caller = connect_tcp(listener.local_addr().unwrap()).await.unwrap();
            let socket = listener.accept().await.unwrap().0;
            socket.writable().await.unwrap();
            (caller, socket)
        };
        let (line, busy) = (&line, line.turns.take(()).await);
        let enter = async |claim| {
            let (caller, socket) = pair().await;
            let mut wait = Box::pin(async move { line.wait_aloud(claim, &socket).await });
            assert!((&mut wait).now_or_never().is_none());
            (caller, wait)
        };
        let (mut first, mut second) = (enter(Claim::User).await, enter(Claim::User).await);
        let (gone, mut extra) = (enter(Claim::User).await, pair().await);
        let mut heard = Vec::new();
        line.wait_aloud(Claim::User, &{ extra.1 }).await.unwrap_err();
        extra.0.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard, ANSWER_PREFIX);
        drop(gone.0);
        assert_eq!(gone.1.await.unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
        tokio::select! {
            _ = &mut first.1 => panic!("it was let in"),
            byte = first.0.read_u8() => assert_eq!(byte.unwrap(), ANSWER_PREFIX[0]),
        }

        let server = enter(Claim::Server).await;
        drop(busy);
        assert_eq!(first.1.await.unwrap(), 1);
        server.1.await.unwrap();
        (&mut second.1).await.unwrap();
    }
}
