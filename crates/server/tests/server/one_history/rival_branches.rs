//! An authority that keeps an owner's order can sign two tenures with one number.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::{Error, Fault, Group, GroupState, Options, Session, View};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::*;
use guildhall_server::Server;
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest};
use parking_lot::Mutex;

use crate::harness::*;

fn only(frame: Frame) -> Response {
    stream::iter([frame.to_bytes()]).boxed()
}

fn released(chain: &Chain, succession: Signed<Succession>, by: &SecretKey) -> Chain {
    chain.clone().appended(&[Record::Handoff(Handoff::release(succession, by))]).unwrap()
}

async fn chain_at(scene: &Scene, site: &Site) -> Vec<Record> {
    let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
    let Frame::Chain(part) = scene.wire(None).call((site, 0), &request).await else { panic!() };
    part.records
}

pub async fn show(scene: &Scene, site: &Site, chain: ChainPart) {
    let witness = Request::Witness { group: scene.owner.id(), chain, statement: None };
    assert_eq!(scene.wire(None).call((site, 0), &witness).await, Frame::Done);
}

async fn new_link(scene: &Scene) -> InviteLink {
    scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap()
}

async fn join(user: &User, link: &InviteLink) -> Result<Session, Error> {
    user.group.join(link, &View::default()).await
}

/// Panics unless `group` holds evidence against the first server, and has called nobody a liar.
fn blames_only_the_source(scene: &Scene, group: &Group) {
    let incidents = group.take_incidents();
    assert!(!incidents.iter().any(|it| matches!(it.fault, Fault::Lied(_))), "{incidents:?}");
    let mut own = incidents.iter().filter(|it| it.server == scene.first.key());
    let evidence =
        own.find_map(|it| if let Fault::Forked(it) = &it.fault { Some(it) } else { None });
    assert_eq!(evidence.expect("evidence").check().map(|it| it.tenures), Ok([0, 0]));
}

#[test]
fn an_ask_that_was_sent_to_a_rival_tenure_is_of_no_use_at_the_true_one() {
    // A succession does not prove that its server holds the key, so the rival can name the true one.
    for has_true_key in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (member, chain) = (scene.member().await, scene.owner.chain().unwrap());
            let (outgoing, server) = (scene.tenure_key(&scene.first, 0), &scene.first.config.key);
            let order = key_of("owner").sign(chain.order(server.public()));
            let second = scene.hand_off("second").await;
            let true_key = scene.owner.chain().unwrap().current().key;
            let key = if has_true_key { true_key } else { key_of("rival").public() };
            let rival = released(&chain, server.sign(Succession { order, key }), &outgoing);
            let stolen = Arc::new(Mutex::new(None));
            let steal = stolen.clone();
            scene.first.alter(move |called, _| {
                let is_new = |it: &Request| it.ask().is_some_and(|ask| ask.value.tenure == 1);
                called.request().filter(is_new).map(|it| steal.lock().replace(it));
                only(Frame::Chain(rival.part(0, None)))
            });
            let _ = timeout(seconds(3), member.group.resume(&View::default())).await;
            let request = stolen.lock().take().expect("an ask for the rival");
            let answer = scene.wire(None).call((&second, 0), &request).await;
            assert!(matches!(answer, Frame::Chain(ChainPart { skipped: 0, .. })), "{answer:?}");
        });
    }
}

#[test]
fn a_direct_ask_that_names_no_record_is_turned_away() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, owner) = (scene.wire(None), key_of("owner"));
        let Request::Ask(ask) = wire.ask(&owner, Operation::Heads) else { unreachable!() };
        let unbound = Request::Ask(owner.sign(Ask { record: None, ..ask.value }));
        let answer = wire.call((&scene.first, 0), &unbound).await;
        assert!(matches!(answer, Frame::Problem(Problem::BadRequest(_))), "{answer:?}");
    });
}

