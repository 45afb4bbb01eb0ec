//! Servers and users for one test.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::join_all;
use guildhall_client::{Client, Environment, Event, Group, Options, Session, View};
use guildhall_host::Random;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Hint, InviteLink, Policy, SecretKey, StreamId};
use guildhall_server::{Allow, Config, Server};
use guildhall_testhost::{Node, World};
use tokio::time::timeout;

use crate::tamper::Tamper;

pub const HOUR: Duration = Duration::from_secs(3600);

/// Three servers that can govern and one home, with a group that `first` governs.
pub struct Federation {
    pub world: World,
    pub first: Hint,
    pub second: Hint,
    pub third: Hint,
    pub home: Hint,
    /// The group, as its owner knows it.
    pub owner: Group,
    pub stream: StreamId,
    /// Made in tenure 0.
    pub link: InviteLink,
    users: AtomicU32,
}

pub struct User {
    pub key: SecretKey,
    pub client: Client,
    pub net: Arc<Tamper>,
    pub node: Node,
}

pub fn config(name: &str, replicas: usize, replica: usize) -> Config {
    let addresses: Vec<_> = (0..replicas).map(|replica| format!("{name}:{replica}")).collect();
    Config {
        key: SecretKey::from_seed([name.as_bytes()[0]; 32]),
        name: name.into(),
        addresses: addresses.clone(),
        web: None,
        replica,
        replicas: addresses,
        directory: "/data".into(),
        sealed_directory: None,
        placement: <_>::default(),
        logs: 1,
        registrations: Allow::Anyone,
        groups: Allow::Anyone,
        handoffs: Allow::Anyone,
        quotas: Default::default(),
        witness: None,
        command_set: Config::COMMAND_SET,
    }
}

pub async fn start(world: &World, name: &str, replicas: usize) -> Hint {
    start_with(world, name, replicas, |_| {}).await
}

pub async fn start_with(
    world: &World,
    name: &str,
    replicas: usize,
    change: impl Fn(&mut Config),
) -> Hint {
    start_replicas(world, name, replicas, change).await;
    config(name, replicas, 0).hint()
}

