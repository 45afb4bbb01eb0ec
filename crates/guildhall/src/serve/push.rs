//! Sends empty Web Pushes (RFC 8030), signed as RFC 8292 says, to the hosts that the operator lists.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use guildhall_protocol::{SecretKey, Tag, hash};
use guildhall_server::{PushService, Pushed};
use tokio::sync::Semaphore;
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use web_push_native::jwt_simple::algorithms::{ECDSAP256PublicKeyLike, ES256KeyPair};
use web_push_native::vapid::VapidSignature;

use crate::config::push::{Host, Push};
use crate::failure::{Failure, Outcome};

const TIME_LIMIT: Duration = Duration::from_secs(10);
/// Pushes under way to each listed host, so that a slow one holds up no other.
const AT_ONCE: usize = 32;
/// How long the service keeps a push for a device that is off. Four weeks is the most that they allow.
const TTL_S: u32 = 28 * 86_400;
const SIGNATURE_TERM: Duration = Duration::from_secs(3600);

pub struct WebPush {
    hosts: Vec<(Host, Arc<Semaphore>)>,
    sender: Arc<Sender>,
}

struct Sender {
    agent: Agent,
    key: ES256KeyPair,
    contact: String,
}

impl WebPush {
    /// Its key follows from the server's, so all replicas have the same, and so does a restored server.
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
            .max_idle_connections(AT_ONCE * config.hosts.len())
            .max_idle_connections_per_host(AT_ONCE);
        let seed = |round: u8| hash(Tag::Server, &("push key", server.seed(), round));
        let key = (0..).find_map(|round| ES256KeyPair::from_bytes(&seed(round).0).ok());
        let (key, contact) = (key.expect("nearly every seed is a key"), config.contact.0.0.clone());
        let hosts = config.hosts.iter().map(|it| (it.0.clone(), Arc::new(Semaphore::new(AT_ONCE))));
        Ok(Self {
            hosts: hosts.collect(),
            sender: Arc::new(Sender { agent: agent.build().into(), key, contact }),
        })
    }

    fn listed(&self, endpoint: &str) -> Option<(Uri, Arc<Semaphore>)> {
        let uri: Uri = endpoint.parse().ok()?;
        let (_, turns) = self.hosts.iter().find(|(host, _)| host.serves(&uri))?;
        Some((uri, turns.clone()))
    }
}

impl Sender {
    fn send(&self, uri: Uri) -> Pushed {
        let signature = VapidSignature::sign(&uri, SIGNATURE_TERM, &self.contact, &self.key);
        let Ok(signature) = signature else { return Pushed::Refused };
        let host = uri.host().unwrap_or_default().to_owned();
        // With a topic, a push that is sent twice replaces itself.
        let request = self.agent.post(uri).header("TTL", TTL_S).header("Topic", "guildhall");
        let request =
            request.header("Urgency", "high").header("Authorization", signature.to_string());
        match request.send_empty().map(|answer| answer.status().as_u16()) {
            Ok(200..300) => Pushed::Taken,
            Ok(404 | 410) => Pushed::Refused,
            Ok(408 | 429 | 500..) => Pushed::Failed,
            Ok(status) => {
                tracing::debug!(host, status, "a push service has refused a push");
                Pushed::Refused
            }
            Err(error) => {
                tracing::debug!(host, %error, "cannot call a push service");
                Pushed::Failed
            }
        }
    }
}

impl PushService for WebPush {
    fn key(&self) -> Bytes {
        self.sender.key.public_key().public_key().to_bytes_uncompressed().into()
    }

    fn admits(&self, endpoint: &str) -> bool {
        self.listed(endpoint).is_some()
    }

    fn push(&self, endpoint: &str) -> BoxFuture<'static, Pushed> {
        let Some((uri, turns)) = self.listed(endpoint) else {
            return ready(Pushed::Refused).boxed();
        };
        let sender = self.sender.clone();
        Box::pin(async move {
            let _turn = turns.acquire().await;
            tokio::task::spawn_blocking(move || sender.send(uri)).await.unwrap_or(Pushed::Failed)
        })
    }
}
