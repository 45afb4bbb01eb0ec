//! The long end of the [line for handshakes](crate::handshakes), where a user costs only a socket.
//!
//! A caller in the line has a task, timers and a parsed hello. Thousands a second of those take the time
//! that was to get them in. So once the line is long, users are taken from the kernel in batches, told to
//! wait, and kept here in order until the line has room. Servers pass.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

use crate::SERVER_PREFIX;
use crate::handshakes::{ANSWER_PREFIX, Handshakes, promise_after};
use crate::seats::{Connections, Lease, Refusals, Seat, Standing};
use crate::tcp::Descriptor;

const TICK: Duration = Duration::from_millis(5);
/// Taken in one tick. Other tasks run in between.
const BATCH_MAX: usize = 512;
/// A caller whose hello is later than this goes on to the line, which waits for it.
const HELLO_LIMIT: Duration = Duration::from_millis(100);

/// A connection that is to be served.
pub(crate) struct Arrival {
    pub socket: TcpStream,
    pub seat: (Seat, Lease),
    /// How much of [`ANSWER_PREFIX`] it has been sent. Any shows a user who has been let stay.
    pub told: usize,
}

struct Waiter {
    socket: std::net::TcpStream,
    seat: (Seat, Lease),
    /// For its hello, or for its next byte.
    due: Instant,
}

/// What a lobby goes by.
pub(crate) struct Terms {
    pub line: Arc<Handshakes>,
    pub refusals: Refusals,
    /// See [`Seat::fit_user`].
    pub seats_max: usize,
    pub waiting_max: usize,
}

/// See the module. Without [`Terms`] it only accepts.
pub(crate) struct Lobby {
    listener: TcpListener,
    seats: Connections,
    terms: Option<Terms>,
    /// By how much they have been told, and then the earliest first.
    waiters: [VecDeque<Waiter>; ANSWER_PREFIX.len() + 1],
    ready: VecDeque<(Waiter, usize)>,
    tick_due: Instant,
}

impl Lobby {
    pub fn new(listener: TcpListener, seats: Connections, terms: Option<Terms>) -> Self {
        // Accepted sockets inherit this, which saves each a system call.
        if let Err(error) = rustix::net::sockopt::set_tcp_nodelay(&listener, true) {
            tracing::warn!(%error, "cannot turn off delayed sending");
        }
        let (waiters, ready) = Default::default();
        Self { listener, seats, terms, waiters, ready, tick_due: Instant::now() }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> io::Result<Arrival> {
        loop {
            if let Some((Waiter { socket, seat, .. }, told)) = self.ready.pop_front() {
                let socket = TcpStream::from_std(socket)?;
                if Descriptor::of(&socket).is_hung_up() {
                    continue;
                }
                seat.0.prove(if told > 0 { Standing::InLine } else { Standing::Connecting });
                return Ok(Arrival { socket, seat, told });
            }
            let has_room = self.terms.as_ref().is_none_or(|it| it.line.room_for_users() > 0);
            if has_room && self.waiters.iter().all(VecDeque::is_empty) {
                let (socket, from) = self.listener.accept().await?;
                return Ok(Arrival { socket, seat: self.seats.enter(from.ip()), told: 0 });
            }
            sleep_until(self.tick_due).await;
            let accepted = self.accept_batch();
            self.tell_all();
            self.tick_due = Instant::now() + TICK;
            accepted?;
        }
    }

    fn accept_batch(&mut self) -> io::Result<()> {
        let due = Instant::now() + HELLO_LIMIT;
        for _ in 0..BATCH_MAX {
            let (socket, from) = match SockRef::from(&self.listener).accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                accepted => accepted?,
            };
            socket.set_nonblocking(true)?;
            let from = from.as_socket().map_or(IpAddr::from([0; 4]), |it| it.ip());
            let (socket, seat) = (socket.into(), self.seats.enter(from));
            // Nothing here could close it to make room.
            seat.0.prove(Standing::User { calls: 1 });
            self.waiters[0].push_back(Waiter { socket, seat, due });
        }
        Ok(())
    }

