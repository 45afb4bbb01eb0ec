//! The line in which callers wait for the costly step of a TLS handshake.
//!
//! That step runs only after the tasks that were ready before it. So while requests fill the cores,
//! new callers wait here, where they cost a socket and no work, and come in as fast as others are
//! served. Each is told that it waits, so that it dials nobody else.
//!
//! Logs, servers, crowds and all other users take equal turns. A user is in a crowd by the
//! [mark](Mark) in their hello, which is tried against what the latest callers turned out to want.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use guildhall_flow::{Flow, Room, TIMEOUT_MIN, Turns, WAIT_LIMIT};
use guildhall_host::Handler;
use guildhall_protocol::{Crowd, Mark};
use parking_lot::Mutex;
use rustls::server::{Accepted, Acceptor};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

/// Handshakes for each live thread, in one round of its tasks.
const PLACES_PER_THREAD: usize = 16;
/// So many crowds have lines of their own.
const CROWDS_MAX: usize = 8;
/// How often the first of a crowd ask whether the handler has room for them.
const BACKLOG_PERIOD: Duration = Duration::from_millis(10);
/// The first class of the line that is for users.
const USERS: u8 = 2;
/// On a full link, so many users come in while a packet waits there, and at least one in the longest gap.
const HANDSHAKES_PER_QUEUE: u32 = 4;
const GAP_MAX: Duration = Duration::from_millis(100);
/// A line of more callers than this is long.
pub(crate) const LONG: usize = 128;
const VERY_LONG: usize = 1024;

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
    User(Option<Mark>),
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
            crate::tcp::send_last(self.0, &ANSWER_PREFIX[self.1..]);
        }
    }
}

/// Tells a caller that there is no room, so that it stays away for a while.
pub(crate) fn turn_away(socket: &TcpStream) -> io::Error {
    drop(Told(socket, 0));
    io::Error::other("too many callers")
}

/// Leave to do a handshake's cryptography, until it is dropped.
pub(crate) type Turn = guildhall_flow::Turn<Option<Crowd>>;

/// A crowd, and the places at the head of its line.
type CrowdsLine = (Crowd, Turns<()>);

/// Where a caller waits.
pub(crate) struct Line {
    flow: Flow<Option<Crowd>>,
    crowd: Option<CrowdsLine>,
}

impl Line {
    pub fn crowd(&self) -> Option<Crowd> {
        self.flow.key
    }
}

/// One listener's lines.
pub(crate) struct Handshakes {
    room: Room,
    turns: Turns<Option<Crowd>>,
    /// The one that was last heard of comes first.
    crowds: Mutex<VecDeque<CrowdsLine>>,
    /// In all lines.
    waiting: AtomicUsize,
    /// Has one place, in which a user waits out the gap that a full link needs.
    gaps: Turns<Option<Crowd>>,
    handler: Arc<dyn Handler>,
}

struct Counted<'a>(&'a AtomicUsize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Handshakes {
    /// Sized for the current runtime. `waiting_max` callers may wait in each line.
    pub fn new(waiting_max: usize, handler: Arc<dyn Handler>) -> Self {
        metrics::counter!("guildhall_handshakes_shed_total").increment(0);
        let places = Handle::current().metrics().num_workers() * PLACES_PER_THREAD;
        let room = Room { places, waiting_max, waiting_per_key_max: waiting_max };
        let (crowds, waiting) = Default::default();
        let gaps = Turns::new(Room { places: 1, ..room });
        Self { room, turns: Turns::new(room), crowds, waiting, gaps, handler }
    }

    /// A user who has come in has turned out to be of `crowd`.
    pub fn note(&self, crowd: Crowd) {
        let crowds = &mut *self.crowds.lock();
        let known = crowds.iter().position(|(it, _)| *it == crowd).and_then(|it| crowds.remove(it));
        crowds.push_front(known.unwrap_or_else(|| (crowd, Turns::new(self.room))));
        if crowds.len() > CROWDS_MAX {
            crowds.iter().rposition(|(_, line)| line.is_unused()).map(|it| crowds.remove(it));
        }
    }

    pub fn line_of(&self, claim: Claim) -> Line {
        // One whose callers are all turned away must be kept in mind too.
        let find = |mark| {
            let crowds = &mut *self.crowds.lock();
            let found = crowds.remove(crowds.iter().position(|(it, _)| it.has(mark))?)?;
            crowds.push_front(found.clone());
            Some(found)
        };
        let (class, crowd) = match claim {
            Claim::Log => (0, None),
            Claim::Server => (1, None),
            Claim::User(mark) => {
                mark.and_then(find).map_or((USERS, None), |it| (USERS + 1, Some(it)))
            }
        };
        Line { flow: Flow { class: (class, 1), ..Flow::of(crowd.as_ref().map(|it| it.0)) }, crowd }
    }

    fn waiting_in(&self, line: &Line) -> usize {
        let behind = line.crowd.as_ref().map_or(0, |(_, it)| it.waiting(&Flow::of(())));
        behind + self.gaps.waiting(&line.flow) + self.turns.waiting(&line.flow)
    }

    pub fn is_long(&self, line: &Line) -> bool {
        self.waiting_in(line) > LONG
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting.load(Relaxed) > LONG
    }

