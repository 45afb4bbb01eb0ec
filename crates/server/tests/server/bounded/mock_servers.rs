//! A server that a user has made up takes only so much of an honest one's sockets and memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Host, Incoming, Net, NetError, Reply, Response};
use guildhall_protocol::{
    Card, Chain, Charter, Genesis, Hint, Operation, Policy, RECORD_VERSION, Request,
};
use guildhall_server::peers::PeerRequest;

use crate::harness::*;

const MIB: u64 = 1 << 20;

/// As with 512 open files.
const SOCKETS: usize = 64;

/// Says that it has [`SOCKETS`], and refuses no call, so that the mocks can count what is taken.
struct FewSockets(Arc<dyn Net>);

impl Net for FewSockets {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.0.call(call)
    }

    fn links_max(&self) -> usize {
        SOCKETS
    }
}

/// Answers nothing. Each open call holds a clone.
struct Silent;

impl Handler for Silent {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        stream::pending().inspect(move |_| drop(self.clone())).boxed()
    }
}

/// Starts a silent server. Returns it, and a request through `home` in a group that `user` has made up with it.
fn mock(scene: &Scene, name: &str, user: &User, home: &Site) -> (Arc<Silent>, Request) {
    let (key, address, silent) = (key_of(name), format!("{name}:7400"), Arc::new(Silent));
    let (server, node) = (key.public(), scene.world.node(&address));
    node.start(Some(server.0));
    node.serve(silent.clone());
    let charter = Charter { version: RECORD_VERSION, owner: user.id, server, salt: [0; 16] };
    let genesis = Genesis::sign(user.key.sign(charter), key_of("tenure").public(), &key);
    let (made_up, hint) =
        (Chain::found(genesis).unwrap(), Hint { server, addresses: vec![address] });
    let card = key.sign(Card {
        hint,
        serial: 1,
        name: "mock".into(),
        web: None,
        extensions: <_>::default(),
    });
    let mut wire = scene.wire(None);
    (wire.group, wire.via, wire.reader) = (made_up.group(), Some(home.key()), None);
    let mut request = wire.ask(&user.key, Operation::Heads);
    let Request::ViaHome { chain, .. } = &mut request else { unreachable!() };
    *chain = Some(made_up.part(0, Some(card)));
    (silent, request)
}

/// How many mocks a home is calling at once, after so many users have each named [`SOCKETS`] of their own.
async fn sockets_taken_by(users: usize) -> usize {
    let scene = Scene::new(Policy::Full).await;
    let (home, wire) = (scene.home("home").await, scene.wire(None));
    home.crash(0);
    let few = |host: Host| Host { net: Arc::new(FewSockets(host.net.clone())), ..host };
    home.try_start_on(0, few).await.unwrap();
    home.settle().await;
    let (mut mocks, mut waiting) = (Vec::new(), Vec::new());
    for _ in 0..users {
        let pest = scene.resident(&home).await;
        for _ in 0..SOCKETS {
            let (silent, request) = mock(&scene, &format!("mock-{}", mocks.len()), &pest, &home);
            mocks.push((Arc::strong_count(&silent), silent));
            waiting.push(wire.begin((&home, 0), &request).await);
        }
    }
    sleep(ms(500)).await;
    mocks.iter().filter(|(uncalled, silent)| Arc::strong_count(silent) > *uncalled).count()
}

#[test]
fn four_users_trunks_leave_their_home_a_socket() {
    let [one, four] = [1, 4].map(|users| run(sockets_taken_by(users)));
    assert!((1..=SOCKETS / 4).contains(&one), "{one}");
    assert!(four < SOCKETS, "four users' trunks have taken every socket: {four} for {one}");
}

#[test]
#[should_panic(expected = "K84: other accounts have used up the trunks")]
fn a_user_gets_a_trunk_whatever_two_dozen_others_have_opened() {
    let [before, after] = [24, 25].map(|users| run(sockets_taken_by(users)));
    assert!(before >= SOCKETS / 2, "{before}");
    assert!(after > before, "K84: other accounts have used up the trunks: {after} for {before}");
}

#[test]
fn a_source_reads_no_more_of_the_answer_to_an_offer_than_it_has_room_for() {
    const MEMORY_MIB: u64 = 32;
    static PIECE: [u8; MIB as usize] = [0; MIB as usize];
    run(async {
        let scene = Scene::new(Policy::Full).await;
        *scene.first.memory_bytes.lock() = [Some(MEMORY_MIB * MIB); 3];
        scene.first.crash_all();
        scene.first.start_all().await;
        let (target, most_mib) = (scene.site("second").await, Arc::new(AtomicU64::new(0)));
        let counted = most_mib.clone();
        target.alter(move |called, response| {
            if !matches!(called.peer_request(), Some(PeerRequest::Offer { .. })) {
                return response;
            }
            let (counted, prefix) = (counted.clone(), (41_u32 << 20).to_le_bytes().to_vec());
            // Only a call that the source still listens to gets to its next piece.
            let pieces = stream::iter(1..=40).then(async |mib| (sleep(ms(20)).await, mib).1);
            let pieces = pieces.map(move |mib| {
                counted.fetch_max(mib, Relaxed);
                Bytes::from_static(&PIECE)
            });
            stream::iter([prefix.into()]).chain(pieces).chain(stream::pending()).boxed()
        });
        assert!(scene.owner.hand_off(&target.hint()).await.is_err());
        let most_mib = most_mib.load(Relaxed);
        assert!(
            most_mib < MEMORY_MIB,
            "the source holds more of one answer than it has memory: {most_mib} MiB"
        );
    });
}
