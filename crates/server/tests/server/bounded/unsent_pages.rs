//! Answers that wait to be sent stay below the limit at which the transport closes connections.

use futures::future::join_all;
use guildhall_protocol::{Frame, Operation, Policy, Problem, Want};

use crate::harness::*;

/// It has room for 1 MiB of pages and 2 MiB of snapshots.
async fn shrink(site: &Site) {
    *site.memory_bytes.lock() = [Some(16 << 20); 3];
    site.crash_all();
    site.start_all().await;
}

fn large_page(scene: &Scene) -> Operation {
    Operation::Read(Want { known: None, ..whole(scene.stream) })
}

#[test]
fn with_no_room_for_pages_each_reader_has_one_short_one_at_a_time_and_finishes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first).await;
        let readers = join_all((0..7).map(|_| scene.member())).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (wire, all) = (scene.wire(None), history(&scene.owner, scene.stream).await.len());
        let page = |reader: usize| wire.ask(&readers[reader].key, large_page(&scene));
        let mut unread = Vec::new();
        for (reader, replica) in (0..6).map(|reader| (reader, reader % 3)) {
            unread.push(wire.begin((&scene.first, replica), &page(reader)).await);
            sleep(ms(20)).await;
        }
        let at = (&scene.first, 0);
        let size = async || wire.call(at, &page(6)).await.to_bytes().len();
        assert!((30_000..100_000).contains(&size().await));
        unread.push(wire.begin(at, &page(0)).await);
        sleep(ms(20)).await;
        assert!(is_busy(&wire.call(at, &page(0)).await) && scene.first.fired("page_bytes") > 0);
        assert_eq!(history(&readers[6].group, scene.stream).await.len(), all);
        drop(unread);
        sleep(ms(20)).await;
        assert!(size().await > 900_000);
    });
}

#[test]
fn a_home_with_no_room_for_a_page_lets_its_user_go_direct() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        shrink(&home).await;
        let reader = scene.resident(&home).await;
        scene.join(&reader).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (mut wire, all) = (scene.wire(None), history(&scene.owner, scene.stream).await.len());
        wire.via = Some(home.key());
        let (page, mut unread) = (wire.ask(&reader.key, large_page(&scene)), Vec::new());
        for _ in 0..2 {
            unread.push(wire.begin((&home, 0), &page).await);
            sleep(ms(100)).await;
        }
        assert!(wire.call((&home, 0), &page).await == Frame::Problem(Problem::Unavailable));
        assert_eq!(history(&reader.group, scene.stream).await.len(), all);
        drop(unread);
        sleep(ms(20)).await;
        assert!(matches!(wire.call((&home, 0), &page).await, Frame::Snapshot { .. }));
    });
}

#[test]
fn a_small_machine_has_room_for_fewer_large_snapshots() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (wire, at, mut unread) = (scene.wire(None), (&scene.first, 0), Vec::new());
        let large = wire.ask(&key_of("owner"), open(vec![whole_screen(scene.stream)], None));
        for _ in 0..2 {
            unread.push(wire.begin(at, &large).await);
            sleep(ms(20)).await;
        }
        assert!(is_busy(&wire.call(at, &large).await) && scene.first.fired("snapshot_bytes") > 0);
    });
}

#[test]
fn a_home_with_no_room_for_pages_still_passes_one_to_a_user_who_holds_none() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        shrink(&home).await;
        let (slow, fast) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&slow).await;
        scene.join(&fast).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (mut wire, at, mut unread) = (scene.wire(None), (&home, 0), Vec::new());
        wire.via = Some(home.key());
        let page = |user: &User| wire.ask(&user.key, large_page(&scene));
        let is_served = async |user| match wire.call(at, &page(user)).await {
            Frame::Snapshot { .. } => true,
            Frame::Problem(Problem::Unavailable) => false,
            other => panic!("{other:?}"),
        };
        for _ in 0..2 {
            unread.push(wire.begin(at, &page(&slow)).await);
            sleep(ms(100)).await;
        }
        assert!(!is_served(&slow).await);
        assert!(is_served(&fast).await && is_served(&fast).await);
        unread.push(wire.begin(at, &page(&fast)).await);
        sleep(ms(100)).await;
        assert!(!is_served(&fast).await);
    });
}

#[test]
fn unread_snapshots_of_one_group_leave_room_for_anothers() {
    for is_via_home in [false, true] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let site = if is_via_home { &home } else { &scene.first };
            // That is room for 8 MiB of snapshots.
            *site.memory_bytes.lock() = [Some(64 << 20); 3];
            site.crash_all();
            site.start_all().await;
            let (slow, fast) = (scene.resident(&home).await, scene.resident(&home).await);
            scene.join(&slow).await;
            let (hint, long) = (scene.first.hint(), "x".repeat(30_000));
            let other = fast.group.client().found(&hint, "Other", Policy::Full).await.unwrap();
            for _ in 0..30 {
                scene.say(&long).await;
                other.send_text(other.id().stream(), &long).await.unwrap();
            }
            let (mut wire, at, mut unread) = (scene.wire(None), (site, 0), Vec::new());
            wire.via = is_via_home.then(|| home.key());
            let large = wire.ask(&slow.key, open(vec![whole_screen(scene.stream)], None));
            for _ in 0..10 {
                unread.push(wire.begin(at, &large).await);
                sleep(ms(100)).await;
            }
            assert!(site.fired("snapshot_bytes") > 0);
            (wire.group, wire.reader) = (other.id(), Some(other.clone()));
            let large = wire.ask(&fast.key, open(vec![whole_screen(other.id().stream())], None));
            let answer = wire.call(at, &large).await;
            assert!(matches!(answer, Frame::Snapshot { .. }), "{answer:?}");
        });
    }
}

#[test]
fn unread_snapshots_leave_room_for_a_member_of_the_same_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        // That is room for 8 MiB of snapshots, so one reader stands for a crowd.
        *scene.first.memory_bytes.lock() = [Some(64 << 20); 3];
        scene.first.crash_all();
        scene.first.start_all().await;
        let (slow, fast) = (scene.member().await, scene.member().await);
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (wire, at, mut unread) = (scene.wire(None), (&scene.first, 0), Vec::new());
        let large = |user: &User| wire.ask(&user.key, open(vec![whole_screen(scene.stream)], None));
        assert!(!is_busy(&wire.call(at, &large(&fast)).await));
        for replica in [0, 1, 2].repeat(10) {
            unread.push(wire.begin((&scene.first, replica), &large(&slow)).await);
            sleep(ms(20)).await;
        }
        assert!(is_busy(&wire.call(at, &large(&slow)).await));
        assert!(!is_busy(&wire.call(at, &large(&fast)).await));
        let (began, view) = (tokio::time::Instant::now(), guildhall_client::View::default());
        let mut session = scene.user().group.join(&scene.link, &view).await.unwrap();
        assert_eq!(texts(&delivered(&catch_up(&mut session).await, scene.stream)).len(), 30);
        assert!(began.elapsed() < seconds(1));
    });
}