    /// Returns in the caller's turn. Fails if it hangs up first, or too many are waiting.
    pub async fn wait(&self, line: &Line, socket: &TcpStream) -> io::Result<Turn> {
        let hung_up = async {
            if let Ok(1..) = socket.peek(&mut [0]).await {
                pending().await
            }
        };
        self.waiting.fetch_add(1, Relaxed);
        let _counted = Counted(&self.waiting);
        tokio::select! {
            biased;
            () = hung_up => Err(io::ErrorKind::ConnectionAborted.into()),
            turn = self.turn(line) => turn.ok_or_else(|| turn_away(socket)),
        }
    }

    /// A crowd comes in no faster than the handler gets to those of it who are in.
    async fn turn(&self, Line { flow, crowd }: &Line) -> Option<Turn> {
        let mut _at_the_head = None;
        if let Some((crowd, line)) = crowd {
            _at_the_head = Some(line.take(()).await?);
            while crowd.group.is_some_and(|it| self.handler.has_backlog(it.0, crowd.is_joining)) {
                Box::pin(sleep(BACKLOG_PERIOD)).await;
            }
        }
        if flow.class.0 >= USERS && self.handler.link_queue().is_some() {
            Box::pin(self.leave_gap(flow)).await?;
        }
        self.turns.take_in(|| *flow, 1).await
    }

    async fn leave_gap(&self, flow: &Flow<Option<Crowd>>) -> Option<()> {
        let _place = self.gaps.take_in(|| *flow, 1).await?;
        if let Some(queued) = self.handler.link_queue() {
            sleep((queued / HANDSHAKES_PER_QUEUE).min(GAP_MAX)).await;
        }
        Some(())
    }

    /// As [`Self::wait`], and tells the caller meanwhile. Also returns how much of [`ANSWER_PREFIX`] that took.
    pub async fn wait_aloud(&self, line: &Line, socket: &TcpStream) -> io::Result<(Turn, usize)> {
        let mut told = Told(socket, 0);
        let tell = async {
            // Each packet costs a third of what a caller who waits does, so a long wait is promised at once.
            let mut count = if self.waiting_in(line) > VERY_LONG { 3 } else { 1 };
            if !self.is_long(line) {
                sleep(TIMEOUT_MIN / 4).await;
            }
            while let Some(next) = ANSWER_PREFIX.get(told.1..told.1 + count) {
                socket.writable().await?;
                (told.1, count) = (told.1 + socket.try_write(next)?, 1);
                sleep(promise_after(told.1)).await;
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.wait(line, socket) => outcome,
            failure = tell => failure,
        };
        let told = std::mem::replace(&mut told.1, ANSWER_PREFIX.len());
        outcome.map(|turn| (turn, told))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::{connect_tcp, listen};

    /// With its queue.
    struct Link(Option<Duration>);

    impl Handler for Link {
        fn handle(self: Arc<Self>, _: guildhall_host::Incoming) -> guildhall_host::Response {
            unreachable!("nobody calls")
        }

        fn link_queue(&self) -> Option<Duration> {
            self.0
        }
    }

    /// K2184.
    #[tokio::test(start_paused = true)]
    async fn on_a_full_link_users_come_in_slowly_and_servers_at_once() {
        let lines = Handshakes::new(100, Arc::new(Link(Some(Duration::from_millis(200)))));
        let began = tokio::time::Instant::now();
        let enter = async |claim| {
            lines.turn(&lines.line_of(claim)).await.unwrap();
            began.elapsed().as_millis()
        };
        let claims = [Claim::User(None), Claim::User(None), Claim::Server, Claim::Log];
        assert_eq!(futures::future::join_all(claims.map(enter)).await, [50, 100, 0, 0]);
    }

    #[tokio::test]
    async fn users_are_told_to_wait_or_turned_away_and_hold_up_no_server() {
        let (listener, lines) =
            (listen(([127, 0, 0, 1], 0).into()).unwrap(), Handshakes::new(3, Arc::new(Link(None))));
        let pair = async || {
            let caller = connect_tcp(listener.local_addr().unwrap()).await.unwrap();
            let socket = listener.accept().await.unwrap().0;
            socket.writable().await.unwrap();
            (caller, socket)
        };
        let (lines, mut busy, user) = (&lines, Vec::new(), Claim::User(None));
        while let Some(turn) = lines.turns.take(None).now_or_never() {
            busy.push(turn);
        }
        let enter = async |claim| {
            let ((caller, socket), line) = (pair().await, lines.line_of(claim));
            let mut wait = Box::pin(async move { lines.wait_aloud(&line, &socket).await });
            assert!((&mut wait).now_or_never().is_none());
            (caller, wait)
        };
        let (mut first, mut second) = (enter(user).await, enter(user).await);
        let (gone, mut extra) = (enter(user).await, pair().await);
        let mut heard = Vec::new();
        assert!(lines.wait_aloud(&lines.line_of(user), &{ extra.1 }).await.is_err());
        extra.0.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard, ANSWER_PREFIX);
        drop(gone.0);
        assert_eq!(gone.1.await.err().unwrap().kind(), io::ErrorKind::ConnectionAborted);
        tokio::select! {
            _ = &mut first.1 => panic!("it was let in"),
            byte = first.0.read_u8() => assert_eq!(byte.unwrap(), ANSWER_PREFIX[0]),
        }

        let server = enter(Claim::Server).await;
        busy.pop();
        assert_eq!(first.1.await.unwrap().1, 1);
        server.1.await.unwrap();
        (&mut second.1).await.unwrap();
    }
}
