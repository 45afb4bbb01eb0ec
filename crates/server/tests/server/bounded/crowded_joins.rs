//! Where snapshots or tails have no room, a join that is committed is answered all the same.

use futures::FutureExt;
use futures::future::join_all;
use guildhall_client::{Error, View};
use guildhall_host::Reply;
use guildhall_protocol::{
    Content, Frame, InviteLink, Open, Operation, Policy, Profile, Request, Setting, StreamId,
    TailMode, Verdict,
};

use crate::harness::*;

/// It has room for 8 MiB of snapshots.
async fn shrink(site: &Site) {
    *site.memory_bytes.lock() = [Some(64 << 20); 3];
    site.crash_all();
    site.start_all().await;
}

/// The group-wide stream's first screen grows to 900 kB.
async fn write_large_screen(scene: &Scene) {
    scene.repeat(scene.stream, &"x".repeat(30_000), 30).await;
}

/// Fills the group's room with snapshots that `user` does not read.
async fn crowd(wire: &Wire, at: At<'_>, user: &User) -> Vec<Reply> {
    let large = wire.ask(&user.key, open(vec![whole_screen(wire.group.stream())], None));
    let mut unread = Vec::new();
    for _ in 0..10 {
        unread.push(wire.begin(at, &large).await);
        sleep(ms(100)).await;
    }
    assert!(at.0.fired("snapshot_bytes") > 0);
    unread
}

/// `open`, after a join to the last stream of `link`.
fn join(wire: &Wire, user: &User, link: &InviteLink, open: Open) -> Request {
    let (stream, invite) = link.invites.last().unwrap();
    let home = wire.via.filter(|_| *stream == wire.group.stream());
    let profile = Profile { home, ..Profile::default() };
    let content = Content::join(wire.group, *stream, invite, user.id, profile);
    let joins = vec![wire.entry(&user.key, *stream, content)];
    wire.ask(&user.key, Operation::Open(Open { joins, ..open }))
}

fn with_screen(scene: &Scene) -> Open {
    Open { wants: vec![whole_screen(scene.stream)], ..Open::default() }
}

/// A new circle of the owner's, and a link to it.
async fn open_circle(scene: &Scene) -> (StreamId, InviteLink) {
    let circle = scene.circle(&[]).await;
    (circle, scene.owner.invite(&[circle], HOUR, None).await.unwrap())
}

async fn has_joined(scene: &Scene, stream: StreamId, user: &User) -> bool {
    let commits = history(&scene.owner, stream).await;
    commits.iter().any(|it| it.entry().is_some_and(|entry| entry.author == user.id))
}

fn is_snapshot(answer: &Frame) -> bool {
    matches!(answer, Frame::Snapshot { .. })
}

#[test]
fn a_joiner_whose_large_snapshot_has_no_room_is_told_that_they_are_in() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first).await;
        let (slow, member) = (scene.member().await, scene.member().await);
        for _ in 0..35 {
            let circle = member.group.create_circle("large", Policy::Full).await.unwrap();
            for key in 0..8 {
                let (name, value) = (key.to_string(), Some(vec![0; 1000].into()));
                member.group.set(circle, Setting::Key { name, value }).await.unwrap();
            }
        }
        write_large_screen(&scene).await;
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        let mut unread = crowd(&wire, at, &slow).await;
        for replica in 1..3 {
            unread.extend(crowd(&wire, (&scene.first, replica), &slow).await);
        }

        let (circle, link) = open_circle(&scene).await;
        let request = join(&wire, &member, &link, Open::default());
        let answer = wire.call(at, &request).await;
        assert!(!is_snapshot(&answer) && verdicts(&answer)[0] == Verdict::Joined);
        assert!(has_joined(&scene, circle, &member).await);

        let (circle, link) = open_circle(&scene).await;
        let failure = member.group.join(&link, &View::default()).await.err();
        assert!(matches!(failure, Some(Error::PartlyDone { .. })), "{failure:?}");
        assert!(has_joined(&scene, circle, &member).await);
        let (view, link) = (View::default(), open_circle(&scene).await.1);
        let make_room = sleep(seconds(3)).map(|()| drop(unread));
        tokio::join!(member.group.join(&link, &view), make_room).0.unwrap();
    });
}

#[test]
fn a_joiner_whose_own_snapshots_fill_the_room_gets_a_short_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first).await;
        let member = scene.member().await;
        write_large_screen(&scene).await;
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        let _unread = crowd(&wire, at, &member).await;
        let request = join(&wire, &member, &open_circle(&scene).await.1, with_screen(&scene));
        let answer = wire.call(at, &request).await;
        assert!(is_snapshot(&answer), "the join is half done");
        assert!(answer.to_bytes().len() < 128 << 10);
    });
}

