//! Each write keeps its place, and none is dropped unsaid or holds up the others.

use futures::future::try_join_all;
use guildhall_client::{Error, FileStore, OUTBOX_ITEMS_MAX, Status, View};
use guildhall_protocol::{
    Content, Frame, Keyring, NO_TURN, Operation, Policy, Problem, Quota, Refusal, Request, StreamId,
};
use guildhall_testhost::{Node, run};
use tokio::time::{sleep, timeout};

use crate::federation::*;
use crate::outbox::{Device, say};

/// Waits until `user` has asked for a turn.
async fn asks_turn(user: &User, world: &Federation) {
    let is_question = |it: &Request| matches!(it, Request::Submit(it) if it.entries[0].entry.annex.turn == Some(NO_TURN));
    while !user.net.sent_to(&world.first).iter().any(is_question) {
        sleep(HOUR / 3_600_000).await;
    }
}

#[test]
fn a_change_of_name_that_loses_its_turn_to_another_device_keeps_its_place() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let laptop = session.group();
        let phone = world.device(user.key.clone(), <_>::default()).client.restore(laptop.state());
        user.net.delay_retries(&world.first, HOUR / 36_000);
        let meanwhile = async {
            asks_turn(&user, &world).await;
            phone.set_name("phone").await
        };
        let (first, text, other) = tokio::try_join!(biased; laptop.set_name("laptop"), laptop.send_text(world.stream, "hello"), meanwhile).unwrap();
        assert!([other, first, text].is_sorted_by_key(|it| it.position()));
    });
}

#[test]
fn a_leave_with_no_answer_cannot_land_after_a_later_join() {
    for is_circle in [false, true] {
        run(async move {
            let device = Device::new(Policy::Full).await;
            let (world, user, group) = (&device.world, &device.user, device.start().await);
            let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
            let link = world.owner.invite(&[world.stream, circle], HOUR, None).await.unwrap();
            let stream = if is_circle { circle } else { world.stream };
            group.join(&link, &View::default()).await.unwrap();
            let leave = group.sign(stream, Content::Leave).await.unwrap();
            user.net.hold(&world.first, <_>::default(), Vec::new());
            timeout(HOUR / 3600, group.commit(leave.clone())).await.unwrap_err();
            // The process ends, and has saved nothing since.
            drop(group);
            sleep(HOUR / 3600).await;
            user.net.release(&world.first);
            let group = device.start().await;
            group.join(&link, &View::default()).await.unwrap();
            world.owner.submit(vec![leave]).await.unwrap();
            assert!(group.snapshot().await.unwrap().stream(stream).is_some());
        });
    }
}

/// Whatever it wrote of the user's row could undo a change that another device has just made.
#[test]
fn a_join_after_a_leave_with_no_answer_commits_nothing_unless_that_would_outlast_its_mark() {
    for (longer_s, commits) in [(0, 0), (60, 2)] {
        run(async move {
            let device = Device::new(Policy::Full).await;
            let (world, user, group) = (&device.world, &device.user, device.start().await);
            let mut leave = group.sign(world.stream, Content::Leave).await.unwrap();
            leave.entry.deadline += longer_s;
            leave.entry = leave.entry.signed(&user.key, group.id(), world.stream);
            user.net.hold(&world.first, <_>::default(), Vec::new());
            timeout(HOUR / 3600, group.commit(leave.clone())).await.unwrap_err();
            drop(group);
            sleep(HOUR / 3600).await;
            user.net.release(&world.first);
            let (group, before) = (device.start().await, world.post(1).await);
            group.join(&world.link, &View::default()).await.unwrap();
            world.owner.submit(vec![leave]).await.unwrap();
            assert_eq!(world.post(1).await - before - 1, commits, "K2149");
            group.snapshot().await.unwrap();
        });
    }
}

#[test]
fn a_join_with_no_answer_cannot_land_after_a_later_leave() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let user = world.homeless();
        let group = user.client.invited(&world.link);
        assert_eq!(group.snapshot().await.err(), Some(Error::NotMember));
        user.net.hold(&world.first, <_>::default(), Vec::new());
        assert!(timeout(HOUR / 3600, group.join(&world.link, &View::default())).await.is_err());
        user.net.release(&world.first);
        let joins = |request: &Request| match &request.ask()?.value.operation {
            Operation::Open(open) => open.joins.first().cloned(),
            _ => None,
        };
        let late = user.net.sent_to(&world.first).iter().find_map(joins).unwrap();
        let is_out = matches!(group.leave(world.stream).await, Ok(_) | Err(Error::NotMember));
        world.owner.submit(vec![late]).await.unwrap();
        let is_in = group.snapshot().await.is_ok();
        assert!(is_out && !is_in, "a late join has undone a leave");
        group.join(&world.link, &View::default()).await.unwrap();
    });
}

