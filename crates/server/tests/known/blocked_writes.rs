//! A write that the authority refuses is told as refused.

use guildhall_client::Error;
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K797: a blocked write's outcome is unknown")]
fn a_block_is_final_for_a_write_that_came_by_a_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let resident = scene.resident(&home).await;
        scene.join(&resident).await;
        let server = scene.first.server(0);
        server.admin().await.unwrap().block_group("Guild", Some(String::new())).await.unwrap();
        scene.first.settle().await;
        let error = resident.group.send_text(scene.stream, "blocked").await.unwrap_err();
        let is_unknown = matches!(error, Error::OutcomeUnknown { .. });
        assert!(!is_unknown, "K797: a blocked write's outcome is unknown");
    });
}
