//! A stream crosses to a home once and whole, and only while a member there may read it.

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_client::{Session, View};
use guildhall_host::{Reply, Response, Route};
use guildhall_protocol::{Content, Frame, Policy, TailMode};
use guildhall_trunk::{Change, Down, End};

use crate::harness::*;

/// A member of `home` with no tail open.
async fn quiet_resident(scene: &Scene, home: &Site) -> User {
    let user = scene.resident(home).await;
    user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    user
}

async fn open_tail(scene: &Scene, user: &User, at: At<'_>) -> Reply {
    let mut wire = scene.wire(None);
    wire.via = Some(at.0.key());
    wire.begin(at, &wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)))).await
}

fn trunks_at(site: &Site) -> usize {
    site.statuses().iter().map(|status| status.open_trunks).sum()
}

#[test]
fn a_stream_crosses_once_to_a_home_of_three_and_the_death_of_any_replica_loses_nothing() {
    for victim in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, meter, mut sessions) =
                (scene.site("home").await, scene.first.meter(), Vec::new());
            while sessions.len() < 12 || home.statuses().iter().any(|it| it.open_tails == 0) {
                sessions.push(scene.join(&scene.resident(&home).await).await);
                sleep(ms(20)).await;
            }
            let first = scene.say("ONCE").await;
            join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, first))).await;
            assert_eq!((meter.times_sent(home.key(), "ONCE"), trunks_at(&scene.first)), (1, 1));

            let bereft = home.status(victim).open_tails;
            let talk = async {
                for turn in 0..40 {
                    scene.say("meanwhile").await;
                    sleep(ms(20)).await;
                    if turn == 10 {
                        home.crash(victim);
                    }
                }
            };
            let read = async |session: &mut Session| {
                let events = reach(session, scene.stream, first + 40).await;
                let positions = positions(&delivered(&events, scene.stream));
                assert_eq!(positions, span(first + 1..=first + 40));
                assert!(session.is_via_home());
                reconnects(&events)
            };
            let (reconnects, ()) = tokio::join!(join_all(sessions.iter_mut().map(read)), talk);
            assert_eq!(reconnects.iter().sum::<usize>(), bereft, "replica {victim}");

            sleep(seconds(11)).await;
            let last = scene.say("AGAIN").await;
            join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await;
            assert_eq!((meter.times_sent(home.key(), "AGAIN"), trunks_at(&scene.first)), (1, 1));
        });
    }
}

/// One user's snapshot takes `slow` to send, while another replica of their home follows the stream.
async fn a_late_tail_misses_nothing(replicas: [usize; 2], slow: Duration, hands_off: bool) {
    let scene = Scene::new(Policy::Full).await;
    let (home, second) = (scene.site("home").await, scene.site("second").await);
    let [early, late] = [quiet_resident(&scene, &home).await, quiet_resident(&scene, &home).await];
    let mut following = open_tail(&scene, &early, (&home, replicas[0])).await;
    drain(&mut following, ms(200)).await;
    home.alter(move |_, response| {
        let next = move |(mut response, is_sending): (Response, bool)| async move {
            if is_sending {
                sleep(slow).await;
            }
            let frame = response.next().await?;
            let is_snapshot = Frame::snapshot_heads(&frame).is_some();
            Some((frame, (response, is_snapshot)))
        };
        stream::unfold((response, false), next).boxed()
    });
    let mut tail = open_tail(&scene, &late, (&home, replicas[1])).await;
    drain(&mut tail, ms(200)).await;
    scene.say("MEANWHILE").await;
    sleep(ms(200)).await;
    if hands_off {
        scene.owner.hand_off(&second.hint()).await.unwrap();
    }
    sleep(slow).await;
    let (bytes, has_ended) = drain(&mut tail, ms(200)).await;
    assert_eq!((contains(&bytes, b"MEANWHILE"), has_ended), (true, false), "{replicas:?}");
}

const PAIRS: [[usize; 2]; 3] = [[0, 1], [1, 2], [2, 0]];

#[test]
fn a_tail_gets_what_the_replica_with_the_trunk_no_longer_holds() {
    PAIRS.into_iter().for_each(|pair| run(a_late_tail_misses_nothing(pair, seconds(12), false)));
}

#[test]
fn a_tail_gets_what_the_replica_with_the_trunk_holds_from_an_earlier_tenure() {
    PAIRS.into_iter().for_each(|pair| run(a_late_tail_misses_nothing(pair, seconds(2), true)));
}

