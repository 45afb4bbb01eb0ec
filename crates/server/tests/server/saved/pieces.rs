//! A block of long messages is stored in pieces until it is full.

use guildhall_protocol::Policy;

use crate::harness::*;

fn long(number: usize) -> String {
    format!("<{number}>{}", "x".repeat(40_000))
}

/// Each of the first messages of its circle lies in a piece of its own.
async fn scene_with_pieces(count: usize) -> (Scene, guildhall_protocol::StreamId, Vec<u64>) {
    let scene = Scene::new(Policy::Full).await;
    let (circle, mut positions) = (scene.circle(&[]).await, Vec::new());
    for number in 0..count {
        positions.push(scene.owner.send_text(circle, &long(number)).await.unwrap().position());
        scene.trim_log().await;
    }
    (scene, circle, positions)
}

#[test]
fn a_retraction_erases_its_piece_and_the_others_outlast_restarts_and_a_full_block() {
    run(async {
        let (scene, circle, positions) = scene_with_pieces(5).await;
        scene.owner.retract(circle, positions[2]).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(scene.first.files_with(b"<2>xxx"), []);
        let mut kept = Vec::from([0, 1, 3, 4].map(long));
        for count in [1, 70] {
            scene.repeat(circle, &long(9), count).await;
            kept.extend(vec![long(9); count]);
            scene.trim_log().await;
            scene.first.crash_all();
            scene.first.start_all().await;
            assert!(texts(&history(&scene.owner, circle).await) == kept);
        }
        scene.owner.retract(circle, positions[3]).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(scene.first.files_with(b"<3>xxx"), []);
        scene.audit().await;
    });
}

#[test]
fn a_rotten_piece_is_mended_from_a_fellow() {
    run(async {
        let (scene, circle, _) = scene_with_pieces(5).await;
        scene.first.crash(1);
        scene.first.rot_each(1, b"<2>xxx");
        scene.first.start(1).await;
        sleep(seconds(60)).await;
        go_on_from(&scene.first, 1).await;
        assert!(texts(&history(&scene.owner, circle).await) == [0, 1, 2, 3, 4].map(long));
    });
}

#[test]
fn a_rotten_piece_on_the_last_disk_costs_only_its_own_texts() {
    run(async {
        let (scene, circle, positions) = scene_with_pieces(5).await;
        scene.first.crash_all();
        scene.first.rot_each(1, b"<2>xxx");
        go_on_from(&scene.first, 1).await;
        scene.owner.retract(circle, positions[2]).await.ok();
        sleep(seconds(120)).await;
        assert!(texts(&history(&scene.owner, circle).await) == [0, 1, 3, 4].map(long));
    });
}
