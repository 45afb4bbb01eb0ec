//! Builds that cannot talk say so by version, and those that can ignore each other's additions.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Error, Options, View};
use guildhall_host::{Frames, Handler, Incoming, Response, Route};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Frame, HandoffOutcome, Mismatch, Policy, Problem, PublicKey, WIRE_VERSION,
};
use guildhall_server::Server;

use crate::harness::*;

const LATER: u8 = WIRE_VERSION + 1;

/// A replica, as a later release would run it.
pub enum Later {
    /// It answers only its fellows.
    Incompatible(Arc<Server>),
    /// It and its callers put an addition of this number after each message.
    Adding(Arc<Server>, u8),
}

/// Has `old` speak the wire of release 0.6.0, to `new` too.
pub fn set_back(old: &Site, new: &Site) {
    const WIRE_OF_0_6: u8 = 5;
    /// With a key, it is the one that is called by that server.
    struct Across(Arc<Server>, Option<PublicKey>);
    impl Handler for Across {
        fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
            let version = match (self.1, request.body[0]) {
                (_, first) if request.route.is_internal() => first,
                (Some(old), _) if request.caller == Some(old.0) => WIRE_OF_0_6,
                (Some(_), version) => version,
                (None, WIRE_OF_0_6) => WIRE_VERSION,
                (None, caller) => {
                    let text = Mismatch { caller, called: WIRE_OF_0_6 }.to_string();
                    let refusal = Frame::Problem(Problem::BadRequest(text));
                    return stream::iter([refusal.to_bytes()]).boxed();
                }
            };
            request.body = [&[version], &request.body[1..]].concat().into();
            self.0.clone().handle(request)
        }
    }
    for (site, caller) in [(old, None), (new, Some(old.key()))] {
        site.replicas()
            .for_each(|it| site.node(it).serve(Arc::new(Across(site.server(it), caller))));
    }
}

impl Handler for Later {
    fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
        match &*self {
            Self::Incompatible(server) | Self::Adding(server, _) if request.route.is_internal() => {
                server.clone().handle(request)
            }
            Self::Incompatible(_) => {
                let text = Mismatch { caller: request.body[0], called: LATER }.to_string();
                stream::iter([Frame::Problem(Problem::BadRequest(text)).to_bytes()]).boxed()
            }
            &Self::Adding(ref server, number) => {
                let add = move |message: &[u8]| [message, &[number, 2, 0xaa, 0xbb]].concat();
                request.body = add(&request.body).into();
                let reply = server.clone().handle(request).map(Ok).boxed();
                let next = move |mut frames: Frames| async move {
                    let frame = add(&frames.next().await.ok()??);
                    let length = (frame.len() as u32).to_le_bytes();
                    Some((Bytes::from([&length, &frame[..]].concat()), frames))
                };
                stream::unfold(Frames::new(reply, FRAME_BYTES_MAX), next).boxed()
            }
        }
    }
}

pub fn upgrade(site: &Site, to: impl Fn(Arc<Server>) -> Later) {
    for replica in site.replicas() {
        site.node(replica).serve(Arc::new(to(site.server(replica))));
    }
}

/// The version and key of the last `peer` that `site` could not talk to.
fn last_met(site: &Site, peer: &str) -> Option<(u8, Option<PublicKey>)> {
    let seen = |status: guildhall_server::Status| status.version_mismatches.get(peer).copied();
    site.statuses().into_iter().find_map(seen).map(|seen| (seen.version, seen.server))
}

#[test]
fn a_server_tells_and_counts_each_kind_of_caller_that_speaks_another_version() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (own, other) = (Some(scene.first.key()), Some(key_of("other").public()));
        let callers = [
            ("client", Route::Client, None, vec![1, 0]),
            ("server", Route::Server, other, vec![1, 0]),
            ("replica", Route::Log, own, vec![0, 1, 0]),
        ];
        for (peer, route, key, body) in callers {
            assert_eq!(last_met(&scene.first, peer), None);
            let frame = scene.wire(key).raw((&scene.first, 0), route, body.into()).await;
            let problem = guildhall_protocol::Frame::problem(&frame).unwrap();
            let reported = Mismatch::reported_by(&problem);
            assert_eq!(reported, Some(Mismatch { caller: 1, called: WIRE_VERSION }));
            assert_eq!(last_met(&scene.first, peer), Some((1, key)));
        }
    });
}

#[test]
fn a_user_and_their_home_learn_that_the_authority_speaks_another_version() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (resident, newcomer) = (scene.resident(&home).await, scene.user());
        scene.join(&resident).await;
        upgrade(&scene.first, Later::Incompatible);
        let (server, view) = (scene.first.key(), View::default());
        let incompatible = Some(Error::Incompatible { server, version: LATER });
        assert_eq!(newcomer.group.join(&scene.link, &view).await.err(), incompatible);
        assert_eq!(resident.group.resume(&view).await.err(), incompatible);
        assert_eq!(last_met(&home, "server"), Some((LATER, Some(server))));
    });
}

#[test]
fn a_home_of_another_version_is_named_and_gone_around() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        upgrade(&home, Later::Incompatible);
        let options = Options { home: Some(home.hint()), ..Options::default() };
        let user = scene.device(&key_of("ada"), options);
        let incompatible = Error::Incompatible { server: home.key(), version: LATER };
        assert_eq!(user.group.client().register("ada").await, Err(incompatible));
        assert!(!scene.join(&user).await.is_via_home());
    });
}

#[test]
fn a_handoff_to_a_server_of_another_version_says_so() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        upgrade(&second, Later::Incompatible);
        let failed = Error::HandoffFailed(HandoffOutcome::Incompatible(LATER));
        assert_eq!(scene.owner.hand_off(&second.hint()).await.err(), Some(failed));
        assert_eq!(last_met(&scene.first, "server"), Some((LATER, Some(second.key()))));
    });
}

#[test]
fn additions_to_every_request_and_frame_change_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        for (number, site) in (100..).zip([&scene.first, &second, &home]) {
            upgrade(site, |server| Later::Adding(server, number));
        }
        let user = scene.resident(&home).await;
        let mut session = scene.join(&user).await;
        scene.chatter(200).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        reach(&mut session, scene.stream, scene.say("moved").await).await;
        assert_eq!(texts(&history(&user.group, scene.stream).await).len(), 201);
        assert!(session.is_via_home() && user.group.take_incidents().is_empty());
    });
}

#[test]
fn a_replica_of_another_wire_version_is_a_stranger_to_the_log() {
    for version in [1, 2] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            site.crash(2);
            // For log 0, from replica 2 to replica 0.
            let letter = vec![0, version, 2, 0];
            scene.wire(Some(site.key())).raw((site, 0), Route::Log, letter.into()).await;
            let differences = &site.status(0).logs[0].differences;
            assert_eq!(differences[..], [guildhall_log::Difference::Release { replica: 2 }]);
        });
    }
}
