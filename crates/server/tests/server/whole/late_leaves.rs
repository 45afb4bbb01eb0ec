//! A leave that had no answer does not undo what its user decided later on another device.

use guildhall_client::{Options, View};
use guildhall_protocol::{Content, Policy};

use crate::harness::*;

#[test]
fn a_leave_with_no_answer_cannot_land_after_a_join_on_another_device() {
    for (is_circle, hands_off) in [(false, false), (true, false), (false, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let circle = scene.circle(&[&member]).await;
            let link =
                scene.owner.invite(&[scene.stream, circle], seconds(999), None).await.unwrap();
            let stream = if is_circle { circle } else { scene.stream };
            let leave = member.group.sign(stream, Content::Leave).await.unwrap();
            let phone = scene.device(&member.key, Options::default()).group;
            phone.join(&link, &View::default()).await.unwrap();
            let _second = if hands_off { Some(scene.hand_off("second").await) } else { None };
            let is_in = async || phone.snapshot().await.is_ok_and(|it| it.stream(stream).is_some());
            scene.owner.submit(vec![leave]).await.unwrap();
            assert!(is_in().await, "a late leave has undone a join");
            // A new one lands, even within the second of the join.
            phone.leave(stream).await.unwrap();
            assert!(!is_in().await);
        });
    }
}
