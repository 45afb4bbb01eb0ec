//! What is malformed, forged or not allowed is refused, and changes nothing.

use futures::future::join_all;
use guildhall_client::{Error, Options};
use guildhall_host::Route;
use guildhall_protocol::limits::CHAIN_RECORDS_MAX;
use guildhall_protocol::{
    ChainPart, Content, Frame, HandoffOutcome, Lookup, Operation, Policy, Problem, Record, Refusal,
    Registration, Request, Signature, WIRE_VERSION, decode,
};
use guildhall_server::{Allow, Config};

use guildhall_trunk::{CHANGES_MAX, Change};

use crate::harness::*;

fn entries_logged(site: &Site) -> u64 {
    site.status(site.leader()).logs[0].last_index
}

#[test]
fn oversized_and_malformed_requests_are_refused() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, at, owner) = (scene.wire(None), (&scene.first, 0), key_of("owner"));
        let entry = wire.entry(&owner, scene.stream, text("one of many"));
        let good = wire.submit(vec![entry.clone()]).to_bytes();
        let bodies = [
            Vec::new(),
            [&[WIRE_VERSION + 1], &good[1..]].concat(),
            [&good[..], &[0]].concat(),
            good[..good.len() - 1].to_vec(),
            // A count of two thousand million entries, and a variant number spelt with two bytes.
            [&good[..54], &[0xff, 0xff, 0xff, 0xff, 0x07]].concat(),
            [&[WIRE_VERSION, 0x82, 0][..], &good[2..]].concat(),
            wire.submit(vec![entry; 257]).to_bytes().to_vec(),
            wire.ask(&owner, open(vec![whole(scene.stream); 2], None)).to_bytes().to_vec(),
            vec![0xff; 1 << 20],
        ];
        for body in bodies {
            let frame = decode(&wire.raw(at, Route::Client, body.into()).await[4..]).unwrap();
            assert!(is_bad_request(&frame), "{frame:?}");
        }
        let server = scene.wire(Some(key_of("someone").public()));
        let mut trunk = server.trunk(at, 1, []).await;
        let crowd = server.changes(1, vec![Change::AddReader(owner.public()); CHANGES_MAX + 1]);
        assert_eq!(
            Frame::problem(&server.raw(at, Route::Trunk, crowd).await),
            Some(Problem::Unavailable)
        );
        assert!(drain(&mut trunk, seconds(1)).await.0.is_empty());
        assert!(texts(&history(&scene.owner, scene.stream).await).is_empty());
    });
}

#[test]
fn no_changed_byte_in_a_request_goes_unanswered_or_commits_anything() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, owner) = (scene.home("home").await, key_of("owner"));
        let resident = scene.resident(&home).await;
        scene.join(&resident).await;
        let (client, mut server) = (scene.wire(None), scene.wire(Some(home.key())));
        let (chain, head) = (scene.owner.chain().unwrap(), scene.chatter(70).await);
        let order = resident.key.sign(chain.order(home.key()));
        let statement = Some(scene.owner.snapshot().await.unwrap().statement().clone());
        let requests = [
            client.submit(vec![client.entry(
                &resident.key,
                scene.stream,
                Content::Purge { ranges: vec![0..1, 2..9] },
            )]),
            client.ask(&owner, Operation::Read(whole(scene.stream))),
            client.ask(
                &resident.key,
                Operation::HandOff { order: order.clone(), target: home.hint(), attempt: Some(1) },
            ),
            Request::Chain { group: client.group, known: 0, last: None },
            Request::Witness { group: client.group, chain: chain.part(0, None), statement },
        ];
        server.via = Some(home.key());
        let passed = server.ask(&resident.key, Operation::Read(whole(scene.stream)));
        let steps = server.handoff_steps(&chain, order, home.hint());
        // One change makes a sound `Pass` that waits for this trunk's opening, at whichever replica.
        let _trunks = join_all((0..3).map(|at| server.trunk((&scene.first, at), 1, []))).await;
        let follow = Change::Follow { stream: scene.stream, from: 5, is_light: false };
        let ups = [
            server.backfill(scene.stream, resident.id, 5),
            server.changes(1, [Change::AddReader(resident.id), follow]),
            server.pass(&passed),
        ];
        let bodies = requests.iter().map(|request| (&client, Route::Client, request.to_bytes()));
        let bodies = bodies.chain(steps.into_iter().map(|body| (&server, Route::Server, body)));
        for (wire, route, body) in bodies.chain(ups.map(|body| (&server, Route::Trunk, body))) {
            let changed = |(index, mask): (usize, u8)| {
                let mut body = body.to_vec();
                body[index] ^= mask;
                wire.raw((&scene.first, index % 3), route, body.into())
            };
            let calls = (0..body.len()).flat_map(|index| [(index, 1), (index, 0xff)]).map(changed);
            let late = join_all(calls.map(|call| timeout(seconds(1), call))).await;
            let late = late.iter().position(Result::is_err).map(|call| call / 2);
            assert_eq!(late, None, "no quick answer, with that byte of {route:?} {:?}", &body[..2]);
        }
        assert_eq!(scene.say("unharmed").await, head + 1);
    });
}

