//! `Lost` comes if, and only if, the application was given a commit that is lost.

use guildhall_client::{Event, Group, Session, View};
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;

async fn resume(group: &Group) -> Session {
    group.resume(&View { tail: Some(TailMode::Messages), ..View::default() }).await.unwrap()
}

/// Reads until the session is quiet.
async fn is_told(session: &mut Session) -> bool {
    let mut is_told = false;
    while let Ok(event) = tokio::time::timeout(seconds(30), session.next()).await {
        is_told |= matches!(event.unwrap().unwrap(), Event::Lost { .. });
    }
    is_told
}

#[test]
#[should_panic(expected = "K630: a loss of nothing is told")]
fn a_reader_who_resumes_is_not_told_of_a_loss_of_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let group = scene.member().await.group;
        is_told(&mut resume(&group).await).await;
        scene.losing(async {}).await;
        let mut session = resume(&group.client().restore(group.state())).await;
        assert!(!is_told(&mut session).await, "K630: a loss of nothing is told");
    });
}

#[test]
#[should_panic(expected = "K1303: neither process is told")]
fn one_of_two_processes_that_share_a_state_with_no_store_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let group = scene.member().await.group;
        let mut behind = resume(&group).await;
        is_told(&mut behind).await;
        behind.reconnect();
        let run = async || is_told(&mut resume(&group.client().restore(group.state())).await).await;
        scene.losing(async { (scene.say("taken").await, run().await) }).await;
        assert!(is_told(&mut behind).await || run().await, "K1303: neither process is told");
    });
}
