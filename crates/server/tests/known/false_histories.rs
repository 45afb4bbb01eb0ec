//! An authority that signs a history which no fold would make.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_client::{Error, Options};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Content, Entry, Frame, Page, Policy, Slot, Slots, Span, Statement, Tip, Verdict, Window, decode,
};

use crate::harness::*;

/// What a member who holds no head reads, once the authority has put the group-wide stream's last
/// two slots through `change`.
async fn read_changed(
    scene: &Scene,
    change: impl FnOnce(&mut [Slot; 2]),
) -> Result<Vec<Commit>, Error> {
    let (group, stream, key) = (scene.owner.id(), scene.stream, scene.tenure_key(&scene.first, 0));
    let commits = history(&scene.owner, stream).await;
    let mut slots = Vec::from_iter(commits.iter().map(|commit| commit.slot().clone()));
    change(slots.last_chunk_mut().unwrap());
    let mut tip = Tip::start(group, stream, 0);
    let span = Span { opening: tip.opening(), slots: Slots::from_iter(&slots), closing: vec![] };
    let heads = Vec::from_iter(slots.iter().map(|slot| tip.append(slot).unwrap().0.head()));
    let rewrite = move |frame: Bytes| {
        let Ok(Frame::Snapshot { statement, mut streams }) = decode(&frame[4..]) else {
            return frame;
        };
        (streams[0].head, streams[0].page) =
            (None, Some(Page { span: span.clone(), purges: vec![] }));
        let (heads, verdicts) =
            (heads[heads.len() - 1..].into(), Vec::from_iter(Verdict::on_pages(&streams)));
        let statement = key.sign(Statement { heads, verdicts, ..statement.value });
        Frame::Snapshot { statement, streams }.to_bytes()
    };
    scene.first.alter(move |_, response| response.map(rewrite.clone()).boxed());
    let reader = scene.device(&key_of("owner"), Options::default()).group;
    let read = reader.read(stream, Window::From { start: 0, count: 4096 }).await;
    read.map(|read| read.page).inspect(|page| assert_eq!(page.len(), slots.len()))
}

#[test]
#[should_panic(expected = "K63: the reader took the history with the messages []")]
fn a_purge_that_a_stranger_signed_withholds_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (group, stream) = (scene.owner.id(), scene.stream);
        let (censored, purge) = (scene.say("unwelcome").await, scene.say("replaced").await);
        let read = read_changed(&scene, |[message, last]| {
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
        let scene = Scene::new(Policy::Full).await;
        scene.say("once").await;
        scene.say("replaced").await;
        match read_changed(&scene, |[message, last]| *last = message.clone()).await {
            Ok(it) => panic!("K63: the reader took the history with the messages {:?}", texts(&it)),
            Err(error) => assert!(matches!(error, Error::Lied { .. }), "{error:?}"),
        }
    });
}