/// A target that is named no homes, which could show it the rival.
struct NoHomes(Arc<Server>);

impl Handler for NoHomes {
    fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
        if request.route == Route::Client
            && let Ok(Request::Mandate(Signed { mut value, .. })) =
                Request::from_bytes(&request.body)
        {
            value.terms.iter_mut().for_each(|terms| terms.homes.clear());
            request.body = Request::Mandate(key_of("owner").sign(value)).to_bytes();
        }
        self.0.clone().handle(request)
    }
}

async fn hand_off_past_the_homes(scene: &Scene, target: &Site) {
    target.replicas().for_each(|at| target.node(at).serve(Arc::new(NoHomes(target.server(at)))));
    scene.owner.hand_off(&target.hint()).await.unwrap();
}

/// The source offers one order twice, and signs a release for each acceptance. It hides the homes
/// from the owner, and shows the dead release to `home`, and from then on to whoever calls it.
async fn release_twice(scene: &Scene, home: &Site) -> Site {
    let (chain, second) = (scene.owner.chain().unwrap(), scene.site("second").await);
    let (order, source) = (key_of("owner").sign(chain.order(second.key())), scene.first.hint());
    let offer = PeerRequest::Offer { attempt: 0, records: chain.records().to_vec(), order, source };
    let wire = scene.wire(Some(scene.first.key()));
    scene.mandate(&chain, &second, 0).await;
    let answer =
        Heard::from_prefixed(&wire.raw((&second, 0), Route::Server, offer.to_bytes()).await);
    let Some(Heard::Peer(PeerFrame::Accepted { succession, card, .. })) = answer else { panic!() };
    let dead = released(&chain, succession, &scene.tenure_key(&scene.first, 0)).part(0, Some(card));
    // An honest source would hear of its own release from that witness, and stand down.
    scene.first.each(|node| scene.world.cut(node.address(), home.node(0).address()));
    show(scene, home, dead.clone()).await;
    scene.world.cut("owner:0", home.node(0).address());
    scene.owner.hand_off(&second.hint()).await.unwrap();
    sleep(seconds(600)).await;
    assert_eq!(chain_at(scene, home).await, dead.records);
    scene.first.alter(move |_, _| only(Frame::Chain(dead.clone())));
    second
}

#[test]
fn a_member_who_was_shown_a_dead_release_is_set_right_by_its_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (reader, writer) = (scene.member().await, scene.member().await);
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        let _second = release_twice(&scene, &home).await;
        reader.group.resume(&View::default()).await.unwrap();
        let entry = scene.wire(None).entry(&writer.key, scene.stream, text("saved"));
        writer.group.commit(entry).await.unwrap();
        for member in [reader, writer] {
            assert_eq!(member.group.chain(), scene.owner.chain());
            blames_only_the_source(&scene, &member.group);
        }
    });
}

#[test]
fn a_home_that_was_shown_a_dead_release_is_set_right_by_its_target() {
    for has_new_link in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let resident = scene.resident(&home).await;
            scene.join(&resident).await;
            let _second = release_twice(&scene, &home).await;
            scene.first.crash_all();
            let (link, newcomer) = (new_link(&scene).await, scene.resident(&home).await);
            if has_new_link {
                assert!(join(&newcomer, &link).await.unwrap().is_via_home());
            } else {
                resident.group.resume(&View::default()).await.unwrap();
                blames_only_the_source(&scene, &resident.group);
            }
            assert_eq!(chain_at(&scene, &home).await, scene.owner.chain().unwrap().records());
        });
    }
}

struct Deaf(Arc<Server>, fn(&Request) -> bool);

impl Handler for Deaf {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        match request.route == Route::Client
            && Request::from_bytes(&request.body).is_ok_and(|it| self.1(&it))
        {
            true => stream::empty().boxed(),
            false => self.0.clone().handle(request),
        }
    }
}

