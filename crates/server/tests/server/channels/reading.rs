//! Floors, tails, and what a join costs.

use guildhall_client::{Event, View};
use guildhall_protocol::limits::CHANNELS_MAX;
use guildhall_protocol::{ChannelChange, Policy, Refusal, TailMode};

use super::read_texts;
use crate::harness::*;

#[test]
fn a_floor_is_the_first_commit_after_the_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (open, closed) =
            (scene.channel(Policy::Full).await, scene.channel(Policy::SinceJoin).await);
        scene.post(open, "earlier").await;
        scene.repeat(closed, "BEFORE", 200).await;
        let bob = scene.member().await;
        assert_eq!(read_texts(&bob, open).await, ["earlier"]);
        assert_eq!(read_texts(&bob, closed).await, [""; 0]);
        scene.post(closed, "after").await;
        assert_eq!(read_texts(&bob, closed).await, ["after"]);

        bob.group.leave(scene.stream).await.unwrap();
        scene.post(closed, "BEFORE, again").await;
        scene.join_following(&bob, &[closed]).await;
        scene.post(closed, "back").await;
        assert_eq!(read_texts(&bob, closed).await, ["back"]);
        assert!(!bob.tap.has_seen("BEFORE"));
    });
}

#[test]
fn a_tail_has_the_followed_channels_and_ends_with_a_ban() {
    for has_home in [false, true] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (news, other) =
                (scene.channel(Policy::SinceJoin).await, scene.channel(Policy::Full).await);
            let home = scene.home("home").await;
            let user = async || if has_home { scene.resident(&home).await } else { scene.user() };
            let (bob, eve) = (user().await, user().await);
            let mut bobs = scene.join_following(&bob, &[news, other]).await;
            let mut eves = scene.join_following(&eve, &[news]).await;
            scene.post(other, "UNFOLLOWED").await;
            let last = scene.post(news, "seen").await;
            assert_eq!(texts(&delivered(&reach(&mut eves, news, last).await, news)), ["seen"]);

            let ban = guildhall_protocol::Content::Ban { user: eve.id };
            let ban = scene.owner.sign(scene.stream, ban).await.unwrap();
            let secret = scene.owner.sign(news, text("SECRET")).await.unwrap();
            scene.owner.submit(vec![ban, secret]).await.unwrap();
            while eves.next().await.unwrap().is_some() {}
            let got = delivered(&reach(&mut bobs, news, last + 1).await, news);
            assert_eq!(texts(&got), ["seen", "SECRET"]);
            assert!(!eve.tap.has_seen("SECRET") && !eve.tap.has_seen("UNFOLLOWED"));
            assert_eq!(bobs.is_via_home(), has_home);
        });
    }
}

#[test]
fn an_open_session_follows_and_unfollows_each_channel_in_its_own_mode() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (news, quiet) = (scene.channel(Policy::Full).await, scene.channel(Policy::Full).await);
        let bob = scene.resident(&scene.home("home").await).await;
        let mut session = scene.join(&bob).await;
        let old = scene.post(news, "old").await;
        session.follow(news, None, 10).unwrap();
        session.follow(quiet, Some(TailMode::Heads), 0).unwrap();
        assert_eq!(texts(&delivered(&reach(&mut session, news, old).await, news)), ["old"]);
        let last = scene.post(quiet, "ONLY COUNTED").await;
        reach(&mut session, quiet, last).await;

        session.unfollow(news);
        until(&mut session, |it| matches!(it, Event::StreamRemoved(id) if *id == news)).await;
        scene.post(news, "UNFOLLOWED").await;
        read_for(&mut session, seconds(10)).await;
        assert!(!bob.tap.has_seen("UNFOLLOWED") && !bob.tap.has_seen("ONLY COUNTED"));
        assert_eq!(bob.group.client().restore(bob.group.state()).followed(), [quiet]);
    });
}

