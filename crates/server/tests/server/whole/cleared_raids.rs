//! A first screen passes over what moderators have purged.

use guildhall_client::View;
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;

/// A newcomer's first screen, after `count` messages that have been purged singly, or 1,000 at a time.
async fn screen_after_raid(count: usize, is_scattered: bool) -> Vec<String> {
    let scene = Scene::new(Policy::Full).await;
    let start = scene.say("before").await + 1;
    let end = scene.repeat(scene.stream, "raid", count).await + 1;
    let size = if is_scattered { 1 } else { 1000 };
    for start in (start..end).step_by(size as usize) {
        let ranges = Vec::from_iter(Some(start..end.min(start + size)));
        scene.owner.purge(scene.stream, ranges).await.unwrap();
    }
    let view = View { tail: Some(TailMode::Messages), ..View::default() };
    let mut session = scene.user().group.join(&scene.link, &view).await.unwrap();
    texts(&delivered(&read_for(&mut session, seconds(5)).await, scene.stream))
}

#[test]
fn a_first_screen_reads_on_past_a_large_cleared_raid() {
    for (count, is_scattered) in [(900, false), (12_000, false), (900, true)] {
        assert_eq!(run(screen_after_raid(count, is_scattered)), ["before"], "K798: {count}");
    }
}

/// A stated limit: each purge has to be checked, and a join waits for only so many.
#[test]
#[should_panic(expected = "K798: the first screen has no message")]
fn a_first_screen_reads_on_past_any_number_of_purges() {
    assert!(
        !run(screen_after_raid(2500, true)).is_empty(),
        "K798: the first screen has no message"
    );
}
