//! Unread counts, and the markers that a user's devices share.

use std::collections::BTreeMap;

use guildhall_client::{Client, Group, Inbox, Options, View};
use guildhall_protocol::{Keyring, Policy, Request, StreamId, Window};
use guildhall_testhost::{Node, run};
use tokio::time::timeout;

use crate::federation::*;

/// The counts that change until it has been quiet for a minute.
async fn news(inbox: &Inbox) -> BTreeMap<StreamId, Option<u64>> {
    let mut counts = BTreeMap::new();
    while let Ok(unread) = timeout(HOUR / 60, inbox.next()).await {
        counts.insert(unread.stream, unread.count);
    }
    counts
}

async fn mark(inbox: &Inbox, group: &Group, stream: StreamId, start: u64) {
    let page = group.read(stream, Window::From { start, count: 1 }).await.unwrap().page;
    inbox.mark_read(group.id(), &page[0]);
}

fn device(world: &Federation) -> (User, Client) {
    let user = world.user_with(Options { home: Some(world.home.clone()), ..Options::default() });
    let client = user.client.with_keys(Keyring::generate([1; 16]));
    (user, client)
}

#[test]
fn two_devices_count_all_groups_through_the_home_and_share_markers_that_it_cannot_read() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let other = world.owner.client().found(&world.second, "Other", Policy::Full).await.unwrap();
        let (wide, far) = (world.stream, other.id().stream());
        let links = [world.link.clone(), other.invite(&[far], HOUR, None).await.unwrap()];
        let [(user, phone), (_, laptop)] = [(); 2].map(|()| device(&world));
        phone.register("eve").await.unwrap();
        world.post(5).await;
        for link in &links {
            laptop.join(link, &View::default()).await.unwrap();
        }
        let last = world.post(7).await;
        let groups = |client: &Client| links.each_ref().map(|link| client.invited(link));
        let own = groups(&phone);
        let (here, there) = (phone.inbox(&own), laptop.inbox(&groups(&laptop)));
        let both = async |expected: &[(StreamId, Option<u64>)]| {
            for inbox in [&here, &there] {
                assert_eq!(news(inbox).await, expected.iter().copied().collect());
            }
        };
        both(&[(wide, Some(7)), (far, Some(0))]).await;

        mark(&here, &own[0], wide, last - 2).await;
        world.member(false).await;
        other.send_text(far, "hello").await.unwrap();
        both(&[(wide, Some(2)), (far, Some(1))]).await;

        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        world.owner.add(circle, phone.user()).await.unwrap();
        own[0].accept(circle).await.unwrap();
        mark(&here, &own[0], circle, world.post_sized(circle, 4, 8).await - 3).await;
        // The offer has come and gone.
        both(&[(wide, Some(2)), (circle, Some(3))]).await;
        let asks = |server| user.net.sent_to(server).iter().filter(|it| it.ask().is_some()).count();
        assert_eq!((asks(&world.first), asks(&world.second), own[0].cursor(wide)), (0, 0, None));
        let sealed = user.net.sent_to(&world.home).into_iter().filter_map(|it| match it {
            Request::Deposit(it) => Some(it.value.vault.markers?.bytes).filter(|it| !it.is_empty()),
            _ => None,
        });
        let shown = |it: bytes::Bytes| (it.len(), it.windows(8).any(|it| it == &circle.0[..8]));
        assert_eq!(Vec::from_iter(sealed.map(shown)), [(4016, false); 2]);

        world.owner.kick(circle, phone.user()).await.unwrap();
        world.owner.hand_off(&world.third).await.unwrap();
        world.post(1).await;
        both(&[(circle, None), (wide, Some(3))]).await;

        drop((here, there));
        world.each_replica(&world.home, Node::power_loss);
        start(&world.world, "home", 1).await;
        let tablet = device(&world).1;
        assert_eq!(
            news(&tablet.inbox(&groups(&tablet))).await,
            [(wide, Some(3)), (far, Some(1))].into()
        );
    });
}

#[test]
fn messages_from_one_device_are_not_unread_on_another() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let [(_, phone), (_, laptop)] = [(); 2].map(|()| device(&world));
        phone.register("eve").await.unwrap();
        let group = phone.join(&world.link, &View::default()).await.unwrap().group().clone();
        let inboxes = [
            phone.inbox(std::slice::from_ref(&group)),
            laptop.inbox(&[laptop.invited(&world.link)]),
        ];
        for count in 1..3 {
            world.post(1).await;
            for text in ["yes", "on my way"] {
                group.send_text(world.stream, text).await.unwrap();
            }
            for inbox in &inboxes {
                assert_eq!(news(inbox).await, [(world.stream, Some(count))].into());
            }
        }
    });
}

