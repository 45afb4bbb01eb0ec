//! Odd signatures, and the one rule that single and batched checks share.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use guildhall_protocol::*;
use proptest::prelude::*;
use sha2::{Digest, Sha512};

use crate::authority::key;

const DIGEST: Hash = Hash([0x42; 32]);

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].as_flattened().try_into().unwrap())
}

/// The identity as a key, and a signature that plain Ed25519 accepts from it on any message.
pub fn signed_by_nobody() -> (PublicKey, Signature) {
    let identity = EIGHT_TORSION[0].compress().0;
    (PublicKey(identity), signature(identity, [0; 32]))
}

/// A signature with these encodings of the key and of R, which are `secret` and `nonce` times the
/// base point, give or take a point of small order.
fn crafted(key: [u8; 32], secret: Scalar, r: [u8; 32], nonce: Scalar) -> Claim {
    let challenge = Sha512::digest([&r[..], &key, b"guildhall\0", &DIGEST.0].concat());
    let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    Claim { key: PublicKey(key), digest: DIGEST, signature: signature(r, s.to_bytes()) }
}

fn point(scalar: Scalar, torsion: usize) -> [u8; 32] {
    (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0
}

/// The eight points of small order, and their six other encodings.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    let spelled = |first, middle, last| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    encodings.extend([spelled(1, 0, 0x80), spelled(0xec, 0xff, 0xff)]);
    for first in [0xed, 0xee] {
        encodings.extend([spelled(first, 0xff, 0x7f), spelled(first, 0xff, 0xff)]);
    }
    encodings
}

/// Claims, each with whether the rule in `docs/spec/protocol.md` makes it valid.
pub fn odd_claims() -> Vec<(String, Claim, bool)> {
    let (secret, nonce) = (Scalar::from(0x1234_5678u64), Scalar::from(0x9abc_def0u64));
    let (a, r) = (point(secret, 0), point(nonce, 0));
    let plain = crafted(a, secret, r, nonce);
    let mut off_curve = [0; 32];
    off_curve[0] = 2;
    let mut claims = vec![
        ("ordinary".into(), plain, true),
        ("another digest".into(), Claim { digest: Hash::ZERO, ..plain }, false),
        ("another key".into(), Claim { key: key("ada").public(), ..plain }, false),
        ("all zeros".into(), Claim { signature: Signature::ZERO, ..plain }, false),
        ("key off the curve".into(), crafted(off_curve, secret, r, nonce), false),
        ("R off the curve".into(), crafted(a, secret, off_curve, nonce), false),
        ("s plus the group order".into(), with_unreduced_s(plain), false),
    ];
    for torsion in 1..8 {
        let mixed_key = crafted(point(secret, torsion), secret, r, nonce);
        claims.push((format!("key of mixed order {torsion}"), mixed_key, true));
        let mixed_r = crafted(a, secret, point(nonce, torsion), nonce);
        claims.push((format!("R of mixed order {torsion}"), mixed_r, true));
    }
    for (index, small) in small_order_encodings().into_iter().enumerate() {
        let form = if index < 8 { "canonical" } else { "not canonical" };
        let small_key = crafted(small, Scalar::ZERO, r, nonce);
        claims.push((format!("key of small order {index}, {form}"), small_key, false));
        let small_r = crafted(a, secret, small, Scalar::ZERO);
        claims.push((format!("R of small order {index}, {form}"), small_r, true));
    }
    claims
}

fn with_unreduced_s(mut claim: Claim) -> Claim {
    // The order is one more than the largest scalar.
    let mut carry = 1;
    for (byte, add) in claim.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(add);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    claim
}

fn ordinary(index: u8) -> Claim {
    // Few keys, because a batch adds up the terms of each key.
    let (key, digest) = (SecretKey::from_seed([index % 3; 32]), Hash([index; 32]));
    Claim { key: key.public(), digest, signature: key.sign_digest(&digest) }
}

#[test]
fn odd_signatures_get_one_answer_alone_and_in_a_batch() {
    for (name, claim, valid) in odd_claims() {
        assert_eq!(claim.holds(), valid, "{name}");
        let batch: Vec<_> = (0..7).map(ordinary).chain([claim]).collect();
        assert_eq!(Claim::all_hold(&batch), valid, "{name}, in a batch");
    }
}

#[test]
fn errors_that_cancel_out_do_not_pass_a_batch() {
    let mut batch: Vec<_> = (0..8).map(ordinary).collect();
    for (claim, shift) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let s = claim.signature.0.last_chunk_mut().unwrap();
        *s = (Scalar::from_bytes_mod_order(*s) + shift).to_bytes();
    }
    assert!(!Claim::all_hold(&batch));
}

proptest! {
    #![proptest_config(crate::seeded(200))]

    #[test]
    fn a_batch_holds_exactly_if_each_claim_does(
        size in 0u8..12,
        odd in prop::collection::vec(prop::sample::select(odd_claims()), 0..3),
        flip in prop::option::of(any::<(prop::sample::Index, prop::sample::Index)>()),
    ) {
        let odd = odd.into_iter().map(|(_, claim, _)| claim);
        let mut batch: Vec<_> = (0..=size).map(ordinary).chain(odd).collect();
        if let Some((claim, bit)) = flip {
            let bit = bit.index(512);
            claim.get_mut(&mut batch).signature.0[bit / 8] ^= 1 << (bit % 8);
        }
        prop_assert_eq!(Claim::all_hold(&batch), batch.iter().all(Claim::holds));
    }
}
