//! A group may have any number of homes, and other groups do not wait for them.

use guildhall_client::{Options, View};
use guildhall_protocol::{Frame, Policy, Request};
use guildhall_server::Config;

use crate::harness::*;

#[test]
fn one_groups_silent_homes_do_not_delay_the_news_of_anothers_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site_with(Config { logs: 1, ..config("second", 3) }).await;
        let mut silent = Vec::new();
        for number in 0..70 {
            let home = scene.home(&format!("silent-{number}")).await;
            scene.join(&scene.resident(&home).await).await;
            silent.push(home);
        }
        let founder = scene.device(&key_of("another owner"), Options::default());
        let other = founder.group.client().found(&scene.first.hint(), "Other", Policy::Full).await;
        let (other, home) = (other.unwrap(), scene.home("home").await);
        let link = other.invite(&[other.id().stream()], seconds(600), None).await.unwrap();
        scene.resident(&home).await.group.client().join(&link, &View::default()).await.unwrap();
        // The trunks close, so that only the target's call can tell the home.
        sleep(seconds(120)).await;
        home.each(|to| scene.world.cut(founder.node.address(), to.address()));
        for home in &silent {
            home.each(|to| second.each(|from| scene.world.cut(from.address(), to.address())));
        }
        // An owner's client waits for the homes that it calls.
        for (group, count) in [(scene.owner.clone(), 1), (other.clone(), 2)] {
            let hint = second.hint();
            tokio::spawn(async move { group.hand_off(&hint).await });
            within(seconds(3), "a handoff", || second.status(0).groups == count).await;
        }
        sleep(seconds(1)).await;
        let request = Request::Chain { group: other.id(), known: 0, last: None };
        let Frame::Chain(part) = scene.wire(None).call((&home, 0), &request).await else {
            panic!()
        };
        assert_eq!(part.records.len(), 2);
    });
}
