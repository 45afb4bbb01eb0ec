//! A TLS session that gathers writes, so that whatever is ready together costs one system call.
//!
//! The HTTP/2 library flushes after nearly every data frame. A [`SharedSession`] ignores those flushes,
//! and sends when its driver has nothing more to add. It holds no buffer of its own while idle.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::mem::{self, MaybeUninit};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use guildhall_host::ServerKey;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::gauge::Gauge;
use crate::identity::{THIN_ALPN, certificate_key};
use crate::tcp::Descriptor;

const READ_BYTES: usize = 64 << 10;
const RECORD_BYTES: usize = 16 << 10;
/// Writers wait once this much is encrypted and unsent, or the socket is full.
const UNSENT_BYTES_MAX: usize = 128 << 10;

/// What TLS runs over.
pub trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> ByteStream for T {}

/// What has crossed a session since its driver last had it send everything.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    pub read_bytes: usize,
    /// At least those that are still here.
    pub unsent_bytes: usize,
}

/// TLS state without its socket, so that it can move to another runtime.
pub(crate) struct Session {
    tls: rustls::Connection,
    /// Ciphertext that was read ahead, because rustls takes 4 KiB at a time.
    unread: Bytes,
    /// Plaintext that waits for more.
    gathered: Vec<u8>,
    unsent_bytes: usize,
    /// See [`Backlog`].
    read_bytes: usize,
    blocked: bool,
    peer_was_active: bool,
    /// None during the handshake.
    gauge: Option<Arc<Gauge>>,
}

impl Session {
    /// Completes a handshake. A client's last flight, with its certificate, is left unsent: it
    /// goes out with the first request, or never if the server proved the wrong key. `heard` is told
    /// how many bytes have come so far.
    pub(crate) async fn handshake(
        mut tls: rustls::Connection,
        socket: &mut dyn ByteStream,
        mut heard: impl FnMut(usize),
    ) -> io::Result<Self> {
        let mut received = 0;
        tls.set_buffer_limit(None);
        let mut session = Self {
            tls,
            unread: Bytes::new(),
            gathered: Vec::new(),
            unsent_bytes: 0,
            read_bytes: 0,
            blocked: false,
            peer_was_active: false,
            gauge: None,
        };
        std::future::poll_fn(|context| {
            while session.tls.is_handshaking() {
                if session.unread.is_empty() {
                    ready!(session.poll_send(socket, context))?;
                }
                received += ready!(session.poll_receive(socket, context))?;
                heard(received);
            }
            Poll::Ready(io::Result::Ok(()))
        })
        .await?;
        Ok(session)
    }

    /// The key that the peer proved.
    pub(crate) fn peer_key(&self) -> Option<ServerKey> {
        certificate_key(self.tls.peer_certificates()?.first()?).ok()
    }

    /// Whether both ends have chosen the thin framing.
    pub(crate) fn is_thin(&self) -> bool {
        self.tls.alpn_protocol() == Some(THIN_ALPN)
    }

    /// Gives rustls more ciphertext, and returns how much.
    fn poll_receive(
        &mut self,
        socket: &mut dyn ByteStream,
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        if self.unread.is_empty() {
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut buffer = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut buffer))?;
            self.unread = Bytes::copy_from_slice(buffer.filled());
            self.gauge.as_ref().inspect(|gauge| gauge.read(self.unread.len()));
        }
        let count = self.tls.read_tls(&mut &self.unread[..])?;
        if count == 0 {
            return Poll::Ready(Err(io::Error::new(
                ErrorKind::UnexpectedEof,
                "closed by the peer",
            )));
        }
        self.peer_was_active = true;
        self.unread.advance(count);
        if self.unread.is_empty() {
            self.unread = Bytes::new();
        }
        if let Err(error) = self.tls.process_new_packets() {
            // The alert tells the peer why, if the socket has room.
            let _ = self.poll_send(socket, context);
            return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, error)));
        }
        Poll::Ready(Ok(count))
    }

    /// Encrypts what was gathered, followed by `more`.
    fn seal(&mut self, more: &[IoSlice]) -> io::Result<()> {
        let gathered = mem::take(&mut self.gathered);
        self.unsent_bytes += match more {
            [] => self.tls.writer().write(&gathered)?,
            _ => self.tls.writer().write_vectored(&[&[IoSlice::new(&gathered)], more].concat())?,
        };
        Ok(())
    }

    /// Sends everything.
    fn poll_send(
        &mut self,
        socket: &mut dyn ByteStream,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        if !self.gathered.is_empty() {
            self.seal(&[])?;
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut Polled { socket, context }) {
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Ok(count) => {
                    self.gauge.as_ref().inspect(|gauge| gauge.wrote(count));
                    // Room in a socket that was full shows that the peer reads.
                    self.peer_was_active |= mem::take(&mut self.blocked);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.blocked = tokio::task::coop::has_budget_remaining();
                    return Poll::Pending;
                }
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        self.unsent_bytes = 0;
        Pin::new(socket).poll_flush(context)
    }
}

