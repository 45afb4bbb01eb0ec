//! An authority that signs a history which no fold would make.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_client::{Error, Options};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Content, Entry, Frame, Member, MerkleMap, Page, Policy, RootChange, SecretKey, Setting, Slot,
    Slots, Span, Statement, Tip, Verdict, Window, decode,
};

use crate::harness::*;

/// What a new device of `reader` reads, once the authority has put the group-wide stream's last two
/// slots through `change`. If that changes the roster, `roster` is the new one.
async fn read_changed(
    scene: &Scene,
    (reader, roster): (&SecretKey, Option<MerkleMap<Member>>),
    change: impl FnOnce(&mut [Slot; 2]),
) -> Result<Vec<Commit>, Error> {
    let (group, stream, key) = (scene.owner.id(), scene.stream, scene.tenure_key(&scene.first, 0));
    let roster = roster.unwrap_or(scene.owner.audit(stream, 1, |_| {}).await.unwrap().state.roster);
    let commits = history(&scene.owner, stream).await;
    let mut slots = Vec::from_iter(commits.iter().map(|commit| commit.slot().clone()));
    change(slots.last_chunk_mut().unwrap());
    let (hidden, shown) = slots.split_at(roster.get(&reader.public()).unwrap().floor as usize);
    let mut tip = Tip::start(group, stream, 0);
    hidden.iter().for_each(|slot| _ = tip.append(slot).unwrap());
    let span = Span { opening: tip.opening(), slots: Slots::from_iter(shown), closing: vec![] };
    let heads = Vec::from_iter(shown.iter().map(|slot| tip.append(slot).unwrap().0.head()));
    let (head, membership) = (*heads.last().unwrap(), roster.prove(&reader.public()));
    let rewrite = move |frame: Bytes| {
        let Ok(Frame::Snapshot { statement, mut streams }) = decode(&frame[4..]) else {
            return frame;
        };
        streams[0].page = Some(Page { span: span.clone(), purges: vec![] });
        (streams[0].head, streams[0].membership) = (None, membership.clone());
        let (heads, verdicts) = (vec![head], Vec::from_iter(Verdict::on_pages(&streams)));
        let statement = key.sign(Statement { heads, verdicts, ..statement.value });
        Frame::Snapshot { statement, streams }.to_bytes()
    };
    scene.first.alter(move |_, response| response.map(rewrite.clone()).boxed());
    let device = scene.device(reader, Options::default()).group;
    let read = device.read(stream, Window::From { start: 0, count: 4096 }).await;
    read.map(|read| read.page).inspect(|page| assert_eq!(page.len(), shown.len()))
}

#[test]
#[should_panic(expected = "K63: the reader took the history with the messages []")]
fn a_purge_that_a_stranger_signed_withholds_nothing() {
    run(async {
        let (scene, owner) = (Scene::new(Policy::Full).await, key_of("owner"));
        let (group, stream) = (scene.owner.id(), scene.stream);
        let (censored, purge) = (scene.say("unwelcome").await, scene.say("replaced").await);
        let read = read_changed(&scene, (&owner, None), |[message, last]| {
            let (time, ranges) = (last.time(), Vec::from_iter(Some(censored..purge)));
            let content = Content::Purge { ranges };
            let entry = Entry::sign(&key_of("stranger"), group, stream, [0; 16], time, content);
            *message = message.withheld(group, stream, purge).unwrap();
            *last = Slot::Full { time, entry, changes: vec![] };
        });
        match read.await {
            Ok(it) => panic!("K63: the reader took the history with the messages {:?}", texts(&it)),
            Err(error) => assert!(matches!(error, Error::Lied { .. }), "{error:?}"),
        }
    });
}

#[test]
#[should_panic(expected = r#"K63: the reader took the history with the messages ["once", "once"]"#)]
fn an_entry_that_stands_twice_in_a_page_is_a_lie() {
    run(async {
        let (scene, owner) = (Scene::new(Policy::Full).await, key_of("owner"));
        scene.say("once").await;
        scene.say("replaced").await;
        match read_changed(&scene, (&owner, None), |[message, last]| *last = message.clone()).await
        {
            Ok(it) => panic!("K63: the reader took the history with the messages {:?}", texts(&it)),
            Err(error) => assert!(matches!(error, Error::Lied { .. }), "{error:?}"),
        }
    });
}

#[test]
#[should_panic(expected = "K63: the reader took a floor above their join, and the messages []")]
fn a_floor_at_a_commit_that_is_not_the_members_join_is_a_lie() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let member = scene.member().await;
        scene.say("theirs to read").await;
        let topic = scene.owner.set(scene.stream, Setting::Topic("new".into())).await.unwrap();
        let mut roster = scene.owner.audit(scene.stream, 1, |_| {}).await.unwrap().state.roster;
        roster.update(&member.id, |row| {
            (row.joined, row.floor) = (topic.position(), topic.position())
        });
        let raised = RootChange::Roster { root: roster.root(), members: roster.len() };
        let read = read_changed(&scene, (&member.key, Some(roster)), |[_, last]| {
            let Slot::Full { changes, .. } = last else { unreachable!() };
            changes.push(raised);
        });
        match read.await {
            Ok(it) => panic!(
                "K63: the reader took a floor above their join, and the messages {:?}",
                texts(&it)
            ),
            Err(error) => assert!(matches!(error, Error::Lied { .. }), "{error:?}"),
        }
    });
}
