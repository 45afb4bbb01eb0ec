//! Who may read what: floors, removals, and people who never got in.

use guildhall_client::{Error, Event, View};
use guildhall_host::Route;
use guildhall_protocol::{
    Content, Frame, Operation, Policy, Refusal, Role, SecretKey, Setting, TailMode,
};

use crate::harness::*;

/// Everything that each replica of `site` sends `user` for every kind of read.
async fn read_everything(scene: &Scene, site: &Site, user: &SecretKey) -> Vec<Frame> {
    let (mut wire, mut frames) = (scene.wire(None), Vec::new());
    wire.tenure = scene.owner.chain().unwrap().current().number;
    for replica in site.replicas() {
        for read in every_read(scene.stream) {
            frames.push(wire.call((site, replica), &wire.ask(user, read)).await);
        }
    }
    frames
}

fn shows_nothing(frame: &Frame) -> bool {
    match frame {
        Frame::Snapshot { statement, streams } => {
            statement.value.heads.is_empty() && streams.is_empty()
        }
        _ => refusal(frame) == Some(Refusal::NoAccess),
    }
}

#[test]
fn someone_who_never_joined_gets_what_a_stranger_does() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.say("members only").await;
        let [invited, revoked, late, outrun, banned, unbanned] = [(); 6].map(|()| scene.user());
        let invite = async |valid, uses| scene.owner.invite(&[scene.stream], valid, uses).await;
        let withdrawn = invite(HOUR, None).await.unwrap();
        scene.owner.revoke(scene.stream, withdrawn.invites[0].1.public()).await.unwrap();
        let (brief, single) = (invite(seconds(1), None).await, invite(HOUR, Some(1)).await);
        let (brief, single, view) = (brief.unwrap(), single.unwrap(), View::default());
        scene.user().group.join(&single, &view).await.unwrap();
        scene.owner.ban(scene.stream, banned.id).await.unwrap();
        scene.owner.ban(scene.stream, unbanned.id).await.unwrap();
        scene.owner.unban(scene.stream, unbanned.id).await.unwrap();
        sleep(seconds(3)).await;

        for (user, link) in [(&revoked, &withdrawn), (&late, &brief), (&outrun, &single)] {
            assert_eq!(user.group.join(link, &view).await.err(), Some(Error::InviteInvalid));
        }
        assert_eq!(banned.group.join(&scene.link, &view).await.err(), Some(Refusal::Banned.into()));
        let circle = scene.circle(&[]).await;
        let added = scene.owner.add(circle, invited.id).await;
        assert_eq!(added.err(), Some(Refusal::NoSuchTarget.into()));
        for user in [&scene.user(), &invited, &revoked, &late, &outrun, &banned, &unbanned] {
            let frames = read_everything(&scene, &scene.first, &user.key).await;
            assert!(frames.iter().all(shows_nothing), "{frames:?}");
            assert!(!user.tap.has_seen("members only"));
        }
    });
}

#[test]
fn a_rejoin_gets_a_new_floor_and_no_old_role_or_circle() {
    for (policy, readable) in [(Policy::SinceJoin, &["C"][..]), (Policy::Full, &["A", "B", "C"])] {
        run(async {
            let scene = Scene::new(policy).await;
            let users = [scene.member().await, scene.member().await, scene.member().await];
            let [leaver, kicked, banned] = &users;
            scene.circle(&[leaver, kicked, banned]).await;
            scene.owner.set_role(scene.stream, kicked.id, Role::Moderator).await.unwrap();
            scene.say("A").await;
            leaver.group.leave(scene.stream).await.unwrap();
            scene.owner.kick(scene.stream, kicked.id).await.unwrap();
            scene.owner.ban(scene.stream, banned.id).await.unwrap();
            scene.say("B").await;
            scene.owner.unban(scene.stream, banned.id).await.unwrap();
            for user in &users {
                let session = scene.join(user).await;
                let [stream] = session.snapshot().streams() else { panic!("an old circle") };
                assert_eq!(stream.member().role, Role::Member);
            }
            scene.say("C").await;
            let check = async || {
                for user in &users {
                    assert_eq!(texts(&history(&user.group, scene.stream).await), readable);
                }
            };
            check().await;
            let _second = scene.hand_off("second").await;
            check().await;
        });
    }
}

#[test]
fn a_floor_is_fixed_by_the_policy_at_the_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let set = async |policy| scene.owner.set(scene.stream, Setting::History(policy)).await;
        scene.say("open").await;
        let first = scene.member().await;
        set(Policy::SinceJoin).await.unwrap();
        scene.say("closed, early").await;
        // Everyone joins by the link that was made while history was open.
        let joined = scene.say("closed, just before").await + 1;
        let second = scene.member().await;
        scene.say("closed, late").await;
        let loosened = set(Policy::Full).await.unwrap().position();
        scene.say("open again").await;
        set(Policy::Full).await.unwrap();
        let third = scene.member().await;
        set(Policy::SinceJoin).await.unwrap();

        let all = ["open", "closed, early", "closed, just before", "closed, late", "open again"];
        for (user, floor, from) in [(first, 0, 0), (second, joined, 3), (third, loosened, 4)] {
            assert_eq!(user.group.snapshot().await.unwrap().streams()[0].member().floor, floor);
            assert_eq!(texts(&history(&user.group, scene.stream).await), all[from..]);
        }
    });
}

