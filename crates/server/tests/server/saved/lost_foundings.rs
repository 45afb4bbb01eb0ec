//! A founding whose answer is lost.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;
use guildhall_protocol::{Policy, Request};

use crate::harness::*;

#[test]
fn a_founding_that_is_given_up_leaves_nothing_and_can_still_be_repeated() {
    static IS_LOST: AtomicBool = AtomicBool::new(true);
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.alter(|called, response| match called.request() {
            Some(Request::Found(_)) if IS_LOST.load(Relaxed) => response.skip(usize::MAX).boxed(),
            _ => response,
        });
        let (founder, hint) = (scene.user(), scene.first.hint());
        let found = || founder.group.client().found(&hint, "Lost", Policy::Full);
        // The replica may be a follower, which applies the scene's last commit a moment later.
        sleep(seconds(1)).await;
        let before = scene.first.status(0).group_memory_bytes;
        for _ in 0..2 {
            assert!(found().await.is_err());
        }
        sleep(HOUR - seconds(120)).await;
        let status = scene.first.status(0);
        assert!(status.groups == 2 && status.group_memory_bytes <= before + (9 << 10));
        sleep(seconds(180)).await;
        scene.first.crash_all();
        scene.first.start_all().await;
        scene.say("still here").await;
        let status = scene.first.status(0);
        let with_jump = before + (1 << 10);
        assert!(
            status.groups == 1 && status.group_memory_bytes <= with_jump,
            "the empty group stays"
        );
        IS_LOST.store(false, Relaxed);
        let group = found().await.unwrap();
        group.send_text(group.id().stream(), "at last").await.unwrap();
        assert_eq!(scene.first.status(0).groups, 2);
    });
}

#[test]
fn backups_go_on_after_a_founding_has_lapsed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.first.alter(|called, response| match called.request() {
            Some(Request::Found(_)) => response.skip(usize::MAX).boxed(),
            _ => response,
        });
        let founder = scene.user().group;
        founder.client().found(&scene.first.hint(), "Lost", Policy::Full).await.err().unwrap();
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        sleep(HOUR + seconds(60)).await;
        assert_eq!(scene.first.status(0).groups, 1);
        keeper.back_up().await.unwrap();
    });
}