#[test]
fn a_flood_of_forgeries_reaches_no_log_and_spoils_no_honest_request_beside_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, owner, site) = (scene.wire(None), key_of("owner"), &scene.first);
        let forged = |number: usize| {
            let mut entry = wire.entry(&owner, scene.stream, text("forged"));
            let mut ask = wire.ask(&owner, every_read(scene.stream).swap_remove(number % 6));
            let Request::Ask(signed) = &mut ask else { unreachable!() };
            match number % 2 {
                0 => (entry.entry.signature, signed.signature) = (Signature::ZERO, Signature::ZERO),
                _ => (entry.entry.salt[15], signed.value.nonce[0]) = (1, 1),
            }
            [wire.submit(vec![entry]), ask]
        };
        let flood: Vec<_> = (0..600).flat_map(forged).collect();
        let attack = || join_all(flood.iter().map(|request| wire.call((site, 0), request)));
        let logged = entries_logged(site);
        for answers in attack().await.chunks(2) {
            assert_eq!(refusal(&answers[0]), Some(Refusal::BadSignature));
            assert!(matches!(answers[1], Frame::Problem(Problem::BadRequest(_))));
        }
        assert_eq!(entries_logged(site), logged);

        let honest = wire.submit(vec![wire.entry(&owner, scene.stream, text("honest"))]);
        tokio::join!(attack(), wire.call((site, 0), &honest), scene.member());
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["honest"]);
    });
}

#[test]
fn a_strangers_own_signature_buys_no_room_in_the_log() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, stranger, site) = (scene.wire(None), key_of("stranger"), &scene.first);
        let (logged, invite) = (entries_logged(site), key_of("guess"));
        let join =
            Content::join(wire.group, scene.stream, &invite, stranger.public(), <_>::default());
        for (content, expected) in
            [(text(&"x".repeat(30_000)), Refusal::NotMember), (join, Refusal::InviteInvalid)]
        {
            let request = wire.submit(vec![wire.entry(&stranger, scene.stream, content)]);
            assert_eq!(refusal(&wire.call((site, 1), &request).await), Some(expected));
        }
        assert_eq!(entries_logged(site), logged);
    });
}

#[test]
fn a_chain_ends_at_its_limit_and_a_longer_one_is_not_taken() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, site, owner) = (scene.wire(None), &scene.first, key_of("owner"));
        let mut chain = guildhall_protocol::Chain::clone(&scene.owner.chain().unwrap());
        let is_tenure_key =
            |secret: &guildhall_protocol::SecretKey| secret.public() == chain.current().key;
        let tenure = site.secrets().into_iter().find(is_tenure_key).unwrap();
        let next = |chain: &guildhall_protocol::Chain| {
            Record::owner(owner.sign(chain.owner_change(owner.public())), &tenure)
        };
        while chain.records().len() < CHAIN_RECORDS_MAX {
            let record = next(&chain);
            chain = chain.appended(&[record]).unwrap();
        }
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        let (group, mut endless) = (wire.group, chain.part(0, None));
        endless.records.push(next(&chain));
        for (shown, kept) in [(endless, 1), (chain.part(0, None), CHAIN_RECORDS_MAX)] {
            let witness = Request::Witness { group, chain: shown, statement: None };
            assert_eq!(wire.call((&home, 0), &witness).await, Frame::Done);
            let frame =
                wire.call((&home, 0), &Request::Chain { group, known: 0, last: None }).await;
            assert!(
                matches!(frame, Frame::Chain(ChainPart { records, .. }) if records.len() == kept)
            );
        }
    });
}

