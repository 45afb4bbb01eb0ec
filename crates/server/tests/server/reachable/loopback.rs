//! The server on real sockets and threads, all on this machine's loopback.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use guildhall_client::{Client, Environment, Error, Options};
use guildhall_host::{Call, Frames, Host, Lane, Net, NetError, Reply, Route, Task};
use guildhall_net::{
    Identity, NetOptions, ServeOptions, SystemThreads, listen, serve, system_host,
};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Hint, Policy, PublicKey, Request};
use guildhall_server::{Config, Server};
use tokio::net::TcpListener;

use crate::harness::*;

pub struct Running {
    pub hint: Hint,
    servers: Vec<(Arc<Server>, Task)>,
    _directory: tempfile::TempDir,
}

pub fn host(options: NetOptions) -> Host {
    system_host(NetOptions { threads: Some(Arc::new(SystemThreads::with_cores(2))), ..options })
}

pub fn listener() -> (TcpListener, String) {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

pub async fn start(name: &str, replicas: usize, allow_loopback: bool) -> Running {
    let (listeners, addresses): (Vec<_>, Vec<_>) = (0..replicas).map(|_| listener()).unzip();
    let directory = tempfile::tempdir().unwrap();
    let shared =
        Config { addresses: addresses.clone(), replicas: addresses, ..config(name, replicas) };
    let open = async |(replica, listener): (usize, TcpListener)| {
        let directory = directory.path().join(replica.to_string());
        let config = Config { replica, directory, sealed_directory: None, ..shared.clone() };
        let identity = Identity::new(config.key.seed());
        let host = host(NetOptions { allow_loopback, ..NetOptions::server(identity.clone()) });
        let server = Server::open(host.clone(), config).await.unwrap();
        let serving = serve(listener, identity, ServeOptions::new(host.threads), server.clone());
        (server, Task::spawn(serving))
    };
    let servers = join_all(listeners.into_iter().enumerate().map(open)).await;
    Running { hint: shared.hint(), servers, _directory: directory }
}

impl Running {
    pub async fn stop(self) {
        join_all(self.servers.iter().map(|(server, _)| server.shutdown())).await;
    }
}

pub fn client(host: &Host, name: &str, home: Option<Hint>) -> Client {
    let options = Options { home, time_limit: seconds(60), ..Options::default() };
    Client::new(key_of(name), Environment::from(host), options)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_users_hint_leads_a_server_to_a_private_address_only_if_its_operator_allows() {
    let host = host(NetOptions::user());
    for allowed in [false, true] {
        let (server, (bait, address)) = (start("home", 1, allowed).await, listener());
        let user = client(&host, "ada", Some(server.hint.clone()));
        user.register("ada").await.unwrap();
        let addresses = vec![address.clone(), address.replace("127.0.0.1", "localhost")];
        let hints = vec![Hint { server: key_of("bait").public(), addresses }];
        let (home, group) = (server.hint.server, guildhall_protocol::GroupId([7; 32]));
        let lookup = guildhall_protocol::Lookup {
            last: None,
            user: user.user(),
            home,
            group,
            known: 0,
            tenure: 0,
            hints,
            certificate: None,
        };
        call(&host, &server.hint, &Request::Lookup(key_of("ada").sign(lookup))).await;
        let patience = if allowed { seconds(30) } else { ms(200) };
        assert_eq!(timeout(patience, bait.accept()).await.is_ok(), allowed);
        server.stop().await;
    }
}

/// A network on which no other server answers.
struct OnlyTo(PublicKey, Arc<dyn Net>);

impl Net for OnlyTo {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        if call.server == self.0.0 {
            self.1.call(call)
        } else {
            Box::pin(async { Err(NetError::Forbidden) })
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owners_order_does_not_lead_a_server_to_a_private_address() {
    let (host, (bait, address)) = (host(NetOptions::user()), listener());
    let server = start("first", 3, false).await;
    // The owner calls the target too, and may.
    let net = Arc::new(OnlyTo(server.hint.server, host.net.clone()));
    let owner = client(&Host { net, ..host }, "owner", None);
    let group = owner.found(&server.hint, "Guild", Policy::Full).await.unwrap();
    let target = Hint { server: key_of("bait").public(), addresses: vec![address] };
    tokio::select! {
        _ = bait.accept() => panic!("the server connected"),
        ended = group.hand_off(&target) => assert!(matches!(ended, Err(Error::HandoffFailed(_)))),
    }
    server.stop().await;
}

/// Returns how long the first replica took to answer.
pub async fn call(host: &Host, server: &Hint, request: &Request) -> Duration {
    let (address, body) = (server.addresses[0].as_str().into(), request.to_bytes());
    let call =
        Call { server: server.server.0, address, lane: Lane::Live, route: Route::Client, body };
    let began = Instant::now();
    let mut frames = Frames::new(host.net.call(call).await.unwrap(), FRAME_BYTES_MAX);
    frames.next().await.unwrap().unwrap();
    began.elapsed()
}