#[test]
fn a_session_of_any_mode_tells_each_change_of_the_list_once() {
    for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (news, bob) = (scene.channel(Policy::Full).await, scene.member().await);
            let view = View { tail: Some(mode), ..View::default() };
            let mut session = bob.group.resume(&view).await.unwrap();
            let told = async |session: &mut _| {
                let events = read_for(session, seconds(10)).await;
                events.iter().filter(|it| matches!(it, Event::Channels)).count()
            };
            scene.post(scene.stream, "no change").await;
            assert_eq!(told(&mut session).await, 0);
            scene.owner.rename_channel(news, "olds").await.unwrap();
            assert_eq!(told(&mut session).await, 1);
            session.reconnect();
            assert_eq!(told(&mut session).await, 0);
            session.reconnect();
            scene.channel(Policy::Full).await;
            assert_eq!(told(&mut session).await, 1);
        });
    }
}

#[test]
fn an_inbox_counts_the_followed_channels_by_their_names() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, bob) = (scene.channel(Policy::SinceJoin).await, scene.user());
        let mut session = scene.join_following(&bob, &[]).await;
        let inbox = bob.group.client().inbox(std::slice::from_ref(&bob.group));
        session.follow(channel, None, 0).unwrap();
        catch_up(&mut session).await;
        scene.repeat(channel, "unread", 2).await;
        scene.owner.rename_channel(channel, "olds").await.unwrap();
        let told = async {
            loop {
                let unread = inbox.next().await;
                if (unread.stream, &*unread.name, unread.count) == (channel, "olds", Some(2)) {
                    break;
                }
            }
        };
        timeout(seconds(30), told).await.unwrap();
    });
}

#[test]
fn a_join_is_one_commit_and_as_many_bytes_with_a_thousand_channels_as_with_one() {
    let join = |count: usize| {
        run(async move {
            let scene = Scene::new(Policy::SinceJoin).await;
            let first = scene.channel(Policy::SinceJoin).await;
            // Both runs have as many group-wide commits, and so proofs of the same length.
            for index in 1..CHANNELS_MAX {
                let change = match index < count {
                    true => ChannelChange::Create { name: "more".into(), history: Policy::Full },
                    false => ChannelChange::Rename { channel: first, name: "more".into() },
                };
                scene.owner.write(scene.stream, change.into()).await.unwrap();
            }
            let bob = scene.user();
            bob.group.follow(first).unwrap();
            let view = View { tail: None, ..View::default() };
            let session = bob.group.join(&scene.link, &view).await.unwrap();
            let cost = (bob.tap.requests().len(), bob.tap.received_bytes());
            assert_eq!(session.snapshot().stream(first).unwrap().signed_head().position, 0);
            assert_eq!(bob.group.channels().await.unwrap().len(), count);
            (cost, scene.owner.create_channel("one more", Policy::Full).await.err())
        })
    };
    let [(few, has_room), (many, is_full)] = [1, CHANNELS_MAX].map(join);
    assert_eq!(few, many);
    assert_eq!([has_room, is_full], [None, Some(Refusal::TooLarge.into())]);
}

#[test]
fn retracting_all_in_the_group_covers_its_channels_and_no_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (bob, channel) = (scene.member().await, scene.channel(Policy::Full).await);
        let (archived, circle) = (scene.channel(Policy::Full).await, scene.circle(&[&bob]).await);
        for stream in [scene.stream, channel, archived, circle] {
            bob.group.send_text(stream, "mine").await.unwrap();
        }
        scene.owner.archive_channel(archived, true).await.unwrap();
        scene.post(channel, "hers").await;
        assert_eq!(bob.group.retract_all(scene.stream).await, Ok(3));
        assert_eq!(read_texts(&bob, channel).await, ["hers"]);
        assert_eq!(read_texts(&bob, archived).await, [""; 0]);
        assert_eq!(read_texts(&bob, circle).await, ["mine"]);
    });
}
