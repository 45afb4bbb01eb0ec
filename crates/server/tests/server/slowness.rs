//! A request that is slow by nature, or a clock that stands still, misleads nobody.

use std::sync::Arc;

use guildhall_host::{Clock, Frames, Host};
use guildhall_protocol::{Frame, Operation, Policy, Request, TailMode};
use guildhall_server::{Config, Server};

use crate::harness::*;

#[test]
fn a_long_handoff_does_not_make_a_home_call_the_authority_crowded() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let owner = scene.settle_at(&key_of("owner"), &home).await;
        owner.group.set_profile(owner.group.client().profile()).await.unwrap();
        let order = owner.key.sign(owner.group.locate().await.unwrap().order(second.key()));
        let mut wire = scene.wire(None);
        wire.via = Some(home.key());
        second.each(|node| node.pause());
        let (began, target) = (Instant::now(), second.hint());
        wire.call((&home, 0), &wire.ask(&owner.key, Operation::HandOff { order, target })).await;
        assert!(began.elapsed() > seconds(1));
        let stranger = scene.wire(None);
        let inquiry = Request::Crowded { group: scene.owner.id() };
        assert_eq!(stranger.call((&home, 0), &inquiry).await, Frame::Done);
    });
}

struct Stuck(Duration);

impl Clock for Stuck {
    fn wall(&self) -> Duration {
        self.0
    }
}

/// A system clock that is set before 1970 reads as a constant.
#[test]
fn a_clock_that_stands_still_does_not_make_a_tail_beat_in_a_loop() {
    for stuck_ms in (0..3000).step_by(300) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            scene.first.crash(2);
            let (node, clock) = (scene.first.node(2), Arc::new(Stuck(ms(stuck_ms))));
            let host = Host { clock, ..node.start(Some(scene.first.key().0)) };
            let config = Config { replica: 2, ..scene.first.config.clone() };
            node.serve(Server::open(host, config).await.unwrap());
            sleep(seconds(2)).await;
            let wire = scene.wire(None);
            let ask = wire.ask(&key_of("owner"), open(Vec::new(), Some(TailMode::Full)));
            let reply = wire.begin((&scene.first, 2), &ask).await;
            let (mut frames, mut count) = (Frames::new(reply, 1 << 20), 0);
            let counting = async {
                while frames.next().await.unwrap().is_some() {
                    count += 1;
                }
            };
            assert!(timeout(seconds(30), counting).await.is_err());
            assert!((10..=32).contains(&count), "{stuck_ms}: {count}");
        });
    }
}