fn deafen(site: &Site, to: fn(&Request) -> bool) {
    site.replicas().for_each(|at| site.node(at).serve(Arc::new(Deaf(site.server(at), to))));
}

/// A dishonest server would not stop when it hears of the true branch from `home`. So it hears nothing.
pub fn hide_branches(home: &Site) {
    deafen(home, |it| matches!(it, Request::Compare { .. }));
}

/// The first server renews its tenure by an order that the owner takes for failed, and keeps that
/// aside while the group goes to a second. Returns that one, and the owner's view of the rival,
/// which the first serves from then on. `meanwhile` runs before the true handoff.
pub async fn serve_a_rival(scene: &Scene, meanwhile: impl AsyncFnOnce(ChainPart)) -> (Site, Group) {
    let device = scene.device(&key_of("owner"), Options::default());
    let homes = scene.world.node("home:0");
    let cut_off_the_home = || {
        scene.first.each(|node| scene.world.cut(node.address(), homes.address()));
        scene.world.cut(device.node.address(), homes.address());
    };
    cut_off_the_home();
    scene.first.settle().await;
    let before = scene.first.back_up();
    device.group.hand_off(&scene.first.hint()).await.unwrap();
    scene.first.settle().await;
    let rival = scene.first.back_up();
    let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
    let Frame::Chain(part) = scene.wire(None).call((&scene.first, 0), &request).await else {
        panic!()
    };
    // It serves again only once its witness has answered.
    scene.world.heal();
    scene.first.restore(&before).await;
    sleep(seconds(1)).await;
    cut_off_the_home();
    meanwhile(part).await;
    let second = scene.site("second").await;
    hand_off_past_the_homes(scene, &second).await;
    sleep(seconds(600)).await;
    // A dishonest server would not stop when it is shown the true branch. So it is shown nothing.
    crate::stage::part(scene, &scene.first, &second);
    scene.first.restore(&rival).await;
    scene.first.server(0).confirm_time(scene.wire(None).now()).await.unwrap();
    scene.world.heal();
    crate::stage::part(scene, &scene.first, &second);
    deafen(&scene.first, |it| matches!(it, Request::Witness { .. }));
    (second, device.group)
}

#[test]
fn a_new_link_brings_a_member_off_a_rival_that_served_them_and_says_so_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let (second, _) = serve_a_rival(&scene, async |_| {}).await;
        let mut session = member.group.resume(&View::default()).await.unwrap();
        let receipt = member.group.send_text(scene.stream, "false").await.unwrap();
        reach(&mut session, scene.stream, receipt.position()).await;
        drop(session);
        let (base, last) = (member.group.state(), scene.say("true").await);

        // Being shown the other branch moves nobody.
        member.group.add_hint(second.hint());
        member.group.snapshot().await.unwrap();
        assert_ne!(member.group.chain(), scene.owner.chain());
        blames_only_the_source(&scene, &member.group);

        let link: InviteLink = new_link(&scene).await.to_string().parse().unwrap();
        let Some(Error::Forked(evidence)) = join(&member, &link).await.err() else { panic!() };
        assert_eq!(evidence.check().map(|it| it.tenures), Ok([0, 0]));
        let events = reach(&mut join(&member, &link).await.unwrap(), scene.stream, last).await;
        assert_eq!(texts(&delivered(&events, scene.stream)), ["true"]);

        // An answer to what was asked on the branch that is left need not fit the new one.
        scene.first.alter(|_, _| {
            only(Frame::Chain(ChainPart { skipped: 3, records: vec![], card: None }))
        });
        sleep(seconds(10)).await;
        member.group.snapshot().await.unwrap();
        blames_only_the_source(&scene, &member.group);

        // Whichever process saves last, the change stays.
        for (mut own, other) in
            [(member.group.state(), base.clone()), (base.clone(), member.group.state())]
        {
            own.merge_since(&base, other);
            assert_eq!(own.chain(), scene.owner.chain().as_deref());
            member.group.client().restore(own).snapshot().await.unwrap();
        }
    });
}

