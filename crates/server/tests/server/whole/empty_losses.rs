//! A declared loss that took nothing which a reader can have been shown is not told as `Lost`.

use guildhall_client::{Event, Group, Session, View};
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;
use crate::saved::repeats::Memory;

/// Reads until the session is quiet, and gives where each range that it calls lost begins.
async fn lost(session: &mut Session) -> Vec<u64> {
    let mut starts = Vec::new();
    while let Ok(event) = tokio::time::timeout(seconds(30), session.next()).await {
        if let Event::Lost { positions, .. } = event.unwrap().unwrap() {
            starts.push(positions.start);
        }
    }
    starts
}

async fn resume(group: &Group) -> Session {
    group.resume(&View { tail: Some(TailMode::Messages), ..View::default() }).await.unwrap()
}

#[test]
fn an_open_session_tells_only_of_a_loss_that_took_something() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut session = resume(&scene.member().await.group).await;
        scene.say("kept").await;
        lost(&mut session).await;
        scene.losing(async {}).await;
        assert_eq!(lost(&mut session).await, [0; 0]);
        let shown = async { (scene.say("taken").await, lost(&mut session).await).0 };
        let taken = scene.losing(shown).await;
        assert_eq!(lost(&mut session).await, [taken]);
    });
}

#[test]
fn a_store_shows_whether_a_reader_has_crashed_ahead_of_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let like = scene.member().await.group;
        let store = Memory::of(&like);
        let run = async |is_saved| {
            let group = store.start(&like).await;
            let mut session = resume(&group).await;
            let told = lost(&mut session).await;
            group.persist().unwrap();
            scene.say("kept").await;
            lost(&mut session).await;
            if is_saved {
                group.persist().unwrap();
            }
            (told, session)
        };
        run(true).await;
        scene.losing(async {}).await;
        let (told, mut crashing) = run(false).await;
        assert_eq!(told, [0; 0]);
        let unsaved = async {
            // Another process's save does not speak for this one.
            store.start(&like).await.persist().unwrap();
            let taken = scene.say("taken").await;
            lost(&mut crashing).await;
            drop(crashing);
            taken
        };
        let taken = scene.losing(unsaved).await;
        assert_eq!(run(true).await.0, [taken]);
        scene.losing(async {}).await;
        assert_eq!(run(true).await.0, [0; 0]);
    });
}