pub async fn start_replicas(
    world: &World,
    name: &str,
    replicas: usize,
    change: impl Fn(&mut Config),
) -> Vec<Arc<Server>> {
    let change = &change;
    let open = |replica| async move {
        let mut config = config(name, replicas, replica);
        change(&mut config);
        let node = world.node(&config.replicas[replica]);
        let host = node.start(Some(config.key.public().0));
        let server = Server::open(host, config).await.unwrap();
        node.serve(server.clone());
        // A first call that waits for the start would pass for a slow path, and set every timeout.
        while !server.status().serving {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        server
    };
    join_all((0..replicas).map(open)).await
}

pub fn user(world: &World, name: &str, key: SecretKey, options: Options) -> User {
    let node = world.node(&format!("{name}:0"));
    let host = node.start(None);
    let net = Arc::new(Tamper::new(host.net.clone()));
    let environment = Environment { net: net.clone(), ..Environment::from(&host) };
    User { client: Client::new(key.clone(), environment, options), key, net, node }
}

impl Federation {
    pub async fn new(history: Policy) -> Self {
        let world = World::new(1);
        world.set_delay(Duration::from_millis(1), Duration::from_millis(2));
        let (first, second, third, home) = tokio::join!(
            start(&world, "first", 3),
            start(&world, "second", 3),
            start(&world, "third", 3),
            start(&world, "home", 1),
        );
        let founder = user(&world, "owner", SecretKey::from_seed([0; 32]), Options::default());
        let owner = founder.client.found(&first, "Guild", history).await.unwrap();
        let stream = owner.id().stream();
        let link = owner.invite(&[stream], HOUR, None).await.unwrap();
        Self { world, first, second, third, home, owner, stream, link, users: 0.into() }
    }

    /// A new user, who is not registered anywhere.
    pub fn user_with(&self, options: Options) -> User {
        self.device(SecretKey::from_seed(<dyn Random>::bytes(self.world.random())), options)
    }

    pub fn device(&self, key: SecretKey, options: Options) -> User {
        let name = format!("user-{}", self.users.fetch_add(1, Ordering::Relaxed));
        user(&self.world, &name, key, options)
    }

    pub fn homeless(&self) -> User {
        self.user_with(Options::default())
    }

    pub async fn resident(&self) -> User {
        let user = self.user_with(Options { home: Some(self.home.clone()), ..Options::default() });
        user.client.register(&format!("{:.12}", user.client.user())).await.unwrap();
        user
    }

    /// A resident if `via_home`, who has joined and read their first screen.
    pub async fn member(&self, via_home: bool) -> (User, Session) {
        let user = if via_home { self.resident().await } else { self.homeless() };
        let mut session = user.client.join(&self.link, &View::default()).await.unwrap();
        catch_up(&mut session).await;
        assert_eq!(session.is_via_home(), via_home);
        (user, session)
    }

    /// The owner posts `count` messages of `bytes` each. Returns the last position.
    pub async fn post_sized(&self, stream: StreamId, count: usize, bytes: usize) -> u64 {
        let (mut last, mut left) = (0, count);
        while left > 0 {
            let mut entries = Vec::new();
            for _ in 0..left.min(256).min((512 << 10) / bytes) {
                let body = vec![b'x'; bytes].into();
                let content = Content::Message { content_type: "text/plain".into(), body };
                entries.push(self.owner.sign(stream, content).await.unwrap());
            }
            left -= entries.len();
            let verdicts = self.owner.submit(entries).await.unwrap();
            last = verdicts.results().last().unwrap().unwrap().position();
        }
        last
    }

    pub async fn post(&self, count: usize) -> u64 {
        self.post_sized(self.stream, count, 8).await
    }

    pub fn each_replica(&self, server: &Hint, fault: impl Fn(&Node)) {
        server.addresses.iter().for_each(|address| fault(&self.world.node(address)));
    }
}

pub async fn next(session: &mut Session) -> Event {
    timeout(Duration::from_secs(60), session.next()).await.expect("an event").unwrap().unwrap()
}

/// Events up to and including the first that is `last`.
pub async fn until(session: &mut Session, last: impl Fn(&Event) -> bool) -> Vec<Event> {
    let mut events = vec![next(session).await];
    while !events.last().is_some_and(&last) {
        events.push(next(session).await);
    }
    events
}

pub async fn catch_up(session: &mut Session) -> Vec<Event> {
    until(session, |event| matches!(event, Event::CaughtUp)).await
}

/// Events until `stream` has been delivered up to `position`.
pub async fn reach(session: &mut Session, stream: StreamId, position: u64) -> Vec<Event> {
    let there = |event: &Event| matches!(event, Event::Commits { head, .. } if head.stream == stream && head.position >= position);
    until(session, there).await
}

pub fn commits(events: &[Event], of: StreamId) -> impl Iterator<Item = &Commit> {
    events.iter().flat_map(move |event| match event {
        Event::Commits { stream, commits, .. } if *stream == of => &commits[..],
        _ => &[],
    })
}

pub fn positions(events: &[Event], stream: StreamId) -> Vec<u64> {
    commits(events, stream).map(Commit::position).collect()
}

pub fn span(positions: std::ops::RangeInclusive<u64>) -> Vec<u64> {
    assert!(positions.end().saturating_sub(*positions.start()) < 1 << 28, "it spans a jump");
    positions.collect()
}

/// Asserts that `commits` are all from the first of `positions`, or a jump in its place, to the last.
#[track_caller]
pub fn assert_unbroken<'a>(
    commits: impl IntoIterator<Item = &'a Commit>,
    positions: std::ops::RangeInclusive<u64>,
) {
    let (mut next, mut index) = (*positions.start(), None);
    for commit in commits {
        let is_jump = commit
            .entry()
            .is_some_and(|it| matches!(it.content, guildhall_protocol::Content::Jump { .. }));
        assert!(
            commit.position() == next || is_jump && commit.position() > next,
            "{next} is missing"
        );
        assert!(index.replace(commit.index()).is_none_or(|it| it + 1 == commit.index()));
        next = commit.position() + 1;
    }
    assert_eq!(next, positions.end() + 1);
}

/// Where the session's tail of `stream` stands.
pub fn head(session: &Session, stream: StreamId) -> u64 {
    session.follower(stream).unwrap().head().position
}