#[test]
fn only_those_whom_the_operator_names_may_register_found_or_hand_in() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let only = |name| Allow::Keys([key_of(name).public()].into());
        let (registrations, groups, handoffs) = (only("ada"), only("ada"), only("ada"));
        let site = Config { registrations, groups, handoffs, ..config("strict", 3) };
        let site = scene.site_with(site).await;
        let forbidden = Error::Declined { server: site.key(), problem: Problem::NotAllowed };
        for (name, expected) in [("ben", Err(forbidden)), ("ada", Ok(()))] {
            let options = Options { home: Some(site.hint()), ..Options::default() };
            let user = scene.device(&key_of(name), options);
            let client = user.group.client();
            assert_eq!(client.register(name).await, expected);
            assert_eq!(client.found(&site.hint(), name, Policy::Full).await.map(drop), expected);
        }
        let declined = Err(Error::HandoffFailed(HandoffOutcome::Declined));
        assert_eq!(scene.owner.hand_off(&site.hint()).await, declined);
        let ada = scene.device(&key_of("ada"), Options::default());
        scene.join(&ada).await;
        assert_eq!(ada.group.hand_off(&site.hint()).await, Err(Refusal::NotAllowed.into()));
        scene.owner.pass_ownership(scene.stream, ada.id).await.unwrap();
        ada.group.hand_off(&site.hint()).await.unwrap();
    });
}

#[test]
fn a_charter_copied_from_a_chain_founds_no_second_group() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let chain = scene.owner.chain().unwrap();
        let Record::Genesis(genesis) = &chain.records()[0] else { unreachable!() };
        for replica in scene.first.replicas() {
            let replay = Request::Found(genesis.charter.clone());
            scene.wire(None).call((&scene.first, replica), &replay).await;
        }
        scene.first.settle().await;
        assert_eq!(scene.first.status(0).groups, 1);
    });
}

#[test]
fn a_home_works_only_for_its_own_users_and_keeps_handles_apart() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, other) = (scene.home("home").await, scene.home("other").await);
        let (ada, ben, mut wire) = (key_of("ada"), key_of("ben"), scene.wire(None));
        let register = |user: &guildhall_protocol::SecretKey, home, handle: &str| {
            Request::Register(user.sign(Registration {
                place: 0,
                user: user.public(),
                home,
                handle: handle.into(),
                certificate: None,
            }))
        };
        let at = (&home, 0);
        assert_eq!(wire.call(at, &register(&ada, home.key(), "ada")).await, Frame::Done);
        let taken = wire.call(at, &register(&ben, home.key(), "ada")).await;
        assert_eq!(taken, Frame::Problem(Problem::HandleTaken));
        for (server, handle) in [(other.key(), "ben"), (home.key(), ""), (home.key(), "b\u{1b}[2J")]
        {
            assert!(is_bad_request(&wire.call(at, &register(&ben, server, handle)).await));
        }

        let (user, hints) = (ben.public(), vec![scene.first.hint()]);
        let lookup = Lookup {
            user,
            home: home.key(),
            group: wire.group,
            known: 0,
            tenure: 0,
            last: None,
            hints,
            certificate: None,
        };
        let unregistered = Frame::Problem(Problem::NotRegistered);
        assert_eq!(wire.call(at, &Request::Lookup(ben.sign(lookup.clone()))).await, unregistered);
        let as_ada = Lookup { user: ada.public(), ..lookup };
        assert!(is_bad_request(&wire.call(at, &Request::Lookup(ben.sign(as_ada.clone()))).await));
        assert!(matches!(wire.call(at, &Request::Lookup(ada.sign(as_ada))).await, Frame::Chain(_)));
        wire.via = Some(home.key());
        let write = wire.submit(vec![wire.entry(&ben, scene.stream, text("hello"))]);
        for request in [wire.ask(&ben, open(Vec::new(), None)), write] {
            assert_eq!(wire.call(at, &request).await, unregistered);
        }
    });
}