#[test]
fn one_users_link_to_a_rival_moves_no_other_user_of_their_home() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let (resident, absent) = (scene.resident(&home).await, scene.resident(&home).await);
        scene.join(&resident).await;
        scene.join(&absent).await;
        let (_second, rival) = serve_a_rival(&scene, async |_| {}).await;
        // The home takes every call. Only the rival, which would stop, hears no answer about the chain.
        let first = scene.first.key();
        home.alter(move |called, response| match called.request() {
            Some(Request::Compare { .. } | Request::Tell { .. } | Request::Chain { .. })
                if called.caller == Some(first) =>
            {
                response.filter(|_| std::future::ready(false)).boxed()
            }
            _ => response,
        });
        let mut session = resident.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let link = rival.invite(&[scene.stream], HOUR, None).await.unwrap();
        let lured = scene.resident(&home).await;
        assert!(!join(&lured, &link).await.unwrap().is_via_home());
        assert_eq!(lured.group.chain(), rival.chain());

        // Nor does anybody's word but the owner's, or the owner's to another server.
        let chain = rival.chain().unwrap().part(0, None);
        let word = |server| Endorsement { server, group: rival.id(), chain: chain.clone() };
        for word in
            [lured.key.sign(word(home.key())), key_of("owner").sign(word(scene.first.key()))]
        {
            scene.wire(None).call((&home, 0), &Request::Endorse(word)).await;
        }
        let events = reach(&mut session, scene.stream, scene.say("true").await).await;
        assert!(session.is_via_home() && reconnects(&events) == 0);
        assert!(absent.group.resume(&View::default()).await.unwrap().is_via_home());
        assert_eq!(absent.group.chain(), scene.owner.chain());
    });
}

#[test]
fn the_owner_brings_a_home_off_a_rival_that_would_serve_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let resident = scene.resident(&home).await;
        scene.join(&resident).await;
        sleep(seconds(120)).await;
        let _sites = serve_a_rival(&scene, async |rival| show(&scene, &home, rival).await).await;
        home.crash_all();
        home.start_all().await;
        assert!(resident.group.resume(&View::default()).await.unwrap().is_via_home());
        assert_eq!(resident.group.chain(), scene.owner.chain());
    });
}

#[test]
fn a_server_that_was_shown_a_rival_can_still_be_handed_the_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let third = scene.site("third").await;
        let resident = scene.resident(&third).await;
        scene.join(&resident).await;
        // Or the first server would learn of the rival from it, and make no other handoff. The
        // owner's device tells it too, if it has been told of the group by now.
        third.each(|node| scene.world.isolate(node.address()));
        let mislead = async |rival| {
            crate::stage::part(&scene, &scene.first, &third);
            show(&scene, &third, rival).await;
            third.each(|node| scene.world.cut("owner:0", node.address()));
        };
        let (_second, rival) = serve_a_rival(&scene, mislead).await;
        assert_eq!(chain_at(&scene, &third).await, rival.chain().unwrap().records());
        scene.owner.hand_off(&third.hint()).await.unwrap();
    });
}

#[test]
fn nobody_moves_an_authority_off_the_branch_that_it_serves() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (second, rival) = serve_a_rival(&scene, async |_| {}).await;
        let chain = rival.chain().unwrap().part(0, None);
        let word =
            key_of("owner").sign(Endorsement { server: second.key(), group: rival.id(), chain });
        scene.wire(None).call((&second, 0), &Request::Endorse(word)).await;
        assert_eq!(chain_at(&scene, &second).await, scene.owner.chain().unwrap().records());
        scene.say("still served").await;
    });
}

