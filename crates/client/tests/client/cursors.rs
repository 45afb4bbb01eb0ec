//! Where a stream starts, and what sessions and merges do to the cursors that they share.

use std::time::Duration;

use guildhall_client::{Cursor, Event, Group, GroupState, View};
use guildhall_protocol::{Policy, StreamId, decode, encode};
use guildhall_testhost::{Node, run};
use tokio::time::sleep;

use crate::federation::*;

const NO_TAIL: View = View { first_screen: 50, streams: None, tail: None };

/// A circle that the user of `group` has entered.
async fn enter(world: &Federation, group: &Group, history: Policy) -> StreamId {
    let circle = world.owner.create_circle("Inner", history).await.unwrap();
    world.owner.add(circle, group.client().user()).await.unwrap();
    group.accept(circle).await.unwrap();
    circle
}

async fn unread(group: &Group) -> Vec<Event> {
    catch_up(&mut group.resume(&NO_TAIL).await.unwrap()).await
}

fn is_removal(event: &Event) -> bool {
    matches!(event, Event::StreamRemoved(_))
}

#[test]
fn each_of_two_sessions_delivers_everything_and_the_slower_sets_no_cursor_back() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (_user, mut quick) = world.member(false).await;
        let group = quick.group().clone();
        let mut slow = group.resume(&View::default()).await.unwrap();
        let mut posted = Vec::new();
        for _ in 0..5 {
            posted.push(world.post(1).await);
            sleep(Duration::from_secs(1)).await;
        }
        let last = posted[4];
        assert_eq!(positions(&reach(&mut quick, world.stream, last).await, world.stream), posted);
        let mut events = reach(&mut slow, world.stream, posted[0]).await;
        assert_eq!(group.cursor(world.stream), Some(Cursor::at(last + 1)));
        events.extend(reach(&mut slow, world.stream, last).await);
        assert_eq!(positions(&events, world.stream), posted);
    });
}

#[test]
fn a_session_whose_reopening_failed_does_not_end_before_it_has_caught_up() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let group = session.group().clone();
        let circle = enter(&world, &group, Policy::Full).await;
        unread(&group).await;
        world.post_sized(circle, 1000, 8).await;
        let last = world.post(1000).await;
        let mut session = group.resume(&NO_TAIL).await.unwrap();
        world.owner.kick(circle, user.client.user()).await.unwrap();
        // The circle's gap is refused, and the server has gone before that is looked at.
        let mut events = Vec::new();
        while let Some(event) = futures::FutureExt::now_or_never(session.next()) {
            events.extend(event.unwrap());
        }
        sleep(Duration::from_secs(1)).await;
        world.each_replica(&world.first, Node::kill);
        assert!(session.next().await.unwrap_err().is_passing());
        start(&world.world, "first", 3).await;
        events.extend(catch_up(&mut session).await);
        assert_eq!(positions(&events, world.stream).last(), Some(&last));
        assert!(session.next().await.unwrap().is_none());
    });
}

#[test]
fn a_return_to_the_whole_history_repeats_nothing_although_no_cursor_is_left() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(false).await;
        world.post(3).await;
        let kicked = world.owner.kick(world.stream, user.client.user()).await.unwrap().position();
        until(&mut session, is_removal).await;
        let group = user.client.restore(decode(&encode(&session.group().state())).unwrap());
        assert_eq!(group.cursor(world.stream), None);
        let last = world.post(3).await + 1;
        let events = catch_up(&mut group.join(&world.link, &NO_TAIL).await.unwrap()).await;
        assert_eq!(positions(&events, world.stream), span(kicked + 1..=last));
        group.clear_cursors();
        assert_eq!(positions(&unread(&group).await, world.stream), span(0..=last));
    });
}

#[test]
fn a_first_screen_skips_nothing_of_a_circle_that_was_entered_meanwhile() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let group = world.member(false).await.1.group().clone();
        let circle = enter(&world, &group, Policy::SinceJoin).await;
        let last = world.post_sized(circle, 80, 8).await;
        let view = View { streams: Some(vec![circle]), ..NO_TAIL };
        let events = catch_up(&mut group.resume(&view).await.unwrap()).await;
        assert_eq!(positions(&events, circle), span(last - 80..=last));
    });
}

/// What a process stores that began from `base`, and finds `stored` in its place.
fn merged(group: &Group, base: &GroupState, stored: GroupState) -> Group {
    let mut state = group.state();
    state.merge_since(base, stored);
    group.client().restore(state)
}

#[test]
fn a_merge_keeps_what_either_process_has_dropped_set_back_or_read() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let circle = enter(&world, session.group(), Policy::Full).await;
        world.post(5).await;
        unread(session.group()).await;
        let base = session.group().state();
        let [idle, changed, reader] = [(); 3].map(|()| user.client.restore(base.clone()));
        let last = world.post(5).await;
        unread(&reader).await;
        world.owner.kick(circle, user.client.user()).await.unwrap();
        assert!(unread(&changed).await.iter().any(is_removal));
        changed.set_cursor(world.stream, Some(1));

        let cursors = |group: Group| (group.cursor(world.stream), group.cursor(circle).is_some());
        for (ours, theirs) in [(&changed, &idle), (&idle, &changed), (&changed, &reader)] {
            assert_eq!(cursors(merged(ours, &base, theirs.state())), (Some(Cursor::at(1)), false));
        }
        let read = (Some(Cursor::at(last + 1)), true);
        assert_eq!(cursors(merged(&idle, &base, reader.state())), read);
    });
}
