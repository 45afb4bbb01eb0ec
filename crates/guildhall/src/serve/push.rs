//! Sends empty Web Pushes (RFC 8030), signed as RFC 8292 says, to the hosts that the operator lists.

mod tokens;

use std::collections::HashMap;
use std::fmt;
use std::io::Read;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use guildhall_protocol::SecretKey;
use guildhall_server::{PushService, Pushed};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use ureq::Agent;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use self::tokens::Tokens;
use crate::config::push::{HTTPS_PORT, Host, Push};
use crate::failure::{Failure, Outcome};

const TIME_LIMIT: Duration = Duration::from_secs(10);
/// For the connection and its handshake. The first of several addresses gets about half of it.
const CONNECTING_LIMIT: Duration = Duration::from_secs(4);
/// Pushes under way to each listed host, so that a slow one holds up no other.
const AT_ONCE: usize = 32;
/// How long the service keeps a push for a device that is off. Four weeks is the most that they allow.
const TTL_S: u32 = 28 * 86_400;
/// The wait after a service has throttled a push and named none.
const THROTTLE: Duration = Duration::from_secs(60);
/// Between warnings of one kind about one listed host.
const WARNING_PAUSE: Duration = Duration::from_secs(60);
const REASON_BYTES_MAX: u64 = 256;

pub struct WebPush {
    hosts: Vec<Arc<Listed>>,
    sender: Arc<Sender>,
}

struct Listed {
    host: Host,
    turns: Semaphore,
    warned: Mutex<HashMap<Discriminant<Pushed>, Instant>>,
}

struct Sender {
    agent: Agent,
    tokens: Tokens,
}

impl WebPush {
    pub fn new(config: &Push, server: &SecretKey) -> Outcome<Self> {
        let roots = rustls_native_certs::load_native_certs().certs;
        if roots.is_empty() {
            return Err(Failure::local(
                "[push] needs the system's root certificates, and there are none",
            )
            .next("install them, or name a file of them in SSL_CERT_FILE"));
        }
        let roots = roots.iter().map(|it| Certificate::from_der(it).to_owned());
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::Specific(Arc::new(roots.collect())))
            .unversioned_rustls_crypto_provider(
                rustls::crypto::aws_lc_rs::default_provider().into(),
            );
        let agent = Agent::config_builder()
            .tls_config(tls.build())
            .https_only(true)
            .max_redirects(0)
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(TIME_LIMIT))
            .timeout_connect(Some(CONNECTING_LIMIT))
            .max_idle_connections(AT_ONCE * config.hosts.len())
            .max_idle_connections_per_host(AT_ONCE);
        let resolver = BothFamilies(guildhall_net::Resolver::system(), Handle::current());
        let agent = Agent::with_parts(agent.build(), DefaultConnector::default(), resolver);
        let listed =
            |host| Listed { host, turns: Semaphore::new(AT_ONCE), warned: Mutex::default() };
        Ok(Self {
            hosts: config.hosts.iter().map(|it| Arc::new(listed(it.0.clone()))).collect(),
            sender: Arc::new(Sender { agent, tokens: Tokens::new(server, &config.contact.0.0) }),
        })
    }

    fn listed(&self, endpoint: &str) -> Option<(Uri, Arc<Listed>)> {
        let uri: Uri = endpoint.parse().ok()?;
        let listed = self.hosts.iter().find(|it| it.host.serves(&uri))?;
        Some((uri, listed.clone()))
    }
}

