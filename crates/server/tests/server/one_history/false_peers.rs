//! The other side of a handoff may lie, or send anything at all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use guildhall_client::Error;
use guildhall_host::{Handler, Incoming, Random, Response, Route};
use guildhall_protocol::{
    Frame, Handoff, HandoffOutcome, Hint, Policy, Record, Request, Slots, Succession, Tag, hash,
};
use guildhall_server::Server;
use guildhall_server::peers::{Heard, NextStep, PeerFrame, PeerRequest, Run, TenureId};
use guildhall_testhost::{START_UNIX_SECONDS, SeededRandom};

use crate::harness::*;

/// A group whose history takes two requests, and a target that accepts every offer and says each
/// time that it holds nothing. `answer` gets the start of each request. Also counts their bytes.
async fn false_target(
    answer: fn(Option<u64>, NextStep) -> Option<PeerFrame>,
) -> (Scene, Hint, Arc<AtomicUsize>) {
    let scene = Scene::new(Policy::Full).await;
    scene.repeat(scene.stream, &"x".repeat(20_000), 30).await;
    let (mock, bytes) = (Mock::start(&scene, "mock", "mock:0"), Arc::new(AtomicUsize::new(0)));
    let counted = bytes.clone();
    mock.answer(move |request| {
        counted.fetch_add(request.to_bytes().len(), Ordering::Relaxed);
        let frame = match request {
            PeerRequest::Offer { order, .. } => acceptance(order),
            PeerRequest::Copy { runs, then, .. } => {
                answer(runs.first().map(|(run, _)| run.start), then)?
            }
            PeerRequest::Fits { .. } | PeerRequest::Misdated { .. } => PeerFrame::Yes,
            PeerRequest::Settled { .. } => PeerFrame::No,
            _ => return None,
        };
        Some(frame.to_bytes())
    });
    (scene, mock.hint.clone(), bytes)
}

#[test]
fn a_target_that_keeps_losing_its_copy_is_given_up_on_and_the_members_are_told() {
    run(async {
        let (scene, hint, _) =
            false_target(|start, _| (start? == 0).then_some(PeerFrame::Yes)).await;
        tokio::select! {
            _ = scene.owner.hand_off(&hint) => {}
            _ = within(seconds(5), "a copy", || scene.first.is_in_phase("sending")) => {}
        }
        within(HOUR / 2, "the attempt ends", || !scene.first.is_in_phase("")).await;
        assert_eq!(crate::one_history::handoffs::abort_notices(&scene).await, 1);
    });
}