#[test]
fn the_group_wide_stream_counts_the_offers_that_wait() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let offer = async |name| {
            let circle = world.owner.create_circle(name, Policy::Full).await.unwrap();
            world.owner.add(circle, user.client.user()).await.unwrap();
            circle
        };
        let first = offer("First").await;
        let inbox = user.client.inbox(std::slice::from_ref(session.group()));
        let offers = async || {
            let mut last = None;
            while let Ok(unread) = timeout(HOUR / 60, inbox.next()).await {
                assert!(unread.stream == world.stream || unread.offers == 0);
                last = (unread.stream == world.stream).then_some(unread.offers).or(last);
            }
            last
        };
        assert_eq!(offers().await, Some(1));
        let second = offer("Second").await;
        assert_eq!(offers().await, Some(2));
        session.group().decline(first).await.unwrap();
        assert_eq!(offers().await, Some(1));
        session.group().accept(second).await.unwrap();
        assert_eq!(offers().await, Some(0));
    });
}

#[test]
fn with_no_home_markers_are_in_the_saved_state() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(false).await;
        let group = session.group();
        let inbox = user.client.inbox(std::slice::from_ref(group));
        mark(&inbox, group, world.stream, world.post(9).await - 4).await;
        let inbox = user.client.inbox(&[user.client.restore(group.state())]);
        assert_eq!(news(&inbox).await, [(world.stream, Some(4))].into());
        group.leave(world.stream).await.unwrap();
        assert_eq!(news(&inbox).await, [(world.stream, None)].into());
    });
}

#[test]
fn a_count_leaves_out_purges_and_own_messages_and_comes_back_with_the_user() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (group, stream) = (session.group().clone(), world.stream);
        drop(session);
        let inbox = user.client.inbox(std::slice::from_ref(&group));
        let counts = async |count| assert_eq!(news(&inbox).await, [(stream, count)].into());
        let first = world.post(1).await;
        world.owner.retract(stream, first).await.unwrap();
        let last = world.post(3).await;
        counts(Some(4)).await;
        mark(&inbox, &group, stream, last - 2).await;
        group.send_text(stream, "mine").await.unwrap();
        counts(Some(2)).await;

        // Then the marker passes the user's own, so it stays out when its entry is forgotten.
        mark(&inbox, &group, stream, last).await;
        counts(Some(0)).await;
        group.retract(stream, last + 1).await.unwrap();
        assert_eq!(news(&inbox).await, [].into());

        world.owner.kick(stream, user.client.user()).await.unwrap();
        counts(None).await;
        group.join(&world.link, &View::default()).await.unwrap();
        world.post(1).await;
        counts(Some(1)).await;
    });
}

#[test]
fn devices_agree_although_a_restored_home_gives_a_version_out_again() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let [(asleep, phone), (_, laptop)] = [(); 2].map(|()| device(&world));
        phone.register("eve").await.unwrap();
        phone.join(&world.link, &View::default()).await.unwrap();
        let (stream, last) = (world.stream, world.post(9).await);
        let home = world.world.node(&world.home.addresses[0]);
        let backup = home.disk().image();
        let read_all_but = async |client: &Client, unread: u64| {
            let group = client.invited(&world.link);
            let inbox = client.inbox(std::slice::from_ref(&group));
            mark(&inbox, &group, stream, last - unread).await;
            assert_eq!(news(&inbox).await, [(stream, Some(unread))].into());
            inbox
        };
        let here = read_all_but(&phone, 7).await;
        world.world.isolate(asleep.node.address());
        home.power_loss();
        home.disk().restore(&backup);
        start(&world.world, "home", 1).await;
        read_all_but(&laptop, 2).await;
        world.world.heal();
        assert_eq!(news(&here).await, [(stream, Some(2))].into());
    });
}

#[test]
fn a_return_by_another_device_is_noticed() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let inbox = user.client.inbox(std::slice::from_ref(session.group()));
        assert_eq!(news(&inbox).await, [(world.stream, Some(0))].into());
        world.owner.kick(world.stream, user.client.user()).await.unwrap();
        assert_eq!(news(&inbox).await, [(world.stream, None)].into());
        user.client.join(&world.link, &View::default()).await.unwrap();
        world.post(2).await;
        tokio::time::sleep(HOUR / 60).await;
        assert_eq!(news(&inbox).await, [(world.stream, Some(2))].into());
    });
}
