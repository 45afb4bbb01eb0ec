//! Every declared loss is told once to each reader, whatever it took and whichever process was shown that.

use std::io;

use guildhall_client::{Event, Group, GroupState, Session, Store, View};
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
fn each_loss_is_told_once_and_none_to_a_later_newcomer() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let group = scene.member().await.group;
        let mut session = resume(&group).await;
        let kept = scene.say("kept").await;
        lost(&mut session).await;
        let away = group.client().restore(group.state());
        scene.losing(async {}).await;
        assert_eq!(lost(&mut session).await, [kept + 1]);
        assert_eq!(lost(&mut resume(&away).await).await, [kept + 1]);
        assert_eq!(lost(&mut resume(&away).await).await, [0; 0]);
        let mut newcomer = scene.user().group.join(&scene.link, &View::default()).await.unwrap();
        assert_eq!(lost(&mut newcomer).await, [0; 0]);
        let shown = async { (scene.say("taken").await, lost(&mut session).await).0 };
        let taken = scene.losing(shown).await;
        assert_eq!(lost(&mut session).await, [taken]);
    });
}

#[test]
fn a_session_that_is_behind_tells_what_another_process_of_its_store_was_given() {
    for pages in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let like = scene.member().await.group;
            let store = Memory::of(&like);
            let (own, other) = (store.start(&like).await, store.start(&like).await);
            let mut session = resume(&own).await;
            scene.say("kept").await;
            lost(&mut resume(&other).await).await;
            other.persist().unwrap();
            lost(&mut session).await;
            scene.losing(async {}).await;
            assert_eq!(lost(&mut session).await.len(), 1);
            let slot = history(&scene.owner, scene.stream).await.last().unwrap().position();
            let mut crashing = resume(&other).await;
            lost(&mut crashing).await;
            other.persist().unwrap();
            session.reconnect();
            let unsaved = async {
                let taken = scene.say("taken").await;
                match pages {
                    true => drop(history(&other, scene.stream).await),
                    false => drop(lost(&mut crashing).await),
                }
                // A third process's save does not speak for it.
                store.start(&like).await.persist().unwrap();
                taken
            };
            let taken = scene.losing(unsaved).await;
            // The jump that `taken` follows is lost too.
            assert!(lost(&mut session).await == [slot + 1] && taken > slot);
        });
    }
}

#[test]
fn a_session_tells_what_a_process_with_no_store_was_given() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let group = scene.member().await.group;
        let mut behind = resume(&group).await;
        lost(&mut behind).await;
        behind.reconnect();
        let run = async || lost(&mut resume(&group.client().restore(group.state())).await).await;
        let taken = scene.losing(async { (scene.say("taken").await, run().await).0 }).await;
        assert_eq!(lost(&mut behind).await, [taken]);
    });
}

#[test]
fn nothing_is_called_lost_for_certain_in_a_circle_that_was_left_just_before_the_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        let mut session = resume(&member.group).await;
        member.group.send_text(circle, "saved").await.unwrap();
        scene.owner.kick(circle, member.id).await.unwrap();
        lost(&mut session).await;
        scene.losing(async {}).await;
        loop {
            match session.next().await.unwrap().unwrap() {
                Event::Lost { stream, .. } if stream == circle => {
                    break assert!(!session.is_loss_certain(circle));
                }
                _ => {}
            }
        }
        assert_eq!(Vec::from_iter(member.group.lost().iter().map(|it| it.is_certain)), [false; 2]);
    });
}

#[test]
fn a_reader_whose_store_was_put_back_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let like = scene.member().await.group;
        let store = Memory::of(&like);
        let run = async || {
            let group = store.start(&like).await;
            let told = lost(&mut resume(&group).await).await;
            group.persist().unwrap();
            told
        };
        run().await;
        let older = store.read().unwrap().unwrap();
        let taken = scene.losing(async { (scene.say("taken").await, run().await).0 }).await;
        store.update(&mut |_| older.clone()).unwrap();
        assert_eq!(run().await, [taken]);
    });
}

#[test]
fn a_session_tells_what_an_earlier_run_was_given_in_a_circle_that_the_loss_brings_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        let mut crashing = resume(&member.group).await;
        lost(&mut crashing).await;
        let (saved, wide_end) = (member.group.state(), scene.chatter(9).await + 1);
        let restarted = async {
            let taken = scene.owner.send_text(circle, "taken").await.unwrap().position();
            lost(&mut crashing).await;
            scene.owner.kick(circle, member.id).await.unwrap();
            let mut session = resume(&member.group.client().restore(saved)).await;
            lost(&mut session).await;
            (taken, session)
        };
        let (taken, mut session) = scene.losing(restarted).await;
        assert_eq!(lost(&mut session).await, [wide_end, taken]);
    });
}

struct ReadOnly(GroupState);

impl Store for ReadOnly {
    fn read(&self) -> io::Result<Option<GroupState>> {
        Ok(Some(self.0.clone()))
    }

    fn update(&self, _: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

#[test]
fn a_session_reads_on_while_its_store_fails() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let like = scene.member().await.group;
        let group = like.client().restore_from(ReadOnly(like.state()), like.state());
        let mut session = resume(&group).await;
        let position = scene.say("shown").await;
        lost(&mut session).await;
        assert_eq!(session.cursor(scene.stream).unwrap().messages, position + 1);
    });
}
