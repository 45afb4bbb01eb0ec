//! A leave that had no answer does not undo what its user decided later on another device.

use guildhall_client::Options;
use guildhall_protocol::{Content, Policy};

use crate::harness::*;

#[test]
#[should_panic(expected = "K782: a late leave has undone a join")]
fn a_leave_with_no_answer_cannot_land_after_a_join_on_another_device() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let leave = member.group.sign(scene.stream, Content::Leave).await.unwrap();
        let phone = scene.device(&member.key, Options::default());
        scene.join(&phone).await;
        scene.owner.submit(vec![leave]).await.unwrap();
        assert!(phone.group.snapshot().await.is_ok(), "K782: a late leave has undone a join");
    });
}
