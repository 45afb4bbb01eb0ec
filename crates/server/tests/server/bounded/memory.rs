//! No handoff makes a target hold more than its smallest replica has memory for.

use guildhall_client::Error;
use guildhall_host::Route;
use guildhall_protocol::{
    Content, Entry, Frame, HandoffOutcome, Hash, Ledger, Policy, Problem, Refusal, Slot, Slots,
    StreamId,
};
use guildhall_server::peers::{NextStep, PeerFrame, PeerRequest, Refused, Run, TenureId};

use crate::harness::*;
use crate::private::many_circles::make;

const MIB: u64 = 1 << 20;

/// A server whose last replica has 32 MiB, and so 8 for groups.
async fn small_site(scene: &Scene) -> Site {
    let site = scene.site("small").await;
    site.memory_bytes.lock()[2] = Some(32 * MIB);
    site.crash(2);
    site.start_all().await;
    site
}

fn commits_held(site: &Site) -> u64 {
    let copies = site.statuses().into_iter().flat_map(|status| status.unsettled);
    copies.map(|copy| copy.commits).max().unwrap_or(0)
}

#[test]
fn a_group_that_would_not_fit_is_refused_before_any_of_it_is_sent() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let small = small_site(&scene).await;
        make(&scene, &scene.member().await, 1000, &[text(&"x".repeat(2000))]).await;
        let (hint, mut most) = (small.hint(), 0);
        let watch = within(seconds(2), "a refusal", || {
            most = most.max(commits_held(&small));
            false
        });
        let handed = tokio::select! {
            handed = scene.owner.hand_off(&hint) => handed,
            _ = watch => unreachable!(),
        };
        assert_eq!((handed, most), (Err(Error::HandoffFailed(HandoffOutcome::NoRoom)), 0));
        scene.say("still here").await;
        scene.hand_off("large").await;
    });
}

/// Offers the scene's group as its authority, which then says that the attempt goes on.
async fn offer(scene: &Scene, site: &Site) -> (std::sync::Arc<Mock>, Wire, TenureId) {
    let source = Mock::start(scene, "first", "source:0");
    source.answer(|_| Some(PeerFrame::Yes.to_bytes()));
    let (wire, chain) = (scene.wire(Some(scene.first.key())), scene.owner.chain().unwrap());
    let (records, order) = (chain.records().into(), key_of("owner").sign(chain.order(site.key())));
    let offer = PeerRequest::Offer { attempt: 1, records, order, source: source.hint.clone() };
    scene.mandate(&chain, site, 1).await;
    wire.raw((site, 0), Route::Server, offer.to_bytes()).await;
    (source, wire, TenureId::current(&chain).next())
}

#[test]
fn a_start_folds_nothing_of_a_copy_whose_attempt_is_over() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = scene.site("second").await;
        let (source, wire, tenure) = offer(&scene, &site).await;
        let footprint = || site.statuses().iter().map(|status| status.group_memory_bytes).max();
        let (unfolded, commits) = (footprint(), history(&scene.owner, scene.stream).await);
        let slots = Slots::from_iter(commits.iter().map(|commit| commit.slot()));
        let runs = vec![(Run { stream: scene.stream, born: 0, start: 0, slots }, None)];
        let copy = PeerRequest::Copy {
            tenure,
            attempt: 1,
            refusals: Vec::new(),
            runs,
            then: NextStep::Wait,
        };
        wire.raw((&site, 0), Route::Server, copy.to_bytes()).await;
        assert_eq!(commits_held(&site), commits.len() as u64);
        assert!(footprint() > unfolded);

        site.crash_all();
        site.start_all().await;
        assert_eq!((commits_held(&site), footprint()), (commits.len() as u64, unfolded));
        source.answer(|_| Some(PeerFrame::No.to_bytes()));
        within(seconds(5), "the copy is dropped", || {
            assert!(footprint() <= unfolded);
            !site.is_in_phase("")
        })
        .await;
    });
}

