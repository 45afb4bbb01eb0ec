//! A member who holds a commit that a server with no witness has lost stops the group, and all of the loss is told.

use guildhall_client::{Event, View};
use guildhall_protocol::Policy;
use guildhall_server::Reopening;
use guildhall_testhost::Image;

use crate::harness::*;

async fn snapshot(scene: &Scene) -> Vec<Image> {
    scene.first.settle().await;
    scene.first.back_up()
}

/// The time before which the reopening says that nothing is lost.
async fn reopen(scene: &Scene) -> u32 {
    sleep(seconds(2)).await;
    match scene.first.server(0).reopen(true).await.unwrap()[..] {
        [(_, Reopening::Reopened { copied, .. })] => copied,
        ref outcomes => panic!("the group has not stopped: {outcomes:?}"),
    }
}

async fn read_all(user: &User) -> Vec<Event> {
    catch_up(&mut user.group.resume(&View::default()).await.unwrap()).await
}

#[test]
fn a_stream_that_has_grown_to_the_same_size_again_is_stopped() {
    for is_writing in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let ada = scene.member().await;
            let disks = snapshot(&scene).await;
            ada.group.send_text(scene.stream, "lost").await.unwrap();
            ada.group.send_text(scene.stream, "lost too").await.unwrap();
            read_all(&ada).await;
            scene.first.restore(&disks).await;
            // A jump takes the first of the two indexes.
            if is_writing {
                assert!(ada.group.send_text(scene.stream, "another").await.is_err());
            } else {
                scene.say("another").await;
                assert!(ada.group.snapshot().await.is_err());
            }
            reopen(&scene).await;
            read_all(&ada).await;
            assert_eq!(ada.group.lost().len(), 2);
        });
    }
}

#[test]
fn a_circle_that_is_lost_whole_stops_the_group_however_late_its_member_calls() {
    for has_read in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let disks = snapshot(&scene).await;
            let circle = scene.circle(&[]).await;
            scene.owner.send_text(circle, "lost").await.unwrap();
            if has_read {
                scene.owner.snapshot().await.unwrap();
            }
            scene.first.restore(&disks).await;
            sleep(HOUR).await;
            scene.member().await;
            _ = scene.owner.snapshot().await;
            reopen(&scene).await;
        });
    }
}

#[test]
fn a_circle_that_was_erased_stops_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let ada = scene.member().await;
        let circle = scene.circle(&[&ada]).await;
        scene.owner.send_text(circle, "ERASED").await.unwrap();
        read_all(&ada).await;
        scene.owner.kick(circle, ada.id).await.unwrap();
        scene.owner.leave(circle).await.unwrap();
        sleep(HOUR).await;
        assert_eq!(scene.first.files_with(b"ERASED"), []);
        read_all(&ada).await;
        scene.owner.snapshot().await.unwrap();
        scene.say("served").await;
    });
}

#[test]
fn a_loss_is_dated_before_the_rollback_whatever_was_written_since() {
    // After the longer one the server's time stays behind.
    for lost_s in [120, 3000] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (ada, dan) = (scene.member().await, scene.member().await);
            scene.first.crash_all();
            scene.first.start_all().await;
            scene.say("after an innocent jump").await;
            sleep(seconds(300)).await;
            scene.say("kept").await;
            let kept = scene.owner.snapshot().await.unwrap().time();
            let disks = snapshot(&scene).await;
            sleep(seconds(lost_s)).await;
            for _ in 0..9 {
                ada.group.send_text(scene.stream, "lost").await.unwrap();
            }
            scene.first.restore(&disks).await;
            for _ in 0..2 {
                sleep(seconds(100)).await;
                dan.group.send_text(scene.stream, "later").await.unwrap();
                scene.first.crash_all();
                scene.first.start_all().await;
            }
            assert!(ada.group.snapshot().await.is_err());
            let copied = reopen(&scene).await;
            assert!((kept - 61..=kept).contains(&copied), "{lost_s}: {copied} for {kept}");
        });
    }
}
