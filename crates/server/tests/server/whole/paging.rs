//! Every page advances, and every position comes once.

use guildhall_client::Direction;
use guildhall_protocol::verify::{CheckAll, Verifier};
use guildhall_protocol::{Frame, Operation, Policy, Request, Slot, Window};

use crate::harness::*;

#[test]
fn paging_back_ends_at_the_floor_whatever_lies_below_or_is_hidden() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let floor = scene.chatter(1000).await + 1;
        let (user, circle) = (scene.member().await, scene.circle(&[]).await);
        scene.chatter(9).await;
        scene.repeat(circle, "hidden", 1000).await;
        let last = scene.chatter(10).await;

        let before = user.group.counts().attempts;
        let mut pages = user.group.pages(scene.stream, 0..u64::MAX, Direction::Backwards, 10);
        assert_eq!(positions(&pages.next().await.unwrap().unwrap()), span(last - 9..=last));
        assert_eq!(positions(&pages.next().await.unwrap().unwrap()), span(floor..=last - 10));
        assert!(pages.next().await.unwrap().is_none());
        assert_eq!(user.group.counts().attempts - before, 2);

        let below = user.group.read(scene.stream, Window::Before { end: floor, count: 50 }).await;
        let below = below.unwrap();
        assert_eq!((below.page.len(), below.stream.readable().start), (0, floor));
    });
}

#[test]
fn paging_crosses_long_runs_of_withheld_slots_with_many_reasons() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let last = scene.chatter(1200).await;
        scene.owner.purge(scene.stream, vec![1..2, 2..1000]).await.unwrap();
        for position in 1000..1100 {
            scene.owner.retract(scene.stream, position).await.unwrap();
        }
        for direction in [Direction::Forwards, Direction::Backwards] {
            let mut pages = scene.owner.pages(scene.stream, 0..last + 1, direction, 500);
            let (mut seen, mut requests) = (Vec::new(), 0);
            while let Some(page) = pages.next().await.unwrap() {
                (requests, ()) = (requests + 1, seen.extend(page));
            }
            seen.sort_by_key(|commit| commit.position());
            assert_eq!(positions(&seen), span(0..=last));
            assert_eq!((texts(&seen).len(), requests <= 7), (102, true));
        }
    });
}

#[test]
fn each_position_comes_once_through_writes_a_failover_and_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, last) = (scene.site("second").await, scene.chatter(140).await);
        let (scene, reader) = (&scene, &scene.member().await);
        let walk = |(direction, size)| async move {
            let mut pages = reader.group.pages(scene.stream, 0..last + 1, direction, size);
            let mut seen = Vec::new();
            while let Some(mut page) = pages.next().await.unwrap() {
                if direction == Direction::Backwards {
                    page.reverse();
                }
                seen.extend(positions(&page));
                sleep(ms(20) * size.min(70)).await;
            }
            if direction == Direction::Backwards {
                seen.reverse();
            }
            assert_eq!(seen, span(0..=last), "{direction:?} by {size}");
        };
        let ways = [Direction::Forwards, Direction::Backwards]
            .map(|direction| [1, 2, 63, 64, 4096].map(|size| (direction, size)));
        let began = Instant::now();
        let (_, disturbed) =
            tokio::join!(futures::future::join_all(ways.concat().into_iter().map(walk)), async {
                scene.chatter(70).await;
                scene.first.crash(scene.first.leader());
                scene.chatter(70).await;
                scene.owner.hand_off(&second.hint()).await.unwrap();
                scene.chatter(70).await;
                began.elapsed()
            });
        assert!(disturbed < began.elapsed() - seconds(1), "the walks outlast the faults");
    });
}

#[test]
fn a_page_with_a_slot_dropped_repeated_or_moved_is_rejected() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.chatter(5).await;
        let (wire, chain) = (scene.wire(None), scene.owner.chain().unwrap());
        let want = guildhall_protocol::Want { known: None, ..whole(scene.stream) };
        let request = wire.ask(&key_of("owner"), Operation::Read(want));
        let (Request::Ask(ask), Frame::Snapshot { statement, streams }) =
            (&request, wire.call((&scene.first, 0), &request).await)
        else {
            panic!("no page");
        };
        let verifies = |change: &dyn Fn(&mut Vec<Slot>)| {
            let mut streams = streams.clone();
            let packed = &mut streams[0].page.as_mut().unwrap().span.slots;
            let mut slots = packed.iter().map(Result::unwrap).collect();
            change(&mut slots);
            *packed = slots.iter().collect();
            let verifier = Verifier { chain: &chain, authors: &CheckAll };
            verifier.snapshot(&ask.value, &[], statement.clone(), &streams).is_ok()
        };
        assert!(verifies(&|_| {}));
        // A page may stop short, so its last slot is not one that can go missing.
        for index in 0..6 {
            assert!(!verifies(&|slots| drop(slots.remove(index))));
            assert!(!verifies(&|slots| slots.insert(index, slots[index].clone())));
            assert!(!verifies(&|slots| slots.swap(index, index + 1)));
        }
    });
}

#[test]
#[should_panic(expected = "K1650: pages on a full link made a join over twice as slow")]
fn pages_give_way_to_a_join_on_a_full_link() {
    (1..=6).for_each(pages_give_way);
}

fn pages_give_way(seed: u64) {
    run(async {
        let scene = Scene::seeded(seed, Policy::Full).await;
        let (pager, wire) = (scene.member().await, scene.wire(None));
        scene.repeat(scene.stream, &"x".repeat(1000), 2000).await;
        let link =
            guildhall_testhost::Uplink { bits_per_s: Some(10_000_000), ..Default::default() };
        scene.world.set_uplink(&scene.first.config.replicas, link);
        let time_a_join = async || {
            let began = Instant::now();
            scene.join(&scene.user()).await;
            began.elapsed()
        };
        let calm = time_a_join().await;
        let page = wire.ask(&pager.key, guildhall_protocol::Operation::Read(whole(scene.stream)));
        let paging = futures::future::join_all((0..16).map(async |_| {
            let wire = scene.wire(None);
            loop {
                wire.call((&scene.first, 0), &page).await;
            }
        }));
        let beside_pages = tokio::select! {
            _ = paging => unreachable!(),
            took = async { (sleep(seconds(2)).await, time_a_join().await).1 } => took,
        };
        assert!(
            beside_pages < 2 * calm,
            "K1650: pages on a full link made a join over twice as slow: {beside_pages:?} for {calm:?}"
        );
    });
}