#[test]
fn a_source_gains_nothing_if_the_target_cannot_tell_the_homes() {
    // The source names the home when it is asked, or it did so for an earlier invite.
    for names_homes in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, second) = (scene.home("home").await, scene.site("second").await);
            let user = scene.resident(&home).await;
            scene.join(&user).await;
            home.alter(|called, response| match called.request() {
                Some(Request::Tell { .. }) => stream::empty().boxed(),
                _ => response,
            });
            sleep(seconds(120)).await;
            if !names_homes {
                new_link(&scene).await;
                let key = scene.tenure_key(&scene.first, 0);
                scene.first.alter(move |called, response| match called.operation() {
                    Some(Operation::Homes) => answering(
                        &key,
                        &called,
                        vec![],
                        vec![Verdict::Homes { homes: vec![], last: Hash::ZERO }],
                    ),
                    _ => response,
                });
            }
            scene.first.settle().await;
            let before = scene.first.back_up();
            scene.first.each(|node| scene.world.cut(node.address(), "home:0"));
            scene.owner.hand_off(&second.hint()).await.unwrap();
            sleep(seconds(60)).await;
            scene.first.restore(&before).await;
            scene.world.heal();
            let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
            assert_eq!(receipt.header().tenure, 1);
        });
    }
}

#[test]
fn a_home_leaves_a_branch_that_names_it_for_a_tenure_which_it_never_held() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        scene.join(&user).await;
        // As from a handoff to the home that was abandoned.
        let chain = scene.owner.chain().unwrap();
        let (order, key) = (key_of("owner").sign(chain.order(home.key())), key_of("dead").public());
        let succession = home.config.key.sign(Succession { order, key });
        let dead = released(&chain, succession, &scene.tenure_key(&scene.first, 0));
        let servers = [&scene.first, &second].into_iter().flat_map(|site| &site.config.replicas);
        servers.map(String::as_str).chain(["owner:0"]).for_each(|it| scene.world.cut(it, "home:0"));
        scene.owner.hand_off(&second.hint()).await.unwrap();
        show(&scene, &home, dead.part(0, None)).await;
        assert_eq!(chain_at(&scene, &home).await, chain.records());
        // A user who has been shown it hands it to their home with a request.
        let duped = user.group.client().restore(GroupState::from_chain(dead.clone(), &[]));
        assert!(duped.snapshot().await.is_err());
        assert_eq!(chain_at(&scene, &home).await, dead.records());

        scene.world.heal();
        sleep(seconds(600)).await;
        assert_eq!(duped.snapshot().await.unwrap().statement().value.tenure, 1);
        assert_eq!(duped.chain(), scene.owner.chain());
        blames_only_the_source(&scene, &duped);
    });
}

#[test]
fn an_authority_disowns_a_rival_that_is_a_tenure_ahead_of_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, heir) = (scene.member().await, scene.member().await);
        let (chain, server) = (scene.owner.chain().unwrap(), &scene.first.config.key);
        let (order, key) = (key_of("owner").sign(chain.order(server.public())), key_of("dead"));
        let succession = server.sign(Succession { order, key: key.public() });
        let dead = released(&chain, succession, &scene.tenure_key(&scene.first, 0));
        // The true chain goes on with a record that begins no tenure.
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        let stray =
            member.group.client().restore(GroupState::from_chain(dead, &[scene.first.hint()]));
        assert_eq!(stray.snapshot().await.unwrap().statement().value.tenure, 0);
        assert_eq!(stray.chain().unwrap().owner(), heir.id);
    });
}

#[test]
fn a_target_files_no_release_of_a_copy_that_was_replaced_or_is_not_ready() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (chain, second) = (scene.owner.chain().unwrap(), scene.site("second").await);
        scene.join(&scene.resident(&second).await).await;
        let (order, wire) =
            (key_of("owner").sign(chain.order(second.key())), scene.wire(Some(scene.first.key())));
        let mut accepted = Vec::new();
        for attempt in 0..2 {
            scene.mandate(&chain, &second, attempt).await;
            let (records, order, source) =
                (chain.records().to_vec(), order.clone(), scene.first.hint());
            let offer = PeerRequest::Offer { attempt, records, order, source }.to_bytes();
            let answer = Heard::from_prefixed(&wire.raw((&second, 0), Route::Server, offer).await);
            let Some(Heard::Peer(PeerFrame::Accepted { succession, .. })) = answer else {
                panic!()
            };
            accepted.push(succession);
        }
        for succession in accepted {
            let dead = released(&chain, succession, &scene.tenure_key(&scene.first, 0));
            show(&scene, &second, dead.part(0, None)).await;
            assert_eq!(chain_at(&scene, &second).await.len(), 1);
        }
    });
}