    /// Sends the bytes that are due, and lets as many go on as the line has room for.
    fn tell_all(&mut self) {
        let (Some(terms), now) = (&self.terms, Instant::now()) else { return };
        let mut count: usize = self.waiters[1..].iter().map(VecDeque::len).sum();
        let tell = |waiter: Waiter, told: usize| {
            (&waiter.socket).write_all(ANSWER_PREFIX.get(told..=told)?).ok()?;
            Some(Waiter { due: now + promise_after(told + 1), ..waiter })
        };
        for waiter in std::mem::take(&mut self.waiters[0]) {
            let mut hello = [0; 2048];
            match waiter.socket.peek(&mut hello) {
                Err(_) if now < waiter.due => self.waiters[0].push_back(waiter),
                Ok(length @ 1..) if !names_a_server(&hello[..length]) => {
                    if count < terms.waiting_max
                        && waiter.seat.0.keep_waiting(terms.seats_max, &terms.refusals)
                    {
                        count += 1;
                        self.waiters[1].extend(tell(waiter, 0));
                    } else {
                        turn_away(&waiter.socket, 0);
                    }
                }
                _ => self.ready.push_back((waiter, 0)),
            }
        }
        let mut room = terms.line.room_for_users();
        for told in (1..self.waiters.len()).rev() {
            let going = room.min(self.waiters[told].len());
            self.ready.extend(self.waiters[told].drain(..going).map(|it| (it, told)));
            room -= going;
            while let Some(waiter) = self.waiters[told].pop_front_if(|it| it.due <= now) {
                match self.waiters.get_mut(told + 1) {
                    // One who dialled several replicas has left all but one.
                    Some(_) if Descriptor::of(&waiter.socket).is_hung_up() => {}
                    Some(later) => later.extend(tell(waiter, told)),
                    None => turn_away(&waiter.socket, told),
                }
            }
        }
    }
}

/// The line reads the name properly, and the handshake then proves the claim.
fn names_a_server(hello: &[u8]) -> bool {
    hello.windows(SERVER_PREFIX.len()).any(|it| it == SERVER_PREFIX.as_bytes())
}

/// A socket that is closed with its hello unread is reset, and its caller may never see the last bytes.
fn turn_away(mut socket: &std::net::TcpStream, told: usize) {
    metrics::counter!("guildhall_handshakes_shed_total").increment(1);
    let _ = io::Read::read(&mut socket, &mut [0; 4096]);
    let _ = socket.write(&ANSWER_PREFIX[told..]);
}

#[tokio::test]
async fn a_crowd_waits_in_order_or_is_turned_away_and_a_server_passes() {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::handshakes::Claim;

    let listener = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let call = async |hello: &str| {
        let mut caller = crate::connect_tcp(address).await.unwrap();
        caller.write_all(hello.as_bytes()).await.unwrap();
        caller
    };
    let (_caller, (in_line, _)) = (call("").await, listener.accept().await.unwrap());
    let line = Arc::new(Handshakes::new(1000, || Duration::from_secs(3600)));
    let mut crowd = Vec::new();
    while line.room_for_users() > 0 {
        crowd.push(Box::pin(line.wait(Claim::User, &in_line)));
        assert!(crowd.last_mut().unwrap().now_or_never().is_none());
    }
    let refusals = Refusals::new("test");
    let terms = Terms { line: line.clone(), refusals, seats_max: 100, waiting_max: 2 };
    let mut lobby = Lobby::new(listener, Connections::default(), Some(terms));
    let (mut first, second, mut extra) = (call("a").await, call("b").await, call("c").await);
    let server = call("server.live").await;
    let mut next = async || {
        let Arrival { socket, told, .. } = lobby.next().await.unwrap();
        (socket.peer_addr().unwrap(), told)
    };
    assert_eq!(next().await, (server.local_addr().unwrap(), 0));
    let mut heard = Vec::new();
    extra.read_to_end(&mut heard).await.unwrap();
    assert_eq!((first.read_u8().await.unwrap(), &heard[..]), (0x16, &ANSWER_PREFIX[..]));
    drop(crowd);
    for caller in [first, second] {
        assert_eq!(next().await, (caller.local_addr().unwrap(), 1));
    }
}
