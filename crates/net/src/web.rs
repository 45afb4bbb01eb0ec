//! The listener for browsers, which cannot pin a key.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use guildhall_host::{Handler, Lane, Route};
use http::{HeaderValue, Method, Request, StatusCode, header};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::StartHandshake;
use tokio_rustls::server::TlsStream;

use crate::drive::HEADER_BYTES_MAX;
use crate::gate::{Admitted, Gate, Limits, Peer};
use crate::handshakes::{Claim, hello};
use crate::listen::accept_all;
use crate::path;
use crate::seats::{Connections, Lease, Refusals, Seat, Standing};
use crate::session::ByteStream;

/// A page runs only this server's files, and may call any server that a group leads it to.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self' https: http://127.0.0.1:* http://localhost:*; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
/// Responses are passed on in pieces, so that a slow reader is seen to make progress.
const PIECE_BYTES: usize = 64 << 10;

/// A file that the web listener serves.
#[derive(Clone, Debug)]
pub struct StaticFile {
    /// For example `text/html; charset=utf-8`.
    pub content_type: &'static str,
    /// The whole file.
    pub body: Bytes,
}

/// How [`serve_web`] works.
#[derive(Clone, Default)]
pub struct WebOptions {
    /// Without one the listener speaks plain HTTP, which only a loopback address may.
    pub certificate: Option<WebCertificate>,
    /// Files by their exact path, such as `/` or `/app.js`. Inline scripts and styles do not run.
    pub files: BTreeMap<String, StaticFile>,
    /// What callers may use.
    pub limits: Limits,
    /// What counts against the limit on connections.
    pub connections: Connections,
}

/// Why the web listener cannot start.
#[derive(Debug, thiserror::Error)]
pub enum WebError {
    /// A PEM file is missing or holds something else.
    #[error("cannot read {0} as PEM: {1}")]
    Pem(PathBuf, pem::Error),
    /// The key is not the certificate's, or is of an unknown kind.
    #[error("the certificate and key are not a usable pair: {0}")]
    Certificate(#[from] rustls::Error),
    /// Anyone on the way could change the page.
    #[error("plain HTTP is allowed on a loopback address only: give the listener a certificate")]
    NeedsCertificate,
    /// The listener has no address.
    #[error(transparent)]
    Listener(#[from] io::Error),
}

/// A certificate chain that browsers trust, with its key. Clones are [replaced](Self::replace) together.
#[derive(Clone)]
pub struct WebCertificate(Arc<RwLock<Arc<ServerConfig>>>);

/// The PEM reader passes over a section in silence if anything comes before its first dash, as the
/// byte-order mark of a file that was joined to another does.
fn bare_lines(text: &str) -> Vec<u8> {
    let is_blank = |letter: char| letter.is_whitespace() || letter == '\u{feff}';
    text.lines().flat_map(|line| line.trim_matches(is_blank).bytes().chain([b'\n'])).collect()
}

impl WebCertificate {
    /// Reads a chain, the server's own certificate first, and its private key. Each is a file's path and text.
    pub fn from_pem(chain: (&Path, &str), key: (&Path, &str)) -> Result<Self, WebError> {
        let certificates = CertificateDer::pem_slice_iter(&bare_lines(chain.1))
            .collect::<Result<Vec<_>, _>>()
            .and_then(|all| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) })
            .map_err(|error| WebError::Pem(chain.0.into(), error))?;
        let key = PrivateKeyDer::from_pem_slice(&bare_lines(key.1))
            .map_err(|error| WebError::Pem(key.0.into(), error))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        // The first draw takes some 30 ms in a build without our flags, and no browser should wait for it.
        provider.secure_random.fill(&mut [0]).map_err(rustls::Error::from)?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(certificates, key)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(RwLock::new(Arc::new(config)))))
    }

    /// Has new connections use `renewed`. Open ones go on.
    pub fn replace(&self, renewed: &Self) {
        let config = renewed.0.read().clone();
        *self.0.write() = config;
    }
}

/// Checks the options, and returns a future that serves `POST /v1/client` and the static files
/// over HTTP/1.1 and 2. It never finishes, and dropping it closes every connection.
pub fn serve_web(
    listener: TcpListener,
    options: WebOptions,
    handler: Arc<dyn Handler>,
) -> Result<impl Future<Output = ()> + Send + 'static, WebError> {
    if options.certificate.is_none() && !listener.local_addr()?.ip().is_loopback() {
        return Err(WebError::NeedsCertificate);
    }
    let limits = options.limits;
    let (seats, refusals) = (options.connections.clone(), Refusals::new("web"));
    let gate = Gate::new(limits, None, handler.clone());
    let site = Arc::new(Site { gate, options });
    let run = move |socket, seat, lease: Lease| lease.run(site.clone().converse(socket, seat));
    Ok(async move {
        let (limit, handler, refusals) = (limits.for_users(), &*handler, &refusals);
        let fits =
            |seat: Seat| async move { seat.fit_user((limit, true), handler, refusals).await };
        tokio::select! {
            biased;
            never = seats.shed(limits.unsent_bytes_max, refusals) => match never {},
            never = accept_all((listener, &seats), || false, fits, run) => match never {},
        }
    })
}

struct Site {
    options: WebOptions,
    gate: Gate,
}

type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

/// Held by each open call of a connection. Sending on it closes the connection.
type Hangup = watch::Sender<()>;

impl Site {
    async fn secure(
        &self,
        socket: TcpStream,
        tls: &WebCertificate,
    ) -> io::Result<TlsStream<TcpStream>> {
        let (hello, socket) = hello(socket, &mut Vec::new()).await?;
        let config = tls.0.read().clone();
        let lines = &self.gate.handshakes;
        let turn = lines.wait(&lines.line_of(Claim::User(None)), &socket).await?;
        tokio::task::yield_now().await;
        drop(turn);
        StartHandshake::from_parts(hello, socket).into_stream(config).await
    }

