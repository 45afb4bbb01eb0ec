//! The entries that come with a purge, an expiry or a floor, from an honest authority.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use guildhall_client::{Options, View};
use guildhall_protocol::verify::{AuthorCheck, CheckAll};
use guildhall_protocol::{
    Claim, Content, Entry, Frame, InviteTerms, Operation, Policy, Role, Setting, StreamId,
    TailMode, Want, Window,
};

use crate::harness::*;

/// A moderator of the second owner, who has set a retention and the stricter policy. Nobody who joins
/// later may read any of that.
async fn governed(scene: &Scene, stream: StreamId) -> User {
    let (heir, moderator) = (scene.member().await, scene.member().await);
    if stream != scene.stream {
        scene.admit(stream, &heir).await;
        scene.admit(stream, &moderator).await;
    }
    scene.owner.pass_ownership(stream, heir.id).await.unwrap();
    heir.group.set_role(stream, moderator.id, Role::Moderator).await.unwrap();
    heir.group.write(stream, guildhall_protocol::Rule::Guarded(false).into()).await.unwrap();
    for setting in [Setting::History(Policy::SinceJoin), Setting::RetentionS(Some(600))] {
        moderator.group.set(stream, setting).await.unwrap();
    }
    heir.group.pass_ownership(stream, key_of("owner").public()).await.unwrap();
    moderator
}

async fn purge_one(scene: &Scene, stream: StreamId, moderator: &User) -> u64 {
    let spam = scene.owner.send_text(stream, "spam").await.unwrap().position();
    moderator.group.purge(stream, Vec::from_iter(Some(spam..spam + 1))).await.unwrap().position()
}

/// The warrants of `user`'s first screen, and the size of the whole answer.
async fn warrants(scene: &Scene, user: &User, stream: StreamId) -> (Vec<Entry>, usize) {
    let (wire, want) = (scene.wire(None), Want { stream, known: None, window: Window::newest(50) });
    let frame = wire.call((&scene.first, 0), &wire.ask(&user.key, Operation::Read(want))).await;
    let bytes = frame.to_bytes().len();
    let Frame::Snapshot { mut streams, .. } = frame else { panic!("{frame:?}") };
    (streams.remove(0).warrants, bytes)
}

#[derive(Default)]
struct Counted(AtomicUsize);

impl AuthorCheck for Counted {
    fn check(&self, claims: &[Claim]) -> bool {
        self.0.fetch_add(claims.len(), Ordering::Relaxed);
        CheckAll.check(claims)
    }
}

#[test]
fn an_ordinary_join_brings_no_warrant_and_checks_only_its_screens_authors() {
    for policy in [Policy::SinceJoin, Policy::Full] {
        run(async {
            let (scene, counted) = (Scene::new(policy).await, Arc::new(Counted::default()));
            scene.chatter(60).await;
            let options = Options { authors: counted.clone(), ..Options::default() };
            let member = scene.device(&key_of("joiner"), options);
            let mut session = member.group.join(&scene.link, &View::default()).await.unwrap();
            let screen = delivered(&catch_up(&mut session).await, scene.stream).len();
            assert_eq!(counted.0.load(Ordering::Relaxed), screen);
            for stream in [scene.stream, scene.circle(&[&member]).await] {
                let (entries, bytes) = warrants(&scene, &member, stream).await;
                println!("{policy:?}: {screen} authors, {bytes} bytes");
                assert_eq!(entries, []);
            }
        });
    }
}

#[test]
fn a_warrant_is_the_keys_and_roles_that_its_page_rests_on_and_no_more() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, id) = (governed(&scene, scene.stream).await, scene.stream);
        let member = scene.member().await;
        let contents = async || {
            let (entries, bytes) = warrants(&scene, &member, id).await;
            println!("warrants: {} of {bytes} bytes", guildhall_protocol::encode(&entries).len());
            Vec::from_iter(entries.into_iter().map(|entry| entry.content))
        };
        let of_floor = contents().await;
        let [Content::PassOwnership { .. }, promotion, policy] = &of_floor[..] else {
            panic!("{of_floor:?}");
        };
        assert_eq!(*promotion, Content::SetRole { user: moderator.id, role: Role::Moderator });
        assert_eq!(*policy, Content::Set(Setting::History(Policy::SinceJoin)));
        purge_one(&scene, id, &moderator).await;
        assert_eq!(contents().await, of_floor);
    });
}

