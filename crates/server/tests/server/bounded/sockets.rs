//! A home's sockets for other servers, on this machine's loopback.

use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use guildhall_client::{Client, Environment, Options};
use guildhall_host::{Call, Frames, Host, Lane, Route, Task};
use guildhall_net::{Identity, NetOptions, ServeOptions, serve};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Card, Chain, ChainPart, Charter, Frame, Genesis, GroupId, Hint, Lookup, Operation, Policy,
    RECORD_VERSION, Request, decode,
};
use guildhall_server::{Config, Server};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::harness::*;
use crate::reachable::loopback::{host, listener};

/// As with 512 open files.
const SOCKETS: usize = 64;

async fn start(directory: &Path, name: &str, replicas: usize) -> (Hint, Vec<Task>) {
    let (listeners, addresses): (Vec<_>, Vec<_>) = (0..replicas).map(|_| listener()).unzip();
    let shared =
        Config { addresses: addresses.clone(), replicas: addresses, ..config(name, replicas) };
    let open = async |(replica, listener): (usize, TcpListener)| {
        let directory = directory.join(format!("{name}-{replica}"));
        let config = Config { replica, directory, sealed_directory: None, ..shared.clone() };
        let identity = Identity::new(config.key.seed());
        let host = host(NetOptions {
            allow_loopback: true,
            connections_max: SOCKETS,
            sockets: Arc::new(Semaphore::new(SOCKETS)),
            ..NetOptions::server(identity.clone())
        });
        let server = Server::open(host.clone(), config).await.unwrap();
        Task::spawn(serve(listener, identity, ServeOptions::new(host.threads), server))
    };
    (shared.hint(), join_all(listeners.into_iter().enumerate().map(open)).await)
}

/// What `home` answers when `user` looks `group` up.
async fn look_up(
    host: &Host,
    (user, home): (&str, &Hint),
    group: GroupId,
    hints: Vec<Hint>,
) -> Frame {
    let key = key_of(user);
    let lookup = Lookup {
        user: key.public(),
        home: home.server,
        group,
        known: 0,
        tenure: 0,
        last: None,
        hints,
        certificate: None,
    };
    ask(host, home, Request::Lookup(key.sign(lookup))).await.0
}

/// The first frame of the answer, and the call, which is still open.
async fn ask(host: &Host, home: &Hint, request: Request) -> (Frame, Frames) {
    let (address, body) = (home.addresses[0].as_str().into(), request.to_bytes());
    let call =
        Call { server: home.server.0, address, lane: Lane::Live, route: Route::Client, body };
    let mut frames = Frames::new(host.net.call(call).await.unwrap(), FRAME_BYTES_MAX);
    (decode(&frames.next().await.unwrap().unwrap()).unwrap(), frames)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_users_lookups_leave_their_home_a_socket_for_a_healthy_authority() {
    let (host, directory) = (host(NetOptions::user()), tempfile::tempdir().unwrap());
    let (authority, _first) = start(directory.path(), "first", 3).await;
    let (home, _home) = start(directory.path(), "home", 1).await;
    let client = |name, home| {
        let options = Options { home, time_limit: seconds(60), ..Options::default() };
        Client::new(key_of(name), Environment::from(&host), options)
    };
    for user in ["pest", "ada"] {
        client(user, Some(home.clone())).register(user).await.unwrap();
    }
    // The kernel takes these connections, and nothing is ever said on them.
    let (_silent, address) = listener();

    // Each round holds the sockets for a second or two, which a busy machine may miss.
    for round in 0..10 {
        let group = client("owner", None).found(&authority, "Guild", Policy::Full).await.unwrap();
        let lookups = (0..16).map(|number| {
            let hint = |index| Hint {
                server: key_of(&format!("{round}-{number}-{index}")).public(),
                addresses: vec![address.clone()],
            };
            look_up(
                &host,
                ("pest", &home),
                GroupId([16 * round + number; 32]),
                (0..8).map(hint).collect(),
            )
        });
        // The pest's last lookups wait for seconds, which the next round need not.
        let answer = tokio::select! {
            () = join_all(lookups).then(|_| std::future::pending()) => unreachable!(),
            answer = async {
                sleep(ms(500)).await;
                look_up(&host, ("ada", &home), group.id(), vec![authority.clone()]).await
            } => answer,
        };
        assert!(matches!(answer, Frame::Chain(_)), "another user's lookup gets {answer:?}");
    }
}

/// The pest's request through `home`, in a group that it has made up with its server.
fn request_to_mock(host: &Host, home: &Hint, name: &str, address: &str) -> Request {
    let (pest, mock) = (key_of("pest"), key_of(name));
    let (owner, server) = (pest.public(), mock.public());
    let charter = pest.sign(Charter { version: RECORD_VERSION, owner, server, salt: [0; 16] });
    let made_up = Chain::found(Genesis::sign(charter, key_of("tenure").public(), &mock)).unwrap();
    let hint = Hint { server, addresses: vec![address.into()] };
    let card = Some(mock.sign(Card {
        hint,
        serial: 1,
        name: "mock".into(),
        web: None,
        extensions: <_>::default(),
    }));
    let mut wire = Wire::new(host.clone(), made_up.group());
    wire.via = Some(home.server);
    let mut request = wire.ask(&pest, Operation::Heads);
    let Request::ViaHome { chain, .. } = &mut request else { unreachable!() };
    *chain = Some(ChainPart { skipped: 0, records: made_up.records().to_vec(), card });
    request
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_users_trunks_leave_their_home_a_socket_for_a_healthy_authority() {
    let (host, directory) = (host(NetOptions::user()), tempfile::tempdir().unwrap());
    let (authority, _first) = start(directory.path(), "first", 3).await;
    let (home, _home) = start(directory.path(), "home", 1).await;
    let client = |name, home| {
        let options = Options { home, time_limit: seconds(60), ..Options::default() };
        Client::new(key_of(name), Environment::from(&host), options)
    };
    for user in ["pest", "ada"] {
        client(user, Some(home.clone())).register(user).await.unwrap();
    }
    let ((_silent, address), mut waiting) = (listener(), tokio::task::JoinSet::new());
    for round in 0..10 {
        let group = client("owner", None).found(&authority, "Guild", Policy::Full).await.unwrap();
        // A connection takes only so many calls.
        let pest = self::host(NetOptions::user());
        for number in 0..SOCKETS {
            let request = request_to_mock(&pest, &home, &format!("{round}-{number}"), &address);
            let (pest, home) = (pest.clone(), home.clone());
            waiting.spawn(async move { ask(&pest, &home, request).await });
        }
        sleep(seconds(1)).await;
        let answer = look_up(&host, ("ada", &home), group.id(), vec![authority.clone()]).await;
        let is_found = matches!(answer, Frame::Chain(_));
        assert!(is_found, "one user's trunks have taken the sockets: {answer:?}");
    }
}
