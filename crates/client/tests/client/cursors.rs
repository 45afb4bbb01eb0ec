//! Where a stream starts, and what sessions and merges do to the cursors that they share.

use std::time::Duration;

use guildhall_client::{Cursor, Event, Group, GroupState, Selection, StoredEvent, View};
use guildhall_protocol::{Policy, StreamId, TailMode, decode, encode};
use guildhall_testhost::{Node, run};
use tokio::time::sleep;

use crate::federation::*;

const NO_TAIL: View = View { first_screen: 50, streams: None, tail: None };

/// A circle that the user of `group` has entered.
async fn enter(world: &Federation, group: &Group, history: Policy) -> StreamId {
    let circle = world.owner.create_circle("Inner", history).await.unwrap();
    admit(world, group, circle).await;
    circle
}

async fn admit(world: &Federation, group: &Group, circle: StreamId) {
    world.owner.add(circle, group.client().user()).await.unwrap();
    group.accept(circle).await.unwrap();
}

async fn unread(group: &Group) -> Vec<Event> {
    catch_up(&mut group.resume(&NO_TAIL).await.unwrap()).await
}

fn is_removal(event: &Event) -> bool {
    matches!(event, Event::StreamRemoved(_))
}

/// The group after a restart.
fn restarted(group: &Group) -> Group {
    group.client().restore(decode(&encode(&group.state())).unwrap())
}

#[test]
fn a_state_that_is_saved_after_any_number_of_a_joins_events_skips_and_repeats_nothing() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        for count in 0..4 {
            let mut session = world.homeless().client.join(&world.link, &NO_TAIL).await.unwrap();
            let (joined, mut events) =
                (session.snapshot().streams()[0].member().joined, Vec::new());
            for _ in 0..count {
                events.extend(session.next().await.unwrap());
            }
            let (group, last) = (restarted(session.group()), world.post(60).await);
            events.extend(unread(&group).await);
            assert_eq!(positions(&events, world.stream), span(joined..=last));
        }
    });
}

#[test]
fn an_event_that_is_taken_counts_as_delivered_only_once_it_is_confirmed() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (_user, mut session) = world.member(false).await;
        let mut posted = Vec::new();
        for _ in 0..2 {
            posted.push(world.post(1).await);
            assert!(matches!(session.take().await, Ok(Some(Event::Commits { .. }))));
        }
        for confirmed in 0..=2 {
            let events = unread(&restarted(session.group())).await;
            assert_eq!(positions(&events, world.stream), posted[confirmed..]);
            session.confirm();
        }
    });
}

#[test]
fn a_selection_moves_no_other_cursor_and_none_back() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let group = world.member(false).await.1.group().clone();
        let circle = enter(&world, &group, Policy::SinceJoin).await;
        let (wide, last) = (world.post(1).await, world.post_sized(circle, 20, 8).await);
        let view = View { first_screen: 5, streams: Some(vec![world.stream, circle]), tail: None };
        let newest = Selection { only: Some(vec![circle]), skips_backlog: true, ..<_>::default() };
        let events = catch_up(&mut group.select(None, &view, newest.clone()).await.unwrap()).await;
        assert_eq!(positions(&events, circle), span(last - 4..=last));
        assert!(positions(&events, world.stream).is_empty());
        drop(group.select(None, &view, newest).await.unwrap());
        let events = unread(&restarted(&group)).await;
        assert_eq!([world.stream, circle].map(|it| positions(&events, it)), [vec![wide], vec![]]);
    });
}

