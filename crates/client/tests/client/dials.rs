//! What one user dials while the authority is in trouble. A crowd does the same all at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, stream};
use guildhall_client::{Client, Environment, Group, Options, Session, View};
use guildhall_host::{Call, Lane, Net, NetError, Reply, Stage};
use guildhall_protocol::{Frame, Hint, InviteLink, Policy, Problem, Status};
use guildhall_testhost::{Node, run};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::federation::*;
use crate::tamper::Tamper;

const ROUND_TRIP: Duration = Duration::from_millis(40);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// Its hosts take connections, and nothing more happens.
    Silent,
    /// It closes each before the handshake.
    Resets,
    NotServing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Errand {
    Join,
    Return,
    Tail,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Home {
    None,
    Used,
    /// It was late, so the user has gone direct.
    Left,
    /// It has three replicas, and is used.
    Replicated,
}

/// With when it fails, if it does.
type Connection = (watch::Sender<Stage>, Option<Instant>);

/// Counts connections to any server, and plays the authority's five replicas once they are in trouble.
struct Dialler {
    net: Arc<Tamper>,
    authority: Hint,
    trouble: Mutex<Option<Trouble>>,
    connections: Mutex<BTreeMap<String, Connection>>,
    dials: AtomicU32,
}

impl Net for Dialler {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let trouble = self.trouble.lock().filter(|_| call.server == self.authority.server.0);
        let connections = &mut *self.connections.lock();
        connections.retain(|_, (_, end)| end.is_none_or(|end| Instant::now() < end));
        let (_, end) = *connections.entry(call.address.to_string()).or_insert_with(|| {
            self.dials.fetch_add(1, Relaxed);
            let (stage, lasts) = match trouble {
                Some(Trouble::Silent) => (Stage::Connected, Some(HANDSHAKE_LIMIT)),
                Some(Trouble::Resets) => (Stage::Connected, Some(2 * ROUND_TRIP)),
                _ => (Stage::Open, None),
            };
            (watch::Sender::new(stage), lasts.map(|it| Instant::now() + it))
        });
        if trouble.is_none() {
            return self.net.call(call);
        }
        let reply = async move {
            sleep_until(end.unwrap_or(Instant::now() + ROUND_TRIP)).await;
            let refusal = Frame::Problem(Problem::Unavailable).to_bytes();
            let reply = end.is_none().then(|| stream::iter([Ok(refusal)]).boxed());
            reply.ok_or(NetError::Unreachable("no handshake".into()))
        };
        reply.boxed()
    }

    fn close(&self, address: &str) {
        self.connections.lock().remove(address);
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net.progress(address)
    }

    fn stage(&self, address: &str, _: Lane) -> Option<watch::Receiver<Stage>> {
        self.connections.lock().get(address).map(|(stage, _)| stage.subscribe())
    }
}

struct Counted {
    net: Arc<Dialler>,
    group: Group,
    link: InviteLink,
    errand: Errand,
    session: Option<Session>,
}

impl Counted {
    async fn new(world: &Federation, link: &InviteLink, errand: Errand, home: Home) -> Self {
        let hint = if home == Home::Replicated { &world.second } else { &world.home };
        let hint = (home != Home::None).then(|| hint.clone());
        let options = Options { home: hint, ..<_>::default() };
        let User { key, node, .. } = world.user_with(options.clone());
        let (authority, (trouble, connections, dials)) = (link.hints[0].clone(), <_>::default());
        let host = node.start(None);
        let net = Arc::new(Tamper::new(host.net.clone()));
        let net = Arc::new(Dialler { net, authority, trouble, connections, dials });
        let environment = Environment { net: net.clone(), ..Environment::from(&host) };
        let client = Client::new(key, environment, options);
        if home != Home::None {
            client.register(&format!("{:.12}", client.user())).await.unwrap();
        }
        let group = client.invited(link);
        if home == Home::Left {
            let waiting = Frame::Status(Status::Waiting).to_bytes().repeat(99);
            net.net.hold(&world.home, <_>::default(), waiting);
            group.time().await.unwrap();
            net.net.release(&world.home);
        }
        let session = match errand {
            Errand::Join => None,
            _ => Some(group.join(link, &View::default()).await.unwrap()),
        };
        let session = session.filter(|_| errand == Errand::Tail);
        Self { net, group, link: link.clone(), errand, session }
    }

