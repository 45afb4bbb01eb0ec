//! A crowd leaves the other members of its group their part of what they share.

use guildhall_client::Error;
use guildhall_protocol::{Content, Frame, Policy, Problem};

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K57: a crowd has used up the room for retracting")]
fn a_member_can_retract_at_a_full_server_whatever_a_crowd_has_been_refused() {
    run(async {
        let scene = scene_on_disks_of(16).await;
        let (author, stream) = (scene.member().await.group, scene.stream);
        let first = author.send_text(stream, "regretted").await.unwrap().position();
        let second = author.send_text(stream, "regretted too").await.unwrap().position();
        let mut crowd = Vec::new();
        for _ in 0..300 {
            crowd.push(scene.member().await);
        }
        let say = async || scene.owner.send_text(stream, &"x".repeat(60_000)).await.is_ok();
        while say().await {
            while say().await {}
            sleep(seconds(10)).await;
        }
        assert!(scene.first.status(0).disk.is_full);
        author.retract(stream, first).await.unwrap();

        let wire = scene.wire(None);
        let ranges = Vec::from_iter((1 << 30..).step_by(2).take(256).map(|it| it..it + 1));
        for user in &crowd {
            for replica in scene.first.replicas() {
                let purge =
                    wire.entry(&user.key, stream, Content::Purge { ranges: ranges.clone() });
                wire.call((&scene.first, replica), &wire.submit(vec![purge])).await;
            }
        }
        let retracted = author.retract(stream, second).await;
        let is_full = match &retracted {
            Err(Error::OutcomeUnknown { cause, .. }) => matches!(**cause, Error::Full { .. }),
            other => matches!(other, Err(Error::Full { .. })),
        };
        assert!(!is_full, "K57: a crowd has used up the room for retracting");
        retracted.unwrap();
    });
}

#[test]
#[should_panic(expected = "K57: others' unread snapshots have filled the home's room")]
fn unread_snapshots_leave_room_at_a_home_for_a_member_of_the_same_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        // That is room for 8 MiB of snapshots, so one reader stands for a crowd.
        *home.memory_bytes.lock() = [Some(64 * MIB); 3];
        home.crash_all();
        home.start_all().await;
        let (slow, fast) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&slow).await;
        scene.join(&fast).await;
        scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
        let (mut wire, at, mut unread) = (scene.wire(None), (&home, 0), Vec::new());
        wire.via = Some(home.key());
        let large = |user: &User| wire.ask(&user.key, open(vec![whole_screen(scene.stream)], None));
        assert!(matches!(wire.call(at, &large(&fast)).await, Frame::Snapshot { .. }));
        for _ in 0..10 {
            unread.push(wire.begin(at, &large(&slow)).await);
            sleep(ms(100)).await;
        }
        let answer = wire.call(at, &large(&fast)).await;
        assert!(
            answer != Frame::Problem(Problem::Unavailable),
            "K57: others' unread snapshots have filled the home's room"
        );
        assert!(matches!(answer, Frame::Snapshot { .. }));
    });
}