/// Offers the group, and sends one `piece` after another to a replica with ample memory. Returns how
/// many were taken before the first refusal.
async fn pieces_taken(
    scene: &Scene,
    site: &Site,
    mut piece: impl FnMut(TenureId, u64) -> PeerRequest,
) -> u64 {
    let (_source, wire, tenure) = offer(scene, site).await;
    for count in 0..40 {
        let request = piece(tenure, count);
        let answer = wire.raw((site, 0), Route::Server, request.to_bytes()).await;
        if answer != PeerFrame::Yes.to_bytes() {
            assert_eq!(Frame::problem(&answer), Some(Problem::Full));
            return count;
        }
    }
    panic!("the target takes any amount");
}

#[test]
fn a_source_that_hides_its_circles_is_stopped_and_its_copy_is_gone_at_the_next_start() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (small, maker) = (small_site(&scene).await, scene.member().await);
        let circle = make(&scene, &maker, 1, &[]).await[0];
        let model = history(&maker.group, circle).await[0].slot().clone();
        let chain = scene.owner.chain().unwrap();
        let circles = |tenure: TenureId, count: u64| {
            let run = |number: u64| {
                let Slot::Full { time, entry, .. } = model.clone() else { unreachable!() };
                let (salt, group) = (u128::from(100 * count + number).to_le_bytes(), tenure.group);
                let (deadline, content): (_, Content) = (entry.deadline, entry.content);
                let entry = Entry::sign(&maker.key, group, StreamId::ZERO, salt, deadline, content);
                let stream = entry.circle(group);
                let (mut ledger, hashes) =
                    (Ledger::start(group, stream, 0), entry.hashes(group, stream));
                let slots = Slots::from_iter([&ledger
                    .commit(&chain, entry, &hashes, time, None)
                    .unwrap()
                    .0]);
                (Run { stream, born: 0, start: 0, slots }, None)
            };
            let runs = (0..100).map(run).collect();
            PeerRequest::Copy {
                tenure,
                attempt: 1,
                refusals: Vec::new(),
                runs,
                then: NextStep::Wait,
            }
        };
        assert!((5..15).contains(&pieces_taken(&scene, &small, circles).await));
        within(seconds(3), "the copy is dropped", || !small.is_in_phase("")).await;
        sleep(seconds(60)).await;
        assert_eq!(small.files_with(b"noise"), []);
        small.crash_all();
        small.start_all().await;
        assert!(!small.is_in_phase(""));
    });
}

#[test]
fn refusals_and_withheld_slots_count_too() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let refusals = |tenure, count: u64| {
            let row = |number: u64| Refused {
                deadline: u32::MAX - (4096 * count + number) as u32,
                entry: Hash::ZERO,
                refusal: Refusal::NoAccess,
                account: scene.first.key(),
            };
            let refusals = (0..4096).map(row).collect();
            PeerRequest::Copy {
                tenure,
                attempt: 1,
                refusals,
                runs: Vec::new(),
                then: NextStep::Wait,
            }
        };
        assert!((5..15).contains(&pieces_taken(&scene, &small_site(&scene).await, refusals).await));
    });
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let first = history(&scene.owner, scene.stream).await[0].slot().clone();
        let withheld = |tenure, count: u64| {
            let (start, time) = (4096 * count, first.time());
            let slot = |at| match at {
                0 => first.clone(),
                _ => Slot::Withheld {
                    time,
                    author: Hash::ZERO,
                    entry: Hash::ZERO,
                    changes: vec![],
                    purge: at << 32,
                },
            };
            let slots = Slots::from_iter(&Vec::from_iter((start..start + 4096).map(slot)));
            let runs = vec![(Run { stream: scene.stream, born: 0, start, slots }, None)];
            PeerRequest::Copy {
                tenure,
                attempt: 1,
                refusals: Vec::new(),
                runs,
                then: NextStep::Wait,
            }
        };
        assert!((5..15).contains(&pieces_taken(&scene, &small_site(&scene).await, withheld).await));
    });
}