#[test]
fn warrants_come_in_every_way_of_reading_and_outlast_restarts_and_a_handoff() {
    for is_circle in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let id = match is_circle {
                true => scene.owner.create_circle("circle", Policy::Full).await.unwrap(),
                false => scene.stream,
            };
            let (moderator, home) = (governed(&scene, id).await, scene.home("home").await);
            let mut readers = Vec::new();
            for tail in [TailMode::Full, TailMode::Messages] {
                for user in [scene.user(), scene.resident(&home).await] {
                    scene.join(&user).await;
                    if is_circle {
                        scene.admit(id, &user).await;
                    }
                    let view = View { tail: Some(tail), ..View::default() };
                    let mut session = user.group.resume(&view).await.unwrap();
                    catch_up(&mut session).await;
                    readers.push((user, session));
                }
            }
            let mut second = None;
            for step in ["live", "expired", "restarted", "refilled", "handed off"] {
                match step {
                    "expired" => sleep(seconds(700)).await,
                    "restarted" => {
                        sleep(seconds(40)).await;
                        scene.first.crash_all();
                        scene.first.start_all().await;
                    }
                    "refilled" => {
                        scene.first.crash(2);
                        scene.first.node(2).disk().wipe();
                        scene.first.start(2).await;
                        scene.first.settle().await;
                        scene.first.crash(0);
                    }
                    "handed off" => second = Some(scene.hand_off("second").await),
                    _ => {}
                }
                // Whole blocks, which a home keeps, with a purge that withholds nothing in its own.
                scene.repeat(id, "kept", 70).await;
                let first = scene.repeat(id, "kept", 70).await - 130;
                moderator.group.purge(id, Vec::from_iter(Some(first..first + 1))).await.unwrap();
                scene.repeat(id, "kept", 140).await;
                let last = purge_one(&scene, id, &moderator).await;
                for (user, session) in &mut readers {
                    reach(session, id, last).await;
                    for _ in 0..2 {
                        assert_eq!(history(&user.group, id).await.last().unwrap().position(), last);
                    }
                    let device = scene.device(&user.key, Options::default()).group;
                    second.iter().for_each(|site| device.add_hint(site.hint()));
                    device.resume(&View::default()).await.unwrap();
                    let lies = user.group.take_incidents().into_iter().map(|it| format!("{it:?}"));
                    assert_eq!(lies.filter(|it| it.contains("Lie")).count(), 0, "{step}");
                }
            }
        });
    }
}

#[test]
fn a_purge_that_arrives_with_its_author_s_step_down_is_a_moderator_s() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let heir = scene.member().await;
        let circle = scene.circle(&[&heir]).await;
        let spam = heir.group.send_text(circle, "spam").await.unwrap().position();
        let (passed, purged) = tokio::join!(
            scene.owner.pass_ownership(circle, heir.id),
            scene.owner.purge(circle, Vec::from_iter(Some(spam..spam + 1)))
        );
        assert_eq!(passed.unwrap().position() + 1, purged.unwrap().position());
    });
}

/// Each heir came by a link or an offer, and each owner goes in another way. All that lies in old blocks.
#[test]
fn an_heirs_warrant_shows_why_they_own_the_circle_after_restarts_and_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, moderator) = (scene.home("home").await, scene.member().await);
        scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
        let mut owner = scene.member().await;
        let id = owner.group.create_circle("circle", Policy::SinceJoin).await.unwrap();
        let mut sites = Vec::new();
        for step in ["is banned", "leaves the circle", "leaves the group", "is kicked"] {
            let heir = scene.member().await;
            let readers = [scene.member().await, scene.resident(&home).await];
            scene.join(&readers[1]).await;
            let door = key_of(step);
            let terms = InviteTerms { expires: u32::MAX, uses: None };
            let join = Content::join(scene.owner.id(), id, &door, heir.id, <_>::default());
            let (invite, entrance) = match step.starts_with("is") {
                true => (Content::Invite { key: door.public(), terms }, join),
                false => (Content::Offer { user: heir.id }, Content::Accept),
            };
            owner.group.write(id, invite).await.unwrap();
            heir.group.write(id, entrance).await.unwrap();
            let (by, stream, going) = match step {
                "is banned" => (&moderator, scene.stream, Content::Ban { user: owner.id }),
                "is kicked" => (&moderator, scene.stream, Content::Kick { user: owner.id }),
                "leaves the circle" => (&owner, id, Content::Leave),
                _ => (&owner, scene.stream, Content::Leave),
            };
            by.group.write(stream, going).await.unwrap();
            scene.chatter(70).await;
            for _ in 0..70 {
                heir.group.send_text(id, "kept").await.unwrap();
            }
            match step {
                "is banned" => {
                    sleep(seconds(40)).await;
                    scene.first.crash_all();
                    scene.first.start_all().await;
                }
                "is kicked" => sites.push(scene.hand_off("second").await),
                _ => {}
            }
            for user in &readers {
                heir.group.write(id, Content::Offer { user: user.id }).await.unwrap();
                user.group.write(id, Content::Accept).await.unwrap();
                let mut session = user.group.resume(&View::default()).await.unwrap();
                catch_up(&mut session).await;
                let spam = user.group.send_text(id, "spam").await.unwrap().position();
                let purge = heir.group.purge(id, Vec::from_iter(Some(spam..spam + 1))).await;
                let last = purge.unwrap().position();
                reach(&mut session, id, last).await;
                assert_eq!(history(&user.group, id).await.last().unwrap().position(), last);
                let lies = user.group.take_incidents().into_iter().map(|it| format!("{it:?}"));
                assert_eq!(lies.filter(|it| it.contains("Lie")).count(), 0, "{step}");
                if sites.is_empty() {
                    let (shown, bytes) = warrants(&scene, user, id).await;
                    println!("{step}: {} entries, {bytes} bytes", shown.len());
                    assert!(shown.iter().any(|it| it.removes() == Some(owner.id)), "{step}");
                }
                user.group.write(id, Content::Leave).await.unwrap();
            }
            owner = heir;
        }
    });
}