    /// In the first half minute, and in the two minutes after it. The user tries again after each error.
    async fn dials(self, trouble: Trouble) -> [u32; 2] {
        let (Self { net, group, link, errand, mut session }, view) = (self, View::default());
        net.connections.lock().retain(|address, _| !net.authority.addresses.contains(address));
        *net.trouble.lock() = Some(trouble);
        net.dials.store(0, Relaxed);
        let mut trying = std::pin::pin!(async {
            loop {
                match (&mut session, errand) {
                    (Some(session), _) => drop(session.next().await),
                    (_, Errand::Join) => assert!(group.join(&link, &view).await.is_err()),
                    (_, Errand::Return) => assert!(group.resume(&view).await.is_err()),
                    _ => assert!(group.send_text(group.id().stream(), "hello").await.is_err()),
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
        let mut counts = [0; 2];
        for (count, seconds) in counts.iter_mut().zip([30, 120]) {
            let _ = timeout(Duration::from_secs(seconds), &mut trying).await;
            *count = net.dials.swap(0, Relaxed);
        }
        println!("{trouble:?}, {errand:?}: {counts:?}");
        counts
    }
}

fn assert_dials_at_most(home: Home, most: [u32; 2]) {
    run(async move {
        let world = Federation::new(Policy::SinceJoin).await;
        let authority = start(&world.world, "large", 5).await;
        world.owner.hand_off(&authority).await.unwrap();
        let mut link = world.owner.invite(&[world.stream], HOUR, None).await.unwrap();
        link.hints = vec![authority.clone(), world.second.clone(), world.third.clone()];
        world.member(true).await;
        let errands = [Errand::Join, Errand::Return, Errand::Tail, Errand::Write];
        let troubles = [Trouble::Silent, Trouble::Resets, Trouble::NotServing];
        let cases = troubles.into_iter().flat_map(|it| errands.map(|errand| (it, errand)));
        let prepare = async |(it, errand)| (it, Counted::new(&world, &link, errand, home).await);
        let users = join_all(cases.map(prepare)).await;
        world.each_replica(&authority, Node::kill);
        let counts = join_all(users.into_iter().map(|(trouble, it)| it.dials(trouble))).await;
        assert!(
            counts.iter().all(|it| it[0] <= most[0] && it[1] <= most[1]),
            "K2184: too many dials"
        );
    });
}

#[test]
fn a_user_who_waits_at_home_dials_little() {
    assert_dials_at_most(Home::Used, [12, 14]);
}

#[test]
fn a_user_who_had_left_their_home_goes_back_to_wait_there() {
    assert_dials_at_most(Home::Left, [24, 14]);
}

#[test]
fn a_user_with_no_home_dials_about_once_a_second_at_most() {
    assert_dials_at_most(Home::None, [55, 150]);
}

/// A joiner needs one dial, of their home.
#[test]
#[should_panic(expected = "K2184: too many dials")]
fn a_user_who_waits_at_home_dials_nobody_else() {
    assert_dials_at_most(Home::Used, [2, 2]);
}

#[test]
fn a_reader_whom_a_full_replica_has_sent_on_comes_back_to_another() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let Counted { net, session, .. } =
            Counted::new(&world, &world.link, Errand::Tail, Home::Replicated).await;
        let mut session = session.unwrap();
        let replicas = || {
            let mut replicas = Vec::from_iter(net.connections.lock().keys().cloned());
            replicas.retain(|it| world.second.addresses.contains(it));
            replicas
        };
        let before = replicas();
        net.net.alter(&world.second, |frame| {
            if *frame == Frame::Status(Status::Idle) {
                *frame = Frame::Status(Status::Congested);
            }
        });
        let mut is_via_home_after = async |seconds| {
            let reading = async { while session.next().await.unwrap().is_some() {} };
            assert!(timeout(Duration::from_secs(seconds), reading).await.is_err());
            session.is_connected().then(|| session.is_via_home())
        };
        assert_eq!(is_via_home_after(10).await, Some(false));
        net.net.mend();
        assert_eq!(is_via_home_after(65).await, Some(true));
        assert!(before.len() == 1 && replicas().len() == 1 && replicas() != before);
    });
}

/// K2555.
#[test]
fn a_search_leaves_no_connection_to_other_addresses_of_the_users_home() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let mut link = world.link.clone();
        let (front, replicas) = world.second.addresses.split_at(1);
        link.hints.push(Hint { addresses: replicas.to_vec(), ..world.second.clone() });
        let home = Hint { addresses: front.to_vec(), ..world.second.clone() };
        let User { key, node, .. } = world.user_with(Options::default());
        let options = Options { home: Some(home), ..Options::default() };
        let client = Client::new(key, Environment::from(&node.start(None)), options);
        client.register("searcher").await.unwrap();
        let group = client.invited(&link);
        drop(group.join(&link, &View::default()).await.unwrap());
        let dials = || replicas.iter().map(|it| world.world.usage(it).handshakes).sum::<u64>();
        replicas.iter().for_each(|it| world.world.set_capacity(it, u32::MAX));
        world.each_replica(&link.hints[0], Node::pause);
        group.send_text(world.stream, "hello").await.unwrap_err();
        assert!(dials() > 0 && !replicas.iter().any(|it| node.is_connected_to(it)));
    });
}