#[test]
fn a_message_a_ban_and_its_purge_in_one_tick_reopen_no_tail() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, spammer) = (scene.site("home").await, scene.member().await);
        let mut sessions = vec![scene.join(&scene.user()).await];
        for _ in 0..6 {
            sessions.push(scene.join(&scene.resident(&home).await).await);
        }
        let before = scene.say("before").await;
        join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, before))).await;
        let (wire, owner, spam) = (scene.wire(None), key_of("owner"), before + 1..before + 2);
        let entries = [
            (&spammer.key, text("SPAM")),
            (&owner, Content::Ban { user: spammer.id }),
            (&owner, Content::Purge { ranges: vec![spam] }),
            (&owner, text("after")),
        ];
        let entries = entries.map(|(author, content)| wire.entry(author, scene.stream, content));
        wire.call((&scene.first, 0), &wire.submit(entries.into())).await;
        for session in &mut sessions {
            let events = reach(session, scene.stream, before + 4).await;
            let commits = delivered(&events, scene.stream);
            assert_eq!((reconnects(&events), texts(&commits)), (0, vec!["after".into()]));
            assert_eq!(positions(&commits), span(before + 1..=before + 4));
        }
    });
}

#[test]
fn a_home_cannot_follow_a_stream_past_its_last_readers_removal() {
    for (was_following, is_purged) in [(false, false), (true, false), (true, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, at) = (scene.home("home").await, (&scene.first, 0));
            let user = quiet_resident(&scene, &home).await;
            let circle = scene.circle(&[&user]).await;
            // Another reader keeps the recent batches in memory.
            let (wire, owner) = (scene.wire(Some(home.key())), key_of("owner"));
            let direct = scene.wire(None);
            let ask = direct.ask(&owner, open(Vec::new(), Some(TailMode::Full)));
            let _other = direct.begin(at, &ask).await;
            let start = scene.owner.send_text(circle, "ALLOWED").await.unwrap().position();
            let follow = |from| Change::Follow { stream: circle, from, is_light: false };
            let changes = [Change::AddReader(user.id), follow(start)];
            let mut trunk = wire.trunk(at, 1, changes).await;
            assert!(contains(&drain(&mut trunk, ms(200)).await.0, b"ALLOWED"));
            if !was_following {
                wire.change(at, 1, [Change::Unfollow(circle)]).await;
            }

            // A purge keeps the removal inside a batch, with what comes after it.
            let purge = Content::Purge { ranges: vec![1..2, start + 1..start + 2] };
            let contents = [text("oops"), Content::Kick { user: user.id }, text("SECRET")];
            let contents = contents.into_iter().chain(is_purged.then_some(purge));
            let entries = contents.map(|content| direct.entry(&owner, circle, content));
            direct.call(at, &direct.submit(entries.collect())).await;
            let mut bytes = drain(&mut trunk, ms(200)).await.0;
            for from in [start + 3, u64::MAX, start + 2, 0] {
                wire.change(at, 1, [follow(from)]).await;
                scene.owner.send_text(circle, "SECRET").await.unwrap();
                bytes.extend(drain(&mut trunk, ms(200)).await.0);
                let backfill = wire.backfill(circle, user.id, from);
                bytes.extend(wire.raw(at, Route::Trunk, backfill).await);
            }
            assert!(!contains(&bytes, b"SECRET"), "{was_following}, {is_purged}");
        });
    }
}

#[test]
fn a_trunk_that_is_read_only_after_its_group_was_erased_says_where_that_went() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (user, wire) = (quiet_resident(&scene, &home).await, scene.wire(Some(home.key())));
        let changes = [
            Change::AddReader(user.id),
            Change::Follow { stream: scene.stream, from: 0, is_light: false },
        ];
        let mut trunk = wire.trunk((&scene.first, 0), 1, changes).await;
        for _ in 0..50 {
            scene.say("more than the connection holds").await;
            sleep(ms(100)).await;
        }
        let _second = scene.hand_off("second").await;
        sleep(seconds(60)).await;
        let mut ends = Vec::new();
        while let Ok(Some(Ok(frame))) = timeout(seconds(1), trunk.next()).await {
            let Some(Down::Flush(sections)) = Down::from_prefixed(&frame) else { panic!() };
            ends.extend(sections.into_iter().filter_map(|section| section.end));
        }
        assert!(matches!(ends[..], [End::Moved(_)]), "{ends:?}");
    });
}

#[test]
fn a_user_who_is_idle_in_51_streams_costs_under_five_megabytes_a_day_and_a_trunk_far_less() {
    const WATCHED: Duration = seconds(15 * 60);
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = quiet_resident(&scene, &home).await;
        for _ in 0..50 {
            scene.circle(&[&user]).await;
        }
        let (at_home, at_authority) = (home.meter(), scene.first.meter());
        let mut session = user.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        sleep(seconds(1)).await;
        let began = Instant::now();
        assert!(timeout(WATCHED, session.next()).await.is_err());
        let daily = |bytes: usize| bytes as u64 * 86_400 / WATCHED.as_secs();
        let tail = daily(at_home.bytes_since(began, Called::is_open));
        let user = daily(at_home.bytes_since(began, |it| !it.is_poll()));
        let trunk = daily(at_authority.bytes_since(began, |it| it.request().is_none()));
        println!("bytes a day: tail {tail}, with spot checks {user}, trunk {trunk}");
        assert!(tail < 87_000 && (2_000_000..5_000_000).contains(&user) && trunk < 200_000);
    });
}
