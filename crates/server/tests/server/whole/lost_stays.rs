//! A reader is told of every lost commit that it was given, and is given every readable one that it
//! was not, whatever the loss did to its membership.

use std::collections::BTreeMap;

use guildhall_client::{Error, Event, Group, Session, Text, View};
use guildhall_protocol::{Content, MapName, Policy, StreamId, TailMode, Window, decode, encode};
use guildhall_server::Reopening;
use guildhall_testhost::Image;

use crate::harness::*;

/// An application that keeps what it is given, and drops what it is told to.
struct App {
    group: Group,
    view: View,
    /// Whether it keeps one session, or begins each reading from its saved state.
    stays_open: bool,
    session: Option<Session>,
    kept: BTreeMap<(StreamId, u64), String>,
}

impl App {
    async fn read(&mut self) -> Vec<String> {
        if !self.stays_open || self.session.is_none() {
            let state = decode(&encode(&self.group.state())).unwrap();
            self.group = self.group.client().restore(state);
            self.session = match self.group.resume(&self.view).await {
                Err(Error::NotMember) => None,
                session => Some(session.unwrap()),
            };
        }
        while let Some(session) = &mut self.session
            && let Ok(event) = tokio::time::timeout(seconds(30), session.next()).await
        {
            match event.unwrap() {
                Some(Event::Commits { commits, .. }) => {
                    for Text { stream, position, text, .. } in commits.iter().filter_map(Text::of) {
                        assert_eq!(self.kept.insert((stream, position), text), None, "given twice");
                    }
                }
                Some(Event::Lost { stream, positions }) => {
                    self.kept.retain(|(of, at), _| *of != stream || !positions.contains(at));
                }
                Some(_) => {}
                None => self.session = None,
            }
        }
        self.kept.values().cloned().collect()
    }
}

/// A group with a circle, and a member who is not in that yet.
struct Story {
    scene: Scene,
    circle: StreamId,
    member: User,
}

impl Story {
    async fn say(&self, text: &str) {
        self.scene.owner.send_text(self.circle, text).await.unwrap();
    }

    async fn enter(&self) {
        self.scene.owner.write(self.circle, Content::Offer { user: self.member.id }).await.unwrap();
        self.member.group.write(self.circle, Content::Accept).await.unwrap();
    }

    async fn kick(&self) {
        self.scene.owner.write(self.circle, Content::Kick { user: self.member.id }).await.unwrap();
    }

    async fn dismiss_kicks(&self) {
        let owner = &self.scene.owner;
        owner.snapshot().await.unwrap();
        owner.lost().iter().for_each(|it| owner.dismiss(it));
    }

    async fn back_up(&self) -> Vec<Image> {
        sleep(seconds(30)).await;
        let topic = Content::Set(guildhall_protocol::Setting::Topic("backed up".into()));
        self.scene.owner.write(self.scene.stream, topic).await.unwrap();
        self.scene.first.settle().await;
        vec![self.scene.first.back_up().remove(2); 3]
    }

    async fn restore(&self, backup: &[Image]) {
        self.scene.first.restore(backup).await;
        let outcomes = self.scene.first.server(1).reopen(true).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
    }
}

fn for_each_reader(policy: Policy, play: impl AsyncFn(&Story, App)) {
    for stays_open in [true, false] {
        for mode in [TailMode::Full, TailMode::Messages] {
            run(async {
                let scene = Scene::new(Policy::Full).await;
                let circle = scene.owner.create_circle("team", policy).await.unwrap();
                let member = scene.member().await;
                let (group, view) =
                    (member.group.clone(), View { tail: Some(mode), ..View::default() });
                let mut app = App { group, view, stays_open, session: None, kept: BTreeMap::new() };
                app.read().await;
                play(&Story { scene, circle, member }, app).await;
            });
        }
    }
}

#[test]
fn a_reader_whose_admission_is_lost_is_told_what_went_with_it() {
    for (policy, old) in [(Policy::SinceJoin, &[][..]), (Policy::Full, &["old"][..])] {
        for_each_reader(policy, async |story, mut app| {
            story.say("old").await;
            let backup = story.back_up().await;
            story.enter().await;
            story.say("lost").await;
            app.group.set_cursor(story.circle, Some(0));
            app.session = None;
            assert_eq!(app.read().await, [old, &["lost"]].concat());
            story.restore(&backup).await;
            assert_eq!(app.read().await, old);
            story.enter().await;
            story.say("new").await;
            assert_eq!(app.read().await, [old, &["new"]].concat());
        });
    }
}

