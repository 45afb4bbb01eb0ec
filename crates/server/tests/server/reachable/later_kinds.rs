//! Servers and clients meet the kinds and fields of a later release.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::{Error, View};
use guildhall_host::{Frames, Handler, Incoming, Response, Route};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Content, Extension, Extensions, Frame, HandoffOutcome, Operation, Policy, Problem, Provision,
    Request, Setting, ShortExtension, Status, WIRE_VERSION,
};
use guildhall_server::Server;

use crate::harness::*;

/// A tag that may be passed over, and one that must be understood.
const MAY: u8 = 0x7e;
const MUST: u8 = 0xfe;

#[derive(Clone, Copy)]
enum Way {
    /// It puts a frame and a status with this tag before each of its frames.
    Saying(u8),
    /// Other servers call it with an addition that must be understood.
    Needed,
}

struct Meeting(Arc<Server>, Way);

impl Handler for Meeting {
    fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
        let server = self.0.clone();
        match self.1 {
            Way::Saying(tag) if request.route != Route::Log => {
                let status = Status::Later(ShortExtension::new(tag, &[1]).unwrap());
                let later = [Frame::Later(Extension::new(tag, &"news")), Frame::Status(status)];
                let later = later.map(|it| it.to_bytes());
                let frames = Frames::new(server.handle(request).map(Ok).boxed(), FRAME_BYTES_MAX);
                let next = async |mut it: Frames| Some((it.next_prefixed().await.ok()??, it));
                let with = move |frame| stream::iter(later.clone().into_iter().chain([frame]));
                stream::unfold(frames, next).flat_map(with).boxed()
            }
            Way::Needed if request.route == Route::Server => {
                request.body = [&request.body[..], &[MUST, 0]].concat().into();
                server.handle(request)
            }
            _ => server.handle(request),
        }
    }
}

fn meet(site: &Site, way: Way) {
    for replica in site.replicas() {
        site.node(replica).serve(Arc::new(Meeting(site.server(replica), way)));
    }
}

#[test]
fn frames_that_may_be_skipped_change_nothing_for_users_trunks_and_handoffs() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        [&scene.first, &second, &home].into_iter().for_each(|it| meet(it, Way::Saying(MAY)));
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
fn only_the_authority_can_say_that_a_program_needs_an_upgrade() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (user, view) = (scene.resident(&home).await, View::default());
        meet(&home, Way::Saying(MUST));
        assert!(!scene.join(&user).await.is_via_home());
        scene.first.replicas().for_each(|replica| scene.first.crash(replica));
        let error = user.group.resume(&view).await.err();
        assert!(matches!(error, Some(Error::Unreachable { .. })), "{error:?}");
    });
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        meet(&scene.first, Way::Saying(MUST));
        let error = member.group.resume(&View::default()).await.err();
        assert_eq!(error, Some(Error::Outdated { server: scene.first.key() }));
    });
}

#[test]
fn a_home_passes_on_what_it_does_not_know_and_the_authority_takes_none_of_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        let (size, kind) = (scene.say("before").await, Extension::new(MAY, &1_u8));
        let unsupported = Frame::Problem(Problem::Unsupported);
        for (site, via) in [(&scene.first, None), (&home, Some(home.key()))] {
            let mut wire = scene.wire(None);
            wire.via = via;
            let entry = |content| wire.entry(&user.key, scene.stream, content);
            let mut annexed = entry(text("hello"));
            annexed.entry.annex.extensions = Extensions::NONE.with(MAY, &1_u8);
            annexed.entry = annexed.entry.signed(&user.key, wire.group, scene.stream);
            let kinds = [Content::Later(kind.clone()), Content::Set(Setting::Later(kind.clone()))];
            let writes = kinds.map(entry).into_iter().chain([annexed]);
            let asks = [wire.ask(&user.key, Operation::Later(kind.clone()))];
            for request in writes.map(|it| wire.submit(vec![it])).chain(asks) {
                assert_eq!(wire.call((site, 0), &request).await, unsupported);
            }
            for tag in [MAY, MUST] {
                let mut ask = wire.ask(&user.key, Operation::Heads).ask().unwrap().value.clone();
                ask.extensions = Extensions::NONE.with(tag, &1_u8);
                let request = Request::for_ask(&user.key, user.key.sign(ask), [0; 16]);
                let answer = wire.call((site, 0), &request).await;
                assert_eq!(answer.statement().is_some(), tag == MAY, "{answer:?}");
            }
        }
        let (wire, chain) = (scene.wire(None), scene.owner.chain().unwrap());
        let provision = Provision::Later(ShortExtension::new(MAY, &[1]).unwrap());
        let amend = Request::Amend(key_of("owner").sign(chain.amendment(provision)));
        assert_eq!(wire.call((&scene.first, 0), &amend).await, unsupported);
        assert_eq!(scene.say("after").await, size + 1);
    });
}

#[test]
fn a_call_of_an_unknown_kind_is_unsupported_on_every_route() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let wire = scene.wire(Some(scene.first.key()));
        use Route::*;
        for route in [Client, Server, Trunk, Replica, Sibling, Front] {
            let frame = wire.raw((&scene.first, 0), route, vec![WIRE_VERSION, MAY, 7].into()).await;
            assert_eq!(Frame::problem(&frame), Some(Problem::Unsupported), "{route:?}");
        }
    });
}

#[test]
fn a_server_that_lacks_what_a_group_needs_is_neither_its_standby_nor_its_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        meet(&second, Way::Needed);
        assert!(scene.owner.set_standby(Some(&second.hint())).await.is_err());
        let declined = Error::HandoffFailed(HandoffOutcome::Declined);
        assert_eq!(scene.owner.hand_off(&second.hint()).await.err(), Some(declined));
        let chain = scene.owner.chain().unwrap();
        assert_eq!((chain.current().number, chain.provisions().standby), (0, None));
        scene.say("still here").await;
    });
}