#[test]
fn the_newest_screen_of_a_long_gap_comes_first_and_moves_no_cursor() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let group = world.member(false).await.1.group().clone();
        let last = world.post(3000).await;
        let selection = Selection { newest_first: Some(5), ..<_>::default() };
        let mut session = group.select(None, &NO_TAIL, selection.clone()).await.unwrap();
        let mut events = until(&mut session, |it| matches!(it, Event::Newest { .. })).await;
        let Some(Event::Newest { commits, .. }) = events.last() else { panic!() };
        assert!(commits.iter().map(|it| it.position()).eq(last - 4..=last));
        assert!(group.counts().received_bytes < 100_000);

        let stored = Vec::from_iter(events.iter().map(StoredEvent::from));
        let json = serde_json::to_string(&stored).unwrap();
        assert_eq!(serde_json::from_str::<Vec<StoredEvent>>(&json).unwrap(), stored);

        let mut session = restarted(&group).select(None, &NO_TAIL, selection).await.unwrap();
        events.extend(catch_up(&mut session).await);
        assert_eq!(positions(&events, world.stream), span(last - 2999..=last));
    });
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
        let first = session.group().cursor(world.stream).unwrap().commits;
        world.post(3).await;
        world.owner.kick(world.stream, user.client.user()).await.unwrap();
        let mut events = until(&mut session, is_removal).await;
        let group = user.client.restore(decode(&encode(&session.group().state())).unwrap());
        assert_eq!(group.cursor(world.stream), None);
        let last = world.post(3).await + 1;
        events.extend(catch_up(&mut group.join(&world.link, &NO_TAIL).await.unwrap()).await);
        assert_eq!(positions(&events, world.stream), span(first..=last));
        group.clear_cursors();
        assert_eq!(positions(&unread(&group).await, world.stream), span(0..=last));
    });
}

#[test]
fn what_a_light_session_skipped_before_a_removal_comes_after_a_return_from_the_new_floor_on() {
    for (mode, policy) in [TailMode::Messages, TailMode::Heads]
        .into_iter()
        .flat_map(|mode| [(mode, Policy::Full), (mode, Policy::SinceJoin)])
    {
        run(async move {
            let world = Federation::new(policy).await;
            let group = world.member(false).await.1.group().clone();
            let mut light = group.resume(&View { tail: Some(mode), ..NO_TAIL }).await.unwrap();
            let first = world.post(1).await;
            world.member(false).await;
            world.post(3).await;
            let kicked = world.owner.kick(world.stream, group.client().user()).await.unwrap();
            let events = until(&mut light, is_removal).await;
            let Event::Commits { notices, .. } = &events[events.len() - 2] else { panic!() };
            assert_eq!(notices.last().map(|it| it.position()), Some(kicked.position()));

            let group = restarted(&group);
            let later = catch_up(&mut group.join(&world.link, &NO_TAIL).await.unwrap()).await;
            let [mut early, later] = [events, later].map(|it| positions(&it, world.stream));
            if policy == Policy::SinceJoin {
                return assert_eq!(later, [kicked.position() + 1]);
            }
            early.extend(later);
            early.sort();
            assert_eq!(early, span(first..=kicked.position() + 1));
        });
    }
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

#[test]
fn a_return_skips_no_stay_that_was_not_delivered() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (mut group, me) = (session.group().clone(), user.client.user());
        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        let (view, mut seen) = (View { streams: Some(vec![circle]), ..NO_TAIL }, Vec::new());
        // The second time, the stay is longer than a screen.
        for count in [1, 60] {
            admit(&world, &group, circle).await;
            world.post_sized(circle, count, 8).await;
            let kicked = world.owner.kick(circle, me).await.unwrap().position();
            admit(&world, &group, circle).await;
            let events = catch_up(&mut group.resume(&view).await.unwrap()).await;
            seen.extend(positions(&events, circle));
            assert_eq!(seen, span(0..=kicked + 2));
            world.owner.kick(circle, me).await.unwrap();
            assert!(unread(&group).await.iter().any(is_removal));
            group = user.client.restore(decode(&encode(&group.state())).unwrap());
        }
    });
}

