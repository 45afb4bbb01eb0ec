//! TLS in which a peer is its Ed25519 key.

use std::sync::{Arc, LazyLock};

use guildhall_host::ServerKey;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs as backend, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, ParsedCertificate};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use crate::entropy::{HandshakeRandom, X25519};

/// The DER that precedes an Ed25519 seed in PKCS #8, and a public key in a certificate (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            backend::cipher_suite::TLS13_AES_128_GCM_SHA256,
            backend::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![&X25519],
        secure_random: &HandshakeRandom,
        ..backend::default_provider()
    })
});

/// The thin framing's name in a handshake.
pub(crate) const THIN_ALPN: &[u8] = b"guildhall/1";

/// A user's, without and with the offer of that.
static ANONYMOUS: LazyLock<[Arc<ClientConfig>; 2]> =
    LazyLock::new(|| [false, true].map(|is_thin| client_config(None, is_thin)));

/// A server's key, in a self-signed certificate. Cheap to clone.
#[derive(Clone)]
pub struct Identity {
    key: ServerKey,
    /// By whether it offers the thin framing.
    calling: [Arc<ClientConfig>; 2],
    serving: Arc<ServerConfig>,
}

impl Identity {
    /// The identity of the server whose Ed25519 secret is `seed`.
    pub fn new(seed: &[u8; 32]) -> Self {
        const VALID: &str = "any 32 bytes are an Ed25519 seed";
        let secret = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, seed].concat());
        let pair = rcgen::KeyPair::try_from(&secret).expect(VALID);
        let mut fields = rcgen::CertificateParams::default();
        fields.distinguished_name.push(rcgen::DnType::CommonName, "guildhall");
        let certificate = fields.self_signed(&pair).expect(VALID).der().clone();
        let key = certificate_key(&certificate).expect(VALID);
        let certified = CertifiedKey::from_der(vec![certificate], secret.into(), &PROVIDER);
        let certified = Arc::new(SingleCertAndKey::from(certified.expect(VALID)));
        Self {
            key,
            calling: [false, true].map(|is_thin| client_config(Some(certified.clone()), is_thin)),
            serving: server_config(certified),
        }
    }

    /// The public key, which callers pin.
    pub fn key(&self) -> ServerKey {
        self.key
    }

    pub(crate) fn serving(&self) -> Arc<ServerConfig> {
        self.serving.clone()
    }

    pub(crate) fn calling(identity: Option<&Self>, is_thin: bool) -> Arc<ClientConfig> {
        identity.map_or_else(|| &*ANONYMOUS, |it| &it.calling)[usize::from(is_thin)].clone()
    }
}

/// A pinned key has no dates to check, and the library's own clock panics before 1970.
#[derive(Debug)]
struct NoDates;

impl TimeProvider for NoDates {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::ZERO))
    }
}

fn client_config(certified: Option<Arc<SingleCertAndKey>>, is_thin: bool) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_details(PROVIDER.clone(), Arc::new(NoDates))
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ProvesKey));
    let mut config = match certified {
        Some(certified) => builder.with_client_cert_resolver(certified),
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols =
        is_thin.then(|| THIN_ALPN.into()).into_iter().chain([b"h2".into()]).collect();
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

fn server_config(certified: Arc<SingleCertAndKey>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(NoDates))
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 suites")
        .with_client_cert_verifier(Arc::new(ProvesKey))
        .with_cert_resolver(certified);
    config.alpn_protocols = vec![THIN_ALPN.into(), b"h2".into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.ignore_client_order = true;
    Arc::new(config)
}

pub(crate) fn certificate_key(certificate: &CertificateDer) -> Result<ServerKey, Error> {
    ParsedCertificate::try_from(certificate)?
        .subject_public_key_info()
        .strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .ok_or(CertificateError::ApplicationVerificationFailure.into())
}

/// Accepts whoever proves the Ed25519 key in their certificate. Which key that was is checked
/// when the handshake ends, so that all connections can share one configuration.
#[derive(Debug)]
struct ProvesKey;

/// The half that the client's and the server's verifier traits have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for ProvesKey {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        certificate_key(certificate).map(|_| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for ProvesKey {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        certificate_key(certificate).map(|_| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handshake_does_not_read_the_machines_clock() {
        let time = Identity::calling(None, true).time_provider.current_time();
        assert_eq!(time.map(|time| time.as_secs()), Some(0));
    }
}
