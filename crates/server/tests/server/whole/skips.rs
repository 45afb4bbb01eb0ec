//! Readers of messages pay for those, and not for the joins between them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use guildhall_client::{Direction, Event, Options, Session, View};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Addressed, Class, Content, Entry, Operation, Policy, Profile, Setting, TailMode, Window,
};
use tokio::time::Instant;

use crate::harness::*;

/// So many strangers join.
pub async fn rush(scene: &Scene, joins: u64) {
    let (group, (stream, invite)) = (scene.owner.id(), &scene.link.invites[0]);
    let head = *scene.owner.read(*stream, Window::NONE).await.unwrap().stream.header();
    let join = |number: u64| {
        let key = key_of(&format!("stranger {}", head.position + number));
        let content = Content::join(group, *stream, invite, key.public(), Profile::default());
        let entry = Entry::sign(&key, group, *stream, [0; _], head.time + 200, content);
        Addressed { stream: *stream, entry }
    };
    for entries in Vec::from_iter((0..joins).map(join)).chunks(250) {
        let verdicts = scene.owner.submit(entries.to_vec()).await.unwrap();
        assert!(verdicts.results().iter().all(Result::is_ok));
    }
}

/// Messages that hold these numbers, each followed by up to `joins`.
async fn talk(scene: &Scene, numbers: std::ops::Range<u64>, joins: u64) -> Vec<String> {
    for number in numbers.clone() {
        scene.say(&format!("<{number}>")).await;
        rush(scene, number * number % joins).await;
    }
    numbers.map(|number| format!("<{number}>")).collect()
}

fn light(mode: TailMode) -> View {
    View { tail: Some(mode), ..View::default() }
}

async fn first_commits(scene: &Scene, session: &mut Session) -> Vec<Commit> {
    delivered(&catch_up(session).await, scene.stream)
}

fn reads(meter: &Meter) -> usize {
    meter.calls(|called| matches!(called.operation(), Some(Operation::Read(_)))).len()
}

#[test]
fn a_light_first_screen_is_the_newest_fifty_messages_and_takes_no_further_request() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        scene.say("below the floor").await;
        scene.owner.set(scene.stream, Setting::History(Policy::Full)).await.unwrap();
        let mut said = Vec::new();
        for numbers in [0..20, 20..60] {
            said.extend(talk(&scene, numbers, 31).await);
            for mode in [TailMode::Messages, TailMode::Heads] {
                let (meter, user) = (scene.first.meter(), scene.user());
                let mut session = user.group.join(&scene.link, &light(mode)).await.unwrap();
                let screen = texts(&first_commits(&scene, &mut session).await);
                assert_eq!(
                    (&screen[..], reads(&meter)),
                    (&said[said.len().saturating_sub(50)..], 0)
                );
                // What it skipped lies before the first reading, and is not owed.
                let mut full = user.group.resume(&View::default()).await.unwrap();
                assert_eq!(first_commits(&scene, &mut full).await, []);
            }
        }
    });
}

#[test]
fn a_first_screen_still_has_messages_after_many_purges_and_brings_only_its_own() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, view) = (scene.home("home").await, light(TailMode::Messages));
        rush(&scene, 600).await;
        let (mut said, mut sessions) = (Vec::new(), Vec::new());
        for round in 0..3 {
            let spam = scene.say("spam").await;
            said.extend(talk(&scene, 3 * round..3 * round + 3, 5).await);
            let mut purges = Vec::new();
            for _ in 0..200 {
                // As large as those that clear a raid.
                let ranges = (10..260).map(|it| 2 * it).chain([spam]).map(|it| it..it + 1);
                purges.push(
                    scene.owner.purge(scene.stream, ranges.collect()).await.unwrap().position(),
                );
            }
            for user in [scene.user(), scene.resident(&home).await, scene.resident(&home).await] {
                let (meters, began) = ([scene.first.meter(), home.meter()], Instant::now());
                let mut session = user.group.join(&scene.link, &view).await.unwrap();
                let screen = first_commits(&scene, &mut session).await;
                assert_eq!(texts(&screen), said);
                let brought = positions(&screen).into_iter().filter(|it| purges.contains(it));
                assert_eq!(Vec::from_iter(brought), purges[..1]);
                let bytes = meters.each_ref().map(|it| it.bytes_since(began, Called::is_open));
                assert!((1..30_000).contains(&bytes[0].max(bytes[1])), "{bytes:?} bytes");
                assert!(
                    meters.iter().all(|it| reads(it) == 0)
                        && user.group.take_incidents().is_empty()
                );
                sessions.push(session);
            }
        }
    });
}

