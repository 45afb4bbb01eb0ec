//! Gives TLS its randomness from the operating system.
//!
//! AWS-LC's own generator spends some 30 ms on CPU jitter before its first byte, unless whoever
//! builds the program turns that off. A short command would take longer for it than for its work.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey};
use guildhall_host::{Random, SystemRandom};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

/// The random fields of a handshake.
#[derive(Debug)]
pub(crate) struct HandshakeRandom;

impl SecureRandom for HandshakeRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        SystemRandom.fill(bytes);
        Ok(())
    }
}

/// AWS-LC's X25519, with a new secret for each handshake.
#[derive(Debug)]
pub(crate) struct X25519;

struct Exchange(PrivateKey, PublicKey);

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        const VALID: &str = "any 32 bytes are an X25519 secret";
        let mut bytes = Zeroizing::new([0; 32]);
        SystemRandom.fill(&mut *bytes);
        let secret = PrivateKey::from_private_key(&agreement::X25519, &*bytes).expect(VALID);
        let public = secret.compute_public_key().expect(VALID);
        Ok(Box::new(Exchange(secret, public)))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        let invalid = Error::from(PeerMisbehaved::InvalidKeyShare);
        // The library would also take a key in DER, which TLS does not allow.
        if peer.len() != 32 {
            return Err(invalid);
        }
        let peer = UnparsedPublicKey::new(&agreement::X25519, peer);
        agreement::agree(&self.0, peer, invalid, |shared| Ok(shared.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.1.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[test]
fn it_agrees_with_the_stock_exchange_never_repeats_a_key_and_refuses_bad_shares() {
    let stock = rustls::crypto::aws_lc_rs::kx_group::X25519;
    let (ours, theirs) = (X25519.start().unwrap(), stock.start().unwrap());
    let (our_key, their_key) = (ours.pub_key().to_vec(), theirs.pub_key().to_vec());
    let secrets = [ours.complete(&their_key).unwrap(), theirs.complete(&our_key).unwrap()];
    assert_eq!(secrets[0].secret_bytes(), secrets[1].secret_bytes());
    assert_ne!(X25519.start().unwrap().pub_key(), our_key);
    // The first has small order, and would make the secret zero.
    for share in [&[0; 32][..], &their_key[1..], &[]] {
        assert!(X25519.start().unwrap().complete(share).is_err());
    }
}