#[test]
fn a_stay_that_was_over_before_the_copy_is_kept_and_one_after_it_is_not() {
    for_each_reader(Policy::SinceJoin, async |story, mut app| {
        let mut stay = async |text| {
            story.enter().await;
            story.say(text).await;
            app.read().await;
            story.kick().await;
            app.read().await
        };
        stay("kept").await;
        let backup = story.back_up().await;
        assert_eq!(stay("lost").await, ["kept", "lost"]);
        story.restore(&backup).await;
        assert_eq!(app.read().await, ["kept"]);
    });
}

#[test]
fn a_reader_whose_join_is_lost_is_told_before_it_is_turned_away() {
    for_each_reader(Policy::Full, async |story, app| {
        story.scene.say("old").await;
        let backup = story.back_up().await;
        let group = story.scene.member().await.group;
        group.clear_cursors();
        let mut app = App { group, session: None, ..app };
        story.scene.say("lost").await;
        assert_eq!(app.read().await, ["old", "lost"]);
        story.restore(&backup).await;
        assert_eq!(app.read().await, ["old"]);
        assert_eq!(app.group.resume(&app.view).await.err(), Some(Error::NotMember));
    });
}

#[test]
fn what_a_lost_return_passed_over_is_given() {
    for_each_reader(Policy::SinceJoin, async |story, mut app| {
        story.enter().await;
        story.say("read").await;
        app.read().await;
        app.session = None;
        story.say("unread").await;
        let backup = story.back_up().await;
        for _ in 0..2 {
            story.kick().await;
            story.enter().await;
            story.say("lost").await;
            app.read().await;
        }
        story.restore(&backup).await;
        story.dismiss_kicks().await;
        story.say("new").await;
        for _ in 0..2 {
            assert_eq!(app.read().await, ["read", "unread", "new"]);
        }
    });
}

#[test]
fn a_reader_who_skipped_a_join_keeps_what_survives_of_a_lost_return() {
    for_each_reader(Policy::SinceJoin, async |story, mut app| {
        story.enter().await;
        story.say("read").await;
        story.scene.admit(story.circle, &story.scene.member().await).await;
        let open = Content::Set(guildhall_protocol::Setting::History(Policy::Full));
        story.scene.owner.write(story.circle, open).await.unwrap();
        story.say("kept").await;
        assert_eq!(app.read().await, ["read", "kept"]);
        let backup = story.back_up().await;
        story.kick().await;
        story.enter().await;
        app.read().await;
        story.restore(&backup).await;
        story.dismiss_kicks().await;
        story.say("new").await;
        assert_eq!(app.read().await, ["read", "kept", "new"]);
    });
}

#[test]
fn a_stay_that_was_never_read_is_given_once_its_end_is_lost() {
    for_each_reader(Policy::SinceJoin, async |story, mut app| {
        app.session = None;
        story.enter().await;
        story.say("unread").await;
        let backup = story.back_up().await;
        story.kick().await;
        story.enter().await;
        assert!(app.read().await.is_empty());
        story.restore(&backup).await;
        assert_eq!(app.read().await, ["unread"]);
    });
}

#[test]
fn a_circle_that_is_made_again_has_lost_all_that_it_had() {
    for_each_reader(Policy::Full, async |story, mut app| {
        let (backup, group) = (story.back_up().await, &story.member.group);
        let circle = group.create_circle("late", Policy::Full).await.unwrap();
        group.send_text(circle, "lost").await.unwrap();
        assert_eq!(app.read().await, ["lost"]);
        app.session = None;
        story.restore(&backup).await;
        group.snapshot().await.unwrap();
        group.repeat(&group.lost()[0]).await.unwrap().unwrap();
        group.send_text(circle, "new").await.unwrap();
        assert_eq!(app.read().await, ["new"]);
    });
}

#[test]
fn a_listing_that_is_the_first_to_meet_a_loss_accuses_nobody() {
    for_each_reader(Policy::Full, async |story, _| {
        let backup = story.back_up().await;
        story.scene.chatter(5).await;
        story.restore(&backup).await;
        let mut pages = story.scene.owner.list(story.scene.stream, MapName::Roster, 10);
        assert_eq!(pages.next().await.unwrap().unwrap().roots().members, 2);
    });
}

#[test]
fn heads_and_rows_have_the_positions_of_the_receipts() {
    for_each_reader(Policy::Full, async |story, _| {
        story.restore(&story.back_up().await).await;
        let (owner, stream, member) = (&story.scene.owner, story.scene.stream, &story.member);
        let position =
            member.group.write(stream, Content::SetName("rude".into())).await.unwrap().position();
        assert_eq!(owner.snapshot().await.unwrap().streams()[0].head().position, position);
        let row = owner.member(stream, member.id).await.unwrap().unwrap();
        assert_eq!(row.naming.unwrap().position, position);
        assert_eq!(
            owner.roster(stream).await.unwrap().members.get(&member.id).as_ref(),
            Some(&row)
        );
        assert_eq!(**member.group.snapshot().await.unwrap().streams()[0].member(), row);
    });
}

