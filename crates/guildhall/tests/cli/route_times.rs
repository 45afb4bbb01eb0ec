//! How long the client takes to find another way, with real servers and sockets.
//!
//! `cargo test -p guildhall --test cli route_times -- --nocapture` prints the figures in
//! `journal/decisions/client-routing.md`. They depend on the machine, so only a hang or a wrong order fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, join_all};
use guildhall::local::LocalServer;
use guildhall_client::{Client, Environment, Event, Group, Options, Session, View};
use guildhall_host::{Call, Net, NetError, Reply};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Hint, InviteLink, Policy, SecretKey};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

const MEMBERS: usize = 20;
/// Longer than a spot check takes to come.
const PATIENCE: Duration = Duration::from_secs(180);

/// Users call the authority's own addresses, and servers the relays that it advertises.
struct Unrelayed(Arc<dyn Net>, BTreeMap<String, String>);

impl Unrelayed {
    fn own<'a>(&'a self, address: &'a str) -> &'a str {
        self.1.get(address).map_or(address, String::as_str)
    }
}

impl Net for Unrelayed {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.0.call(Call { address: self.own(&call.address).into(), ..call })
    }

    fn close(&self, address: &str) {
        self.0.close(self.own(address));
    }

    fn progress(&self, address: &str) -> u64 {
        self.0.progress(self.own(address))
    }
}

/// Passes bytes on until `cut`, and then holds every connection and says nothing.
async fn relay(listener: TcpListener, to: String, cut: watch::Receiver<bool>) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (Ok(mut far), mut cut) = (TcpStream::connect(&to).await, cut.clone()) else { continue };
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = async { _ = cut.wait_for(|cut| *cut).await } => std::future::pending().await,
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
            }
        });
    }
}

struct Scene {
    world: World,
    authority: LocalServer,
    home: LocalServer,
    relays: BTreeMap<String, String>,
    cut: watch::Sender<bool>,
}

impl Scene {
    async fn new() -> (Self, Group, InviteLink) {
        let (world, cut) = (World::new(), watch::Sender::new(false));
        let (mut authority, mut relays) = (world.stopped_server("first", 3), BTreeMap::new());
        for address in &mut authority.hint.addresses {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let own = std::mem::replace(address, listener.local_addr().unwrap().to_string());
            relays.insert(address.clone(), own.clone());
            tokio::spawn(relay(listener, own, cut.subscribe()));
        }
        let public = format!("public_addresses = {:?} #", authority.hint.addresses);
        edit_config(&authority, "# public_addresses", &public);
        start(&mut authority);
        let scene = Self { home: world.server("home", 1), world, authority, relays, cut };
        let owner = scene.client(None).found(&scene.authority.hint, "Guild", Policy::Full).await;
        let (owner, hour) = (owner.unwrap(), Duration::from_secs(3600));
        let link = owner.invite(&[owner.id().stream()], hour, None).await.unwrap();
        (scene, owner, link)
    }

    fn client(&self, home: Option<Hint>) -> Client {
        let host = system_host(NetOptions::user());
        let net = Arc::new(Unrelayed(host.net.clone(), self.relays.clone()));
        let (key, options) = (SecretKey::from_seed(host.random.bytes()), Options::default());
        Client::new(key, Environment { net, ..(&host).into() }, Options { home, ..options })
    }

    /// Their tails have been quiet for two seconds.
    async fn members(&self, link: &InviteLink, count: usize) -> Vec<Session> {
        join_all((0..count).map(async |_| {
            let client = self.client(Some(self.home.hint.clone()));
            client.register(&format!("{:.12}", client.user())).await.unwrap();
            let mut session = client.join(link, &View::default()).await.unwrap();
            while timeout(Duration::from_secs(2), session.next()).await.is_ok() {}
            session
        }))
        .await
    }
}

fn signal(server: &LocalServer, signal: Signal) {
    let ids = server.process_ids().into_iter().filter_map(|id| Pid::from_raw(id as i32));
    ids.for_each(|id| kill_process(id, signal).unwrap());
}

async fn write(group: &Group) -> u64 {
    group.send_text(group.id().stream(), "hello").await.unwrap().position()
}

/// Times each member's tail up to `position`, and a write of theirs if they `are_writing`.
async fn time_members(what: &str, sessions: &mut [Session], position: u64, are_writing: bool) {
    let began = Instant::now();
    let times = join_all(sessions.iter_mut().map(async |session| {
        let group = session.group().clone();
        let tail = async {
            while !matches!(session.next().await, Ok(Some(Event::Commits { head, .. })) if head.position >= position) {}
            began.elapsed()
        };
        let write = async {
            if are_writing {
                write(&group).await;
            }
            are_writing.then(|| began.elapsed())
        };
        tokio::join!(tail, write)
    }));
    let (tails, writes): (Vec<_>, Vec<_>) =
        timeout(PATIENCE, times).await.expect(what).into_iter().unzip();
    let (tail, write) = (tails.iter().max().unwrap(), writes.iter().max().unwrap());
    println!("{what}: the last tail {tail:.2?}, the last write {write:.2?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_home_is_cut_off() {
    for are_writing in [false, true] {
        let (scene, owner, link) = Scene::new().await;
        let mut sessions = scene.members(&link, MEMBERS).await;
        write(&owner).await;
        sleep(Duration::from_millis(200)).await;
        scene.cut.send_replace(true);
        time_members("cut off", &mut sessions, write(&owner).await, are_writing).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_home_freezes() {
    let (scene, owner, link) = Scene::new().await;
    let mut sessions = scene.members(&link, MEMBERS).await;
    signal(&scene.home, Signal::STOP);
    time_members("frozen", &mut sessions, write(&owner).await, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_retired_server_is_switched_off() {
    let (mut scene, owner, link) = Scene::new().await;
    let second = scene.world.server("second", 3);
    let mut sessions = scene.members(&link, MEMBERS).await;
    // The home hears nothing of the handoff from the old server.
    signal(&scene.home, Signal::STOP);
    owner.hand_off(&second.hint).await.unwrap();
    stop_all(&mut scene.authority, Signal::KILL);
    scene.cut.send_replace(true);
    signal(&scene.home, Signal::CONT);
    time_members("retired", &mut sessions, write(&owner).await, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn fifty_messages() {
    let (scene, _owner, link) = Scene::new().await;
    let group = scene.members(&link, 1).await[0].group().clone();
    let fifty = async |what: &str, gap: Duration| {
        let (began, calls) = (Instant::now(), AtomicUsize::new(0));
        let sends = (0..50).map(async |index| {
            sleep(gap * index).await;
            (calls.fetch_add(1, Ordering::Relaxed), write(&group).await)
        });
        let positions = BTreeMap::from_iter(join_all(sends).await);
        println!("50 {what}: {:.1?}", began.elapsed());
        assert!(positions.values().is_sorted(), "{what}: {positions:?}");
    };
    for _ in 0..5 {
        fifty("at once", Duration::ZERO).await;
    }
    let outage = async {
        signal(&scene.authority, Signal::STOP);
        sleep(Duration::from_secs(6)).await;
        signal(&scene.authority, Signal::CONT);
    };
    tokio::join!(fifty("in an outage of 6 s", Duration::from_millis(100)), outage);
}
