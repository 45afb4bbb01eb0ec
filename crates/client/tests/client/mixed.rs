//! Joins, removals, returns, restarts and outages in a seeded mix. What was delivered is held to
//! the streams.

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_client::{Event, Group, GroupState, Session, View};
use guildhall_host::Random;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Policy, StreamId, Window, decode, encode};
use guildhall_testhost::{Node, SeededRandom, run};
use tokio::time::timeout;

use crate::federation::*;

const SEEDS: u64 = 12;
const STEPS: usize = 80;

/// An application that stores commits, and its state after each event.
struct App {
    group: Group,
    session: Option<Session>,
    stored: GroupState,
    commits: BTreeMap<StreamId, Vec<Commit>>,
    /// For each stream that it takes the user to be in, the index that must come next. That is
    /// open for one that has just been added.
    due: BTreeMap<StreamId, Option<u64>>,
}

impl App {
    /// Handles up to `count` events. Returns whether there were so many.
    async fn read(&mut self, count: u64) -> bool {
        for _ in 0..count {
            let Some(session) = &mut self.session else { return false };
            let base = self.group.state();
            match timeout(Duration::from_secs(5), session.next()).await {
                Ok(Ok(Some(event))) => self.take(event),
                Ok(Ok(None)) => {
                    assert_eq!(self.due, BTreeMap::new(), "the session ended");
                    self.session = None;
                }
                Ok(Err(error)) => assert!(error.is_passing(), "{error}"),
                Err(_) => return false,
            }
            let mut state = self.group.state();
            state.merge_since(&base, self.stored.clone());
            self.stored = decode(&encode(&state)).unwrap();
        }
        true
    }

    fn take(&mut self, event: Event) {
        let snapshot = self.session.as_ref().unwrap().snapshot();
        match event {
            Event::StreamAdded(stream) => assert_eq!(self.due.insert(stream, None), None),
            Event::StreamRemoved(stream) => drop(self.due.remove(&stream)),
            Event::Commits { stream, commits, .. } => {
                let (due, kept) =
                    (self.due.entry(stream).or_default(), self.commits.entry(stream).or_default());
                for commit in commits {
                    let position = commit.position();
                    assert!(kept.last().is_none_or(|last| last.position() < position), "a repeat");
                    match due.replace(commit.index().0 + 1) {
                        Some(due) => assert_eq!(commit.index().0, due),
                        None => {
                            assert!(position <= snapshot.stream(stream).unwrap().member().joined)
                        }
                    }
                    kept.push(commit);
                }
            }
            Event::CaughtUp => {
                let ends = snapshot.streams().iter().map(|it| (it.id(), Some(it.tip().size())));
                assert_eq!(self.due, ends.collect());
            }
            _ => {}
        }
    }
}

async fn mix(seed: u64) {
    let random: &dyn Random = &SeededRandom::new(seed);
    let policies = [Policy::Full, Policy::SinceJoin];
    let world = Federation::new(policies[seed as usize % 2]).await;
    let user = if seed % 4 < 2 { world.resident().await } else { world.homeless() };
    let (me, view) = (user.client.user(), View { first_screen: 10, ..View::default() });
    let mut streams = vec![world.stream];
    for policy in policies {
        streams.push(world.owner.create_circle("Inner", policy).await.unwrap());
    }
    let group = user.client.invited(&world.link);
    let session = Some(group.join(&world.link, &view).await.unwrap());
    let (stored, (commits, due)) = (group.state(), Default::default());
    let mut app = App { group, session, stored, commits, due };
    app.read(2).await;
    let elsewhere = user.client.invited(&world.link);
    let enter = async |group: &Group, stream: StreamId| {
        let link = world.owner.invite(&[stream], HOUR, None).await.unwrap();
        group.join(&link, &view).await.ok()
    };
    for _ in 0..STEPS {
        let stream = streams[random.below(3) as usize];
        match random.below(16) {
            0..4 => drop(world.post_sized(stream, 1 + random.below(15) as usize, 8).await),
            4 => drop(world.post_sized(stream, 200, 8).await),
            5 | 6 => drop(world.owner.kick(stream, me).await),
            7 | 8 => drop(enter(&elsewhere, stream).await),
            9 | 10 => {
                (app.session, app.group) = (None, user.client.restore(app.stored.clone()));
                app.session = match random.below(2) {
                    0 => enter(&app.group, stream).await,
                    _ => app.group.resume(&view).await.ok(),
                };
            }
            11 => {
                world.each_replica(&world.first, Node::kill);
                app.read(random.below(4)).await;
                start(&world.world, "first", 3).await;
            }
            _ => drop(app.read(1 + random.below(8)).await),
        }
    }
    for &stream in &streams {
        enter(&elsewhere, stream).await.unwrap();
    }
    while app.read(1).await {}
    app.session = Some(app.group.resume(&view).await.unwrap());
    while app.read(1).await {}
    for stream in streams {
        let all = world.owner.read(stream, Window::From { start: 0, count: 4096 }).await.unwrap();
        assert_eq!(app.due[&stream], Some(all.stream.tip().size()));
        let is_true = |commit: &Commit| {
            let own = &all.page[commit.index().0 as usize];
            (own.position(), own.id()) == (commit.position(), commit.id())
        };
        assert!(app.commits[&stream].iter().all(is_true));
    }
}

#[test]
fn each_position_comes_once_and_in_order_whatever_happens() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        run(mix(seed));
    }
}