#[test]
fn one_who_joins_again_gets_the_purges_of_what_they_read_before() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let spam = scene.say("spam").await;
        let (user, view) = (scene.user(), View { first_screen: 1, ..light(TailMode::Messages) });
        let mut session = user.group.join(&scene.link, &view).await.unwrap();
        scene.say("honest").await;
        user.group.leave(scene.stream).await.unwrap();
        while session.next().await.unwrap().is_some() {}
        let purge = scene.owner.retract(scene.stream, spam).await.unwrap().position();
        let mut session = user.group.join(&scene.link, &view).await.unwrap();
        assert!(positions(&first_commits(&scene, &mut session).await).contains(&purge));
    });
}

#[test]
fn a_first_screen_that_fits_no_page_is_completed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for _ in 0..6 {
            scene.repeat(scene.stream, &"x".repeat(50_000), 10).await;
            rush(&scene, 3).await;
        }
        let view = light(TailMode::Messages);
        let mut session = scene.user().group.join(&scene.link, &view).await.unwrap();
        assert_eq!(texts(&first_commits(&scene, &mut session).await).len(), 50);
    });
}

#[test]
fn a_return_brings_messages_and_purges_in_few_bytes_and_leaves_the_joins_to_a_full_session() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, view) = (scene.user(), light(TailMode::Messages));
        catch_up(&mut user.group.join(&scene.link, &view).await.unwrap()).await;
        let start = scene.say("spam").await;
        rush(&scene, 1000).await;
        scene.owner.set(scene.stream, Setting::Topic("new".into())).await.unwrap();
        let said = talk(&scene, 0..5, 300).await;
        let purge = scene.owner.retract(scene.stream, start).await.unwrap().position();
        rush(&scene, 1000).await;

        let (meter, began) = (scene.first.meter(), Instant::now());
        let mut got = first_commits(&scene, &mut user.group.resume(&view).await.unwrap()).await;
        assert_eq!((texts(&got), got.last().unwrap().position()), (said, purge));
        let bytes = meter.bytes_since(began, Called::is_open);
        assert!(reads(&meter) == 0 && (1..8000).contains(&bytes), "{bytes} bytes");

        let mut full = user.group.resume(&View::default()).await.unwrap();
        got.extend(first_commits(&scene, &mut full).await);
        got.sort_by_key(Commit::position);
        assert_eq!(positions(&got), span(start..=purge + 1000));
    });
}

#[test]
fn pages_of_messages_are_the_whole_history_less_what_can_be_skipped_also_from_the_disk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for (round, joins) in [(0, 700), (1, 64), (2, 1), (3, 0), (4, 127)] {
            talk(&scene, round * 9..round * 9 + 9, 97).await;
            rush(&scene, joins).await;
            scene.owner.set(scene.stream, Setting::Topic(round.to_string())).await.unwrap();
            rush(&scene, joins).await;
        }
        scene.owner.purge(scene.stream, vec![100..400, 900..1300]).await.unwrap();
        let second = scene.hand_off("second").await;
        rush(&scene, 300).await;
        sleep(seconds(30)).await;
        second.crash_all();
        second.start_all().await;
        let group = scene.device(&key_of("owner"), Options::default()).group;
        let mut all = history(&scene.owner, scene.stream).await;
        all.retain(|commit| !commit.is_skippable());
        for (range, count) in [(0..u64::MAX, 4096), (0..u64::MAX, 1), (65..1921, 7), (500..600, 3)]
        {
            let mut expected = all.clone();
            expected.retain(|commit| range.contains(&commit.position()));
            for direction in [Direction::Forwards, Direction::Backwards] {
                let pages = group.pages(scene.stream, range.clone(), direction, count);
                let (mut pages, mut got) = (pages.of_messages(), Vec::new());
                while let Some(page) = pages.next().await.unwrap() {
                    got.extend(page);
                }
                got.sort_by_key(Commit::position);
                let mut expected = expected.clone();
                if direction == Direction::Backwards {
                    expected.retain(|it| it.header().class != Class::Purge || got.contains(it));
                }
                assert!(got == expected, "{range:?} {count} {direction:?}");
            }
        }
    });
}

