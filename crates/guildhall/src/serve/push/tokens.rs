//! The tokens by which a push service knows this server (RFC 8292).

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use data_encoding::BASE64URL_NOPAD;
use guildhall_protocol::{SecretKey, Tag, hash};
use parking_lot::Mutex;
use ureq::http::Uri;
use web_push_native::jwt_simple::prelude::{
    Claims, ECDSAP256KeyPairLike, ECDSAP256PublicKeyLike, ES256KeyPair,
};

use crate::config::push::HTTPS_PORT;

/// Half of the most that a service accepts.
const TERM: Duration = Duration::from_secs(12 * 3600);
/// Apple asks for no more than one new token an hour.
const USE: Duration = Duration::from_secs(2 * 3600);
/// Under a listed `*.`, users name the origins.
const ORIGINS_MAX: usize = 1024;

pub struct Tokens {
    key: ES256KeyPair,
    contact: String,
    /// By origin, each with when it was made.
    made: Mutex<HashMap<String, (SystemTime, String)>>,
}

impl Tokens {
    /// Their key follows from the server's, so all replicas have the same, and so does a restored server.
    pub fn new(server: &SecretKey, contact: &str) -> Self {
        let seed = |round: u8| hash(Tag::Server, &("push key", server.seed(), round));
        let key = (0..).find_map(|round| ES256KeyPair::from_bytes(&seed(round).0).ok());
        let key = key.expect("nearly every seed is a key");
        Self { key, contact: contact.into(), made: Mutex::default() }
    }

    pub fn public_key(&self) -> Vec<u8> {
        self.key.public_key().public_key().to_bytes_uncompressed()
    }

    /// The value of `Authorization`.
    pub fn for_endpoint(&self, endpoint: &Uri) -> String {
        let host = endpoint.host().unwrap_or_default().to_lowercase();
        let origin = match endpoint.port_u16() {
            None | Some(HTTPS_PORT) => format!("https://{host}"),
            Some(port) => format!("https://{host}:{port}"),
        };
        let mut made = self.made.lock();
        made.retain(|_, (at, _)| at.elapsed().is_ok_and(|age| age < USE));
        if let Some((_, token)) = made.get(&origin) {
            return token.clone();
        }
        let token = self.sign(&origin);
        if made.len() < ORIGINS_MAX {
            made.insert(origin, (SystemTime::now(), token.clone()));
        }
        token
    }

    fn sign(&self, origin: &str) -> String {
        let mut claims =
            Claims::create(TERM.into()).with_audience(origin).with_subject(&self.contact);
        // The service's clock may be behind.
        claims.invalid_before = None;
        let token = self.key.sign(claims).expect("the claims are plain text");
        format!("vapid t={token}, k={}", BASE64URL_NOPAD.encode(&self.public_key()))
    }
}
