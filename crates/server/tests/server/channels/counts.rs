//! What an inbox counts in channels.

use guildhall_client::{Group, Inbox, Options, Text, View};
use guildhall_protocol::{Keyring, Policy, StreamId};

use crate::harness::*;

/// The last count of `stream` once the inbox is quiet.
async fn count(inbox: &Inbox, stream: StreamId) -> Option<u64> {
    let mut last = None;
    while let Ok(unread) = timeout(seconds(10), inbox.next()).await {
        last = if unread.stream == stream { unread.count } else { last };
    }
    last
}

fn inbox(group: &Group) -> Inbox {
    group.client().inbox(std::slice::from_ref(group))
}

#[test]
fn a_newly_followed_channel_is_counted_at_once_and_from_the_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channel = scene.channel(Policy::Full).await;
        scene.repeat(channel, "before the join", 100).await;
        sleep(seconds(2)).await;
        let group = scene.member().await.group;
        scene.repeat(channel, "after it", 3).await;
        let inbox = inbox(&group);
        assert_eq!(count(&inbox, channel).await, None);
        group.follow(channel).unwrap();
        assert_eq!(count(&inbox, channel).await, Some(3));
    });
}

/// A member who has marked a message that a rollback took, and has not seen the three after it. In about
/// half of the seeds the second jump lands below the marker.
async fn after_a_rollback(scene: &Scene) -> (Group, StreamId) {
    let (group, site) = (scene.member().await.group, &scene.first);
    let channel = scene.channel(Policy::Full).await;
    group.follow(channel).unwrap();
    site.settle().await;
    let disks = site.back_up();
    site.restore(&disks).await;
    scene.post(channel, "lost").await;
    let read = history(&group, channel).await;
    inbox(&group).mark_read(group.id(), read.last().unwrap());
    sleep(seconds(2)).await;
    site.restore(&disks).await;
    let writer = scene.member().await;
    for _ in 0..3 {
        writer.group.send_text(channel, "unseen").await.unwrap();
    }
    scene.losing(async {}).await;
    (group, channel)
}

#[test]
fn what_is_written_after_a_rollback_is_unread_wherever_its_jump_lands() {
    for seed in 0..8 {
        run(async move {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let (group, channel) = after_a_rollback(&scene).await;
            assert_eq!(count(&inbox(&group), channel).await, Some(3), "seed {seed}");
        });
    }
}

#[test]
#[should_panic(expected = "K2726: it stays unread")]
fn and_it_can_be_marked_as_read() {
    for seed in 0..16 {
        run(async move {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let (group, channel) = after_a_rollback(&scene).await;
            let (inbox, all) = (inbox(&group), history(&group, channel).await);
            inbox.mark_read(group.id(), all.iter().rfind(|it| Text::of(it).is_some()).unwrap());
            assert_eq!(count(&inbox, channel).await, Some(0), "K2726: it stays unread");
        });
    }
}

#[test]
fn a_users_own_message_is_not_unread_on_the_only_device_that_follows_its_channel() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, home) = (scene.channel(Policy::Full).await, scene.home("home").await);
        let options = Options { home: Some(home.hint()), ..Options::default() };
        let device = scene.device(&key_of("eve"), options);
        let client = device.group.client().with_keys(Keyring::generate([1; 16]));
        client.register("eve").await.unwrap();
        let [phone, laptop] = [(); 2].map(|()| client.invited(&scene.link));
        phone.join(&scene.link, &View::default()).await.unwrap();
        laptop.follow(channel).unwrap();
        let (here, there) = (inbox(&phone), inbox(&laptop));
        count(&here, channel).await;
        scene.post(channel, "another's").await;
        phone.send_text(channel, "own").await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(count(&there, channel).await, Some(1));
    });
}