#[test]
fn an_item_or_a_batch_that_is_over_the_quota_holds_up_no_other() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (group, quota) = (device.start().await, Quota::Length { bytes_max: 2 });
        device.user.net.rewrite(&device.world.first, move |request, frame| match request {
            Request::Submit(it)
                if it.entries.len() > 2
                    || it.entries.iter().any(|it| it.entry.content == Content::Decline) =>
            {
                vec![Frame::Problem(Problem::OverQuota(quota))]
            }
            _ => vec![frame],
        });
        let outbox = group.outbox();
        outbox.add("long", device.world.stream, Content::Decline).await.unwrap();
        let ids = ["a", "b", "c", "d", "e"];
        timeout(HOUR / 60, say(&group, &ids)).await.unwrap().unwrap();
        assert_eq!(device.texts().await, ids);
        assert_eq!(outbox.get("long").unwrap().status, Status::OverQuota(quota));
    });
}

#[test]
fn a_retraction_and_a_leave_pass_messages_that_wait_for_room() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (group, stream) = (device.start().await, device.world.stream);
        let secret = Content::Message { content_type: "text/plain".into(), body: "secret".into() };
        let secret = group.sign(stream, secret).await.unwrap();
        let salt_hash = secret.entry.salt_hash();
        let position = group.commit(secret).await.unwrap().position();
        device.user.net.rewrite(&device.world.first, move |request, frame| match request {
            Request::Submit(it)
                if it
                    .entries
                    .iter()
                    .any(|it| matches!(it.entry.content, Content::Message { .. })) =>
            {
                vec![Frame::Problem(Problem::Full)]
            }
            _ => vec![frame],
        });
        let outbox = group.outbox();
        outbox.add_text("log", stream, "log").await.unwrap();
        outbox.add("oops", stream, Content::Retract { position, salt_hash }).await.unwrap();
        group.leave(stream).await.unwrap();
        assert!(matches!(outbox.get("oops").unwrap().status, Status::Sent { .. }));
    });
}

#[test]
fn a_failed_item_outlasts_any_number_of_sent_ones() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (group, outbox) = (&device.world.owner, device.world.owner.outbox());
        outbox.add_text("failed", StreamId([6; 32]), "nowhere").await.unwrap();
        outbox.landed("failed").await.unwrap_err();
        say(group, &Vec::from_iter((0..OUTBOX_ITEMS_MAX).map(|it| it.to_string()))).await.unwrap();
        assert_eq!(outbox.get("failed").unwrap().status, Status::Refused(Refusal::NoAccess));
        assert_eq!(outbox.retry("never added").await, Err(Error::NotSent(Status::Discarded)));
    });
}

#[test]
fn a_link_and_a_new_key_both_keep_to_the_one_store() {
    run(async {
        let (world, directory) =
            (Federation::new(Policy::Full).await, tempfile::tempdir().unwrap());
        let [file, link] = ["state", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink("state", &link).unwrap();
        let client = world.homeless().client.with_keys(Keyring::generate([1; 16]));
        let join = async { Ok(client.join(&world.link, &View::default()).await?.group().clone()) };
        let group = client.open(FileStore::new(&link), join).await.unwrap();
        assert!(link.is_symlink() && file.exists());
        let next = client.replacement(&[group]).await.unwrap();
        say(&next.groups[0], &["greeting"]).await.unwrap();
        let again = next.client.open(FileStore::new(&file), async { panic!("it is stored") }).await;
        assert!(again.unwrap().outbox().get("greeting").is_some());
    });
}

#[test]
fn a_write_stores_no_event_as_handled() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (group, stream) = (device.start().await, device.world.stream);
        let (before, mut session) =
            (group.state().cursor(stream), group.resume(&View::default()).await.unwrap());
        reach(&mut session, stream, device.world.post(1).await).await;
        group.send_text(stream, "half an answer").await.unwrap();
        assert_ne!(group.state().cursor(stream), before);
        assert_eq!(device.start().await.state().cursor(stream), before);
    });
}

#[test]
fn own_messages_are_not_unread_once_they_are_retracted() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let (group, stream) = (device.start().await, device.world.stream);
        device.world.post(1).await;
        for own in try_join_all(["a", "b"].map(|it| group.send_text(stream, it))).await.unwrap() {
            group.retract(stream, own.position()).await.unwrap();
        }
        assert_eq!(device.user.client.inbox(&[group]).next().await.count, Some(1));
    });
}

#[test]
fn what_waits_when_a_key_is_replaced_goes_once_the_new_key_is_announced() {
    run(async {
        let device = Device::new(Policy::Full).await;
        let world = &device.world;
        let client = world.homeless().client.with_keys(Keyring::generate([1; 16]));
        let group = client.join(&world.link, &View::default()).await.unwrap().group().clone();
        let answering = client.found(&world.second, "Other", Policy::Full).await.unwrap();
        world.each_replica(&world.first, Node::pause);
        // It needs a snapshot, so nothing is signed with the old key.
        group.outbox().add_text("waiting", StreamId([6; 32]), "unplaced").await.unwrap();
        group.outbox().add_text("greeting", world.stream, "hello").await.unwrap();
        let next = client.replacement(&[group, answering]).await.unwrap();
        world.each_replica(&world.first, Node::resume);
        next.client.announce_keys(&next.groups).await;
        sleep(HOUR / 12).await;
        assert_eq!(device.texts().await, ["hello"]);
    });
}
