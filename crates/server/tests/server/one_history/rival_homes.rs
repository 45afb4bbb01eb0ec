//! A home that changes branch keeps nothing of the rival tenure, which has the true one's number.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::{Group, View};
use guildhall_protocol::*;
use tokio::sync::watch;

use crate::harness::*;
use crate::one_history::former_authority::listen;
use crate::one_history::rival_branches::{hide_branches, serve_a_rival, show};

struct Misled {
    scene: Scene,
    home: Site,
    second: Site,
    /// The owner's view of the branch that the home is on.
    rival: Group,
    circle: StreamId,
    insider: User,
    /// Is in the circle on the rival branch only.
    puppet: User,
}

impl Misled {
    async fn new() -> Self {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (insider, puppet) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&insider).await;
        scene.join(&puppet).await;
        let circle = scene.circle(&[&insider]).await;
        let mislead = async |rival| {
            show(&scene, &home, rival).await;
            scene.world.cut("owner:0", "home:0");
        };
        hide_branches(&home);
        let (second, rival) = serve_a_rival(&scene, mislead).await;
        rival.add(circle, puppet.id).await.unwrap();
        puppet.group.accept(circle).await.unwrap();
        Self { scene, home, second, rival, circle, insider, puppet }
    }

    /// The owner tells the home, and the insider hears from the owner.
    async fn set_right(&self) -> Group {
        let Self { scene, home, insider, .. } = self;
        let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
        let wire = scene.wire(None);
        let Frame::Chain(chain) = wire.call((&self.second, 0), &request).await else { panic!() };
        let word = Endorsement { server: home.key(), group: scene.owner.id(), chain };
        wire.call((home, 0), &Request::Endorse(key_of("owner").sign(word))).await;
        insider.group.client().restore(scene.owner.state())
    }
}

#[test]
fn a_rival_tenures_snapshot_grants_nothing_of_the_true_one() {
    for comes_late in [false, true] {
        run(async {
            let misled = Misled::new().await;
            let Misled { scene, home, circle, puppet, .. } = &misled;
            let gate = Arc::new(watch::Sender::new(!comes_late));
            let shared = gate.clone();
            scene.first.alter(move |called, response| {
                let (mut gate, is_held) = (shared.subscribe(), called.is_open());
                let held = async move {
                    let _ = gate.wait_for(|is_open| *is_open || !is_held).await;
                    response
                };
                stream::once(held).flatten().boxed()
            });
            let mut wire = scene.wire(None);
            wire.via = Some(home.key());
            let request = wire.ask(&puppet.key, open(vec![], Some(TailMode::Full)));
            let mut reply = wire.begin((home, 0), &request).await;
            sleep(ms(200)).await;

            let device = misled.set_right().await;
            let mut session = device.resume(&View::default()).await.unwrap();
            catch_up(&mut session).await;
            for _ in 0..5 {
                scene.owner.send_text(*circle, "chatter").await.unwrap();
                sleep(ms(100)).await;
            }
            gate.send_replace(true);
            let last = scene.owner.send_text(*circle, "SECRET").await.unwrap().position();
            reach(&mut session, *circle, last).await;
            assert!(session.is_via_home() && device.take_incidents().is_empty());
            let (bytes, has_ended) = listen(&mut reply).await;
            assert!(contains(&bytes, &circle.0));
            let has_read = [&b"chatter"[..], b"SECRET"].map(|text| contains(&bytes, text));
            assert_eq!((has_read, has_ended), ([false; 2], true));
        });
    }
}

#[test]
fn what_a_rival_tenure_gave_a_home_never_fills_a_true_page() {
    run(async {
        let misled = Misled::new().await;
        let Misled { scene, rival, circle, insider, .. } = &misled;
        for _ in 0..200 {
            rival.send_text(*circle, "FALSE").await.unwrap();
        }
        scene.repeat(*circle, "TRUTH", 200).await;
        assert_eq!(texts(&history(&insider.group, *circle).await), ["FALSE"; 200]);
        let device = misled.set_right().await;
        assert_eq!(texts(&history(&device, *circle).await), ["TRUTH"; 200]);
        assert_eq!(device.take_incidents(), []);
    });
}