#[test]
fn a_roster_that_a_loss_interrupts_is_read_again() {
    for_each_reader(Policy::Full, async |story, _| {
        let (backup, scene) = (story.back_up().await, &story.scene);
        scene.member().await;
        scene.world.set_delay(ms(20), ms(0));
        let User { group, node, .. } = &story.member;
        let head = || group.state().heads().find(|it| it.stream == scene.stream);
        let (before, mut roster) = (head(), Box::pin(group.roster(scene.stream)));
        while head() == before {
            assert!(tokio::time::timeout(ms(1), &mut roster).await.is_err());
        }
        scene.world.isolate(node.address());
        story.restore(&backup).await;
        scene.world.heal();
        assert_eq!(roster.await.unwrap().members.len(), 2);
    });
}

#[test]
fn a_cursor_that_went_back_outside_a_session_is_told_what_its_line_of_restores_had() {
    for_each_reader(Policy::Full, async |story, mut app| {
        let witness = story.scene.home("home").await;
        story.scene.join(&story.scene.resident(&witness).await).await;
        let older = story.back_up().await;
        story.scene.say("only in the newer").await;
        let newer = story.back_up().await;
        story.restore(&older).await;
        story.scene.say("after the older").await;
        let new = story.back_up().await;
        story.restore(&newer).await;
        assert_eq!(app.read().await, ["only in the newer"]);
        story.restore(&new).await;
        app.group.snapshot().await.unwrap();
        assert_eq!(app.read().await, ["after the older"]);
    });
}

#[test]
fn what_two_restores_outside_a_session_set_back_is_told_before_it_comes_again() {
    for_each_reader(Policy::Full, async |story, mut app| {
        let witness = story.scene.home("home").await;
        story.scene.join(&story.scene.resident(&witness).await).await;
        let older = story.back_up().await;
        story.scene.say("only in the newer").await;
        let newer = story.back_up().await;
        assert_eq!(app.read().await, ["only in the newer"]);
        for backup in [older, newer] {
            story.restore(&backup).await;
            app.group.snapshot().await.unwrap();
        }
        assert_eq!(app.read().await, ["only in the newer"]);
    });
}

#[test]
fn what_a_later_copy_brings_back_below_a_marker_is_unread_until_it_is_read() {
    for_each_reader(Policy::Full, async |story, app| {
        let (scene, witness) = (&story.scene, story.scene.home("home").await);
        scene.join(&scene.resident(&witness).await).await;
        let older = story.back_up().await;
        let first = scene.say("brought back").await;
        scene.say("brought back too").await;
        let newer = story.back_up().await;
        story.restore(&older).await;
        let inbox = app.group.client().inbox(std::slice::from_ref(&app.group));
        let count_after = async |start| {
            let page =
                app.group.read(scene.stream, Window::From { start, count: 1 }).await.unwrap().page;
            page.iter()
                .filter(|it| it.position() == start)
                .for_each(|it| inbox.mark_read(app.group.id(), it));
            let mut count = None;
            while let Ok(unread) = tokio::time::timeout(seconds(60), inbox.next()).await {
                count = unread.count;
            }
            count
        };
        let between = scene.say("between").await;
        assert_eq!(count_after(between).await, Some(0));
        story.restore(&newer).await;
        assert_eq!((count_after(between).await, count_after(first).await), (Some(2), Some(1)));
    });
}

#[test]
fn a_slow_process_does_not_set_back_a_cursor_that_has_followed_the_same_restore() {
    for_each_reader(Policy::Full, async |story, mut app| {
        let witness = story.scene.home("home").await;
        story.scene.join(&story.scene.resident(&witness).await).await;
        let older = story.back_up().await;
        story.scene.say("brought back").await;
        let newer = story.back_up().await;
        story.restore(&older).await;
        app.read().await;
        story.restore(&newer).await;
        let slow = app.group.client().restore(app.group.state());
        let base = slow.state();
        slow.snapshot().await.unwrap();
        assert_eq!(app.read().await, ["brought back"]);
        let mut merged = slow.state();
        merged.merge_since(&base, app.group.state());
        assert_eq!(merged.cursor(story.scene.stream), app.group.cursor(story.scene.stream));
    });
}