    async fn converse(self: Arc<Self>, socket: TcpStream, seat: Seat) {
        let limits = self.options.limits;
        let Ok(()) = seat.hold_backlog(&socket) else { return };
        let socket: Box<dyn ByteStream> = match &self.options.certificate {
            None => Box::new(socket),
            Some(tls) => match timeout(limits.handshake_timeout, self.secure(socket, tls)).await {
                Ok(Ok(socket)) => Box::new(socket),
                _ => return,
            },
        };
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(PIECE_BYTES);
        http.http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(limits.silence_timeout / 2)
            .keep_alive_timeout(limits.silence_timeout / 2)
            .max_concurrent_streams(limits.anonymous_calls_max)
            // Cancelling every open call at once is fair use, not a flood.
            .max_pending_accept_reset_streams(limits.anonymous_calls_max as usize)
            .max_send_buf_size(PIECE_BYTES)
            .max_header_list_size(2 * HEADER_BYTES_MAX);
        let (hangup, mut hung_up) = watch::channel(());
        let (started, mut starts) = watch::channel(());
        seat.prove(Standing::User { calls: 0 });
        let peer = self.gate.peer(None, Lane::Live, seat);
        let service = hyper::service::service_fn(|request| {
            started.send_replace(());
            self.clone().respond(peer.clone(), request, hangup.clone())
        });
        let idle = async {
            sleep(limits.handshake_timeout).await;
            while starts.has_changed().unwrap_or(false) || hangup.sender_count() > 1 {
                starts.mark_unchanged();
                sleep(limits.silence_timeout).await;
            }
        };
        tokio::select! {
            _ = http.serve_connection(TokioIo::new(socket), service) => {}
            _ = hung_up.changed() => {}
            () = idle => {}
        }
    }

    async fn respond(
        self: Arc<Self>,
        mut peer: Peer,
        request: Request<Incoming>,
        hangup: Hangup,
    ) -> http::Result<http::Response<Body>> {
        let (head, body) = request.into_parts();
        let whole = |bytes| StreamBody::new(stream::iter([Ok(Frame::data(bytes))]).boxed());
        let response = http::Response::builder()
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(
                header::CONTENT_SECURITY_POLICY,
                HeaderValue::from_static(CONTENT_SECURITY_POLICY),
            )
            .header(header::REFERRER_POLICY, "no-referrer")
            .header(header::CACHE_CONTROL, "no-cache");
        if head.uri.path() != path(Route::Client) {
            return match self.options.files.get(head.uri.path()) {
                Some(file) if matches!(head.method, Method::GET | Method::HEAD) => response
                    .header(header::CONTENT_TYPE, file.content_type)
                    .header(header::CONTENT_LENGTH, file.body.len())
                    .body(whole(if head.method == Method::GET {
                        file.body.clone()
                    } else {
                        Bytes::new()
                    })),
                _ => response.status(StatusCode::NOT_FOUND).body(whole(Bytes::new())),
            };
        }
        // Requests carry their own signatures and no cookies, so any origin may send them.
        let response = response.header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        if head.method == Method::OPTIONS {
            return response
                .header(header::ACCESS_CONTROL_ALLOW_METHODS, "POST")
                .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type")
                .header(header::ACCESS_CONTROL_MAX_AGE, "86400")
                .body(whole(Bytes::new()));
        }
        // Only the last address is the proxy's own word. Its caller may have sent the others.
        peer.origin = peer.origin.or_else(|| {
            let forwarded =
                head.headers.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
            let last = forwarded.rsplit(',').next()?.trim();
            let address = last.parse().or_else(|_| last.parse().map(|it: SocketAddr| it.ip()));
            self.options.connections.origins().of(address.ok()?)
        });
        match self.gate.admit(&peer, head, body.into_data_stream()).await {
            Err(status) => response.status(status).body(whole(Bytes::new())),
            Ok(admitted) => {
                let (sender, mut pieces) = mpsc::channel(1);
                let relay = tokio::spawn(self.relay(admitted, sender, hangup));
                // A handler that failed must not look like one that finished.
                let failure =
                    stream::once(relay).filter_map(async |end| Some(Err(end.err()?.into())));
                let frames = stream::poll_fn(move |context| pieces.poll_recv(context))
                    .map(|piece| Ok(Frame::data(piece)))
                    .chain(failure);
                response
                    .header(header::CONTENT_TYPE, "application/octet-stream")
                    // Or nginx holds a tail's frames back until they fill its buffer.
                    .header("x-accel-buffering", "no")
                    .body(StreamBody::new(frames.boxed()))
            }
        }
    }

    /// Polls a response in a task of its own, because hyper stops polling a body that nobody
    /// reads, and a timer inside it would never fire.
    async fn relay(
        self: Arc<Self>,
        mut admitted: Admitted,
        reader: mpsc::Sender<Bytes>,
        hangup: Hangup,
    ) {
        let pass_on = async {
            while let Some(mut chunk) = admitted.response.next().await {
                while !chunk.is_empty() {
                    let piece = chunk.split_to(chunk.len().min(PIECE_BYTES));
                    if timeout(self.options.limits.stall_timeout, reader.send(piece)).await.is_err()
                    {
                        // Ending the body instead would pass a cut-off response for a whole one.
                        hangup.send_replace(());
                        return std::future::pending().await;
                    }
                }
            }
        };
        tokio::select! {
            biased;
            () = reader.closed() => {}
            () = pass_on => {}
        }
    }
}
