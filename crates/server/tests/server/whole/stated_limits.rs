//! What a liar can still do: limits that `docs/promises.md` states, and
//! the open bugs beside them.

use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use guildhall_client::{Error, Fault, View};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    Content, Finding, Frame, HandoffOutcome, Policy, Refusal, Request, Role, Setting, Status,
    decode_message,
};
use guildhall_server::Server;
use guildhall_server::peers::{NextStep, PeerRequest};

use crate::harness::*;
use crate::stage::part;

async fn resident() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    (scene, home, user)
}

/// What a tail delivers within `spell` of some news, if its home says only that it is idle.
async fn heard_past_a_muting_home(spell: Duration) -> Vec<String> {
    let (scene, home, user) = resident().await;
    let mute = |frame: bytes::Bytes| match decode_message(&frame[4..]) {
        Ok(Frame::Tail(_)) => Frame::Status(Status::Idle).to_bytes(),
        _ => frame,
    };
    home.alter(move |_, response| response.map(mute).boxed());
    let mut session = user.group.resume(&View::default()).await.unwrap();
    catch_up(&mut session).await;
    assert!(session.is_via_home());
    scene.say("news").await;
    texts(&delivered(&read_for(&mut session, spell).await, scene.stream))
}

#[test]
fn a_home_cannot_make_a_busy_stream_look_idle_for_long() {
    assert_eq!(run(heard_past_a_muting_home(seconds(43))), ["news"]);
}

/// An honest home may lag by 10 s, and a frozen replica is noticed in about as long.
#[test]
#[should_panic(expected = "K66: the tail still looks idle")]
fn a_muted_tail_is_noticed_about_as_soon_as_a_frozen_one() {
    let heard = run(heard_past_a_muting_home(seconds(20)));
    assert_eq!(heard, ["news"], "K66: the tail still looks idle");
}

#[test]
fn a_history_that_is_merely_shorter_leaves_evidence() {
    for is_read in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            scene.first.settle().await;
            let before = scene.first.back_up();
            let position = scene.say("taken back").await;
            if is_read {
                scene.owner.snapshot().await.unwrap();
            }
            scene.first.restore_as_liar(&before).await;

            let group = scene.owner.client().restore(scene.owner.state());
            group.snapshot().await.unwrap_err();
            let findings = group.take_incidents().into_iter().filter_map(|it| match it.fault {
                Fault::Forked(evidence) => evidence.check().ok(),
                _ => None,
            });
            let expected = Finding { stream: scene.stream, position, tenures: [0, 0] };
            assert_eq!(Vec::from_iter(findings), [expected]);
        });
    }
}

/// Whether the group has gone to `target`, whatever the owner was told.
async fn hand_off(scene: &Scene, target: &Site) -> bool {
    let _ = scene.owner.hand_off(&target.hint()).await;
    target.status(target.leader()).groups == 1
}

#[test]
fn a_refusal_that_the_source_keeps_from_the_target_does_not_hold_there() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        let topic = Content::Set(Setting::Topic("refused".into()));
        let entry = user.group.sign(scene.stream, topic).await.unwrap();
        assert_eq!(user.group.commit(entry.clone()).await, Err(Refusal::NotAllowed.into()));
        scene.first.restore(&before).await;
        scene.owner.set_role(scene.stream, user.id, Role::Moderator).await.unwrap();

        assert!(hand_off(&scene, &second).await);
        assert_eq!(user.group.commit(entry).await.unwrap().header().tenure, 1);
    });
}

#[test]
fn a_target_takes_a_copy_without_a_message_that_only_its_author_has_seen() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
        scene.first.restore(&before).await;

        assert!(hand_off(&scene, &second).await);
        assert!(!ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id()));
        let error = user.group.snapshot().await.unwrap_err();
        let is_told = matches!(error, Error::Forked(_) | Error::Lied { .. });
        assert!(is_told, "the author is not told: {error:?}");
    });
}

/// The source shows the owner no such circle, as if she had left it from another device.
#[test]
fn a_target_takes_no_copy_without_a_circle_that_the_owner_last_saw_ten_minutes_ago() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let circle = scene.circle(&[]).await;
        scene.first.restore(&before).await;
        sleep(seconds(600)).await;

        let handed = scene.owner.hand_off(&second.hint()).await;
        assert_eq!(handed, Err(Error::CirclesMissing { circles: vec![circle] }));
    });
}

#[test]
fn a_target_takes_no_copy_without_a_message_that_a_home_has_relayed() {
    for goes_on in [false, true] {
        run(async {
            let (scene, home, user) = resident().await;
            let (other, second) = (scene.member().await, scene.site("second").await);
            let mut session = user.group.resume(&View::default()).await.unwrap();
            scene.first.settle().await;
            let before = scene.first.back_up();
            let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
            reach(&mut session, scene.stream, receipt.position()).await;
            // A liar does not heed its witness.
            part(&scene, &scene.first, &home);
            scene.first.restore_as_liar(&before).await;
            if goes_on {
                other.group.send_text(scene.stream, "in its place").await.unwrap();
            }

            let outcome = scene.owner.hand_off(&second.hint()).await;
            assert_eq!(outcome, Err(Error::HandoffFailed(HandoffOutcome::CopyFailed)));
            assert_eq!(second.status(second.leader()).groups, 0);
            scene.owner.move_despite_loss(&second.hint()).await.unwrap();
        });
    }
}

#[test]
fn a_home_that_is_ahead_of_each_request_for_the_promise_stops_no_handoff() {
    run(async {
        let (scene, home, user) = resident().await;
        let second = scene.site("second").await;
        second.replicas().for_each(|it| second.node(it).serve(Arc::new(Late(second.server(it)))));
        let _session = user.group.resume(&View::default()).await.unwrap();
        let (writer, at_home) = (scene.member().await, home.meter());
        let chatter = async {
            loop {
                writer.group.send_text(scene.stream, "more").await.unwrap();
                sleep(ms(50)).await;
            }
        };
        tokio::select! {
            biased;
            is_there = sleep(seconds(5)).then(|()| hand_off(&scene, &second)) => assert!(is_there),
            () = chatter => {}
        }
        let is_for_chain = |it: &Called| matches!(it.request(), Some(Request::Chain { .. }));
        assert!(at_home.calls(is_for_chain).len() > 1, "no request was behind the home");
    });
}

/// A target that each request for the promise reaches late.
struct Late(Arc<Server>);

impl Handler for Late {
    fn handle(self: Arc<Self>, call: Incoming) -> Response {
        let request =
            PeerRequest::from_bytes(&call.body).ok().filter(|_| call.route == Route::Server);
        if !matches!(request, Some(PeerRequest::Copy { then: NextStep::Promise(_), .. })) {
            return self.0.clone().handle(call);
        }
        sleep(ms(3200)).map(move |()| self.0.clone().handle(call)).flatten_stream().boxed()
    }
}