impl Sender {
    fn send(&self, uri: Uri, listed: &Listed) -> Pushed {
        let (host, token) =
            (uri.host().unwrap_or_default().to_owned(), self.tokens.for_endpoint(&uri));
        // It has no `Topic`, by which a repeat would replace the first: Apple refuses those.
        let request = self.agent.post(uri).header("TTL", TTL_S).header("Urgency", "high");
        let (pushed, status, reason) = match request.header("Authorization", token).send_empty() {
            Ok(mut answer) => {
                let wait = answer.headers().get("retry-after").and_then(|it| it.to_str().ok());
                let status = answer.status().as_u16();
                let (pushed, mut reason) = (outcome(status, wait, SystemTime::now()), Vec::new());
                // What has been read is reason enough.
                let _ =
                    answer.body_mut().as_reader().take(REASON_BYTES_MAX).read_to_end(&mut reason);
                (pushed, Some(status), String::from_utf8_lossy(&reason).into_owned())
            }
            Err(error) => (Pushed::Failed, None, error.to_string()),
        };
        if !matches!(pushed, Pushed::Taken | Pushed::Gone) && listed.may_warn(pushed) {
            tracing::warn!(host, status, ?reason, "a push service has not taken a push");
        }
        pushed
    }
}

impl Listed {
    fn may_warn(&self, pushed: Pushed) -> bool {
        let mut warned = self.warned.lock();
        warned.retain(|_, at| at.elapsed() < WARNING_PAUSE);
        let is_due = !warned.contains_key(&discriminant(&pushed));
        warned.entry(discriminant(&pushed)).or_insert_with(Instant::now);
        is_due
    }
}

/// What an answer with this status and `Retry-After` means.
fn outcome(status: u16, retry_after: Option<&str>, now: SystemTime) -> Pushed {
    let wait = retry_after.and_then(|it| {
        let until = || httpdate::parse_http_date(it).ok()?.duration_since(now).ok();
        it.parse().ok().map(Duration::from_secs).or_else(until)
    });
    match status {
        200..300 => Pushed::Taken,
        404 | 410 => Pushed::Gone,
        401 | 403 => Pushed::Denied,
        // Microsoft throttles with 406.
        406 | 429 => Pushed::Throttled(wait.unwrap_or(THROTTLE)),
        408 | 500.. => wait.map_or(Pushed::Failed, Pushed::Throttled),
        _ => Pushed::Refused,
    }
}

/// Gives ureq the two families of addresses in turn. It dials them in order.
struct BothFamilies(guildhall_net::Resolver, Handle);

impl fmt::Debug for BothFamilies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BothFamilies")
    }
}

impl Resolver for BothFamilies {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        left: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let name =
            format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(HTTPS_PORT));
        let found =
            self.1.block_on(async { timeout(*left.after, self.0.find(&name, false)).await });
        let mut addresses = self.empty();
        for address in found.or(Err(ureq::Error::Timeout(left.reason)))??.addresses {
            addresses.push(address);
        }
        if addresses.is_empty() { Err(ureq::Error::HostNotFound) } else { Ok(addresses) }
    }
}

impl PushService for WebPush {
    fn key(&self) -> Bytes {
        self.sender.tokens.public_key().into()
    }

    fn admits(&self, endpoint: &str) -> bool {
        self.listed(endpoint).is_some()
    }

    fn push(&self, endpoint: &str) -> BoxFuture<'static, Pushed> {
        let Some((uri, listed)) = self.listed(endpoint) else {
            return ready(Pushed::Gone).boxed();
        };
        let sender = self.sender.clone();
        Box::pin(async move {
            let (_turn, listed) = (listed.turns.acquire().await, listed.clone());
            tokio::task::spawn_blocking(move || sender.send(uri, &listed))
                .await
                .unwrap_or(Pushed::Failed)
        })
    }
}

#[test]
fn an_answer_says_whose_fault_it_is_and_how_long_to_wait() {
    let now = httpdate::parse_http_date("Sun, 06 Nov 1994 08:49:07 GMT").unwrap();
    let throttled = |seconds| Pushed::Throttled(Duration::from_secs(seconds));
    for (status, retry_after, expected) in [
        (201, None, Pushed::Taken),
        (410, None, Pushed::Gone),
        (400, Some("5"), Pushed::Refused),
        (401, None, Pushed::Denied),
        (406, Some("soon"), throttled(60)),
        (429, Some("5"), throttled(5)),
        (503, Some("Sun, 06 Nov 1994 08:49:37 GMT"), throttled(30)),
        (503, None, Pushed::Failed),
    ] {
        assert_eq!(outcome(status, retry_after, now), expected, "{status}");
    }
}