#[test]
fn one_announcement_under_60_000_joins_takes_one_page_and_reads_few_of_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.say("announcement").await;
        rush(&scene, 60_000).await;
        // A purge brings a checkpoint, so the history is then on the disk alone.
        let spam = scene.circle(&[]).await;
        let position = scene.repeat(spam, "spam", 1).await;
        scene.owner.retract(spam, position).await.unwrap();
        sleep(seconds(30)).await;
        scene.first.crash_all();
        scene.first.start_all().await;
        scene.owner.snapshot().await.unwrap();
        let bytes = Arc::new(AtomicU64::new(0));
        scene.first.each(|node| {
            let bytes = bytes.clone();
            node.disk().fail_reads(move |_, read| {
                bytes.fetch_add(read.end - read.start, Relaxed);
                false
            });
        });
        let read = scene.owner.read(scene.stream, Window::newest_messages(1)).await.unwrap();
        assert_eq!((texts(&read.page), read.page.len()), (vec!["announcement".into()], 2));
        // The joins take 16 MB.
        assert!((1..1 << 20).contains(&bytes.load(Relaxed)), "{bytes:?} bytes were read");
    });
}

#[test]
fn the_names_of_a_pages_authors_take_one_request_and_outlast_a_rush() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, id) = (scene.home("home").await, scene.stream);
        let (reader, author, gone) =
            (scene.resident(&home).await, scene.member().await, scene.member().await);
        scene.join(&reader).await;
        let edits = async || scene.owner.read(id, Window::NONE).await.unwrap().stream.tip().edits();
        let first = edits().await;
        gone.group.leave(id).await.unwrap();
        let second = edits().await;
        author.group.set_name("Wren").await.unwrap();
        let third = edits().await;
        talk(&scene, 0..9, 50).await;
        assert!(first < second && second < third && third == edits().await);

        let meter = home.meter();
        let rows = reader.group.members(id, &[author.id, gone.id, reader.id]).await.unwrap();
        assert_eq!((rows.len(), &rows[&author.id].profile.name[..]), (2, "Wren"));
        assert_eq!(meter.calls(|called| called.operation().is_some()).len(), 1);
    });
}

#[test]
fn a_home_fills_in_screens_and_gaps_of_messages_but_not_what_is_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, view) = (scene.home("home").await, light(TailMode::Messages));
        let away = [scene.resident(&home).await, scene.resident(&home).await];
        for user in &away {
            catch_up(&mut user.group.join(&scene.link, &view).await.unwrap()).await;
        }
        sleep(seconds(5)).await;
        let (mut said, mut sessions) = (talk(&scene, 0..140, 11).await, Vec::new());
        let meter = scene.first.meter();
        for round in 0..4 {
            let user = scene.resident(&home).await;
            let began = Instant::now();
            let mut session = user.group.join(&scene.link, &view).await.unwrap();
            let bytes = meter.bytes_since(began, |called| called.up().is_some());
            assert!(if round == 0 { bytes > 12_000 } else { bytes < 5000 }, "{round}: {bytes}");
            let screen = texts(&first_commits(&scene, &mut session).await);
            assert_eq!(screen, said[said.len() - 50 + round..]);
            assert!(session.is_via_home() && user.group.take_incidents().is_empty());
            sessions.push(session);
            let spam = scene.say("SPAM").await;
            said.extend(talk(&scene, 140 + round as u64..141 + round as u64, 11).await);
            sleep(ms(200)).await;
            scene.owner.retract(scene.stream, spam).await.unwrap();
            sleep(seconds(5)).await;
        }
        for user in &away {
            let mut session = user.group.resume(&view).await.unwrap();
            assert_eq!(texts(&first_commits(&scene, &mut session).await), said);
        }
        // The last came down the trunk, which is older than the meter.
        assert_eq!(["<3>", "<120>", "<141>"].map(|it| meter.times_sent(home.key(), it)), [1, 1, 0]);
    });
}

#[test]
fn a_first_screen_reads_on_past_a_cleared_raid() {
    for (kept, purged, shown) in [(5, 60, 5), (200, 120, 50), (200, 10, 40), (5, 900, 5)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let raid = scene.chatter(kept).await + 1..scene.chatter(purged).await + 1;
            scene.owner.purge(scene.stream, Vec::from([raid])).await.unwrap();
            let group = scene.member().await.group;
            group.clear_cursors();
            let view = View { tail: Some(TailMode::Messages), ..View::default() };
            let (mut session, mut count) = (group.resume(&view).await.unwrap(), 0);
            loop {
                match session.next().await.unwrap().unwrap() {
                    Event::Commits { commits, .. } => count += texts(&commits).len(),
                    Event::CaughtUp => break assert_eq!(count, shown),
                    _ => {}
                }
            }
        });
    }
}
