//! What a member can do with a head that they have verified, once the authority shows another past.

use guildhall_client::{Error, Options};
use guildhall_protocol::{Policy, Window};

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = r#"K64: in place of the saved message the member was shown ["other"]"#)]
fn false_circles_do_not_push_a_true_head_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let saved = member.group.send_text(circle, "saved").await.unwrap().position();

        // The authority shows a removal, and then circles that it takes back. Here it has them
        // signed by another device, which the client cannot tell from rows that it made up.
        let other = scene.device(&member.key, Options::default());
        other.group.leave(circle).await.unwrap();
        member.group.snapshot().await.unwrap();
        scene.first.settle().await;
        let removed = scene.first.back_up();
        for _ in 0..5 {
            sleep(seconds(2)).await;
            assert!(make_circles(&scene, &other, 1000).await);
            let Ok(_) = member.group.snapshot().await else { return };
            scene.first.restore(&removed).await;
        }
        let Ok(_) = member.group.snapshot().await else { return };

        scene.first.restore(&before).await;
        let owner = scene.device(&key_of("owner"), Options::default());
        owner.group.send_text(circle, "other").await.unwrap();
        if let Ok(read) = member.group.read(circle, Window::From { start: saved, count: 1 }).await {
            let shown = texts(&read.page);
            panic!("K64: in place of the saved message the member was shown {shown:?}");
        }
    });
}

#[test]
#[should_panic(expected = "K64: the fork left no evidence: Some(Lied")]
fn a_longer_history_without_a_verified_head_leaves_evidence() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.say("saved").await;
        member.group.snapshot().await.unwrap();

        scene.first.restore(&before).await;
        let owner = scene.device(&key_of("owner"), Options::default());
        for _ in 0..2 {
            owner.group.send_text(scene.stream, "other").await.unwrap();
        }
        match member.group.snapshot().await.err() {
            Some(Error::Forked(evidence)) => assert!(evidence.check().is_ok()),
            other => panic!("K64: the fork left no evidence: {other:?}"),
        }
    });
}
