//! What other ways to sign a join, and a run of writes, would cost: processor time at the author and
//! at the authority, and the bytes that each slot would keep. `journal/decisions/signing-together.md` has the results.
//!
//!     cargo bench -p guildhall-protocol --bench signing

use std::hint::black_box;
use std::time::Instant;

use guildhall_protocol::{
    Claim, Content, Entry, GroupId, Hash, Parcel, Profile, SecretKey, StreamId, Tag, encode, hash,
};

const GROUP: GroupId = GroupId([1; 32]);
/// Requests whose signatures an authority checks together in a rush.
const BATCH: usize = 8;
/// Leaves under one signature of a join: its ask and seven streams. The number is fixed, or the
/// length of a path would count the joiner's circles.
const JOIN_LEAVES: usize = 8;
const RUN: usize = 50;

/// What an author sends, and the bytes that the design adds to each slot.
#[derive(Default)]
struct Sent {
    claims: Vec<Claim>,
    /// Digests that the authority must climb from, each with its path.
    paths: Vec<(Hash, Vec<Hash>)>,
    parcel: Option<Parcel>,
    slot_bytes: usize,
}

fn key(name: (&str, usize)) -> SecretKey {
    SecretKey::from_seed(hash(Tag::Server, &name).0)
}

fn claim(key: &SecretKey, digest: Hash) -> Claim {
    Claim { key: key.public(), digest, signature: key.sign_digest(&digest) }
}

/// Sorted, so that a path shows no leaf's place.
fn parent(one: Hash, other: Hash) -> Hash {
    hash(Tag::TreeNode, &(one.min(other), one.max(other)))
}

fn one_each(author: &SecretKey, digests: &[Hash]) -> Sent {
    Sent { claims: digests.iter().map(|it| claim(author, *it)).collect(), ..Sent::default() }
}

/// One signature over a tree of `width` leaves, of which those past `digests` are noise.
fn one_for_all(author: &SecretKey, digests: &[Hash], width: usize) -> Sent {
    let noise = (digests.len()..width).map(|at| hash(Tag::Salt, &(author.seed(), digests[0], at)));
    let mut level = Vec::from_iter(digests.iter().copied().chain(noise));
    let mut paths = Vec::from_iter(digests.iter().map(|digest| (*digest, Vec::new())));
    while level.len() > 1 {
        for (at, (_, path)) in paths.iter_mut().enumerate() {
            path.push(level[(at >> path.len()) ^ 1]);
        }
        level = level.chunks(2).map(|pair| parent(pair[0], pair[1])).collect();
    }
    let slot_bytes = encode(&paths[0].1).len();
    Sent { claims: vec![claim(author, level[0])], paths, slot_bytes, parcel: None }
}

fn digest_of(author: &SecretKey, stream: StreamId, content: Content, at: usize) -> Hash {
    Entry::unsigned(author, (at as u128).to_le_bytes(), 0, content).hashes(GROUP, stream).digest
}

/// The digests of an ask and its joins, and the invites' proofs, which no design saves.
fn join(author: &SecretKey, invites: &[SecretKey]) -> (Vec<Hash>, Vec<Claim>) {
    let (mut digests, mut proofs) = (vec![hash(Tag::Ask, &author.public())], Vec::new());
    for (at, invite) in invites.iter().enumerate() {
        let (stream, user) = (StreamId(invite.public().0), author.public());
        let content = Content::join(GROUP, stream, invite, user, Profile::default());
        let entry = Entry::unsigned(author, [at as u8; 16], 0, content);
        let hashes = entry.hashes(GROUP, stream);
        digests.push(hashes.digest);
        proofs.extend(entry.claims(GROUP, stream, &hashes).skip(1));
    }
    (digests, proofs)
}

fn run_of(author: &SecretKey) -> Vec<Hash> {
    let text = || Content::Message { content_type: "text/plain".into(), body: vec![0; 80].into() };
    (0..RUN).map(|at| digest_of(author, GROUP.stream(), text(), at)).collect()
}

/// The least of many tries, in microseconds for each of a batch's requests.
fn least_us(mut batch: impl FnMut()) -> f64 {
    let mut time = || {
        let began = Instant::now();
        batch();
        began.elapsed()
    };
    (0..200).map(|_| time()).min().expect("it has tried").as_secs_f64() * 1e6 / BATCH as f64
}

fn report(name: &str, send: impl Fn(&SecretKey) -> Sent) {
    let authors = Vec::from_iter((0..BATCH).map(|at| key(("author", at))));
    let author_us = least_us(|| authors.iter().for_each(|author| drop(black_box(send(author)))));
    let (sent, tenure) = (Vec::from_iter(authors.iter().map(&send)), key(("tenure", 0)));
    let authority_us = least_us(|| {
        for (sent, author) in sent.iter().zip(&authors) {
            for (digest, path) in &sent.paths {
                assert_eq!(path.iter().copied().fold(*digest, parent), sent.claims[0].digest);
            }
            assert!(sent.parcel.iter().all(|it| it.open(author.public(), &tenure).is_some()));
        }
        assert!(Claim::all_hold(&Vec::from_iter(sent.iter().flat_map(|it| &it.claims).copied())));
    });
    let Sent { claims, slot_bytes, .. } = &sent[0];
    println!("{name:<44}{:>11}{author_us:>11.0}{authority_us:>14.0}{slot_bytes:>12}", claims.len());
}

fn main() {
    println!("{:<44} signatures  author µs  authority µs  slot bytes", "");
    for streams in [1, 2, 3, 7] {
        let invites = Vec::from_iter((0..streams).map(|at| key(("invite", at))));
        for is_together in [false, true] {
            let way = if is_together { "one signature" } else { "one for each" };
            report(&format!("A join of {streams} streams, {way}"), |author| {
                let (digests, proofs) = join(author, &invites);
                let mut sent = match is_together {
                    true => one_for_all(author, &digests, JOIN_LEAVES),
                    false => one_each(author, &digests),
                };
                sent.claims.extend(proofs);
                sent
            });
        }
    }
    report("50 writes, one for each", |author| one_each(author, &run_of(author)));
    report("50 writes, each naming its predecessor", |author| {
        let mut digests = run_of(author);
        (1..RUN).for_each(|at| digests[at] = hash(Tag::Entry, &(digests[at], digests[at - 1])));
        Sent { slot_bytes: 1 + 16, ..one_each(author, &digests) }
    });
    report("50 writes, one signature", |author| one_for_all(author, &run_of(author), 64));
    let tenure = key(("tenure", 0)).public();
    report("50 writes, signatures sealed to the tenure", |author| {
        let sent = one_each(author, &run_of(author));
        let hidden = encode(&Vec::from_iter(sent.claims[1..].iter().map(|it| it.signature)));
        Sent { parcel: Parcel::pack(&hidden, 0, (author, tenure), [0; 16]), ..sent }
    });
}
