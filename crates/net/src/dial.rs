//! Gets a TCP connection to the first of a name's addresses that answers.

use std::io;
use std::net::{IpAddr, SocketAddr};

use futures::future::{BoxFuture, select_all};
use guildhall_host::Lane;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Duration, Instant, sleep};

use crate::NetOptions;
use crate::connect::Target;
use crate::listen::socket_for;
use crate::resolver::HEAD_START;
use crate::session::ByteStream;
use crate::tcp::{self, Descriptor};

/// Of one name's addresses at once, by a server. Its users' shares of sockets count a name as one.
const DIALS_MAX: usize = 3;

/// Supplies the byte stream under TLS, for example to delay, throttle or count it.
pub trait Dial: Send + Sync + 'static {
    /// Connects to an address that is already resolved and allowed. See [`connect_tcp`].
    fn dial(
        &self,
        address: SocketAddr,
        lane: Lane,
    ) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>>;

    /// The task that runs a connection, which may be wrapped to run it elsewhere.
    fn wrap(&self, connection: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        connection
    }
}

/// The connection that is made when there is no [`Dial`].
pub async fn connect_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    connect_from(None, address).await
}

async fn connect_from(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket_for(address)?;
    if let Some(source) = source {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(address).await
}

/// A socket's place in [`NetOptions::sockets`]. Those to fellow replicas need none.
pub(crate) type Place = Option<OwnedSemaphorePermit>;

pub(crate) struct Dialled {
    pub socket: Box<dyn ByteStream>,
    pub descriptor: Option<Descriptor>,
    pub place: Place,
    /// From its own first packet on.
    pub took: Duration,
}

async fn dial(address: SocketAddr, target: &Target, options: &NetOptions) -> io::Result<Dialled> {
    let place = (!target.is_replica).then(|| options.sockets.clone().try_acquire_owned());
    let place = place.transpose().map_err(|_| io::Error::other("too many open connections"))?;
    let began = Instant::now();
    if let Some(dial) = &options.dial {
        let socket = dial.dial(address, target.lane).await?;
        return Ok(Dialled { socket, descriptor: None, place, took: began.elapsed() });
    }
    let socket = connect_from(options.source_ip, address).await?;
    if options.identity.is_some() && !target.is_replica {
        tcp::keep_alive(&socket)?;
        tcp::hold_backlog(&socket)?;
        // A frozen peer's kernel would keep each connection that is given up, for it to answer.
        socket.set_zero_linger()?;
    }
    if target.lane == Lane::Copy {
        tcp::ask_for_bbr(&socket);
    }
    let descriptor = Some(Descriptor::of(&socket));
    Ok(Dialled { socket: Box::new(socket), descriptor, place, took: began.elapsed() })
}

/// The last connection to `target` took `round_trip`.
pub(crate) async fn dial_any(
    candidates: Vec<SocketAddr>,
    (target, round_trip): (&Target, Option<Duration>),
    options: &NetOptions,
) -> io::Result<Dialled> {
    let is_limited = options.identity.is_some() && !target.is_replica;
    // Another address is as good a second try.
    let mut again = candidates.first().copied().filter(|_| candidates.len() == 1);
    let redial_after = options.redial_after.max(round_trip.unwrap_or_default() * 5 / 4);
    let (mut attempts, mut candidates) = (Vec::new(), candidates.into_iter());
    loop {
        if let Some(address) = candidates.next() {
            if is_limited && attempts.len() == DIALS_MAX {
                // The first has all the time there is, since the server may only be far.
                drop(attempts.remove(1));
            }
            attempts.push(Box::pin(dial(address, target, options)));
        } else if attempts.is_empty() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let more = candidates.len() > 0;
        let (result, ended) = tokio::select! {
            biased;
            (result, ended, _) = select_all(&mut attempts) => (result, ended),
            () = sleep(HEAD_START), if more => continue,
            () = sleep(redial_after), if again.is_some() => {
                attempts.extend(again.take().map(|it| Box::pin(dial(it, target, options))));
                continue;
            }
        };
        drop(attempts.remove(ended));
        if result.is_ok() || (!more && attempts.is_empty()) {
            return result;
        }
    }
}