#[test]
fn a_target_that_is_never_ready_pauses_writes_once() {
    run(async {
        let (scene, hint, _) = false_target(|_, then| {
            matches!(then, NextStep::Wait | NextStep::Promise(_)).then_some(PeerFrame::Yes)
        })
        .await;
        let (handed, pause) = tokio::join!(scene.owner.hand_off(&hint), async {
            within(seconds(5), "a freeze", || scene.first.is_in_phase("frozen")).await;
            within(seconds(60), "an abort", || !scene.first.is_in_phase("")).await
        });
        assert_eq!(handed, Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
        assert!(pause < ms(3200), "{pause:?}");
    });
}

#[test]
fn a_target_that_was_ready_is_sent_nothing_but_the_seals() {
    run(async {
        let (scene, hint, bytes) = false_target(|_, then| match then {
            NextStep::Wait
            | NextStep::Promise(_)
            | NextStep::UntimedCut { .. }
            | NextStep::Cut { .. } => Some(PeerFrame::Yes),
            NextStep::Ready(heads) => {
                Some(PeerFrame::Ready { heads, signature: key_of("tenure").sign_digest(&heads) })
            }
            NextStep::Activate(_) => Some(PeerFrame::No),
        })
        .await;
        tokio::select! {
            _ = scene.owner.hand_off(&hint) => {}
            _ = within(seconds(5), "a release", || scene.first.is_in_phase("released")) => {}
        }
        bytes.store(0, Ordering::Relaxed);
        sleep(seconds(1)).await;
        assert!((1..100_000).contains(&bytes.load(Ordering::Relaxed)), "{bytes:?}");
    });
}

#[test]
fn the_seals_are_sent_again_until_all_of_the_target_has_them_whatever_it_said_before() {
    static SEALS: AtomicUsize = AtomicUsize::new(0);
    run(async {
        let (scene, hint, _) = false_target(|_, then| match then {
            NextStep::Wait
            | NextStep::Promise(_)
            | NextStep::UntimedCut { .. }
            | NextStep::Cut { .. } => Some(PeerFrame::Yes),
            NextStep::Ready(heads) => {
                Some(PeerFrame::Ready { heads, signature: key_of("tenure").sign_digest(&heads) })
            }
            NextStep::Activate(_) => {
                SEALS.fetch_add(1, Ordering::Relaxed);
                Some(PeerFrame::Yes)
            }
        })
        .await;
        tokio::select! {
            _ = async { (scene.owner.hand_off(&hint).await, std::future::pending::<()>().await) } => {}
            _ = within(seconds(10), "the seals again", || SEALS.load(Ordering::Relaxed) > 1) => {}
        }
    });
}

#[test]
fn only_a_yes_to_the_seals_counts_as_an_activation() {
    run(async {
        let (scene, hint, _) = false_target(|_, then| match then {
            NextStep::Wait
            | NextStep::Promise(_)
            | NextStep::UntimedCut { .. }
            | NextStep::Cut { .. } => Some(PeerFrame::Yes),
            NextStep::Ready(heads) => {
                Some(PeerFrame::Ready { heads, signature: key_of("tenure").sign_digest(&heads) })
            }
            NextStep::Activate(_) => Some(PeerFrame::Promised { time_limit: u32::MAX }),
        })
        .await;
        let _ = timeout(seconds(30), scene.owner.hand_off(&hint)).await;
        assert!(scene.first.is_in_phase("released, waiting for the target to activate"));
    });
}

#[test]
fn a_target_that_only_says_that_requests_have_come_is_not_released_to() {
    run(async {
        let (scene, hint, _) = false_target(|_, then| match then {
            NextStep::Promise(_) => {
                Some(PeerFrame::Promised { time_limit: START_UNIX_SECONDS as u32 + 3600 })
            }
            _ => Some(PeerFrame::Received),
        })
        .await;
        let _ = timeout(seconds(30), scene.owner.hand_off(&hint)).await;
        assert!(!scene.first.is_in_phase("released"));
        within(HOUR / 2, "the attempt ends", || !scene.first.is_in_phase("")).await;
        assert_eq!(crate::one_history::handoffs::abort_notices(&scene).await, 1);
        scene.owner.send_text(scene.stream, "still served").await.unwrap();
    });
}

/// Flips one bit in the first fragment of a request of over 12 kB, at so many thousandths of its length.
struct Flipping(Arc<Server>, Arc<AtomicBool>, usize);

impl Handler for Flipping {
    fn handle(self: Arc<Self>, mut call: Incoming) -> Response {
        if let Ok(mut request) = PeerRequest::from_bytes(&call.body)
            && let PeerRequest::Fragment { fragment, .. } = &mut request
            && fragment.request_bytes > 12_000
            && !self.1.swap(true, Ordering::Relaxed)
        {
            let mut bytes = fragment.bytes.to_vec();
            bytes[fragment.bytes.len() * self.2 / 1000] ^= 1;
            fragment.bytes = bytes.into();
            call.body = request.to_bytes();
        }
        self.0.clone().handle(call)
    }
}

#[test]
fn a_target_serves_no_copy_whose_fragment_was_altered() {
    for at in (0..20).chain([100, 500, 999]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            scene.repeat(scene.stream, &"x".repeat(100), 600).await;
            let saved = ids(&history(&scene.owner, scene.stream).await);
            let (second, is_flipped) = (scene.site("second").await, Arc::<AtomicBool>::default());
            for replica in second.replicas() {
                let flipping = Flipping(second.server(replica), is_flipped.clone(), at);
                second.node(replica).serve(Arc::new(flipping));
            }
            if scene.owner.hand_off(&second.hint()).await.is_err() {
                scene.owner.hand_off(&second.hint()).await.unwrap();
            }
            assert!(is_flipped.load(Ordering::Relaxed));
            assert!(ids(&history(&scene.owner, scene.stream).await).starts_with(&saved), "{at}");
            scene.audit().await;
        });
    }
}