#[test]
fn stays_that_no_session_saw_are_delivered_from_the_first() {
    for (is_open, policy) in
        [(false, Policy::Full), (true, Policy::Full), (false, Policy::SinceJoin)]
    {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let (user, mut session) = world.member(false).await;
            let (group, me) = (session.group().clone(), user.client.user());
            let circle = world.owner.create_circle("Inner", policy).await.unwrap();
            let mut first = world.post_sized(circle, 100, 8).await + 2;
            for stay in 0..2 {
                admit(&world, &group, circle).await;
                if (stay, policy) == (0, Policy::SinceJoin) {
                    let full = guildhall_protocol::Setting::History(Policy::Full);
                    first = world.owner.set(circle, full).await.unwrap().position();
                }
                world.post_sized(circle, 60, 8).await;
                world.owner.kick(circle, me).await.unwrap();
            }
            let last = world.post_sized(circle, 300, 8).await + 2;
            admit(&world, &group, circle).await;
            if !is_open {
                let group = user.client.restore(decode(&encode(&group.state())).unwrap());
                session = group.resume(&NO_TAIL).await.unwrap();
            }
            assert_eq!(positions(&catch_up(&mut session).await, circle), span(first..=last));
        });
    }
}

#[test]
fn entering_a_circle_reads_none_of_its_past() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, mut session) = world.member(false).await;
        let group = session.group().clone();
        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        let last = world.post_sized(circle, 1000, 1000).await;
        let _ = tokio::time::timeout(HOUR / 20, session.next()).await;
        let before = group.counts().received_bytes;
        admit(&world, &group, circle).await;
        assert_eq!(positions(&catch_up(&mut session).await, circle), [last + 2]);
        assert!(group.counts().received_bytes - before < 100_000);
    });
}

#[test]
fn a_ban_before_the_first_entry_is_no_stay() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(false).await;
        let (group, me) = (session.group().clone(), user.client.user());
        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        world.post_sized(circle, 1000, 1000).await;
        let _ = tokio::time::timeout(HOUR / 20, session.next()).await;
        world.owner.ban(circle, me).await.unwrap();
        let last = world.owner.unban(circle, me).await.unwrap().position();
        let before = group.counts().received_bytes;
        admit(&world, &group, circle).await;
        assert_eq!(positions(&catch_up(&mut session).await, circle), [last + 2]);
        let bytes = group.counts().received_bytes - before;
        assert!(bytes < 100_000, "read {bytes} bytes");
    });
}

#[test]
fn a_session_that_reads_on_after_a_return_restores_the_cursor_that_another_dropped() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut quick) = world.member(false).await;
        let group = quick.group().clone();
        let mut slow = group.resume(&View::default()).await.unwrap();
        catch_up(&mut slow).await;
        world.owner.kick(world.stream, user.client.user()).await.unwrap();
        until(&mut quick, is_removal).await;
        user.client.join(&world.link, &NO_TAIL).await.unwrap();
        slow.reconnect();
        let last = world.post(5).await;
        reach(&mut slow, world.stream, last).await;
        assert_eq!(group.cursor(world.stream), Some(Cursor::at(last + 1)));
    });
}

#[test]
fn an_open_session_does_not_undo_the_clearing_of_cursors() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, mut session) = world.member(false).await;
        let (group, last) = (session.group().clone(), world.post(20).await);
        group.clear_cursors();
        let circle = enter(&world, &group, Policy::Full).await;
        until(&mut session, |it| matches!(it, Event::StreamAdded(id) if *id == circle)).await;
        let view = View { first_screen: 5, ..NO_TAIL };
        let events = catch_up(&mut group.resume(&view).await.unwrap()).await;
        assert_eq!(positions(&events, world.stream), span(last - 4..=last));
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

#[test]
fn a_merge_brings_back_no_cursor_from_before_a_removal() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(false).await;
        let base = session.group().state();
        let early = user.client.restore(base.clone());
        world.post(1).await;
        unread(&early).await;
        world.post(1).await;
        let kicked = world.owner.kick(world.stream, user.client.user()).await.unwrap().position();
        until(&mut session, is_removal).await;
        for (ours, theirs) in [(session.group(), &early), (&early, session.group())] {
            let group = merged(ours, &base, theirs.state());
            assert_eq!(group.cursor(world.stream), None);
            let events = catch_up(&mut group.join(&world.link, &NO_TAIL).await.unwrap()).await;
            assert_eq!(positions(&events, world.stream), [kicked + 1]);
        }
    });
}
