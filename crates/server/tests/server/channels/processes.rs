//! Processes that share a store keep each other's follows and places, through jumps and losses.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_client::{Event, Group, Text, View};
use guildhall_protocol::{Policy, StreamId, Tag, hash};

use crate::harness::*;
use crate::saved::repeats::{Memory, repeat_all};

/// Keeps what it is given, and drops what it is told to.
#[derive(Default)]
struct App(BTreeMap<(StreamId, u64), String>);

impl App {
    async fn read(&mut self, group: &Group) {
        let view = View { first_screen: 1000, tail: None, ..View::default() };
        let mut session = group.resume(&view).await.unwrap();
        while let Some(event) = session.next().await.unwrap() {
            match event {
                Event::Lost { stream, positions } => {
                    self.0.retain(|at, _| at.0 != stream || !positions.contains(&at.1));
                }
                Event::Commits { commits, .. } => {
                    let texts = commits.iter().filter_map(Text::of);
                    self.0.extend(texts.map(|it| ((it.stream, it.position), it.text)));
                }
                _ => {}
            }
        }
        group.persist().unwrap();
    }

    fn texts(&self, stream: StreamId) -> Vec<String> {
        self.0.iter().filter(|it| it.0.0 == stream).map(|it| it.1.clone()).collect()
    }
}

#[test]
fn a_reader_that_goes_on_undoes_no_other_processs_unfollow() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, like) = (scene.channel(Policy::Full).await, scene.member().await.group);
        let (store, mut app) = (Memory::of(&like), App::default());
        let reader = store.start(&like).await;
        reader.follow(channel).unwrap();
        app.read(&reader).await;
        let other = store.start(&like).await;
        other.unfollow(channel);
        other.persist().unwrap();
        scene.post(channel, "one more").await;
        app.read(&reader).await;
        let next = store.start(&like).await;
        assert_eq!((next.followed(), next.cursor(channel)), (vec![], None));
    });
}

#[test]
fn a_channel_that_is_unfollowed_and_followed_at_once_keeps_its_place() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, user) = (scene.channel(Policy::Full).await, scene.user());
        let mut session = scene.join_following(&user, &[channel]).await;
        session.unfollow(channel);
        session.follow(channel, None, 50).unwrap();
        let position = scene.post(channel, "read").await;
        reach(&mut session, channel, position).await;
        let next = user.group.client().restore(user.group.state());
        assert_eq!(next.followed(), [channel]);
        assert_eq!(next.cursor(channel).map(|it| it.messages), Some(position + 1));
    });
}

#[test]
fn a_first_sessions_place_is_stored_before_it_is_returned() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let like = scene.member().await.group;
        like.clear_cursors();
        let (store, view) = (Memory::of(&like), View { first_screen: 0, ..View::default() });
        drop(store.start(&like).await.resume(&view).await.unwrap());
        scene.say("!command").await;
        let mut texts = store.start(&like).await.resume(&view).await.unwrap().texts();
        let text = timeout(seconds(5), texts.next()).await.expect("the command is missed");
        assert_eq!(text.unwrap().unwrap().text, "!command");
    });
}

#[test]
fn a_channel_that_is_lost_and_made_again_stays_followed_and_is_read_at_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let group = scene.member().await.group;
        let mut session = group.resume(&View::default()).await.unwrap();
        let made = async {
            let channel = scene.channel(Policy::Full).await;
            session.follow(channel, None, 50).unwrap();
            reach(&mut session, channel, scene.post(channel, "lost").await).await;
            channel
        };
        let channel = scene.losing(made).await;
        while timeout(seconds(5), session.next()).await.is_ok() {}
        assert_eq!(group.client().restore(group.state()).followed(), [channel]);
        // Those are of the outage.
        group.take_incidents();
        repeat_all(&scene.owner).await.unwrap();
        let position = scene.post(channel, "again").await;
        timeout(seconds(2), reach(&mut session, channel, position)).await.expect("it is deaf");
        read_for(&mut session, seconds(300)).await;
        let incidents = group.take_incidents();
        assert!(incidents.is_empty(), "{incidents:?}");
    });
}

#[test]
fn two_processes_miss_nothing_in_a_mix_of_follows_jumps_and_losses() {
    for seed in 0..24u64 {
        run(async move {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let like = scene.member().await.group;
            let channels =
                [scene.channel(Policy::Full).await, scene.channel(Policy::SinceJoin).await];
            let (store, mut app, mut followed) =
                (Memory::of(&like), App::default(), BTreeSet::new());
            let mut processes = [store.start(&like).await, store.start(&like).await];
            let mut backup = vec![scene.first.back_up().remove(2); 3];
            for step in 0..60u64 {
                let [act, at, which, ..] = hash(Tag::Salt, &(seed, step)).0.map(usize::from);
                let (group, channel) = (processes[at % 2].clone(), channels[which % 2]);
                match act % 13 {
                    0..3 => drop(scene.post(channel, &format!("text {step}")).await),
                    3..6 => app.read(&group).await,
                    6 => (group.follow(channel).unwrap(), followed.insert(channel)).0,
                    7 => (group.unfollow(channel), followed.remove(&channel)).0,
                    8 => drop(group.send_text(scene.stream, "own").await.unwrap()),
                    9 => processes[at % 2] = store.start(&like).await,
                    10 => {
                        scene.first.crash_all();
                        scene.first.start_all().await;
                    }
                    11 => {
                        scene.first.settle().await;
                        backup = vec![scene.first.back_up().remove(2); 3];
                    }
                    _ => {
                        scene.first.restore(&backup).await;
                        scene.first.server(1).reopen(true).await.unwrap();
                        scene.first.settle().await;
                        backup = vec![scene.first.back_up().remove(2); 3];
                    }
                }
                group.persist().unwrap();
                let stored = store.start(&like).await.followed();
                assert!(stored.iter().eq(&followed), "seed {seed}, step {step}");
            }
            let last = store.start(&like).await;
            channels.iter().for_each(|it| last.follow(*it).unwrap());
            app.read(&last).await;
            for stream in channels.into_iter().chain([scene.stream]) {
                let (saved, kept) = (texts(&history(&last, stream).await), app.texts(stream));
                assert!(
                    saved.iter().all(|it| kept.contains(it)),
                    "seed {seed}: {kept:?} of {saved:?}"
                );
            }
        });
    }
}