#[test]
fn a_fork_of_the_chain_does_not_make_a_target_drop_a_ready_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, owner) = (scene.site("second").await, key_of("owner"));
        let founded = scene.owner.chain().unwrap();
        let is_tenure = |key: &guildhall_protocol::SecretKey| key.public() == founded.current().key;
        let tenure = scene.first.secrets().into_iter().find(is_tenure).unwrap();
        let with = |record| (*founded).clone().appended(&[record]).unwrap();
        let order = owner.sign(founded.order(key_of("mock").public()));
        let succession = key_of("mock").sign(Succession { order, key: key_of("tenure").public() });
        let fork = with(Record::Handoff(Handoff::release(succession, &tenure)));
        let chain = with(Record::owner(owner.sign(founded.owner_change(owner.public())), &tenure));

        let source = Mock::start(&scene, "first", "source:0");
        source.answer(|_| Some(PeerFrame::Yes.to_bytes()));
        let (wire, at) = (scene.wire(Some(scene.first.key())), (&second, 0));
        let (records, order) = (chain.records().to_vec(), owner.sign(chain.order(second.key())));
        let offer = PeerRequest::Offer { attempt: 1, records, order, source: source.hint.clone() };
        let commits = history(&scene.owner, scene.stream).await;
        let slots = Slots::from_iter(commits.iter().map(|commit| commit.slot()));
        let heads = hash(Tag::Server, &("heads", wire.group, vec![commits.last().unwrap().id()]));
        let runs = vec![(Run { stream: scene.stream, born: 0, start: 0, slots }, None)];
        let tenure = TenureId::current(&chain).next();
        let copy = PeerRequest::Copy {
            tenure,
            attempt: 1,
            refusals: Vec::new(),
            runs,
            then: NextStep::Ready(heads),
        };
        scene.mandate(&chain, &second, 1).await;
        wire.raw(at, Route::Server, offer.to_bytes()).await;
        let ready = Heard::from_prefixed(&wire.raw(at, Route::Server, copy.to_bytes()).await);
        assert!(matches!(ready, Some(Heard::Peer(PeerFrame::Ready { .. }))));

        let user = scene.resident(&second).await;
        scene.join(&user).await;
        let shown =
            Request::Witness { group: wire.group, chain: fork.part(0, None), statement: None };
        assert_eq!(scene.wire(None).call(at, &shown).await, Frame::Done);
        sleep(seconds(10)).await;
        assert!(second.is_in_phase("ready"));
    });
}

/// Each sample, and `count` copies with a few bytes changed.
fn mutations(samples: Vec<Vec<u8>>, count: usize) -> Vec<Vec<u8>> {
    let random: &dyn Random = &SeededRandom::new(1);
    let mut inputs = samples.clone();
    for sample in samples.iter().cycle().take(count * samples.len()) {
        let mut input = sample.clone();
        for _ in 0..=random.below(3) {
            // Counts, positions and variants are mostly near the start.
            let span = input.len().min([128, usize::MAX][random.below(2) as usize]);
            let [byte] = random.bytes();
            input[random.below(span as u64) as usize] = [byte, 0, 0xff][random.below(3) as usize];
        }
        inputs.push(input);
    }
    inputs
}

#[test]
fn changed_requests_from_servers_and_replicas_are_answered_and_stop_nothing() {
    run(async {
        let mut peers = Peers::new().await;
        for input in mutations(peers.requests().await, 60) {
            peers.request(&input).await;
        }
    });
}

#[test]
fn changed_answers_from_either_side_of_a_handoff_stop_nothing() {
    run(async {
        let mut peers = Peers::new().await;
        for input in mutations(peers.frames(), 20) {
            peers.frame(&input).await;
        }
    });
}
