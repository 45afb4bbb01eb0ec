//! What a reader spends on a tail, from a frame's bytes to its verified commits. Authors' signatures
//! are left out: they cost ten times as much, unless many readers in a process share them.
//!
//!     cargo bench -p guildhall-protocol

#[allow(dead_code)]
#[path = "../tests/protocol/authority.rs"]
mod authority;
#[allow(dead_code)]
#[path = "../tests/protocol/story.rs"]
mod story;

use std::hint::black_box;
use std::time::{Duration, Instant};

use authority::Authority;
use guildhall_protocol::verify::{AuthorCheck, Follower, SignedFrame, Verifier};
use guildhall_protocol::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FRAMES: u64 = 8;
const ROUNDS: usize = 500;

struct Unchecked;

impl AuthorCheck for Unchecked {
    fn check(&self, claims: &[Claim]) -> bool {
        black_box(claims);
        true
    }
}

fn main() {
    for commits in [1, 125] {
        measure("joins", commits, |group, index| _ = group.join(&format!("user-{index:06}")));
        let text = "x".repeat(100);
        measure("messages", commits, |group, _| _ = group.post("olga", story::message(&text)));
    }
}

/// Prints the quickest of many rounds, which other work on the machine does not move.
fn measure(kind: &str, commits: u64, write: impl Fn(&mut Authority, u64)) {
    let mut group = story::founded(Policy::Full);
    let terms = InviteTerms { expires: group.time + 100_000, uses: None };
    group.post("olga", Content::Revoke { key: authority::id("invite") });
    group.post("olga", Content::Invite { key: authority::id("invite"), terms });
    let open = Open { tail: Some(TailMode::Full), ..Open::default() };
    let (ask, chain) = (group.ask("olga", Operation::Open(open)).value, group.chain.clone());
    let Frame::Snapshot { statement, streams } = group.answer(&ask) else { unreachable!() };
    let verifier = Verifier { chain: &chain, authors: &Unchecked };
    let snapshot = verifier.snapshot(&ask, &[], statement, &streams).unwrap();
    let frame = |_| {
        let (from, time) = (group.wide().size(), group.time);
        for index in from..from + commits {
            group.time = time;
            write(&mut group, index);
        }
        encode(&group.tail(group.main(), from, TailMode::Full))
    };
    let frames = Vec::from_iter((0..FRAMES).map(frame));
    let round = |_| -> Duration {
        let mut follower = Follower::new(&snapshot.streams()[0], TailMode::Full);
        let began = Instant::now();
        for bytes in &frames {
            let Ok(Frame::Tail(frame)) = decode(bytes) else { unreachable!() };
            let frame = SignedFrame::check_all(verifier, vec![frame]).remove(0).unwrap();
            black_box(follower.advance(verifier, &frame).unwrap());
        }
        began.elapsed()
    };
    let best = (0..ROUNDS).map(round).min().unwrap();
    let each_us = best.as_secs_f64() * 1e6 / (FRAMES * commits) as f64;
    println!("{kind:>8}, {commits:>3} in a frame: {each_us:6.2} µs a commit");
}
