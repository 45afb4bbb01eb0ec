//! Listening sockets.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use futures::FutureExt;
use guildhall_host::OpenFiles;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::seats::{Connections, Lease, Seat};

/// The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;
/// Eight bytes of the kernel's memory each.
const DESCRIPTORS_RESERVED: usize = 1 << 16;
/// Other tasks run after so many, or a large enough crowd would take all the time just to be told to wait.
const ACCEPTS_PER_THREAD: usize = 64;
/// While a crowd waits, callers are taken in batches so far apart. Each would otherwise wake a thread.
const TICK: Duration = Duration::from_millis(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// A port that refuses connections until it [listens](Self::listen). So callers go elsewhere at once,
/// where they would wait for a process that cannot answer yet.
#[derive(Debug)]
pub struct Port(TcpSocket);

impl Port {
    /// It can be bound again at once after a restart. `[::]` takes every family that the kernel has.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        bind_with(address, socket_for)
    }

    /// The listener can take a rush of connections. Needs a tokio runtime.
    pub fn listen(self) -> io::Result<TcpListener> {
        self.0.listen(BACKLOG)
    }
}

/// Binds a [`Port`], and listens at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    Port::bind(address)?.listen()
}

fn bind_with(
    address: SocketAddr,
    socket_for: fn(SocketAddr) -> io::Result<TcpSocket>,
) -> io::Result<Port> {
    let socket = match socket_for(address) {
        Err(error)
            if address.ip() == Ipv6Addr::UNSPECIFIED
                && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
        {
            return bind_with((Ipv4Addr::UNSPECIFIED, address.port()).into(), socket_for);
        }
        socket => socket?,
    };
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        // Whether `[::]` also takes IPv4 is otherwise a setting of the host.
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.bind(address)?;
    Ok(Port(socket))
}

/// A socket of the family of `address`, with the settings that every connection has.
pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A connection that waits in a backlog inherits these when it arrives, not when it is taken.
    socket.set_nodelay(true)?;
    crate::tcp::resend_soon(&socket);
    Ok(socket)
}

/// Raises this process's limit on open files as far as it may, and returns the limit in force.
/// Call it before [`Limits::default`](crate::Limits::default), and before any thread starts.
///
/// It also grows the table of descriptors. Linux otherwise doubles that on demand, and in a process
/// with threads each doubling holds up `accept` and `socket` for some 30 ms.
pub fn raise_open_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let limit = OpenFiles::of_process().0;
    let last = limit.min(DESCRIPTORS_RESERVED).saturating_sub(1);
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32));
    limit
}

/// Runs a task for each connection that `fits`. Dropping the future closes them all.
pub(crate) async fn accept_all<
    F: Future<Output = ()> + Send + 'static,
    G: Future<Output = bool>,
>(
    (listener, seats): (TcpListener, &Connections),
    is_crowded: impl Fn() -> bool,
    fits: impl Fn(Seat) -> G,
    run: impl Fn(TcpStream, Seat, Lease) -> F,
) -> Infallible {
    // Accepted sockets inherit this, which saves each a system call.
    if let Err(error) = rustix::net::sockopt::set_tcp_nodelay(&listener, true) {
        tracing::warn!(%error, "cannot turn off delayed sending");
    }
    let mut connections = JoinSet::new();
    let mut failing = false;
    let (mut count, round) =
        (0_usize, tokio::runtime::Handle::current().metrics().num_workers() * ACCEPTS_PER_THREAD);
    loop {
        let accepted = accept(&listener, is_crowded()).await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((socket, from)) => {
                failing = false;
                let (seat, lease) = seats.enter(from.ip());
                if fits(seat.clone()).await {
                    connections.spawn(run(socket, seat, lease));
                }
                count += 1;
                if count.is_multiple_of(round) {
                    tokio::task::yield_now().await;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if !std::mem::replace(&mut failing, true) {
                    tracing::warn!(%error, "cannot accept connections for now");
                }
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn accept(listener: &TcpListener, is_crowded: bool) -> io::Result<(TcpStream, SocketAddr)> {
    if is_crowded {
        if let Some(accepted) = tokio::task::unconstrained(listener.accept()).now_or_never() {
            return accepted;
        }
        tokio::time::sleep(TICK).await;
    }
    listener.accept().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_port_refuses_connections_until_it_listens_and_is_then_nobody_elses() {
        let port = Port::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = port.0.local_addr().unwrap();
        let refusal = TcpStream::connect(address).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
        let _listener = port.listen().unwrap();
        TcpStream::connect(address).await.unwrap();
        assert_eq!(Port::bind(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }

    #[tokio::test]
    async fn a_connection_that_comes_before_serving_starts_is_not_delayed() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let _caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        assert!(listener.accept().await.unwrap().0.nodelay().unwrap());
    }

    #[tokio::test]
    async fn a_listener_on_every_interface_needs_no_ipv6_in_the_kernel() {
        let only_ipv4 = |address: SocketAddr| match address.is_ipv4() {
            true => TcpSocket::new_v4(),
            false => Err(Errno::AFNOSUPPORT.into()),
        };
        let listener =
            bind_with((Ipv6Addr::UNSPECIFIED, 0).into(), only_ipv4).and_then(Port::listen).unwrap();
        TcpStream::connect(("127.0.0.1", listener.local_addr().unwrap().port())).await.unwrap();
        assert!(bind_with((Ipv6Addr::LOCALHOST, 0).into(), only_ipv4).is_err());
    }

    #[tokio::test]
    async fn a_listener_on_every_ipv6_interface_takes_ipv4_too() {
        let listener = listen(([0u16; 8], 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let caller = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        assert_eq!(listener.accept().await.unwrap().1.port(), caller.local_addr().unwrap().port());
    }
}