#[test]
fn joins_that_fill_the_room_while_their_screens_are_read_from_disk_are_all_answered() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_large_screen(&scene).await;
        // The erasure brings a checkpoint, after which the screen is only on disk.
        scene.owner.retract(scene.stream, scene.chatter(600).await).await.unwrap();
        sleep(seconds(120)).await;
        shrink(&scene.first).await;
        scene.first.each(|node| node.set_disk_delay(ms(20), ms(20)));
        let (wire, at) = (scene.wire(None), (&scene.first, 0));
        scene.say("awake").await;
        let requests =
            [(); 20].map(|()| join(&wire, &scene.user(), &scene.link, with_screen(&scene)));
        let mut replies = join_all(requests.iter().map(|it| wire.begin(at, it))).await;
        sleep(seconds(2)).await;
        let mut bytes = 0;
        for reply in &mut replies {
            let (answer, _) = drain(reply, seconds(1)).await;
            assert!(answer.len() > 30_000, "a join is half done");
            bytes += answer.len();
        }
        assert!(bytes < 11 << 20, "{bytes}");
    });
}

/// A home of little memory, with so many users who have not joined, and the group's room full.
async fn crowded_home(scene: &Scene, users: usize) -> (Site, Wire, Vec<User>, Vec<Reply>) {
    let home = scene.home("home").await;
    shrink(&home).await;
    let (slow, mut wire) = (scene.resident(&home).await, scene.wire(None));
    scene.join(&slow).await;
    write_large_screen(scene).await;
    wire.via = Some(home.key());
    let users = join_all((0..users).map(|_| scene.resident(&home))).await;
    let unread = crowd(&wire, (&home, 0), &slow).await;
    (home, wire, users, unread)
}

#[test]
fn unread_snapshots_leave_room_at_a_home_for_a_joiner_and_a_member_of_the_same_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire, users, _unread) = crowded_home(&scene, 1).await;
        let back = wire.ask(&users[0].key, Operation::Open(with_screen(&scene)));
        for request in [join(&wire, &users[0], &scene.link, with_screen(&scene)), back] {
            let answer = wire.call((&home, 0), &request).await;
            assert!(is_snapshot(&answer) && answer.to_bytes().len() < 128 << 10);
        }
    });
}

#[test]
fn a_home_whose_room_fills_while_joins_are_under_way_tells_each_joiner_that_they_are_in() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire, users, unread) = crowded_home(&scene, 20).await;
        drop(unread);
        sleep(seconds(1)).await;
        let begin = async |user| {
            wire.begin((&home, 0), &join(&wire, user, &scene.link, with_screen(&scene))).await
        };
        let (mut replies, mut alone) = (join_all(users.iter().map(begin)).await, 0);
        sleep(seconds(1)).await;
        for reply in &mut replies {
            let bytes = drain(reply, seconds(1)).await.0;
            let answer = guildhall_protocol::decode_message(&bytes[4..]).unwrap();
            assert_eq!(verdicts(&answer)[0], Verdict::Joined);
            alone += u32::from(!is_snapshot(&answer));
        }
        assert!(alone > 0);
    });
}

#[test]
fn a_home_answers_all_the_joins_that_it_has_passed_on_at_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, wire, users, _unread) = crowded_home(&scene, 6).await;
        let begin = async |user| {
            wire.begin((&home, 0), &join(&wire, user, &scene.link, with_screen(&scene))).await
        };
        let (mut replies, mut half_done) = (join_all(users.iter().map(begin)).await, 0);
        sleep(seconds(1)).await;
        for (user, reply) in users.iter().zip(&mut replies) {
            let is_answered = drain(reply, seconds(1)).await.0.len() > 30_000;
            half_done += u32::from(!is_answered && has_joined(&scene, scene.stream, user).await);
        }
        assert!(half_done == 0, "joins were committed and then refused: {half_done}");
    });
}

#[test]
fn joins_that_race_for_their_users_last_tail_all_get_their_snapshots() {
    for is_via_home in [false, true] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let (member, mut wire) = (scene.resident(&home).await, scene.wire(None));
            drop(scene.join(&member).await);
            let links = [open_circle(&scene).await.1, open_circle(&scene).await.1];
            wire.via = is_via_home.then(|| home.key());
            let (at, tail) = ((if is_via_home { &home } else { &scene.first }, 0), TailMode::Full);
            // A join would end the user's tails of its own group.
            let (hint, mut elsewhere) = (scene.first.hint(), scene.wire(None));
            let other = member.group.client().found(&hint, "Other", Policy::Full).await.unwrap();
            (elsewhere.group, elsewhere.via, elsewhere.reader) =
                (other.id(), wire.via, Some(other));
            let resume = elsewhere.ask(&member.key, open(Vec::new(), Some(tail)));
            let mut tails = Vec::new();
            for _ in 0..63 {
                tails.extend(join_all((0..65).map(|_| wire.begin(at, &resume))).await);
                sleep(ms(100)).await;
            }
            within(seconds(10), "all tails but one", || at.0.status(0).open_tails == 4095).await;
            let begin = async |link| {
                let open = Open { tail: Some(tail), ..Open::default() };
                wire.begin(at, &join(&wire, &member, link, open)).await
            };
            // So both are let in before either is committed.
            scene.first.each(|node| node.set_disk_delay(ms(50), ms(50)));
            let mut replies = join_all(links.iter().map(begin)).await;
            sleep(seconds(1)).await;
            assert_eq!(at.0.fired("tails_per_reader"), 1);
            for reply in &mut replies {
                let (answer, _) = drain(reply, seconds(1)).await;
                assert!(contains(&answer, b"Guild"), "a join is half done");
            }
        });
    }
}
