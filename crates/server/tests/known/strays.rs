//! Tails, orders and topics that a move or a loss leaves behind.

use futures::{StreamExt, stream};
use guildhall_protocol::{Policy, Record, Request, Setting};

use crate::harness::*;
use crate::stage::*;

/// A group with a whole standby, and a member's home.
async fn guarded() -> (Scene, Site, Site) {
    let scene = Scene::new(Policy::Full).await;
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    scene.join(&scene.resident(&home).await).await;
    scene.owner.set(scene.stream, Setting::Topic("REGRETTED".into())).await.unwrap();
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    (scene, standby, home)
}

#[test]
#[should_panic(expected = "K87: the stopped copy keeps its own topic")]
fn a_stopped_copy_erases_its_present_topic_once_its_successor_purges_that() {
    run(async {
        let (scene, standby, _home) = guarded().await;
        part(&scene, &scene.first, &standby);
        let end = scene.say("only here").await;
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        scene.owner.set(scene.stream, Setting::Topic("better".into())).await.unwrap();
        scene.owner.retract(scene.stream, end - 2).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(standby.files_with(b"REGRETTED"), []);
        let files = scene.first.files_with(b"REGRETTED");
        assert!(files.is_empty(), "K87: the stopped copy keeps its own topic");
    });
}

#[test]
#[should_panic(expected = "K926: the witness has set the rescue off")]
fn a_rescue_that_failed_stays_undone_when_a_witness_returns_with_its_record() {
    run(async {
        let (scene, standby, home) = guarded().await;
        scene.first.crash_all();
        home.alter(|called, response| match called.request() {
            Some(Request::Compare { chain: Some(chain), .. })
                if matches!(chain.records.last(), Some(Record::Loss(_))) =>
            {
                response.filter(|_| async { false }).chain(stream::pending()).boxed()
            }
            Some(Request::Vouch { .. }) => stream::pending().boxed(),
            _ => response,
        });
        let die = async {
            sleep(seconds(2)).await;
            home.crash_all();
        };
        assert!(tokio::join!(scene.owner.rescue(None), die).0.is_err());
        scene.first.start_all().await;
        scene.say("meanwhile").await;
        home.start_all().await;
        sleep(seconds(120)).await;
        assert!(standby.status(0).groups == 0, "K926: the witness has set the rescue off");
    });
}