#[test]
fn nothing_done_to_an_old_message_shows_it_to_a_newcomer() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let home = scene.home("home").await;
        // A member with a lower floor makes the home carry the text.
        let _old_hand = scene.join(&scene.resident(&home).await).await;
        sleep(ms(100)).await;
        let (kept, retracted) = (scene.say("MARKER one").await, scene.say("MARKER two").await);
        let purged = scene.say("MARKER three").await;
        let newcomers = [scene.user(), scene.resident(&home).await];
        let mut sessions = [scene.join(&newcomers[0]).await, scene.join(&newcomers[1]).await];

        let pin = Setting::Key { name: "pinned".into(), value: Some(kept.to_string().into()) };
        scene.owner.set(scene.stream, pin).await.unwrap();
        scene.say(&format!("in reply to {kept}")).await;
        scene.owner.retract(scene.stream, retracted).await.unwrap();
        scene.owner.purge(scene.stream, vec![1..2, purged..purged + 1]).await.unwrap();
        let second = scene.hand_off("second").await;
        let last = scene.say("the end").await;
        for (user, session) in newcomers.iter().zip(&mut sessions) {
            reach(session, scene.stream, last).await;
            history(&user.group, scene.stream).await;
            assert!(user.tap.has_seen("the end") && !user.tap.has_seen("MARKER"));
        }
        for frame in read_everything(&scene, &second, &newcomers[0].key).await {
            assert!(!shows_any(&frame, "MARKER"));
        }
    });
}

fn shows_any(frame: &Frame, marker: &str) -> bool {
    contains(&frame.to_bytes(), marker.as_bytes())
}

#[test]
fn a_removal_ends_tails_cursors_and_writes_on_every_replica() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, wire) = (scene.user(), scene.wire(None));
        let mut session = scene.join(&user).await;
        let circle = scene.circle(&[&user]).await;
        catch_up(&mut session).await;
        let tail = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
        let mut unread = Vec::new();
        for replica in scene.first.replicas() {
            unread.push(wire.begin((&scene.first, replica), &tail).await);
        }
        let signed_before = [Operation::Read(whole(scene.stream)), Operation::Read(whole(circle))]
            .map(|read| wire.ask(&user.key, read));
        let write = wire.submit(vec![wire.entry(&user.key, circle, text("still here"))]);
        sleep(ms(100)).await;

        // One request, so that the removal and what follows it are one batch on every replica.
        let kick = scene.owner.sign(scene.stream, Content::Kick { user: user.id }).await.unwrap();
        let mut entries = vec![scene.owner.sign(circle, text("BEFORE")).await.unwrap(), kick];
        for stream in [scene.stream, circle] {
            entries.push(scene.owner.sign(stream, text("AFTER")).await.unwrap());
        }
        scene.owner.submit(entries).await.unwrap();

        for (replica, reply) in unread.iter_mut().enumerate() {
            let reads = signed_before.iter().map(|read| (read, Refusal::NoAccess));
            for (request, expected) in reads.chain([(&write, Refusal::NotMember)]) {
                let frame = wire.call((&scene.first, replica), request).await;
                assert_eq!(refusal(&frame), Some(expected));
            }
            let (bytes, ended) = drain(reply, seconds(5)).await;
            assert!(ended && contains(&bytes, b"BEFORE") && !contains(&bytes, b"AFTER"));
        }
        let mut removed = Vec::new();
        while let Some(event) = session.next().await.unwrap() {
            removed.extend(if let Event::StreamRemoved(id) = event { Some(id) } else { None });
        }
        assert!(removed.contains(&circle) && removed.contains(&scene.stream));
        assert!(!user.tap.has_seen("AFTER"));
    });
}

#[test]
fn a_replica_that_is_cut_off_serves_nothing_to_a_member_it_still_believes_in() {
    for isolated in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (user, wire, site) = (scene.member().await, scene.wire(None), &scene.first);
            site.settle().await;
            site.each(|peer| {
                let others = Some(peer.address()).filter(|it| *it != site.node(isolated).address());
                others.inspect(|other| scene.world.cut(other, site.node(isolated).address()));
            });
            scene.owner.kick(scene.stream, user.id).await.unwrap();
            for read in every_read(scene.stream) {
                let body = wire.ask(&user.key, read).to_bytes();
                let frame = wire.raw((site, isolated), Route::Client, body).await;
                let problem = Frame::problem(&frame);
                assert_eq!(problem, Some(guildhall_protocol::Problem::Unavailable));
            }
        });
    }
}