/// Lets rustls write to a socket that may not be ready.
struct Polled<'a, 'b> {
    socket: &'a mut dyn ByteStream,
    context: &'a mut Context<'b>,
}

impl Write for Polled<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        let socket = Pin::new(&mut *self.socket);
        let written = match parts {
            [one] => socket.poll_write(self.context, one),
            _ => socket.poll_write_vectored(self.context, parts),
        };
        match written {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A session on its socket, shared by the framing and its driver. Both run in one
/// task, so the lock is never contended.
#[derive(Clone)]
pub(crate) struct SharedSession(Arc<Attached>);

struct Attached {
    parts: Mutex<(Session, Box<dyn ByteStream>)>,
    gauge: Arc<Gauge>,
}

impl Drop for Attached {
    fn drop(&mut self) {
        self.gauge.set_socket(None);
    }
}

impl SharedSession {
    /// The descriptor is the socket's own, if it has one.
    pub(crate) fn new(
        mut session: Session,
        (socket, descriptor): (Box<dyn ByteStream>, Option<Descriptor>),
        gauge: Arc<Gauge>,
    ) -> Self {
        gauge.set_socket(descriptor);
        session.gauge = Some(gauge.clone());
        Self(Arc::new(Attached { parts: Mutex::new((session, socket)), gauge }))
    }

    pub(crate) fn gauge(&self) -> &Arc<Gauge> {
        &self.0.gauge
    }

    /// Sends all that was written.
    pub(crate) fn poll_send(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let (session, socket) = &mut *self.0.parts.lock();
        let sent = ready!(session.poll_send(socket.as_mut(), context));
        self.0.gauge.drained();
        session.read_bytes = 0;
        Poll::Ready(sent)
    }

    pub(crate) fn backlog(&self) -> Backlog {
        let Session { read_bytes, unsent_bytes, .. } = self.0.parts.lock().0;
        Backlog { read_bytes, unsent_bytes }
    }

    /// Whether the peer gave a sign of life since this was last asked.
    pub(crate) fn take_activity(&self) -> bool {
        mem::take(&mut self.0.parts.lock().0.peer_was_active)
    }

    /// Shows `take` the next plaintext, which is empty at the end. It says how much it has used.
    fn poll_plaintext(
        &self,
        context: &mut Context,
        take: impl FnOnce(&[u8]) -> usize,
    ) -> Poll<io::Result<()>> {
        let (session, socket) = &mut *self.0.parts.lock();
        loop {
            let mut reader = session.tls.reader();
            match reader.fill_buf() {
                Ok(plaintext) => {
                    let count = take(plaintext);
                    reader.consume(count);
                    session.read_bytes = session.read_bytes.saturating_add(count);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
            ready!(session.poll_receive(socket.as_mut(), context))?;
        }
    }

    /// Hands `take` all of the next record. The session's end is an error.
    pub(crate) fn poll_take<T>(
        &self,
        context: &mut Context,
        take: impl FnOnce(&[u8]) -> T,
    ) -> Poll<io::Result<T>> {
        let mut taken = None;
        ready!(self.poll_plaintext(context, |bytes| {
            taken = (!bytes.is_empty()).then(|| take(bytes));
            bytes.len()
        }))?;
        Poll::Ready(taken.ok_or_else(|| ErrorKind::UnexpectedEof.into()))
    }

    /// Takes all of `parts`, once there is room for any.
    pub(crate) fn poll_gather(
        &self,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (session, socket) = &mut *self.0.parts.lock();
        if session.blocked || session.unsent_bytes >= UNSENT_BYTES_MAX {
            ready!(session.poll_send(socket.as_mut(), context))?;
        }
        let count = parts.iter().map(|part| part.len()).sum();
        if session.gathered.len() + count >= RECORD_BYTES {
            session.seal(parts)?;
        } else {
            session.gathered.reserve(count);
            parts.iter().for_each(|part| session.gathered.extend_from_slice(part));
        }
        Poll::Ready(Ok(count))
    }
}

impl AsyncRead for SharedSession {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll_plaintext(context, |plaintext| {
            let count = plaintext.len().min(buffer.remaining());
            buffer.put_slice(&plaintext[..count]);
            count
        })
    }
}

impl AsyncWrite for SharedSession {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_gather(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let (session, socket) = &mut *self.0.parts.lock();
        session.seal(&[])?;
        session.tls.send_close_notify();
        session.poll_send(socket.as_mut(), context)
    }
}