#[test]
fn a_former_authority_disowns_a_rival_of_its_successors_tenure() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let (chain, server) = (scene.owner.chain().unwrap(), &scene.first.config.key);
        let (order, key) = (key_of("owner").sign(chain.order(server.public())), key_of("dead"));
        let succession = server.sign(Succession { order, key: key.public() });
        let dead = released(&chain, succession, &scene.tenure_key(&scene.first, 0));
        let _second = scene.hand_off("second").await;
        let stray =
            member.group.client().restore(GroupState::from_chain(dead, &[scene.first.hint()]));
        stray.snapshot().await.unwrap();
        assert_eq!(stray.chain(), scene.owner.chain());
    });
}

#[test]
fn a_new_link_names_a_record_that_its_maker_had_not_heard_of() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let heir = scene.member().await;
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        let chain = scene.owner.locate().await.unwrap();
        assert_ne!(heir.group.chain().unwrap().last(), chain.last());
        let link = heir.group.invite(&[scene.stream], HOUR, None).await.unwrap();
        assert_eq!(link.last, Some(chain.last()));
    });
}

#[test]
fn a_link_to_an_earlier_invite_names_a_record_that_its_maker_had_not_heard_of() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (heir, maker) = (scene.member().await, scene.member().await);
        scene.owner.pass_ownership(scene.stream, heir.id).await.unwrap();
        let last = Some(scene.owner.locate().await.unwrap().last());
        assert_ne!(maker.group.last_known_link(Vec::new()).last, last);
        assert_eq!(maker.group.link(scene.link.invites.clone()).await.unwrap().last, last);
    });
}

/// The simulation's liars do not tell this lie.
#[test]
fn a_source_ends_an_attempt_in_which_the_target_changes_its_key() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        let (hint, server) = (second.hint(), second.config.key.clone());
        second.alter(|called, response| match called.peer_request() {
            Some(PeerRequest::Copy { .. } | PeerRequest::Fragment { .. }) => {
                stream::empty().boxed()
            }
            _ => response,
        });
        let order = key_of("owner").sign(scene.owner.chain().unwrap().order(second.key()));
        let other = server.sign(Succession { order, key: key_of("dead").public() });
        let rekey = move |frame: bytes::Bytes| match Heard::from_prefixed(&frame) {
            Some(Heard::Peer(PeerFrame::Accepted { card, sizes, is_whole, .. })) => {
                PeerFrame::Accepted { succession: other.clone(), card, sizes, is_whole }.to_bytes()
            }
            _ => frame,
        };
        let attempts = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
        let offered = attempts.clone();
        let change = async {
            sleep(seconds(2)).await;
            // A new leader makes the offer again.
            scene.first.crash_all();
            second.alter(move |called, response| {
                if let Some(PeerRequest::Offer { attempt, .. }) = called.peer_request() {
                    offered.lock().insert(attempt);
                }
                if offered.lock().len() > 1 {
                    response
                } else {
                    response.map(rekey.clone()).boxed()
                }
            });
            scene.first.start_all().await;
        };
        let handoff = timeout(seconds(120), scene.owner.hand_off(&hint));
        tokio::join!(biased; handoff, change).0.expect("the handoff ends").unwrap();
        assert_eq!(attempts.lock().len(), 2);
        scene.say("served").await;
    });
}
